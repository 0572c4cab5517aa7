# `verify` of several certificates omitted their marks

**Found by** a model tester of the clients, with `repro_verify_array_omits_marks.py`. Promises: A8, D13.

**Symptom.** A true statement that a write-off had failed showed as a valid, unmarked `fail`.

**Cause.** The rows had no column for the marks, the date, the currency or the policy version.

**Fix.** Those follow the earlier columns.

**Test.** `day_closes_after_the_write_off_that_the_status_names` failed without them.

**Cost.** Six more columns.
