# A proof for 12 keys

This continues [proof-size.md](proof-size.md) and [payment-cost.md](payment-cost.md), which tuned the proof for 2 keys. Figures are for
40 members, 12 keys and 400,000 listed keys.

## Problem

The goals were half the CPU for a payment, at most 35 KB on all links, and at most 15% more CPU with 1,000,000 listed keys.
The proof sent 39.8 KB. In a profile of 0.3.0 on an overloaded machine it took about 265 of 1,040 µs, and moving its bytes 100 more.
The dealer evaluated the rows in scalar code at 4 points, and over a quarter of the holders' time was SHA-256.

**The first two goals are missed.** The third is met only because the total is still large.

## Result

Format 4 and the prefetch against their parent, on 32 vCPUs of an AMD EPYC, at 20,000/s for 12 s, in 3 alternating runs. The build had no LTO.
The machine was near saturation, so the latencies show headroom, and the CPU times include the load generator. No verdict was wrong or missing.

| listed keys | figure | before | after |
| --- | --- | --- | --- |
| 400,000 | CPU, µs | 1,514; 1,381; 1,442 | 1,331; 1,304; 1,340 |
| | all links, KB | 55.0; 52.7; 55.6 | 41.8; 41.0; 41.9 |
| | p99, ms | 2,785; 868; 1,443 | 827; 676; 1,008 |
| | shares for substitutes | 11%; 8%; 12% | 9%; 6%; 9% |
| | stolen, s | 4.1; 0.8; 8.3 | 5.1; 0.7; 4.3 |
| 1,000,000 | CPU, µs | 1,525; 1,485; 1,446 | 1,435; 1,453; 1,436 |
| | all links, KB | 59.2; 59.7; 58.8 | 47.9; 48.6; 48.1 |
| | p99, ms | 1,920; 1,376; 1,815 | 1,147; 999; 1,036 |
| | stolen, s | 2.8; 1.1; 10.2 | 1.9; 0.9; 2.9 |

The longer list adds 7 to 11%. That understates it, since blocks get longer at saturation.

The crate's benchmark, as the best and the worst of 5 alternating runs on a busy Xeon:

| bundle | before, µs | after, µs | before, B | after, B |
| --- | --- | --- | --- | --- |
| 64 | 143 to 202 | 98 to 133 | 39,805 | 29,828 |
| 20 | 146 to 208 | 102 to 143 | 39,855 | 30,407 |
| 1 | 204 to 307 | **228 to 436** | 39,676 | 31,194 |

A lone payment costs more, because each of its 7 holders transposes the rows.

## Changes

Bytes are computed, except in the last row; the sum matches the benchmark. I did not time the format's changes one by one.

| change | gain by itself |
| --- | --- |
| distinct fingerprints, proved by the partial fractions of 1/D, in place of a slope for each pair | 3.2 KB; 66 KB at 48 keys |
| base-4 digits, and a second sumcheck over the keys that leaves 5 claims for 37 | 4.6 KB, after 4 more steps |
| one weight for each word, so that holders need no values from the dealer | 0.3 KB; most of the fall of proving from 43 to 27 µs |
| hidden words in the BLAKE3 lanes, and all shares of a call in one pass | about 140 of 550 SHA-256 blocks, by a count |
| a prefetch in the scan of the list | from cold caches, 807 to 635 µs for a dealer and 211 to 153 for a holder (medians of 3) |
| step hashes by holder | 1.8 KB in a bundle of 64, and 1.3 KB in one of 20; about 40 more SHA-256 blocks |

- The residues ride in the existing lookups under one more challenge. My first sketch had a chain of products after ρ, at 214 bytes a key.
- The masks of the claims are a further slot whose last factor is 0, so the masked line and its step went.
- payment-cost.md rejected the transposed circuit because the rules would exist twice. They are now lists of terms, which one sink evaluates and another transposes.
  The tags' rows are read off unit vectors once for a policy.

No timer or state came or went. The dealer's three values, the holders' two private combinations and their kernel went. The witness of version 3 stays, for old openings.

## Roofline

The vector has 764 words, of which 4 seats receive 640 and 3 seats 124. That is 22.4 KB, the messages 3.7, and keys, paths, hashes and answers 3.7.
Four explicit shares are the floor of a linear sharing.

The floor of this design is about 45 µs by a count: 25,000 words times a weight at 5 IFMA instructions for 4 (15 µs), 400 SHA-256 blocks in two streams (13),
3,400 AES blocks (6), 770 BLAKE3 blocks (8) and one copy (3). The best runs take 2.2 times that. SHA-256 has 15% of the benchmark's profile, and no other symbol over 8%.

The scan's floor is 240 µs for its multiplications, and about 320 µs for reading 3.2 MB. It takes 640.

## Rejected, or not built

| idea | result |
| --- | --- |
| no scan in each block | ρ must follow the commitment, and the hint depends on every bucket. A stored Reed-Solomon encoding with sampled points needs 64 MB and 26 values for each key. One node's table for all would cost 2.5 KB a payment and a hop. The scan still takes about 20 to 30 µs a payment. |
| binary digits | 3.3 KB against 4.5 for base 4, since each claimed factor costs 5 elements |
| digits as fourth roots of unity | Their rows need only additions: about 2.5 µs, and 20 for a lone payment. Not built. |
| interleaved SHA-256 | about 6 µs, for a compression function of our own |
| fewer copies in the links | In a second profile the three copies of the receive path took 9 µs and the sender's two 8. The unbuffered API of rustls would remove one. |
| fewer early deals to substitutes | Open. Substitutes verified 6 to 9% of the shares without any fault, about 2 to 3 KB. I did not separate early deals from those after a notice, and had no run with headroom. Waiting for a second late batch would lengthen the tail when a fault begins. |

## Wrong guesses

- I expected the scan to be far from its floor. A product of words takes 5 IFMA instructions in every split that I tried.
- Vector stores for the 3 words of a digit were slower than scalar code; I suspect that the next load overlaps them.
- New commitments redraw every simulated committee. Three tests of resharing had relied on their draws: two that every row has one of 4 given
  holders, and one that two accusers are never excluded in place of the liar.
