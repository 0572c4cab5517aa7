# A cut-off replica listed another member's payment as `pending` after its sibling had listed the verdict

**Found by** a model tester of the promises, in 4 of 4 runs of `repro_replica_lists_pending.py`. Release 0.2.0 passes that script.

**Symptom.** One of 3 replicas lost the ledger nodes while another member's payments awaited their verdicts. Its pages, which had the header `curlew-incomplete`, kept
them `pending`. Behind a load balancer, a final verdict returned to `pending`.

**Cause.** A replica asks the holders only about its own member's payments, and `verified_position` passes all others. Their verdicts come only from blocks, so
`pending` needs a proof of recency, but a page without one was only marked. The simulator missed it, because its model of such a page has no pending entry.

**Fix.** Without the proof, a replica's page ends before another member's first pending transaction, and a page that starts there gets 503. Pages and streams share that
code. A sole gateway, a proven page and the member's own payments are unchanged.

| option | why not |
| --- | --- |
| Stop `verified_position` while the follower is not synchronized. | That flag follows the cut with a delay, in which a sibling can serve the verdict. |
| List the entry as `unknown` after 30 s without the proof. | It would follow a served verdict. As in 0.2.0, the timeout counts only a running ledger. |

**Tests.** `stale_replica_lists_no_pending_verdict_of_another_member` and `stale_replica_streams_no_pending_verdict_of_another_member` failed without the fix.
The script exits with 0 in 2 of 2 runs of 5 partitions each. The recorded scenario that first showed the bug had no violation in one rerun.

**Cost.** A replica cannot tell a ledger stall from a partition. Until either ends, such an entry hides the later ones, as in 0.2.0. A page with a later `from`, or with
`member` set to the gateway's own, still has them.
