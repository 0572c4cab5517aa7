# A policy after a date's cut-off reversed its final `daily_exposure`

**Found by** a model tester of the clients, at 1e45bee.

**Symptom.** A date was cut off with a breach in EUR and a pass in USD. During its statement window the firms raised the EUR limit and
dropped USD. The final, unmarked verdicts were EUR `pass` and USD `fail`, although no payment of the date was made under that policy.

**Cause.** Every checkpoint used the policy in force, for all dates.

**Fix** (under the revised rules). The ledger records the policy at each cut-off. A checkpoint's report and certificate name one policy
version, and their encoding is signed, so a version for each verdict was no option. A date with an earlier policy gets checkpoints of its own
instead. They alternate with those of the policy in force, which follow at once, so that a breach on an open date is not held back.

The first version failed seeds 30011, 30025 and 30055. A member that joined in the block of a cut-off took part in the date, but entered the policy
only in the next block, so its certificate named a policy without it. The ledger now records the next block's policy in that case
(`policy_of_a_date_has_the_member_that_joins_in_the_block_of_its_cut_off`).

**Test.** `date_keeps_the_daily_limits_of_its_cut_off`, with the change before and after the totals are fixed. It fails without the fix. The tester's script exits with 0.

**Cost.** Up to three more checkpoints for a date whose policy changes between its cut-off and its close, and the intraday verdict of its last payments then waits for the checkpoint that fixes its totals. A new policy starts a checkpoint at
once instead of at the next interval. A date that is already cut off at the upgrade keeps the policy of the upgrade.
