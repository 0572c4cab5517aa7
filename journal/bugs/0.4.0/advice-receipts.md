# An advice's receipt hid a failed re-audit, and an unbound id

**Symptoms.** A receipt said `sanctions: pass` after a re-audit had failed the payment. The advice of a payment of release 0.2.0
verified with any `payment_id`.

**Fix.** A receipt has `reaudits`, read at each request and so also for a retry. An opening below version 3 is refused before the
advice log sees it, unless the caller allows it. The check is on the opening, not on the position, because a sender can still make such a commitment.

A request about the position would name the receiver, which ruled out the code that lookups use:

| need | option | result |
| --- | --- | --- |
| the latest block | An immediate recency query | Shows ledger nodes when the member verifies. |
| | The periodic query | Chosen. It adds up to 500 ms, beside the write to the advice log. `advice verify` keeps 16 requests in flight instead of 4. |
| verdicts from before a gateway's start | Read the position's range from a segment | Narrows the receiver's payment to 4,096 positions. |
| | Evaluate the payment under the re-audit's policy | Invents a verdict for a cancelled or stranded row. |
| | Copy all recordings once, in the background | Chosen. The gateway then has the rows of one that never lost its disk. One row stores the progress. |

Without either, the receipt is marked `incomplete`. A 503 would have stopped all bookings in a ledger stall.
