# A waiting command exited with 0 although one of its values had been replaced

**Found by** reading [the new approvals](superseded-approvals.md).

**Symptom.** `schedule set` or `policy set` named a value in force and a change. Another decision replaced that value, the change passed, and the command exited with 0.

**Cause.** The receipt covers only the values that differed when the run began.

**Fix.** After the receipt, these commands and the changes of keys and addresses compare their values with the state. Voiding the approval was rejected, since a change to another
subject must not split a quorum. So was a second request to confirm, which would withdraw the firm's later approvals.

**Tests.** `waiting_schedule_command_fails_if_one_of_its_values_is_replaced` and `waiting_policy_command_...`, on real processes. The check of keys and addresses has no test.
Each new test failed with its fix disabled.

**Cost.** A command also exits with 1 if a further decision replaces its value just after its own.

**Changed test.** `changes_are_previewed_guarded_and_approved_independently` required exit status 0 in exactly this case, and now requires 1. Its other assertions
are unchanged. A model that did not write the fix made and checked that change.
