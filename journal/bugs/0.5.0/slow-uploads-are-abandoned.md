# Both clients abandoned uploads that were progressing (P34)

**Found by** a model tester of the clients, and one that tried other projects' bug reports.

**Symptoms.** At 2 Mbit/s the Python client never delivered 4,096 payments, and `advice verify` never finished 1,500 advices. With replicas, the Rust client dropped working connections at 500 kbit/s.

**Cause.** The timeouts of 3 s and 60 s included the upload, and a ping waited behind it. The gateway also gave a whole body 60 s.

**Fix.** The time that a client's unanswered bodies take at 64 kbit/s is no silence, while the process answers probes. Each expiry doubles the timeouts of its call, so a slower link finishes too.
TCP's own timeout replaces the pings. The gateway's timeout runs from the last byte of a body.

Measuring the upload was the first idea. But a tunnel or nginx takes megabytes at once, and the client then sees the same silence as from a paused process.

The `timeout` of a submission stays a deadline, even within an upload, because the caller may have to void within the window.

**Cost.** The Python client uses a thread for each request, since a blocked TLS handshake cannot be interrupted. A request that hangs at a live process is repeated later if its body is large.

**Tests.** The rows `SlowUplink` and `LongRoundTrip` of `client_faults`, and `errors::body_that_keeps_arriving_outlasts_the_body_timeout`.
