# Computing on shares without the member

## Problem

Re-audits and the daily rules have no witness, so the holders must multiply and compare degree-3
shares, with 3 of 7 possibly lying. The two users have opposite shapes: a re-audit has 130,000 tiny
computations on as many committees, and a checkpoint has one committee with 11,200 totals. At 50,000
transactions a second on 32 cores, one screening may cost 640 µs for all 7 holders, sockets included.
A round across 60 auditors was estimated at 0.2 s of CPU, whatever it carries.

The attributions in the crate's comments are from memory. A search returned none of those papers in
full, so the security argument in docs/mpc.md is our own, and a model wrote it.

## Options

Only the chosen design was built. The costs of the others are counts, not measurements.

| part | option | why |
| --- | --- | --- |
| multiplication | **every seat deals its product** | 1 round, 24 words, and no degree-6 value is ever opened |
| | a king opens a masked product | 2 rounds and double sharings, which save nothing at 7 seats |
| check | **a MAC on every value, secret coefficients** | 2.25 dealt words a product; 4 rounds; two running sums per lane and no stored values |
| | the same with public coefficients | a coin round, and every value is kept until then |
| | a recursive inner-product check | half the words, but 3 rounds for each level once each coin needs its confirmation round |
| | multiply each left operand by a secret coefficient afterwards | unsound for privacy: an error e in that product makes the check value e * y, so the abort tells whether y = 0 |
| screening | **powers, √n polynomials, product tree** | 2√n multiplications; the polynomials cost n^1.5 / 2 to prepare, so no FFT is needed |
| | one polynomial, baby and giant steps | the same multiplications, and n^2 to prepare without an FFT |
| | keys folded into one 61-bit word | half the words, but a false match in about 2 * 10^12 keys against a million, where plaintext screening has 73 bits |
| comparison | **61 random bits and a tree** | one routine gives the exact carry and the sign |
| | a product of linear terms that is zero if the value is less | about a third fewer products, but it gives no shared bit, which a carry needs |

Seats 1 to 3 take their shares from seeds, as on the main path, so `extrapolate` serves unchanged.
Letting each dealer seed three *other* seats would send 21 words instead of 24.

## What the synchronous model hides

The first sketch opened the check value in the round after its last dealing. That is safe only if a
round ends everywhere at once. Here a liar can delay its dealing to seat B, take seat A's share of the
opening, reconstruct the value with its own 3 shares, and send B a dealing that makes it zero. The same
trick sets a public coin. Every opening that matters now follows a round in which all seats confirm
their dealings.

An aborted lane first sent zeros in place of its shares. A known share shifts the opened value by a
multiple of the secret, and we could not rule out a set of seats for which that cancels, so each
opening carries a status word.

## Tests that fail without their fix

Each change was made in the source, and the suite was run.

| removed | failing tests |
| --- | --- |
| the MAC check | `additive_error_in_a_product_aborts_before_the_result_is_opened` and 5 more |
| the check of 7 shares | `last_sender_cannot_force_a_zero` and 3 more |
| the confirmation's effect | `no_share_of_the_check_is_sent_while_a_dealing_is_outstanding` and 3 more |
| the check before a masked opening | `masked_value_is_not_opened_after_an_attack_on_its_mask` and 1 more |
| the top bit of the mask | none at first; now `comparison_masks_cover_the_whole_field` |

The last test had checked each bit's balance alone. A 60-bit mask on a value near 2^59 balances every
bit, so it now checks pairs of bits.

## Speed

docs/mpc.md has the figures. The estimate was 45 ns for each dealt word and party. Dividing the
benchmark's times by its traffic gives about 70 ns on wide lanes and about 170 ns on lanes of 2 keys,
where slices are 2 to 40 words long.

The first run was 1.4 to 4 times slower (sanctions 362 µs, limit 1,039 µs, exposure 14 s). The
profile showed calls to `Zip::new`: that build had link-time optimization switched off.

Exposure was the expensive circuit: 122 mask bits for each total, 2 GB and 4 s of CPU for 11,200.
[exposure-cost.md](exposure-cost.md) has what replaced it.

## Screening in the prime field

The first circuit took a key as one element of the extension field, so each of its 2√n multiplications
dealt two words and two MACs.

| option | words multiplied for one key against 100 | why |
| --- | --- | --- |
| powers in the extension field, √n polynomials | 39 | the first circuit |
| the same with a second level of powers and sums of products | about 31 | not built |
| the key folded into one word with a random weight | about 16 | not built; a false match has probability n / 2^61 |
| **powers of the fingerprint, and a polynomial that gives its bucket** | 20 | exact; the blocks and the bucket need no MAC, which also halves the local products |

Interpolation is quadratic in a part's length, so a part has at most 1,023 keys, and a list of a million
sends as much as before. Two listed keys can share a fingerprint; they go to different parts.

Alternating on an idle 2-core machine, 2 keys against 100 took 266, 212 and 204 µs before and 79, 83 and
113 µs after, and 19.4 KB instead of 34.5 KB. With 12 keys the medians were 598 and 329 µs.

A re-audit of 880,000 payments against 100 added keys alternated between commits ac03124 and 9706896, on 60
auditors and 32 vCPUs without AVX-512, with the data in memory. The later commit has all other changes
between them too, and no record was reshared, so none needed its authenticator checked. The host was busy. A
first pair is missing: the earlier commit timed out at 110 s while its processors waited 1,674 s for the
host, and its directory spoiled the next run.

| commit | transactions a second | CPU for each, µs | the run's wait for the host, s | `day close` afterwards, s |
| --- | --- | --- | --- | --- |
| before | 31,300 | 614 | 571 | 4.3 |
| after | 46,500 | 396 | 449 | 2.4 |
| before | 42,300 | 532 | 262 | 3.4 |
| after | 77,000 | 335 | 61 | 1.6 |
