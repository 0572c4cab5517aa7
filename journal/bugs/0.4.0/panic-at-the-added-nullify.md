# A ledger node could panic at every start

**Found by** a model, with the new test of [votes without a sync](../../deferred-notarize.md#tests). No release has the bug.

**Cause.** A restarted node appends a vote to nullify the view after its last vote to finalize. The library's journal asserts that a section with content is replayed before an append,
and the recovery did not replay it. A node that lags can have a certificate in that section, but no vote. The panic changed nothing on the disk, so each further start repeated it.

**Fix.** The recovery replays the journal first. **Test.** `voter_never_equivocates_under_random_power_losses` panics without the fix. On processes, 15 kills of a node whose syncs took 80 ms did not reach the case.
