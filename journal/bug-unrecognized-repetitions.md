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

**Open.** A `policy set` from before the upgrade is not recognized, because the ledger's state has no earlier policy. The history has only digests of whole policies, which
the upgrade's new sanctions keys change. No fix was tried.
