# What separates the network from 100,000 payments a second

## Problem

After the first work on speed, 20,000/s had a p99 of 612 ms over 5 minutes, and of 2.5 and 5.9 s on hosts
that withheld processor time. Capacity was 46,000/s at 526 to 620 µs. [docs/performance.md](../docs/operations/performance.md)
has the current figures; this entry has the comparison and what remains.

## Wrong guesses

- **Checkpoints break the p99.** On an undisturbed host the old ones did not: 366 to 385 ms over 78 s
  ([exposure-cost.md](exposure-cost.md)). On a host that took 5 to 13%, the same build had 629 ms over 100 s. The
  network needed 21 of 32 cores, so it had no slack for both.
- **Capacity was limited by CPU.** With 240 idle cores on 34 machines it was no higher. The limit was the
  busiest gateway's window ([gateway-cost.md](gateway-cost.md)).
- **A shorter proof would give most of the gain.** It gave about 75 µs without AVX-512
  ([proof-size.md](proof-size.md)), of about 290.

## Before and after

The machines differ between the columns, so only the comparison with `baseline` is an alternating one.
Each change's own gain is in [auditor-cost.md](auditor-cost.md), [gateway-cost.md](gateway-cost.md),
[proof-size.md](proof-size.md), [disk-writes.md](disk-writes.md), [exposure-cost.md](exposure-cost.md),
[resharing-cost.md](resharing-cost.md) and [scale.md](scale.md).

| figure | `ac03124` | `1e9df7d` |
| --- | --- | --- |
| p99 at 20,000/s | 374 to 380 ms over 15 s | 316 ms over 300 s |
| CPU for each payment at 20,000/s | 1,091 µs | 785 µs |
| rate over 10 to 15 s, and its CPU | 45,000/s, 624 µs | 80,000/s, 332 µs |
| wire and disk for each payment at 20,000/s | 30.3 and 10.9 KB | 24.8 and 8.4 KB |

| alternating runs of 30 s at 20,000/s | p99 of `baseline`, ms | p99 of the new build, ms |
| --- | --- | --- |
| `1e9df7d` | 7,897; 4,004; 2,947 | 265; 252; 257 |
| `520dbf2` | 15,753; 9,208; 4,321 | 281; 272; 264 |

The rows of 20,000/s for 30 s and of 40,000 to 55,000/s in the docs are from `520dbf2`, and the other rows of
one machine from `1e9df7d`. Only refactoring lies between them. The rows with a round trip of 32 ms are from
`bd605a9`, and the other rows of separate machines predate the gateway's last tuning.

## The limit

At 80,000/s the processes take 26 of the 32 vCPUs, and offering more does not raise that. 100,000/s
therefore allows about 265 µs for everything. The cost is 330 µs, and 350 to 385 µs with checkpoints. The proof alone is
98 µs in a loop on this machine, and its 16.9 KB are each encrypted, copied and decrypted. The profiles
of the rest are flat. No option in proof-size.md reaches 14 KB, so 20 KB on the wire is out of this proof's reach.

From 50,000/s on, runs with checkpoints have a much longer tail than runs without: 1.9 s at 55,000/s against
0.8 s at 60,000/s. A checkpoint's scans cost about 20 µs for each payment and are paced over at most 10 s, so
at 55,000/s they ask for 3 more cores during that time. I take that for the cause, and did not profile those
seconds. Two ideas are untried: folding a row while it is still in memory, and pacing the scans over the whole
interval when the processors are scarce.

20 million transactions took 70 GB right after a fill at 70,000/s, against 38 GB after one at 38,000/s. The
flows of two checkpoints, which now stay in whole intake files, explain up to 25 GB by arithmetic. I did not
measure the size again after they were dropped.

## Published figures at 2 keys

These are medians of 3 runs of commit d83694d with a checkpoint every 30 s, on one machine without AVX-512 IFMA, alternating with
release 0.1.0, whose medians are in brackets. Each run takes the rows in order on a new cluster, without a warm-up. The vCPUs
waited for the host for at most 1.3% of the time, except for 5% in one run of 0.1.0.

| offered load | audited a second | p50, ms | p99, ms | CPU per payment, µs | wire per payment, KB |
| --- | --- | --- | --- | --- | --- |
| `submit --wait --rate 20000`, 30 s | | 67 (165) | 117 (262) | | |
| 20,000/s for 15 s | 19,921 (19,764) | 82 (176) | 137 (272) | 918 (808) | 25.4 (25.3) |
| 60,000/s for 10 s | 54,142 (57,167) | 690 (567) | 3,047 (842) | 497 (384) | 25.8 (21.4) |

One machine has less capacity than with 0.1.0. At 60,000/s the p99 ranged from 1,698 to 7,709 ms (796 to 2,619), and the ledger
nodes took 131 µs of each payment's CPU (51).

![Latency against load: p99 is 70 ms at 100/s, 128 ms at 20,000/s and 477 ms at 80,000/s](latency/latency.svg)

Each point of [the data](latency/latency.csv) is 10 s on a fresh cluster of commit 9b0ba66, before its first checkpoint. That machine was faster than
the table's, and had under 1% stolen time. With `curlew`, `jq` and `gnuplot` installed:

```sh
cd journal/latency && ./measure.sh > latency.csv && gnuplot plot.gnuplot
```

[The proof](../docs/internals/proof.md#cost) has its own costs. After 1 million payments and a day close, all data directories together took 3.6 GiB.
With release 0.1.0, all nodes together wrote 170 MB/s at 20,000/s and 570 MB/s at 80,000/s.
100 payments a second took about 5.6 cores. At 20,000/s and a round trip of 100 ms, the first seconds of a new cluster had a p99 of up to 5 s.
