# A false backlog after a ledger stall got an honest auditor evicted

**Found by** a model's sweep of the simulator: seed 6411 fails `JustifiedBlame`. It was not run on real processes.

**Cause.** An auditor starts no job while it replays a long backlog. It doubted a ledger node's claim of one only for 10 s after it had last been caught up, and
a stall of 17 s used up that time. Its two sources were then silent liars, and a third liar sent each block at once with a false backlog. Those blocks
ended the quick replacement of sources, so an honest claim arrived only 5 s later. The auditor followed every block, started no job, and missed two claims.

One liar sufficed to keep it out of the jobs in the first blocks after a stall, by being first with them.

**Fix.** An auditor also starts jobs within 100 blocks of the height at which it was last caught up, since a stall adds no block. A follower
whose backlog nobody has refuted for 400 ms replaces a source, so gateways and auditors also become ready sooner.

**Tests,** both seen to fail without the fix: `false_backlog_after_a_stall_keeps_no_auditor_out_of_a_job` and
`follower_with_two_silent_sources_replaces_one_soon_after_a_false_backlog`. The replacements change the seed's run from 3 s on. With them limited to followers
that are not synchronized, it is the same until the stall ends, and passes too.

**Cost.** After a long absence, an auditor may start the jobs of up to 100 old blocks, as it already did after a short one. A follower with a true backlog
starts its replacements every 400 ms up to 5 s earlier. Neither was measured.
