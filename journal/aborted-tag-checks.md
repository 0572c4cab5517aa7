# Aborted tag checks, and the checkpoint interval

## The interval

A slow liar extends a checkpoint to 38 s ([slow-auditor.md](slow-auditor.md)). The default interval is now 15 s, which makes
53 s. Genesis files and snapshots store the interval, so a version 1 ledger replays with its own. The cost of twice as many
checkpoints under load is not measured.

## Seed 1113

It has 9 firms, and auditor 6 changes 30% of its job messages. From 110 s to 303 s it had a seat in every resharing job,
although each left out 2 firms, and the checks of tags kept aborting. The jobs without it, at 44, 94, 104 and 314 s, moved every
row that they checked.

A failed job named the new holders with the highest sum of seats in aborted checks and of missing rows. With 7 receiving
firms, all tie on seats. An honest holder that a changed message had cost one row therefore outranked the liar.

| option | result |
| --- | --- |
| no change | Of seeds 0 to 3999, 1113, 1710, 2654 and 3660 fail. |
| rank the named auditors by their number of failed jobs, instead of latest first in random order | My first guess. 1113 still fails, since the liar is rarely named. |
| that ranking, and the maximum of each count apart | 6 of 5,625 seeds fail, among them 3835 and 4417, which pass without it. A liar that is named rarely appears to stay behind honest auditors with older counts. |
| only the maximum of each count apart (chosen) | Of seeds 0 to 3999, 1710 and 3660 fail. |

That 1113 now passes shows little, since any change alters the run. The evidence is the test
`liar_that_aborts_checks_loses_its_seat_although_honest_holders_lack_rows`: without the change, a liar keeps its seat for all 60 s.

## Remaining failures

[fault-table.md](fault-table.md) has the causes that were found later.

Eleven of seeds 0 to 9999 fail, and each also fails without the change. The build had the sources of 1ed041c except for
the default interval, which every random run overrides. Only the last column is inferred.

| seeds | trace | probable cause |
| --- | --- | --- |
| 1710, 4798, 4859, 8259 | The gateway that regresses restarted on an empty disk. | The documented limit. I did not check the votes on the ledger. |
| 3660, 6042, 6884 | Two job liars. Until the limit, a re-audit's rows move again and again, mostly with success. | Aborts name nobody, and few draws leave out both liars. |
| 8216 | Two job liars and 12 firms. From 164 s to 342 s the exclusions rotate among 6 honest auditors. The first job after that without the withholding liar moves all 13 rows. | One withheld message also aborts rows in which the liar has no seat, so it never has the most seats. |
| 6199 | One liar corrupts rows. Position 89 has it and 5 honest holders. Most late jobs report one failed tag. | Unknown. |
| 7642, 9334 | Batch 5, and batch 1, stay unsettled. Each run has 3 double signers that withhold or falsify answers, a job liar and a cheating member. Every undecided transaction has exactly 4 honest holders, among them the auditor (5, and 0) that the run declares lost within its first 4 s. | A retired auditor is disconnected, which leaves 3 honest holders and is beyond the promise. `is_unevaluable` still counts its disk. The check is unchanged. |
