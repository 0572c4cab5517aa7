# Simulator seeds that failed in jobs (K2)

**Found by** sweeps of the simulator. Each seed was traced at 1e45bee. The fixes were then applied to that commit from a chosen
block on, so that the run was unchanged until then. Each test of the first five rows fails under the earlier rules.

| seeds | cause | fix | test |
| --- | --- | --- | --- |
| 5962, 7987 | The verdicts were right. Below 10 firms, a summary without 3 firms has fewer than the 7 signers that the checker requires. | The ledger requires 7 firms. | `summary_needs_the_signatures_of_seven_firms_in_a_small_network` |
| 3099, 8117 | An auditor waited 16 s for a withheld message. The round allowed 19 s of confirmed time, which passed in 15 to 16 s with Byzantine proposers. | The margin is half of the receive timeout. | `round_outlasts_the_longest_receive_timeout_on_a_clock_that_is_a_third_slower` |
| 6225 | A checkpoint's repair waited 14 s for a re-audit's lock, before two checkpoints of 21 s. | It preempts the re-audit's first attempt. | `repair_for_a_checkpoint_preempts_a_slow_reaudit_job` |
| 2862, 6593 | Over a dozen campaigns timed out in turn on the same rows, in each pass. The campaign with a movable row waited behind them. | Failed jobs move a campaign back in the queue, and jobs on a failing range select all passes. | `campaigns_that_time_out_on_one_row_delay_no_later_repair` |
| 6633, 20231 with `--pruning` | The same. A withholding liar also made everyone a suspect, and the fault table excluded its victims. | The table gets disputes and accusations as pairs. Repairs also select later generations. | `retries_exclude_two_liars_that_make_their_victims_suspects` |
| 20304 with `--pruning` | The fault model rolled back the segments of all 5 honest ledger nodes, beyond the bound of 2. | Beyond that bound it spares the last honest copy. No check changed. | `last_honest_copy_of_each_segment_restores_all_other_ledger_nodes` |

All ten seeds passed with the fixes. Those of liars depend on the time that is left: 6633 passed with the fixes from block 1, 200,
300, 500 or 1,000 on, but not from 1,500 or 2,000; 20231 from block 2,000, but not from 4,000 or later.

With two liars that withhold 30% of their messages, the slowest refresh of 60 seeds fell from 257 s to 175 s of virtual time.
Rows that both hold stay slow, since a retry omits one firm.

**Cost.** A silent auditor can stretch a round of a late retry to 24 s instead of 19 s. A re-audit repeats a preempted job, and
small networks use itemized jobs more often.
