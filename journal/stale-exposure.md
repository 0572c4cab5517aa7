# A late checkpoint must not read as a pass

## Problem

`daily_exposure` kept its last `pass` while a breach was over 60 s old. Five known issues were cases of it: a busy
machine, corruption beside a withholding auditor, long outliers on the links, and a liar among 4 holders. Each earlier
patch had only moved the threshold, since no protocol keeps a deadline under unbounded delays.

## Options

None was benchmarked; they differ in what they get wrong.

| source of a payment's age | why not alone |
| --- | --- |
| ledger time, as a ledger rule | It gains at most 1 s for a stall of any length, and a gateway that is cut off hears nothing. |
| the batch's attested time against the reader's wall clock | A gateway's clock is not required to be right, and the attested time can step. |
| the reader's monotonic clock | It knows nothing of the payments from before its start, and a firm's command has just started. |

Chosen: the monotonic clock wherever it knows, and otherwise the wall clock, with an unknown or future time counting as
overdue. A proof of recency bounds an age from above, and having seen a position bounds it from below. The threshold is
55 s, since a batch's time can be 4 s off and observations are a second apart.

| what is uncovered | why not |
| --- | --- |
| an index row for each group, updated with each batch | Shared rows go into segments, whose bytes are fixed. A local row is lost by an import, and a firm's reader has none. |
| all positions after the latest checkpoint | My first guess, and wrong: a checkpoint skips the dates that have another policy. |
| all positions after the date's latest verdict | Right, but a rarely used date scans hours of batches. |

Chosen: the later of the last two, where the checkpoint must have the policy in force. The scan ends at the first batch that is
not overdue, so it reads one batch while checkpoints keep up, and at most 20,000.

A report of an open day still gets 503 without a proof of recency. Serving it with `stale` rows would give an outdated
`status` to the commands that file statements. The overview and the metric need no proof.

## State

No ledger state and no message. A gateway has a log of 56 observations, and two tasks with a period of about a second.
The page has one more timer. Nothing went: the delays remain, and so do their expected failures.
