# A compact advice got `advice-mismatch` after a stop, an index rebuild or pruning (F8)

**Found by** model testers of the gateway and of the history.

**Cause.** A compact advice needs its batch in the index. An import skipped the batches between the floor and its segment, and pruning removes older ones.
The advice log was asked only afterwards.

**Fix.** After an import the gateway downloads those batches and their commitment roots in the background. Fetching one on demand would name the receiver. For
a retry below the floor, the log keeps each accepted advice's leaf, sender, policy version and verdict, encrypted, and a process asks the others for it. The
usual checks then run, so an altered advice under the same key still fails. Returning a receipt for the key alone would have passed it.

**Test.** `receipts_outlast_a_closed_stdout_an_invalid_item_an_index_rebuild_and_pruning` fails with either half disabled. Both scripts exit with 0.

**Cost.** A further row of about 65 bytes for each advice and copy. A gateway that starts from a segment downloads up to one block retention of commitments, and
answers 503 for compact advices that it has not reached; I did not measure that at scale. Release 0.2.0 stored no leaf, so the retry of an expired compact advice that
it accepted needs version 2 under the same key, as the error now says.
