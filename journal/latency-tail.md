# The tail at 20,000 payments a second

## Problem

On [separate machines with quiet hosts](where-the-time-goes.md#does-tcp-make-the-tail), the p99 was 430 to 529 ms. The first second of each run had 620 to 740 ms and the others 350 to 430,
so that second, with 5% of the payments, set the p99. A new network had 2.2 to 2.6 s, nearly all of it in the busiest gateway's queue.

## Method

One executable had a switch for each change, and timestamps at each step. It ran on one machine of 32 cores, with an emulated round trip of 30 ms, 12 keys and 400,000 listed keys.
The variants alternated on one network, in runs of 4 or 5 s. That host could not keep up with 20,000 payments a second, so the load was 12,000. Runs had no stolen time unless it is stated.

## Trace

Mean ms from the previous step, for the oldest payment of each batch, in the median one of three runs before the changes. A step of many nodes counts at the ninth, or at the last holder.

| step | 400/s | 12,000/s, middle 80% | 12,000/s, slowest 4% |
| --- | --- | --- | --- |
| submitted | 2 | 8 | 10 |
| ordered | 120 | 150 | 166 |
| proved and encoded | 1 | 8 | 19 |
| the last holder has verified its deal | 19 | 29 | 33 |
| its commit starts; its report leaves | 0; 2 | 9; 7 | 15; 10 |
| receipted; the receipt leaves | 17; 2 | 21; 6 | 22; 7 |
| accepted; the vote leaves | 17; 1 | 19; 2 | 19; 5 |
| a witness has 4 votes; its receipt leaves | 16; 1 | 21; 4 | 31; 9 |
| served | 16 | 19 | 40 |
| total | 216 | 303 | 388 |

No step dominates: load adds 2 to 10 ms to each, and 30 to the ordering. The guess that one burst of shares makes the tail was wrong for this machine.
`bench` adds its own wait, since it releases payments every 20 ms at 20,000/s and counts from their due times.

## The window

| cause | change |
| --- | --- |
| The link's rate was a batch's bytes over the time until its decision, which includes disks, witnesses and other members. With 400 ms of that, the window grew less than 2.5-fold in a round. | A ping follows the deals, and the replies of three quarters of the holders give the rate. |
| The unused window halved every 2 s, so it was lost in any pause, also in that between two runs of `bench`. | It halves every 60 s. |

| from the initial window | by decisions | by delivery |
| --- | --- | --- |
| p99 of the first second, ms | 1,253, 881, 913 | 549, 606, 549 |
| p99 of 4 s, ms | 1,244, 1,224, 1,172 | 924, 860, 430 |
| stolen, s | 24, 23, 19 | 18, 20, 0 |

In the simulator, a burst of 500 payments at a round trip of 100 ms takes 1,130 ms instead of 1,212, and 903 with a configured rate.
The longer half-life gained nothing on one machine: first seconds of 399, 342 and 358 ms, against 362, 336 and 393. There the pause between runs is short, and the window is large for the load.
It has a price. A link that falls from 1,000 to 20 Mbit/s during a pause now costs refused attempts, though no payment.

Not built: padding during the first ordering would save one more round trip, and a token bucket would pass it at line rate.

## One answer key for each batch

A key covered the batches of one report, and was released with the last of them. Under load, 18 to 63% of the holders' batches therefore needed plain answers, and about 90% on a saturated machine.
[The earlier verdict](encrypted-answers.md) against a key for each batch counted its bytes, but not those of the plain answers that it replaces.

| | a key for each report | a key for each batch |
| --- | --- | --- |
| batches with plain answers, middle 80% | 63%, 18%, 46% | 0%, 1%, 0% |
| p50, ms | 303, 285, 299 | 332, 292, 295 |
| p99, ms | 413, 400, 404 | 496, 379, 362 |
| CPU for a payment, µs | 1,946, 1,928, 2,050 | 2,081, 1,968, 2,010 |
| the same at 580/s | 16,397, 16,272, 16,793 | 16,284, 16,513, 18,966 |
| simulated p99, with firms and members paused 15% of the time for up to 100 ms, seeds 0 to 3 | 447, 429, 443, 457 | 427, 432, 431, 422 |

The gain is small: about 5% of the p99, with one run against it, for about 2% of the CPU and 10% more reports in the simulator. Three further runs, which differed only in the half-life, had a p99 of 411, 375 and 360 ms.
These figures are of the old messages with one batch each. The product groups the shares by batch, encodes them once for a lane and reuses the interpolation's weights; that was not measured.

The dealer could encrypt the answers itself, since the proof authenticates them. That needs one key for a batch instead of 12, and no messages between holders. It was not built.

On separate machines, the p99 of `audit_evaluation` then rose from about 40 to 80 ms. That was the metric: a vote could now leave before the holder had recorded the end of `audit_acceptance`.

## Waits that stay

All of these have a key for each batch.

| change | p99, ms | CPU for a payment, µs | simulated p99 on busy hosts, seeds 0 to 3 |
| --- | --- | --- | --- |
| none | 496, 379, 362 | 2,081, 1,968, 2,010 | 427, 432, 431, 422 |
| a receipt waits for no other batch | 737, 462, 370 | 2,102, 2,132, 1,988 | 408, 437, 451, 449 |
| and a commit waits at most 8 ms | 447, 384, 448 | 2,075, 2,078, 2,104 | |
| and nothing waits | 706, 838, 421 | 2,214, 2,245, 2,139 | 407 (seed 0), with twice the reports |
| a late seat waits at most 15 ms | | | 428 (seed 0), with 9% of the shares at substitutes instead of 2% |
| no receipt for a part of a batch | | | 430 (seed 0) |

The wait for the last of 7 holders stays too. Each way to replace it with a quorum gives an eighth firm a share of every payment.

## When a firm dies

A killed firm's view cost a leader timeout if it came within 350 ms, and its seats waited for the witnesses' notices. Both now follow the closed connection.

| simulated worst second at 600/s, seeds 0 to 2, ms | before | after |
| --- | --- | --- |
| 1 firm killed | 447, 436, 428 | 335, 332, 341 |
| 3 firms killed | 889, 859, 844 | 863, 669, 710 |
| a firm killed, one throttled, and an auditor that withholds its acknowledgements | 491, 914, 923 | 478, 926, 911 |

**Processes did not confirm that.** With 3 firms killed at 8,000/s, the worst second was 1,073, 938 and 893 ms without both changes, and 1,065, 1,122 and 954 with them. On separate machines it was 1,098 in one run.
A log showed a whole leader timeout after a kill, although an idle ledger skipped that leader within 50 ms. Only a failed read was reported, and under load a write can fail first, above all
behind an emulated delay. The end of a connection is now reported in either case. That version has not been timed under load.

The mixed fault needs 375 ms to find the liar, 130 for the seals and a retry. Frozen firms need 250 ms to be found. Shorter times would refuse payments whenever two hosts pause together.

The new timing also failed a test of throttled firms. Probes every 500 ms met a node that runs 20 ms in each 100 ms always in the same phase, so it could return while it was throttled. They are 530 ms apart now.

## TCP

[`experiments/tcp-distance`](../experiments/tcp-distance) delays packets in a network namespace, for kernels without netem. It works at low rates. At 10,000 payments a second it overloaded a
host that also withheld much CPU time, with BBR and with CUBIC, so it decided nothing. Separate machines then showed that TCP does not make the tail.

## States and timers

Came: the undelivered deals of a batch, a flag for congestion, the latest ping's time, and an expiry for each closed connection between ledger nodes. No timer and no message came.
Went: the second answer key for late members, and the digest of a key's proof roots.
