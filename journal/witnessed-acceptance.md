# Witnessed acceptance

## Problem

A holder may answer only for an accepted transaction; otherwise a member learns the outcome of a payment that it
then lets be refused. Acceptance was a ledger event, so a payment crossed the ledger twice before its verdict. At a
round trip of 30 ms, a crossing takes 140 to 160 ms.

## Decision

Ledger nodes give receipts for the acknowledgements that they have synced, and a quorum of seals must precede a
refusal ([the protocol](../docs/internals/main-path.md#witnessed-acceptance)). From a holder's commit to its quorum of
receipts took 56 ms at 20,000/s, of which 30 are distance. The rest is the wait for the slowest of 7 holders
and the witnesses' sync.

| option | verdict |
| --- | --- |
| 2f + 1 receipts | One lost disk makes it unsafe or deadlocks it. The quorum is n - f. |
| an accepted proof root for each transaction | Not built: certificates and vault rows name one root for a batch. A witness instead waits until each transaction has 5 acknowledgements of one root, so that no other can reach 6. A batch that misses this takes the path through the ledger. |
| holders exchange masked answers before the acceptance | Not built. It would save an estimated 18 ms, and needs a new argument for privacy. |
| the ledger drops a vote that precedes its acceptance, and the holder repeats it | Built first, and wrong. A sweep of the simulator lost verdicts that a gateway had served. The ledger now keeps such votes. |

## What a review found

A model that wrote none of it aimed the simulator at seals, lost disks and epoch changes. It found two ways in which
a batch stayed open for ever, and no bound on a witness's evidence or on one client's share of the mempool
(e880b80, fdbfe43).
