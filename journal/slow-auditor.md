# An auditor that is slow on purpose

A committee member that answered every round of a checkpoint just before the timeout was never named. The attempt
ended at the ledger's timeout for votes, and with 8 firms a checkpoint took 212 s
([the review](daily-rules-review.md)). All times here are the simulator's virtual times for one checkpoint.

## Options

| option | result |
| --- | --- |
| a total timeout, with 250 ms a round | The review measured 30 s against the liar, and 229 s in place of 108 s for a close on honest links. |
| a local budget for the wait for the last peers | Not built. A liar that rotates its victim spreads its delay over 6 budgets, and each member sees every peer equally late, as with jitter. |
| a deadline on the ledger | Not built. It names nobody, and with 8 firms the next committee has the liar with a probability of 6/7. |
| a second committee in parallel | Not built. With fewer than 14 firms the committees overlap, and every dealing doubles. |
| members report their waits, and both sides are charged (chosen) | Below. |

A report is 4 bytes at the end of each message, so there is no further message or round. All honest members compute
the same charges, unless the liar sends them different reports, which is a false accusation that the ledger handles already.
Every delay that a liar causes is on one of its own 6 links, while jitter falls on all 21.

## Wrong guesses about the charges

A victim is late to everybody in the next round, and that wait must not count as a delay between honest members.

| rule for a wait that the straggler's own report explains | result |
| --- | --- |
| ignore it | A liar and its victim explain each other forever: 69 s with one victim, 212 s with rotating ones (seed 0). |
| charge it again to the earlier pair | Every liar is replaced, but one honest outlier of 3 s counts twice: 73 s in place of 54 s (seed 0). |
| charge it only if the earlier pair was not charged | An exhaustive test of two-round strategies found a liar that was charged 500 ms of 800 ms. Its own report overlapped with its victim's, and then explained the next one. |
| the same, and a member's own report adds to the others' (chosen) | That test passes. |

## Honest links with outliers

Links of up to 150 ms, with 1% of the frames up to 20 times slower; 8 firms, 40 seeds.

| change, added in this order | mean, s | longest, s |
| --- | --- | --- |
| no budget | 54.9 | 117 |
| one budget for both parallel sessions, credit factor 1 | 67.7 | 135 |
| the second session starts from a copy of the first one's charges | 62.2 | 135 |
| credit factor 2 | 55.8 | 117 |
| a member's own report adds (final) | 57.6 | 109 |

A factor of 4 gave 55.0 s, but a liar can add the factor times the honest jitter. In the final version 18 of the 40
runs lose an attempt in the computation, against 7 without a budget. With 100 ms plus up to 50 ms, none does.

## Result

The longest of 40 seeds. The liars' times before are those of seed 0.

| case | before, s | after, s |
| --- | --- | --- |
| 8 firms, 2 s late to all peers | 214 | 8.7 |
| to one peer | 213 | 8.4 |
| to another peer in each round | 212 | 8.5 |
| to alternating halves | 214 | 8.6 |
| the worst of these with 4.4 s, 8 firms | | 26.1 |
| the same with 12 firms | | 14.1 |
| every frame 2.5 s late, posts too | 74 | 23.6 |
| posts 2.5 s late, dealings and rounds 4.4 s | | 37.7 |
| 300 ms on all links | 28.7 | 28.7 |
| one honest firm 150 ms away, 7 firms of 1 auditor | 14.6 | 14.4 |
| 8 firms of 1 auditor | 14.5 | 10.1 |
| 7 firms of 2 auditors | 14.5 | 38.0 |

The last row is the price: the remote firm cannot be replaced, and every checkpoint loses three attempts before the
budget grows. A day close is three checkpoints.

## Not fixed

The roll call, the two dealings and the freeze keep their own timeouts, and a liar can use most of each without
blame. A dealer without a seat took a checkpoint to 16 s that way. With a seat it is the 37.7 s above, in which the liar
starts after the first roll call. With 30 s between checkpoints that exceeds 60 s, and I have not shown that it is the
worst strategy. A fix would charge the ledger's waits to the same budget, and leave out a late dealer, which costs a repair
of its rows.

## One random run that fails

Of the simulator's seeds 1000 to 1599, none failed before this change and seed 1113 does after it. A tampered report
changes its second attempt, and the runs differ from there. No computation aborts after 35 s. From 63 s to 303 s a checkpoint
waits for the repair of 3 rows with at most 5 holders, after three lost disks and a damaged one, and with the liar among the holders. The
checkpoints then resume, but the run's time for all jobs is over. That is the slow repair of such rows, which [aborted-tag-checks.md](aborted-tag-checks.md) traces.
