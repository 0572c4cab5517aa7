# Seeded shares, and one check for a job

This continues [resharing-cost.md](resharing-cost.md). At 12 keys a moved row sent 9.8 KB for a record of 224 bytes. The target was twice the rate at an
emulated 30 ms, with 60% of the bytes and CPU. **The bytes are at 57%. The CPU is at 71% and the rate at 1.28 times, so both are missed.**

## Roofline

For a row of 14 elements and a mask, on its first move. The figures are computed.

| bytes | before | now | floor of a full resharing |
| --- | --- | --- | --- |
| dealt vectors | 28 × 240 = 6,720 | 16 × 240 = 3,840 | 16 × 214 = 3,420 in 61-bit words |
| check values | 98 × 18 = 1,760 | 145 for the sums | 145 |
| descriptions, fingerprints, old masks, headers | 1,300 | 1,300 | about 700 |
| in all | 9,800 | 5,300 | 4,300 |

Four seats cannot take their shares from seeds, and each needs a term from 4 dealers to stay private against 3. I found no scheme under 16 vectors without keys
for subsets of a committee, which differs for every row. At 1 Gbit/s for each of 60 auditors, 5.3 KB allow 1.4 million rows a second.

## Options

| option | verdict |
| --- | --- |
| Seeds for new seats 1 to 3 | Built: 2.9 KB less. Alone it leaves 6.9 KB. |
| 7 of a row's 14 values in full, and one hash for the others of each sender | 0.9 KB less, but it keeps the work for each row and needs a fallback too. |
| Check values of 61 bits | 0.8 KB less, for an error of 2^-61 in each row. |
| One random sum of all parity checks | Unsound: one liar cancels any error with its own term. |
| One sum for each pair of firms | Sound against 2 liars. Three could change every row that one of them deals, where today all three need a seat. |
| One sum for each triple of firms | Built: 1.6 KB less. A row adds to the 42 subsets of its own firms, and the triples are composed once. |
| Sums without a mask for each row | 0.5 KB less. A holder that silently lacks a row would reveal a function of a fourth share. |
| After failed sums, a new job | It would count as an attempt, and change blame and retries. The same job continues instead. |
| A fixed window of 12 jobs | Not built. The window grows only while jobs take at most 1.5 times as long as the fastest. |

One ledger step and one post came, and one timer: the pause of 60 s after a failed sum check, without which a silent liar costs 4 s in every job.

## Measurements

`benchmarks/reshare.sh` on an idle machine of 32 cores, 60 auditors and 40 members, 2.2 to 2.5 million rows, 30 ms. The builds had 16 codegen units and no link-time
optimization, which may be why the old one is slower here than the 115,000 rows a second and 170 µs of release 0.3.0. CPU is that of all 112 processes.
The runs alternate. Seeds, sums and the window were timed together; only the bytes above are separate.

| | before | after |
| --- | --- | --- |
| refresh, rows a second | 93,831, 79,112, 93,734 | 94,771, 120,396, 121,757 |
| CPU for a row, µs | 281, 302, 285 | 216, 203, 202 |
| bytes for a row | 9,652, 9,533, 9,532 | 5,496, 5,555, 5,302 |
| stolen time, s | 1, 36, 7 | 4, 2, 1 |
| beside 10,000 payments a second for 7 s: rows a second | 76,110, 79,276, 77,100 | 101,835, 99,355, 100,575 |
| the payments' p99 there, ms | 4,176, 3,076, 3,903 | 3,293, 2,206, 4,231 |
| their p99 without a refresh, ms | 1,470, 1,529, 1,222 | 1,038, 901, 899 |

The refresh keeps 20 to 27 of the 32 cores busy, so this machine cannot show what the window gains; that needs separate machines. Beside a refresh the p99 is 2 to 5 times as high,
on both sides. I do not know why the p99 without a refresh differs between the builds.

A profile of the new build, which includes the cluster's start, gave these µs for a row:

| threads | µs | largest parts, over all threads |
| --- | --- | --- |
| jobs and their pool | 122 | copies 18, zeroing of new pages 15, SHA-256 of positions and descriptions 16, ranking of firms 9, zeroizing 5 |
| the auditors' main threads | 70 | TLS and sockets |
| ledger nodes and gateways | 50 | blocks at their full pace, which cost the same at any rate |
| the emulation of distance | 24 | |

## Wrong guesses

- I expected the CPU to fall with the bytes. About a third of it is the fixed cost of blocks and the emulation.
- The build that was measured ranked a row's firms by counting over all ordered pairs, to avoid the sort's branches. In a loop of its own that took 236 ns
  against the sort's 264. Comparing each pair once takes 132 ns, and is now built; it is not in the figures above.
- The `aes` crate copies its round keys for every call, which dominated expansions of 240 bytes in an incremental build. `IndexedPrg` uses AWS-LC.
