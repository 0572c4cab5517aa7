# A shorter and faster proof

This continues [rule-evaluation.md](rule-evaluation.md) and [field.md](field.md). Unless a row says
otherwise, figures are for 40 members, 100,000 listed keys (44 in the largest bucket) and 2 keys per
payment, and for the dealer, 7 holders and 7 verdicts together.

## Problem

The system's goals of 300 µs and 20 KB per payment left 80 µs and 14 KB for the proof. At commit
ac03124 it sent 19,866 bytes.

The byte goal is missed: the proof sends 16,933 bytes. The time goal is met only in the fastest runs,
which take 74 to 79 µs against 100 to 109 µs before. The median run on a busy host takes 98 µs against 131.

## Result

The binaries of ac03124 and 754c2f4 ran alternately on a 2-vCPU AMD EPYC (Zen 5) virtual machine whose
host was busy, 15 times each for the first two rows and 5 times for the others. Times are the median
and the range of the runs' medians. The earlier commit does not yet deal authenticators.

| Case | Before (µs) | After (µs) | Before (B) | After (B) |
| --- | --- | --- | --- | --- |
| 2 keys | 134 (109 to 161) | 108 (76 to 130) | 19,866 | 16,933 |
| the same, with IFMA and BLAKE3's AVX-512 disabled | 202 (151 to 235) | 154 (103 to 163) | | |
| 6 keys | 207 (189 to 214) | 149 (138 to 155) | 31,822 | 23,581 |
| 12 keys | 298 (246 to 322) | 224 (216 to 244) | | 35,384 |
| 1,000,000 listed, 2 keys | 175 (170 to 204) | 109 (105 to 144) | 35,602 | 24,802 |
| 1,000,000 listed, 6 keys | 274 (221 to 359) | 147 (115 to 185) | 79,034 | 31,449 |

The protocol and the hashes (commit f55c224) account for all of the first row's gain: that version had a
median of 106 µs in the same runs. A last change keeps the rows' weights as two factors and does not
multiply them out. In 21 further alternating runs of the first two cases:

| Version | With IFMA (µs) | Without (µs) |
| --- | --- | --- |
| ac03124 | 131 (109 to 154) | 213 (152 to 236) |
| 754c2f4 | 106 (74 to 112) | 145 (102 to 166) |
| with factored weights | 98 (76 to 113) | 137 (101 to 164) |

I did not compare whole networks.

## Roofline

A byte count follows from who must receive a value. Three seats expand their shares from a key, and
privacy against 3 holders allows no more.

| Value | Copies | Bytes |
| --- | --- | --- |
| a witness word | 4 | 30.5 |
| a message or claim in E, with its mask | 4 + 3 | 107 |
| a challenge, for the seats 1 to 3 | 3 | 46 |
| an element of the hint | 7 | 107 |

| Part | Bytes now |
| --- | --- |
| record, flow, trailers and blinding | 3,035 |
| seat keys, share paths, repair key hashes, U and answer hashes | 2,187 |
| 42 answers | 1,344 |
| **what any proof with this commitment and verdict sends** | **6,566** |
| range checks and scalars, 85 words | 2,593 |
| digits, 56 words | 1,708 |
| quotient, 45 words | 1,373 |
| 22 messages, 7 claims, the hint and the query | 4,693 |

14 KB would leave 7.4 KB for the last four rows, which take 10.4 KB.

The time's floor is about 30 µs, from counts and the best times of single operations: 325 SHA-256
blocks at 47 ns, 8 groups of BLAKE3 stripes at 0.7 µs, about 12,500 products in E at 0.5 ns, and 10
expansions at 0.24 µs. The rest is scalar arithmetic, copies and cache misses. No symbol but SHA-256
and the inner product has more than 7% of the profile.

## Changes to the protocol

Savings are computed from the table of copies. Their sum matches the measured total.

| Change | Saving (B) | With 6 keys | With 1,000,000 listed |
| --- | --- | --- | --- |
| one quotient for all keys | 1,100 | 5,200 | 8,950 |
| the seats 1 to 3 get the query instead of the messages | 900 | 1,900 | 900 |
| a distance of one limb | 640 | 640 | 640 |
| no claim for the last factor of a product | 290 | 540 | 290 |

**One quotient.** The usual way to open several polynomials at once is a random combination, which
needs a challenge before the commitment and two words for each coefficient. A plain sum is enough,
because fractions with different poles cannot cancel. Two attacks on my first sketch each became a check
with a test:

- Keys with one fingerprint share a pole. A dealer could repeat a listed key with the remainders 1 and
  -1, or add its fingerprint in another bucket and average the two. Requiring distinct fingerprints
  would reject padding, so each pair proves that equal fingerprints have equal buckets and remainders.
  That is quadratic: 30 words for 6 keys, and 132 for 12. With 12 keys and fewer than 16 keys in the
  largest bucket, it costs more than it saves.
- Each key's value of its quotient is now a message, sent after α. The dealer could pick one that
  cancels a false remainder in the weighted sum, so the lookups get another challenge.

The price is that a gateway rejects a payment that has two different keys with one fingerprint.

**The query.** Adding a public value to every share is one way to add it to the secret. Adding it along
the cubic that vanishes at the seats 1 to 3 is another, and those seats then need only the challenges.
They also skip the transcript and the hint's check, because every 4 holders include a seat that does
both. The leaf must bind the whole digest of the messages and not only ν, whose 122 bits would let two
seats have different claims after 2^61 hashes. Hashing the query costs as many blocks as the three seats
save.

**The distance.** The highest limb in which the amount and the limit differ decides the comparison.
That replaces 24 bits with 3 words. Three limbs would save about 5 more words.

With its check removed, each of the pair rows, λ, the query in the leaf, the hint's check and the row
h·Δhi = 0 fails at least one test.

## Rejected on paper

The optimum is flat: every other trade that I computed is within a few hundred bytes of this one.

| Option | Result |
| --- | --- |
| base-4 digits for the range checks | saves 36 words (1,100 B), and costs 2 more coefficients in each of 5 rounds (1,100 B) |
| a lookup argument with base-16 digits | 33 words and 18 elements of E, as many bytes as 72 bits |
| messages as shares, bound by hashes, instead of masked | 61 B an element, but 128 B more for each round. Per bit of the index: 298 B in radix 2, 271 B in radix 4 and 343 B in radix 8, against 260 B. |
| 16,384 buckets | saves 730 B of quotient, costs 1,000 B of rounds and digits, and the dealer's pass over the table takes 4 times as long |
| 32,768 buckets for 1,000,000 keys | saves about 6 KB and costs the dealer about 20 µs. It changes the record and the policy's format. |
| evening out the buckets | saves at most 19 words. Proving which row a bucket belongs to takes about as many. |
| no hint | saves 854 B, and costs each of 7 holders 3 µs |
| challenges shared by a batch | Each round needs a Merkle proof for each holder, about 75 B a share, and a holder has only a ninth of a batch. |
| masks from pseudorandom secret sharing | saves 1,330 B of masks, and costs 2,240 B of keys |
| a witness in a small field | The record is in the large one, and I found no short proof of equality between them. |
| a flow of one word for each member | saves 1,220 B, but totals would wrap |

## Changes to the implementation

| Operation | Before | After |
| --- | --- | --- |
| a hash of up to 55 bytes | 74 ns | 47 ns, as one bare block |
| a Merkle node | 2 blocks | 1 block |
| the hash of an explicit share | 2,070 ns (BLAKE3, padded to 4 KiB) | 910 ns (8 stripes of 384 bytes); SHA-256 takes 1,740 ns |
| a product of words with IFMA | 7 instructions | 5 |
| a holder's work for each block | 137 µs | 27 µs |
| the same with 1,000,000 listed keys | 3,180 µs | 140 µs |

- **Stripes.** 16 stripes of 192 bytes take 745 ns with AVX-512 but 1,250 ns with AVX2, where 8 of 384
  take 1,050 ns. The function that hashes short inputs in parallel is outside the stable interface of
  `blake3`. The version is pinned and a test compares it with `blake3::hash`, so a loop over that
  function can replace it without a change of format.
- **The holder's table.** A holder needs only its private combination of the table's 8 rows, and that
  commutes with evaluation at ρ. It now combines the coefficients once for each policy. The dealer
  still reads the whole list in each block, because the hint depends on all of it. That takes 0.8 to
  2.3 ms for 1,000,000 keys, as before.
- A gateway writes each share once, into the holder's frame.

## Wrong guesses and failures

- **AVX2 does not help the products.** It multiplies 32-bit operands, so a product of words takes 6
  multiplications. For inner products of 64 elements on a loaded machine, the best times were 143 ns in
  scalar code, 137 with BMI2, 121 with Karatsuba's method and 120 with AVX2. Karatsuba's loop spilled
  registers in the crate, so I kept the scalar loop and compile it for BMI2.
- **`vectorize` had not vectorized the extrapolation.** The closure was not inlined into the function
  with the target features. The profile showed it as a symbol of its own.
- **Accumulating the rows in 192-bit scalar sums** (commit f55c224) avoided storing them, and was 8% of
  the profile: 3 sums do not fit in registers. Storing the rows and calling the inner product is less
  code. Its gain is inside the noise, like that of the 5-instruction product.
- **I expected 63 µs from the counts.** The fastest runs come close. In the others every step is about
  1.5 times as slow, presumably because the core is shared, and the profile has no part left that would
  repay a rewrite. Verifying 8 shares at once, one in each lane, would help only large deals and was
  not built.
- Rounding an expansion up to the 64 blocks that VAES takes at once would save 70 ns of 240. I left it.
