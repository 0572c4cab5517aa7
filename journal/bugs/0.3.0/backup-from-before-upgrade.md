# A backup from before the upgrade lost shares unnoticed

**Found by** a model tester of the fixes, with `repro_backup_hides_loss.py --case upgrade`.

**Symptom.** Backups of 0.2.0 were copied over two upgraded auditors. No repair started, and two further losses stranded 20 payments.

**Cause.** [The counts of shares](unnoticed-lost-shares.md) start at 0 on both sides at the upgrade. The counter records the vault's height only when it advances, which needed a new share.

**Fix.** The counter also advances after a process's first comparison with the ledger, as the tester proposed. Any older vault then counts as an empty disk.
That alone left a window after the first start, in which the script still stranded payments in 2 of 6 runs. So the first opening also marks the vault's root and the counter,
and an unmarked vault beside a marked counter is old.

**Test.** `vault_from_before_the_first_comparison_with_the_ledger_counts_as_empty`.
It failed with its fix disabled. `vault_without_a_tally_is_older_than_a_counter_of_the_same_height` covers the marks, and was not run without them. With both parts the script exited with 0 in 6 of 6 runs.

**Cost.** One more field in the root, and one more sync at each start. A vault from before the latest start has all of its shares repaired, not only the missing ones.
