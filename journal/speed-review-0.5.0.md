# Review of the protocol changes after release 0.4.0

A model that wrote none of these changes read each against the code. It built and ran nothing, so no history below was reproduced, and its figures are computed from constants and from the documented costs.
It asked about safety, liveness and privacy with `f` lying firms and lying members, the rolling upgrade, and restarts. Except for the skipped log, it read work in progress, and it has not checked any fix.

## Checkpoint delays

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| C1 | upgrade | `recover_rows` sets `partial_retry.due_ms` under version 4, whose snapshot omits it. One node restarts, and version 5 activates while the task is blocked. The nodes' states then differ. | Set it only under version 5. |
| C2 | order | A task under policy 1 is blocked, and no payment follows. A partial checkpoint fails a group under policy 2. The task has the same end, keeps its subjects, and later passes that group. | Remove the subjects also for a later policy. |
| C3 | R6 | The blocked task's repair gets later rows, with its own deadline. After 10 minutes of blockage, a row of 15 s with 4 holders and a liar moves as `unverified` without its wait. | A separate campaign for later rows. |
| C4 | 3 liars | They keep a group's only row from being folded, and add its counter, totals and a tag under their own key. The group gets any verdict without a mark. | Withhold a group unless 4 firms' dealings use its slot. |
| C5 | liveness | Early seals end at 128 windows, after about 25 minutes, or 11 with a voidable member. At 20,000 payments a second the range reaches its limit after 28. Later breaches read `stale`. Each partial checkpoint scans all flows since the stored one, unpaced. | Merge windows, pace the scans, and document the bound. |
| C6 | liveness | With one firm down, a liar is ready for the task but not for partial checkpoints. Its rows have 5 participants there, no repair avoids it, and its accomplice's group stays withheld. | Repair what the partial checkpoint lacked. |
| C7 | minor | A written-off group is withheld instead of failed. A retry can grow more than 3 times. Rows that make the runs disagree start no partial checkpoint. | |

Sound:

- Plans, outcomes and committee messages of version 4 are unchanged. One partition adds no framing.
- Each partition verifies its products before the sessions are joined, and the join keeps every abort.
- Counters, withholding and the authenticator test of an incomplete group depend on no receiver. No counter wraps.
- Kept limits give no falsely fresh pass when limits change and return, members change, or one block has two versions.
- A gateway that starts from a segment has the new index rows. A partial checkpoint erases nothing, and its end never decreases.

## Pace of re-audits, and policy deltas

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| B1 | liveness | An origin forwards one bulk entry in each view, oldest first. An operator's 20 MiB of such entries delay an honest large post by 160 views, and three firms' by 512. | Clients take turns. |
| B2 | denial of service | Every request compresses two policies again, and its reply is small. A member keeps 64 threads of each ledger node busy. | Cache the delta. |
| B3 | liveness | The pace applies at any payment rate. At 2,000 payments a second, a month of 1.5 billion takes 8.7 days, so daily re-audits accumulate. | Scale the pace with the load, or document it. |

Sound:

- No new field is set under version 4, and the new messages start with member version 5.
- Decompression is bounded to 16 MiB with a window of 32 MiB, and happens only while that policy is missing. The result must have the certified digest.
- A policy has one encoding, so no upload can make an honest node's delta fail.
- A command skips its upload only for a complete one of the next version.
- Re-audits take turns, and a checkpoint's repair is not paced.

## The skipped log with an old disk (commit 4beb1850)

The review found no history in which a payment is accepted twice or refused wrongly.

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| I1 | liveness | Under member version 4, a liar offers an early segment first. The gateway imports it, is no longer empty, and then imports its whole log before it admits a payment. | Wait for `f + 1` answers before the first import. |
| I2 | liveness | An empty gateway that gets at most `f` answers, none with a segment, takes no block and does not ask again. | Repeat the request. |

Sound:

- The highest position wins, also for batches that were unsettled at the backup, after an interrupted import, and after a second skip.
- A request that races a skip is unresolved, not new. A gateway skips only before its session opens.
- Orphaned batches, group keys and statement revisions do not depend on the order of the import.
- An index with rows skips only once no rollback is possible. Split queries show no further tag.

## Catch-up after a partition

The dialing and the transport were not read.

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| P1 | liveness | A liar answers each request for history with one block, just before the hedge delay of 750 ms, and stays the preferred peer. The node fetches 1.35 blocks a second. | A short reply ends the preference. |
| P2 | liveness | Each report restarts the vote guard's timeout, so three late liars extend it from 3 s to 12 s. Missing answers also do not prove that the ledger needs the node. | Count only the first quorum of reports. |

Sound: repeated certificates, the hash chain of prefetched blocks, the skip of a silent leader, parallel authentication, and liveness reports with a lower height. The guard's shorter timeout gave no double vote.

## Bridged statements, content tags and returns

The file formats, the commands and the change to advices of voidable payments were not reviewed.

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| A1 | R7 | A member's totals of one date are marked, and it files no statement. Its next opening balance is compared with those totals, and passes without a mark. | A marked date ends the gap. |
| A2 | privacy | The receiver's first key now gives the amount of a received payment to a thief who guesses its id and parties. | State it in the security model. |
| A3 | privacy | The placeholder of a payment that outgrows its size class has its id tag, so ledger nodes learn that of its accepted retry. | The same. |
| A4 | marks | After an omitted statement, any false one fails as `unverified`. | Document it. |

Sound: the gates of member version 5, the end of a gap after each kind of write-off, the retention of member vectors, and the encryption of an original's row. Whether a check is bridged depends on no receiver.

## Parallel verification of deals

No finding. An auditor still takes one deal for each batch, and verifies deferred deals before any other message or timeout.
