# Serial work under load

## Problem

At a round trip of 30 ms, 20,000 payments a second have a p50 of 270 to 290 ms, against 202 at 400/s, although no separate machine is over 56% busy. The guess was that a block's work reaches
each stage as one burst and runs on one thread, and that spreading it would remove most of that time. **It does not.** Three changes together gain an estimated 7 to 20 ms of the p50.

## Method

[A patch to 5a20d380](../experiments/path-trace) logs each step, and has a switch for each change. It ran the default cluster on one machine of 32 AMD EPYC cores, with an emulated round trip of 30 ms, 12 keys
and 400,000 listed keys, without link-time optimization. Each series had another host. No verdict was wrong or missing.

| series | load | design | stolen in each run, s | result |
| --- | --- | --- | --- | --- |
| 1 | 20,000/s | 3 runs of 4 s for each setting, in a fixed order | 0 | The trace below. A run's index mattered more than most settings. |
| 2 | 20,000/s | 18 factors, each on in a random half of 264 seconds, in 6 runs | 20, 80, 23, 42, 63, 9 | The host was saturated, with a p50 of 595 to 865 ms. It decided nothing. |
| 3 | 12,000/s | the same with 9 factors and 216 seconds | 3, 0, 37, 68, 14, 64 | The effects below. The runs' p50 was 265 to 417 ms, and their p99 323 to 848. |

## Trace

Mean ms from the previous step, in the median run of series 1 with the default settings. δ is 15 ms. A step of many nodes counts at the quorum, or at the last holder.

| step | middle 80% | slowest 4% | what it holds |
| --- | --- | --- | --- |
| submitted; committed | 2.0; 2.4 | 4; 4 | |
| proposed | 41.1 | 61 | δ, and a part of the block interval of 46 ms |
| verified; notarized; finalized | 19.5; 18.8; 23.8 | 20; 19; 24 | 3δ, a sync |
| executed and signed; the gateway has the block | 3.1; 20.7 | 4; 21 | δ |
| the deals leave | 8.2 | 15 | 2 hand-offs, the proofs, the encoding |
| the last holder has verified its deal | 28.9 | 37 | δ; the median holder has it after 21 |
| its commit starts; its report leaves | 7.7; 8.6 | 8; 14 | the lane's other deals; a sync |
| receipted; the receipt leaves | 20.2; 5.5 | 20; 7 | δ; a sync |
| the vote leaves | 22.6 | 25 | δ |
| a witness has 4 votes; its receipt leaves | 19.2; 4.7 | 19; 5 | δ; a sync |
| served | 18.4 | 20 | δ |
| from the admission | 275.5 | 326 | |
| the client's p50; p99 | 299 | 361 | also the generator's tick, HTTP and validation |

Each hop takes 3 to 6 ms more than δ, or 14 to the last holder. The largest difference in the tail is the wait for a proposal, which no thread shortens. A bundle's proof takes 4.8 ms, and its first phase, which needs no beacon, only 0.2,
so no work was moved before the ordering. A holder writes a group in 0.4 ms and syncs it in 2.9, so writing deals as they arrive was not built either.

## Effects

Series 3, by least squares over the seconds, with the worst 5% of them clipped. The p99 is that of each second, not of a run. The standard errors are 3.7 and 6.9 ms, and 2.0 and 4.9 in the two quiet runs.
They are too small, since a backlog outlasts a second: in series 2, a larger inline lookup of ids had an implausible effect of 2.7 such errors. The stages are those of the busiest member.

| change | p50; p99, ms | the same in the 2 quiet runs | its own stage, ms | kept |
| --- | --- | --- | --- | --- |
| A compute thread takes 16 payments instead of 64, and a second bundle gets one | −3.7; −8.2 | −4.2; −8.8 | commit −0.8 ± 0.2, proof −1.1 ± 0.4 | yes |
| 4 threads instead of 2 write a burst, from 256 KiB instead of 1 MiB | −6.4; −10.2 | −3.8; −12.3 | delivery −1.7 ± 0.6 | yes |
| The event loop validates requests of up to 8 KiB instead of 32 | −9.5; −21.7 | +1.4; +1.2 | admission +0.3, proof −1.7 ± 0.4 | yes |
| A request is validated on several threads | +0.4; −0.7 | −2.4; −1.7 | admission −0.1 | |
| The answers of a bundle, 38% of its proof, on several threads | +5.3; +9.7 | 0.0; +4.1 | proof +0.4 | |
| A job starts after its message, not after the round | +1.7; +0.7 | +2.8; +5.9 | proof −0.1 | |
| 6 submissions for a block instead of 3 | −1.5; +3.2 | −3.8; 0.0 | queue −4.4 ± 0.2, which later stages lose | |
| A receipt waits for no other batch | +6.8; +15.3 | +2.8; +9.7 | | |
| The auditors of a local cluster are not bound to processors | −2.0; −5.1 | −6.1; −7.5 | storage −1.6 ± 0.3 | no: delivery took 17 ms longer in series 2 |

The first two gains are weak evidence by the client's latency, and clearer in their stages. The third appears only while the host withholds time. Validation had been 26% of a gateway's event loop, in a profile at 2,000/s from one member.
None of the three raised the machine's CPU time: their effects were −0.6, −1.4 and −0.6 ± 0.4 points of about 92% of 24 cores. In series 2 each lowered the p50 too, by 21 to 46 ± 24 ms. **The three were not compared with their parent commit in
alternating runs, nor on separate machines.** No state, timer or message came or went.

## Other attempts

| attempt | result |
| --- | --- |
| Blocks of 30 ms without growth | Series 1: a p50 of 370 to 390 ms, against 301 to 314. The interval fell only from 47 to 44 ms, since a view takes 2δ and more. |
| A holder verifies a deal's bundles on several threads | Series 1: 335 to 385 ms, against 313 to 334. These auditors are bound to one processor, so it says nothing about separate machines. |
| A holder lingers at most 5 ms | Series 1: 320 to 356 ms, against 301 to 314. |
| Preemption at wake-ups with slices of 0.3 ms, for ledger nodes; for auditors | Series 2: +37; +51 ± 24 ms of the p50. |
| No moderation of wake-ups | Series 2: +67 ± 24 ms. |
| `bench` releases payments every 5 or 2 ms instead of 20 | Series 1: a p50 of 301 to 314 and 317 to 333 ms, against 289 to 314. The gateway's wait for its next submission grows from 2 to 9 ms, and more requests cost CPU. The generator is unchanged. |

## Cold start

The first 4 s of a new network had a p99 of 422 to 452 ms in five runs of series 1, and its next 4 s had 361 to 392. The machine's first run had 2,234. So the congestion window costs about 60 ms here, and the 1.1 to 1.5 s
on separate machines may have another cause, such as a virtual machine's first page faults. That was not tested, and the window is unchanged.
