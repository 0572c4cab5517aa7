# `status` omitted deferred repairs

**Found by** a model tester of the fixes.

**Symptom.** Every campaign was finished while a recorded corruption was not repaired. A soak test that relied on that corrupted further auditors, and lost 83 payments.

**Cause.** Repeated findings of one auditor are [recorded at once](repeated-loss-recorded-late.md), but their campaigns start up to 2 minutes apart. The status had only the started ones.

**Fix.** The ledger's status has `deferred_repairs`. `status` and the web page list each as an unfinished campaign with id 0, so a script that waits for `finished` needs no change.
Rows that only lack a seventh acknowledgement are still not listed during the 5 s in which they are collected.

**Test.** `deferred_repair_is_listed_as_an_unfinished_campaign`.

**Cost.** One field of the status message. No ledger rule or stored format changes.
