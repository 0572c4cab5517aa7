# Old disks of 4 auditors stranded every earlier payment

**Found by** two model testers of the core; the second with `repro_old_disks_strand_payments.py` and `repro_write_off_with_intact_disks.py`. Promises: B1, R7, D12.

**Symptom.** After 4 or more auditors restarted from copies that were seconds old, 99 of 100 earlier payments were stranded, although the copies had their shares.

**Cause.** The ledger recorded an old disk as the loss of all its shares, and never withdrew a loss.

**First fix, incomplete.** From the third firm on, an old copy counted as corruption at all positions. Two empty disks after two old ones still stranded 60 of 300 payments.
So did 4 auditors that started once without their volumes, and the ledger then took a write-off of payments with 7 intact shares.

**Fix.** The ledger remembers whose present disk is an old copy. Whenever more than 2 firms have an unrepaired loss or corruption, it replaces those auditors' losses with corruption, so
they hold the rows that they claim. It then repairs the remaining losses once more. Doing so for every old disk was rejected: a loss stays on record while a row is stranded, and corruption does not.

**Tests.** `many_old_disks_keep_the_shares_that_they_have` failed without the first fix, and `old_disk_keeps_its_shares_whichever_losses_precede_or_follow_it` without the second.

**Cost.** One more campaign after a withdrawal. `holders` counts no share of an old disk until its repair.

Both scripts exit with 0. The second test first required all 30 rows. Under other draws, one had moved to the 4 interim disks that the test discards, so it now requires each row that has 4 shares left.

## Finds of a model tester of that fix

Each test failed before its fix.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Two old copies and two late volumes stranded payments with 5 shares. | A corruption campaign that strands rows leaves no record, so only 2 firms counted. | A stranded or lost row also withdraws the losses of old copies. | `intact_disks_that_return_repair_the_rows_that_two_old_copies_lack` |
| Volumes that had returned under 0.2.0 stayed lost. | No earlier loss counted as an old copy. | Each does, unless the revised rules saw an empty disk. | `volumes_that_returned_before_the_upgrade_take_part_in_the_repair` |
| For 10 s the ledger wrote off repaired payments. | It kept the previous census. | A withdrawal discards it. | `payment_is_not_written_off_once_its_holders_volumes_are_back` |
| Payments that a re-audit had skipped never got its verdict. | A skipped position was final. | A withdrawal makes them pending again, for up to 256 jobs' positions and while the policy is in force. | `skipped_payments_get_their_verdicts_after_their_holders_volumes_return` |

**Cost.** If an earlier release has stranded a row, the upgrade moves all rows of the auditors with those losses once.
