# A waiting command reported a change that had been reversed

**Found by** a model tester of the operator's tools. `firm rotate-keys --wait` exited with 0 when the other firms withdrew its rotation, and the runbook's next step then destroyed the key in force.
`auditor add --wait` and `firm add --wait` exited with 0 for a party that was removed before it ran.

**Cause.** Each wait ended when nothing was pending, which is also true after a reversal. Only the approval checked that the change was in force.

**Fix.** The commands that rotate keys, move a ledger node, or add an auditor, a firm or a member repeat that check after their wait.

**Tests.** `waiting_rotation_fails_if_it_is_withdrawn` and `waiting_addition_fails_if_its_joiner_is_removed`, both seen to fail without the fix. It has no cost.
