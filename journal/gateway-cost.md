# The cost of gateways, ledger nodes and the load generator

This continues [block-cost.md](block-cost.md). The goal was 100,000 payments a second on 32 vCPUs, at
300 µs each for all processes. The network stopped at 46,000 a second with a quarter of the processors
idle or stolen: gateways took 195 µs, ledger nodes 81 and the load generator 22.

Three setups appear below, all AMD EPYC virtual machines. A figure is one run unless it is a list.

| setup | machine | network and load |
| --- | --- | --- |
| full | 32 idle vCPUs without AVX-512; data in memory; no checkpoint | the default cluster, 10 s |
| small batches | 8 idle vCPUs with AVX-512 | the default cluster at 3,000 to 5,000/s with 200 or 300 ms blocks, which has the batch sizes of 20,000/s |
| large batches | the same | 7 firms, 14 auditors and 3 to 10 members at 16,000 to 26,000/s |

The proof and the auditor changed at the same time, so a change's own gain is its part of a profile, or
a comparison of two settings of one executable.

## Roofline

From profiles with call stacks, in µs.

| part | per payment, large batches | per block |
| --- | --- | --- |
| gateway: commit and prove | 40 to 50 | 500 for the challenge, at each of 40 gateways |
| gateway: encode, encrypt and send 17 KB | 17 | 55 sends of about 20 |
| gateway: HTTP, JSON, validation, tags | 6 | about 200 for each request |
| gateway: state machine and index | 7 | 1,000 to 1,800 for about 50 vote signatures |
| each of 12 ledger nodes | about 2 | 10,000 for an empty block, of which 2,000 are the beacon; 16 for each entry's signature |
| load generator | 11 | about 150 for each request |

At 100,000/s with 4 blocks a second that is about 75 + 24 + 11 µs for each payment, and 15 for the
blocks. The serial parts fit: the busiest gateway's sockets and state machine need about 20 µs for each of 25,000
payments a second, and a ledger node's state machine about 1.5 for each of 100,000.

## The limit was a window

The busiest member sends 23% of the load. Its window of 12,288 payments over 1.1 s from commitment to
acceptance is 11,000 a second, which is 46,000 for the network. Nothing in a CPU profile shows that.

| limit | before | after | why |
| --- | --- | --- | --- |
| gateway window | 12,288 | 32,768 | 25,000/s for 4 blocks of 300 ms |
| its growth in one round trip | up to 1.5 times | up to 2 times | it starts at 4,096 |
| admission | 16,384 | 49,152 | the window, and a queue that outlasts `Retry-After` |
| block | 2 MiB | 4 MiB | 100,000 records a second fill 2 MiB in under 300 ms, without any report |

The limits on an entry and on the mempool doubled with the block's, because a fault test states that a
block holds 4 of the largest entries. The batch size of 512 and the ledger's throttle of 65,536 were not
limits. The price is memory: the busiest gateway peaks near 1 GB at capacity.

With these and the other parts' changes up to then, the full setup audited 84,000 a second.

## Changes

| change | own effect |
| --- | --- |
| `thread_count = 1`: one thread for a gateway's sockets and state machine, woken at most every 2 ms under load. It is [not the default](#the-last-runs). | Full setup, 20,000/s: 212 against 247 to 261 µs. At 70,000/s: 132 against 144. Small batches: only 468 and 473 against 508 and 474. That thread was 57% busy with 25,000/s from one member, before requests above 32 KiB moved off it. |
| A write buffer before the index, and payments outside the memtable | A lookup and an insertion took 6.4 µs in the skip list. A lookup now takes 0.8 to 1.7 µs, and the insertion's 2 µs are on another thread. Small batches: 63 against 100 ms of CPU a second. |
| Jobs of up to 32 payments run on that thread; a hash function for tags that is not SipHash; a timer that is registered less often; the event tree is built on demand | Not measured alone. With the index and the votes, small batches: 715 and 742 against 758 and 782 µs. |
| The ledger skips votes that agree with a verdict, and counts the others without a search | `execute` itself took 0.86 µs per payment and node in the first profile, and 0.15 with large batches. |
| A submission waits a quarter of the block interval; forwards at a third of the remaining time; zstd level -2 with reused buffers | Small batches, ledger: 497 against 526 and 533 µs. zstd alone, on a recorded archive: 1.2 against 1.8 ns a byte, for 5% more bytes. |
| That wait is 55% of the interval, so one submission makes each block | Small batches: 54 against 98 submissions a block. Ledger 343 and 328 against 360 and 367 µs, gateways 461 and 439 against 475 and 484, at the same p50. With a quarter, the doubling rule had sent a third submission just before the next block arrived. |
| The batches of one block share 4 threads | Creating threads was about 2 µs per payment with large batches. Not measured afterwards. |
| The load generator's tick is 1 ms for each 1,000/s, up to 40 ms, not up to 10 | 24 against 39 µs at 20,000/s, on different machines. The wait counts as latency, up to 10 ms more at that rate. |

### Why the index stays correct

The index is a cache of the ledger, and a gateway recovers from any prefix of its writes. A flush is one
atomic batch, so the buffer only makes that prefix up to 500 ms shorter after a kill. A verdict that was
counted from votes in that time is pending again until the ledger records it, as it already could be
after a power loss.

Payment rows reach their sorted table outside any batch. The journal is synced first, so a row never
points to a batch that the index lacks, and no older log can come back and hide it.

`Keyspace::range` of fjall 3.1 reads later writes too, which a test of the merged scan showed. Scans now
use a snapshot.

## The block interval

Full setup.

| rule | load | blocks, ms | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 4 ms per 1,000/s | 20,000/s | 88 | 217, 220 | 282, 323 | 725, 738 |
| 3 ms (chosen) | 20,000/s | 66 | 166 | 214 | 764 |
| 2.5 ms, with other settings too | 20,000/s | 59 | 166 | 258 | 819 |
| up to 300 ms, without huge pages | 70,000/s | 320 | 982 | 1,305 | 378 |
| up to 200 ms (chosen) | 70,000/s | 210 | 694 | 925 | 383 |
| up to 150 ms | 70,000/s | 169 | 647 | 871 | 404 |

At saturation the rules that follow the acceptance delay and the execution time still lengthen blocks
to about 350 ms.

## The last runs

Full setup with every change above, on a host that took up to 37% of the processors' time (steal).

| load | gateway threads | steal | audited a second, in mid-run | p99, ms | auditors, gateways, ledger, generator, µs |
| --- | --- | --- | --- | --- | --- |
| 20,000/s, 3 runs | 1 | 0, 1, 9% | all | 258, 310, 344 | 281, 237, 202, 24 in the first |
| 20,000/s | 2 | 5% | all | 266 | 301, 271, 212, 27 |
| 88,000/s | 1 | 1% | 84,000 | 2,527 | 160, 123, 40, 10 |
| 100,000/s | 1 | 3% | 84,000 | 10,166 | 182, 138, 58, 11 |
| 100,000/s | 2 | 18% | 54,000 | 10,822 | 202, 154, 58, 11 |

One thread was the default until these runs. At 88,000/s the busiest gateway's thread ran for 40% of
the time and waited for a processor for another 53%, while 12% of the machine was idle. Earlier, two
threads had audited 84,000 of 85,000 a second with a p99 of 1,675 ms, each runnable for 70% of the time.
I went back to two on that evidence; no undisturbed run compares the two at capacity.

With 140,000/s offered for 8 s to the earlier build, the network audited 75,000 a second in mid-run, 90% of
84,000. The gateways answered 358 requests with 429, the largest took 1.2 GB, and no verdict was wrong or missing. A run of
190,000/s lost 34% to the host. It audited 41,000 a second, and counted 2,048 payments as missing or
wrong; my script added the two. Its p99 was at the generator's timeout, so they were probably two full
requests that got 429 until then.

100,000/s at 300 µs is not reached, and the CPU outside the proof is not halved at 20,000/s. What remains
is flat: each idea under "Not tried" is worth 3% of all CPU or less.

## Failed or not kept

| attempt | result |
| --- | --- |
| Hold votes until they decide their batch, and check the largest first | Kept, because it gives one response chunk and one check of a signature for several batches. But I expected half the CPU, and small batches gave 241 against 262 ms a second. Twenty payments need about 35 of the 60 signatures in any order. |
| A runtime for the protocol and another for HTTP, one thread each | Small batches: 670 and 696 against 585 and 594 µs on one thread. Each request crosses twice. |
| One worker thread for a ledger node | 151 against 171 µs at 20,000/s. Not kept: with 1,000 auditors that thread would also do all handshakes and the feed. |
| No huge pages (`MIMALLOC_ALLOW_THP=0`) | An auditor's resident set fell from 108 to 41 MB and a ledger node's from 277 to 111, at equal CPU with small batches, and I nearly made it the default. With large batches it cost 5 to 19% more CPU in auditors, and up to 16% in gateways. It suits a machine that is short of memory. |

Not tried:

- **Verdicts from the ledger alone.** It would save the gateways' signature checks, about 3% of all CPU
  at 20,000/s, and add a block to every payment's latency.
- **Cached public keys, or the AVX-512 backend of curve25519-dalek.** About 1% each by the profile. The
  first needs our own batch equation, and the second a compiler flag.
- **A beacon without the pairing,** from 7 shares on one polynomial. About 1%, and it waits for more nodes.
