# Status of release 0.4.0

The baseline is 05534e60, release 0.3.0. Every figure is for 12 keys a payment and 400,000 listed keys.

## Targets

Commit df79f6f9 against the baseline, in 3 alternating runs [on one machine](cost-at-12-keys.md#with-vote-receipts-and-cheaper-blocks) and
[on 21](where-the-time-goes.md#commit-df79f6f9), unless a row links to other runs. Admission by delay came later, and is in none of these figures.

| target | goal | baseline | now |
| --- | --- | --- | --- |
| p99 at 20,000/s and 30 ms, on separate machines whose worst lost 60% of its time | half; 250 ms on quiet hosts | 2,628 to 4,297 ms | 803 to 1,179 ms |
| the same on one machine, which the baseline saturates | | 1,431 to 1,902 ms | 344 and 366 ms; 897 with 57 s stolen |
| p50 at 400/s and 30 ms | 210 ms | 297 ms | 206, 206 and 214 ms |
| p50 at 400/s and 100 ms | 625 ms | | [639 ms](shorter-path.md#trace), one run of an earlier commit |
| p99 with slow, down and lying firms | 1.25 times | | [1.10 times](slow-firms.md) at 10,000/s after the onset, in one clean run of 3; 1.3 to 1.9 times on separate machines, without the liar |
| the worst second when 3 firms fail | 1 s | | [1.1 to 1.5 s](slow-firms.md) |
| CPU for a payment at 20,000/s, median | half | 1,453 µs | 974 µs, or 67% |
| bytes on all links, median | 35 KB | 54.7 KB | 34.5 KB |
| cores when idle; at 580/s | 0.3; 3.5 | 1.75; 9.1 | 0.68; 6.5 |
| p99 of admitted payments at 3 times the capacity | 1 s | | [1.3 to 2.1 s](overload.md) in the simulator, for a full uplink |
| 100,000/s | | | Not reached. At 50,000/s, the gateways on the slowest machine fell behind. |
| resharing: rate, CPU and bytes, against its parent commit | 2 times; 60%; 60% | | [1.28 times; 71%; 58%](resharing-sums.md) |
| the longest gap in a rolling upgrade | 5 s | a stop | 0.4 to 1.9 s with 8 firms at 50/s |

[What stands in the way](where-the-time-goes.md#what-stands-in-the-way): paused hosts decide the p99, the burst of each block's shares the p50 under load, and wake-ups and the work for each block the CPU.

## Open

| area | next steps |
| --- | --- |
| faults | [Nine known issues](../docs/known-issues.md). K7 still loses data after an equal block snapshot or with a read-only key directory. K1's missed key has a stated scope, but not in two tables. K4 now covers more names, as the price of ending K2. K10 has [a proposed fix](bugs/0.4.0/missing-stale-row.md). [One seed's failure](bugs/0.4.0/unreproduced-omission.md) and [the testers' leads](testers-0.4.0.md) have no test. |
| latency | The warm-up on separate machines had a p99 of 2.9 to 5.0 s, against the baseline's 1.9 to 3.5. Not measured: quiet separate hosts, 100 ms at 20,000/s, 30 minutes of load, the worst member. [Two syncs](shorter-path.md#votes-to-notarize-without-a-sync) can go once a test covers that. The archiver's replay and the checkpoints' scans are not paced. A slow auditor is unready for as long as it is slow. |
| cost | [Candidates](link-cost.md#not-kept): jemalloc, a longer poll interval, heartbeats. Gateways still verify votes, the archiver still replays, and the list is still scanned in each block. Admission by delay had no paper review, no tester and no run at a CPU limit; in one pair of runs at 400 Mbit/s, `submit` used 57% of the link against 67. The interfaces are not timed. |
| upgrades | Built and tested on 8 to 10 firms, but not on 112 nodes. [11 version checks](protocol-versions.md) fail no test when inverted, and about 30 replicated timeouts are outside the table. |
| volume | [What remains](long-history.md#remains), including the run with 175 million rows. A refresh raises the payments' p99 2.4 to 4.7 times on one machine. |
| voids | [Built](voids.md): `check`, voids, `exposure` and the Python client. Not built: returns, and ISO 20022 in the API. Their cost is not measured, and most of their defences were not removed to see a test fail. |
| evidence | Not started. |
| structure | Not done: `ReadView`, the gateway's import cycles, the manual's grouping and cut, this journal's index, the Debian package. |
| final check | [Some checks](testers-0.4.0.md#checks-that-curlew-history-lacked) are not in the repository. Histories were checked up to 400/s. [Five groups of tests](changed-tests-review-0.4.0.md) are weaker than before, after a review. K8's test needed a longer delay to keep failing. |

A change of the protocol redraws every simulated committee. Run `jobs`, `scenarios` and `seeds` after the last rebase. `checkpoint::slow_links` has thin margins.
