# A retry got `advice-replayed` after replicas were added, or from a pipe (F9)

**Found by** a model tester of the gateway.

**Causes.** A restored mark had no key, and outvoted the process that had the key. The command derived a key for each chunk, and the chunks depended on the
sizes of its reads.

**Fix.** A restored mark supports a key that another process has confirmed. It must not support an unconfirmed one, which can be that of a replay. While the process
with the key may be absent, the answer is `advice-log-incomplete`. `restore-advices` also takes the keys, for when no log has them any more.

The command uses one key for the whole file and finds second copies itself, so an edited file gets the same receipts too. It repeats a replay under the chunk key
of release 0.2.0, whose marks are still in the logs, and now reads a pipe in the same chunks as a file.

**Tests.** `restored_marks_support_only_the_key_that_accepted_the_position` and `receipts_outlast_a_closed_stdout_an_invalid_item_an_index_rebuild_and_pruning`
fail with the fixes disabled. Both scripts exit with 0.

**Cost.** The command keeps each accepted position in memory, and sends a replay twice if a key is given.
