# A replaced gateway process answered `pending` for a payment with served verdicts

**Found by** a model tester of the promises, in 12 and 8 of 45 repetitions at a partitioned process. Nothing was lost or accepted twice.

**Cause.** A process that has not noticed its replacement admits an id that it has never seen as a new payment. Only `wait=none` passed the read barrier first. Any other wait ended, by its timeout or by
the isolation, with a `pending` that looked as current as a lookup's.

**Fix.** With several processes, such a JSON response has `curlew-incomplete`, like every other answer without a proof of recency. Its state is still `pending`, since the process knows no other.
A stream sends no line for that state, and the Rust client submits the payment again.

| option | why not |
| --- | --- |
| Pass the barrier before every submission. | A ledger stall would turn each queued payment into a 503. |
| Look the pending payments up at the end of the wait. | It answers after `timeout_ms`, and adds a request for each payment just when the gateway is overloaded. |

**Test.** `replica_marks_a_pending_state_that_no_read_barrier_precedes` fails without the fix.

**Cost.** A healthy process with replicas also marks a wait that times out.
