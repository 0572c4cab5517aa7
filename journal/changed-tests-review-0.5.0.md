# Review of the changed tests for release 0.5.0

This is a review by a model that wrote none of the changes. It covers `git diff 93e67695 62d44f8d`, by reading only: nothing was built or run.
It read each hunk that removes a line from a test, a harness or the simulator, the insertions into existing tests, and each change of `#[ignore]` and `#[should_panic]`.
Five tests are weaker, and one safety argument claims too much.

## Tests and harnesses

| test | change | judgement |
| --- | --- | --- |
| `retries_exclude_two_liars_that_make_their_victims_suspects` | A liar that is not excluded may have 0 to 2 accusers in job 1, was 1 to 2. | **Weaker.** Nothing checks that it withheld nothing, and the next assertion is vacuous at 0. Record which liars withheld a fragment in job 1, and require `1..=2` for those. |
| `processes_that_reach_only_the_ledger_fence_each_other_at_doubling_intervals` | It counts only claims with a failed process. | **Weaker.** The intervals are unchanged, but it also bounded all claims to one in each. Assert a constant bound on the other claims in each interval. |
| `known_issue_reaudit_finds_a_bic_within_a_name_in_a_full_class` | Removed. | **Weaker.** Its input passes in `reaudit_finds_every_likely_reading_in_the_smallest_class`, but K1 remains for unlikely candidates. Keep it as an expected failure with `REFXEVLFRPPQQQQ` in a full class. |
| `upgrade/unprepared`, and its entry in `quick_subset` | It asserts service instead of a halt. | The reversal is right. **Weaker:** "f nodes certify no block" is gone, and nothing tests the safety of the new rule. See below. |
| `gateway_with_a_skipped_log_admits_new_payments_and_recognizes_earlier_ones` | The advice moved behind the assertion that the import is incomplete. | **Weaker.** It may now wait for the whole import. The cost is recorded, but the remaining claim is not asserted here: create the advice of a payment among the newest skipped ones, and then assert unimported blocks. |
| `receiver_with_a_skipped_log_looks_up_no_id_...` | Renamed; adds an advice, and a restart before its control. | Stricter. |
| `restart_under_load_gets_no_penalty_from_version_4_on` | It waits up to 5 s for the end of the suspension before its load. | As strict: version 3 still shows the penalty. It should also run version 5. |
| `early_substitutes` (set-up) | It waits for the acceptance and 50 ms. | As strict. The wait establishes the stated precondition, and the assertions are unchanged. |
| `plan_omits_no_holder_without_a_fault_or_a_liar` | No longer expected to fail. | As strict. The seed may be redrawn, but `link_that_a_joiner_is_still_dialing_gets_no_holder_omitted` scripts the cause. |
| `throttled_auditor_..._at_some_phase`, `..._at_every_phase`; `diagnose_names_a_throttled_firm_...` | The first is removed, the second must pass, and the third throttles once. | Stricter. |
| `member_and_two_liars_among_six_or_seven_holders_stop_no_close` | 42 seeds, was 6. | Stricter. |
| `auditor_runs_on_only_one_of_a_volume_and_its_snapshot`; the two tests of machine snapshots | Every copy is refused. | Stricter. |
| The simulator's disks, `list_generations`, `get_header` | Old disks start unaccepted; stuck batches and archived parts count. | Stricter. A part is durable at once, as in the real store. |
| The simulator's `advance_upgrade`; `upgrades.rs`; `random_run.rs` | Attestations are submitted directly; versions follow `LATEST`. | As strict. `release_takes_part_in_the_start_of_a_version_that_it_lacks` keeps that case. Only the process scenarios now call `Activation::create`. |
| `scenarios/activation.rs`; `recordings.rs`; `record.rs`; `constants.txt` | The old case is pinned to its version, and a new one is added. | Stricter. |
| The signing rules' table; `preparation_withdraws_an_activation_...` | One expectation each is reversed by P7. | As strict. |
| Screening: `main.rs`, `mixed_text.rs` (2), `embedded.rs` | Six prefixed or suffixed numbers and one address line now match. | As strict. The numbers have new near misses, and the address has an exact expectation. |
| `end_to_end/screening.rs` (2) | 21 further names, was 22; an unlikely BIC in the full class. | As strict for the new rule. The first shows a cost: the reserved key takes one of 24. |
| `size_classes.rs`; the fault tests, the simulator and the HTTP fixture | Class 12 is pinned, since the default is now 24. | The workloads keep their size. No fault scenario runs the new default. |
| The load generator | Other names and accounts. | The same class and key count. The old values now take further keys, so note it when comparing speeds. |
| `voids.rs` (2) | A voided payment must say `voided` at once. | Stricter. |
| `with_retry_timeout(ZERO)` in four harnesses; three timers of 60 s in `test_client.py` | New retries and timers are disabled. | As strict: they hide no error. `client_faults` covers them. |
| `schemas_match_the_openapi_document_...`, and 3 new tests | `#[ignore]`. | As strict. The filter `client_faults python_client` in `.ci/run` matches all four. |
| `payments_csv.rs`, `openapi.rs`, `gateway_keys.rs`, `payment_files.rs`, `replicas/requests.rs` | Further cases. | Stricter. |
| `stale_reads`, `plain_client.rs`, the HTTP backend, the tests of viewer tokens, returns, diagnosis and the advice log; files with a BOM | Refactored, or adapted to signatures. | As strict. |
| `old-disks-admitted-at-upgrade.py.txt` | It waits for version 4 or later. | As strict. |
| `old-disks-wait-for-impossible-repair.py.txt` | It accepts refused disks if fewer than 7 firms remain. | As strict for P11, which prescribes this step. The control does not reach it. |
| `screening-interop.py.txt` | New. | It replaces no script. |

`docs/known-issues.md` still names the removed or renamed tests of K1, K15 and K18, and has no row for any of the 8 new `known_issue_` tests.

## Lines added to the security model

| line | narrows a promise? | fix |
| --- | --- | --- |
| A full class and an unlikely candidate | No, the exception shrinks. But it stands under "two cases that need opposite answers give the same input", and no longer names two cases. | One exists: count every candidate. It was declined for its cost, so this is an open bug (K1), not a limit of screening. |
| A re-audit that fails a return and its original | Yes, it admits a further leak. | None is apparent while both verdicts are public. Keep it listed as the rest of P39. |
| The certificate or advice of an own payment | Yes: "at most one ledger node" became "ledger nodes", and a set of positions. The old line was false. The new one does not say that requests by receiver through the API reveal the sets with that receiver. | One exists: keep own evidence in the index, declined at over 1 KB for each batch. P36 is not fully closed. |
| The certificate of a re-audit; `holders` | No, it is the rest of the old row. | |
| Ids that the import has not reached | No, the leak shrinks. It omits that a waiting advice ends a configured pause, which ledger nodes can see. | Say so, or keep the pause. The rest of N55 is open. |
| The reads that prove recency at once; the silent requests | No, both are stronger. The first list agrees with the uses of `RecencyQuery::Immediate`; that for a position beyond the index falls under the rows on certificates. | |
| A power loss, was a kill, within 2 s | No, the exception shrinks. | A sync before each verdict, declined for its cost. It has an expected failure. |

## The unprepared release

The code does what the entry says. A share counts as an announcement only if it verifies for the node's own digest. No snapshot is written, since no state digest is due without a preparation.
With fixed releases and no liar, a quorum leaves at most `f` nodes of the previous release, which cannot certify.

**"Safe without liars" is false once a node is rolled back**, which the upgrade guide offers as the remedy. Take 10 nodes and a block on which the releases diverge. Three old nodes sign A at once, and keep repeating their shares.
Seven new nodes announce B, and certify it. One of the seven stops before it has stored that block's certificate, or loses it, and starts with the previous release. It computes A and signs at once, which is share `f + 1`.
Both results are then certified. A node that has the certificate exits with `NondeterministicResult`, so the case is narrow. Before this change B got no share, and after `prepare` A gets none.

One liar is also enough, where the entry and `consensus.md` speak of several. So this change gives up safety within the fault bound, and the security model does not say so. To do:

- Correct the entry and `consensus.md`, and add the exception to the security model.
- Restore "Install nothing before it" in step 1 of the upgrade guide. For an unprepared release, advise step 1 first and a rollback only after it. Shares that were already sent stay valid, so a node that cannot certify a block needs the procedure for signers.
- Add `[AtOnce, AfterQuorum]` to the tests of `agreement.rs`: without liars, the first result has at most `f` shares whenever the second has a quorum. Add the cases of one liar and of a rollback as expected failures.
- Run `upgrade/divergent-result` also without the preparation. Old nodes announce nothing then, so no dispute names them, and the guide's warnings about a halt may not appear.

## After this review

These changes came later, and only that of `refusal` has had a review:

| test | change |
| --- | --- |
| `only_a_request_with_a_return_has_its_references_checked` | It expects exactly 5 checks in place of 3, because a rejected return is now checked again after a proof of recency. |
| `payment_keeps_its_former_id_after_a_byte_order_mark_or_the_loss_of_its_key` | Weaker: new ids with that mark are refused, so no process test repeats an accepted one. A unit test has the former ids. |
| `retries_exclude_two_liars_that_make_their_victims_suspects` | Restored as this review asks, after a further fix of the product. |
| `processes_that_reach_only_the_ledger_fence_each_other_at_doubling_intervals` | It bounds every kind of claim in each interval. A constant bound cannot hold, since probes are periodic. |
| `release_0_4::killed_cluster_keeps_its_answers_…`, and the fault tool's check of stored records | They expect the key encoding of each position's member version, and the re-audit's mark exactly from version 5 on. |
| the scenario `refusal` | It repeats an empty listing for up to 60 s, after one failure at a load average of 118 whose cause is not confirmed. Another model found the single read wrong, since a listing ends at an undecided position, and asked that errors are not repeated. They are not. |
| K1's expected failure | Restored, with two unlikely candidates. |
