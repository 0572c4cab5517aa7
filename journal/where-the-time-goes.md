# Where the time goes

## Question

On one machine, 20,000 payments a second take three quarters of the cores, so its tail shows only the lack of CPU. When each firm has a machine of its own,
which stage and which machine make the slowest 1%, and at which load or fault does the network stop keeping up?

## Method

The full network of 12 firms, 60 auditors and 40 members ran on 21 virtual machines of 8 AMD EPYC cores: one for each firm, 8 for the gateways and one for `bench`.
The round trip between parties was 30 ms, through tunnels that use the machines' cores. Payments had 12 keys, and the list 400,000. The build was optimized without
link-time optimization. The hosts were shared, and their processors can differ by a factor of 2. Each figure is one run.

```sh
benchmarks/breakdown.py sample --duration 37 /etc/curlew/nodes/*/config.toml > "$(hostname).json"   # on each machine, during `curlew bench`
benchmarks/breakdown.py report *.json
```

## The limit

| resource | least that 20,000 payments a second need | how it is counted |
| --- | --- | --- |
| latency | 90 ms | 6 one-way delays (δ): 1 to a leader, 3 to order, 1 to accept and 1 to store the votes. No protocol with [these promises](../docs/reference/security.md#promises) is known to need fewer. |
| latency, with shares dealt after the draw | 170 ms | 10δ with [vote receipts](vote-receipts.md), and half of a block interval |
| CPU | about 5 of the 160 cores | an estimate of 240 µs a payment, from the unit costs of the proof, TLS, signatures and syncs |
| network | 150 MB/s from the busiest gateway | a quarter of the payments, with 30 KB of shares each |

## Commit 7d4e4cd1

| load | audited a second | p50, ms | p99, ms | p50 over the limit of 90 ms |
| --- | --- | --- | --- | --- |
| 400/s for 15 s | all | 419 | 566 | 4.7 |
| 20,000/s for 40 s | all | 731 | 1,426 | 8.1 |
| the same for 30 s; from second 10, one firm is dead and one runs 20% of the time | all | 1,109 | 1,970 | 12 |
| 50,000/s for 20 s | 28,000 | 2,154 | over 15,000 | |
| 100,000/s for 20 s | 28,000 | over 15,000 | | |

No verdict was wrong. A rate counts until the last verdict. The run with faults followed the overload, and its first seconds were still slow.

Stages at 20,000/s, in ms. A machine's figure is the p99 of its own nodes. The last 4 stages are the holders' part of `audit`.

| stage | p50 at 400/s | p50 | p90 | p99 | median machine | 90% of the machines | last machine | waits for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `queue` | 1 | 5 | 24 | 430 | 84 | 696 | 696 | the congestion window |
| `ordering` | 138 | 193 | 292 | 447 | 409 | 555 | 555 | 5δ, a proposal, 3 syncs, and the ninth node twice |
| `proof` | 2 | 13 | 41 | 156 | 71 | 284 | 284 | a core |
| `audit` | 263 | 445 | 664 | 748 | 741 | 912 | 912 | 8δ, of which 5 are the block that records the votes |
| `audit_delivery` | 4 | 43 | 129 | 329 | 327 | 350 | 352 | the gateway's proofs and its burst of shares |
| `audit_storage` | 7 | 26 | 77 | 149 | 141 | 171 | 183 | the lane's other deals, and a sync |
| `audit_acceptance` | 70 | 101 | 187 | 263 | 268 | 273 | 273 | 2δ, the last holder and the ninth witness |
| `audit_evaluation` | 8 | 17 | 37 | 165 | 158 | 185 | 193 | the lane's other batches |

Machines at 20,000/s: the median, and the range. *Busy* includes the tunnel. *Runnable* is the mean number of the nodes' threads that wait for a core.

| machines | CPU busy, % | stolen, % | nodes running, cores | runnable | sent, MB/s | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| 12 firms | 40 (36 to 56) | 17 (2 to 33) | 1.95 (1.80 to 2.83) | 1.26 (0.35 to 1.98) | 11 (9 to 13) | 21 (10 to 29) |
| 8 of gateways | 28 (17 to 33) | 9 (1 to 56) | 1.57 (1.31 to 2.04) | 0.21 (0.13 to 6.11) | 75 (66 to 165) | 1 (1 to 15) |

- **The machines mostly wait.** None is busy, and every firm has about the same p99, so the path is long for all and not for a few. Distance is 195 ms of the median. Each of the 13 hops also
  waits for a quorum or for all holders, and with up to a third of a firm's time stolen, some member of it is always paused.
- **The last machine** in `ordering`, `proof` and `audit` is a slower one: it lost 56% of its time. The last in `queue` has more work: the busiest member's gateway.
- **Overload starts with the slowest gateways' machine and the busiest member**, while no machine is over 54% busy. A gateway sent at most 220 MB/s, where that member needs 375 at 50,000/s.
  I did not separate the tunnel's limit from the congestion window's.

So the first gain is fewer hops and fewer waits for all, and the second less CPU for each hop. By `perf`, gateways take 35% of the CPU, auditors 33%, ledger nodes 28% and the generator 4%.

## Commit df79f6f9

This has vote receipts, the suspension of slow firms, and the cheaper links, proof and ledger nodes. The machines are new ones of the same kind, and their hosts withheld more:
in every run, the worst machine lost 56 to 62% of its time. These are alternating runs of 30 s at 20,000/s, each on a new network after a warm-up of 8 s.

| build | p50, ms | p99, ms | nodes running, cores | stolen from the median machine |
| --- | --- | --- | --- | --- |
| 05534e60 | 914 | 4,297 | 39.8 | 18% |
| df79f6f9 | 432 | 1,137 | 28.8 | 17% |
| 05534e60 | 889 | 4,280 | 38.7 | 16% |
| df79f6f9 | 363 | 803 | 28.7 | 8% |
| 05534e60 | 734 | 2,628 | 39.1 | 10% |
| df79f6f9 | 448 | 1,179 | 30.5 | 14% |

The p99 is 0.19 to 0.45 of the preceding run's, and the CPU 0.72 to 0.78. The baseline's tail is a backlog at its limit, so quiet hosts may give a smaller gain. The p50 is 4 to 5 times the limit of 90 ms.
The warm-ups had a p99 of 2.9 to 5.0 s, against the baseline's 1.9 to 3.5: **a cold start is no better, and perhaps worse.** The gateways had no `uplink_megabits_per_second`.

| further load, one run each | audited a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 400/s for 12 s | all | 244 | 368 |
| 20,000/s; from second 10, one firm is dead and one runs 20% of the time | all | 645 | 1,554 |
| 50,000/s for 20 s, before [admission by delay](overload.md) | 98% of the payments within the timeout of 15 s | 626 | over 15,000 |

No verdict was wrong. With faults, three firms were dead or slow, since one host withheld 60%, and only two can leave the draw. That p99 is 1.3 to 1.9 times that of the runs above.

Stages of the first run of df79f6f9, whose p99 is the median of the three, in ms:

| stage | p50 at 400/s | p50 | p90 | p99 | median machine | 90% of the machines | last machine | waits for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `queue` | 1 | 1 | 15 | 94 | 54 | 171 | 171 | the congestion window |
| `ordering` | 119 | 151 | 231 | 411 | 404 | 440 | 440 | 5δ, a proposal, 3 syncs, and the ninth node twice |
| `proof` | 1 | 10 | 35 | 88 | 66 | 142 | 142 | a core |
| `audit` | 114 | 227 | 356 | 681 | 393 | 838 | 838 | 5δ, and 3 syncs |
| `audit_delivery` | 3 | 33 | 116 | 368 | 323 | 455 | 1,154 | the gateway's proofs and its burst of shares |
| `audit_storage` | 3 | 16 | 52 | 133 | 93 | 144 | 347 | the lane's other deals, and a sync |
| `audit_acceptance` | 49 | 78 | 138 | 203 | 207 | 231 | 252 | 2δ, the last holder and the ninth witness |
| `audit_evaluation` | 1 | 16 | 27 | 89 | 78 | 127 | 176 | the lane's other batches |

| machines | CPU busy, % | stolen, % | nodes running, cores | runnable | sent, MB/s | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| 12 firms | 34 (21 to 42) | 9 (2 to 62) | 1.48 (1.21 to 1.83) | 0.29 (0.11 to 1.87) | 13 (5 to 15) | 14 (10 to 41) |
| 8 of gateways | 23 (22 to 29) | 18 (7 to 53) | 1.31 (1.10 to 1.47) | 0.25 (0.11 to 1.26) | 62 (59 to 138) | 2 (1 to 8) |

The last holder in every stage is the firm that lost 62%. The last gateways are the busiest member's and two machines that lost about half. At 50,000/s the busiest gateway sent 386 MB/s,
and the backlog was on the gateways' machine that lost 61%. By `perf`, gateways take 38% of the CPU, ledger nodes 31%, auditors 28% and the generator 3%.

## What stands in the way

| distance | cause | measurement |
| --- | --- | --- |
| 90 to 170 ms | Shares follow the draw, and the draw follows the block. | [The rejected draws](vote-receipts.md#options) |
| 170 to about 240 ms | Six syncs in series, and 2 to 6 ms for each hop. | [The trace](shorter-path.md#trace) |
| 240 to about 400 ms under load | A block's shares leave in one burst, and each step waits for the last of them. | From 400/s to 20,000/s, `audit` grows by 113 ms and `ordering` by 32. |
| the p99 | Paused hosts. At most 2 firms can be left out, and a member's own slow machine cannot. | The last columns above |
| CPU | The cost of a wake-up and the work for each block. Saved CPU becomes more blocks. | [Links](link-cost.md), [ledger nodes](ledger-cost.md) |

## Does TCP make the tail?

`audit_delivery` has a p99 of over 300 ms on the median machine, which could be TCP's least retransmission timeout of 200 ms, or its slow start after an idle period.
One machine emulates distance above TCP, so it cannot show either. The same 21 machines compare the kernel's defaults with other settings.

It does not. These are runs of 20 s at 20,000/s with commit 3c16ebf2, in alternation and each on a new network. The hosts were quieter: in the two runs that were broken down, the median machine lost 1% of its time,
and the worst 22 and 32%. No verdict was wrong or missing.

| congestion control | slow start after idle | p50, ms | p99, ms | p99 of the first 7 or 8 s, ms |
| --- | --- | --- | --- | --- |
| BBR | yes | 309, 290, 316 | 466, 479, 445 | 2,554, 2,472, 2,292 |
| CUBIC | yes | 301, 284 | 456, 480 | 2,460, 2,564 |
| CUBIC | no | 293, 292, 294 | 430, 504, 529 | 2,204, 2,552, 2,159 |

The first run had one retransmission timeout on all machines together. The MTU was 60,000 bytes, which makes the initial window large, so slow start could still matter at 1,500.
The slowest machine was that of the busiest member's gateway, with a p99 of 576 and 640 ms against the median machine's 397 and 423. A cold start waits in that gateway's `queue`, for up to 1.5 s.

## Commit 510d02e2

On the same 21 machines: does the window that opens on delivery end the cold start, what is the worst second when firms fail, do shorter blocks help where cores are spare, and does a paced refresh leave the tail alone?

Each row is one run of 20 s at 20,000/s on a new network, after a warm-up of 7 s. The median machine lost at most 1% of its time, and the worst 12 to 43%. No verdict was wrong or missing.
A further run of 510d02e2 has no result, because the script stopped its network too early.

| build and load | p50, ms | p99, ms | worst second's p99 | p99 of the warm-up | cores |
| --- | --- | --- | --- | --- | --- |
| 3c16ebf2 | 291 | 443 | 639 | 1,266 | 24.6 |
| 510d02e2 | 281 | 364 | 410 | 942 | 24.3 |
| blocks of 30 ms, growth 1 ms | 268, 284 | 371, 397 | 438, 496 | 1,070, 3,342* | 24.7, 26.0 |
| `uplink_megabits_per_second = 2000` | 296 | 1,086* | 1,352* | 672 | 24.4 |
| 3 firms are killed | 360 | 798 | 1,098 | 1,059 | |
| one firm is killed, and one runs 20% of the time | 303 | 451 | 586 | 1,041 | |
| a paced refresh, which moved 10,900 rows a second | 294 | 635 | 758 | 1,082 | 27.8 |

\* The machine of the busiest member's gateway lost over 25% of its time. That one thread serves 27% of the payments, and nothing can route around it.

Shorter blocks gain nothing clear. `audit_evaluation` had a p99 of 80 ms on every machine, against 35 to 43 before. That was a fault of the metric, which ff404e76 fixed after these runs and the next.
Without payments, a refresh of 540,000 rows took 15.7 s, perhaps beside the rest of the paced one.

## Commit 6daefc9e

On the same 21 machines: how does this commit compare with 05534e60 in alternating runs, what do faults cost, and does it sustain 50,000 a second?

These are alternating runs of 20 s at 20,000/s, each on a new network after a warm-up of 7 s. Each build ran its own `bench`. No verdict was wrong or missing.

| build | p50, ms | p99, ms | p99 of the warm-up | nodes running, cores | stolen from the median and the worst machine |
| --- | --- | --- | --- | --- | --- |
| 05534e60 | 440 | 608 | 932 | 37.7 | 0%, 21% |
| 6daefc9e | 301 | 399 | 1,481 | 26.5 | 1%, 27% |
| 05534e60 | 447 | 588 | 1,128 | 37.7 | 1%, 24% |
| 6daefc9e | 288 | 357 | 1,115 | 26.5 | 1%, 15% |
| 05534e60 | 499 | 754 | 1,049 | 38.8 | 3%, 23% |
| 6daefc9e | 292 | 589 | 1,327 | 26.1 | 3%, 45% |

The p99 is 0.61 to 0.78 of the preceding run's, and the CPU 0.67 to 0.70. **On quiet hosts the p99 is not halved;** the ratio of 0.19 to 0.45 above came from the baseline's backlog on busy ones.
A cold start is no faster than the baseline's, and slower in two runs.

| further load, one run each | p50, ms | p99, ms | worst second's p99 |
| --- | --- | --- | --- |
| 3 firms are killed | 316 | 794 | 983 |
| one firm is killed, and one runs 20% of the time | 307 | 653 | 774 |
| 50,000/s for 20 s | 550 | 14,574 | 14,877 |

At 50,000/s, 8,491 payments had no verdict within the timeout of 15 s, with 1,450 requests answered by 429. No machine was over 56% busy. The slowest was that of the busiest member,
whose one gateway process, with `thread_count = 1`, had to take 13,500 payments a second. More threads or replicas for it were not tried.

| stage of the second run of 6daefc9e | `queue` | `ordering` | `proof` | `audit` | `audit_delivery` | `audit_storage` | `audit_acceptance` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 1 | 120 | 5 | 139 | 13 | 9 | 58 |
| p99, ms | 6 | 150 | 19 | 187 | 57 | 30 | 99 |

The p50 alone is above the goal of 250 ms for the p99, so the path must lose hops; trimming the tail cannot reach it.

## More threads and processes for the busiest members

Questions for separate machines, since one machine of 32 cores is saturated by 35,000 payments a second: does the busiest gateway's `thread_count` make the tail at 20,000 a second,
do replicas for the busiest members sustain 50,000 and 100,000, what do 2% of voids add to the p99, and what is the p99 at a round trip of 100 ms?

These are single runs of 15 s of commit 5a20d380 on 31 machines, whose hosts withheld up to 66%. They are too noisy to rank the settings.

| load | gateways | p50, ms | p99, ms | stolen from the worst machine |
| --- | --- | --- | --- | --- |
| 20,000/s | 8 machines, one thread each | 347 | 738 | 59% |
| 20,000/s | the same with 4 threads each | 609 | 1,546 | 66% |
| 20,000/s | 16 machines; 7, 3, 2 and 2 processes for the 4 busiest members | 351 | 561 | 54% |
| 50,000/s | the same | about 565 | 4,751 to 5,206 in 3 parts; 645 payments had no verdict within 10 s | 60% |
| 100,000/s | the same | about 2,870 | 19% had no verdict within 10 s | 55% |

**My guess that the one thread is the limit was not confirmed.** With replicas, the tail at 50,000/s was on the machine that lost 60%. At 100,000/s the queues grew on most gateways' machines, while none was over 58% busy.
[The runs with voids](voids.md) did not decide their question either.

## Commit 1763ee8a

This is the final protocol code of release 0.4.0, with the Byzantine behaviours compiled in, against 05534e60 on 21 machines. These are alternating runs of 20 s at 20,000/s and 30 ms, each on a new network after a warm-up of 7 s.
Each build ran its own `bench`. No verdict was wrong or missing.

| build | p50, ms | p99, ms | slowest, ms | p99 of the warm-up | nodes running, cores | stolen from the median and the worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| 05534e60 | 399 | 534 | 808 | 1,026 | 34.1 | 7%, 24% |
| 1763ee8a | 275 | 360 | 456 | 987 | 23.7 | 7%, 24% |
| 05534e60 | 400 | 553 | 804 | 863 | 33.4 | 6%, 35% |
| 1763ee8a | 263 | 322 | 455 | 1,014 | 23.8 | 4%, 19% |
| 05534e60 | 442 | 816 | 1,263 | 854 | 33.8 | 7%, 35% |
| 1763ee8a | 269 | 359 | 535 | 1,022 | 24.6 | 7%, 20% |

The p99 is 0.67, 0.58 and 0.44 of the preceding run's. **Only the first pair has equal stolen time, so the p99 is not halved.** The CPU is 0.70 to 0.73 of the baseline's.

| further load, one run each | p50, ms | p99, ms | worst second's p99 | stolen |
| --- | --- | --- | --- | --- |
| 25 s; from second 5, a firm is killed, one runs 20% of the time, and an auditor has `wrong-votes` | 304 | 1,034 | 1,483 | 9%, 22% |
| 3 firms are killed | 436 | 1,168 | 1,483 | 6%, 55% |
| 2% voids | 291 | 530 | 758 | 7%, 55% |
| 100 ms for 30 s, from a cold start, since the warm-up did not begin in time | 750 | 5,452 | 8,159 | 8%, 34% |

With the three faults, the onset had a p99 of 852 ms, and the next 12 seconds 360 to 389. The last 5 seconds had 979 to 1,483. I did not find out why; the return of the slow firm is one candidate. I did not read the liar's log to confirm its lies.
At 100 ms the backlog of the cold start took 14 s to drain, and 73 payments had no verdict within 10 s. The later seconds had a p99 of 856 to 1,630 ms.

## Release 0.5.0

On 21 machines, as above. [The gateway's throughput](gateway-throughput.md) has the questions, cold starts and overload, and [the path under load](path-under-load.md) a trace of each step.

### Before: commit 304e22a3

One run of 15 s at 20,000/s had a p50 of 279 ms and a p99 of 353, against 281 and 372 for 93e67695. The limit is still 90 ms, or 170 for this protocol. Firms' machines were 26 to 44% busy, and gateways' 19 to 35%.

| stage | p50 | p90 | p99 | median machine | 90% of the machines | last machine |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 1 | 1 | 5 | 1 | 9 | 9 |
| `ordering` | 116 | 142 | 154 | 150 | 162 | 162 |
| `proof` | 4 | 9 | 15 | 9 | 22 | 22 |
| `audit` | 138 | 160 | 194 | 191 | 197 | 197 |
| `audit_delivery` | 10 | 25 | 49 | 46 | 53 | 61 |
| `audit_storage` | 8 | 18 | 28 | 25 | 31 | 38 |
| `audit_acceptance` | 60 | 79 | 110 | 111 | 113 | 113 |

### Alternating runs of 60 s

Commit 4430c5f9 was built without link-time optimization and with 16 code units, and 93e67695 as a release. That explains most of the difference in CPU, and perhaps that in latency: release builds on one machine differ by about 5%.

| build | p50, ms | p99, ms | nodes running, cores | stolen from the median and the worst machine |
| --- | --- | --- | --- | --- |
| 93e67695 | 279; 278; 274 | 379; 377; 387 | 22.1; 22.4; 22.1 | 6 to 10%; 30 to 36% |
| 4430c5f9 | 294; 293; 271 | 412; 412; 339 | 26.8; 28.4; 27.0 | 5 to 10%; 31 to 55% |

### After: the release build of e205b528

The hosts were quieter. Each run begins with a cold start.

| build and duration | p50, ms | p99, ms | first second's p99 | nodes running, cores | stolen from the median and the worst machine |
| --- | --- | --- | --- | --- | --- |
| 93e67695, 35 s | 247; 248; 247 | 522; 399; 429 | 1,057; 901; 926 | 20.1; 20.1; 20.1 | 2%; 9 to 13% |
| e205b528, in alternation with those | 238; 248; 240 | 294; 346; 343 | 489; 627; 565 | 19.2; 20.5; 19.5 | 1 to 2%; 6 to 13% |
| 93e67695, 10 minutes | 258 | 353 | | 21.2 | 4%; 30% |
| e205b528, 10 minutes | 238 | 280 | | 19.6 | 2%; 6% |

**The warm path is at most 10 ms faster.** The short runs gain by their start, and the long pair differs in stolen time. One second of the last run had a p99 of 1,090 ms, for an unknown cause. Its stages, in ms:

| stage | p50 | p90 | p99 | median machine | 90% of the machines | last machine |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 1 | 1 | 1 | 1 | 1 | 1 |
| `ordering` | 107 | 124 | 147 | 147 | 147 | 147 |
| `proof` | 3 | 6 | 9 | 6 | 11 | 11 |
| `audit` | 112 | 123 | 138 | 125 | 148 | 148 |
| `audit_delivery` | 7 | 14 | 28 | 28 | 35 | 35 |
| `audit_storage` | 5 | 10 | 15 | 14 | 15 | 18 |
| `audit_acceptance` | 45 | 53 | 60 | 60 | 60 | 60 |
| whole, at the gateway | 223 | 245 | 273 | 250 | 287 | 287 |

Firms' machines were 23 to 34% busy, sent 10 MB/s and had their disks 7 to 13% busy. Gateways' were 16 to 28% busy and sent 43 to 165 MB/s. They mostly wait, for 10 hops and a proposal.
The last gateway has more work: it is the busiest member's. It then lost its disk, at 12 million positions, and admitted payments about 3 s later. The slowest verdict took 5.9 s.

### 60,000 a second

Commit 1dab3dda audited 60,150 a second for 2 minutes, in one run, with two gateway processes for the busiest member and the members spread evenly over the 8 machines. The p50 was 439 ms, and the p99 3,889; 9,685 payments took over 15 s.
From second 60 to 112, every second had a p99 below 900 ms. Firms' machines were 39 to 60% busy, and gateways' 29 to 53%, sending 221 to 235 MB/s. The last machine in every stage of the gateways was the one that lost 25% of its time, with 7.5 threads waiting for a core.
93e67695 was not run with that placement, so this shows no gain by itself.

### One machine

These are 3 alternating runs of release builds on 32 cores. The candidate had more stolen time in every pair at size class 12 and 20,000/s.

| load, size class, round trip | 93e67695: p50; p99; CPU, µs; stolen, s | 1dab3dda: the same |
| --- | --- | --- |
| 20,000/s, 12, 0 | 132, 92, 85; 230, 139, 128; 1,054, 886, 796; 31, 1, 0 | 118, 141, 97; 195, 239, 145; 994, 1,016, 926; 32, 52, 3 |
| 20,000/s, 12, 30 | 279, 269, 259; 350, 329, 308; 1,014, 997, 928; 15, 6, 0 | 306, 289, 275; 405, 362, 353; 1,054, 1,051, 1,042; 48, 26, 8 |
| 20,000/s, 24, 30 | 314, 338, 276; 460, 456, 336; 1,114, 1,097, 1,049; 20, 45, 1 | 298, 296, 321; 373, 374, 465; 1,115, 1,102, 1,111; 10, 16, 31 |
| 400/s, 12, 30 | 204, 203, 201; 236, 237, 231; 16,854, 17,233, 15,525; 0 | 206, 206, 205; 249, 247, 243; 19,042, 19,254, 18,596; 1, 1, 0 |

**At 400/s the release is slower:** about 10 ms of the p99, 13% of the CPU, and 178 KB a payment against 93 to 155. The cause is not known.
