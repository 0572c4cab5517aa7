# Tests timed out when CI overloaded the machine

**Found by** a model developer, in 2 runs of `.ci/run` beside other work. Ledgers of the consensus tests certified no first block in 60 s, and no other test of that step finished meanwhile.
In one of the runs, at a load average of 600, four further tests got a 503 from a stalled ledger. Two of those consensus tests then passed 15 of 15 runs each outside CI.

**Cause.** CI runs 4 steps at a time, and each ran a test for each core, most with a cluster of 17 or more processes. In a third run, which passed, the load average reached 390,
and the median time of a probe's `fsync` rose from 1 ms to between 30 and 150 ms. The failed runs had no probe, so their cause is inferred.

**Fix.** The steps share the cores: each runs 8 tests at a time on 32 cores. No test, limit or timeout has changed.
