# Rows of totals were reported as moved or stranded transactions

**Found by** a model tester of the promises.

**Symptom.** After a checkpoint's committee had lost 4 disks, `status` and `curlew_resharing_stranded_transactions` reported 2 stranded transactions, although the only payment had 7 holders.
In plain use, `moved_transactions` was 930 for 915 payments.

**Cause.** A campaign's counters cover all rows, and the reports presented them as transactions.

**Fix.** A campaign also counts the rows of totals among them, and the reports subtract those. The ledger still decides by the counts of all rows, so stranded totals keep a leaver
and a loss on record. If only totals keep a leaver, the command's error says so.

**Test.** `rows_of_totals_keep_a_leaver_but_count_as_no_transactions` failed without the subtraction. The tester's script passed in 2 of 2 runs.
`upgraded_cluster_keeps_and_extends_its_history` now waits for 7 holders before its refresh, since its bound on `moved_transactions` has become exact.

**Cost.** Two added fields in each campaign. What a campaign counted before the upgrade still includes totals. So do `awaiting_retry`, `unverified_transactions` and
`failed_repair_tags`, since an operator needs those warnings for totals too.
