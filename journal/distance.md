# The main path across distance

## Problem

d993dcc was tuned on one machine. With a round trip of 30 ms its p99 at 20,000/s was 730 ms, or 24 round trips, and from
100 ms on it could not carry that rate. A payment crossed the ledger twice, and pacing and flow control took distance
for overload.

All runs below are on the machines of [the published figures](#published-figures-at-2-keys), at 20,000/s and 30 ms unless
stated. Figures are p50 / p99 in ms. The hosts withheld 0 to 64% of a machine's CPU time, differently in each run, so
a single p99 says little and differences of under 30 ms in the p50 are noise.

## Steps, in the order of building

Each row includes the earlier ones, and is one short run.

| step | result | note |
| --- | --- | --- |
| d993dcc | 729 / 1,699 | from a cold start; about 900 in steady seconds |
| [lanes](lanes.md), [witnessed acceptance](witnessed-acceptance.md), entries sent to all ledger nodes; blocks of 60 ms | 348 / 446 | queue 18, ordering 162, proof 4, audit 145 |
| blocks of 50 ms, two evenly spaced submissions for each | 340 / 475 | |
| proposals by digest | 312 / 404 | ordering fell from 150 to 141 |
| blocks of 40 ms | 283 / 357 | costs [an estimated 110 µs](lane-cost.md) of CPU a payment |
| [beacon shares](beacon-shares.md), [grouped messages](lane-cost.md); release build, other machines | 275 / 359 | ordering 115, audit 129 |

## Each mechanism by itself

[A patch](../experiments/main-path-variants) disables one at a time. These runs took 10 s at 4,000/s, with
1,500-byte packets and 4 cores for each firm. The last column is the most stolen time of any machine.

| variant | result | stolen |
| --- | --- | --- |
| all mechanisms, first and last run | 297 / 548, 297 / 1,627 | 48%, 50% |
| one auditor for each batch and firm | 335 / 811 | 40% |
| independent draw | 366 / 566 | 37% |
| no receipts | 474 / 7,614 | 64% |
| no beacon shares | 272 / 329 | 28% |
| whole proposals | 273 / 392 | 40% |
| d993dcc | 547 / 873 | 37% |

At 20,000/s, no receipts gave 477 / 764 against 345 / 480. So receipts gain about one crossing, and the medians
rank the draws as their message counts do. The runs without beacon shares and with whole proposals were the fastest.
Their expected losses, 15 and 9 ms, are below the noise, so these runs do not confirm either gain. Three alternating runs
of each variant on quiet hosts are still owed.

## Faults

| fault | first result | cause | change | result |
| --- | --- | --- | --- | --- |
| a firm down, a liar, a firm delayed by 400 ms | p99 of 520 to 620 each second | 7 of 11 committees waited for the witnesses' notices | [early substitutes](seven-verifiers.md) | 304 / 477 |
| the same, but the liar withholds acknowledgements | 477 / 1,157 | A committee with both has only 5 timely holders, and 6 must store. | none; not measured again | |
| 2 firms cut off | 4,129 and 3,932 in the first two seconds | [suspended auditors were never found absent](lanes.md) | 5892afa | 1,860 and 1,286; the slowest payment still took 4 s |

A leader that is much farther away than a quorum is skipped at once. That was built before the first row was measured.

## Long round trips

| round trip | variant | audited a second | p99 |
| --- | --- | --- | --- |
| 200 | before proposals by digest | 10,764 | 21 s |
| 200 | the same with Reno in place of BBR | 6,279 | |
| 200 | proposals by digest, timeouts that follow distance | 11,648 | 27 s |
| 200 | the same with CUBIC and no slow start after idle | 6,240 | 33 s, and 87,295 of 400,000 payments timed out |
| 200 | BBR and beacon shares | 11,666 | 20 s |
| 200 | the gateway's window allows twice the path's delay (95fa3db); other machines | 17,583 | 9.7 s |
| 100 | before 95fa3db, from a cold start | 19,363 | 4.9 s; 0.93 to 1.05 s in each second after the 12th |

The stage times put most of the delay at 200 ms in the gateway's queue: 8.2 s of 10.6 on the machine of the busiest member. That member needs
a window of about 11,000 payments, starts with 4,096, and grew slowly because acceptance took 1.5 s where distance explains 0.5. A deal
took 490 ms to reach its holder. Each connection carries one burst in five blocks, and the gateways' machines counted about 16,000
retransmissions each over all runs on that cluster, although no loss was configured. The wrong guess was that BBR's pacing was the
problem: both loss-based controllers halved the throughput.

Not tried: QUIC with one congestion controller for each pair of machines, pacing deals over the block interval, and an initial window
that follows the distance.

## What was left at cb0cae2

- Ordering takes 115 ms, of which 75 are five one-way delays and about 20 the wait for a proposal.
- The audit takes 129 ms, of which 75 are five one-way delays. Two syncs and the slowest of 7 holders are in it.
- The p99 of single seconds ranged from 289 to 606 ms within one run, and the gateway machine with 40% stolen time had the slowest stages.
  That stolen time causes the tail is likely, but no run on quiet hosts has shown it.
- Lanes did not lower the CPU cost, because shorter blocks and witnesses used up the saving. Capacity on one machine fell from 83,000 to 68,000/s.
- With three regions, every committee waits for its most distant holders. That layout has not been analysed further.
- A second 5-minute run gave 325 / 649, against 282 / 430. It had a later commit (cb0cae2), checkpoints every 15 s instead of 30, and other
  hosts, with a mean stolen time of 15% against 10%. Which of these caused the difference is not known. Alternate both intervals on one cluster first.

## A trace of the path

At 4779376, every node logged each step, and clocks were aligned by their shortest delays. Times are p50 / p99 after the proposal.

| step | time | step | time |
| --- | --- | --- | --- |
| submitted | -43 | sixth holder has stored | 115 / 143 |
| ninth notarization | 38 / 62 | eleventh; twelfth | 128 / 176; 142 / 217 |
| gateway has the beacon | 77 / 102 | quorum of receipts | 178 / 222 |
| dealt | 82 / 109 | votes sent | 201 / 254 |
| last auditor has the block | 103 / 141 | verdict | 225 / 297 |

The slowest of a lane's 12 holders makes most of the tail. The 10 ms in the gateway's queue were a phase difference between the client's
20 ms and the gateway's pacing; allowing 3 submissions a block made them 0.

Slow seconds came about every 10 s, not every 15, so checkpoints do not explain them; the two intervals were not alternated. On one
cluster the p99 followed the stolen time of the busiest gateway's machine: 334 to 531 ms in five runs with 12 to 21%, and 785 and 830 with 41 and 44%.

## Each mechanism in alternating turns

The variants took turns of 4 s within one run at 20,000/s, so that they met the same hosts. Cells are each turn's median.

| variant | turns |
| --- | --- |
| all mechanisms | 280, 255, 242 |
| no receipts | 350, 328, 319 |
| no beacon shares | 300, 262, 269 |
| no [encrypted answers](encrypted-answers.md) | 291, 268, 251 |
| whole proposals | 288, 243, 242 |
| no early substitutes | 265, 257, 249 |
| early substitutes for the firm that is late most often | 286, 261, 241, 236 |

Proposals by digest gain nothing at this rate, and early substitutes nothing without a fault. The last variant was not adopted.

At 4,000/s with 1,500-byte packets and CUBIC, lanes gave 306 / 435 and 309 / 471. Between those runs, one auditor for each batch and firm gave
357 / 816, and the independent draw 485 / 922. [Warm connections and QUIC](bursts.md) have their own entry. With those packets a proposal
took 24 ms to arrive instead of 18, and the tunnels and the kernel used more of a firm's machine than its nodes did.

## The round trip of 200 ms

- **Ledger nodes could not connect.** The network library rejects a handshake while its own dial to that peer is in progress. That takes
  2 round trips and it dialed again after 250 ms, so views lacked voters. A random pause now separates the dials.
- **The test network carries 115 MB/s from one machine** at this delay, measured with plain TCP, and drops the rest. Four gateway machines need
  up to 120 each: 16,575/s with a p99 of 21 s. Eight, with 4 processes for the busiest member, gave 1,286 / 1,679, and under 1,600 in
  each of the last 19 seconds of 30.

The wrong guess had been the gateway's window. Removing its terms for slow blocks was tried and reverted: it then grew to 18,501 in six
round trips instead of 32,768.

## Five minutes at a15f099

With 4 gateway machines: 380 / 855. One firm's machine had 62% stolen time, and 58% even at 5/s. Ordering took 173 ms and the audit 194. With
that firm stopped and a liar, they took 128 and 115, and the result was 273 / 386. A leader is skipped for its distance, but not for being
slow, and neither is a holder suspended for it. No trace was taken of this run.

A second run, on new hosts with 2 to 25% stolen, 8 gateway machines and the default release build, gave 244 / 418. The p99 of its first 130 single
seconds ranged from 251 to 811 ms, and stayed under 310 for the last 47 of those.

## Published figures at 2 keys

These payments had 2 screening keys, and the gateways served a verdict before it was durable. The network has 60 auditors, 12 ledger nodes and 40 gateways as separate processes. Every check, `fsync` and TLS is on.
Checkpoints run every 15 s. On separate machines the build is optimized, without link-time optimization and with the Byzantine
behaviours compiled in, except in the first row.

- **Separate machines:** each firm has a virtual machine of 8 cores, the gateways share 4 or 8, and the load generator has
  one. The nodes are [deployed](../docs/operations/deployment.md), and `bench` has one `--config` for each member. Tunnels with 60,000-byte
  packets add the round trip between parties, and TCP uses BBR. The hosts were shared; *stolen* is the range of the
  CPU time that they withheld from the nodes' machines.
- **One machine:** all processes share 32 AMD EPYC vCPUs and one disk, with a list of 100,000 keys.

```sh
curlew cluster up --cluster net
curlew bench --cluster net --rate 20000 --duration 5     # warm-up
curlew bench --cluster net --rate 20000 --duration 30 --timeline
```

[`bench`](../docs/reference/cli.md#bench) is open loop and skewed: the busiest member sends about a quarter of the
payments. Latency runs from a payment's scheduled time to its verdict at the sender's gateway.
*Listed* runs to its verdict in one gateway's listing of the whole network, which takes a further block.
CPU is that of all processes. Each row is one run after a warm-up unless it says otherwise, and no run had a wrong
verdict. Only the run at 400,000/s had payments that timed out.

### Separate machines

The load is 20,000/s and the round trip 30 ms, unless a row says otherwise.

| run | commit | gateway machines | p50, ms | p99, ms | listed p99, ms | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 300 s, default release build, other hosts | a15f099 | 8 | 244 | 418 | 603 | 2 to 25% |
| 300 s | a15f099 | 4 | 380 | 855 | 1,265 | 1 to 62% |
| 15 to 20 s, 4 runs, 2 of them with CUBIC | 002a2ea | 4 | 254 to 272 | 334 to 689 | 448 to 1,057 | 0 to 53% |
| 5/s for 15 s | a15f099 | 4 | 201 | 303 | 438 | 0 to 58% |
| 4,000/s for 30 s, with 1,500-byte packets and 4 cores for each firm | c7e1ffd | 4 | 289 | 427 | 578 | 0 to 27% |
| round trip 100 ms, 20 s | 9b0ba66 | 4 | 739 | 876 | 1,147 | 0 to 27% |
| round trip 200 ms, 30 s, with replicas for the 3 busiest members | dda7622 | 8 | 1,286 | 1,679 | 2,298 | 0 to 23% |
| three regions, 20 s | 9b0ba66 | 4 | 940 | 1,405 | 1,803 | 0 to 34% |

Later runs with 1,500-byte packets, with up to 54% stolen, had a p99 of 435 to 680 ms. Release 0.1.0 has a p99 of 684 to 806 ms at 20,000/s.

The regions have 5, 4 and 3 firms, and the members are in the first. The round trip is 10 ms within a region, 80 and 160 ms from
the first to the others, and 200 ms between those.

### Under faults

The load is 20,000/s. The lying auditor is built with `--features byzantine`, and the file `behaviour` in its
data directory holds `wrong-votes`.

| fault | commit | p50, ms | p99, ms | listed p99, ms | stolen |
| --- | --- | --- | --- | --- | --- |
| a firm down and an auditor lying, 20 s | a15f099 | 273 | 386 | 519 | 0 to 29% |
| the same, and another firm delayed by 400 ms | a15f099 | 282 | 511 | 746 | 0 to 42% |
| 0.5% packet loss, 20 s | 9b0ba66 | 364 | 550 | 748 | 0 to 34% |

The first two rows exclude the faults' first 3 or 4 seconds. When 2 firms were cut off for 11 s at commit dda7622, the first two seconds had a p99
of 1,499 and 1,294 ms, and the next eight at most 449. [The promise check](promise-check.md#partitions-and-power-loss-at-peak-load) has power loss and gateway failover.
