# A gateway that was killed just after an acceptance lacked the verdict in a stall (D24)

**Found by** the author of [the recovery of verdicts](no-verdict-without-dealing-process.md). A model reviewer refuted the argument for leaving it. On processes, every node was killed under load, and all but
the ledger nodes were restarted. In two runs, 33 of 215 and 18 of 262 payments that were reported as accepted had no verdict 25 s later.

**Cause.** The gateway reported an acceptance from memory. Its disk had the payment's position 0.6 to 2 s later, and likewise the event or the votes that restarted holders need.

**Fix** ([docs/protocol.md](../../../docs/internals/main-path.md#reported-acceptances)). The dealing process calls the payment `pending` until it serves the verdict, or the index has completed the flush of the certified
acceptance. Afterwards all 296 payments of two such runs had their verdicts in the response.

| option | why not |
| --- | --- |
| Flush before every answer. | Each block would cost each gateway a synced file and its merges, and a stalled disk would stop all payments. It was not built. |
| Report an acceptance by votes once they are on the gateway's disk. | They are written only 2 s into a stall, and the verdict follows within 1.5 s. |

**Tests.** `verdict_arrives_after_a_power_loss_at_the_instant_of_the_reported_acceptance` and `stalled_flush_delays_only_an_acceptance_without_a_verdict` failed without the fix.
Four scenarios took the client's `accepted` as the instant at which the gateway learns of the acceptance. They now read its counter or its index, and so keep their timing.

**Cost.** The default `wait=accepted` takes as long as `wait=verdict`, or about 0.7 s and a flush if the verdict is late. The median on 7 local firms rose from 85 ms to about 150 ms, comparing a release build
with a test build at a load average above 100. In a ledger stall, an acceptance that only votes show is reported after 2 to 4 s, and needs 4 holders. A listing can show a position before its payment's lookup does.

**Open.** A verdict that the ledger has recorded is served without a flush, and the holders drop its votes. A killed gateway that then reaches no ledger node answers 503 for those of its last 2 s,
which were 29 of 135 and 57 of 161 in the runs above. One ledger node ends that. `known_issue_gateway_without_any_ledger_node_serves_an_unflushed_verdict_again` shows it. The first option would close it for the verdicts
that a client has seen, but not for one that is recorded after the kill. A process that did not deal the payment also reports its acceptance up to 0.6 s before its own flush.
