# The ledger nodes' work for each block

This continues [block-cost.md](block-cost.md) and [archiver-cost.md](archiver-cost.md). The 12 ledger nodes took 28% of all CPU at
20,000/s, and 60% at 100/s.

## Certificates

Simplex broadcasts each notarization and finalization: 264 of a block's 700 consensus messages. On one machine a certificate often
overtook the ninth vote, so a node verified its 9 signatures after it had received 8 of the votes.

| option | certificates that a node sends for a block | |
| --- | --- | --- |
| broadcast | 22 | |
| hold for 30 ms; a peer that needed one gets all at once for 1 s | 18 to 22 on a busy machine | Built. A node that is among the slowest 3 sees the finalization first and never votes to finalize, so nearly every peer counted as lagging. |
| hold for 50 ms, replace the notarization by the finalization, and count a later vote as progress | 1.2 | Chosen. |

With an honest leader all `n - f` honest nodes vote, so each assembles both certificates. A lying leader, or a broken link while `f` nodes are
down, costs the hold. One timer and one queue came.
