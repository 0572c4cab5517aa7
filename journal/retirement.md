# When a leaver retires, and what an aborted check moves

## Problem

The ledger inferred from a drain's counts that a leaver held nothing. It tracked up to 1,024 stranded positions, repeated the drain beyond
that, and had three special cases for absent leavers. Three expected failures remained: it retired the absent last holder of a row, it
retired a leaver that ran without its volume, and it never retired leavers after more than 1,024 stranded rows had expired.

## Options

Only the last was built.

| option | result |
| --- | --- |
| The drain does not end while a leaver claims an unmoved row. | No new message. But 1,024 stalled ranges stop a campaign, an absent leaver stalls every range, and claims made without the volume would stay valid after its return. |
| The leaver reports unasked. | It does not know the write-offs, or when its drain has ended, and a scan after each commit reads the whole vault. |
| A census by all auditors. | One job for each 1.5 million positions, at every auditor, for a question that one of them can answer. |
| **The ledger asks the leaver, as a job.** | Jobs already repeat their posts, exclude a restarted process, and wait for the check of the disk. |

## Wrong guesses

- "A leaver with a loss on record needs `--lost`" was not enough. A loss leaves the record when its repair counts no stranded row, and a
  repair does not count a row with no claim, or with 1 or 2 that liars could explain. The converted test of the repeated drain showed it.
  The ledger now remembers the losses whose repair ended while 4 firms had a loss or corruption.
- Requiring a report of every leaver kept a replacement that had never started from being removed. The ledger has no record of its disk,
  so it has no share, and is retired without a report.

## Aborted checks

Among 7 firms a liar has a seat in every committee, and can abort every tag check. Version 3 then moved the row as `unverified` after 60 s,
or after 10 minutes of outages. Deleting only that rule would have left a second path: a checkpoint that has waited 10 minutes forced the
move whatever the check gave. Now a check without a result moves nothing. The price is that the row, and a checkpoint that needs it, wait
for an eighth firm.

## Balance

| | gone from the current rules | added |
| --- | --- | --- |
| timers | the erasure period; 3 durations of aborts | the interval of queries; the command's wait for a report |
| states | `Erasing`, `Stranded`, tracked positions, 2 flags of a repeated drain, abort counts | `Drained` with its query; the unconfirmed repairs |
| messages | the post `NoFurtherHolder` | `VaultQueried`, `VaultReport` |

The deleted rules stay in `compat` modules for the replay of version 3.

## Confirming a repair

Of the seeds 900,000 to 900,149, one failed: a leaver lost its disk among other losses, so its repair stayed unconfirmed and it waited for `--lost` (K9). No row was lost.

| option | result |
| --- | --- |
| The simulator's operator runs `--lost`. | It hides the wait, and a real operator cannot tell this case from a lost row. |
| Every repair among 4 losses includes a census. | It slows the most urgent repairs, for a question that only a later leaver asks. |
| **A census of all rows, only for such a leaver.** | Chosen. Six claims are 4 honest holders despite 2 liars, and the history excuses the positions without a row. |

The census continues from its first short row, at the intervals of the leaver's query. One state of a leaver came, with its delay; no message did.
