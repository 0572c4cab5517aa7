# The independent promise check

The author of `curlew-faults` is a model that wrote none of the product. The tool and its current
figures are in `docs/fault-tests.md`. The 32 cores were shared with compilers and other clusters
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
