# `verdicts` and `lookup` omitted the marks of a re-audit

**Found by** a model tester of the clients, with `repro_listing_omits_reaudit_marks.py`. Promise: U4.

**Symptom.** A re-audit that failed without an evaluation looked like a true `fail`.

**Cause.** Both commands dropped the marks that the API gives.

**Fix.** JSON has two more fields. The documented CSV header stays, so CSV and tables name each marked verdict on stderr.

**Test.** `row_has_the_marks_of_a_reaudit_that_failed_without_an_evaluation`. It uses the new function, so it was not seen failing.

**Cost.** None.
