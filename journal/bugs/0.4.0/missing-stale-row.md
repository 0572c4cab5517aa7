# A group without a verdict lacks its `stale` row (K10, open)

**Found by** a model's sweep of the simulator: seed 1019 of `--voids` fails `CoveredOrStale` with "MemberId(0) reports None for position 162". It was not run on real processes.

**Cause.** A batch that came from a segment has no terms in the index, so `add_overdue_accounts` reads them from the segment's chunks. It shares the
limit of a listing's page, `MAX_PAGE_CHUNK_COUNT`, which is 16. At that limit, `check_day` marks every group with a verdict as stale, but it cannot name a group without one.
A trace of the seed showed the scan ending for that reason at positions 140 and 156.

Voids were suspected, but are not needed: every segment starts a new chunk. By the code, `MAX_SCANNED_BATCH_COUNT` has the same effect after 20,000 overdue batches; that is not tested.

**Tests.** `known_issue_group_without_a_verdict_is_stale_after_16_archived_chunks` has no voids. The same scenario with 8 chunks passes.

**Proposed fix,** not built. A higher limit only moves the threshold. Store the first uncovered position of each group in the index, and in the segments' rows, so that no
report scans batches. A smaller change is a field in the report and in `stale_days` that says that the scan was incomplete.
