# Totals stayed unfixed after ledger restarts, and `blocked_by` came late

**Found by** model testers, once each on a loaded machine. A model reproduced both symptoms in the simulator. The testers' runs were not repeated, so they may have had further causes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Totals stayed unfixed for over 40 s through restarts of all ledger nodes. | The interval at which an auditor repeats a post doubled without a limit. | It is at most 4 s. | `attempt_outlasts_an_outage_of_all_ledger_nodes`, which failed before |
| On an idle ledger the censuses behind `blocked_by` came late. | Their interval is in confirmed time, which runs slowly if idle blocks alternate with those of failing attempts. | The ledger keeps its shorter block interval while censuses repeat. | `census_follows_the_previous_one_within_thirteen_seconds_on_an_idle_ledger`; its network had one every 14 to 15 s before |

That does not explain the tester's 90 s until `blocked_by`. With 4 of 7 or 5 of 8 auditors down, the simulator starts the first census after 29 s and one every 72 s, and the fix does not bring that under 15 s.
The figures match two rounds that each wait their whole 30 s for the absent auditors. That timeout stays: it keeps a slow holder's payment from being listed as lost, and no time is promised.

**Cost.** More blocks while a checkpoint is stuck, and more repeated posts during a long step.
