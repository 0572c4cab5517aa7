# A backup from before the upgrade lost shares unnoticed

**Found by** a model tester of the fixes, with `repro_backup_hides_loss.py --case upgrade`.

**Symptom.** Backups of 0.2.0 were copied over two upgraded auditors. No repair started, and two further losses stranded 20 payments.

**Cause.** [The counts of shares](bug-unnoticed-lost-shares.md) start at 0 on both sides at the upgrade. The counter records the vault's height only when it advances, which needed a new share.

**Fix.** The counter also advances after a process's first comparison with the ledger, as the tester proposed. Any older vault then counts as an empty disk.

**Test.** `vault_from_before_the_first_comparison_with_the_ledger_counts_as_empty`.
Each new test failed with its fix disabled. The script exits with 0.

**Cost.** One more sync at each start. A vault from before the latest start has all of its shares repaired, not only the missing ones.
