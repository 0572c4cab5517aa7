# A cheaper proof: shared messages and vector kernels

This continues [proof-format-4.md](proof-format-4.md). Figures are for 40 members, 12 keys and 400,000 listed keys.

## Problem

The proof was about 16% of all CPU at 20,000/s, and 30 of the 39.5 KB of a payment. The expansion of keys was 3.7% more, and the scan of the list 1%.

## Result

The crate's benchmark with one codegen unit, as the best and the worst of 5 alternating runs on a busy AMD EPYC without AVX-512. Each row includes those above it.
The worst runs shared their core with a build.

| change | bundle of 24, µs | bundle of 1, µs | scan, dealer; holder, µs | bytes at 24; at 1 |
| --- | --- | --- | --- | --- |
| before | 133 to 196 | 306 to 555 | 633; 169 | 30,266; 31,194 |
| shared messages, six claims, a shorter consistency value | 115 to 176 | 305 to 481 | 647; 169 | 27,822; 31,822 |
| AVX2 products, a lazy division, the one-hot rows at once | 99 to 107 | 216 to 331 | 469; 125 | |
| VAES, stripes of 576 bytes, keys padded once | 94 to 139 | 210 to 331 | 468; 118 | |

- **Shared messages.** A masked message took 7 transfers: the mask to 3 seats, and the value to 4. A shared one takes 4. Each seat must then hash its own shares, so there are 4 times as
  many step hashes. They are independent, so BLAKE3's lanes compute them at 28 ns a block, where SHA-256 takes 75. A lone payment sends 0.6 KB more, for the other 3 seats' hashes.
- **Six claims.** One factor had stayed shared, which took a second list of weights and a second pass over 506 words. Claiming it costs the committed product of the masks.
- **The consistency value** covered all 764 words. Any 4 shares are on a cubic, so the outcome needs none of that, and later jobs read only 110 words. A share now takes 1,900 products of words, not 4,200.
- **AVX2.** In ns for an element, as medians beside other work:

  | operation | scalar | AVX2 |
  | --- | --- | --- |
  | words times weights | 2.2 | 1.0 |
  | elements times weights | 3.2 | 1.8 |
  | add a multiple | 6.9 | 1.7 |

- **VAES.** The `aes` crate took 13 to 18 µs, and the kernel 10. Without LTO and with 16 codegen units the crate took about 4 times as long, so such builds overstate this gain.

No timer or state came or went. The flat step tree of small bundles, the summary's product and the second list of weights went.

## The whole network

7cb3e902 against the same with these changes, [divided beacon shares](beacon-shares.md#divided-shares) and the screening keys below. The machine had 32 AMD EPYC vCPUs without AVX-512, and ran nothing else. The build had
no LTO, and one codegen unit only in the crates of the proof, the field and the rules. Each cell has 3 alternating runs of `benchmarks/measure.sh` at 20,000/s. No verdict was wrong or missing.

| listed keys | figure | before | after |
| --- | --- | --- | --- |
| 400,000 | CPU, µs | 1,447; 1,436; 1,414 | 1,369; 1,361; 1,364 |
| | all links, KB | 44.0; 42.8; 42.5 | 39.2; 39.1; 39.1 |
| | p50, ms | 640; 479; 509 | 300; 295; 337 |
| | p99, ms | 1,280; 825; 1,129 | 674; 670; 689 |
| | stolen, s | 1; 4; 6 | 1; 1; 5 |
| 1,000,000 | CPU, µs | 1,454; 1,442; 1,429 | 1,413; 1,390; 1,393 |
| | all links, KB | 49.2; 49.1; 47.9 | 46.1; 47.1; 46.6 |
| | p50, ms | 578; 556; 518 | 452; 432; 418 |
| | p99, ms | 1,313; 1,528; 1,383 | 955; 869; 792 |
| | stolen, s | 1; 0; 2 | 1; 1; 1 |

**The goals of 250 µs less and of 35 KB are missed.** Both builds saturate this machine, so part of the gain became shorter blocks, which cost CPU again. I have no run with headroom.
For the same reason, the 2 to 3% that the longer list adds is too low. Of the 3.7 KB, the format explains 2.4; fewer deals to substitutes probably explain the rest.

## Screening keys

A payment's keys took 1.7% of all CPU at its gateway, and the load generator derives them again to check its verdict. The profile was flat, with SHA-256 at a tenth. A BIC with a digit now takes the
path of other plain codes, scans work on slices, and the word tables use a faster hash. The keys of 400,000 generated values are the same as before.

| µs to validate a payment, best of each of 4 alternating runs | before | after |
| --- | --- | --- |
| that of `bench`, with 12 values | 17.4; 17.6; 16.2; 26.5 | 11.1; 11.1; 18.1; 11.4 |
| 8 IBANs, BICs and company names | 20.9; 20.8; 21.1; 21.4 | 16.9; 17.4; 19.5; 17.0 |

A cache by party would halve that for the benchmark's skewed parties. I did not build it, because the time of a submission would then show whether its receiver was paid recently.

## Roofline

By a count, a payment has 1,000 BLAKE3 blocks, 330 SHA-256 blocks, 4,000 AES blocks and 35,000 products of words. At the kernels' own speeds on an unshared core that is about 55 µs, and the best run takes 1.7 times that.
The two hashes are a third of the profile, and no other symbol has over 8%.

## The scan stays

ρ must follow the commitment, and the dealer must then evaluate the table at a random point, which depends on every listed key. **I found no sound way around that.**

| idea | why not |
| --- | --- |
| one ρ for many blocks | The dealer then solves H(ρ) for any remainder. |
| a ρ that only the holders know | The dealer cannot run the sumcheck, and one colluding holder leaks it. |
| a stored Reed-Solomon table, sampled at 26 points | The shared quotient then needs a lookup for each key and point. |
| a hash of the bucket, opened in the proof | R words for each key instead of each payment. |
| a filter, and the full list only after a hit | The hit shows in the traffic. |
| the ledger nodes compute the table from the proposal's hash | 64 KB for each gateway and block, or 2.5 KB a payment. |
| Winograd's inner product | [Built](../experiments/paired-scan). It has 21 vector instructions for 34, but the scan then waits for memory: 564 to 589 µs against 623 to 691, in 5 alternating runs beside other work. That is about 4 µs a payment. |

## Not built

| idea | estimate |
| --- | --- |
| weights that are stored in limbs | 13% of the inner products, for a second form of every list of weights |
| binary digits, now that a message costs what a word does | equal: 283 words against 281 |
| the products of two bits as virtual words, in a further sumcheck | 0.7 KB, for 8 more steps |
| the tags by baby steps and giant steps | 0.8 KB, for 40 more rows; old openings need the old rows |
| one entry of each key derived from its bucket | 0.4 KB |
| the dealer computes the explicit shares again instead of keeping them | It saves a cold write and a cold read of 20 KB, and repeats about as much arithmetic. |
| one index record for a block | The rows of other members' batches take about 1% of all CPU. Readers on other threads need each block's state, so the unsettled records would need a second, shared copy. |
| checkpoints add up a row when it is inserted | Its weights depend on the checkpoint's participants, and the second pass on a challenge after the freeze. Sums for each pair of firms cost what the reads do. The scans are already paced. |
| a gateway counts votes by their TLS link, and checks signatures only for certificates | 0.8% of all CPU. The votes that it stores, relays and serves would all need a second state. |

## Wrong guesses

- payment-cost.md and I both expected nothing from AVX2 products, by the count of instructions. A scalar product took 3 cycles here, not 1.
- The first profile showed AES as the largest symbol. That was mostly the build's missing inlining.
- My first AVX2 loops used `zip`. In a build without LTO that was a call in each iteration, and the scan took three times as long in a cluster as in the benchmark.
- New commitments redrew the simulated committees again, and two more tests of resharing had relied on their draws.
