# Late members

## Problem

A holder's commit waited up to 20 ms for every member's deal, and one answer key covered all batches of its report. One slow member thus added 20 ms to every lane. One that
dealt to 5 holders also kept those holders' keys from being released, which cost everybody a hop.

## Options

| option | verdict |
| --- | --- |
| no wait | A sync and a signed report for each deal. Not built. |
| skip a member only after a late deal | It delays every second block by alternating. Not built. |
| skip it for 10 s | On a busy machine every member is late once in 10 s. Not built. |
| a key of its own for a member with a refusal in the last 10 s | The refusal comes seconds later, and never for a deal to 6 holders. After an outage of auditors, each batch has a key, which [was too expensive](encrypted-answers.md). Not built. |
| one tracker of lateness, for deals and for whole acceptances, and a second key for all late members | Chosen. |

The deadline is the linger that a group already had, so only a deal that missed its group counts as late, and a member with slower proofs adds no commit.
The key's derivation includes its batches, so the two keys of a report are independent. An honest member that shares the second key loses a hop, but its acceptance is not delayed, so it recovers.

Reading the code showed a third wait: votes waited for every accepted batch of their block, which includes those under the second key. All three groups now use one rule.

## Numbers

Virtual time from a block until all holders have sent their votes for 3 other members, with 7 firms and 15 ms one way (`late_members` in the simulator's scenarios):

| one member | before, ms | after, ms |
| --- | --- | --- |
| is timely | 62 | 62 |
| deals 60 ms late, or not at all | 82 | 62; 82 in its first block |
| deals to 5 holders | 97 | 62; 96 in its first block |

The first row is the floor of this path, 4 hops.

At 20,000/s for 2 s with 60 auditors, 40 members and a round trip of 30 ms, one seed, with the lateness switched off and on. Counts are for each block and all auditors.

| delayed deals | p50, ms | p99, ms | commits that acknowledge | reports | keys |
| --- | --- | --- | --- | --- | --- |
| none | 312, 315 | 409, 406 | 17.1, 15.8 | 35.0, 31.9 | 17.5, 18.4 |
| the busiest member's, by 15 ms | 323, 318 | 420, 386 | 17.9, 17.9 | 36.5, 34.0 | 18.4, 21.0 |
| the least busy member's, by 60 ms | 320, 312 | 397, 383 | 22.3, 22.8 | 47.1, 48.2 | 23.4, 28.2 |

The latencies differ by less than the scatter of such short runs, so the table shows only that no commits or reports are added. Nothing was measured on processes.

No timer came. A set of awaited deals became two trackers, each with 16 bits for a member. A witness still waits for a batch with 6 acknowledgements.
