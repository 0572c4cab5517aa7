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

## An idle refresh against release 0.3.0

[On 21 machines](where-the-time-goes.md#commit-510d02e2), an idle refresh moved 540,000 rows at only 34,500 a second. **I found no regression: on a quiet machine, this release moves 1.5 to 1.6 times the rows of 05534e60.
The goal of twice is missed. Those of 60% of the CPU and of the bytes are met.**

`benchmarks/reshare.sh EXECUTABLE 1400000 refresh:30:0 refresh:30:0` ran on 32 AMD EPYC cores, alternating between 05534e60 and 5a20d380. Both builds had 16 codegen units and no link-time optimization.
The script had used the default keys of `bench`, which are 2 in 0.3.0; it now asks for 12. Each cell has the two refreshes of a run.

| run | build | rows a second | CPU for a row, µs | bytes for a row | stolen, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 95,232, 86,473 | 272, 284 | 9,598, 8,590 | 0, 1 |
| 1 | now | 146,843, 141,945 | 136, 138 | 5,202, 4,636 | 0, 0 |
| 2 | 0.3.0 | 34,670, 34,257 | 541, 524 | 9,728, 8,529 | 729, 700 |
| 2 | now | 79,881, 64,570 | 194, 220 | 5,204, 4,646 | 184, 282 |
| 3 | 0.3.0 | 40,090, 38,707 | 473, 465 | 9,689, 8,526 | 542, 501 |
| 3 | now | 65,165, 71,641 | 218, 204 | 5,209, 4,645 | 254, 194 |

In runs 2 and 3 the host withheld 30 to 57% of the processors' time, so only run 1 gives a ratio: 49 to 50% of the CPU, and 54% of the bytes.

| suspect | finding |
| --- | --- |
| the pacing | By reading, it ends 5 s after the last ordered payment. The rates above exceed its 102,900 rows a second. |
| flows | Directly after run 1, the current build refreshed 300,000 rows that no checkpoint had covered, at 20,000 a second; one run, without its stolen time. Such a row counts as 9 shares, so a job has a ninth of the rows. The history on the 21 machines was under a minute old, so I infer that this was the cause there. Only the rows since the last checkpoints have flows. |
| the window | Not separated. It starts at 2 jobs and grows by at most one for each finished job, and this history has only 16 full jobs. Run 1 kept 20 of the 32 cores busy, against 25 to 26 for 0.3.0. All 32 would give 235,000 rows a second at this CPU; a longer history would show whether the window gets there. |
