# A repetition of payments with verdicts got 503 in a ledger stall (A3, G4)

**Found by** a model tester of the fixes, as a lead.

**Symptom.** With 3 of 7 ledger nodes and 1 of 3 gateway processes killed, repeating 30 payments with verdicts got 503 after 10 s, and so did a conflict. That held
for every request of the stall's first 10 s: 8 of 12 in the run, and none with all processes running. Lookups succeeded, and nothing was lost or accepted twice.

**Cause.** A process answered such a request from its own index only once it had had no block for 10 s. Until then it waited for the owner of each shard, and a takeover needs a block.

**Fix.** A process now always answers a request itself if it has the verdicts of all its payments, as it does for a lookup. It reads all of their rows ahead if it knows the first payment.
That path now also compares two rows with one id, as an owner does.

Answering locally only while an owner counts as failed was rejected on paper. It misses an owner that has just failed, or has restarted without its latest rows.

**Test.** `repetition_of_payments_with_verdicts_needs_no_owner_in_a_ledger_stall` failed without the fix. On processes, all 12 requests now get their answer within 0.1 s.

**Cost.** With replicas, one more index lookup for each new request, and one for each leading payment with a verdict. It was not measured.
