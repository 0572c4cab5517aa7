# Journal

Each file records one decision or review, with the figures of its time. [The status](status.md) has the latest figures and what is open, and
[bugs/](bugs) the bugs that each release fixed. A decision is current unless its line says that it is superseded.

## The main path

- [The main path: batches, sessions, votes and listings](main-path.md). **Superseded in part:** the draw, acceptance and votes; see [lanes](lanes.md), [witnessed-acceptance](witnessed-acceptance.md), [vote-receipts](vote-receipts.md).
- [Committee selection](committee-selection.md). **Superseded in part:** the independent draw; see [lanes](lanes.md).
- [Lanes](lanes.md)
- [Witnessed acceptance](witnessed-acceptance.md)
- [Seven verifiers](seven-verifiers.md)
- [Not waiting for absent holders](absent-holders.md)
- [Encrypted answers](encrypted-answers.md)
- [Vote receipts](vote-receipts.md)
- [Served verdicts after a restart](served-verdicts.md). **Superseded:** see [vote-receipts](vote-receipts.md).
- [Gateways combine the beacon themselves](beacon-shares.md)
- [Auditors on demand](auditors-on-demand.md)
- [One relay per firm](relay.md). **Superseded:** see [lanes](lanes.md).
- [Late members](late-members.md)
- [Slow firms, slow leaders and short pauses](slow-firms.md)
- [Latency and congestion on one machine](congestion.md). **Superseded in part:** the window; see [congestion-control](congestion-control.md).
- [Congestion control in bytes](congestion-control.md). **Superseded in part:** the delay and the start; see [gateway-throughput](gateway-throughput.md).
- [A gateway's throughput over real links](gateway-throughput.md)
- [Bursts on idle connections](bursts.md)
- [Overload control by delay](overload.md)
- [Each item of an array has its own result](array-item-results.md)
- [One size class for each member](size-class-per-member.md)
- [Checks, voids and exposure](voids.md)
- [Returns, and ISO 20022 in the API](returns.md)

## Latency and cost

- [Where the time goes](where-the-time-goes.md)
- [The path under load](path-under-load.md)
- [Cost of the fixes after release 0.4.0](cost-of-fixes-0.5.0.md)
- [The proof's cost at 24 keys](cost-at-24-keys.md)
- [The pace of re-audits](re-audit-pace.md)
- [A new policy beside the peak](policy-changes.md)
- [The delays of checkpoints](checkpoint-delays.md)
- Reviews of those changes: [the first](speed-review-0.5.0.md) and [the second](second-review-0.5.0.md)
- [Latency and cost at 12 keys](cost-at-12-keys.md)
- [The tail at 20,000 payments a second](latency-tail.md)
- [Serial work under load](serial-work.md)
- [The auditors' CPU, and the costs that all roles share](shared-costs.md)
- [Where a gateway's CPU goes at 12 keys](gateway-profile.md)
- [Votes to notarize without a sync](deferred-notarize.md)
- [Shortening the path after vote receipts](shorter-path.md)
- [What a message costs](link-cost.md)
- [The ledger nodes' work for each block](ledger-cost.md)
- [The cost of an idle network](idle-cost.md)
- [Pacing the stores' background work](merge-pacing.md)
- [The cost of the archiver and the witness](archiver-cost.md)
- [What an auditor costs besides the proof](auditor-cost.md)
- [The cost of gateways, ledger nodes and the load generator](gateway-cost.md)
- [The fixed cost of a block, and distance](block-cost.md)
- [The cost of a block with lanes and witnesses](lane-cost.md)
- [Large blocks, and what a small one costs](large-blocks.md)
- [The cost of a payment, with lanes](payment-cost.md)
- [The cost of a checkpoint](exposure-cost.md)
- [What a payment writes](disk-writes.md)
- [What the ledger and the gateways store](stored-bytes.md)
- [The main path across distance](distance.md)
- [Distance on one machine](simulated-distance.md)
- [What separates the network from 100,000 payments a second](speed-limits.md)
- [Throughput on many machines](throughput.md). **Superseded in part:** the figures; see [where-the-time-goes](where-the-time-goes.md).
- [Growing to 1,000 auditors](scale.md)
- [Running on separate machines](separate-machines.md)
- [Cost of the fixes after release 0.2.0](cost-of-fixes.md). **Superseded in part:** the figures; see [cost-at-12-keys](cost-at-12-keys.md).

## The proof and the arithmetic

- [The field and its vector operations](field.md)
- [Verifiable secret sharing](verifiable-secret-sharing.md)
- [Evaluating the rules on shares](rule-evaluation.md). **Superseded in part:** the proof's layout; see [proof-size](proof-size.md).
- [A shorter and faster proof](proof-size.md). **Superseded in part:** the layout; see [proof-format-4](proof-format-4.md).
- [A proof for 12 keys](proof-format-4.md)
- [A cheaper proof: shared messages and vector kernels](shared-messages.md)
- [Authenticated inputs](authenticated-inputs.md). **Superseded in part:** the unchecked authenticators; see [proved-authenticators](proved-authenticators.md).
- [Proved authenticators](proved-authenticators.md)
- [Computing on shares without the member](mpc.md)

## The ledger

- [The ledger: ordering, pacing and storage](ledger.md)
- [The beacon and its key](beacon.md)
- [Recovery of a ledger node](ledger-recovery.md)
- [Changing the ledger nodes](ledger-reconfiguration.md)
- [Keeping a ledger node's history whole](ledger-history.md)
- [Membership: a roster that the ledger changes](membership.md)
- [Members that join and leave](members.md)
- [A removed member receives up to a last date](member-last-date.md)
- [What a firm approves when it proposes a policy](policy-approvals.md)
- [A step of the attested time](clock-steps.md)
- [Segments and pruning](segments.md)
- [Bounded recounts of holders](holder-recounts.md)
- [Ten years of history](long-history.md)
- [An empty node after the firms have rotated their keys (D41)](empty-node-after-key-rotations.md)

## Shares and resharing

- [The share store](share-store.md)
- [The vault](vault.md)
- [Who may create a data directory](data-directories.md)
- [Resharing](resharing.md)
- [The cost of a moved transaction](resharing-cost.md). **Superseded in part:** the messages; see [resharing-sums](resharing-sums.md).
- [Seeded shares, and one check for a job](resharing-sums.md)
- [The pace of resharing beside payments](resharing-pace.md)
- [The CPU of a moved row, and a replacement checked on disk](resharing-volume.md)
- [The committees of moved rows](placement.md)
- [Omitted holders](omitted-holders.md)
- [When a leaver retires, and what an aborted check moves](retirement.md)
- [Progress of resharing and checkpoints against liars](custody-progress.md). **Superseded in part:** each job's own retry rules; see [fault-table](fault-table.md).
- [One job driver and one fault table](fault-table.md)
- [Write-offs, and the progress of re-audits](write-offs.md)

## Daily rules and re-audits

- [Checkpoints](checkpoints.md)
- [The rounds of a checkpoint](checkpoint-rounds.md)
- [Aborted tag checks, and the checkpoint interval](aborted-tag-checks.md)
- [An auditor that is slow on purpose](slow-auditor.md)
- [A late checkpoint must not read as a pass](stale-exposure.md)
- [Closing a day in steps, and the date window](day-phases.md)
- [Balance statements](statements.md)
- [Owed statements and long dealings](owed-statements.md)
- [A member's own totals](member-totals.md)
- [Re-auditing stored transactions](re-audits.md)
- [Incremental re-audits](incremental-re-audits.md)
- [Re-audit verdicts in listings, and what the plots measure](reaudits-in-listings.md)

## Gateways and interfaces

- [The gateway API](gateway-api.md)
- [What a gateway derives from which key](gateway-keys.md)
- [Authenticated storage for the gateway](gateway-storage.md)
- [An empty gateway that admits payments at once](skipped-log.md)
- [Gateway replicas and shards](gateway-replicas.md)
- [Final certificates and advices that send nothing](certificates-and-advices.md)
- [Advices at 20,000 a second](compact-advices.md)
- [Dates, currencies and times in listings](compliance-queries.md)
- [What an audit firm runs and reads](operator-access.md)
- [Interrupted commands](interrupted-commands.md)
- [The web page](web-page.md)

## Input files and screening

- [Screening keys and input files](screening-keys.md)
- [Name variants, exemptions and larger size classes](name-variants.md)
- [Identifiers and names within a value](candidate-keys.md)
- [Marking the matches that rest on a guess](ambiguous-matches.md)
- [The business day of a camt.053](statement-days.md)
- [camt.053 statements of several days](statement-periods.md). **Superseded in part:** the inference of days; see [statement-days](statement-days.md).
- [A resent transaction, and what earlier releases did not store](uetr-ids.md)

## Code, links and upgrades

- [Crates by role](crates-by-role.md)
- [One node for each role](one-node-per-role.md)
- [The parts of the gateway](gateway-parts.md)
- [A profile for the demo](build-profiles.md)
- [A profile-guided build, and a list of 1,000,000 keys](profile-guided-build.md)
- [What Curlew assumes of its libraries](dependency-contracts.md)
- [The transport](transport.md)
- [Host name lookups](host-names.md)
- [Upgrades](upgrades.md). **Superseded in part:** the joint stop; see [rolling-upgrades](rolling-upgrades.md).
- [Protocol versions](protocol-versions.md)
- [Rolling upgrades](rolling-upgrades.md). **Superseded in part:** attestations in blocks, and the halt without a preparation; see [version 5](version-5.md).
- [Protocol version 5, and the first real rolling upgrade](version-5.md)

## Test tools

- [The simulator, the history checker, and what they found](simulator.md)
- [Consensus and distance in the simulator](simulated-consensus.md)
- [Fuzzing](fuzzing.md)
- [Job messages and vault files had no fuzz target (M42, A37)](job-and-vault-fuzzing.md)
- [The independent promise check](promise-check.md)
- [The history check of outcomes](outcome-history-check.md)

## Reviews and checks of past commits

- [Review of the proof changes, the seventh verifier and witnessed acceptance](acceptance-review.md)
- [Seeds that failed `JustifiedBlame`](blame-seeds.md)
- [Review of the tests that changed with the fixes](changed-tests-review.md)
- [Review of the tests that changed for 0.4.0](changed-tests-review-0.4.0.md)
- [Review of the tests that changed for 0.5.0](changed-tests-review-0.5.0.md)
- [Open bugs that were only suspected, or listed only in the journal](confirmed-remainders.md)
- [Cryptographic review](cryptographic-review.md)
- [Review of resharing, checkpoints and re-audits](custody-review.md)
- [A model's review of the day close, the totals and the write-off](daily-rules-review.md)
- [Reviews of the code's design](design-review.md)
- [Review of the comparisons on unverified totals](early-comparisons-review.md)
- [Evidence for the fixes of release 0.1.0's faults](fault-evidence.md)
- [Checks of commit 1d043bc7](final-checks.md)
- [Review of segments, pruning and compact advices](history-review.md)
- [Checks of the fixes to the file readers](input-file-checks.md)
- [Review of the arguments for unfixed bugs](no-fix-review.md)
- [Review of bundles, replicas, encrypted answers and members](scaling-review.md)
- [Review of the beacon key, erasure, gateway requests and the upgrade](storage-and-disclosure-review.md)
- [The scripts of the testers of releases 0.2.0 and 0.3.0](tester-scripts.md)
- [What testers found in the fixes after release 0.3.0](testers-0.4.0.md)
- [The promise check of release 0.4.0, at 20,000 payments a second](promise-check-0.4.0.md)
- [Results for the known limits and leads of release 0.2.0](triage.md)
- [Unconfirmed leads after the fixes to release 0.2.0](unconfirmed-leads.md)
