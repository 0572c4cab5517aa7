# A complete status had `policy_version` 0

**Found by** a model tester of the core. For 2 s after a start with an absent replica, and around partitions of replicas, 91 of 450 responses of `GET /v1/status` had version 0 without `incomplete`.

**Cause.** The status took the policy from the gateway's readiness, which is an error while it admits no payment. The check of a repetition of a payment of release 0.1.0 did the same, and then ignored the current list.

**Fix.** Both take the policy from the ledger's follower.

**Test.** `status_of_a_gateway_that_is_not_ready_has_the_policy_in_force`, seen to fail without the fix. It has no cost.
