# A gateway without the ledger answered as if current (F5, F26)

**Found by** model testers of the gateway, of client histories and of governance.

**How it showed.** A partitioned gateway ended its listing early, gave `pass` for a breached daily limit, and denied re-audits and totals. Clients never failed over. A healthy replica also ended a page before a just-confirmed payment.

**Cause.** Reads checked only that the index had once been complete. `last_undecided_position` did not cover the positions at which a replica ends a page.

**Fix.** [The read barrier](stale-operator-view.md) precedes every answer about the present, which otherwise gets 503. Final facts are served with `incomplete` and a header, on which the client tries other replicas. A stream ends when the proof fails. A replica's `last_undecided_position` covers its unverified positions.

Advices, totals and statement checks must send nothing, so they wait for a periodic query. Using it for all reads was rejected: a sequential client would get two reads a second. `/v1/status` keeps status 200, since monitoring needs it during a stall.

**Tests.** `every_read_gives_the_current_answer_or_an_error` fails on release 0.2.0, with 34 stale answers. `read_returns_an_incomplete_answer_only_if_no_gateway_is_current` and `last_undecided_position_covers_a_position_that_can_end_a_page` fail with their fix disabled. `stream_leaves_a_gateway_that_loses_the_ledger` was not run without its fix. The three partition scripts passed twice, and the two replica scripts 5 of 5 runs. The fault scenarios `ledger-stall` and `gateway-failover/cut-from-network` passed once, with 10 firms at 100 payments/s.

**Cost.** Ledger nodes learn when a member reads, but not what. Each gateway sends each of them two small requests a second. A read waits up to 4 s at the start of a stall.

The table has the median latency of `/v1/verdicts?from=0&limit=1` in 3 alternating runs of 6 s, with 7 firms at 200 payments/s. Other work kept the load average of the 32 cores at 51 to 197, and the fixed build was a development build, so the difference is pessimistic.

| round trip | release 0.2.0, ms | fixed, ms | slowest fixed read, ms |
| --- | --- | --- | --- |
| loopback | 2.1, 1.5, 16 | 3.4, 24, 120 | 353 |
| 50 ms | 6.6, 16, 13 | 171, 398, 265 | 662 |
