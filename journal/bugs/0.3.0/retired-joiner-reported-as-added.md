# A retired auditor was reported as added

**Found by** a model tester of the fixes, with `repro_roster_commands.py --case retired_joiner`.

**Symptom.** `auditor add` and `auditor replace --lost` exited with 0 for the part of a removed auditor, and the latter left the firm without one.

**Cause.** An admission counts as in force whatever the auditor's status.

**Fix.** The commands refuse a joiner that is leaving or retired, before they approve anything.

**Test.** `commands_take_effect_only_as_the_latest_of_a_quorum`. It was not run without the fix.

**Cost.** A late run of an admission exits with 1 once that auditor has been removed.

A model tester of the operator's tools found the same for `member add` and `firm add`. All three now share `Operators::check_joiner`; `removed_member_is_not_reported_as_added` fails without it.
