# A leaver stayed after its stranded rows were gone

**Found by** a model tester of the operator's tools, with `repro_leaver_stays_after_rows_return.py`. Promises: R1, R15.

**Symptom.** 4 auditors ran without their disks during `auditor replace`. The disks returned and all 100 payments got 7 other holders. The leaver was never retired, and the
repeated command reported 102 transactions that cannot move. Retention and write-offs retired no leaver either, and a payment that was written off with 3 holders kept every later one.

**Cause.** A drain's `stranded_count` and the leaver's state `Stranded` were final.

**Fix.** The ledger keeps the highest 1,024 stranded positions of a drain. It subtracts each from `stranded_count` when a job moves it, or it is erased or written off, and retires the leavers at 0.
It repeats the drain only if the count is positive and no tracked position remains, or if one of its leavers was declared lost. That covers more rows, and the drains of release 0.2.0.
A repeated drain starts only while its leavers report and have no loss on record, and ends no range without their claims.

**Rejected.** A repetition after every repair or expiry. With a row that stays stranded it would scan all positions for ever, and an absent leaver would be retired with that row.

**The reverse case,** found by reading. A leaver that was down claimed nothing, so it was retired although it held a stranded row. A drain now waits for an absent leaver
while other auditors claim such a row and a census does not refute them.

**Tests.** Each of the 11 tests in `reshare::stranded_leavers` failed without the fix. The script exits with 0.

**Cost.** Up to 1,024 lookups in each block for each such drain. A drain's range with stranded rows takes a census. With more than 1,024 stranded rows, the count is an upper bound until the drain is repeated.
While any row is stranded, a leaver that stays down needs `--lost`.

## A regression: the repeated drain of a leaver without its volume

**Found by** a model tester of the fixes. A stranded leaver of release 0.2.0 started without its volume at the upgrade, claimed nothing and was retired. Its shares would have been the fourth of 100 payments.

**Cause.** The ledger looked for the leaver's loss only at the start of the drain, which preceded the disk report.

**Fix.** A drain that is repeated for an untracked count now counts every stranded row that any auditor claims and no census refutes. `repeated_drain_waits_for_a_leaver_that_starts_without_its_disk` fails without that.

**Failed attempt.** Count a leaver with a loss as absent. Its loss leaves the record if its own campaign finds no credible claim, and the leaver was then retired.

**Cost.** Such a leaver can stay for a stranded row that it never held, until that row is gone or `--lost` retires it. The state has one more flag for each campaign and job.

## Open: a first drain sees only claimed rows

| the leaver is retired although | test |
| --- | --- |
| it is down and the only holder of a row | `known_issue_absent_leaver_is_not_retired_while_it_is_the_only_holder_of_a_row` |
| it runs without its volume, which has a stranded row | `known_issue_first_drain_waits_for_a_leaver_that_starts_without_its_disk` |

Both take at least 5 disks that are missing at once. Nobody claims the row in the first case, so a fix needs a census in every drain of an absent leaver. That was not attempted.
In the second, the ledger cannot tell a missing volume from an erased disk. Waiting for both failed `drain_waits_for_an_absent_auditor_only_if_the_leaver_holds_the_row`, which requires that a leaver with an erased disk is retired.

## Open: a leaver's loss prevents the repetition

A model tester of the fixes removed a firm with about 2,000 stranded rows, one of whose auditors had lost its disk. After all rows expired, the command still reported 1,081 of them.
The loss stays on record because its campaign stranded rows, and a drain is not repeated while a leaver has one. No data is lost, and `--lost` retires the leavers.

Dropping that condition was rejected by reading: the drain could then retire a leaver whose missing volume has a row that no running auditor claims. A safe fix needs a census of such rows.
`known_issue_leavers_with_a_lost_disk_are_retired_after_their_untracked_rows_expire` shows the bug, and `leaver_is_retired_after_its_untracked_rows_expire` is its control.
