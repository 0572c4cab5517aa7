# A daily breach took over 60 s to show (P44: K47, K8, K14, and K6 for other senders)

**Found by** a model tester of limits (K47), and the simulator and reviews by models (the others).

**Symptom.** With 17,200 open groups at 100 ms, a new sanctions list delayed a breach to 83 and 90 s. Failed attempts delayed one to just over 60 s, and a row that could not move delayed all by 10 minutes.

**Cause.** One checkpoint ran at a time, over everything, with a fixed range.

**Fix.** Verdicts stay valid while the daily limits do, comparisons share their rounds, a retry takes the later payments, and partial checkpoints judge the groups that lack no row.
[The design](../../checkpoint-delays.md) has the arguments, the options, the wrong guesses and what remains.

**Cost.** A committee member needs up to 1.5 GB when over 12,000 groups of 40 members change. A retry waits up to 2 s for its payments to settle. A tag check of up to 64 rows opens tunnels.

**Tests.** In `checkpoint` of the job tests: `new_sanctions_list_causes_no_verdict_and_no_stale_pass`, `passes_share_their_rounds_and_an_error_in_the_last_partition_opens_nothing`, `partial_checkpoints`,
and the former expected failures `breach_shows_within_sixty_seconds_after_three_computations_with_long_outliers` and `breach_shows_within_sixty_seconds_at_peak_load_with_a_void_window_and_two_lies`.
Each fails without its fix. `repro_late_breach_with_many_groups.py` exits with 0.
