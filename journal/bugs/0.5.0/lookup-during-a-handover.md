# A lookup during a handover ended a payment after one attempt, or ended its wait (N51 and N52, part of P24)

**Found by** model testers of the replicas.

**Cause.** A reported refusal is final, and the next owner reported an earlier owner's refusal at once. The coordinator resumes a payment only at its next tick, so a client that polls came first.

**Fix.** For 1 s after it has gained a shard, and after the closing of the batches that were then undecided, an owner defers each lookup or repetition that would report another process's transient refusal.
A coordinator that is silent for that long counts as failed. A request whose `as_of` asks for a new attempt does not wait.

A field in the heartbeat could replace the timeout, but heartbeats overtake other frames, and the processes of release 0.4.0 would not send it.

**Wrong guess.** Repeating an interrupted request inside the gateway looked simpler. With its `as_of` it would accept a payment after a lookup had shown the refusal. Without, it would report a refusal that the client's identical retry overturns.

**Cost.** Such a lookup takes up to 1 s longer, plus the time until those batches close.

**Tests.** `lookups_during_a_handover_do_not_end_a_payment_after_one_attempt` and `lookups_during_a_takeover_do_not_end_the_wait_for_a_resubmitted_payment`.
