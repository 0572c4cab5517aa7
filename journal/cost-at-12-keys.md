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

## Commit 7f7a66bf

The same comparison of plain release builds, on another machine of that kind. No verdict was wrong or missing, and no payment was refused. The new build's idle load waited 35 s,
for [its slower tick](idle-cost.md#a-slower-tick-on-an-idle-ledger), and the baseline's 5 s.

| commit | idle cores | 580/s | 580/s, cores | 20,000/s | CPU, µs | KB | 20,000/s at 30 ms | CPU, µs | 400/s at 30 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 05534e60 | 2.02 | 85 / 112 (2) | 9.8 | 1,073 / 4,317 (35) | 1,459 | 52.6 | 1,036 / 1,819 (1) | 1,502 | 297 / 329 (0) |
| 7f7a66bf | 0.37 | 48 / 76 (0) | 6.2 | 106 / 247 (11) | 1,005 | 34.7 | 261 / 321 (0) | 954 | 203 / 234 (0) |
| 05534e60 | 1.57 | 82 / 110 (0) | 8.6 | 439 / 982 (4) | 1,406 | 53.9 | 1,297 / 4,051 (24) | 1,599 | 299 / 332 (1) |
| 7f7a66bf | 0.35 | 48 / 76 (0) | 6.2 | 108 / 166 (6) | 1,013 | 34.8 | 275 / 332 (1) | 1,045 | 205 / 237 (0) |
| 05534e60 | 1.80 | 84 / 111 (1) | 9.5 | 641 / 1,882 (13) | 1,438 | 54.1 | 1,097 / 2,111 (2) | 1,529 | 299 / 335 (0) |
| 7f7a66bf | 0.35 | 46 / 74 (0) | 5.8 | 99 / 157 (5) | 952 | 34.7 | 265 / 327 (1) | 994 | 203 / 233 (0) |

The median CPU is 70% of the baseline's without distance and 65% at 30 ms. **Half the CPU and a p99 of 250 ms at 30 ms are both missed.** Bytes are under 35 KB again.
In the two pairs with similar stolen time at 30 ms, the p99 is 0.15 and 0.18 of the baseline's, which saturates this machine. At 400/s it is 0.70.

## Against the first working version

Commit 6139ea6 against 1763ee8a, in alternation. Later commits changed only the marks of screening keys and tests. Both builds had 16 codegen units and no link-time optimization.
Each run had a new cluster with 400,000 listed keys, and no distance, which 6139ea6 cannot emulate. After a warm-up of 3 s at 5,000/s, it ran
`curlew bench --screening-keys 12 --timeout 20` for 4 s at 5,000/s and for 10 s at 20,000/s. No verdict was wrong.

| commit | 5,000/s | CPU, µs | KB | 20,000/s | audited a second | missing; refused, of 200,000 | CPU, µs | KB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6139ea6 | 1,696 / 3,287 (37) | 6,704 | 95.8 | 20,283 / 32,915 (282) | 2,055 | 111,523; 3,131 | 11,615 | 321.3 |
| 1763ee8a | 99 / 178 (21) | 3,324 | 48.4 | 842 / 2,605 (69) | 18,426 | 0; 0 | 1,198 | 36.7 |
| 6139ea6 | 1,577 / 3,244 (31) | 6,447 | 96.6 | 18,121 / 26,116 (165) | 3,734 | 66,931; 3,880 | 6,694 | 222.1 |
| 1763ee8a | 82 / 158 (9) | 3,102 | 55.2 | 535 / 1,066 (59) | 19,327 | 0; 0 | 1,162 | 37.2 |
| 6139ea6 | 1,584 / 3,123 (43) | 6,334 | 95.5 | 20,054 / 28,901 (240) | 2,761 | 91,144; 6,537 | 8,608 | 284.2 |
| 1763ee8a | 108 / 209 (24) | 3,310 | 55.5 | 630 / 1,167 (77) | 19,304 | 0; 0 | 1,137 | 37.3 |

This host withheld about a fifth of the CPU time that either build asked for, so the latencies are not those of a quiet machine. The first version saturates it even at 5,000/s, with 3,354 to 3,466 audited a second.
The new one audits at least 5.3 times that at 20,000/s, and takes half of the CPU for a payment at 5,000/s. The first version's costs at 20,000/s are those of an overload.

After each run of 1763ee8a, `benchmarks/commands.sh` timed the commands on a new cluster, with 88, 62 and 72 s stolen. Times are in seconds.

| command | one item | large input |
| --- | --- | --- |
| `cluster up` | | 4.90, 4.90, 4.93 |
| `policy set`, 400,000 keys | | 6.85, 6.64, 7.02 |
| `check`, 300,000 rows | 0.47, 0.11, 0.16 | 7.56, 7.58, 11.34 |
| `submit --wait`, those rows | 0.21, 0.18, 0.19 | 13.89, 12.88, 13.27 |
| `verdicts`, those rows | 0.14, 0.14, 0.14 | 1.57, 1.71, 1.65 |
| `certificate`, 1,000 | 0.15, 0.15, 0.15 | 9.41, 9.15, 9.65 |
| `verify`, 1,000 | 0.02, 0.02, 0.02 | 0.41, 0.43, 0.42 |

The 1,000 certificates took longer than [the 5.1 s on a smaller network](compliance-queries.md#times-of-queries-and-advices). I did not look for the cause.
