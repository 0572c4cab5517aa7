# A stalled log reader, cancelled requests and a waiting node (P46)

**Found by** three model testers: reports, leads and operator.

| how it showed | cause | fix |
| --- | --- | --- |
| With a full stderr, the next log line stopped a node, which then ignored SIGTERM. | Each line was written on the thread that logged it. | A node queues lines for a thread, and drops them beyond 65,536. At its exit and in a panic it waits up to 2 s for the queue. |
| 25 cancelled requests closed an HTTP/2 connection with its other requests. | The library allows 20 streams that are reset before the server has taken them. | The limit equals that of open streams. |
| A node that waited for its admission or an upgrade served no `/health`. | The monitor started after those waits, and after the recovery of the stores. | A thread serves the address from the moment that the configuration is read, until the node's own monitor takes it over. |

**Options.** `tracing-appender` has such a queue, but we need a flush that reports a stall, since printing a failed node's error would block too.
One monitor thread for the whole process would save the handover, but `/health` would then succeed while the event loop hangs.

**Cost.** A node that is killed loses the lines that are still queued.

**Tests.** `node_serves_its_probes_before_its_start_and_runs_with_a_stalled_log_reader` and `cancelled_requests_leave_their_connection_open`.
