# Open bugs that were only suspected, or listed only in the journal

A model tried each of these, and gave it an expected-failure test and a line in the README. No fix was attempted. Times are simulated.

## Rows of [the triage](triage.md)

| row | promise | result | test |
| --- | --- | --- | --- |
| D24 | B5 | With all 7 holders running in a ledger stall, no verdict came in 60 s after a restart of the dealing process, or after its death among 3 replicas. One came after the stall, and also within it if the process kept running. | [fixed since](bug-no-verdict-without-dealing-process.md) |
| D25 | B5 | With 4 running holders, the first daily verdict took 39 s, and 641 s if one of them lied. | `known_issue_liar_among_four_running_holders_delays_no_daily_verdict` |
| M29 | O6, if a partition counts as an outage | With 12 firms of 5 auditors and 2 of 3 gateways cut off from 3 firms' auditors, 86 of 450 payments were refused. With one auditor in each firm and one gateway cut off from 1, 2 or 3 firms, it was 0, 4 and 38. | [fixed since](bug-partitioned-gateway-refuses.md) |
| M33 | G5 | One ledger node sent a replica its records after 550 ms, for 15 s of load. A takeover then took 0.9 s, 3.2 s and 33 s at block intervals of 50, 25 and 10 ms, and under 0.6 s without the delay. A replica fetches 16 blocks at once and changes its source only after 600 ms. With link delays of up to 5 ms instead of 1, no takeover was late. | [fixed since](bug-slow-record-source.md) |
| A30 | none | With job messages delayed by 0, 250, 500 and 1,000 ms, a row moved from 4 holders after 1, 8, 28 and 114 s, with 0, 0, 1 and 6 failed jobs. None was marked `unverified`, so it is no known issue. | `row_moves_from_four_holders_over_links_of_500_ms`, which passes |

## Remainders of fixes

| cause and attempts | test |
| --- | --- |
| [one-word list entries](bug-one-word-list-entries.md) | `known_issue_plain_list_loads_a_name_of_one_word_before_a_city_of_two_words` |
| [unknown sign column](bug-unknown-sign-column.md) | `known_issue_code_of_one_letter_under_an_unknown_title_is_ignored`, `known_issue_unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow` |

## Finds of model testers of the fixes

| find | promise | cause | test |
| --- | --- | --- | --- |
| A converted message was accepted on both sides of the upgrade. | A3, I11 | The CSV has only the new id, and its reader derives no former one. | `known_issue_converted_payment_with_an_escaped_id_keeps_its_position` |
