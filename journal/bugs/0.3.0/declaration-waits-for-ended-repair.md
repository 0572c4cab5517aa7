# `--lost` asked to wait for repairs that had ended

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** After 4 lost disks had stranded a payment, every later `auditor replace --lost` was refused with "wait for the repairs", also after the write-off. The firms had to use `--force`, which skips the check.

**Cause.** A loss stays on record if its campaign stranded a row, since that row still names its lost holders. The check of a declaration counted every recorded loss.

**Fix** (`check_loss`, under the revised rules). It counts the losses whose repair is running or due. After a repair, every affected row has either moved or has fewer than 4 holders already.
The record itself stays, because jobs select rows by it.

**Test.** `declaration_of_a_loss_counts_no_loss_whose_repair_has_ended_with_stranded_rows` failed without the fix. On real processes, the declaration was refused before the fix and passed after it (one run each).

**Cost.** The check does not protect the remaining shares of a stranded row.
