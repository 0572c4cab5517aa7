# A healthy gateway process answered `pending` before `timeout_ms`

**Found by** a model tester of the core, 12 times in 3 soaks. It left no script.

**Cause.** A process that has just started or reconnected finds its peers failed until their first heartbeats arrive, and says so in its own. If it still owned shards, the peers took
that for a one-way partition, and ended the waits of all their clients. The soaks' records were not available, so this cause is from reading and from the simulator.

**Fix.** The finding counts only after 5 ticks with such heartbeats. Counting heartbeats instead would not do, since a healed connection delivers its backlog at once.

**Test.** `return_of_an_owner_interrupts_no_request_at_another_process` failed without the fix.

**Cost.** A real one-way partition is noticed 0.4 s later. A wait still ends early at the fenced side of a partition, and when a takeover interrupts a new attempt with `as_of`, which only the client may repeat.
