# A replaced gateway process answered `pending` for a payment with served verdicts

**Found by** a model tester of the promises, in 12 and 8 of 45 repetitions at a partitioned process. Nothing was lost or accepted twice.

**Cause.** A process that has not noticed its replacement admits an id that it has never seen as a new payment. Only `wait=none` passed the read barrier first. Any other wait ended, by its timeout or by
the isolation, with a `pending` that looked as current as a lookup's.

**Fix.** With several processes, such a JSON response has `curlew-incomplete`, like every other answer without a proof of recency. Its state is still `pending`, since the process knows no other.

A stream at first had no mark, although the manual reads a missing line as `pending`. Its head precedes the end of the wait, so it now has the header if a payment is pending when the head is sent.
The Rust client reads such a stream instead of sending the array to every process, and submits again what has no line.

| option | why not |
| --- | --- |
| Pass the barrier before every submission. | A ledger stall would turn each queued payment into a 503. |
| Look the pending payments up at the end of the wait. | It answers after `timeout_ms`, and adds a request for each payment just when the gateway is overloaded. |

**Test.** `replica_marks_a_pending_state_that_no_read_barrier_precedes`, `replica_marks_a_stream_that_can_end_without_a_line_for_a_payment` and
`submission_stays_at_a_gateway_whose_stream_is_incomplete` each fail without their part of the fix.

**Cost.** A healthy process with replicas also marks a wait that times out, and the stream of an array whose payments are not all decided at once.
