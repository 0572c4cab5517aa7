# Smaller wrong answers of commands and readers

Model testers found K26 and K27 (P20), K42, K46 and the three leads; reviews by a model found K28 (N11) and K30.

| id | cause | fix | test |
| --- | --- | --- | --- |
| K26 | `exposure` always read the policy in force. | From the cut-off on it uses the policy of the date's verdicts. A date outside the window gets 404. | `headroom_of_a_cut_off_date_uses_the_limits_of_its_verdict`, `date_outside_the_window_has_no_headroom` |
| K27 | Neither output looked at the status. | The dry run warns of `day_closed`, and a refused payment's verdicts are empty. | `dry_run_refuses_a_statement_of_a_closed_date`, `refused_payment_has_no_pending_verdict` |
| K28 | The conversion dropped the statement's possible earlier day. | The column `may_include_date` has it. | `converted_camt053_of_two_days_is_refused_like_its_original` |
| K30 | A BIC's exemption always had the key of its bank code and country. | It has it only if the bank is listed, and none of its 1,296 possible locations is listed without an exemption. | `exemption_of_another_location_clears_no_account_of_a_listed_bank` |
| K42 | Before member version 5, a voided payment has no certificate within its window. | Its advice is compact, and so states no finality. | `void_delays_no_advice_before_member_version_5` |
| K46 | Only a comma showed a family name, and only `Bank` a bank. | The roles of persons and of banks are labels, and so is a known given name in parentheses. | `name_of_a_related_party_is_no_bic` |
| a cut date | `2027-01-1` is a valid spelling. | It is an error if the file ends there and one more digit gives a date. | `file_that_may_end_within_the_day_of_its_last_date_is_an_error` |
| a revoked token | The revocation cancelled any handler with 401. | A request with an effect whose body was read gets 503, whose outcome is unknown by definition. | `submission_that_is_queued_before_the_removal_of_its_token_has_an_unknown_outcome` |
| the import's pause | A waiting advice ended it, so ledger nodes saw when one was requested and how old its payment was. | No request changes the import's schedule. | `gateway_with_a_skipped_log_looks_up_no_id_for_an_advice_or_a_check` |

**Options.** A row with the policy at the cut-off would be exact in the seconds before the totals are fixed, but segments hold that table, and both releases must build equal ones. Until then the headroom agrees with the verdict that is shown.

**What remains.** K30: the policy has only keys, so a later list that adds another location of a bank whose listed BIC is exempt needs `--exempt` again. K46: a word with the syntax of a BIC after an unknown label is still guessed.
