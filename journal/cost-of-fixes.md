# Cost of the fixes after release 0.2.0

The latest measurement is [at 0fe777d6](#at-0fe777d6). The first one follows.

Commit 1e45bee (before) against 767555c (after), at 20,000 payments a second on one machine.
A [second measurement](#second-measurement-663a94b3) covers the later fixes up to 663a94b3, which did not show the slow start.

- **The p50 to the verdict rose from 82 to 106 ms** (medians of 3 runs), and it rose in every pair of runs. The mean of the
  `audit` stage rose from 23 to 48 ms.
- **A new cluster starts more slowly.** Its first 5 s of load had a p99 of 1,877 to 2,560 ms, against 110 to 907 ms before.
  The likely cause, which no run has isolated, is that ledger nodes [admit no submission until they know the time](bugs/0.3.0/time-after-stall.md).
- The median p99 rose from 190 to 217 ms, and CPU per payment from 883 to 944 µs (7%). Both medians lie inside the range
  of 1e45bee, so three runs do not establish these differences. Both figures rose in the two pairs with little vCPU wait, and
  fell in the first pair.

No fix was measured alone.

## Method

All processes shared 32 AMD EPYC vCPUs without AVX-512 IFMA, 128 GiB and one ext4 disk. The virtual machine ran nothing else,
but its host was shared: *vCPU wait* is the share of the time that the vCPUs waited for the host, from `up` to `down`.
The commits alternated. Each run had a new default cluster of 60 auditors, 12 ledger nodes and 40 gateways.

```sh
cargo build --release -p curlew     # once for each commit
export PATH=$PWD/target/release:$PATH
d=$(mktemp -d)
curlew cluster up --cluster $d/net
curlew bench --cluster $d/net --rate 20000 --duration 5     # warm-up
curlew bench --cluster $d/net --rate 20000 --duration 40 --timeline
curlew cluster down --cluster $d/net
rm -rf $d
```

## Runs of 40 s

Rows are in the order of execution. In each run all 800,000 payments got their verdicts. *Timed out* is `missing_verdicts`
plus `unsent`.

| pair | commit | p50, ms | p99, ms | maximum, ms | listed p99, ms | CPU per payment, µs | wrong | refused | timed out | vCPU wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1e45bee | 104.5 | 319.7 | 577 | 439 | 1,006 | 0 | 0 | 0 | 5.3% |
| 1 | 767555c | 119.9 | 300.8 | 439 | 312 | 979 | 0 | 0 | 0 | 3.9% |
| 2 | 1e45bee | 81.8 | 190.0 | 350 | 259 | 883 | 0 | 0 | 0 | 0.6% |
| 2 | 767555c | 106.2 | 216.6 | 329 | 225 | 944 | 0 | 0 | 0 | 0.4% |
| 3 | 1e45bee | 79.7 | 136.7 | 227 | 189 | 866 | 0 | 0 | 0 | 0.2% |
| 3 | 767555c | 104.5 | 216.3 | 321 | 221 | 933 | 0 | 0 | 0 | 0.2% |

| median CPU per payment, µs | auditors | ledger nodes | gateways | generator |
| --- | --- | --- | --- | --- |
| 1e45bee | 211 | 312 | 335 | 25 |
| 767555c | 213 | 336 | 363 | 32 |

## Warm-ups of 5 s

Each began as soon as `cluster up` returned. None had a wrong verdict, or a refused or timed-out payment.

| pair | commit | p50, ms | p99, ms | CPU per payment, µs |
| --- | --- | --- | --- | --- |
| 1 | 1e45bee | 227.2 | 906.8 | 1,169 |
| 1 | 767555c | 323.6 | 2,490.4 | 767 |
| 2 | 1e45bee | 77.9 | 110.7 | 832 |
| 2 | 767555c | 256.6 | 2,560.0 | 727 |
| 3 | 1e45bee | 77.1 | 110.3 | 822 |
| 3 | 767555c | 129.2 | 1,877.0 | 756 |

## Second measurement: 663a94b3

Commit 1e45bee, measured again, against 663a94b3, by the same method on a new virtual machine of the same specification.
No fix was measured alone.

- **The median p50 rose from 83 to 105 ms**, the p99 from 156 to 194 ms, and CPU per payment from 903 to 950 µs (5%).
  The mean of the `audit` stage rose from 23 to 46 ms.
- All four figures rose in the two pairs with little vCPU wait. They fell in the first pair, where 1e45bee had twice the vCPU
  wait of 663a94b3. All four medians lie inside the range of 1e45bee, so these three runs alone do not establish the differences.
- **The first 5 s of load had a p99 of 157 to 179 ms**, against 109, 116 and 2,388 ms for 1e45bee. The slow start of 767555c
  did not recur in 663a94b3. `cluster up` was not timed separately.

### Runs of 40 s

Rows are in the order of execution. In each run all 800,000 payments got their verdicts.

| pair | commit | p50, ms | p99, ms | maximum, ms | listed p99, ms | `audit` mean, ms | CPU per payment, µs | wrong | refused | timed out | vCPU wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1e45bee | 160.1 | 577.5 | 884 | 795 | 79.6 | 1,178 | 0 | 0 | 0 | 4.1% |
| 1 | 663a94b3 | 146.8 | 468.2 | 643 | 492 | 77.3 | 1,068 | 0 | 0 | 0 | 2.0% |
| 2 | 1e45bee | 82.5 | 156.0 | 219 | 207 | 22.8 | 903 | 0 | 0 | 0 | 0.2% |
| 2 | 663a94b3 | 104.7 | 187.4 | 252 | 191 | 46.0 | 950 | 0 | 0 | 0 | 0.1% |
| 3 | 1e45bee | 76.7 | 123.5 | 198 | 181 | 19.5 | 825 | 0 | 0 | 0 | 0.2% |
| 3 | 663a94b3 | 103.2 | 193.8 | 273 | 200 | 44.6 | 919 | 0 | 0 | 0 | 0.1% |

| median CPU per payment, µs | auditors | ledger nodes | gateways | generator |
| --- | --- | --- | --- | --- |
| 1e45bee | 216 | 319 | 343 | 25 |
| 663a94b3 | 213 | 341 | 365 | 31 |

### Warm-ups of 5 s

Each began as soon as `cluster up` returned. None had a wrong verdict, or a refused or timed-out payment.

| pair | commit | p50, ms | p99, ms | CPU per payment, µs |
| --- | --- | --- | --- | --- |
| 1 | 1e45bee | 1,063.9 | 2,388.0 | 1,413 |
| 1 | 663a94b3 | 119.3 | 179.1 | 995 |
| 2 | 1e45bee | 81.7 | 115.9 | 876 |
| 2 | 663a94b3 | 101.6 | 167.2 | 918 |
| 3 | 1e45bee | 73.7 | 109.3 | 772 |
| 3 | 663a94b3 | 98.1 | 157.4 | 853 |

## At 6266e52f

The same method, on another machine with 32 cores. Every run gave all 800,000 verdicts. The first run of 1e45bee waited for its virtual CPUs 7.5% of the time, and the others under 1%.

| 3 alternating runs | 1e45bee | 6266e52f |
| --- | --- | --- |
| verdict p50, ms | 112.4, 78.1, 77.6 | 108.6, 104.6, 104.8 |
| verdict p99, ms | 664.6, 131.6, 119.0 | 341.5, 212.6, 211.2 |
| CPU per payment, µs | 1,016, 851, 855 | 968, 955, 958 |

## At 8d3fddd8

The same method, on another machine with 32 cores. Every run gave all 800,000 verdicts, and none was wrong. In both commits the p50 of acceptance was within 0.1 ms of that of the verdict.

| 3 alternating runs | 1e45bee | 8d3fddd8 |
| --- | --- | --- |
| verdict p50, ms | 85.1, 79.5, 79.8 | 104.8, 107.3, 110.3 |
| verdict p99, ms | 285.2, 140.0, 138.0 | 194.2, 197.6, 286.5 |
| CPU per payment, µs | 916, 863, 866 | 930, 945, 963 |
| vCPU wait, s | 28.8, 3.6, 4.0 | 3.5, 5.1, 11.3 |

## At 0fe777d6

The same [method](#method) with 5 runs of each commit, on another virtual machine with 32 AMD EPYC vCPUs. Every run gave all 800,000 verdicts.
No verdict was wrong, and no payment was refused or timed out, in the warm-ups either. No fix was measured alone.

| median (range) of 5 runs | 1e45bee | 0fe777d6 |
| --- | --- | --- |
| verdict p50, ms | 78.3 (76.9 to 86.9) | 105.7 (104.1 to 111.0) |
| verdict p99, ms | 140.7 (117.0 to 237.4) | 212.2 (188.7 to 240.6) |
| `audit` mean, ms | 20.8 (19.6 to 29.0) | 46.4 (44.5 to 51.4) |
| CPU per payment, µs | 855 (840 to 941) | 945 (924 to 981) |
| verdict p99 of the warm-up, ms | 109.6 (104.9 to 1,331.2) | 170.2 (159.0 to 173.1) |

- **The p50 rose by 27 ms (35%)**, and the mean of the `audit` stage by 26 ms. The ranges of the two commits do not overlap.
- CPU per payment rose in every pair, and its median by 10%. The ranges overlap.
- The p99 rose in four pairs and fell in the first, where 1e45bee had the most vCPU wait. Its median lies inside the range
  of 1e45bee, so these runs alone do not establish that difference.

| pair | commit | p50, ms | p99, ms | maximum, ms | listed p99, ms | `audit` mean, ms | CPU per payment, µs | warm-up p99, ms | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1e45bee | 86.9 | 237.4 | 360 | 312 | 29.0 | 941 | 1,331.2 | 17.1 |
| 1 | 0fe777d6 | 106.3 | 201.9 | 301 | 206 | 46.6 | 945 | 170.2 | 2.4 |
| 2 | 1e45bee | 79.1 | 125.3 | 168 | 180 | 20.8 | 864 | 109.6 | 3.3 |
| 2 | 0fe777d6 | 105.7 | 223.7 | 338 | 228 | 46.2 | 948 | 173.1 | 2.3 |
| 3 | 1e45bee | 78.2 | 140.7 | 290 | 189 | 20.8 | 852 | 107.8 | 1.2 |
| 3 | 0fe777d6 | 104.1 | 188.7 | 264 | 189 | 44.5 | 924 | 159.0 | 0.9 |
| 4 | 1e45bee | 76.9 | 117.0 | 167 | 173 | 19.6 | 840 | 104.9 | 0.6 |
| 4 | 0fe777d6 | 111.0 | 240.6 | 395 | 249 | 51.4 | 981 | 171.4 | 3.6 |
| 5 | 1e45bee | 78.3 | 142.3 | 234 | 193 | 20.5 | 855 | 114.3 | 0.9 |
| 5 | 0fe777d6 | 105.5 | 212.2 | 430 | 217 | 46.4 | 945 | 164.4 | 1.1 |
