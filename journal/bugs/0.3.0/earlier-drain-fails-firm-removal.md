# `firm remove` failed for an earlier drain

**Found by** a model tester of the operator's tools. A drain had found stranded payments, and `--lost` had retired its auditor. A later `firm remove` of that firm exited with 1 and advised `--lost`, although the removal succeeded.

**Cause.** The command follows the drains of all auditors that the firm has had, and failed for any with stranded payments.

**Fix.** Such a drain fails a command only while one of its auditors is not retired.

**Test.** `firm_is_removed_after_a_stranded_drain_of_its_retired_auditor`, seen to fail without the fix. It has no cost.
