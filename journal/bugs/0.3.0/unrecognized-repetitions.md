# Repeated commands undid a correction, or waited for nothing

**Found by** a model tester of the fixes, with `repro_repeated_commands.py`.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A withdrawn `--retention 10s` passed when it was repeated. | Only a decision outdated a run. | So does the firm's later run. | `repetition_of_a_withdrawn_command_is_superseded` |
| A command that had found its value in force restored it later. | The ledger remembered only pending runs. | It remembers those too. | `repetition_of_a_command_that_changed_nothing_undoes_no_later_decision` |
| A `firm declare-lost` from before the upgrade retired a later auditor. | Its record names no firm. | The command finds the loss in the roster's history. | `loss_of_a_firm_from_before_the_upgrade_is_recognized_when_it_is_repeated` |
| `day close` and `day cut-off` timed out for a closed date. | They looked for an equal decision. | The date's phase counts, also for pending approvals. | `cut_off_of_a_date_that_is_being_closed_is_in_force` |

The model of `approvals::interleavings` has the first two rules too, and still checks both outcomes.
Each new test failed with its fix disabled. The 6 matching cases of the script exit with 0.

**Cost.** More returns to an earlier value need `--supersede`.

## Policies that the ledger cannot recognize

A `policy set` from before the upgrade has no record, since the ledger's state has no earlier policy. A model tester of the operator's tools found a second case: after
`member remove` the same limits file gives another digest, because the leaver's rows are added.

For 30 days after either event, the status names the parts and their last version. The command compares its parts with the verified earlier versions, and refuses as the ledger would.
Sanctions keys are compared by majority, because this release derives more of them from one file. The ledger cannot do this: a node that starts from a snapshot lacks those versions.

`repeated_policy_from_before_the_upgrade_is_superseded` replaces an expected failure that asked the ledger for this answer. It and
`repeated_limits_undo_no_correction_after_a_member_has_left` run the commands, and fail without the comparison.

A model tester of this fix showed that a placeholder in the earlier list defeated the comparison, which now also counts the additions that a list undoes.

**Cost.** In those periods a `policy set --config` downloads up to 30 days of versions, and all of 0.1.0. A list that only drops recent additions needs `--supersede` too.
