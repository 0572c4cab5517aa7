# The retry of an advice got 503 after a start without the auditors

**Found by** a model tester of the fixes, with `advice_retry_without_auditors.py`. It is a regression from [the counters](reverted-advice-log.md).

**Symptom.** A gateway that started while 4 of 7 auditors were down answered the retry of an accepted advice with 503.

**Cause.** It abstained from every command until it had read the auditors' counters. Only the absence of a confirmed mark depends on them.

**Fix.** The log answers from its start, and abstains only where it has no confirmed mark. A confirmation is now synced at once, so that it outlasts a kill.

**Test.** `retry_gets_its_receipt_after_a_restart_without_a_majority_of_auditors` failed before the fix, and now also runs with 3 processes. The script exits with 0.

**Cost.** One more sync for each group of advices. A request that a crash interrupted before its confirmation still waits for the counters.
