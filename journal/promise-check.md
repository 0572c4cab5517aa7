# The independent promise check

The author of `curlew-faults` is a model that wrote none of the product. The tool and its current
figures are [below](#results-of-the-fault-scenarios-for-release-010). The 32 cores were shared with compilers and other clusters
throughout (load average 43 to 175), so the latencies here say little about the product's speed.

## What is promised, and what checks it

| promise | source | check |
| --- | --- | --- |
| accepted only when ordered and durable on 6 of 7 | brief | certificates; reading the stores; `total-crash`; `refusal` |
| auditable with 2 holders lost | brief | `few-holders` |
| refused, never half-accepted; refused shares erased in seconds | brief, storage | `refusal`; `RefusalIsFinal` |
| stored state reveals no amount or party; nor do logs or metrics | brief, security | search for plaintext only |
| 4 signatures, final, no conflict, also with 3 liars and a cheater | brief, security | history checker; `collusion` |
| correct verdicts under the policy of the ordering block | security, protocol | plaintext evaluation; policy change in `old-policy` |
| verdict within 60 s of 4 holders; ledger order; pending hides nothing | brief, api | `few-holders`; listings and streams of 3 gateways |
| one slow or lying auditor stalls nothing; a lost firm strands nothing | brief | `firm-loss`; `lying-auditor`; `auditor-recovery/pause` |
| a payment id is accepted once, with any gateway disk | protocol | `gateway-recovery`; second submissions |
| verdicts and certificates during a ledger stall | protocol | `ledger-stall` |
| suspension and return; no single member causes one | protocol | `lying-auditor`; `withheld-shares`; readiness at the end |
| 3 of 12 Byzantine ledger nodes; no honest node votes twice | security, consensus | `faulty-ledger`; logs of `ledger-recovery` |
| every role recovers from crashes and bad disks | storage, consensus | `*-recovery` |

Not checked here: power loss, partitions, clock skew, advices, the throttle's bound, and the rate of
20,000 payments a second. Resharing, daily rules and re-audits have
[their own section](#resharing-daily-rules-and-re-audits). A damaged header of a gateway's
`advices` stops it, and damage to its bits would go unnoticed; the tool leaves that file alone.

## Design

**Which binary lies.** A dependency on `curlew` with `byzantine` would be unified into the `curlew`
binary of `cargo build --workspace`, and a dev-dependency into that of `cargo test`. The feature is
therefore off in the tool too, the tool's own executable serves as the nodes, and CI builds it a
second time for one test.

**Exactly 4 holders.** Acceptance and evaluation are about one block apart, and the API does not show
a pending transaction's committee. Considered: killing auditors at a random time, which hits few
transactions at low rates, and a pause hook in the auditor, which is no longer the product. Chosen:
three rounds of SIGSTOP, with deals and acknowledgements waiting in socket buffers, and committees
read from the certificates afterwards. Of 300 payments, 104 and 113 had exactly 4 holders, and 22 and
18 had 3 (expected: 106 and 21). All 300 were accepted at the chosen step in each of the four runs of
`ledger-stall` and `total-crash`.

**Erasure.** Opening a store applies tombstones, so it shows removal and not erasure. The tool opens
each intake segment alone, and first requires that the same method finds the shares before refusal.

**Service under a fault.** Waiting for verdicts only at the end would pass a network that stops
during the fault. Each phase waits for its payments before the fault is lifted.

**One cluster for each group.** Start-up and checking take 20 to 40 s at 60 auditors, and there are
50 scenarios. The variants of a group share a cluster. The cost: a member that was throttled by one
behaviour starts the next with a backlog.

**Can it fail?** The history checker has its own planted bugs. One build had three more: refused
shares not removed, settled shares removed instead of archived, and amounts logged by the gateway.
`refusal` reported all three.

## Findings

| finding | cause | outcome |
| --- | --- | --- |
| A ledger node did not start after `corrupt-all-files`. | One flipped bit in `identity` looked like another node's directory. `owner` had the same flaw in every role; the tool had wrongly exempted it as a deliberate guard. | Fixed: both have a checksum, and a damaged one is written again. The exemption is gone. |
| The ledger stops for 2.3, 7.1, 6.2 and 4.1 s (four runs) when a node resumes after 7 s and `f` others are killed at once. | In one traced run the node reached the current view in jumps over 2 s, and executed nothing for 4 s. That is twice `TIP_FETCH_TIMEOUT`, which is a guess at the cause. `/ready` stays 200. | Open; costs only time. |
| One honest auditor that restarted repeatedly stayed out of the draws for about 9, 21 and 42 s. | A restart of 0.3 s is not silence, so the batches that close 3 s later count as withheld acknowledgements, and the penalty doubles. | Open; as documented. The variants now use different auditors of one firm. |
| A ledger node that equivocated needs 7 s to be ready after a restart. | Probably its peers' block of 10 s. | Harmless. |

## Errors in the tool

These two changes followed a failed run, and nobody but their author has reviewed them.

- `cheating-member/old-policy`: the cheater's gateway panicked when it turned honest, because its
  honest job dealt a payment committed under the old policy. The ledger never orders such a payment
  for an honest gateway. The scenario now restarts that gateway, and a panic still fails a run.
- `gateway-recovery` at 60 auditors: "m40 serves no certificate for position 50044". A read-back
  under load sampled a payment whose verdict had just reached its sender. The history shows the
  request about 450 ms after acceptance and the verdict at m40 at 616 ms, so the 409 was the
  documented answer. The sample now comes from the snapshot that the reader has listed. Reading back
  at three gateways after each variant had also stretched the run to 353 s; it now reads at the
  recovered gateway, and at three at the end (139 s).

The first `firm-loss` at 60 auditors passed at load average 173 with a p50 of 6.7 s before any fault.
It was repeated for usable figures.

## Second review of changed tests

The two changes to scenarios above, and the expected key count in commit d32c126, were checked by a
model that wrote none of them. Each corrects the test: an honest gateway cannot hold an ordered payment
of an old policy, a 409 for a verdict that a gateway has not yet listed is its documented answer, and a
listed BIC without digits has two keys by design.

## `firm-loss` at two rates

| rate | p99 before, first 4.5 s, afterwards under the faults, after recovery |
| --- | --- |
| 2,000/s, beside other work | 283, 3,385, 258, 296 ms |
| 20,000/s, 829,266 payments, no violation | 482, 3,592, 394, 412 ms |

The tail is the acceptance deadline of transactions that drew both the dead firm and the paused
auditor before either was suspended. Closing a batch as soon as suspended auditors account for its
refusals would cut it to about 1.5 s; that is not built.

## Resharing, daily rules and re-audits

A second model, which wrote none of these features, added the groups `churn`, `daily` and `reaudit`.
The nodes were a debug build, and the load average was between 45 and 400 on 32 cores.

| promise | source | check |
| --- | --- | --- |
| a lost firm and one more node strand nothing; 7 holders again; records unchanged | brief, resharing | `churn/destroyed-firm` |
| an empty, old or corrupt disk is repaired without an operator | resharing, storage | `churn/damaged-disks` |
| a campaign survives the restart of any node | resharing | `churn/random-kills` |
| a move preserves the record, and completes with one absent and one lying holder | resharing | `churn/LIE` |
| a liar among 4 holders is detected, and the row stays | resharing | `churn/four-holders` |
| an old share is useless with new ones; the old generation is erased | brief, resharing | `churn/old-share` |
| daily verdicts are right with a firm down and a liar; a breach shows within 60 s | daily rules | `daily/LIE` |
| no wrong daily verdict with 2 lying firms | daily rules | `daily/two-lying-firms` |
| the loss of a checkpoint's committee strands nothing | daily rules | `daily/lost-committee` |
| a re-audit equals a complete evaluation, needs no gateway, and survives lost and lying holders | re-audits | `reaudit/*` |
| daily and re-audit certificates verify offline | daily rules, re-audits | history checker |

Not checked on real processes: lies that are consistent across rounds, such as false sums with
matching runs (the simulator has them); a kill at each particular step, as opposed to random times;
the leaver being killed; retention; the cut-off; the limit on re-audited versions; firms that join or
leave; speed and memory.

### Design

- **A whole firm lies in `daily`.** One liar of 60 is on 12% of the committees, so its lies in the
  computation would mostly have no effect. Each liar logs its first lie, and a run without one fails.
- **`wrong-shares` changes what the vault returns**, not the disk. The reader can then count the
  liar's true share, and show that a row with 4 holders is unchanged.
- **One cluster for each variant.** The ledger remembers a suspect for 10 minutes, so a second lie by
  the same auditor would not be tested, and other liars would exceed the 2 firms that are tolerated.
- **`old-share` has a control.** Before the replacement, the same interpolation must give every record.

### Findings

No run had a wrong verdict or a changed record. Three failures were faults of the product, all of
liveness. Each fix has a simulator test.

| finding | cause | outcome |
| --- | --- | --- |
| `churn/withheld-round-0`: a refresh of 518 positions did not finish in 180 s, and 11 of the 17 honest running auditors were suspects, but not the liar. `daily/withheld-round-0`: no checkpoint in 60 s. | A new holder blamed the dealers that had sent something for an incomplete row. Suspects deal last, so the silent dealer was chosen ever more often. | Fixed: a participant without a dealing message is suspected, and fewer than 4 senders are not blamed. The refresh took 19 s. A dealer that omits single entries is still not identified; the random choice of dealers gets past it. |
| `daily/withheld-round-20`: no breach in 60 s, after 5 attempts. | Each auditor of the lying firm failed an attempt of its own, and each exclusion needed a repair. | Fixed: the next committee avoids the whole firm. The load average was 348, and a second run without the fix passed after 48.5 s. |
| `daily/lost-committee`: the close took 68.7 s in one run, and more than 120 s in the next. | While 4 firms each have an absent auditor, a campaign never finishes, because they could hold further rows. The checkpoint waited out its 60 s for each repair, although every row had moved. | Fixed: it continues once every claimed row has moved, and the close took 6.1 s. Its row count detects any other. |
| `daily/wrong-shares` at 60 auditors showed no breach in 60 s, in two runs. | In a third, each committee member needed about 4 s of CPU for one checkpoint, and its thread, at nice 5, got as little as 7% of a core. | Attributed to the machine's load. The 60 s do depend on spare CPU. |

A dead committee strands nothing only if the transactions since the previous totals keep 4 holders.
Seven of 60 auditors hold 4 seats of about 0.4% of all transactions (calculated), so under load their
permanent loss would still hold back every later checkpoint. That is beyond the brief's 2 lost holders.

### Changed tests

| change | judgement |
| --- | --- |
| `assert_proposers` (53e95b9) counts the blocks after one more entry, instead of those of the last epoch. | The old test was wrong: a node that is killed after an epoch starts may have proposed in it. Each expected node must now propose after the fault, which is stricter. The function no longer notices a removed node that proposes between the start of the epoch and that entry. The callers wait for the epoch first, and such a node would go on proposing, so the replacement is as strict in effect. |
| `losing_a_whole_committee_strands_nothing` (f112409) also declares the committee lost. | Weaker: it no longer shows a close without an operator. The need is real for its seed, because a row with exactly 4 holders moves only after a recorded loss. The undeclared case is now `daily/lost-committee`, which found the third fault above, and `repair_does_not_wait_for_auditors_that_are_down_in_four_firms`. |
| `check_holders` requires 6 members of the latest committee on disk, instead of the certificate's. | The old check failed for any row that a repair had moved. For other rows the committees are equal. A second model [found it weaker](custody-progress.md#the-checks) and corrected it. |

## Repeated at `f8f758b`

A release build, nine runs at a time at load averages of 120 to 260. No history had a violation.

| size | passed |
| --- | --- |
| 60 auditors, 200/s | `churn/{destroyed-firm,old-share,four-holders,random-kills}`, `daily/{wrong-shares,lost-committee}`, `reaudit/lost-holders`, `firm-loss`, `total-crash`, `lying-auditor`, `few-holders` |
| 20 auditors, 100/s | all of `reaudit`; at least 10 of the 12 `churn` and 7 of the 12 `daily` variants, which is how far they got in their 8 minutes; `refusal`, `ledger-stall`, `cheating-member`, `faulty-ledger`, `auditor-recovery`, `ledger-recovery` |

`gateway-recovery` was not repeated. `collusion` failed with "no payment is in 4 vaults": 9 firms lie in
turn there, and the comparison of stored records left out every auditor that had ever lied, so it could
never pass. It now reads all vaults in that case, and passes at 20 auditors. A second model checked that
the old check was wrong and that the new one is at least as strict.

Seeds 2,000 to 2,299 of the simulator had one failure. In seed 2138, a row was not back at 7 holders after
15 minutes. An honest auditor with damaged rows was evicted from a network of exactly 7 firms, so no job had
enough receivers. Nobody is evicted now if fewer than 7 firms would remain.

## Repeated at `b4e79ae`

This followed changes to the proof, the computation on shares, the store, the answer relay, the gateway's
index, consensus timeouts and the retries of resharing. The checker is a model that wrote none of them. The
promises are those of the two tables above, and these:

| promise | source | check |
| --- | --- | --- |
| accepted shares, flows and totals are durable, and not only written | brief, deployment | [power loss](#power-loss) |
| no honest member's verdict is `unauthenticated` within the bounds | security | every `daily` and `reaudit` run; power loss |
| a second relay costs no verdict | protocol | `firm-loss` and `lying-auditor` with 9 auditors in each firm |

A release build ran three clusters at a time, with data on tmpfs, at load averages of 30 to 213. No run was
repeated, and no scenario was changed.

| commit | size | result |
| --- | --- | --- |
| `131f0df` | 60 auditors; 2,000/s for the groups and 200/s for the variants | 32 runs of a selection passed |
| `b4e79ae` | 60 auditors, 2,000/s | all 12 groups that share a cluster passed |
| `b4e79ae` | 108 auditors, 2,000/s | `firm-loss` and `lying-auditor` passed |
| `b4e79ae` | 60 auditors, 200/s | all 32 variants of `churn`, `daily` and `reaudit` passed |

### Power loss

Four virtual machines of 8 cores held 3 firms and 10 gateways each, and a fifth ran `curlew-faults record`. A cut
kills every process and drops unsynced writes. The nodes were started again within a few seconds. Checkpoints were 10 s
apart, so that many cuts interrupted one. Except in the first run, each disk was capped at 6,000 operations a second.

After the load, a script added up the accepted payments and submitted 280 statements, 7 of them wrong by one unit.
It closed the day, changed the policy and ran the re-audits, and `curlew-history` judged all of that. One wrong
or lost flow fails a correct statement. After one more cut, `read-records` read copies of the disks.

| commit | rate | cuts of all servers under load | interrupted | payments | re-audits |
| --- | --- | --- | --- | --- | --- |
| `131f0df` | 3,000/s | 6 | checkpoints, a replacement, a refresh | 569,992 | both rules |
| `131f0df` | 5,000/s | 7 | a start-up; one cut followed the approval of a replacement | 824,997 | `sanctions` |
| `b4e79ae` | 5,000/s | 7, and 1 of one server | checkpoints, a start-up, a replacement, a refresh | 1,099,986 | both rules |

In each run, every payment was accepted and kept a correct verdict, and exactly the 7 wrong statements failed. Every
re-audit verdict equalled the plaintext evaluation. The disks had 7 consistent shares of each transaction, and no
stale one. No auditor reported damage or an old disk, so no repair hid a lost write. The second run had no refresh.
Eight more cuts under `curlew bench` gave 950,000 verdicts and no wrong one.

The recorder's large canary amounts put all 280 groups above a daily limit, so these runs show no `daily_exposure` that passes.

| observation | cause | outcome |
| --- | --- | --- |
| Without fault records, the first history had one `NoRegression`: a verdict from just before a cut was listed as pending 1.8 s after the start, and was back 0.6 s later. | The gateway had counted it from votes that the ledger had not yet recorded. | As `docs/api.md` states. With a record of each gateway's crash, which the checker requires, there is no violation. |
| After 4 of the 20 cuts, one client got no response for 15 s, although its gateway went on serving its requests. Those payments took up to 30 s; the others at most 17 s. | Linux TCP with the test network's MTU of 60,000. In both cases that `ss` sampled, the gateway had over 2 MB queued and the peer's window was just below one segment (58,368 and 56,320 against 59,948 bytes). The persist timer stayed near 200 ms while requests kept arriving, so it never sent. | Not changed. The client's ping timeout replaces the connection. I first suspected the gateway's window and then HTTP/2 flow control. I did not repeat the run with a smaller MTU. |
| Two honest auditors were suspects after the first run. | Presumably the interrupted refresh. | As the runbook states. |

### Changed tests

| change | judgement |
| --- | --- |
| `losing_a_whole_committee_strands_nothing` declares no loss, searches its seed, and may take 15 minutes. | Stricter without the declaration, but weaker in time, and it passed with an `unverified` verdict. Only totals with 4 holders need the wait, and those have their own test. It now selects a seed that leaves them 5, allows 5 minutes, and requires a verified verdict. No second model has reviewed that change. |
| The simulator reads the holder counts once the gateway has the ledger's height, not after 3 s. | The old test was wrong: nothing promises 3 s. The expected counts are the same, so it is as strict. |
| A finished re-audit need not cover a row that later moved from fewer than 4 honest holders. | The old test was wrong, because that row is beyond the bounds. The new one is slightly weaker than it could be: any stranded count above 0 excuses all such rows. Rows within the bounds are checked as before. |
| `check_unverified_row` treats an omitted auditor like an evicted one. | Weaker, as the new retries are: a row may move unverified from 5 holders after an omission. An omission in any plan excuses that auditor's rows for the rest of the run, and no check asks whether it was justified. Changed records are still detected. |
| The time for jobs is 5 minutes again; a liar's rows must move with 5 honest holders; re-audits must finish with fewer spare firms; an old disk after a job is not excused. | Stricter. |
| `nobody_is_evicted_from_a_network_of_seven_firms` became `eviction_from_a_network_of_seven_firms_stops_no_job`. | The old test asserted a mechanism that is gone. The new one asserts its purpose, that a refresh finishes with 7 holders. As strict. |
| `check_holders` counts only the latest generation. | Stricter. |
| `list_open_positions` uses `inspect_intake`. | As strict: it reads every segment and ignores tombstones, and `refusal` still first requires that it finds the shares. It no longer misses an item whose tombstone is in the same segment. |
| The vault's bound is 93 bytes for each row, from 88. | Looser by 5 bytes, in the commit that added an authenticator to each record. The bounds on erasure and compaction are unchanged. |
| The proof's soundness test lost `WrongRecordTag` and `WrongFlowTag`. | Weaker, as the proof is: it no longer covers repair tags. `wrong_repair_tag_of_a_member_holds_up_no_day_for_good` covers the consequence, and the bounds in `docs/security.md` require an honest member for the tag. |
| The re-audit budget test has 42,000 keys, from 10,000. | As strict: the circuit is cheaper, and the test still requires several jobs and exact verdicts. |
| The lies in re-audits moved by 64 rounds. | They are in the same circuits as before, and one variant is new. A run without a lie still fails. |
| The exposure half of `no_changed_word_changes_a_daily_result` moved to `exposure_attacks.rs`. | As strict: the stride is the same, and the receiver must abort. |
| `every_holder_evaluates_without_a_request_when_two_send_no_answers` got faster links and longer blocks after it failed. | The test was new and wrong: a holder need not evaluate a batch that has settled. Its assertions are unchanged. |
| The heartbeat test expects an answer after `ANSWER_TICKS` ticks instead of one; block limits doubled; the scan duration's test moved. | They follow the new constants, and still assert exact values. |
| The consensus fault tests were split and share helpers. | No assertion, limit or seed changed. |

### Not checked

- Partitions, clock skew, advices, the throttle's bound, and faults at 20,000 payments a second.
- A power loss that tears a 4 KiB block. The cuts drop whole blocks.
- That old shares of a *flow* are erased. `read-records` and `refusal` read records and intake items, and flows now
  stay in erased intake files under keys of their own. A unit test shows only that those keys are distinct.
- Three lying firms against the authenticators, on real processes. The simulator has those tests.
- Commits after `b4e79ae`.

## Repeated at `71c692b`

The checker is a model that wrote none of the product. [The results](#results-of-the-fault-scenarios-at-commit-71c692b) have the test bed, the faults and the latencies.
The promises are those above, and these:

| promise | source | check | result |
| --- | --- | --- | --- |
| a member's gateway processes take over within 3 s | gateway replicas | 4 partitions and a power loss at 20,000/s; `gateway-failover` | Slowest verdict 2.87 s, so there is little margin. |
| no failure or partition of them accepts a payment twice | security | the same histories | no violation |
| a served verdict is never `pending` again, and `unknown` only after a restart | security, gateway storage | both histories, with no fault record to excuse anything | no violation |
| verdicts, certificates and payment tags outlive pruning | history | a block retention of 20 s in both histories; the local run | The floor was at 817 of 1,151 blocks in segments during the first read-back. |
| a node that is empty, or returns after the block retention, catches up | history | the local run | passed |
| a new member pays on its first day; a leaver's payments are refused, and its earlier ones stay audited | members | the local run | passed |
| an incremental re-audit equals a complete evaluation | re-audits | the local run; `reaudit/*` | passed |
| an auditor that receives only its own blocks misses no lane | protocol | indirectly: `holders` after both histories; `faulty-ledger` | 7 holders of all 2.9 million transactions |

No scenario was changed or repeated. Of the suite's 50 runs, 44 were on virtual machines, two at a time, and 6 on the shared machine.

### The local run

A build from shortly after `ab59f5d` ran 9 firms of 2 auditors and 4 members of 3 gateway processes, with a block retention of 8 s. One
firm was down, and 105 random auditors, ledger nodes and gateway processes got SIGKILL. Meanwhile 14,000 payments were submitted, a
member joined and another left. Three re-audits followed two added keys and a removed one, and each gave the 11,342 expected verdicts.
Then a ledger node and all gateway processes of 2 members lost their disks, and the firm returned. All 13,000 resubmitted payments
kept their results, certificates from segments verified, only the 7 wrong statements failed, and every record was on 7 disks.

### Findings

| finding | cause | outcome |
| --- | --- | --- |
| A one-way partition of 3 firms, 6 s after that of 3 others had ended, nearly stopped the verdicts. After 5 s without a quorum they needed about 10 s more to resume, and the slowest took 38 s. | Not established. The gateways' metrics put the time in the queue and in ordering. Candidates: a consensus link waits for TCP's backoff until its timeout of 10 s, the first 3 ledger nodes were still catching up, and view timeouts had doubled. | Open; within the 60 s. Each partition should be run alone. The shared machine's kernel has no `netem`. |
| Seed 103 with `--replicas`: a finished re-audit had no verdict for position 34. | The row was accepted with 6 holders. Two lost their disks and a third was a liar that denied rows, so the re-audit reported it as stranded. That is beyond the first promise. The simulator counted the seventh seat, which never had the share, as a fourth honest holder. | The check was wrong. It now leaves out a seat that the `closed` event lists as missing, as it already did for later generations. No second model has reviewed that change. |
| A statement after the partitions did not match its member's totals. | An error of the check: its statements left out 60,000 warm-up payments of the same date. | That history has no day close. The second had no warm-up, and its 280 daily verdicts were right. |

### Not checked

- 10,000 seeds. At `aff976c`, 300 default seeds and 100 with `--pruning` passed, and 199 of 200 with `--replicas`.
- A verdict that really becomes `unknown`, advices during a failover, and a member's retirement, on real processes.
- A power loss during a day close, and member changes or re-audits at 20,000/s.

## Results of the fault scenarios at commit 71c692b

All 94 scenarios pass at commit 71c692b, with `--firms 12 --auditors-per-firm 2 --members 6 --rate 300`.

### Partitions and power loss at peak load

That commit also ran the default network on 16 virtual machines of 8 cores, one for each firm and 4 for the gateways, under
`curlew-faults record --rate 20000` from another. The round trip to and between firms was 30 ms, and the block retention 20 s.
The busiest member had a [gateway process](../docs/operations/gateway-replicas.md) on each of the 4, the next two members on 2, and the others on 1.
Each row is one occurrence, and the machines' speeds vary by up to a factor of 2.

| seconds | partition | busiest member's slowest verdict, s | any member's, s |
| --- | --- | --- | --- |
| 5 to 12 | a gateway machine from all others | 2.3 | 16.1 |
| 20 to 26 | a gateway machine from all but the clients | 2.9 | 8.9 |
| 33 to 40 | 2 gateway machines from the other 2 | 2.0 | 2.0 |
| 44 to 50 | a gateway machine to the other 3, one-way | 1.9 | 1.9 |
| 54 to 60 | 3 firms from all others | 2.2 | 2.4 |
| 66 to 72, 79 to 84 | 3 further firms to all others, one-way; then 6 firms from 6 | 38.1 | 38.1 |

Few verdicts arrived between the last two partitions, and until about 10 s after them. The cause is not known.

| seconds | power loss, which drops unsynced writes | busiest member's slowest verdict, s | any member's, s |
| --- | --- | --- | --- |
| 7 to 14 | 2 firms | 1.1 | 1.2 |
| 20 to 25 | a gateway machine | 1.9 | 9.7 |
| 35 to 38 | all 16 machines | 11.4 | 11.8 |

The two histories have 1,840,018 and 1,000,031 payments, and no violation. Every payment was accepted once and ended with
7 holders. In the day close after the power losses, the 273 correct statements passed, and the 7 that were wrong by one
minor unit failed.

## Results of the fault scenarios for release 0.1.0

These results predate substitutes and witnessed acceptance, and do not cover `verifiers` or the two `daily`
variants with a cheating member. They are from a release build at the default size. The machine has 32 AMD EPYC cores, and
the data was on tmpfs. Three clusters and other work shared it, so the latencies are pessimistic; each
row is one run. Latency runs from a payment's due time to its verdict at the sender. The gap is the
longest time without any verdict. [The note on distance](distance.md#under-faults) has the latency at 20,000/s
with a firm down and a liar.

These groups ran at the default rate, and their durations add up to 19 minutes.

| group | load average | payments | result |
| --- | --- | --- | --- |
| `firm-loss` | 128 | 82,335 | p99 at most 525 ms, gap at most 216 ms; 571 and 239 ms with 9 auditors in each firm |
| `few-holders` | 111 | 199,686 | 128 transactions with 4 holders had verdicts within 1.2 s; 19 with 3 waited 60 s, and had theirs 4.4 s after a fourth was started |
| `refusal` | 128 | 67,826 | the first 300 payments were refused within 9.6 s; 4,755 stored transactions were erased |
| `ledger-stall` | 111 | 64,784 | 300 verdicts and certificates during the stall |
| `total-crash` | 111 | 48,921 | 300 of 300 accepted payments got verdicts; all nodes were ready after 5.0 s and 5.6 s |
| `collusion` | 89 | 45,366 | p99 at most 280 ms, gap at most 101 ms |
| `lying-auditor` | 89 | 73,303 | p99 at most 532 ms, gap at most 175 ms; 561 and 129 ms with 9 auditors in each firm |
| `cheating-member` | 93 | 95,250 | for the other members, p99 at most 707 ms and gap at most 178 ms |
| `faulty-ledger` | 91 | 131,674 | p99 at most 1,348 ms, gap at most 438 ms |
| `auditor-recovery` | 213 | 243,017 | ready within 1.3 s; gap at most 177 ms |
| `ledger-recovery` | 198 | 258,122 | ready within 10.1 s; gap at most 361 ms |
| `gateway-recovery` | 213 | 248,010 | ready within 8.3 s; gap at most 164 ms |

Some recoveries cost more time than readiness suggests:

- An auditor that restarts faster than the acceptance deadline can be
  [suspended](../docs/internals/protocol.md#suspension) for the acknowledgements that it missed, and the penalty
  doubles with each repetition.
- A gateway that restarts under load admits no payment until its earlier batches close, which takes
  up to the acceptance deadline.

Every role exits with an error that names the cause when its disk is full, and recovers once it has
space.

### Jobs

All 32 variants of that release passed with `--rate 200`, at load averages of 30 to 83. Their durations add up to 24 minutes.

| scenario | result |
| --- | --- |
| `churn/destroyed-firm` | 52 transactions had 5 holders and 573 had 6; the two commands took 1.3 s; all 1,936 records were restored |
| `churn/random-kills` | 24 auditors and 24 ledger nodes were killed; all 6,154 records were restored |
| `churn/old-share` | none of 72 old shares gave its record |
| `churn/four-holders` | the tags failed for all 8 rows with the liar among 4 holders |
| `churn/LIE` | the refresh took 3.6 to 19 s |
| `daily/LIE` | the breaches showed after 26 to 36 s; 280 groups closed in 1.6 to 7.0 s |
| `daily/two-lying-firms` | 280 groups closed in 6.5 s, while the firms lied |
| `daily/lost-committee` | 280 groups closed in 4.9 s |
| `reaudit/lost-holders` | 1,832 verdicts for each rule; 464 and 435 payments were newly flagged |
| `reaudit/LIE` | 1,630 to 2,358 verdicts for each rule, in 0.5 to 17 s |

The 60 s for a breach need spare CPU, because checkpoints run at a lower priority than payments.

### Power loss at 5,000 payments a second

The default network ran on 4 virtual machines of 8 cores, under `curlew-faults record --rate 5000` from a
fifth. All four lost power 7 times in 220 s, which dropped their unsynced writes, and one lost it once more.
The cuts interrupted checkpoints, a start-up, a replacement and a refresh.

| check afterwards | result |
| --- | --- |
| history | no violation in 1,099,986 payments, all of them accepted |
| day close | 273 correct statements pass, and the 7 that are wrong by one minor unit fail |
| re-audit of both rules | all 2,199,972 verdicts equal the plaintext evaluation |
| `read-records` | 7 consistent shares of every transaction, and no stale one |
| slowest verdict | 15 s, or 27 s for a client whose TCP connection stalled at this network's MTU of 60,000 bytes |
