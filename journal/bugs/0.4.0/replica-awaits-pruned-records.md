# A replica waited for the records of a pruned block

**Found by** a model's sweep of the simulator: seed 151411 with `--pruning` left a replica not ready for over 190 s.

**Cause.** A restarted replica applies no block until it has the records that its earlier run left missing. Ledger nodes gave no reply to a request for the entries of a pruned
block. Only the feed reports pruning, and only once the replica's queue of blocks is full and its subscription falls below the floor.

**Wrong guess.** The seed's 3 lying ledger nodes were thought to be the cause. The scripted case needs none.

**Fix.** A request for pruned entries gets the same `Pruned` reply as a subscription, so the replica starts from a segment. A proposed timer of 5 s was not needed.

**Test.** `process_that_awaits_pruned_records_starts_from_a_segment`, and the seed.
