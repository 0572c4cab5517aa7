# The pace of resharing beside payments

Beside a refresh, the payments' p99 was [2 to 5 times as high](resharing-sums.md#measurements). The target is 1.25 times. **Jobs are now paced, and the
target is missed: the one run on quiet machines gave 1.7 times.**

A full job has 88,000 rows at 60 auditors. Each auditor computes for about 180 ms and sends and receives 7.7 MB on its main thread, and each ledger node
spends about 17 ms in its executor on the commit. All of them do so at the same moment. These figures are computed from the profile.

## Options

| option | verdict |
| --- | --- |
| Pauses between full jobs | Not built. A p99 sees them unless they take under 1% of the time. |
| A lower priority for the job thread | Not built. It leaves the main thread's part, and [timeouts feed themselves](resharing-cost.md#timeouts-fed-themselves) on a busy machine. |
| Paced sending in each auditor, as for checkpoints | Not built. Two full jobs at 4 MB/s would reach the receive timeout. |
| Feedback from the payments' latency on the ledger | Not built. It needs a baseline under a changing load, and a member that deals late could slow a repair. |
| A rate in the schedule, with jobs of 250 ms of that rate | Built. The default of 12,000 shares for each auditor moves 175 million rows in 28 minutes at 60 auditors. |

One setting, two ledger times and one position came. The ledger ends the pacing 5 s after the last payment.

## Measurements

[On 21 machines](where-the-time-goes.md), at 20,000 payments a second and the default rate, the p99 was 635 ms against 364, and the p50 294 against 281. That refresh moved
121,363 rows in 11.1 s. The history was under a minute old, so I infer that its rows still had flows, which count as 9 shares each: the rate allows 126,700 such rows.
No lower rate was tried there, and no history without flows.

One run of 12 s for each row, on 32 cores that all 112 processes shared, with 1.4 million rows and an emulated 30 ms. The host withheld up to 60% of the
processors' time, most of all in the runs without a refresh, so **the latencies do not compare**. The runs show that the rate follows the setting until the machine is full.

| payments a second | move rate; its rows a second | rows a second | p50, p99, ms | CPU, stolen, s |
| --- | --- | --- | --- | --- |
| 10,000 | no refresh, twice | | 1,128, 2,222; 1,308, 7,696 | 222, 151; 229, 178 |
| 10,000 | 1,500; 12,900 | 8,200 | 768, 1,457 | 263, 79 |
| 10,000 | 3,000; 25,700 | 22,500 | 494, 1,076 | 337, 21 |
| 10,000 | 6,000; 51,400 | 29,900 | 580, 1,469 | 350, 26 |
| 10,000 | 12,000; 102,900 | 38,700 | 586, 1,586 | 359, 41 |
| 2,000 | no refresh | | 692, 952 | 142, 236 |
| 2,000 | 3,000; by the row count, 3 full jobs started before the payments | 29,600 | 846, 1,368 | 220, 248 |
| 2,000 | 6,000 | 26,500 | 724, 1,291 | 264, 213 |
| 2,000 | 12,000 | 19,700 | 617, 1,094 | 226, 214 |

The same host refreshed without payments under fixed windows. Its stolen time again hides any difference, so the window is unchanged.

| jobs × shares for each auditor | rows a second | CPU for a row, µs | stolen, s |
| --- | --- | --- | --- |
| adaptive × 10,240 | 61,700 | 230 | 164 |
| 6 × 10,240 | 63,500 | 196 | 181 |
| 8 × 5,120 | 86,100 | 190 | 69 |
| 12 × 2,560 | 64,800 | 243 | 240 |

## The CPU of a row

A profile showed no function above 2% except the kernel's zeroing of new pages, at 15%. Two changes were measured on a busy machine, by the auditors' CPU time
in two consecutive refreshes of a small history after a start. The three builds alternated 3 times. The figures are µs for a row.

| build | auditors, first refresh | second | job threads in user mode, first | second | an auditor's memory, MB |
| --- | --- | --- | --- | --- | --- |
| before | 297, 260, 294 | 202, 154, 194 | 79, 64, 72 | 83, 78, 87 | 205 to 231 |
| one compute thread for a pinned auditor | 196, 206, 250 | 149, 136, 157 | 69, 72, 80 | 71, 80, 86 | 157 to 162 |
| and a sorting network, block copies and block erasure | 184, 186, 145 | 135, 132, 151 | 62, 65, 73 | 66, 72, 78 | 155 to 158 |

The first change helps only a local cluster, whose auditors had 4 threads and heaps on one processor. The second saves about 7 µs anywhere. I had blamed the bytes
for the main threads' time, but encryption was under 1% of the profile; scheduling and blocks were most of it.
