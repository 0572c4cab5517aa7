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
