# Throughput on many machines

Machines have 8 cores, and the round trip is 30 ms. Figures are p50 / p99 in ms, from one run each.

## The block interval

76 machines: 12 for the ledger, 36 with 2 auditors each, 24 for the gateways and 4 for the load. This build had no segments.

| rate | blocks | result | retransmissions of a gateway machine |
| --- | --- | --- | --- |
| 100,000/s, 15 s | 200 ms | 441 / 632 | 31 to 89 |
| 200,000/s, 20 s | 200 ms | 660 / 1,147 | 2,299 to 3,143 |
| 200,000/s, 15 s | 70 ms | 343 / 523 | 34 to 46 |
| 300,000/s, 12 s | 70 ms | 390 / 614 | 316 to 427 |

A gateway sends a block's shares at once, and the test network drops what exceeds about 12 MB in flight from one machine. The rate now
lengthens the interval to at most 80 ms. That [costs capacity on one machine](payment-cost.md).

## A collapse at 400,000/s

On 98 machines (12, 48, 32, 6) at 2769f602, 120 s at 400,000/s gave about 115,000 verdicts a second within the timeout of 15 s. The ledger
ordered about 350,000/s for 20 s, and then fell to 1 or 2 blocks a second. Ordering took 2.6 s on average.

| observation | change |
| --- | --- |
| The archiver took a whole core of ledger machines that got 2.2 to 3.4. | It decodes each block once, at the lowest priority. |
| The two ledger nodes with 35 and 44% stolen time received 120 MB/s, the others 54. A lagging node asked a further peer for the same block every 100 ms. | The delay doubles with each unanswered request. |
| The others sent 31 to 42 MB/s, and each counted about 100 delayed proposals. A delay makes a leader send that client's entries whole in 255 proposals. | Delays of blocks above 1 MiB do not count. |

The last two mechanisms were read from the code to explain the counters. The three changes were not measured separately.

With them (a15f099, 36 gateway machines), 46.7 of 48 million payments got verdicts within 8 s, with a median of 1,074 ms. Blocks came every 130 to 240 ms
for the first 80 s, and the gateways' machines retransmitted 1.3 million packets and sent 23 KB for each payment. Once blocks came every 86 ms, 12 consecutive
seconds had a p99 of 553 to 713. The run began with a step from 200,000/s; whether a slower start avoids the congested state is not known.

## 1,008 auditors

On 129 machines (108 with 2 cores for the auditors) at dda7622 and 20,000/s, 60 auditors gave 269 / 382 with 23.2 cores in all nodes, and
1,008 gave 295 / 443 with 32.2: 1.16 and 1.39 times. When a firm of 84 died 4 s into a run of 20 s, it gave 340 / 652. An idle
auditor's profile was mostly wake-ups.

## Published figures at 2 keys

[The method](distance.md#published-figures-at-2-keys) is that of the latencies. Ledger nodes, auditors, gateways and generators (`bench --part`) have separate machines of 8 cores, with 2 auditors on each of theirs.
The busy members have up to 16 [gateway processes](../docs/operations/gateway-replicas.md). The round trip is 30 ms.

| offered load | commit | ledger, auditor and gateway machines | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 200,000/s for 15 s | 51bd433, with blocks of 70 ms | 12, 36, 24 | 350 | 523 |
| 300,000/s for 12 s | the same | 12, 36, 24 | 390 | 614 |
| 400,000/s for 120 s | a15f099 | 12, 48, 36 | 1,074 | over 8,000 |

Commit 51bd433 has no [segments](../docs/operations/history.md). In the last run 46.7 of 48 million payments got their verdicts within the timeout of 8 s,
which is about 384,000 a second, and the hosts stole up to 34%. The daily verdicts trailed by up to about 21 million payments. In all, the
gateways sent 9.2 GB/s and the auditors received 9.6; a ledger node received 47 MB/s and sent 60.
