# Write-offs, and the progress of re-audits

## Problem

One accepted transaction with fewer than 4 holders stopped every later checkpoint. Dropping it is dangerous: its receiver alone
would fail `daily_conservation`, so whoever can have a row dropped can learn who was paid.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Who knows the group of a settled position? | The ledger keeps it until it is folded, an estimated 1 to 2 bytes a position in every snapshot, without bound during a stall. Or the motion names it. | The motion. Each firm verifies it against the ordering block. |
| What shows that a row is lost? | The claims of repairs select only short rows, so no claim means either healthy or gone. | A census of all rows, in which an absent auditor holds everything. |
| Which totals do members get? | The sender's group without the payment, or nothing of the group. | Nothing, and no discrepancy notice. A notice leads to a correction, which is public. |
| How does a checkpoint know its set of rows? | A digest of the positions, or the positions to skip. | The positions to skip. They are few, and the census and the remaining holders need them anyway. |

The first census started only after two shortfalls. A holder that has discarded its share causes no shortfall, since the
other holders still list it: the runs disagree instead. Four tests reached 43 attempts without a census. It now also starts with the fifth attempt.

## Re-audits that depended on the draw

Three tests were swept over 50 seeds.

| test | failing seeds | cause | change |
| --- | --- | --- | --- |
| 3 firms sign false verdicts | 5, and 1 in its setup | Only 8 of 330 committees are honest, so all failure rates were near 100% and the rows moved at random. | A signature that contradicts 4 firms costs its firm all seats. |
| a liar is silent to one peer | 20 | The peer waited out its timeout on a clock up to 22% slower than the others', and missed their next round. | It announces the wait, and gets a quarter more time in that round. New committees separate the pair. |
| a liar aborts everything | 2 | Presumably an honest auditor held every aborted row too, which 8 firms and 40 rows allow. | The test has 160 rows, and all such holders rank first. |

The first guess for the second test was that the pair met again after the move. Separating it left 28 of 53 runs failing. A delay
notice for the whole job was worse, 245 moves for 16 rows, because the liar's own notice extended its victim's wait. The notice now names its round.

A liar that sends a notice and then stays silent can still make a victim with a much slower clock miss one round. That costs one more move.
