# A network of 0.1.0 with a stuck checkpoint could not upgrade (K13)

**Found by** a model tester of finality, with `repro_stuck_network_cannot_upgrade.py`.

**Symptom.** A payment lost 4 holders between its verdict and its checkpoint. Release 0.1.0 has no write-off, so it retried for ever, and the upgrade said "the ledger was not idle".

**Cause.** A start executes the blocks after the last snapshot again. They have attempts and repairs, whose rules have changed.

## Fix

| option | result |
| --- | --- |
| Take the stored results as input | Not built. Nodes stop at different blocks, and one that only a minority has certified would get a second result. |
| Keep all checkpoint and resharing rules of 0.1.0 | Not built. It also needs a conversion of staged rows and totals. |
| Keep only its rules for a failure | Chosen: every step of an attempt except counting votes, and resharing jobs up to their claims. |

The snapshot's checkpoint runs under those rules until the first attestation of the time, which only an upgraded node writes. Its jobs then end, and the current rules plan the
same positions again. The check before the upgrade refuses a vote on the checkpoint, and a position that 4 firms have claimed, also in a proposal that the node has not executed.
So no node can have certified a success that the others replay as a failure. The suspensions of 0.1.0 now also tell silent auditors from slow ones, because rounds depend on that.

The first version kept the earlier rules only for the checkpoint's own repair. It passed on all fixtures and failed the tester's script, whose snapshot still has the
campaigns of the lost disks. All campaigns now keep them, and the current rules continue each one.

The census after the upgrade would have listed refused positions as lost, since 0.1.0 kept only their number, and `write-off` rejects those. It now omits the positions without any
claim unless there are more of them than that number.

## Tests

`network_with_a_stuck_checkpoint_upgrades` was the expected failure. Three new fixtures replay from either of their snapshots with the stored results and to equal states: `failing_repairs_and_an_outage_replay_*`,
`unfinished_campaigns_replay_*` and `aborting_committees_replay_*`. `checkpoint_that_kept_failing_finishes_after_the_upgrade_and_a_write_off` upgrades a whole cluster with refused positions, and closes its days.
`stuck_checkpoint_is_refused_once_it_or_its_repair_can_succeed` covers the check. The census was changed from reading, and its test was not run without that change.
The script exits with 0. Its cluster then stored checkpoints again after a write-off of its totals and payments.

The fixture `stalled` now upgrades, so `ledger_with_work_in_or_after_its_last_snapshot_is_refused` uses the new fixture `open-batch` for work in a snapshot.

## Cost

About 1,200 lines of frozen rules, and two added fields in the ledger's state. If a payment has no holder at all, the operators must omit the refused positions from the write-off themselves.
No fixture has a range that a repair splits, or a lying auditor. A mistake there would refuse the upgrade, since every stored result is compared.

## Re-audits that retry

A model tried this on processes of 0.1.0, with 7 firms and one auditor down, so that a re-audit requested repairs for ever. The upgrade refused that ledger as not idle. With all auditors stopped, the jobs get
no claims and request no repair, which is a state that the upgrade carries over: it succeeded, and the re-audit gave its 20 verdicts. Each was run once. The runbook has that step now.
No code changed, and no test covers it.
