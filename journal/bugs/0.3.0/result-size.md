# A block result that no node can decode (K8)

## Found by

A model reviewer, from reading.

## How it showed

In the state machine with 250 members and 262,500 open batches, one auditor's acknowledgements of about 10 MB gave a result that
does not decode. With 175,000 batches it still decoded. It was not tried on real processes, where deadlines keep so many batches
from accumulating.

## Cause

Each acknowledgement or vote of about 40 bytes can close, decide and settle a batch, and nothing limited the batches that one
block changes. The result is checked only after the block is final.

## Fix

Reports, deadlines and job steps each have a budget. A report's further items are ignored, as if the proposer had left them out.
Deferring only the events was rejected, because a `Voted` event says that its own block holds the votes. Repeated votes on a
closed batch cost nothing, or stuck batches could use up every block.

One step of one job is bounded by the limits on groups, windows and job sizes, except for a resharing's plan, which repeats the claim of each auditor
with recorded corruption. About 40 lying auditors could fill it, so the longest claims beyond 8 MiB are emptied. `long_claims_of_many_auditors_*` tests that function alone.
Two other sites of the review need no
change: a request for an endorsement above its limit leaves the original votes in place, and a report of 512 acknowledgements and
512 votes fits in a frame. Its three panics have guards: a job ends when the roster changes, staged roster changes are validated
together, and members are never removed from a policy's index.

## Tests

`acknowledgements_that_settle_a_backlog_take_several_blocks`. It failed without the budget. The budgets of deadlines and jobs have
no test of their own.

## Cost

A block changes at most about 6,400 batches of one transaction, or 1,900 full ones of 7 holders.

## Steps and posts

The largest plan of a checkpoint and its skipped positions could together exceed a result, by calculation. The event that starts a step is now left out if the result would exceed 11 MiB, so
that job times out and repeats, and no node stops. `step_that_exceeds_the_result_limit_is_not_announced` tests that function alone; no known workload reaches it.

| post | bound within an entry of 257 KiB |
| --- | --- |
| a claim or a census | 1.25 bits for each of at most 1.6 million positions |
| a checkpoint's vote; a re-audit's vote or summary | a byte for each subject; about 1.5 bytes for each of at most 131,072 positions |
| the disputes of a resharing | They grew with the square of the auditors. The author now sends at most 4,096. |
| the stored rows and tag results | The only auditor of a firm could get most rows of a job that was sized for 1,000 auditors. A job now has at most 90,000 rows for each auditor of the smallest firm. |

The last bound assumed that a job's seats spread over a firm's auditors. They do not if most of those are down, or if a repair selects the rows of one auditor, which the fixed
placement gives back to it. In the planner's tests such posts had sets of 393,236 and 376,316 bytes.

A plan now ends once it has 140,000 rows and also spans 140,000 positions for each receiver of the firm that has the fewest. An auditor then has at most 140,000 seats, in the second
case on average, with a standard deviation under 400. A limit on the rows alone would have made the jobs of 1,000 auditors 10 times smaller.

`post_of_the_last_running_auditor_of_a_firm_fits_in_an_entry` and `post_of_an_auditor_that_gets_all_its_seats_back_fits_in_an_entry` fail without the limit. It was not run on
processes. Networks of up to 63 auditors never reach it; larger ones get smaller jobs while a firm has fewer than 12 receivers.
