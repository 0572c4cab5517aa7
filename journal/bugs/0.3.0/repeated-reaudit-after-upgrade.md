# A repeated `reaudit` from release 0.2.0 was refused after a change of the other rule

**Found by** a model tester of the fixes, with `repro_repeated_reaudit_refused.py`.

**Symptom.** After the upgrade and a change of only the limits, repeating an earlier `reaudit --rule sanctions` exited with 1, asked for `--supersede` and printed no verdict.

**Cause.** The revised rules record a re-audit's policy version as the result of its decision. `convert_decisions` copied the empty result of the earlier rules, so
`find_reaudit` looked for the re-audit under the policy in force.

**Fix.** The conversion records the version too. Blocks of the earlier rules replay unchanged.

**Test.** `reaudit_from_before_the_upgrade_is_repeatable_after_a_change_of_the_other_rule` failed without the fix. The script exits with 0.

**Cost.** None.
