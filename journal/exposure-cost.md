# The cost of a checkpoint

## Problem

At 20,000 payments a second the p99 rose to 0.7–1.2 s about every 30 s, the period of checkpoints. One
checkpoint sent 2 GB through the main threads of 7 auditors and took 23 s on the custody threads: 4 s for
`daily_exposure` by its benchmark, and most of the rest for two scans. [mpc.md](mpc.md) and
[checkpoints.md](checkpoints.md) have the earlier designs.

The attributions in `curlew-mpc` are from memory. A search returned the openings of Damgård and Nielsen
(2007) and of Goyal, Song and Zhu (2020), and neither protocol. The security argument in docs/mpc.md
is a model's.

## Roofline

A mask that covers the field has 61 bits, and comparing them takes about one product for each. A word is
7.6 bytes. Opening a value through one seat takes 12 words, and a product through one seat at least 9.

| for each total | before | floor | now |
| --- | --- | --- | --- |
| mask bits | 122 at 132 words | 61 at 12 | 61 at 15.75 |
| products | about 125 at 54 words | 60 at 9 | 29 at 15.75, and 30 at 24 |
| 280 groups of 40 | 1,964 MB | about 115 MB | 191 MB |

A read of a flow must copy, decrypt and multiply about 670 bytes, which I estimated at 0.6 µs. It takes 2.1 to 2.3.

## The circuit

The gains are counts of words, applied in this order; their product is about the measured factor of 10.3.

| change | gain |
| --- | --- |
| One comparison for each total. The sum of a group's high limbs gets one more, which fails the group if a total wrapped. | 1.75 |
| One recursive check instead of a MAC for each value. | 2.0 |
| Squares are opened to one king, which also computes the only inverse root. | 2.0 |
| Random values with 4 seeded shares, digits' products through kings, and digits merged one by one. | 1.5 |

Alternating on an idle 2-core machine with AVX-512, the benchmark took 3.62, 3.81 and 3.65 s before, and
0.70, 0.67 and 0.47 s after.

The first build recorded a copy of every product for the check. In a day close of 200,000 payments the
kernel then spent 19% of the auditors' samples on fresh pages, and 1% once the check read the products
where they lie. Those are single runs on a busy machine.

| not built | why |
| --- | --- |
| pseudorandom secret sharing | A random value costs each seat 20 AES words and 20 products, against 2 words and 1.75 products with seeded dealing. It would save 15% of the traffic and about double the CPU time. |
| kings for every product | 12% less traffic for 30 more rounds. It would also open degree-6 sharings that depend on the totals, where a seat that has missed a seed pads with known words. |
| equality of blocks of 8 bits as a polynomial in their distance | About 48 products instead of 59. |
| skipping a group that has already failed | It helps only while members are in breach, and needs ledger state. |
| inverse roots with IFMA | Only the king computes them now: 2% of a checkpoint's samples. |
| preprocessing during the interval | The committee is drawn when the checkpoint starts. |

The check pairs words into elements of the extension field. That doubles its multiplications, but the
existing vector kernels apply, and the recursion's soundness error is negligible beside the 2^-61 of the
first coefficients.

A king can do something that the usual argument for additive errors does not cover. With 3 shares and the
square, it knows a root's polynomial up to its sign, and can give each seat a factor for which the bit is 1
in both cases. That bit passes the check, so the seats compare a hash of the announcements. The test shows
that different announcements abort for this reason; it does not carry out the attack.

### Rounds, which I had ignored

Merging digits one by one takes 30 rounds. Together with the authenticators, a day close went to 154
rounds, and on the simulator's slowest links 4 seeds of 2,000 missed the 60 s for a breach. Now a round
merges as many pairs as fit in 16,384 products, which is a tree for small networks, and
`daily_conservation` runs in a second session at the same time. By count, a small close has about 80 rounds.

### Tests that fail without their fix

| removed | failing test |
| --- | --- |
| the check of the bits; that of their products | `total_is_not_opened_after_a_wrong_term_for_a_king`, for each |
| the check after the opening | `verdict_is_not_opened_after_an_error_in_a_borrow` |
| the comparison of announcements | `total_is_not_opened_after_a_king_announces_different_values` |
| the pads | `terms_of_a_square_are_padded` |
| the coefficients; their independence between chunks | `errors_that_sum_to_zero_fail_the_check`, for each |
| the masks of the last claim | `last_claim_does_not_reveal_that_all_operands_are_zero` |
| the confirmation before a coin | `no_coin_is_opened_while_a_message_is_outstanding` |
| the top bit of the mask | `masks_of_totals_cover_the_whole_field` |
| the guard | `exposure_fails_a_total_that_wraps_to_less_than_its_limit` |
| the guard's own input to the zero test | `exposure_fails_a_group_whatever_its_totals_wrap_to` |
| the bound on the sum of a group's limits | none at first; now the same test as for the guard |

## The scans

| change | gain |
| --- | --- |
| The last of 7 holders is in no quorum and reads nothing. | 10 reads instead of 11 |
| The corrections of the runs come from a table, without those that are zero. | 4.3% of the samples, then 1.3% |
| A group's slot is searched by one integer. | 1.9%, then inlined |
| A row's holders come from one table, without branches. | they were 4.5%; not measured again |
| The ledger paces each scan over 5 s instead of 2.5 s, and a retry over half of that. | no CPU time |

The scans still take about 20 µs for each payment. Their profile is flat, and about three quarters of it is in the
vault: reading from the page cache, two layers of decryption and the expansion of seeds. I looked for a way
to read each row once:

| option | why not |
| --- | --- |
| keep the rows in memory | 40 MB of fresh pages on every auditor, for an estimated 30% |
| keep the corrections as whole vectors | About 11 additions of a flow into a table of 15 MB cost as much as the second read. |
| a challenge for each run that its two firms do not know | One inner product for each run and row, and a key for each pair of firms. |

## The effect on the p99, and a wrong premise

These runs alternated on an undisturbed machine with 32 AMD EPYC vCPUs without AVX-512: 60 auditors, 20,000
payments a second for 78 s, which includes two checkpoints. Both builds are of commit 90d5e65, one with
the circuit, the first three changes of the scans and the pacing reverted. They predate the authenticators.

| | before | after |
| --- | --- | --- |
| p99, ms | 385, 367, 366 | 368, 366, 366 |
| worst p99 of one second, ms | 420, 400, 400 | 390, 390, 390 |
| custody threads for each checkpoint, CPU-s | 25, 23, 23 | 14, 14, 14 |
| their peak over 2 s, cores | 3.6, 3.3, 3.4 | 1.8, 1.8, 1.8 |
| duration of a checkpoint, s | about 15 | about 13 |
| wire for each payment, KB | 30.0 | 27.7 |
| CPU for each payment, µs | 1,078, 1,009, 1,002 | 991, 982, 999 |

**The p99 did not move, because the old checkpoints did not hurt it on this machine.** The slow runs were on
hosts that took 5 to 15% of the processors' time, and more whenever our load rose. In one such run the first
checkpoint, while the host took 2%, is invisible, and the next two, at 10%, are not. A checkpoint now adds half
the cores and a tenth of the traffic, which should help there, but I had no disturbed machine on which to
alternate the builds.
