# A broken link between two of 12 to 16 replicas was never resolved (find 3 of `core`)

**Found by** a model tester of the core promises. Both processes stayed ready, and each array got 503 after 10 s.

**Cause.** A process claimed only the shards for which it was the first standby. From 12 processes on, some pairs have none. The same held at any count for a `Degraded` process, which is no standby.

**Fix.** If an unreachable owner still has its shards 1 s after its failure, an available process claims them itself, which fences the owner as with fewer processes. Any other answers 503.

**Option.** With the 503 alone, one broken link at each process would leave none ready.

**Tests.** `broken_link_between_processes_that_are_no_standby_of_each_other_causes_a_takeover` and `degraded_process_that_cannot_reach_an_owner_is_not_ready`.
