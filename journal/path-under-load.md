# The healthy path on separate machines

## Problem

At a round trip of 30 ms and 20,000 payments a second, the p50 is 265 to 290 ms, and the goal 180. [The earlier trace](serial-work.md) came from one saturated machine. The guess was that
its lingers, syncs and serial work are pure latency on machines that are a third busy. **They are not, and the goal is missed.** One change landed, which gains 3 to 5 ms of the p50.

## Method

[A patch](../experiments/machine-trace) logs each step, and switches each change on in a random half of the time windows, so all settings meet the same hosts. It ran on 21 virtual machines of 8 cores at 20,000/s,
with 12 keys, 400,000 listed keys and BBR. The builds also had unfinished changes to the congestion window, and run C had savings of CPU time, so only figures of one run are comparable.

| run | duration | windows | factors | the client's p50; p99, ms, with the cold start | stolen from the worst machine |
| --- | --- | --- | --- | --- | --- |
| A | 80 s | 1 s | 6 | 281; 580 | 48% |
| B | 55 s | 1 s | 4 | 287; 532 | 48% |
| C | 110 s | 2 s | 8 | 261; 476 | 30% |

The clocks differed by up to 28 ms. They were aligned by the times at which nodes see each block, so a single hop can be wrong by a few ms. Sums are not affected.

## Trace

Mean ms from the previous step, for the middle 80% of the payments in those seconds of run B that had the default blocks and the commits' linger. The other lingers were partly off. δ is 15 ms.

| step | ms | beyond δ | what that is |
| --- | --- | --- | --- |
| submitted; committed | 0.6; 1.2 | 1.8 | |
| proposed | 45.0 | 30 | blocks were 48 ms apart, and a long interval catches more payments |
| verified; notarized; finalized | 18.0; 17.7; 19.2 | 9.9 | tunnels, wake-ups, the ninth node, and a sync |
| executed and signed; the gateway has the block | 3.4; 16.9 | 5.3 | |
| the deals leave | 6.7 | 6.7 | 1.9 for the block and the index, 3.4 for the proofs |
| the last holder has verified its deal | 34.4 | 19.4 | the burst of shares; the median holder has it 9 ms earlier |
| its commit starts; its report leaves | 10.2; 3.3 | 13.5 | the linger; a sync |
| receipted; the receipt leaves | 20.7; 3.3 | 9.0 | |
| the vote leaves | 18.0 | 3.0 | |
| a witness has 4 votes; its receipt leaves | 18.9; 1.6 | 5.5 | |
| served | 16.5 | 1.5 | |
| from the admission | 255.6 | 105.6 | |

The client also waits for the generator's tick, 10 ms on average, and for the validation of its request, whose p50 was 2.7 ms and whose p90 was 10.6.

- **Syncs are small here.** Their p50 is 0.4 to 0.8 ms, and their p90 1.1 to 2.5. The counter file follows a commit in series, as it must precede the acknowledgement, and takes 0.1 ms.
- **Load adds the burst.** On the two busiest gateways' machines, a batch of 128 to 255 payments reached its last holder after 43 to 45 ms, and one of under 16 after 23 to 28. The other batches of its lane wait for it.
- **Members differ.** From one machine, even small deals came 15 ms later than from most, and from another 6 ms. Both fit in the linger of 20 ms, so every lane waited for them.

## Effects

The effect on a window's p50 at the gateways, in ms, by least squares with the worst tenth of the windows clipped. The standard error is about 2 ms for the whole, and 1 for a stage.

| change | run | whole | `ordering` | `audit` | cores, of 29 to 40 | kept |
| --- | --- | --- | --- | --- | --- | --- |
| No linger anywhere | A | +2.7 | +9.4 | −7.4 | +3.7 | |
| No linger of commits | B | +12.4 | +8.6 | +3.2 | +3.7 | |
| No linger of answers and votes | B | +0.5 | −0.1 | +0.8 | +0.2 | |
| No wait of receipts | B; C | −0.6; −0.7 | +1.4; +1.1 | −2.3; −2.5 | +0.6; +1.1 | |
| A least linger of 10 ms | C | −0.9 | −0.3 | −0.7 | +0.5 | |
| A late deal waits half of its delay | C | +2.0 | +0.8 | +1.5 | 0.0 | |
| **The majority of a block waits a sixth of the linger** | C | −2.9 | −0.6 | −2.1 | +0.3 | yes |
| Deals are verified, and a proof's answers computed, on several threads | A | +3.9 | +1.2 | +2.0 | +0.8 | |
| Only those answers; `proof` changed by −0.1 | C | −3.2 | −0.8 | −1.4 | −0.1 | |
| A proof starts before its block is applied; `proof` changed by −0.4 | C | −0.8 | +0.3 | −1.4 | −0.6 | |
| No moderation of wake-ups | A; C | −2.4; −3.2 | −0.2; −1.4 | −2.1; −1.7 | +0.2; +0.6 | |
| No `SCHED_BATCH` | A | +2.2 | +1.0 | +1.1 | +0.3 | |
| Blocks of 40 ms whatever the load | C | +1.6 | +0.1 | +1.4 | +1.4 | |
| Blocks of 30 ms | A | +2.0 | −0.3 | +3.2 | +3.1 | |
| Pipelined proposals, 28 ms apart | B | +8.9 | +3.3 | +7.9 | +8.4 | |
| A submission every 4 ms, and a tick of 4 ms in `bench` | A | +0.8 | −1.9 | +3.0 | +1.7 | |

**Messages cost what their earlier departure gains.** Without lingers a holder made about 10 commits for a block instead of 2.5, and saved 13 ms of waiting. But most hops then took 1 to 3 ms longer,
in consensus too. Pipelining saved 8.5 ms before the proposal, and lost twice that. The tunnels use the machines' cores, so a real network may differ.

The shorter tick would lower the client's figure by about 8 ms (computed). That is no gain of the product, so the generator is unchanged.

Run C drifted. A second fit, chosen after seeing the first, has a polynomial for the drift and Huber's weights. It gives −4.8 ± 1.7 ms for the majority's wait, and −13.8 ± 4.8 for the p90.
It also gives −4.6 ± 1.5 without the wait of receipts, −3.4 ± 1.5 for the linger of 10 ms, and −5.2 ± 1.6 without moderation. Those three stay out, because they cost more CPU, and similar changes were
[slower on a saturated machine](serial-work.md#effects).

## The majority's wait

A holder that has at least 32 transactions of a block, and at least as many as it still awaits, waits only a sixth of its linger more, which is usually 3 ms. Under a light load nothing changes.

The rule came from a replay of run B's arrival times through a model of the holders, but counts from the deal that gives the majority. These are ms from the block's signature shares until the last holder commits.

| rule | commits for a block | p50 | p90 |
| --- | --- | --- | --- |
| before | 3.1 | 67.7 | 100.9 |
| a linger of 10 ms, or half of the delay | 4.7 | 62.5 | 96.1 |
| at most 5 ms after the latest deal | 4.7 | 60.9 | 90.5 |
| until the sum of all waits is 2 ms for each transaction of the block | 4.2 | 63.1 | 93.2 |
| a majority waits at most 4 ms after the latest deal | 3.7 | 63.4 | 91.8 |
| no wait, with a disk that takes no time | 38.9 | 55.1 | 88.1 |

**The evidence is weak.** The gain is 1.5 standard errors by the first fit and 2.8 by the second, in one run of 52 windows. It was not compared in alternating runs, nor on one machine at 20,000/s. It costs 12% more commits, and about 1% of the CPU time.
A cluster of 7 firms at 3,000/s, on 6 saturated cores of a busy machine and in the development profile, made about 30% more commits with it, and its p50 of about 800 ms changed by −97 ± 63.

`large_majority_of_a_block_does_not_wait_for_a_slower_member` fails without the rule. No timer or message came.

## What stands in the way

With 10δ and half of an interval of 40 ms, the limit is 170 ms, so 180 leaves 10 ms for all else. The proof and the burst of shares alone take 26, and the generator's tick 10. The goal needs
[fewer hops](shorter-path.md#hops-that-were-not-removed), fewer bytes in a deal, or fewer messages for a block. A large batch's last holder is later than the link's rate explains; pacing by BBR is a candidate, which was not tested.
