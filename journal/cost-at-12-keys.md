# Latency and cost at 12 keys

Commit 05534e60 (0.3.0) against 1ec0b8c4, which has the fixes, the shorter proof, paced merges, late members and the archiver's reuse of checks. Their own gains are in their files.

```sh
cargo build --release -p curlew
benchmarks/measure.sh target/release/curlew 0:8:0 20000:20:0 400:8:30 20000:15:30
```

The machine had 32 AMD EPYC vCPUs without AVX-512 IFMA, and ran nothing else, but its host was shared. Rows are in the order of execution. No verdict was wrong or missing, and no
payment was refused. CPU includes the load generator. A latency is p50 / p99 in ms, with the stolen seconds in brackets.

| commit | idle cores | 20,000/s | CPU, µs | KB | 20,000/s at 30 ms | 400/s at 30 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 05534e60 | 1.83 | 959 / 1,867 (27) | 1,440 | 54.1 | 1,475 / 4,424 (23) | 299 / 332 (1) |
| 1ec0b8c4 | 1.38 | 357 / 785 (23) | 1,287 | 41.5 | 615 / 1,263 (6) | 298 / 331 (0) |
| 05534e60 | 1.56 | 542 / 1,493 (12) | 1,410 | 53.5 | 755 / 1,210 (0) | 297 / 329 (0) |
| 1ec0b8c4 | 1.27 | 163 / 355 (1) | 1,177 | 38.9 | 488 / 663 (0) | 298 / 330 (0) |
| 05534e60 | 1.54 | 417 / 1,070 (1) | 1,420 | 54.4 | 772 / 1,191 (2) | 298 / 337 (0) |
| 1ec0b8c4 | 1.26 | 173 / 920 (7) | 1,215 | 39.5 | 597 / 910 (2) | 300 / 339 (0) |

Both builds are near this machine's capacity at 20,000/s, so the lower latency mostly shows headroom, and the path is no shorter. The CPU figures understate the gain for
each payment, since the baseline's longer blocks spread the fixed work over more payments.

## With vote receipts and cheaper blocks

The same comparison for df79f6f9, on another machine of that kind, with `580:6:0` after the idle load. No verdict was wrong or missing, and no payment was refused.

| commit | idle cores | 580/s, cores | 20,000/s | CPU, µs | KB | 20,000/s at 30 ms | 400/s at 30 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 05534e60 | 1.75 | 9.1 | 794 / 1,845 (6) | 1,452 | 54.7 | 1,077 / 1,902 (2) | 297 / 328 (0) |
| df79f6f9 | 0.68 | 6.5 | 95 / 151 (2) | 974 | 34.5 | 286 / 366 (9) | 206 / 237 (0) |
| 05534e60 | 1.72 | 8.5 | 588 / 1,426 (4) | 1,460 | 55.0 | 801 / 1,431 (1) | 297 / 332 (0) |
| df79f6f9 | 0.74 | 6.7 | 108 / 195 (18) | 1,028 | 34.8 | 441 / 897 (57) | 214 / 257 (7) |
| 05534e60 | 1.79 | 9.6 | 620 / 1,444 (22) | 1,453 | 53.9 | 891 / 1,633 (1) | 297 / 328 (0) |
| df79f6f9 | 0.67 | 6.3 | 93 / 142 (0) | 942 | 34.5 | 275 / 344 (1) | 206 / 235 (0) |

The baseline saturates this machine at 20,000/s and the new build does not, so much of the gain in latency there is headroom. The column for 400/s shows the shorter path alone.
Bytes fell by more than the proof shrank, probably because substitutes get few shares without saturation.

## Commit 6daefc9e

The same comparison, on another machine of that kind. No verdict was wrong or missing, and no payment was refused.

| commit | idle cores | 580/s, cores | 20,000/s | CPU, µs | KB | 20,000/s at 30 ms | 400/s at 30 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 05534e60 | 1.87 | 9.8 | 3,295 / 7,528 (84) | 1,391 | 50.1 | 2,888 / 7,029 (61) | 310 / 357 (5) |
| 6daefc9e | 0.57 | 6.2 | 106 / 159 (3) | 975 | 36.2 | 275 / 341 (1) | 203 / 235 (0) |
| 05534e60 | 1.64 | 9.1 | 721 / 2,576 (39) | 1,423 | 53.5 | 1,095 / 2,171 (5) | 298 / 332 (1) |
| 6daefc9e | 0.55 | 6.2 | 103 / 167 (4) | 955 | 36.3 | 275 / 339 (1) | 204 / 235 (0) |
| 05534e60 | 1.60 | 8.7 | 544 / 1,535 (5) | 1,432 | 53.7 | 869 / 1,473 (1) | 297 / 330 (0) |
| 6daefc9e | 0.52 | 6.0 | 96 / 144 (0) | 904 | 36.3 | 267 / 334 (0) | 202 / 231 (0) |

Only the last pair has similar stolen time. The median CPU without distance is 67% of the baseline's, **as it was for df79f6f9**: the small gains of
[the gateways](gateway-profile.md), [the ledger nodes](ledger-cost.md) and [all roles](shared-costs.md) do not show in that ratio. At 30 ms the median is 1,012 µs against 1,511, also 67%.
All three profiles are flat, so half needs fewer messages for each block, not faster code.

**Bytes rose from 34.5 to 36.3 KB, above the target of 35.** The likely cause is [the answer key for each batch](latency-tail.md); it was not measured alone.
