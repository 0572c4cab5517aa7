# Five leads that had no test

## A restarted auditor was unready for 11 to 27 s

On 10 firms at 90 payments a second, 4 of 10 restarts were ready within 1 s, suspended 1 to 4 s after the start, and back 11 s later. A batch that lacks an
acknowledgement closes at its deadline of 3 s, and the auditor had returned by then, so it got the penalty. The first simulated test showed no penalty in 24 restarts:
simulated gateways reconnect at once, while real ones dial with a backoff.

| change | effect |
| --- | --- |
| The batches of an outage, and of 1 s after it, are no evidence. | No penalty in 20 restarts. An outage within 10 s of the previous one excuses nothing, or a liar could withhold every acknowledgement by reconnecting. |
| The first disk report waits for the first block. Not kept. | It has height 0 while the policy is fetched, so the ledger ignores it, and the check takes 1 s more. Without that second, a simulated auditor joined a job before a peer had reconnected, and the link was reported as broken. Both need one rule for when a restarted auditor has its connections. |

The ledger gained one time for each auditor.

## A slow auditor was unready for as long as it was slow

| option | result |
| --- | --- |
| The header states the cause of each suspension. | Exact, but it changes every block for one probe. |
| Readiness ignores suspensions. | A rolling restart would stop the next firm before the ledger draws this one. |
| **A suspension counts only in the first 5 s in which the auditor is otherwise ready.** | Chosen. It adds one timer. `curlew_suspended_auditors` and `curlew diagnose` show a longer one. |

## A lost confirmation gave 503

With replicas, the receipt preceded the confirmation of the marks, and after a restart only a confirmed mark answers before a quorum has verified the log. The coordinator now
reads the position after its `Confirm`, and answers when those reads return. That costs one more sync and one round trip among the replicas, which were not measured. A failure in that step
still gives the receipt, because a client without an idempotency key gets no second one.

## `protocol require` overlooked a stopped replica

Each claim already states its member's number of processes. The ledger now keeps the latest, and `require` expects all of them. The sessions would not do, since they outlast a removed
process. `protocol status` still lists only the replicas that run, because it must work on a halted ledger.

## An early `pending` at a takeover (K13)

A resubmission of a refused payment is lost with its owner before the ledger orders it. The next owner then has only the refusal.

| option | result |
| --- | --- |
| Resume the payment. | A lookup can have shown `pending` and then `refused`, which is final, so the client may have paid under another id. |
| Answer `refused`. | It needs a read barrier, and ends a payment that the client's retry would get accepted. |
| Wait until the timeout. | The same `pending`, later. |
| End the wait with `pending` and `curlew-incomplete`. | The first choice. It ended every such wait, although a lookup rarely falls into the takeover. |
| Answer a resubmission only once it is ordered. | A large file on a slow link would get 503 after 10 s. |
| **Resume it unless its refusal may have been reported.** | Built. |

Only a shard's owner reports a refusal. Each process therefore keeps the last foreign session of each shard, and the ids that it has reported as refused since. The coordinator names the
admitting session, and the payment resumes if that is the last one and its id is not in the set. Otherwise only the client can decide, and its wait still ends. That includes a second claim of the
shard before the ordering. One bounded set came, and no timer. Each of the two conditions has a test in `stale_owners.rs` that fails without it.
