# A handover dropped queued payments (find 1 of `core`, and its leads 2 to 4)

**Found by** a model tester of the core promises. 24,427 of 49,152 payments that were answered with `pending` gave 404 after a process took its shards back.

**Cause.** The coordinator resumed all payments of one owner in one frame. The transport drops a frame above 32 MiB, or one that exceeds the send queue, and the processes repeat work only after a connection has ended.
An array with many screening keys could exceed the limit too.

**Fix.** An owner has at most 4 MiB of unanswered resumptions, and gets an array in calls of 4 MiB, one after the other. A submission waits while 32 MiB of calls are unanswered.
A frame that the transport refuses restarts its connection. Owners of release 0.4.0 need no change for this.

**Options.** Splitting alone fills the queue of 64 MiB. Restarting alone would send the same frame again. An unbounded queue would delay the heartbeats, and so cause a takeover.

**Lead 4.** A process without shards has no queue, so it never gave 429 for the queue's delay. Overloaded processes now tell the others at each tick.

**Cost.** The coordinator computes the encoded length of each payment. Frames between processes are written by the link's task, since `send_all` reports no failure. Neither cost was measured.

**Tests.** `replicas::frame_sizes`, `dropped_frame_ends_its_connection` and `replica_without_shards_rejects_requests_while_an_owner_is_overloaded`.
