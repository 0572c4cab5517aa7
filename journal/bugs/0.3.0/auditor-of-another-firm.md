# An auditor was admitted under another firm

**Found by** a model tester of the operator's commands.

**How it showed.** The firms passed the part of an auditor of f01 to `auditor replace f02-a1`. It exited with 0, and f01 then held two shares of every payment.

**Cause.** The public part of an auditor did not name its firm.

**Fix.** `init auditor` writes the firm, and `auditor add`, `auditor replace` and `firm declare-lost` compare it.

**Test.** `end_to_end approvals` fails without the comparison. The case `other_firm` of repro_auditor_replacement.py exited with 0.

**Cost.** The file has a new key, `firm`. A file of an earlier release lacks it, and cannot be checked.
