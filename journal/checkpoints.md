# Checkpoints

## Problem

The daily rules need sums over millions of transactions, and every transaction is shared to its own
committee. The sums must reach one committee without anyone learning them, stay right when two firms
lie, and be ready within seconds of a day close. The ledger keeps nothing about a settled
transaction, so it cannot tell the auditors which rows to add or who holds them.

[docs/daily-rules.md](../docs/reference/daily-rules.md) has the protocol that came out. Figures marked as
virtual time are from the simulator. Options without figures were reasoned about and not built.

## Checking the sums

| option | why it was or was not chosen |
| --- | --- |
| reshare every flow to the checkpoint's committee | Traffic grows with the volume, and all of it goes to 7 auditors. |
| deal two sums from disjoint quorums | Seven holders have no two disjoint quorums of 4. |
| one run for each pair of firms, each a pass over the rows | 66 passes for 12 firms, 496 for 32. |
| one run for each pair of firms, from one pass | Chosen. |

A share's Lagrange weight depends only on which of the row's other 6 holders a run avoids. It is the
weight without avoidance, plus one correction for each avoided holder, plus one for both. So a row
costs one inner product and at most 22 multiplications, and the runs are read from a matrix indexed
by firms. In a profile of a checkpoint of 150,000 rows (built without LTO) these multiplications, the inner products, the
holder lookup and the slot lookup were 2.6% of the auditors' samples. Reading the rows and the
comparisons are the rest.

The rows are read twice, since the challenge comes after the freeze. Keeping them between the passes
would take 640 bytes for each with 40 members, and memory would grow with the range.

## Cost

Measured on real processes with 7 auditors and 40 members, as the CPU time of the custody threads
during `day close`. The machine had a load average of 65 to 210 on 32 cores.

| build | 10,000 payments, 2 runs | 300,000 payments | for each payment |
| --- | --- | --- | --- |
| release without LTO, 16 codegen units | 13.8 s, 12.8 s | 27.6 s | 49 µs |
| release | 7.0 s, 5.6 s | 12.1 s | 20 µs |

I first took the upper row for the product's cost. Its profile showed AES and its array helpers as
separate calls, and the real release profile halved both parts.

The aim was a few CPU-seconds for the 600,000 payments of a checkpoint at 20,000 a second. These
figures extrapolate to 18 s, or 30 µs for each payment, so the aim is missed. A payment is read 11
times: by 4 holders for the sums and by 7 for the runs. [exposure-cost.md](exposure-cost.md) continues this. Two ideas were untried. The seventh holder is
in no quorum and could skip its read. A group with fewer than 2,048 payments has totals below 2^59,
which need one comparison instead of a truncation and a comparison.

With 10 firms, one stopped and one auditor changing a bit of every job message, a close of 3,000
payments on real processes took 4.5 s with one repair, and its 56 rows were right. A close after 5
million payments and the effect on the main path's p99 are not measured here.

## Interference with payments

At 20,000 payments a second on one machine, the p99 rose from about 390 ms to 0.7–1.2 s at each
checkpoint. All auditors start a scan at the same block. Each committee member then sends about
290 MB through its main thread, in bursts of up to 30 MB, and the custody thread's nice value covers
none of that.

| option | why it was or was not chosen |
| --- | --- |
| nice 19 or `SCHED_IDLE` | Not built. Nice 19 gets 1.4% of a busy processor, so a member would miss the receive timeout of 5 s, and an unprivileged thread cannot raise its priority again. |
| one comparison for groups below 2,048 payments | Not built. At 20,000 a second the average group passes that count in the first checkpoint. |
| no comparison where the count cannot reach the limit | Not built. The bound is the count times 2^48, far above a realistic limit. |
| pace the scans and the messages | Chosen. It saves no CPU time, but its delays are bounded, so a job cannot starve. |

The pacing is in the custodian rather than in the process, so it can depend on the plan and on
closing dates, and other jobs run during its pauses. With a slice of 4 positions and rates that
delay every intraday checkpoint, the 30 checkpoint tests pass unchanged.

These are single runs of a release build with slices of 32,768 positions, on 14 auditors without
payments in flight, at a load average of 130 to 140. I then doubled the slices without measuring,
since a vault chunk can span 35,000 positions with 60 auditors and is read once for each slice.

| 305,000 payments | duration | custody threads | busiest main thread, by half second |
| --- | --- | --- | --- |
| a paced intraday checkpoint | 8.5 s | 8.4 CPU-s, at most 1.7 cores | mostly 7 to 9% |
| the same, with `day close` 0.7 s later, under `perf` | 8.4 s for the close | 19.5 CPU-s for both checkpoints, at most 5.2 cores | mostly 19 to 23% |

The effect on the p99 is not measured here. In the second run the comparisons took most samples:
13% were in `compute_inverse_roots`, which does not use IFMA, and 21% in copying, clearing and
faulting in memory. No function of the scan exceeded 3%, apart from the AES and unpacking that it
shares with the comparisons, so I left the scan as it is.

## Rows that nobody folds

A first draft had holders report rows with fewer than 6 participants. A row whose 7 holders are all
away has no one to report it: every run agrees, and the total is too low. So each row adds 1 to a
counter in the checked vector, and the committee tests it against the ledger's count. Having each
auditor post its own count would be simpler, but a liar could cover a gap.

The ledger counts well-formed transactions by *window*, which it seals when a checkpoint is due or at
2^21 positions. Batches settle out of order, so a count of "everything below the settled prefix"
would need either state for each batch behind a stuck one, or an unbounded range after it.

## Finding the liar

Comparing runs with the sums detects a lie but often says nothing about its author. A dealer that
falsifies its sums and deals honest runs makes all 66 runs disagree. Two changes cost almost nothing:

- The sums use the quorums of run 0, so each dealer's sums must match its own term of that run. That
  names an auditor.
- The committee also tests, for each firm, whether the runs without it agree with each other. That
  names the firm of a liar that is consistent.

A liar that falsifies a single run remains one of all but two firms. Splitting that run by the sets
of firms in each row's quorums would leave 6 candidates, with 924 classes for 12 firms. I chose to
leave out the candidates in turn and remember which exclusion helped. In the test with 10 firms the
first checkpoint takes 4 attempts and the next takes 2.

### What failed

The first tests ran each lie until one seed had a failed attempt, and all passed. Other seeds showed
two ways in which one liar stalled checkpoints for good.

| fault | effect, in virtual time | fix |
| --- | --- | --- |
| Suspects with equal scores were ordered by a hash of the job. Each attempt left out two other firms, so each repair was for the wrong auditors. | a close of 153 s | The order changes only with a new hint. A list of suspects from more than 2 firms is ignored. |
| A member waited 5 s for a withheld dealing, but the ledger gave up on stragglers after 3 s. The victim was blamed and never got to name the liar. | 27 attempts and 167 s; other seeds never closed in 300 s | A committee's stragglers get the receive timeout in addition. |

With both fixes and one of 12 firms down, each lie of `liars.rs` ends within 30 s of virtual time on
50 seeds (`CURLEW_SEED_COUNT=50`), including the 3 s in which the ledger notices the outage.

I also made an attempt fail whenever 4 firms that are not silent miss the roll call, to spare the
repair of their rows. With half of all auditors down the ledger calls nobody silent, so that retried
forever. It now goes on without them at every third attempt.

## Losing a committee

A checkpoint keeps the totals that it started from and the flows since. When the latest totals lack
holders, the next attempt starts from those instead. Repairing the totals is the second choice,
because they have no repair tag and a repair from 4 holders would mark a whole day `unverified`.

**This path gave a wrong verdict.** The plan carried a closed date's statement without the positions
of its parts, on the belief that only the totals hold them. From the older totals, the parts were in
the flows, were skipped, and the next opening balance was compared with zero. No scripted test closed
a day, lost those totals and closed another; seed 162 of the first 250 random seeds with day closes
did. The plan now keeps the positions. The checked counter also counts statement parts, so a similar
mistake would fail the attempt instead of changing a verdict.

## Closing dates

| option | why it was or was not chosen |
| --- | --- |
| closing a date closes all earlier ones | One stored date, and a clear predecessor. But a mistyped year bars every payment until then, with no way back. |
| refuse to close a date while an earlier one is open | Any member could block a close with one backdated payment. |
| dates close independently | Chosen. An account keeps 4 closing balances, and a verdict that needs an older one is marked `unverified`. |

The cut-off does close all earlier dates, since a quorum of clocks stands behind it. Ledger nodes
attest it rather than auditors: there is one for each firm, and each already has the schedule.

Barred transactions are ordered and then never accepted. Rejecting the whole submission would hold
back the member's other payments in it.

## Tests of the attacks

I removed each defence behind a temporary switch and ran the tests in
`crates/curlew-custody/tests/custody/checkpoint`. Each of these tests then failed.

| defence removed | test |
| --- | --- |
| the comparison of the runs with the sums | `false_sums_with_matching_runs_are_detected` |
| a run ignores the two firms that it avoids | `two_lying_firms_never_cause_a_wrong_verdict` |
| only rows with 6 participating holders are folded | `rows_with_5_participating_holders_are_repaired_before_they_are_folded` |
| a mismatch is only a hint, so a wrong guess is dropped | `mismatch_that_frames_honest_firms_is_only_a_hint` |
| the challenge follows the freeze of all 7 | `challenge_waits_for_the_freeze_of_every_member` |
| the degree check of each dealing | `dealings_that_are_withheld_or_no_cubics_are_detected` |
| the mask of that check | `opened_combination_of_a_dealing_is_masked` |
| the row count | `row_whose_holders_are_all_away_delays_the_verdict_instead_of_changing_it` |
| the previous totals and flows are kept | `losing_a_whole_committee_strands_nothing` |
| closing balances travel with the totals | `opening_balance_must_equal_the_closing_balance_that_the_totals_carry` |
| a missing statement fails whatever the activity | `missing_statement_fails_whether_or_not_the_member_received_anything` |
| day close waits for pending transactions; it bars later ones | `close_waits_for_pending_transactions_and_refuses_later_ones`, for each of the two |

The first version of the hint test passed without its defence, because the liar soon drew a seat and
its unfiltered message to itself exposed it. The test now gives the liar's firm 6 auditors and
asserts the sequence of exclusions. Without the rule of 6, this implementation gives a row no quorum
in some runs, so the test shows a stall, not a cancelled error.

Checked multiplication and full-field masks belong to `curlew-mpc`; its tests
`last_sender_cannot_force_a_zero` and `comparison_masks_cover_the_whole_field` cover them, and I did
not remove those defences. Totals beyond 2^64 are tested by adding a constant to every share of a
flow, since 65,537 payments would take too long in the simulator.

## Ranges by time

A window was sealed at 2^21 positions, and a paced checkpoint takes about 13 s whatever its size. Daily verdicts therefore
fell behind without bound from 160,000 payments a second.

| option | why it was or was not chosen |
| --- | --- |
| a larger constant, or one for each auditor | It is a cap again, and after an outage a small network would get a range that it cannot scan within a timeout. |
| several checkpoints at once | Each starts from the totals of the previous one. |
| everything since the last checkpoint, and a backlog in parts of 60 s | Chosen. A network that accepted the payments in 60 s can scan them in a fraction of that. |

The 2^21 also bounded the skipped positions in the start event, the claims, and the memory for counting them. The first
keeps that bound, the second has one of 2^25 positions, and the count now goes slice by slice. In a model with checkpoints of
13 s, no payment waits over 29 s at up to 1,000,000 a second. That is not a measurement on processes.
