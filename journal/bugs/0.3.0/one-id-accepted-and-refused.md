# One response called a payment id accepted and refused (F15)

**Found by** a model tester of the gateway, with `gateway/duplicate_id_accepted_and_refused.py`.

**Symptom.** An array with one id under an open and a barred date got `accepted` and `refused`, and its repetition got 409.

**Cause.** Only rows that were queued were compared with each other.

**Fix.** The first row with an id is decided. Every further one has that result, or is a conflict.

**Test.** `two_rows_with_one_id_conflict_even_if_one_has_a_barred_date` failed with the fix disabled. The script passes.

**Cost.** None.
