# A returned disk that was a payment's fourth holder started no repair

**Found by** a model tester of the fixes, with `repro_returned_disk_unused_after_upgrade.py`. Promises: R7, M5.

**Symptom.** Four auditors started without their disks under 0.2.0. After the upgrade one intact disk returned, so each payment had 4 shares, but all stayed stranded until
`curlew refresh`. The same happened without an upgrade if the other 3 started from old copies.

**Cause.** An auditor claims nothing in its own corruption campaign, so its share counts only in the repair of another seat. After [withdrawing a loss](old-disks-strand-payments.md),
the ledger repeated only the repairs of losses. The other 3 losses had already become corruption, and a corruption campaign that stranded rows left no record.

**Fix.** The ledger keeps the ranges of each corruption campaign that has stranded rows, and the next withdrawal records them as corrupt again. A campaign that runs during a withdrawal and strands
rows is repeated when it ends. Only a withdrawal causes a repetition, so a row that stays stranded causes no further campaign. A refresh was rejected: it moves every row, and
counts the old copies as holders of rows that they lack.

**Tests.** `intact_disk_that_returns_repairs_the_row_that_three_old_copies_lack` failed without the fix. `row_that_stays_stranded_after_a_disk_returns_starts_no_further_campaign` shows that the repetitions end. The script exits with 0, also with `--old-copies`.
No test depends on the repetition of a campaign that ran during the withdrawal: with one job for all transactions, another campaign moves the row.

**Cost.** One more field in the ledger's snapshot. While a row is stranded, each withdrawal moves those auditors' rows in those ranges once more, at most once in each auditor's repair interval.
Until then they count against a declaration of a loss, as the auditors of a repeated loss campaign do.
