# During a background import, ledger nodes learned the position of each advice (N55, part of P36)

**Found by** a review by a model.

**Cause.** The gateway looked every earlier id up by its tag, which ledger nodes map to a position. A member creates advices by receiver, so the queries grouped its payments by receiver.

**Fix.** An advice sends no query. It waits for the import, which now starts with the newest payments, in windows that double in length. An accepted attempt is the last of its id,
so it counts as soon as it is imported, also for lookups, voids and repetitions. A waiting advice ends the configured pause; without one, the traffic depends on no request.

| option | verdict |
| --- | --- |
| Decoy tags | The gateway can learn tags only from chunks, whose download the ledger nodes see. |
| A query by prefix | Each node hashes whole tags with its own salt, and the gateway would download 32 chunks of megabytes for one id. |
| No query for a lookup either | An unknown id would get 503 for the whole import, which takes hours. A lookup does not depend on a receiver. |

The stored progress keeps the format of release 0.4.0, and the windows have a row of their own, so either release continues the other's import.

Replicas also started a query of the ledger nodes for a repeated submission. They now wait for the periodic one.

**Not fixed.** A lookup, void or submission of an id that the import has not reached still shows its tag, and a check of an ISO 20022 payment still gets 503.

**Cost.** The advice of an old payment gets 503 until the import has reached it. That takes at most about twice as long as importing all later payments, at an even rate.

**Tests.** `gateway_with_a_skipped_log_looks_up_no_id_for_an_advice_or_a_check`, `import_starts_with_the_newest_payments_and_keeps_the_latest_attempt_of_each` and `request_that_joins_the_periodic_query_sends_nothing`.
