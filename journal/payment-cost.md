# The cost of a payment, with lanes

This continues [proof-size.md](proof-size.md) and [speed-limits.md](speed-limits.md). The goal was 110,000 payments a
second on 32 vCPUs, or about 250 µs each. It is not reached.

## Problem

At saturation a payment took 400 µs. A profile of 4779376 at 55,000/s, with AVX-512:

| part | share |
| --- | --- |
| the proof: arithmetic; SHA-256 (of all uses), BLAKE3 and AES | 20%; 13% |
| the kernel; zeroing of pages | 16%; 6% |
| copies; allocation | 7%; 6% |
| the state machines | 8% |
| TLS, HTTP and the runtime | 8% |
| signatures | 5% |

No caller of `memcpy` had more than 1.4%. The proof was the only large part.

## Bundles

By a count, the dealer and the 7 holders computed 65,000 products of words for each payment. Half of them were
for the hint and the basis, which depend only on the challenges.

| option | products | outcome |
| --- | --- | --- |
| one payment in each vector lane | 65,000 | Not built. AVX2 needs 12 instructions for 4 products, and scalar code about as many. At 20,000/s most deals would not fill the lanes. |
| an AVX2 kernel for the passes over the table | 65,000 | Not built; about 5 µs of 82 by an estimate. |
| shared challenges | 34,000 | [proof-size.md](proof-size.md) rejected it, because a holder had a ninth of a batch. With lanes it has 7/12. |
| and a transposed circuit, with one weight for each word | 26,000 | Not built. The rules would exist twice. |
| **and values from the dealer, checked in combination** | about 20,000 | Chosen. The rows stay as they were. |

A holder must see that its proofs' messages preceded each challenge. All messages of a bundle for all 12 holders
would add 2 KB a payment, and a Merkle tree for each step about 0.3 KB more than the 16-byte step hashes. Those need
only resist preimages, like the answer hashes. A payment sends 523 bytes more than before, or 3%. A substitute also
receives the step hashes of whole bundles, which is much for few seats.

One hash now changes the challenges of 64 proofs, so a cheater's chance for each hash rises from 2^-114 to 2^-108. One
private combination would give 2^-61 for each deal, which cannot be repeated offline. I kept two, for 2^-122.
The argument in [docs/proof.md](../docs/internals/proof.md#security) is a model's, and [another model](scaling-review.md) has reviewed it.

Medians and ranges of 5 interleaved runs of the benchmark, in µs, at a load of about 60. The second column disables
only IFMA; BLAKE3 and AES keep AVX-512.

| version | with IFMA | without |
| --- | --- | --- |
| before | 69 (62 to 81) | 88 (84 to 108) |
| bundles of 64 | 52 (48 to 56) | 63 (52 to 66) |
| and shares combined as they are read, the limit's term apart, and packing with AVX2 | 46 (42 to 49) | 56 (50 to 66) |
| the same, bundles of 16 | 47 (44 to 55) | 66 (52 to 67) |
| bundles of 4 | 62 (52 to 65) | 87 (76 to 88) |
| bundles of 1 | 66 (65 to 67) | 115 (91 to 117) |

A lone payment costs more without IFMA, because all 7 holders check the hint. The three changes of the third row are
each within the noise. The benchmark has one currency, so it does not show the gain of the limit's term: before it, each
currency of a bundle cost every holder two more evaluations of the rows.

The commit that added bundles against its parent, on a quiet machine without AVX-512 and without checkpoints, in 3
alternating runs. The host took up to 9% of the time in the first three of the six.

| offered | build | audited a second | CPU, µs | of that, auditors |
| --- | --- | --- | --- | --- |
| 20,000/s | parent | all | 946; 890; 857 | 246; 226; 213 |
| | bundles | all | 893; 804; 824 | 214; 185; 190 |
| 110,000/s | parent | 49,840; 55,179; 66,006 | 499; 440; 390 | 217; 200; 179 |
| | bundles | 58,907; 69,955; 74,213 | 390; 348; 345 | 163; 145; 146 |

SHA-256 is now a quarter of the proof. About 170 of its 400 blocks are fixed by the commitment's format.

## Threads

| attempt | result |
| --- | --- |
| rayon, for the gateway's commits and proofs | Its callers sleep. With 4 threads on a saturated machine, the busiest gateway's were runnable nearly all the time. Of 90,000/s, the network audited 60,900 and 61,100/s; with 5 runtime threads for the two busiest gateways, 69,700 and 65,700/s; also without the pool, 68,400 and 79,600/s. On separate machines, the busiest gateway machine rose from 1.3 to 1.7 cores. |
| **a pool of sleeping helpers** | The caller works too, takes only idle helpers, and waits for none that has not started. Scoped pools wait for every task, so this is 80 lines of our own with one `unsafe`. |
| auditors not bound to processors | I expected a gain, since lanes wake few auditors. With bundles, capacity was 52,900, 67,400 and 67,500/s against the bound runs above. They stay bound. |
| an auditor verifies on several threads | Not built. A share now takes about 3.3 µs, so the largest deal takes 1 ms, and a full lane 4 ms. |
| a checkpoint scans on several threads | Not built. The job threads had 2.7% of the profile, about 8 µs a payment. At 400,000/s, each of 60 auditors would need 0.8 s of every 15 s. |

## Smaller changes

- **The allocator's purge delay** was set only by the systemd units and by local clusters. Gateways that were started
  otherwise spent 8 to 23% on zeroing pages. It is now the executable's own setting. At 4,000/s that was 1.9% with 10 s, and 0.8%
  with 1,000 s at 11 to 15% more memory, in one run each. I chose 60 s.
- **`submit`** held at most 12,288 payments of one member in flight, which is 65,000/s at a latency of 0.7 s. Its chunks
  now grow with its window, and it checks the file on several threads. These were not measured one by one.
- **The first kernel for combinations** kept 8 columns in registers, and the compiler vectorized it across the rows, with
  gathers. Sums in memory compile to the intended loop.

## The whole network

4779376 against dda7622, which has all of the above and other work, in 3 alternating runs on a quiet machine without
AVX-512, with checkpoints. No verdict was wrong or missing. **The later commit has less capacity.**

| load | figure | 4779376 | dda7622 |
| --- | --- | --- | --- |
| 20,000/s for 5 s | CPU, µs | 895; 862; 851 | 834; 844; 790 |
| 60,000/s for 20 s | p99, ms | 5,394; 527; 514 | 5,345; 5,280; 3,336 |
| | CPU, µs | 500; 417; 417 | 507; 518; 493 |
| | of that, ledger nodes | 84; 70; 70 | 142; 144; 138 |
| 100,000/s for 8 s | audited a second | 54,903; 66,751; 65,181 | 54,204; 59,231; 59,476 |
| | the same with 200 ms blocks, on a new cluster | | 62,876; 65,013; 60,912 |
| `submit --wait`, 800,000 rows | seconds | 16.5; 14.4; 15.8 | 16.7; 15.9; 14.7 |

At b3ab318, between the two, saturation cost 341 to 423 µs, and the ledger nodes 56 to 68. I suspect three later changes: blocks
at most 80 ms apart, the archiver, and a fixed wait of 20 ms for an auditor's groups. A lane's deals arrive over 150 ms and
more at saturation, so that wait makes many reports, and the ledger nodes check each one 24 times. A deal's wait now follows
its own delay, up to 150 ms. I took that for the main cause, and it is not. At 60,000/s for 10 s, with 16 codegen units, the
p99 was 3,729, 3,396 and 1,717 ms against 5,698, 3,471 and 2,818 ms, and the CPU 523, 513 and 484 µs against 606, 527 and 508. The
machine grew faster during the runs, so even that gain is uncertain. The ledger nodes still take 136 to 147 µs.

The disk also limits this machine: at 90,000/s, processors waited for it for up to 24% of the time.

## Not built

| idea | estimate |
| --- | --- |
| the gateway computes the explicit shares again when it deals, and does not keep them | 1%, and half its memory |
| the hidden words in the two unused BLAKE3 lanes | 1%; it changes the commitment |
| an auditor keeps its shares only in their stored encoding | 1% |
| fewer substitutes at saturation, where the wire has 24 KB a payment and 21.3 would do | up to 6% |
