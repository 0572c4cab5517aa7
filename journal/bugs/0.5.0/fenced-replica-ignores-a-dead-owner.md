# A fenced replica did not replace a killed one for up to 32 s (find 5 of `core`)

**Found by** a model tester of the core promises, with 2 processes: one was paused, and the other was killed before it resumed.

**Cause.** The backoff after a fencing keeps two partitioned processes from fencing each other without end. The fenced one could not tell a partition from a dead owner.

**Fix.** It asks through the ledger. If the unreachable owner has had no batch or claim for 0.7 s, it sends a claim without shards, which a live owner answers with a claim of its own. After 1 s without an entry, it takes over.
The ledger's rules do not change. An owner of release 0.4.0 does not answer, and so loses its shards while it is idle; its own backoff bounds the changes.

**Options.** No backoff after the process's own pause would fix the tester's case, but not a kill during a partition. A periodic claim of the owner would follow every ordinary kill too.

**Cost.** During a partition an idle member makes two claims about every second.

**Tests.** `fenced_process_replaces_an_owner_that_was_killed_during_its_absence` and `fenced_process_replaces_an_owner_that_is_killed_during_a_partition`.
`processes_that_reach_only_the_ledger_fence_each_other_at_doubling_intervals` allows one claim in each interval that moves shards, one probe in 700 ms, and one answer to each. A constant bound on the probes would not hold, since a kill during the partition must be noticed.
