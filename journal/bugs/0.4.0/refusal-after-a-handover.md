# A handover ended a payment after one attempt

**Found by** a model tester: 337 payments were refused 1.1 s after their submission, when a process took its shards back during a partition of 3 firms. No answer was wrong.

**Cause.** After a voluntary handover the former owner finishes its batches, so they are not orphaned. It returned a refused payment to the coordinator without reporting the refusal,
but the next owner took that refusal for final.

**Fix.** A process remembers which batches were undecided when it gained a shard. No earlier owner can have reported their refusals. It resumes such a payment with a new attempt,
under [the same conditions](testers-leads.md#an-early-pending-at-a-takeover-k13) as a resubmitted one. A lookup between the refusal and the resumption still makes the refusal final.

On 12 firms with 3 processes at 400 payments a second, 3 firms were paused for 4 s, and one process got SIGTERM 0.3 s later. In 3 runs `bench` submitted 50, 31 and 35 payments again before the fix, and none after it.

**Tests.** `attempt_that_is_refused_after_a_handover_is_followed_by_another` fails without the fix. Each of the two `refusal_*_a_handover_is_final*` tests fails without one of its conditions.
