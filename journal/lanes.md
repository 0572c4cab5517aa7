# Lanes

## Problem

Every transaction drew its 7 auditors independently, so every block involved all 60. Each made a commit,
an acknowledgement and a vote for a few transactions, and sent answers to 55 peers. Relays bundled that traffic,
at the price of two more hops and their lingers. By a fit to measurements, only about 140 of 780 µs of CPU for
a payment were work on the payment.

## Options

The message counts are calculated for one block with 40 members, 12 firms and 60 auditors.

| draw | deals | commits | answer messages | who shares a committee |
| --- | --- | --- | --- | --- |
| independent (d993dcc) | up to 2,400 | 60 | 3,300 without relays | nobody |
| one auditor for each batch and firm ([experiment](../experiments/main-path-variants)) | 480 | 60 | up to 3,300 | the transactions of a batch |
| **lanes** (62eb1d6) | 480 | 12 | 132 | the transactions of a lane |

A draw for each batch only saves deals: with 40 members, every auditor is still drawn in nearly every block.
Lanes keep each committee's distribution (`committee_of_a_lane_has_the_distribution_of_the_independent_draw`)
and correlate the committees of one lane, which docs/security.md states.

At 4,000/s with 1,500-byte packets, the medians were 297 ms with lanes, 335 with a draw for each batch and 366 with the
independent draw. [These were single, noisy runs](distance.md#each-mechanism-by-itself).

## Details that mattered

- The draw of a stored batch must stay reproducible, so a roster change starts lanes, and earlier positions keep the
  independent draw.
- An auditor now has a lane in only one block of five. When two firms were cut off, most of their auditors were
  suspended as silent before a lane of theirs was overdue. They were then never found absent, and their
  transactions waited for the full deadline: a p99 of 4.1 s for two seconds. Absence is now recorded for a
  suspended auditor too. Only the run on separate machines showed this, because the simulator's tests of absence had
  one auditor in each firm.

## Not built

Auditors outside a lane still follow every block and sign a progress report four times a second. Sparse feeds
and unsigned heartbeats would remove that cost, which grows with the number of auditors.
