# Re-audit verdicts in listings, and what the plots measure

## Re-audit verdicts

A payment that a re-audit had failed still read `sanctions: pass` in every lookup and listing.

| option | result |
| --- | --- |
| Overwrite `verdicts` | Rejected: a verdict is final, and must match its certificate. |
| Store the latest verdict in each batch record | Rejected on paper: every re-audit would rewrite all batches. |
| Join each page with the recorded re-audit events | Chosen. Without a re-audit it adds one empty scan to a page, and no byte to its JSON. An older version is read only for positions that later ones left open. |
| Send re-audited transactions again in the stream | Rejected: existing consumers would count them twice, and a position cursor cannot resume them, so a reconnection would lose some silently. The stream sends the number of re-audit verdicts instead. |

Gateway CPU for a page without re-audits, in three alternating runs of development builds on a loaded
32-core machine: 10,000 rows took 5.6 to 6.8 ms in release 0.1.0 and 6.2 to 7.4 ms now; 200 rows took 0.18
to 0.26 ms and 0.18 to 0.22 ms. The index's store changed between the two as well.

A restarted gateway serves final verdicts before its index is complete, but "no re-audit" is not final.
Answering 503 would have ended listings whenever the ledger is down, so such entries are marked
`incomplete`.

## Plots

A gateway that had been stopped for 20 s under 200 payments/s plotted 4,240/s. It left out a backlog only
while it was not "synchronized", which tolerates 100 blocks.

| option | result |
| --- | --- |
| Use the block's time | The certified header has none, and its encoding is frozen. |
| Spread a backlog over the gap | Rejected: after a real stall it shows throughput during the outage. |
| Leave out only the blocks before the session opens | Covers a restart, but no pause or partition. |
| Record the measured time of each interval | Chosen. A rate is a count over that time, and an interval without any is a gap, not a zero. |

Blocks that waited in a socket buffer each claim to be the latest, so a backlog count does not reveal a
pause. The gateway detects that from the step of its own clock.

A first version also waited 2 s after every start, which hid the first payments of a new cluster. The block
after the session opening needs no such wait. Only the chosen options were built.
