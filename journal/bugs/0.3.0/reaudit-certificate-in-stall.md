# An operator got no re-audit certificate in a ledger stall

**Found by** a model tester of the fixes, with `repro_operator_reads.py --case stall`. [The read barrier](stale-operator-view.md) caused it.

**Symptom.** With 3 of 8 ledger nodes down, `certificate --rule` printed nothing.

**Cause.** The command waited for a proof of recency, which a final certificate does not need.

**Fix.** It connects like the other certificates, and needs the proof only to report an absence.

**Test.** `end_to_end reaudit` exports a certificate with 3 of 7 ledger nodes stopped. It was not run without the fix. The script exits with 0.

**Cost.** In a stall it first waits 10 s. `reaudit --certificate` and `submit` were [fixed later](final-facts-in-stall.md).
