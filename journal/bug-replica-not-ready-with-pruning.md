# A replica stays not ready with lying ledger nodes and pruning (open)

**Found by** a model's sweep of the simulator: seed 151411 with `--pruning` fails `Quiescence` at 1d043bc7. It passes at 4f28952e, with another run.

**Symptom.** With 3 lying ledger nodes and a block retention of 1 s, a replica that is opening its session stays at block 106. It is not ready for over 190 s after the last fault, and then starts from a segment.
No payment is lost and no verdict is wrong.

**Cause, in part.** The replica waits for the records of a batch (`is_awaiting_records`), with its index at block 104. It leaves that wait only when it starts from a segment that ends at block 1,233.
Why no ledger node supplies the records is not established. With [the faster replacement of sources](bug-false-backlog-after-stall.md) disabled after the last fault, the run fails alike. No fix was tried, for lack of time.

**Test.** `known_issue_replica_becomes_ready_with_lying_ledger_nodes_and_pruning`. It depends on the seed, so a change that only alters the run does not fix the bug.
