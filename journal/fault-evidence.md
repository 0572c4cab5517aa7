# Evidence for the fixes of release 0.1.0's faults

Each storage (S) and protocol (C) fault that models' reviews found in release 0.1.0, and each rule of the second design that closes
an attack, has a test. The last column says how that test was seen to fail.

| evidence | meaning |
| --- | --- |
| release | The test failed with the executable or the source of 0.1.0. |
| script | The test needs new interfaces. Its steps, run as a script, gave the wrong result with 0.1.0. |
| mutant | The test failed with the fix disabled in the new code. |

Rows with a star were run for this table. The others rest on the records of the fixes' authors and reviewers.

## Faults

| | fault | test | evidence |
| --- | --- | --- | --- |
| S1 | Renewed disks lose policies. | `renewing_every_disk_in_turn_loses_nothing` | release |
| | Stuck re-audits starve others. | `stalled_requests_starve_no_other_and_a_cancellation_makes_room` | mutant |
| S2 | A lost index file gives a second acceptance. | `loss_of_any_file_of_an_older_index_changes_no_answer` | release, which fails at another file first |
| S3 | A flipped bit leaves a payment pending. | `any_fault_in_any_file_leaves_a_prefix_that_includes_the_earlier_runs` | mutant; the library with that journal is gone |
| S4 | An I/O error deletes the index. | `exhausted_file_descriptors_delete_nothing` | release |
| S5 | A peer fills a ledger node's memory. | the three budget tests in curlew-consensus, `network::tests` | mutant |
| S6 | An interrupted command cannot resume. | `interrupted_changes_of_membership_happen_once` | release |
| S7 | The archive is repaired at one record a second. | `corrupt_run_that_nobody_reads_is_repaired_as_one_gap` | release |
| S8 | A served verdict is pending again. | `verdict_is_not_pending_again_after_a_kill` | release |
| | The same after a disk loss. | `served_verdict_that_the_ledger_lacks_is_never_pending_again` | mutant* |
| C1 | An unannounced cent fails its receiver. | `receiver_finds_an_unannounced_cent_in_its_totals_and_passes` | mutant |
| | Many currencies bar others' statements. | `currencies_of_one_member_bar_no_statement_or_payment_of_another` | mutant* |
| C2 | The day report names a receiver. | `report_and_revisions_do_not_name_the_receiver_of_a_late_payment` | mutant |
| C3 | One auditor marks all daily verdicts. | `liar_among_six_holders_of_the_totals_marks_no_verdict` | release, mutant |
| | A mark hides a breach. | `mark_never_hides_a_verdict` | mutant* |
| C4 | A refused transaction is stored as a pass. | `refused_transaction_dealt_during_a_gap_is_never_stored`, `row_at_a_refused_position_replaces_no_accepted_one` | mutant |
| C5 | A member and an auditor delay all verdicts. | `member_and_liar_delay_no_other_breach_and_mark_no_other_verdict` | mutant; release in a variant with the former repair tags |
| C6 | A lost payment stops all checkpoints. | `day_closes_after_the_write_off_of_payments_that_accomplices_discarded` | mutant of the mark |
| | The same in a cluster of 0.1.0. | `days_that_lost_payments_held_back_close_after_the_upgrade_and_a_write_off` | script*, which made its fixture |
| C7 | Three accomplices forge a pass. | `member_with_three_accomplice_firms_gets_no_forged_pass` | mutant* |
| C8 | A member prevents re-audits. | `payment_with_a_wrong_authenticator_gets_no_well_formed_verdict` | mutant |
| C9 | Dates are unbounded. | `payments_are_barred_outside_the_date_window`, `no_date_after_tomorrow_is_cut_off`, `later_closes_do_not_evict_the_closing_balance_that_an_open_date_needs`, `payment_beyond_the_group_limit_is_refused_once_with_that_reason` | mutant |
| C10 | Reports of corruption redraw committees. | `reports_of_corruption_give_four_firms_no_further_committees` | mutant |
| C11 | Retired keys sign a conflicting certificate. | `keys_of_4_holders_cannot_forge_a_final_certificate_in_any_version` | 2 mutants* |
| C12 | An ill-formed payment has a valid advice. | `receiver_rejects_the_advice_of_a_liars_ill_formed_payment` | mutant |
| C13 | The first gateway key opens every payment. | `payments_need_the_key_of_their_session_and_survive_rotations_and_an_empty_disk` | script |
| C14 | A batch is matched by its sequence number. | `gateway_stops_at_a_batch_that_a_copy_of_its_process_submitted` | mutant* |
| C15 | Three firms test guesses of a discrepancy. | `error_in_a_senders_total_after_the_cut_off_tests_no_guess_of_a_discrepancy`, `error_in_a_member_vector_gives_one_verdict_for_every_guess` | mutant |
| C16 | Verifying an advice names its receiver. | `advice_of_either_version_verifies_while_no_ledger_node_runs` | script |

## Rules of the design

| rule | test | evidence |
| --- | --- | --- |
| A firm gets at most one seat of a transaction. | `wrong_guess_gives_no_firm_two_seats_and_causes_no_refusal` | 2 mutants* |
| Only the process that committed a transaction deals it. | as C14 | mutant* |
| Three outside firms stay reserved. | `three_outside_firms_stay_reserved_for_the_missing_seat` | mutant* |
| An attestation binds its context, and the 7 firms are distinct. | `attestation_binds_network_position_seat_and_proof_root_and_needs_an_outside_firm` | mutants* of the network, the domain, the root and the firm; none of the position or the seat |
| A write-off marks the currency's conservation. | `write_off_of_a_settled_payment_names_no_receiver_and_spares_other_currencies` | mutant |
| It does not evaluate it. | `true_statement_of_a_member_that_received_nothing_is_not_evaluated_either` | mutant |
| Senders are checked first. A marked one [still counts](daily-rules-review.md). | `changed_totals_mark_their_sender_and_name_none_of_its_receivers` | mutant |
| Vectors are tagged inside the checked computation. | `error_in_any_round_of_the_creation_aborts_it_whatever_the_vector` | mutant |
| A gateway decodes by the tag alone. | `six_shares_that_agree_on_a_false_total_neither_mislead_nor_compare` | mutant |
| Every gateway fetches its totals unasked. | `every_gateway_fetches_unasked_at_the_cut_off_and_at_each_start` | mutant |
| Statements follow the fixed totals. | as C2 | mutant |
| Verifying an advice sends nothing. | as C16 | script |
| It evaluates the plaintext. | as C12 | mutant |

## Fault tests that were changed after they failed

A model that wrote none of the changes compared each with its history.

| test | change | finding |
| --- | --- | --- |
| `restarts_under_load_are_never_a_loss` | 80 restarts instead of 40 | As strict. Only its precondition had failed. The first 40 restarts are the same, the precondition is scaled, and it now waits for the last check. |
| `liar_that_is_silent_to_one_peer_spoils_no_lane_without_it` | The liar and its peer come from a row, not from constants. | As strict. The assertions and the seed remain, it has two more seeds, and the attack can no longer miss. |
| `only_the_late_seat_is_dealt_and_once_to_each_outside_firm` | Links without outliers | Weaker. An honest holder that is late does need a substitute, but the other assertions lost their reordered messages. `delay_outliers_give_substitutes_one_seat_of_a_transaction_and_each_firm_one_deal` now makes them on 30 seeds with the default delays, and passes. |
| `outliers_of_three_seconds_on_all_links_stall_no_checkpoint` | At most 3 failed attempts instead of none | The draft was never committed, and was wrong: 7 of 40 seeds failed it without the delay budget. The budget raises that to 18, a cost that [slow-auditor.md](slow-auditor.md) records and this test does not bound tightly. |
