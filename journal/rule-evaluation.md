# Evaluating the rules on shares

[proof-size.md](proof-size.md) continues this with the present proof.

## Problem

Any 4 of 7 holders must compute the limit and sanctions verdicts without reconstruction. General MPC
was measured at 14 ms and 344 KB per transaction and needs all 7. A prototype of a fully linear
proof took 207 µs and 30.5 KB, for 2 keys and 40 members and without repair tags. The goal was
100 µs and 20 KB, for all size classes, with the tags.

The result is 19,682 bytes, and 137 to 171 µs on a busy machine (104 µs in the best batch). The byte
goal is met for 2 keys and lists up to about 90,000 keys. The time goal is missed; field.md has the
speed work. The prototype's time is from another day and was not rerun beside ours.

## Bytes

| Part | Prototype | Now |
| --- | --- | --- |
| explicit shares | 13,856 | 11,881 |
| keys and public data, 7 copies | 9,296 (with a batch's Merkle paths) | 6,457 (without) |
| answers, 42 copies | 7,392 | 1,344 |

The design came from one cost model: a witness word is sent 4 times, a public value 7 times and an
answer 42 times. The savings below are computed from that model; only the total was measured.

| Change | Saving (B) |
| --- | --- |
| one-element answers: 6,048 less in answers, 896 more in published claims | 5,152 |
| octal instead of hexadecimal digits, without entry 0 | about 1,300 |
| 61-bit packing | about 800 |
| 16-byte answer hashes, own hash omitted | 896 |
| a Merkle path instead of 7 share hashes | 928 |
| one cubic instead of two | 448 |
| seat 4 expands its masks from its key | 503 |
| repair keys, tags, partials and key hashes | -590 |

### One-element answers

The prototype's answer was 11 elements: 8 masked table values, the final sum, the outcome and a
blinding. The masked table values are uniform, so the dealer can publish them. What remains is to
check that they are true, and those checks collapse into one random combination, which is zero for
an honest dealer. Adding the outcome to it gives one element that is either a pair of bits or noise.
The answer no longer grows with the size class; it would have been 53 elements for 12 keys.

This opened a gap. The old answer had enough entropy to salt its own hash. With the new one, 3
holders can try the 4 outcomes against a fourth seat's hash. Hence the 16-byte salt, and a test that
runs the attack with and without it.

We could have gone further: if the dealer published the answers' cubic, holders would exchange
nothing. But then one holder would learn the outcome alone, also for refused transactions, and the
verdict would not be a joint computation.

### One cubic

The prototype published V for the share and U for the answer. Putting a seat's V into its answer
hash, and publishing only V + μ·y, checks both. V need not travel with the answer, since U and y
determine it. Neither the hash nor the cubic can go: with only the cubic, a liar picks another point
on it; with only the hash, the dealer commits to a wrong answer for an accomplice, and two quorums
disagree. That is why a holding keeps 205 bytes until the verdict.

### Digits

A one-hot vector of 16 entries took 16 bit rows, so 6 and 12 keys needed further pairs of tables.
The row that the prototype used for the flow proves a whole one-hot vector at once. With it, 12 keys
need 201 rows and every class fits in one pair. The digit sizes then follow from the cost model:

| Bits per digit (the last is covered by the hint) | Lookup bytes for 2 keys |
| --- | --- |
| 4, 4, 4 | 9,072 |
| 3, 3, 3, 3 | 7,968 |
| 3, 3, 2, 2, 2 | 8,080 |

### Rejected on paper

- Base-4 digits for the range checks save 1,536 bytes of witness and cost 2,112 in messages.
- Without the hint, each holder folds all 4,096 buckets: about 3 µs more each, to save 854 bytes.
- Deriving the record's amount and buckets from the witness saves 92 bytes and would make the
  retained words depend on the policy's layout.

## Repair tags

The design had tag = Σ x_j·k^(j+1) for the record and the flow. The key is secret, so that is a
polynomial of degree m in shared values. Proving it takes a witness as long as the flow (2.4 KB for
40 members, 15 KB for 256), or about 36 words with square-and-multiply on the counterparty's bits.

The tag only needs weights that are linearly independent functions of k, and independent of the
constant 1. With 1/(k - j), a one-hot flow gives tag·(k - c) = amount, which is one row and no
witness. An error goes undetected for at most m keys, as before. The record is short and not
one-hot, so it keeps the powers and pays n elements for Horner's rule.

Holders cannot check H(position, k) when they verify, because proving a hash would dwarf the rest of
the proof. The leaf only makes them agree on it. That matches the guarantee, which assumes an honest
member for repairs with 4 holders.

## Other findings from re-deriving the proof

- The prototype's commitment covered only the share hashes. It now binds the member, the terms and
  the policy, which fix the layout and the limits that the rows use.
- Seat keys drawn from the seed alone would let seat 4 subtract two payments that reuse a seed. The
  keys now also depend on the payment.
- "Redraw if a word is p" has to keep the order of the stream. Seats 1 to 3 store only their key and
  later expand a prefix, so the sampler skips words instead of replacing them from the end.
- The repair keys happen to salt the share hashes until a repair opens them. The test of the share
  salt therefore gives the attacker both keys.
- A flipped byte of a share does not always cause an error. The repair key hashes, and for seats 1
  to 3 the other points of U, only change the proof leaf, which the caller compares.

## Open

- Shares grow by 30.5 bytes per key for each entry of the largest bucket, so 1,000,000 listed keys
  cost 36 KB for 2 keys and 144 KB for 12. With 32,768 buckets, one more digit, we estimate 23 KB
  for 2 keys, but the dealer's pass over the table would be 8 times as long.
- The flow is a fifth of the vector with 40 members and most of it with 256.
- Zero knowledge is argued and spot-checked. No test simulates a whole transcript.
