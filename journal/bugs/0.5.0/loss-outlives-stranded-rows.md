# A loss stayed on record for ever (P11, N31)

**Found by** a model tester (stored data over time), and one that ran the leads of a review.

**Symptom.** After stranded payments had expired, the drain of an auditor with a lost disk never ended. `write-off` refused a stranded payment that two checkpoints had folded. Six restored auditors waited for a repair that needs 7 firms.

**Cause.** Only a repair without a stranded row removes a loss, and nothing repeated that repair. Only the census of a blocked checkpoint admitted a write-off. The runbook said to wait.

**Fix.** From version 5 on, the ledger tracks the highest 1,024 stranded positions. When all have moved, expired or been written off, it repeats the repairs of the recorded losses and corruption. It does so once at the upgrade too, when it tracks none.
A census confirms the tracked positions whose flows are dropped, `curlew status` lists them, and a write-off of them leaves the totals alone. The runbook names `accept-disk` for refused auditors that a repair needs.

| option | result |
| --- | --- |
| Repeat the repair at each expiry. | A scan of all rows about once a second. |
| Admit a write-off on the claims of the repair. | An honest holder does not claim a healthy row, so 3 liars could present one as stranded. |
| A new field in the message with the ledger's status. | Commands of release 0.4.0 could not decode it. The message has the positions in `blockage.lost`, and its reader separates them by the checkpoint's end. |
| Admit old disks when too few firms remain. | That is P4. |

**Cost.** A census for each stranded range, and one further scan after each 1,024 rows.

**Tests.** `loss_ends_with_the_expiry_of_its_stranded_rows_also_after_an_upgrade` and `loss_ends_with_the_write_off_of_stranded_rows_that_no_checkpoint_needs`.
[The script for N31](old-disks-wait-for-impossible-repair.py.txt) now follows the runbook.
