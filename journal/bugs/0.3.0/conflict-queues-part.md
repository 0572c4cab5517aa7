# A request got 409 although a part of it was queued

**Found by** a model tester of the core, with `repro_conflict_queues_part_of_request.py`.

**Symptom.** With 3 gateway processes and no fault, two concurrent arrays shared one `payment_id`. One got `payment-conflict`, yet up to 23 of 35,202 of its other payments were accepted.

**Cause.** An owner deferred even the commit of its reservation if the coordinator's read barrier had advanced past it. The other owners had admitted their parts, the abort freed the
reservation, and the next round reported a conflict. A takeover between the two phases had the same effect, also for the other rejections that promise that nothing is queued.

**Fix.** A commit has no minimum height. Once a round may have queued anything, no such rejection follows: the answer is a 503 that says so.
Answering 200 with `pending` was rejected, because a lookup would then show the other request's payment as the client's own.

**Tests.** `owner_that_falls_behind_after_its_reservation_admits_its_part` and `request_that_a_takeover_leaves_partly_queued_is_not_rejected_as_a_conflict`. The first failed without the fix, and the second without its 503.
The script found 0 of 33,699 such payments, and 0 of 16,059 with `--restart`.

**Cost.** After a takeover, a conflict can take one more request to show.

## An owner that dies between the phases

Its reservations died with it, so another request could take an id at the next owner, while the other owners accepted their parts.

Every array now takes both phases, and its coordinator sends the tags to every process. One that gains a shard defers other content under those ids. It answers no 409 from a lock, because the
array may have been rejected. `array_is_queued_atomically_although_an_owner_dies_between_its_phases` failed before the fix. It replaces an expected failure that wanted the array to lose; it wins instead.
`request_that_a_takeover_leaves_partly_queued_is_not_rejected_as_a_conflict` keeps its assertions, and now also restarts the standby, so that the lock is lost.

**Cost.** 32 bytes for each payment of an array to each process, and a second round trip for an array with one owner. After a coordinator's failure, other content under one of its ids gets 503 for up to 30 s.

## What stays open

If the coordinator fails for longer, or a sole gateway crashes, the pending payments are lost and their ids are free. That is the documented effect of a crash on an array that was queued completely.
The retry then equals a new array with an accepted and a conflicting payment, which must get 409. See `known_issue_array_is_queued_atomically_although_its_coordinator_and_an_owner_fail`.
The same holds sooner if a restarted process reaches no holder of the lock: `known_issue_array_is_queued_atomically_although_no_reachable_process_has_its_lock`.
None of these options was built:

| option | why not |
| --- | --- |
| Locks without a timeout | They end with the processes. The ids of a rejected array could stay blocked. |
| Deal no payment before the whole array is ordered | An array of 4,096 takes at least 8 blocks, and under load control longer than the acceptance timeout of its first batch. |
| A ledger entry with all tags before the first submission | It would work, but a payment that is unknown (404) would hold its id for ever, and the entry would have to enter the segments. |
