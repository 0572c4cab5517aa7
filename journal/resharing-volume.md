# The CPU of a moved row, and a replacement checked on disk

This continues [resharing-pace.md](resharing-pace.md). Against 05534e60, a refresh was to reach twice the rate with 60% of the CPU and bytes.
**The CPU is at 40 to 48% and the bytes are at 55%. The rate is at 1.5 to 1.95 times, so it is still missed.**

## Against 05534e60

`benchmarks/reshare.sh EXECUTABLE 1600000 refresh:30:0` on an idle machine of 32 AMD EPYC cores, with 60 auditors and 40 members. The runs alternate.
Both builds had 16 codegen units and no link-time optimization. The old one accepted 1,515,998 of the payments.

| | 05534e60 | 8eb5fd4b |
| --- | --- | --- |
| rows a second | 70,195, 64,643, 74,650 | 117,638, 136,694, 137,481 |
| CPU for a row, µs | 336, 340, 311 | 135, 131, 135 |
| bytes for a row | 9,567, 9,541, 9,656 | 5,298, 5,206, 5,310 |
| stolen time, s | 35, 23, 22 | 1, 1, 2 |

The medians give 1.95 times and 40%, but only the old build lost time to the host. Its [earlier runs with 1 and 7 s stolen](resharing-sums.md#measurements) had 93,800 rows a second
and 283 µs, which give 1.46 times and 48%. Release 0.3.0 with full optimization had 115,000 and 170 µs, and I did not compare two such builds.
The new build keeps 16 to 19 cores busy. Most of its gain since the 71% predates the changes below: earlier runs already had 136 to 138 µs, on 1.4 million rows.

## Local changes

The profile is flat. Of 121 µs on a busy Xeon, the job threads had 61, copies 10 and SHA-256 10; no other function had 5.
The figures are µs for a row from `perf record` of the job and compute threads, in the second refresh of 450,000 rows at 60 auditors and 6 members.
The builds alternated at a load average of 110 to 124, with 1 to 4 s stolen. One build has all three changes, and each row counts the functions that its change touches.

| change | before | after | in a loop, with full optimization |
| --- | --- | --- | --- |
| An input of one block goes straight to the compression function. A row takes 95 such hashes. | 11.8, 10.9, 10.8 | 8.4, 9.0, 9.3 | 83 to 55 ns |
| The firms of 8 rows are ranked in vector lanes. | 6.6, 6.1, 5.2 | 4.5, 5.0, 5.2 | 222 to 119 ns, on a busy core |
| Seeds expand with the VAES code of `expand_key`, in place of AWS-LC. | 5.1, 5.0, 4.3 | 2.1, 2.1, 1.9 | 46 ns for 30 words; `expand_key` itself went from 63 to 71 ns |
| their other functions, as a control | 47.8, 42.2, 39.3 | 39.5, 42.9, 44.1 | |

Together they save about 6 µs, or 5%, which is below the noise of a whole run. The ranking's gain is the least certain.

| not built | reason |
| --- | --- |
| SHA-256 in 16 lanes of AVX-512 | 25 ns against 55 saves about 2 µs a row, for a second implementation of the hash. |
| The 42 products of a row's sums with IFMA | 197 ns against 192: the scattered additions remain. |
| One selection of the AES backend for a chunk's key tree | A row takes 134 ns without link-time optimization and 68 with it, so half of that cost is the profiled build's. |
| Fewer copies of a dealing | I estimate 0.5 to 1 µs for each of four. |

## A replacement checked on disk

`benchmarks/replace.sh` ran once, on 10 firms of one auditor and 4 members, at an emulated 30 ms, with the data in memory. Other work kept the 32 Xeon cores at a load average of 100 to 125,
and 20 s were stolen in 9 minutes. The shared machine allowed a fill at 2,000 payments a second, which took 25 minutes. Under a load average of 230, 83,568 of its 3 million payments
had no verdict within 60 s; none had a wrong one. [The manual](../docs/operations/history.md#a-measured-replacement) has the times.

| claim | check | result |
| --- | --- | --- |
| 7 holders afterwards | `vault_checksum` decrypts every vault, and counts the shares of each position and generation. `holders` gives the ledger's count. | 2,924,205 rows with 7 in both, and no old or staged share, after each of the three campaigns |
| no record changed | It tests that each row's 7 shares lie on a cubic, and hashes a linear combination of every reconstructed record. | one checksum at all four times |
| never under 4 | `holders` every 1.7 s, which counts a killed auditor as lost. The disks were not read during a campaign. | never under 6 in 111 samples |
| a right re-audit | A new list names the debtors of 200 known payments. It runs on the oldest, the middle and the newest 99,619 positions. | 298,857 verdicts; exactly those 200 fail; none `unverified` or `unauthenticated` |
| the remaining time | `status` at the same times | From 25% on, elapsed plus remaining time is within 24% of the real total. It is too long at first, while the window grows. |

The killed holder stayed down until the replacement had ended, and the rate did not fall. No payments ran beside it, and 175 million rows were not tried.
