# A policy after a date's cut-off reversed its final `daily_exposure`

**Found by** a model tester of the clients, at 1e45bee.

**Symptom.** A date was cut off with a breach in EUR and a pass in USD. During its statement window the firms raised the EUR limit and
dropped USD. The final, unmarked verdicts were EUR `pass` and USD `fail`, although no payment of the date was made under that policy.

**Cause.** Every checkpoint used the policy in force, for all dates.

**Fix** (under the revised rules). The ledger records the policy at each cut-off. A checkpoint's report and certificate name one policy
version, and their encoding is signed, so a version for each verdict was no option. A date with an earlier policy gets checkpoints of its own
instead. They alternate with those of the policy in force, which follow at once, so that a breach on an open date is not held back.

**Test.** `date_keeps_the_daily_limits_of_its_cut_off`, with the change before and after the totals are fixed. It fails without the fix. The tester's script exits with 0.

**Cost.** Up to three more checkpoints for a date whose policy changes between its cut-off and its close. A new policy starts a checkpoint at
once instead of at the next interval. A date that is already cut off at the upgrade keeps the policy of the upgrade.
