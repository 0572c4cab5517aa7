# Bounded recounts of holders

## Problem

A segment recounted every range of 65,536 positions that its blocks had changed. One corruption report can cover all history, and the ledger takes any range from one
auditor. A model's review computed 10 CPU-minutes for a month of payments, and a file above the size limit from 36 billion payments. With scaled constants, all
ledger nodes then failed to build that segment for ever, and nothing showed it. An expiry after a shorter `--retention` has the same effect.

## Options

| option | verdict |
| --- | --- |
| Bound the reported range on the ledger | A real loss can be that large, and many small reports add up. |
| Recount 1,024 ranges a segment, and carry the rest | At 26 ms a range (computed from 0.4 µs a payment), that is 27 s for a segment that takes 6.5 s to fill at 20,000/s. A liar would still outrun the archiver. |
| Recount one range for every 2 blocks of the segment | Chosen. Blocks are at least 40 ms apart, so recounts take at most a third of a thread at any rate. |
| Derive the new tally of a fully covered range from its counts by holder | It needs no scan, but still rewrites every range. It would make queries cheap while ranges are stale. Not built. |

The stale ranges are a range set under a key of their own, so a segment without any has the bytes that 0.3.0 gives it. The total keeps the old tallies of stale ranges:
subtracting them at once would read every one. A query subtracts and scans them, so it stays exact, and slow until the recount has ended.

The recount goes round from where it stopped. Starting at the lowest index would let repeated reports starve the later ranges.

Segments of protocol version 3 and earlier get a bound of 1,024. That unblocks a network that is stuck at its upgrade, and changes no segment that was built in seconds.

No timer came or went. One value came: the stale set with its cursor.
