# A request got 409 although a part of it was queued

**Found by** a model tester of the core, with `repro_conflict_queues_part_of_request.py`.

**Symptom.** With 3 gateway processes and no fault, two concurrent arrays shared one `payment_id`. One got `payment-conflict`, yet up to 23 of 35,202 of its other payments were accepted.

**Cause.** An owner deferred even the commit of its reservation if the coordinator's read barrier had advanced past it. The other owners had admitted their parts, the abort freed the
reservation, and the next round reported a conflict. A takeover between the two phases had the same effect, also for the other rejections that promise that nothing is queued.

**Fix.** A commit has no minimum height. Once a round may have queued anything, no such rejection follows: the answer is a 503 that says so.
Answering 200 with `pending` was rejected, because a lookup would then show the other request's payment as the client's own.

**Tests.** `owner_that_falls_behind_after_its_reservation_admits_its_part` and `request_that_a_takeover_leaves_partly_queued_is_not_rejected_as_a_conflict`. The first failed without the fix, and the second without its 503.
The script found 0 of 33,699 such payments, and 0 of 16,059 with `--restart`.

**Cost.** After a takeover, a conflict can take one more request to show. If an owner dies between the phases and another request takes one of its ids, the array stays partly queued, as it does when a sole gateway crashes.
