# The scripts of the testers of releases 0.2.0 and 0.3.0

Model testers of 0.2.0 showed their finds with 73 scripts on real processes, which have 94 runs with their variants. All ran against commit 76d13e9, on 32 shared cores.
The 92 runs of 72 scripts exited with 0, those below after a change of their setup. The other script measures [partitions under load](triage.md) (row D4).

## Obsolete setups

| script | why it cannot run unchanged | changed setup | tests that replace it |
| --- | --- | --- | --- |
| `repro_lost_totals_block_every_close` | It never closes the earlier date, for which a close now waits. | Closes that date first, within the same timeout. | `dates_close_after_lost_totals_are_written_off` also erases 4 of 7 disks and closes a date paid after the loss. It checks the marks too. |
| `repro_k5_incomplete_inputs` | Its first update drops a listed party without [a confirmation](bugs/0.3.0/unconfirmed-delisting.md). | Starts with an empty list, and confirms nothing. | `each_removed_key_needs_a_confirmation` and `end_to_end policy` require a refusal for 1 missing key, where the script drops 1,900 or 2,000. `two_business_days_are_never_read_as_one` has both of its statements. |
| `repro_sanctions_lists` | The same. | The same. | See [input file checks](input-file-checks.md). |

Seven scripts replace a list only to cause a policy change. Unchanged, they stop in their setup or can pass on a refusal, so `--allow-removal 10` was added to each
`policy set --sanctions`. Their checks are unchanged.

| scripts | tests of the same bug |
| --- | --- |
| `repro_stale_operator_view`, `repro_operator_reads_restored_ledger_node`, `repro_stale_policy_set` | `every_read_gives_the_current_answer_or_an_error`, which has no power loss |
| `repro_superseded_approvals`, `repro_rotated_key_approval` | `scenarios approvals::rules` |
| `repro_policy_upload_growth` | `waiting_command_uploads_its_policy_once` |
| `repro_reaudit_of_expired_positions` | `shares_expire_only_after_their_pending_reaudit` |

## The scripts of release 0.3.0

The 11 scripts for the faults that lose data, answer wrongly, leak or stop payments ran once each against commit 1cec3391, at a load average of about 100.

| scripts | exit status |
| --- | --- |
| the 4 on volumes, the size class, a missing statement and an identifier's affix | 0 |
| a file over 50 and over 100 Mbit/s; recovery at 20 Mbit/s after an array and after a ledger stall | 0 |
| the 5 on SIGHUP, descriptors, a clock step, a dead name server and a firm's DNS outage, unchanged | 2, since `genesis assemble` refuses their 7 to 9 firms |
| those 5 with 10 firms, and no other change | 0 |
