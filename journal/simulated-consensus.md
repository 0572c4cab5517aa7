# Consensus and distance in the simulator

## Problem

The simulator ordered blocks at a constant interval, without distance. It ran none of the code that paces blocks, so no
simulation closed the loop between the load, the block interval and the gateways' windows.

## The real consensus on commonware's deterministic runtime

This was not built. Its cost was measured on real processes instead, in the dev profile on a machine with a load of about 80 on 32 cores.

| | CPU |
| --- | --- |
| a ledger process of 12, for one nearly empty block | 14 ms (43.9 s for 261 blocks); 11 ms in a second run |
| a seed with its mean of 584 blocks and 9.5 nodes, at that cost | about 78 s |
| 10,000 seeds, at that cost | over 200 hours |
| a seed with the former sequencer (seeds 0 to 99) | 1.55 s |
| a seed with the model below (the same seeds) | 1.37 s |

The 14 ms include sockets and the server, which a deterministic runtime would partly save. It would not save the signature
checks of each node's votes, or each node's pairing.

The crate is also tied to real time beyond its runtime context. It reads the clock on 40 lines, uses tokio's timers on 24 and
spawns tokio tasks on 19. It has 14 `select!`, which choose a ready branch at random by default. A port would be useful
as a separate, small test of consensus itself, whose faults are so far tested only on real processes.

## The model

Every decision around Simplex moved into `curlew-ordering`: the mempool, forwarding, demands, the selection of entries, the leader
schedule, the timeouts and the pacer. The simulator runs one `Scheduler` for each node. Only the votes are modelled: from the links'
delays it computes when each node has the notarization, the finalization and the beacon. A test checks the leader schedule against
commonware's elector.

The model finalizes every proposal, lets the running nodes form a quorum, and does not fetch the entries that a voter lacks.

A seed became cheaper because a real ledger that only waits for deadlines makes a block every 200 ms, so a seed has half as
many blocks. That also exposed a fault. A campaign counted as starved after 600 blocks, which was 30 s in the old simulator and 2
minutes on a real ledger. `reaudits_and_checkpoints_that_never_end_starve_no_refresh` then needed 102 to 132 s of its 90.
Starvation is now measured in time.

## Comparison

The durations of a sync and a proof were guessed once, 3 ms each, and not fitted. These are medians in ms, simulated at commit
26c30652 and measured on separate machines at 9b0ba66.

| load | round trip | simulator | separate machines |
| --- | --- | --- | --- |
| 5/s | 30 | 199 | 201 |
| 20,000/s | 30 | 230 | 282 |
| 20,000/s, 0.5% loss | 30 | 285 | 364 |
| 20,000/s | 100 | 632 | 739 |
| 20,000/s | 200 | 1,212, with 20,219 verdicts/s | 1,914, with 17,100 |

In the second row the simulated stages take 12 (queue), 110 (ordering), 4 (proof) and 110 (audit), and the measured ones
10, 114, 3 to 7 and 129. The measured median also includes the client's link, which the simulator lacks.

A local cluster of 12 firms with one auditor each and 4 members ran at commit 51bd433e, whose path is one hop shorter. It was a dev
build on the same loaded machine, so its rows at 30 ms mostly measure the wait for a processor. Each row is one run.

| load | round trip | simulator | local cluster |
| --- | --- | --- | --- |
| 5/s | 30 | 176 | 287 |
| 1,000/s | 30 | 206 | 542 |
| 5/s | 100 | 530 | 581 |
| 1,000/s | 100 | 556 | 607 |

In the last row, the stages take 19, 319, 4 and 227 in the simulator and 20, 341, 7 and 232 in the cluster.
A second run at 30 ms, at commit 7452dc6c and a load of 70 to 80, gave 188 and 284 in the cluster and 174 and 202 in the simulator.

## The control rules of 0.1.0

The guess was that these rules alone make the throughput collapse at 100 ms. In the simulator they do not.
`experiments/control-rules/rules-0.1.0.patch`, for commit 7452dc6c, restores the block interval that follows the acceptance delay, and a window
and a pacer that ignore distance. With `NO_RECEIPTS` set, it also drops the witnesses' receipts, so that acceptance takes a second block as in 0.1.0.
The runs had `--block-interval-ms 50`. Those at 7,000/s have 2 members and 12 auditors, and the same busiest member as 20,000/s.

| variant | offered | round trip | p50 | block interval | verdicts/s |
| --- | --- | --- | --- | --- | --- |
| current rules | 20,000 | 100 | 580 | 105 | 20,123 |
| old rules | 20,000 | 30 | 248 | 87 | 20,441 |
| old rules | 20,000 | 100 | 635 | 200 | 20,188 |
| old rules, no receipts | 7,000 | 30 | 308 | 69 | 6,994 |
| old rules, no receipts | 7,000 | 100 | 868 | 208 | 7,027 |
| old rules, no receipts, 0.5% loss | 7,000 | 100 | 1,099 | 208 | 6,982 |
| old rules, no receipts | 7,000 | 200 | 1,671 | 385 | 6,602 |

The old rules double the block interval across distance. The window shrinks only when acceptance takes over 700 ms, and
propagation alone stays below that at 100 ms. On real machines, TCP's congestion window, busy processors and 0.1.0's relays probably added the
rest. The simulator has none of these, and for the same reason it misses today's loss of throughput at 200 ms. A model of the congestion
window is the next thing to add.

## Simulated and measured latency at commit 9b0ba66

| load | round trip | simulated p50, ms | p50 on [separate machines](distance.md#separate-machines), ms |
| --- | --- | --- | --- |
| 5/s | 30 ms | 199 | 201 |
| 20,000/s | 30 ms | 230 | 282 |
| 20,000/s | 30 ms, with 0.5% loss | 285 | 364 |
| 20,000/s | 100 ms | 632 | 739 |
| 20,000/s | 200 ms | 1,212 | 1,914, and only 17,100/s |

The last column is for commit 9b0ba66, and both are for its path, on which holders exchange their answers after the receipts.
