# A lagging gateway process refused a payment that another had queued

`--pruning` seed 1001239 reported `ExactTotals`, but the totals were right. Two payments to a new member had been refused as `member_not_eligible`, and were then accepted.

1. Block 104 adds the receiver.
2. Process 1 is behind and coordinates the request. Process 2, at height 128, owns the shards and queues the payments.
3. At height 103, process 1 applies an old claim of its own, takes itself for the owner, and resumes the payments. Its policy lacks the receiver, so it reports the refusal.
4. The ledger accepts the transactions of process 2.

That refusal has no position and needs no read barrier, because it counts as permanent. It is not permanent if the policy has yet to add the member.
The simulator's client skips the HTTP layer's validation of names, and the bug was not reproduced on real processes. The history checker did not report it.

An owner learns a counterparty only from a coordinator that knows it, so a policy without it shows that the owner is behind. One of several processes now defers such a payment, and its coordinator repeats the call.
`owner_that_lacks_the_addition_of_a_member_refuses_no_payment_to_it` fails without that, and so does the seed's test, `payment_refused_by_a_lagging_replica_as_ineligible_is_never_accepted`.
