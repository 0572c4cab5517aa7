# An approval could not be withdrawn (F36, F39, F13, and the commands' part of F25)

**Found by** model testers of the operator's commands and of governance.

**How it showed.**
- F36: 5 of 8 firms approved `--retention 10s` in error, all 8 passed `10y`, and one late run of the first command put
  `10s` in force and erased every share. An incomplete sanctions list won although every firm had corrected it. A quorum of repeated runs
  restored an old list.
- F39: a firm's correction of a policy was ignored, because its clock had been ahead at its first run.
- F13: the approvals of a stolen operator key counted after its rotation.
- F25: `schedule set` and `policy set` read a stale value, sent nothing and exited with 0.

**Cause.** The ledger stored approvals by the digest of the motion, and did not know that two motions concern one subject. Policies had a second set of
rules, ordered by the operator's clock. Both were stored by firm and not by key. Each command decided by itself, from a read, whether to approve.

**Fix.** One `ApprovalBook` holds the approvals of motions and of policy changes, by subject and value; docs/protocol.md has its rules. Every run sends
a request, and takes its result from a receipt in a certified block.

Options that were rejected:

| option | why not |
| --- | --- |
| One firm creates a proposal, and the others approve its identifier. | Every documented command would change. |
| A Boolean option for a deliberate return. | A late run with the option undoes the next decision. `--supersede HEIGHT` ends with the decision that it led to. |
| No option for a firm that has seen both decisions. | A script that runs again from its start looks the same, and an erasure cannot be undone. A refusal that names the option costs one more run. |
| The result from `status`. | It is not certified. |
| Converting the approvals that are pending at the upgrade. | The stored ones include corrected approvals and those of rotated keys, which cannot be told from the others. They are void. |

**Tests.** `scenarios approvals::rules` has a case for each rule, on a setting, an address, the limits and the list.
`approvals::interleavings` runs random commands of 8 firms for 23 kinds of change against a model. `end_to_end approvals` runs the commands.
The tests use the new entry, so they cannot run on the old code. With the voiding, the withdrawal, the check for repetitions and the check of the key
removed one at a time, the scripted case of that rule and the model test failed each time. The scripted cases also found a mistake in the first
version: it took a command that added a second value to a decided one for a repetition.

**Scripts.** All 5 cases of repro_superseded_approvals.py, repro_rotated_key_approval.py, repro_stale_schedule_set.py and repro_stale_policy_set.py
exited with 0, in one run each. Those that replace a sanctions list ran with `--allow-large-removal`, which that now needs.

**Cost.** A command that changes nothing now needs a running ledger and one block. Each run adds a receipt or two to the maintenance events, at most
1,024 runs for each firm and book in 10 minutes. A return to a value of the last 30 days needs `--supersede`. There is one new entry, one new event, one new motion and new
fields in the snapshot. Firms repeat the commands that were pending at the upgrade.

`firm move` still skipped its approval if it read the addresses as in force, so it withdrew nothing, as a model tester of the operator's tools found.
`move_of_a_ledger_node_to_its_addresses_withdraws_another` failed until that check was deleted.

Three leads break no promise. No command asks for the value in force of a removal, a close or a write-off, so those approvals last until they expire or are decided.
An `auditor move` to the genesis address needs a quorum, because each node may have edited that address; it still replaces the firm's approval. `--wait` has no documented deadline.
