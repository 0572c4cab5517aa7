# A daily breach could take over 60 s to show (K14)

**Found by** a model's reading of the journal. There is no script.

| case | result |
| --- | --- |
| A network of 0.1.0 kept the checkpoint interval of 30 s, which allows 68 s. | Fixed: the revised rules replace that default by 15 s. Test: `activation_replaces_only_the_default_checkpoint_interval_of_release_0_1`. It doubles such a network's checkpoints. |
| A checkpoint waited for a re-audit. | Fixed; see [the seeds](bug-failing-job-seeds.md). |
| Outliers of 3 s on all links make a checkpoint take up to 109 s. | Open. A checkpoint takes about 90 sequential message delays, each the slowest of a committee, so only a computation with fewer rounds would help. Test: `known_issue_breach_shows_within_sixty_seconds_despite_outliers_on_all_links`. |
| One member's currencies delay a date's totals. | Unchanged: this is the documented limit of 224 owed statements, and delays no intraday verdict. `day cut-off` now names it. |
