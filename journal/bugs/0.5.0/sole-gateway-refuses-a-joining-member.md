# A sole gateway refused a payment to a joining member, and then accepted it

**Found by** the simulator: seed 1001239 with pruning, after other fixes had changed its timing. It has no id in the list of known bugs.

A payment was refused as `member_not_eligible` before the policy had its counterparty, and the same request was accepted 2 s later. The simulator's client skips the HTTP layer's validation of names, and the bug was not reproduced on real processes.

**Cause.** [The fix of 0.4.0](../0.4.0/stale-refusal-of-a-new-member.md) deferred such a payment only at one of several processes, although the refusal is no more permanent at a sole one.

**Fix.** Every gateway defers it, so the client repeats the request. It has no other cost.

**Test.** `payment_refused_by_a_lagging_replica_as_ineligible_is_never_accepted` in the simulator's seeds, which failed without the fix.
