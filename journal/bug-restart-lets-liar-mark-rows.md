# A restart among 8 firms lets a liar get rows marked `unverified` (open)

**Found by** a model tester of the fixes as a lead, and confirmed by a model developer.

**Symptom.** With 8 firms, 2 empty disks, an auditor that alters its messages of the tag check and an honest one that is down for 15 s, 1 of 200 payments moved as `unverified`,
in 2 of 2 runs on real processes. Without the outage none did. The simulator shows it too, and there the payment is unchanged.

**Cause.** It came with [the repair among 7 firms](bug-aborted-tag-check-blocks-repair.md). `get_abort_limit` counts the firms that claim in one job, not those of the roster, and the 3 aborts take about 2 s.

**No fix was tested,** for lack of time. A candidate is to count no abort in the 30 s after a task's first failure if the roster has an eighth firm.
