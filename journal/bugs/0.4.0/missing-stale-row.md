# A group without a verdict lacked its `stale` row (K10)

**Found by** a model's sweep of the simulator: seed 1019 of `--voids` fails `CoveredOrStale` with "MemberId(0) reports None for position 162". It was not run on real processes.

**Cause.** A batch that came from a segment has no terms in the index, so `add_overdue_accounts` reads them from the segment's chunks. It shares the
limit of a listing's page, `MAX_PAGE_CHUNK_COUNT`, which is 16. At that limit, `check_day` marks every group with a verdict as stale, but it cannot name a group without one.
A trace of the seed showed the scan ending for that reason at positions 140 and 156.

Voids were suspected, but are not needed: every segment starts a new chunk. By the code, `MAX_SCANNED_BATCH_COUNT` has the same effect after 20,000 overdue batches; that is not tested.

**Fix.** A check still reads only up to those limits, and so stays exact and cheap in the usual case. The senders beyond them come from a cache in memory, which
reads each further batch once. It can name a group whose only payment was refused or voided later, which errs toward `stale`, as all passes of that date do then.
The first check after a start takes time in proportion to the backlog.

| option | why not |
| --- | --- |
| a higher limit | moves the threshold |
| no limit | Every report would read the whole backlog: an estimated 3 million batches after an hour without checkpoints at 20,000/s. |
| each group's first position in the index and in segments | a new segment format, and older segments would still need a scan |
| a field that says that the scan was incomplete | the row would still be missing |

**Tests.** `group_without_a_verdict_is_stale_after_16_archived_chunks` failed before. The one with 40 chunks needs several further scans.
