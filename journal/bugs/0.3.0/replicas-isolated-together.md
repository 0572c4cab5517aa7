# Replicas that were isolated together held their waits, and a last one ended them in an outage

**Found by** model testers of the core and the author of a simulator test, as two leads. Both reproduce in the simulator and on processes:

| case | before | after |
| --- | --- | --- |
| Two of 3 processes lose the ledger and the third one; `timeout_ms=20000` | `pending` after 20.0 s | `pending` after 2.3 s, so the client fails over |
| Two of 3 processes and 4 of 7 ledger nodes are killed; `timeout_ms=6000` | 503 after 0.2 s | `pending` after 6.0 s |

The testers' 6 early responses were not traced, so they may have had another cause.

**Cause.** A process counted as isolated only if it reached no other process, and then whenever it reached no quorum of ledger nodes. Neither tells whether another process can take over.

**Fix.** A process that needs a claim while any other is unreachable asks every ledger node for its height at each tick. If `f + 1` report no later block, no quorum has ordered a
takeover, and the ledger is stalled. Without them or a block it is isolated after 0.6 s, or after 1.4 s if it reaches some process. Such a group still decides advices and serves certificates, which need no ledger.

**Tests.** `processes_that_are_isolated_together_end_their_waits_within_3_seconds` and `no_wait_ends_while_the_unreachable_ledger_nodes_are_no_quorum` failed without the fix.
`majority_that_reaches_no_ledger_node_decides_advices` guards what worked before.

**Cost.** If a process with shards fails while a whole quorum of ledger nodes is down, the others cannot tell that from their isolation, and end their waits too. Processes that are cut off from one without shards
need no claim, so their waits still last until `timeout_ms`.
