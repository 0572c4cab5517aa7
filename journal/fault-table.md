# One job driver and one fault table

## Problem

Resharing, checkpoints and re-audits each had an attempt loop, a retry delay and rules for whom to exclude. Seven of seeds 0 to
9999 left work unfinished ([aborted-tag-checks.md](aborted-tag-checks.md)). I read their traces at 7ddbce1. Times are virtual.

| seeds | cause | fix |
| --- | --- | --- |
| 3660, 6042, 6884 | After one withheld message, a computation has about 0.7 s left for each round, so jitter makes honest auditors report each other. The ledger took the first entry of a report for the earliest, but the list was sorted by identifier. Often it saw an overload and discarded the reports. | An auditor reports only the peers of the first round that failed. |
| the same | The re-audit avoided up to half of the auditors, which left resharing no firm with which to replace its own suspect. | One table decides. |
| 8216 | The same timeouts in a tag check, which reported nobody. | It reports like a re-audit. |
| 6199 | Two rows could not move, and 7 campaigns retried them in turn, for 7 s each under a write lock. A campaign got a job every 110 s or so, and position 89 was in a last pass. | Starved campaigns with untried ranges go in the order of their starts. An early pass does not retry failed tags. |
| 7642, 9334 | Three honest holders remained after a declared loss, which is beyond the promise. The simulator had erased the retired auditor's disk, but a later rollback fault restored it. | The simulator restores no backup on a retired auditor. |

Wrong guess: I first changed `is_unevaluable` to ignore retired holders. My scripted test then passed with the old check
too, which led to the rollback. The check is unchanged.

## Results

The 5 seeds with unfinished jobs ended after 85 to 255 s with the first version of the table, instead of failing after 318 to 1,040 s.
At 002a2ea, the lead's sweep of seeds 0 to 10,012 passed. No assertion of an existing integration test changed.

| scripted test | before | after |
| --- | --- | --- |
| two withholders, 11 firms | 2 of 4 seeds exceed 300 s | 0 of 12 |
| two withholders, 9 firms | 4 of 4 | 0 of 12 |
| a withholder and a tamperer | 1 of 4 | 0 of 12 |
| two auditors deny their rows | 1 of 4 | 0 of 12 |
| tag checks with a withholder, seed 0 | 444 s | 35 s |
| a row that every campaign retries, seed 0 | 275 s | 77 s |

The last test delays job messages by 250 ms. My first version used 500 ms and took 251 s with the new order, because
every first attempt at a tag check then times out. Redundant campaigns still repeat each other's failures.

## Options

| option | result |
| --- | --- |
| an exact hitting set of at most 2 firms | Not built. One late message between honest auditors leaves no such set, and 7 firms of several auditors need sets of auditors. |
| a greedy hitting set with decaying weights | Chosen. Against 2 anonymous firms among 9 it takes at most 44 failures, where an exhaustive search takes 35. |
| timeouts only in a separate failure detector | Not built. Two mechanisms would again compete for the spare firms. The detector only spares a re-audit its first wait. |
| evictions and the exclusion of old holders from the table too | Not built. They weaken the check of values, so they keep their thresholds of 4 firms and 3 attempts. |
| the main path's suspensions in the table | Not built. They react to load within blocks. |

## What failed

| first version | effect | fix |
| --- | --- | --- |
| Each of two members that are confirmed late was its own conflict. | 3 failed attempts instead of 2 | They form one conflict. |
| A confirmed list of late members took precedence over reports of a missing dealing. | a day close of 33.8 s | Dealings come first in time, so their reports do. |
| A missing claim counted against every firm without one. | Excluded firms never claim, so they stayed excluded and a withholder kept its seats. | Only receivers count, and only while no seat is known to be missing. |
| A retry left out a timed-out holder that resharing had just seated. | 13 resharings in a minute without an evaluation | A retry evaluates with it. |
| A tie between a late member and its victim went to the lower identifier. | a checkpoint of 61 s with 8 firms | The one that also posted late loses. The old rule broke that tie by a hash. |

## Exclusions that outlast a checkpoint

At 20,000 payments/s with voidable members, one auditor with `wrong-job-messages` failed the first attempt of every checkpoint, and the checkpoints lagged by 63 to 66 s.
That lag counts from the ordering: the void window of 15 s, a range of 5 s, and two checkpoints of up to 22 s. A voidable payment was thus covered 48 to 51 s after it became final.
Another member's payment is final when it is accepted and waits just as long, so for it the bound failed by either count.

The table had forgotten nothing. Seats are chosen from all its failures, but dealers only from those since `first_failure_index`, which each stored checkpoint reset on purpose:
leaving out a dealer can require a repair, and a committee member can frame one in the degree check.

`checkpoint::kept_exclusions` delays messages and posts until a checkpoint takes as long as on those machines. It is a calibrated model, with 2 payments a second.

| case | longest time from a submission to its checkpoint |
| --- | --- |
| before, seed 0 | 63 s; every checkpoint had a failed attempt |
| with the kept exclusion, seeds 0 to 4 | 50 to 56 s; only the first had one or two |
| with it, and a liar that is first a silent member and then a false dealer, seed 0 | 63 s (K14) |

| option | result |
| --- | --- |
| never reset the index | Not built. A framed dealer and one absent firm would require a repair of every row that both hold. |
| reset it before the helpful exclusion is recorded again | Not built. Each checkpoint would renew the exclusion of an honest dealer. |
| keep only a dealer that fails twice | Not built. Those two checkpoints already exceed the bound. |
| keep the exclusion until an attempt fails or its failure expires | Chosen. It adds one index to the state and no timer. |

The price: an honest dealer that was framed or late is left out for up to 10 minutes instead of one checkpoint. If a row then lacks holders, one attempt ends after its first scan, and the next includes that dealer.
A liar whose exclusion requires a repair in every checkpoint is still not kept out.
