# The ledger refused the write-off that `status` named

**Found by** a model tester of the operator's tools, with `repro_write_off_of_closed_date.py`. Promises: D13, O12.

**Symptom.** Under 0.1.0, 4 auditors lost their disks just after a day close. After the upgrade the remedy was refused, and no day closed again.

**Cause.** The latest totals were lost, so checkpoints needed the flows since the previous ones. Those included payments of the closed date, whose groups the ledger no longer knew.

**Fix.** The revised rules take the write-off of a lost payment whose date is closed. It marks no verdict.

**Test.** `lost_payment_of_a_closed_date_is_written_off_and_marks_nothing`, which also shows the refusal under the earlier rules.

**Cost.** None.
