# A quorum ran a command and nothing was decided, or a late run failed (F21)

**Found by** model testers of governance and of the operator's commands; the last two rows by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| A late `reaudit` opened a new motion once another payment existed. | The command compared the request with today's positions. | The ledger answers with the earlier decision. Later payments were audited under the same rule when they were ordered. |
| `member add` split the approvals of a re-audit. | The motion named the policy version. | Its value is the version in which the rule's parts last changed. |
| `member remove` split the approvals of limits. | Later commands added the leaver's rows. | The ledger adds them to the pending limits too. |
| A lowered quorum decided nothing. | Only a new approval caused a count. | Each change of the roster does. |
| The 17th approval dropped the oldest. | A silent limit. | The limit is 128, and a further approval is an error. |
| A repeated `refresh` made late firms approve a second one. | A firm of the quorum was taken to know the decision. | The command's last step tells the ledger that it has reported the refresh. |
| A late `write-off` or `reaudit --cancel` exited with 1. | Validation came before the lookup. | After a failed validation the command asks whether the motion is in force. |
| A `day close` that overlapped the decision timed out. | The lookup and the approval used different heights. | There is no lookup. |
| Another firm's admission split those of `firm add`. | The motion named the next identifier. | The ledger assigns it. |
| A cut-off split those of `reaudit --to-date`. | The range got an end. | The subject is the dates, and the end is the median of the quorum's. |

**Tests.** `scenarios approvals::rules` and `approvals::interleavings`, `jobs write_offs` and `end_to_end approvals`. The cases for the late re-audit, the limits and the refresh
failed with their fixes removed; the others were not run that way. Three tests of re-audits and a helper of the write-off tests expected a refusal for a motion that is
already in force or has an empty range. They now require the receipt `Unchanged` for every firm, and no decision.

**Scripts.** repro_late_reaudit.py, repro_split_reaudit_approvals.py, the 4 cases of repro_undecided_motions.py, repro_late_write_off.py and repro_day_close_race.py
exited with 0, in one run each.

**Cost.** `refresh` takes one more block. The snapshot keeps the rows of pending limits.
