# Commands reported a change that they had not made (F37)

**Found by** model testers of governance and of the operator's commands.

**How it showed.** `firm rotate-keys --operator-key` kept the operator key if the ledger keys were in force. `auditor replace` kept the auditor if its replacement had
been added or had been removed again. Both exited with 0, and `--wait` never returned.

**Cause.** Each command inferred from one part of its change that all of it had happened.

**Fix.** The ledger compares each value of a motion with its state, and applies those that differ. A drain still waits until an admitted replacement reports. A command
that waits for a replacement fails once the joiner has left.

**Tests.** `scenarios motion_applies_those_of_its_values_that_are_not_in_force` and `end_to_end approvals`. The first fails if one value in force counts for the motion, and the second if the wait ignores the joiner.
The 3 cases of repro_roster_commands.py and the case
`cancelled` of repro_auditor_replacement.py exited with 0.

**Cost.** None beyond [the receipts](superseded-approvals.md).
