# Segments and pruning

## Problem

At 580 payments a second, release 0.1.0 stored 9 KB for each payment, an empty gateway replayed the whole ledger, and an
operator's `holders` read every block. The goal was 2 KB, and no recovery or query that depends on the number of blocks.

## Who computes a segment

| option | judgement |
| --- | --- |
| The state machine hashes settled batches, and keeps an accumulator. | It is on the serial path, and cannot cover the history of 0.1.0, which the state has forgotten. |
| **Each node builds it from its archive, and a quorum of reports certifies it.** | Chosen. Execution counts 12 entries for a segment. Old history is the same case as new, and the quorum also shows that enough disks hold it. |

Segments cover heights and hold the batches *settled* there. Ranges of positions would need an exception for every stuck
batch. The floor does wait for such a batch: its holders replay from its ordering block, and no day closes until it is
written off anyway.

## One tree instead of an index for each query

Day reports, holders, re-audits and listings each need a lookup with a proof of completeness.

| option | judgement |
| --- | --- |
| Roots and counts in ledger state, one kind for each query | New state and a new proof for each query, on the serial path. |
| Ledger nodes answer queries, and a reader takes `f + 1` equal answers | It needs versioned reads, and 4 times the work. |
| Gateways download all results in the background | 40 copies of everything, and nothing for operators. |
| **Ledger nodes run the gateway's indexer, and certify its rows in a copy-on-write Merkle B-tree** | Chosen. The queries are unchanged for both kinds of reader, and the server only returns blobs. |

The cost is that the formats of index rows are now certified history, and a cold lookup takes a round trip for each level.
Members' logs are not in that tree: 40 append points would rewrite 40 paths in each segment, an estimated 4 bytes a payment.

## Signatures

Keeping 4 original votes costs an estimated 56 bytes a payment at 580/s, on each of 12 nodes. Erasure coding would cut that,
at the price of repair and re-encoding whenever firms change. The design had each auditor sign a segment's root and a bitmap,
which needs the auditor to remember its votes or to download the segment. Showing it its own signatures needs neither, works
for old history and after a lost disk, and is optional, so pruning never waits for an auditor. Measured: 0.8 bytes a payment.

The segment drops the proof root, an estimated 21 bytes a payment at 1.5 payments a batch. No advice and no draw needs it, and an honest
holder votes on a position under one root only.

## Returning auditors

The design held the floor until every auditor had applied the events that move rows. One absent auditor would then fill the
disks, and a restored backup needs the pruned events anyway. Segments keep the whole result of every block with such an event,
so the auditors' catch-up did not change. These results, the tree and the index rows are within the 10 bytes by which a
payment's 74 exceed its 64 random ones.

## Holder counts

A histogram alone is wrong after any loss. Counts by pair of auditors grow to 500,000 entries with 1,008 auditors. Counts by
auditor are exact for losses within one firm, because no payment has two holders there. Each is keyed by the auditor's last
loss, so a repaired range needs no bookkeeping beyond its recount. Losses in two firms still scan.

## What went wrong

- The builder reads a re-audit's votes from the blocks that a later event names. With a retention of 1 s, 17 of 150 simulator
  seeds built no further segment; in the 7 that I traced, every node lacked one pruned block. No invariant noticed until I
  required segments to reach the latest block. A running job now holds the floor, and 200 seeds pass.
- A merge that drops other members' batches by the floor in memory loses rows if the floor itself is lost in a crash. A merge
  now reads the floor from its own inputs.
- A subscriber replays up to 100 blocks even where it may skip them, so a floor closer than that would strand it.
- Every gateway first imported all members' sessions, which one member can make arbitrarily many.
- A model's review found that one ledger node could restart a gateway that only lagged, by showing it a segment.

[The manual](../docs/operations/history.md) has the measurements. The total of 2.0 KB is at the goal, not under it; shares are half of it. The
archiver's thread took 10% of a ledger node's CPU at 580/s, and 12% or 2.4 µs a payment at 12,000/s, in a development build, which verifies each segment a second time.
