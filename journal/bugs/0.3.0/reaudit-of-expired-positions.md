# A re-audit of expired positions ended as clean (F30)

**Found by** a model tester of governance.

**How it showed.** 20 payments of a newly listed party expired while their re-audit waited for auditors. It ended without a verdict, a count or a warning.

**Cause.** Retention ignored pending re-audits, and a position that no auditor claims looks like a refused one.

**Fix.** Under the revised rules, nothing expires from the first pending position on. Positions that expired during a cancellation count as stranded when the re-audit resumes. Counting alone was rejected, since it loses the requested verdicts.

**Tests.** `shares_expire_only_after_their_pending_reaudit` and `resumed_reaudit_counts_the_positions_that_expired_while_it_was_cancelled` failed before the fix. The script passes.

**Cost.** A stalled re-audit delays erasure until it finishes or is cancelled. No format changes.
