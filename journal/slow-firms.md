# Slow firms, slow leaders and short pauses

## Problem

A batch has seats at all 12 firms and waits for the slowest, and a view waits for its leader. A dead firm was suspended and skipped, but a slow one
stayed, so it cost more: a p99 of 855 against 386 ms on separate machines. A firm that was paused 80% of the time showed as healthy. A saturated
network without any fault sent 6 to 9% of its shares to substitutes.

## Method

`curlew-sim latency` and `curlew cluster pause` share one seeded pattern of pauses. *Throttled* is 20 ms of running in each 100 ms. *Busy* is log-uniform pauses of
5 to 200 ms, 5 or 10% of the time. *Stolen* is 5 to 50 ms, 30% of the time, after [the separate machines](separate-machines.md). *Mixed* is a firm killed, one throttled, and an
auditor that withholds its acknowledgements. A seed gives both sides the same pauses. "Before" is the same build with the changes switched off.

Simulated figures are in virtual time, at 400/s and a round trip of 30 ms, for seeds 0 to 2. The simulator has no processors: a throttled firm builds no backlog. One disk
sync or proof in 100 takes up to 120 ms there, which is most of the healthy p99.

## Result

| simulated p99, ms | before | after |
| --- | --- | --- |
| healthy | 324, 325, 329 | 316, 304, 298 |
| mixed, from its sixth second | 452, 421, 434 | 328, 338, 327 |
| the same without suspension; without skipped leaders (seed 0) | | 392; 450 |
| mixed, worst second | 518, 759, 934 | 1,100, 922, 909 |
| 3 firms killed, worst second | 996, 913, 989 | 897, 902, 866 |
| 3 firms frozen with open connections, worst second | 1,146, 1,394, 1,091 | 941, 1,026, 1,084 |
| busy 5%, with 8 members, 12 auditors and syncs of 1 ms, at 200/s | 419, 360, 388 | 406, 350, 389 |
| stolen | 383, 396, 399 | 384, 400, 394 |

The mixed faults cost 4 to 11% of the p99, against 30 to 40%. Their worst second depends on whether 1% of its payments draw both the killed firm and the liar,
which forces a retry. Random pauses cost what they did.

On real processes, `benchmarks/tails.sh` ran three times on one machine of 32 cores, with an emulated round trip of 30 ms and one executable for both sides. The host withheld much
CPU time in some runs, so each figure has its stolen seconds in brackets. The faults began with the load. *Settled* is the median p99 of the second half's seconds.

| | before | after |
| --- | --- | --- |
| 10,000/s for 12 s, healthy, settled | 410 (3), 676 (38), 1,376 (56) | 799 (54), 774 (35), 336 (1) |
| mixed, settled | 754 (14), 639 (12), 545 (0) | 659 (59), 594 (24), 371 (0) |
| mixed, worst second | 1,139, 1,327, 1,532 | 2,163, 1,458, 750 |
| 3 firms killed, worst second | | 1,057 (1), 1,319 (25), 1,139 (2) |
| 3 firms frozen, worst second | | 1,548 (9), 1,147 (22), 1,384 (1) |
| a list of 400,000 keys changes, worst second | | 336 (0), 1,253 (34), 371 (0) |
| shares at substitutes, healthy at 10,000/s | 1.4%, 2.4%, 5.1% | 0.3%, 3.0%, 0.1% |
| the same at 20,000/s for 5 s | 10.7% (35), 9.4% (4), 1.4% (0) | 0.4% (0), 6.2% (5), 8.4% (38) |

Only the third run compares mixed faults without stolen time: 545 ms before and 371 after, which is 1.10 times the healthy p99. The first second of an outage of three firms still exceeds 1 s.
An overloaded machine still sends 6 to 8% of its shares to substitutes. I did not find out whether those win, or whether the wait's limit of 150 ms is too short there.
The runs with a changed list lasted 5 s, and I did not check in which second it came into force.

## Finding a slow auditor

| option | result |
| --- | --- |
| late in 6 of the last 8 lanes, counting lanes with over a third of the members | Not built. At 400/s a block has about 9 of 40 members, so no lane counts. Two pauses of 125 ms are 6 lanes, so busy hosts would flap. |
| one sum over all batches, and a set of accusing members | Not built. At low load one member is alone in most blocks, and chance supplies the other accusers. |
| the auditor's own report | It cannot be framed, but misses slow links and liars. It decides only the return. |
| a cumulative sum for each member, weighted by time (chosen) | An honest member's sum is the whole test, so a third of the members cannot frame. The throttled firm is out within 6 s. No busy or stolen run excluded anybody. |

With payments from at most a third of the members, nobody is suspended as slow. Early substitutes stay for that case, and for a third slow firm.

A suspended auditor has no batches to be judged by, and a trial would cost a second of slow payments after each penalty. Its heartbeats therefore report the delays of a 25 ms timer and of a
probe commit. A timer of 100 ms would lock to a throttle's period, and never be late. A firm under a CPU quota is timely while idle, so it still returns after each doubled penalty.

## Skipping a leader

Simplex's elector must be a pure function, and a node with another leader would block the honest one as an equivocator. The schedule therefore stays, and a listed leader's view is nullified at
once, which costs 12 ms of block interval in that view. The list is ledger state, because 4 nodes that skip alone spoil a view. It replaces the local rule for distant leaders, whose probes are late.

A client that hides an entry from the leader makes the others think that a proposal is owed. Proposals are evidence only while `f + 2` clients have entries waiting.

## What the tail of busy hosts consists of

With syncs of 1 ms, the p99 is 242 ms. Pauses of 5% at the ledger nodes alone give 359, at the auditors alone 339, and at both 406 (seed 0). A late seat costs its wait and three hops,
about 60 ms, and two late seats of one committee cost the shorter pause, since 6 must store. About 1% of the payments meet two such events, so capping one of them does not move the p99.

### The leader timeout

I expected an adaptive timeout to be the largest gain. It ended a view after 30 ms plus 3 times the lateness of recent proposals, with rules for split votes and for a node's own pauses.

| p99, ms | fixed timeout | adaptive |
| --- | --- | --- |
| busy 5% | 406, 350, 389 | 388, 363, 343 |
| busy 10% | 421, 453, 401 | 442, 460, 453 |
| busy 5%, uneven round trips around 100 ms | 858, 843, 849 | 883, 903, 861 |
| stolen, with the median lateness in place of the 88th percentile (seed 0, 90 s) | 394 | 412 |
| 3 firms killed or frozen, mean worst second of 9 runs | 1,005 | 950 |

Most paused leaders resume within the time that a nullification takes. It was removed, and is in [`experiments/`](../experiments/adaptive-leader-timeout).

### Substitutes

| cause of waste or delay | change |
| --- | --- |
| A seat was late after 25 ms, although a substitute needs 3 more hops. | The wait grows by a fifth when the holder wins, shrinks when the substitute does, and decays otherwise. |
| An early substitute ended only with a vote before the verdict. Three of 7 votes follow it, often those of the same distant or busy auditors. | A vote before the ledger's acceptance ends it too. |
| An attestation always waited 20 ms for others. | 3 ms. |

Together they take the substitutes' part of all verified shares from 6.4 to 6.6% down to 0.5% on stolen hosts, and from 1.7 to 2.0% down to 0.7 to 0.9% on healthy ones. With pauses of up to 200 ms it stays at 5%, and
those substitutes do win. The price is that the first late seat after a noisy period waits up to 150 ms instead of 25; the stolen p99 above shows no loss.

Wrong guesses:

- A decay of 0.5% a block raised the healthy p99 from 313 to 337 ms. A longer wait makes fewer substitutes win, which lengthens it further. It is 1.5% now.
- Counting only the notices that led to an attestation missed half of the useless ones, whose batch was decided first.
- An early substitute's attestation made a useless notice look useful.

## The first second of an outage

With 3 firms frozen, most payments in flight have two absent holders. They wait for the liveness reports, the seals and a retry. A trace showed two causes.

| change | worst second without it, ms | with both |
| --- | --- | --- |
| A firm that was sending entries has failed after 250 ms of silence and 3 missed heartbeats, not 250 ms after them. | 1,168, 1,129, 1,063 | 941, 1,026, 1,084 |
| Seals and reports go to the next two leaders. After a dead leader, a forward had reached the next one too late. | 1,103, 1,073, 1,085 | |

The rest is 110 ms until the deal, 400 for the detection, 100 for the seals and 300 for the retry. A shorter detection would refuse payments whenever two busy hosts pause together.

## States and timers

Came: one entry; the exclusions in the ledger's state; a node's sums for auditors and scores for leaders; the witness's arrival times and adaptive wait; one timer, which runs only in a suspended auditor.
Went: the local skip of distant leaders, and the fixed wait of 25 ms. Liveness and lateness reports share their submission and their quorum.

## A throttled auditor on an idle network

The end-to-end test of `curlew diagnose` once timed out on a loaded machine. I first suspected that a throttled firm does not stand out there, but with 6 busy loops on the cluster's only core, 14 of 14 runs of the command named the auditor.
The cause that I found is a phase lock: an idle auditor times little but its heartbeats, and both they and the throttle follow fixed schedules. In 12 throttles with 6 runs of the command each, the reported delay was nearly constant
within a throttle, and 5 throttles were never reported. The test now starts a new throttle for each run. The bug remains in the product, as K15.

### The simulated test

Simulated clocks drift by up to 10%, which hides the phase lock, so the test takes the first seed in which the auditor's clock is exact. At each of 10 phases it runs 4 diagnoses of 3 s.
The simulator has no operator process, so the test applies the command's criterion to the captured heartbeats: a mean timer delay over 25 ms above the median, which is 0 here.
A fix in `assess_network` alone would therefore not change its result.

| heartbeat interval | mean timer delay, ms | diagnoses that miss the auditor | phases at which all 4 miss it |
| --- | --- | --- | --- |
| 250 ms | 19, 24, 33, 43 or 53, constant for each phase | 16 of 40 | 0, 10, 50 and 60 ms |
| 247 ms (99% of `get_heartbeat_interval_ms`; not landed) | 22 to 41 | 4 of 40 | none |

The test's assertion holds with 247 ms, but a single diagnosis can still miss. The mean over all phases is 32 ms, only 7 above the margin, and 3 s of heartbeats cover only about 70% of the phases.

### Why 247 ms fails the test of readiness

With that interval, `restarted_auditor_becomes_ready_although_it_is_suspended_as_slow` fails: the auditor is not ready 7 s after its restart. The cause is that test's bound, not the interval or a bug in readiness.
The test measures virtual time, and the auditor waits 5 s on its own clock, whose rate is drawn at each restart. Any change of timing redraws it.

| interval | seed | clock rate | disk checked after, ms | ready after, ms |
| --- | --- | --- | --- | --- |
| 250 ms | 0 | 93% | 1,500 | 6,950 |
| 247 ms | 0 | 90% | 1,500 | 7,100 |
| 250 ms | 16 | 90% | 1,500 | 7,050, so the test fails with this seed too |
| 250 ms | 0 to 19, and 5 other phases of the disk's stalls with seed 0 | 90 to 110% | 1,200 to 1,500 | 5,900 to 7,050 |

In all 25 runs the auditor became ready 5.0 to 5.1 s after the disk check on its own clock, sampled every 50 ms, and stayed ready. So this is no known issue.
The check itself takes over a second because the ledger ignores the first disk report, [which has height 0](bugs/0.4.0/testers-leads.md#a-restarted-auditor-was-unready-for-11-to-27-s), and because the test's disk commits only every 300 ms.

The test is unchanged, and passes with a margin of 50 ms. Before the interval changes, it should measure the 5 s with `get_local_time`, from the end of the disk check.

## Few senders

A slow auditor was never suspended if at most a third of the members sent payments. One member's late batches now suffice if the auditor's own heartbeats also report delays above the median host's, in 4 in a row or over a third of all.
A member cannot make an honest auditor report those, and the limits of the suspensions are unchanged. The finding is local to each ledger node, so the protocol is too. A slow link, or a liar, still needs a third of the members.

Simulated, with 3 of 12 members sending 200 payments a second, one firm killed and one throttled, and syncs of 1 ms; from the sixth second of the faults, seeds 0 to 2:

| | before | after |
| --- | --- | --- |
| p50, ms | 220, 223, 223 | 195, 195, 195 |
| p99, ms | 290, 290, 291 | 231, 229, 229 |

The healthy network has 191 and 222. The tests are `throttled_firm_is_excluded_although_only_one_member_sends` and `one_member_cannot_frame_an_auditor_on_a_busy_host`.

## The late spikes of mixed faults

One run of release 0.4.0 on separate machines had a p99 of up to 1.5 s after 12 normal seconds, and I suspected that the slow firm had returned. **I could not reproduce that.** A firm that is paused by signals stayed
excluded for the whole run: 45 s in the simulator, 48 s on local processes, and 30 s on separate machines at 20,000/s. That last run had a p99 of 307 to 365 ms between the onset and three seconds of 424 to 590, in which the
gateway's host withheld 5 to 8% and the suspensions did not change. A firm under a CPU quota was not run. It is timely while idle, so it should still return after each doubled penalty.

## What a faster substitute could gain

With pauses of 5% and the parameters above, the simulated p99 is 222 ms without pauses, 303 with those of the auditors, 324 with those of the ledger nodes, and 386 with both (seed 0, 30 s).
Two of 7 holders are paused 4.4% of the time, and 6 must store. The shorter remainder of their pauses exceeds 62 ms in 1% of all payments, by calculation. A substitute without any delay would thus gain at most
about 20 of the auditors' 81 ms, so I built no hedging by the gateway. The rest needs an eighth holder, or a second leader.
