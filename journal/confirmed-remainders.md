# Open bugs that were only suspected, or listed only in the journal

A model tried each of these, and gave it an expected-failure test and a line in the README. No fix was attempted. Times are simulated.

## Rows of [the triage](triage.md)

| row | promise | result | test |
| --- | --- | --- | --- |
| D25 | B5 | With 4 running holders, the first daily verdict took 39 s, and 641 s if one of them lied. | `known_issue_liar_among_four_running_holders_delays_no_daily_verdict` |
| A30 | none | With job messages delayed by 0, 250, 500 and 1,000 ms, a row moved from 4 holders after 1, 8, 28 and 114 s, with 0, 0, 1 and 6 failed jobs. None was marked `unverified`, so it is no known issue. | `row_moves_from_four_holders_over_links_of_500_ms`, which passes |
