# A refused payment was accepted by a delayed copy of its request (F42)

**Found by** a model tester of finality, with `finality/repro_refused_payment_accepted_later.py`.

**Symptom.** `submit` printed 40 refusals. Its own first request then arrived through a slow proxy, and 7 payments were accepted.

**Cause.** Every request started a new attempt after a refusal. So did the repetition of a replica's aborted round, and a resumed payment after `group_limit`.

**Fix.** A request has `as_of`, a ledger position that is 0 by default. It restarts only an attempt below that position, and is answered only with a
refusal at or above it; an attempt in progress below it is followed by a further one. No copy can thus overturn the answer, at any process and after any
restart. The Rust client takes the value from a response header, so a first submission needs no further request.

| option | result |
| --- | --- |
| An optional request id. | Rejected: plain clients keep the bug, and no process but the first would know the id. |
| Ignore copies for some time after a refusal. | Rejected: a delay has no bound. |
| Treat a request on a new connection as deliberate. | Rejected: an HTTP proxy opens its own connections. |

**Tests.** `no_copy_of_a_refused_request_starts_a_new_attempt`, `request_that_arrives_during_the_last_attempt_has_a_final_refusal` and
`delayed_request_at_the_next_owner_does_not_restart_a_refused_payment` failed with the fix disabled. The script passes.

A history check on processes repeated each of about 2,500 requests after up to 30 s and again at the end, at random replicas. Replicas were killed, erased,
restored, removed and added, auditors and the ledger failed, and the policy dropped a currency. Release 0.2.0 had 768 violations, and 2 runs of the fix had none.

**Cost.** A breaking change: over plain HTTP a refused payment stays refused until the request has `as_of`.

[Refusals without an attempt](refusal-without-attempt.md) needed a further fix.
