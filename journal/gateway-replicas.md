# Gateway replicas and shards

## Problem

A member's one gateway was a single point of failure and the network's limit: the busiest member sends 27% of the
payments, at 17 KB each. A second process with its key made the first exit, and SIGTERM dropped the queue. The targets were
110,000 payments a second for one member over 8 processes, and no payment delayed by more than 3 s when one fails.

The options below were compared on paper unless they have numbers.

## The process of a batch

The encoding of a batch is frozen, so it cannot name its process.

| option | result |
| --- | --- |
| Send votes, announcements and notices to every process of the member | 8 times the messages for the busiest member. |
| Keep a table from session to process | Announcements are built from a block's result alone, and auditors skip blocks. |
| **Put the process in bits 40 to 43 of the session number** | No state. Process 0 keeps the numbers of release 0.1.0, each process counts alone, so concurrent claims do not contend, and the number stays exact in JSON. |

A session only loses shards. A process that needs more opens a new one, which voids its unordered submissions. If a session
could regain a shard, a submission that the process had given up could be ordered later.

## Three seconds

The design said that a new owner waits until every earlier batch of the shard is closed. That cannot meet the target: a
killed process leaves undealt batches, which close 3 s after their ordering. With one dead auditor, even healthy batches
stay open that long.

- **The wait is per payment.** With every record before its claim, the owner knows which payments are in undecided
  batches. Only those wait. The argument against a double acceptance is unchanged.
- **A claim orphans the failed process's batches,** which then expire after 375 ms. Without it, the simulated failover test
  exceeds 3 s. A member could use this to discard draws 8 times as fast, so those refusals occupy its window until the
  regular deadline.

`curlew-faults run gateway-failover --firms 7 --auditors-per-firm 1 --members 3 --rate 1000`, one run of a dev build on
32 shared cores at a load average of 69, with 97,128 payments, no refusal and no violation:

| fault | longest time to a verdict, ms | while the process returns |
| --- | --- | --- |
| kill | 1,155 | 1,285 |
| kill and empty disk | 984 | 1,754 |
| pause | 1,674 | 528 |
| cut off from everything | 1,348 | 331 |
| cut off from the network | 1,338 | 196 |
| cut off from the other processes | 1,280 | 481 |
| rolling restart | 251 | |

Before the first fault, that busy machine had 1,375 ms. A second run, with 10 firms and 1,500 payments a second at a load average
of 267, had a median of about 500 ms without any fault. Its longest times were 3,139 ms around the cut from the network, and at
most 2,702 ms otherwise, again without a refusal or a violation in 184,514 payments.

## The others' records

| option | result |
| --- | --- |
| Records in the feed, as at a start | Announcements have no records, so every block would wait for the feed, and for up to 1.6 MB on a cold connection. |
| Processes send each other their submissions | Fast, but needs a second mechanism for lost ones. |
| Index only the own and the standby shards | Scales, but a second failure needs a rebuild. |
| **Fetch the entries from a ledger node after the block** | Off the critical path. The cursor keeps the batches that lack their records. |

The cost is that every process indexes all of its member's payments. A profile of one of 8 processes at 25,000 payments a
second (release build without LTO, load average near 100) gave about 1.6 µs for each foreign record on the state machine's
task, and 1 µs in flushes and merges. That task used 8% of a core, which extrapolates to 37% at 110,000 a second.

## Forwarding

| option | result |
| --- | --- |
| Clients route by shard | The id tag needs the member's key, and a plain load balancer would not work. |
| Proxy the HTTP request | Parses, screens and tags twice, and the simulator could not run it. |
| **Send tagged payments in binary form, inside the state machine** | Handling these frames took 3.6% of the process in the profile above. |

The API admits a request whole or not at all, so several owners need two phases. A check without a reservation lets two
concurrent conflicting requests both pass.

## What the first sketch got wrong

Each has a test.

- **A refusal was no longer final.** A coordinator that resubmits after a takeover could restart a payment that a lookup had
  shown as refused, after the client had paid under another id. Counting attempts would need a read for every foreign
  record. Instead, a resumption restarts only the refusals of orphaned batches, and no lookup shows those.
- **A paused owner denied accepted payments.** A lease among the processes fails when one is dead, and a lease from the ledger
  adds its duration to every takeover. An answer without a verdict therefore waits for the heights of n - f ledger nodes.
- **Listings regressed behind a load balancer.** The dealer has a verdict before the others, so at first no process listed an
  own payment as pending. Random runs showed that a lagging process does the same with other members' verdicts, and in its
  response to a repeated submission. Now no listing says `pending`, and such a submission waits for the heights too.
- **A failed attempt used up an advice,** and concurrent ones could split the grants. Grants are revoked unless the
  coordinator has used them, and a position with an open grant makes other requests wait.
- **A new process could complete a majority** for an advice that the old set had accepted. The session nonce now has the
  number of processes, so a log knows from the ledger when it was added or the set has shrunk.
- **After a one-way partition,** the fenced process still heard the others, and held requests for 10 s. A simulator test showed
  it. A heartbeat now says whether its sender hears the recipient.

## Checks

Each of 17 rules was disabled in turn, and at least one test in `scenarios/replicas` or `scenarios/shard_claims.rs` failed each
time. The first 500 seeds of `curlew-sim --replicas` had 4 failures, all in the simulator: in three, the checker took a lookup
for the response of a submission that started in the same millisecond, and in one the final check ran while a cheating
member's batch was closing.

Of 1,000 seeds under a stricter checker, 5 showed the two regressions of lagging processes. After their fix, 2 of 1,000 failed:
a repair did not finish, and the simulated client did not repeat a statement after a 503, which it now does. No run accepted a payment twice.
