# The proof at 24 keys

This continues [proof-format-4.md](proof-format-4.md). The default size class rose from 12 to 24. The question was whether anything grows faster than it must, or is spent on padding.
**Nothing that matters is superlinear, and no format changed.** Two changes save about a tenth of the proof's time at 24 and 48 keys.

## Measurements

`cargo bench -p curlew-proof -- 40 400000 KEYS 24`, without link-time optimization, on a Zen 5 with a load average above 100. Times are µs for a payment, in 3 alternating runs of 304e22a3 and of the changes below.

| keys | bytes | dealer before | after | 7 holders before | after | best batch before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 27,822 | 70, 48, 46 | 59, 46, 56 | 48, 37, 35 | 42, 36, 40 | 108, 81, 76 | 91, 74, 92 |
| 24 | 38,474 | 90, 81, 62 | 65, 63, 64 | 53, 50, 41 | 43, 44, 45 | 134, 126, 100 | 99, 97, 93 |
| 48 | 59,378 | 139, 143, 118 | 121, 111, 107 | 70, 72, 64 | 65, 61, 58 | 202, 191, 156 | 154, 151, 154 |

At 12 keys the gain is inside the noise. Four more pairs with 24 keys and bundles of 64 had best batches of 138, 135, 138 and 135 µs before, and 128, 134, 129 and 126 after.

A key costs 26 words for each of 4 seats, or 793 bytes, and each doubling adds a round of about 1 KB. 18 of those words are the one-hot digits of its bucket.
The only quadratic steps are the residues of the fingerprints and the search for repeated keys, under 5 µs at 24 keys.

## Changes

| change | its symbol before, at 24 keys |
| --- | --- |
| Expansions of over 32 words use 512-bit VAES, where the processor has it. | 15 of 182 µs |
| A slot's 6 lines are multiplied as a tree: 34 products with 20 reductions, for 40 and 40. | 10 of 182 µs |

I did not time the two separately.

## Not built

| idea | estimate | reason |
| --- | --- | --- |
| Cache the quotients of the padding keys, which are the same in every payment | 5 µs with 12 real keys of 24 | The dealer's time would follow the number of real keys, which the size class exists to hide. |
| Binary digits | 2 KB less at 24 keys | The slot rounds would have degree 12, which takes about 4 times their time. |
| One word for each digit, with its one-hot entry as a cubic in the slot rounds | 5 KB less at 24 keys, 1.5 KB at 12 | Degree 18, a range check inside the sumcheck, and a second format for every auditor and for openings. The dealer's slot rounds would take about 9 times as long. |
| 1,024 or 16,384 buckets | 4 to 5 KB more, and about equal | A digit costs 2.2 KB at 24 keys, and the quotient has 4.2 KB. |

The estimates are counts of words, and none was measured. A member whose link is the limit saves 28% of its bytes with class 12.
