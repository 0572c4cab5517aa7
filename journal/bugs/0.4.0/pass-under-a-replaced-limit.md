# A pass outlived its limit

**Symptom.** With checkpoints stalled, the firms lowered a daily limit below a group's total. 70 s later the report still said `pass`, and no date was stale.

**Fix.** A policy has an age, from the same observations as a payment. A pass reads `stale` once the policy after its own is overdue. That includes a policy
with the same limits, and one that follows the date's cut-off, since the index has neither the limits nor the policy of a cut-off.
