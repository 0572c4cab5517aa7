# Operator commands trusted one stale ledger node (F25)

**Found by** four model testers.

**How it showed.** After a partition, a restoration or a power loss, `verdicts --failed` omitted a sanctions failure. `schedule set --retention never` exited with 0 and approved nothing, so all shares were erased.

**Cause.** A session took the height that its first source claimed for the ledger's end.

**Fix.** `ReadBarrier` moved from the gateway's replicas to the follower, and is the only constructor of `Recency`. A session is synchronized once `n - f` voting nodes report no later block. Without that, `LedgerReader` gives only final facts.

| option | result |
| --- | --- |
| Use only nodes that are ready. | Rejected: readiness lags by seconds, and a liar claims it. |
| Ask `n - f` nodes for their certified height, as the replicas did. | Rejected: a power loss lowers that height on all nodes at once. |
| Order a nonce. | Rejected: each read would cost a block and ledger space. |
| Ask `n - f` nodes for their stored height. | Chosen: a quorum stores a block durably before it is final. |

**Tests.** `every_read_gives_the_current_answer_or_an_error` takes every command and endpoint through stale nodes. Its operator rows fail in a build whose commands trust one node's height: `verdicts --failed` then prints no failure. It has no power loss; only the two scripts in `vault/` have one. All five scripts passed 5 of 5 runs.

**Cost.** One round trip, and the wait for a block that is being finalized. While the ledger is stalled, `status` and the other reads of the present fail, and final facts take 10 s.
