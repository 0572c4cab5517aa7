# The last running replica took a ledger stall for its own isolation (I15)

**Found by** model testers of the core, as a lead: a replica without a fault of its own ended 5 waits before `timeout_ms`, 4 of them in a run with ledger stalls.

**Reproduction.** In the simulator, with 6 seeds each, a process without a fault ended no wait in a stall, in a crash of all ledger nodes, or at the crash, pause or isolation of one of
two others. It did whenever a stall met the failure of all others. On processes, a request with `timeout_ms=6000` then returned `pending` after 1.4 s.

**Cause.** A process that reached no other replica counted as isolated once its claim had had no block for 600 ms. It then ended its waits, and answered submissions and lookups with 503.

**Fix.** Such a process runs the read barrier at each tick, and is isolated only if no query has completed in that time either.

**Test.** `last_process_ends_its_waits_in_an_isolation_and_not_in_a_ledger_stall`. It fails without the fix. On processes, the request now returns after its 6.0 s.

**Cost.** Up to 10 height queries a second to each ledger node, in that state only.

**Waits that still end early**, from reading. The testers' 5 cases were not traced.

- A process that must replace another reaches at most `f` ledger nodes ([formerly no quorum](replicas-isolated-together.md)). It cannot tell their outage from its own partition, in which its clients must reach the new owner within 3 s.
- A new attempt after a refusal loses its owner before it is ordered. A lookup at the next owner may have shown the refusal, so only the client can ask again.
