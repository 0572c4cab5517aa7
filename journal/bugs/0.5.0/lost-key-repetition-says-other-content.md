# A repetition under a lost key was told that it has other content (operations, find 5)

**Found by** a model tester of operations. The documented remedy for that message is another id, which pays twice.

**Cause.** Lookups, voids and advices called `explain_conflict`, and submissions did not.

**Fix.** A gateway with `lost_keys` reads the rows of a submission's ids, and a conflict with one of the same date under a lost key gets the problem
with the field `lost_keys`. Its text and api.md say to look the id up first. A new refusal reason was rejected, since clients of 0.4.0 could not decode it,
and so was returning the position: the gateway cannot confirm that it is this payment's.

**Cost.** One index read for each payment, only with `lost_keys`. **Test.** `end_to_end::membership::gateway_keys`, which now expects "lost key" from `submit`.
