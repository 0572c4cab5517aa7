# A cut-off replica called another member's certificate pending after its sibling had served it

**Found by** a model developer, by reading, during the fix of [the listing](stale-replica-lists-pending.md). A variant of that bug's script confirmed it on real processes.

**Symptom.** One of 3 replicas lost the ledger nodes. It answered 409 for 4 certificates of another member's payments that its sibling had just served.

**Cause.** `get_certificate` proved recency before a 409 only for the member's own payments.

**Fix.** It does so for every payment, and answers 503 without the proof. It waits for the periodic query, so ledger nodes learn nothing of the request.
The queries to the holders still apply only to own payments. A sole gateway with a complete index is unchanged.

**Test.** `replica_without_recency_calls_no_certificate_of_another_member_pending` failed without the fix. The script saw no such 409 in 3 partitions with it.

**Cost.** Such a 409 waits for the next periodic query, which starts every 500 ms. In a ledger stall it becomes a 503, after up to 4 s more.
