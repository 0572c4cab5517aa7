# Review of the tests that changed with the fixes

A model that wrote none of the changes compared each test with its earlier form. The review covers those that
[the earlier one](bugs/0.3.0/weakened-tests.md) left unread, and every change of an existing test from 0586695 to b248264.

| test | was the old check wrong? | judgement |
| --- | --- | --- |
| `statement_order.rs` | Its premise ended: a result now closes its connection, so no client had an older one. | As strict, with the same steps and results. The second status request removes the test's race with the GOAWAY frame. |
| two liars: `two_liars_that_get_an_honest_holder_evicted_...`, `omission_of_an_honest_holder_...` | Yes. They required the refresh to stall. | Stricter. They still require one failed tag without a move, and then 7 correct shares. |
| quotas: `client_cannot_fill_the_disks_...` | Yes. It measured one node's admission, and the quota is in the mempool. | As strict: the same 110 GB a day, now through all 12 nodes. |
| withholders: the payment after the last fault | Yes. Any two withholders waived it. | Stricter. |
| withholders: `removal_that_would_let_one_withholder_...` | No. | Its input and assertion are unchanged. It passes because the removal is refused; a forced one became an expected failure. |
| the `open-batch` fixture | Yes. It required the refusal of a stalled checkpoint, which was the bug. | As strict: two kinds of work are still refused, and so is a checkpoint that can succeed. |
| `lose_segment_files` | Yes. It spared the last honest copy. | Stricter. A copy returns only beyond the fault bound, after the last fault, and every honest node must regain every segment. |
| `outliers_of_three_seconds_...` | No failure at all is wrong: 2 of 24 seeds had one, and none had more. | 3 on each seed would pass if every run failed an attempt. **Tightened** to 3 on the four seeds together. |
| `payment_is_not_lost_while_holders_with_recorded_disk_faults_are_absent` | It did not require the ledger to have classified the payment. | Weaker: it no longer kept the holders absent for 70 s. **Restored**; it does both. |
| `verdict_arrives_in_a_stall_after_a_restart_...` | No. | Weaker: it lost the resubmission, and the restart after the stall's start. **Restored** as `resubmitted_payment_gets_its_verdict_...`. |
| `old_disk_keeps_its_shares_whichever_losses_...` | Yes. It discarded 4 shares of a row that had moved. | Weaker: it excused any row with under 4 shares, also if an auditor had erased them. **Tightened** to rows that have moved. |
| `lost_acknowledgements.rs` | Yes. Its reports were ones that no honest witness sends any more. | As strict. The earlier order of events has its own test, for 1 to 3 losses. There the batch stays open while 3 of 7 witnesses are down. |
| `variant_keys_do_not_change_a_commitment_...` | Its premise ended: a new commitment binds the party fields, which one of its two payments lacks. | As strict for the share hashes, where the keys are. |
| `commitment_leaf_and_shares_are_stable` | The format changed. | As strict. Both earlier commitments must still open. |
| `five_holders.rs`, `advice.rs`, `advice_log/tests.rs`, `totals.rs`, the closing of batch 41, the checker's verdict timeout | No. | Stricter: more cases, a shorter timeout or one exemption less. The advice log's test now records the acknowledgement that the fix added. |
| `balances.rs` | Yes. The reader alone cannot tell a sign under an unknown title. | As strict: `totals.rs` requires the command to refuse what the reader passes on. |
| `full_cache_keeps_the_expired_positions_...` | The record became a cache of the history. | As strict: it compares the whole content. |
| `check_random_certificate` | Yes. It read one process's coverage and asked another. | As strict. |
| `array_is_queued_atomically_...` | No. | The fixed case pauses the coordinator for at most 15 s. The longer pause remains an expected failure. |
| `refusal_of_an_early_statement_outlasts_its_reason_...` | Yes. It required a delayed copy to be accepted. | Stricter. |
| `payment_of_an_earlier_release_conflicts_with_other_address_lines` | Yes. The simulator does not run that comparison. | As strict, on real processes. |
| `retries_exclude_two_liars_...` | Its precondition, a retry, depends on the draws. | As strict: two runs must still have a retry, and every retry must exclude both liars. |
| the rounds in `checkpoint/{liars,progress,authenticators}.rs` | The two sequences of rounds changed their roles. | As strict, by reading: both sequences still get a lie. |
| `rounded_number_is_an_error_in_every_party_column` | Yes. The reader refused the repetition of an accepted payment. | Narrower: the test calls `validate` itself. The commands call it too, but no test shows that for these columns. |

The other changes only removed `should_panic`, or followed a new field or variant. The system passes the four restored or tightened tests.

## Later changes

Another model, which wrote none of them, read those four edits and every change of an existing test or simulator check after b248264. It ran none.

| test | was the old check wrong? | judgement |
| --- | --- | --- |
| `outliers_of_three_seconds_...` | Too loose. | Stricter: a sum of at most 3 implies the old bound on each of the same seeds. `CURLEW_SEED_COUNT` no longer extends it. |
| `payment_is_not_lost_while_holders_...` | Too short. | Stricter. It only adds the 70 s. |
| `resubmitted_payment_gets_its_verdict_...` | No. | As strict. Its body is that of the former expected failure. |
| `old_disk_keeps_its_shares_...` | Too loose. | Stricter. It still skips a row of which no auditor has any share, except position 1. |
| `assert_breach_is_timely` in `slow_links.rs` | Yes. It indexed an empty committee if no draw had happened after 7 s. | As strict: the bound, its start and the seeds are unchanged, and it waits only where it panicked. Such a seed crashes the member at the draw, which wastes less work than a late crash. |
| `gateway_that_is_partitioned_from_three_firms_...`, `slow_ledger_node_delays_no_takeover_...` | No. | Former expected failures with the same inputs and assertions. The first now also checks the invariants. |
| the simulator's `check_dealt_seats` | No. | As strict. It gets each frame of a gateway before the router, so it sees tunnelled deals too. |
| `tunnels.rs`, `restart_auditor`, `retry_gets_its_receipt_before_...`, the consensus tests' `Specification` | No. | As strict. They follow a type or a field, or share a helper. |
| `early_statement_on_a_later_connection_is_admitted_...` | Yes. It required the refusal of a correction that release 0.2.0 documents. | Both cases still have an exact result. But it was the only check that a proxy's copy of an early statement replaces no correction, and no expected failure shows that case. |
| `advice_with_another_payment_id_is_a_mismatch` | No. | Stricter: one more field. |
| the simulator's record of an empty page | Yes. It attributed an isolated replica's page to the first process. | As strict. Only a fault of the answering process excuses the page, and a ledger stall excuses none of the sender's replicas. |

## Changes after 8138182a

A third model, which wrote none of them, read every change of an existing test, helper or simulator check up to 8d3fddd8, and three earlier ones. It also read the unchanged tests whose
timing the member drain and the later report of `accepted` alter. It ran none.

| test | was the old check wrong? | judgement |
| --- | --- | --- |
| the simulator's `check_unverified_row` | It forbade the move that now repairs a row despite a liar among 7 firms. | **Weaker** than that fix needs. It counts only honest holders that take part, so it also excuses a row with a lying, evicted or omitted sixth holder. The exception should count those. |
| the seeds' removal of a member | No. | **Weaker.** Their submission after the removal now lies within the drain, so it no longer meets the policy that ends the eligibility. The result of `wait_for_member_drains` is ignored. They should assert it, and submit a payment afterwards. |
| `refuse_before_removal`, `removal_of_its_counterparty_frees_the_id_...` | No. | **Weaker**, although the drain did not change their text. They now end within it, so they no longer reach the rule for an ineligible member. Each should also run with `complete_removal`. |
| the fault scenario `few-holders` | No. | **Weaker**, although unchanged. It lists the accepted payments 700 ms after the first, and one without a verdict is now reported about that late. It still fails if none with 3 holders is listed. It should wait longer. |
| `liar_gets_few_repairs_started_...` | Yes. Its 8 records a minute [contradict true holder counts](bugs/0.3.0/repeated-loss-recorded-late.md). | Weaker by necessity: it allows 121, which is exactly the ledger's limit. The bound of 7 repairs is as strict. |
| `delayed_statement_does_not_replace_balances_...`, `delayed_statement_with_the_as_of_...` | They predate the distinction between the two rejections. | As strict for a delayed copy, which still gets one exact rejection. Only a call that is still waiting retries it, and that overlaps the repetition. `client_retries_an_outdated_statement_only_while_...` covers the client. |
| `final_facts.rs` | Its premise ended: an export has no re-audit certificate. | Narrower: it requires a valid certificate, and no longer its `pass`. `reaudit.rs` verifies a re-audit certificate and its verdict. |
| seed 92957, an expected failure | It depended on one run. | As strict. `checkpoint::corruption` scripts its cause, was an expected failure before the fix, and also bounds the failed attempts. |
| `accepted_payments_get_verdicts_after_every_node_loses_power`, `every_replica_serves_the_verdict_...`, `forged_votes_do_not_displace_...`, `nine_releases_give_the_verdict_...` | Their premise ended: the client learns of an acceptance later than its gateway. | As strict. They read the gateway's index or counter, so each fault keeps its instant. Waiting for the client would have weakened them. |
| the simulator's index and advice log | No. | As strict. A flush still completes at once unless a scenario stalls it, so no seed crashes a gateway between the request and the flush. Only a process that never completed its index counts as added. |
| `earlier_positions_are_unknown_once_...` | Yes. An added process has lost no mark. | As strict: one exact result. New tests require `Unknown` after a loss, a revert or a missed majority. |
| `change_members`, `pass_command`, `queued_payment_to_a_removed_member_...`, the expected failure of a voided submission | No. | As strict. They wait for the drain, and keep their assertions. |
| the repairs among 7 firms | No. | Stricter: the same faults and time, and also the mark and the record. |
| `repair_for_a_checkpoint_that_lacks_a_suspect_...` | Yes. It could crash former holders. | As strict: it now always crashes two present ones. |
| `refusal_for_too_few_auditors_...`, `unknown_debit_mark_...`, `certificates_and_shares_outlive_a_firm`, `ledger_refuses_a_reused_name_...`, `owner_repeats_the_rotation_...` | No. | Each gains cases. |

The other changes only removed `should_panic`, shared a helper, or followed a new field or variant.

Commit 6f36337c **restores** the first three rows as they describe. By the same reading, it only adds checks and cases.

Commit 4f28952e restores the check of `few-holders` by doubling its wait. That scenario passes at 1d043bc7.

## Changes after 6dbb0369

A model that wrote none of them read every change of an existing test, helper, simulator check or `.ci/run` up to 1d043bc7. It ran none of those tests.

| change | as strict? | reason |
| --- | --- | --- |
| "plots fill under load, and totals equal the listing" | Yes | Both plots must still rise, and every total is exact. The load repeats only while the gateway's own series has fewer than two different medians, and a series that stays so fails at the timeout. |
| `assertIdlePlot` | Stricter | A removed element had the height 0, and so could pass. |
| `upgraded_cluster_keeps_and_extends_its_history` | Stricter in its count, **narrower** in timing | Rows of totals no longer count toward `moved_transactions`, and the repairs must finish without the refresh. The refresh can no longer overlap a repair, so the test never has it move a payment that lacks a holder. |
| the bound of lost witness logs in random runs (2afaf27b) | Yes within the promise, **narrower** beyond it | No check or random draw changed, and `bound_log_loss` computes the same value. A log survives only a crash that would exceed `n - 2f - 1` for an undecided transaction. Random runs no longer check any invariant beyond that bound, not even those that do not depend on it. |
| seed 120449, an expected failure | Yes | It passes because its faults changed, not a node. Its old run had 4 faulty nodes where the bound is 2, so the test was wrong. Two scripted tests show that the check still fails one fault beyond the bound, and that no other log is spared. |
| a model tester's promise check: the leaver after a write-off | Yes | If all its stranded rows are written off, it must now retire, as docs/resharing.md states. The reviewer found that this dropped its log from the search for panics, which was restored. |
| `RUST_TEST_THREADS` in `.ci/run` | Yes | The same tests run with the same limits. Fewer run at once, so CI has less incidental contention, which no test asserts. |
| `check_python` in `.ci/run` | Stricter | It also runs the tests of the examples. |
| `bench`, which several tests run | Yes for its results | It retries only the reads before the load, so those tests now tolerate a stall at that point. The workload and the check of verdicts are unchanged. |
| `person_with_a_generic_family_name_matches_without_the_middle_name` | Stricter | The same assertion must now hold. |
| `read_dated_statement`, `startFirmPage`, `assert_repaired`, `write_off`, `erase_shares` | Yes | They were split or shared, or gained a message. |
| the API tests' backend, the planner's test fixture, the simulator's output | Yes | They follow new fields with neutral values, or print the number of omitted violations. |

The other changes only add tests or imports, or remove an outdated comment.
