# Review of the tests that changed for 0.4.0

A model that wrote none of the changes compared every test function and helper of 05534e60 with its successor, and with the authors' lists of changed tests.
It read the code, and ran only the tests that it changed. It covers the commits up to fa8a2556, and found no changed seed or timeout of a fault test beyond those below.

## Strictness that was lost, and is restored

| test | loss | listed by its author | now |
| --- | --- | --- | --- |
| random seeds | The ledger now refuses an unforced loss that leaves under 9 auditing firms, so such a drawn loss did nothing. That hit 2 of the 40 fixed seeds, 24 and 36. | no | It is forced in exactly that case. Both seeds pass. |
| fault scenario `churn/four-holders` | By the same rule, it could no longer run with 10 or 11 firms. | no | It forces the loss below 12 firms. Not rerun. |
| `drain_waits_for_an_absent_auditor_only_if_the_leaver_holds_the_row` | The second leaver was no longer a former holder. | yes | It runs both cases. The former holder's drain must end. |
| `full_window_reaches_its_bound_*` | Its successor has only fast blocks. | in part | The case of 500 ms for 2 blocks is back, from 1/8 of the bound in 6 rounds. |

## Weaker because the product changed

- With auditors in exactly 7 firms, a liar now blocks the repair of a row with 5 holders until an eighth firm runs. Before, the row moved, with a mark. The tests assert the wait and the later repair.
- A random seed with 7 firms and a withholder accepts no payment now, so it tests less than before.
- A stopped leaver is not retired, and an array is not atomic. The successors of their tests keep the faults.
- `distance_does_not_shrink_the_window` has 10 rounds in place of 6, from a window that is 32 times smaller.
- `advice_fails_if_one_share_is_off_the_cubic` runs only under protocol version 3.
- The shorter proof changed every simulated draw. In `retries_exclude_two_liars_*`, a first retry may now omit a liar if it excludes that liar's 1 or 2 accusers.
  The proposed version also passed with no accuser, which was tightened. It runs 12 seeds in place of 3, and 3 must meet the original assertion.
  Two tests of old disks no longer require a move of a row that none of the restarted auditors holds.

## The download of re-audit verdicts for advice receipts

| attack | result |
| --- | --- |
| A request names the receiver. | No. The download starts with the gateway and copies every recording in key order. A receipt reads only the local index, and waits for the periodic recency query, which is sent anyway. |
| The gateway's start grows with the history. | Readiness does not wait for the download. But **every** receipt was `incomplete` until it ended, also for a new payment, and the download covers all re-audits since the genesis. **Fixed:** only positions before the imported segment wait. |
| An unreadable old segment delays compact advices. | Yes: its error cancelled the step of the batches' download, at each retry. **Fixed:** each download retries on its own. No test injects that error. |
| A partial download gives an earlier `pass` for a later `fail`. | It can, but that receipt is marked. The progress is read before the verdicts, and is written with the rows. |

Two costs remain. The download and the index grow with all re-audits, since the floor does not limit them and a certified advice never expires. Each further import starts the download again.

## Arguments that no fix exists

The bounds are in [the security model](../docs/reference/security.md#bounds). Each has a plain test of the answer, and of the recovery if there is one.

| case | result |
| --- | --- |
| A member and 3 firms fail a true statement without a mark. | Not refuted: the honest shares equal those of an honest payment. The receiver's totals show the difference before it files, which the test now asserts. |
| A served verdict is `unknown`. | Not refuted. The history's checker reports `unknown` after a verdict as a regression, and stays that strict. |
| A gateway without its index and any ledger node answers 503. | A fix exists, but is not cheap: each deal could carry the id tag under a MAC, and each auditor index it. That adds bytes and an index to every share, and shows auditors which attempts are one payment. The case of a kill costs a flush before each verdict. |
| A retry waits for `restore-advices` after most logs are lost. | Not refuted. |
| The same after processes were removed. | Narrower than stated: a remaining process that has the confirmed mark gives the receipt. For the rest, refusing the start until the log is copied was proposed, and rejected. The retry would wait for a manual step all the same, the member's payments would stop meanwhile, and a dead machine could not be removed. A copy before the start is also unsafe, since removed processes that still run can accept advices until they see that start. |

## Changes after afbbe039

Another model that wrote none of them compared each test function of afbbe039 with its successor, also commit by commit, and read the changes of the test helpers.
It did not run those tests. No test is ignored, and no seed or time limit changed beyond this table.

| test | listed | as strict as before |
| --- | --- | --- |
| `retries_exclude_two_liars_*` | yes | **No.** Any retry may now include a liar that no honest auditor has accused, if it excludes the accuser, which is the other liar. The former assertion is false on the new draw of seed 9, so it was not restored. 3 of 12 seeds must still meet it. |
| Random seeds, `may_lose_log` | yes | **No.** The bound on lost witness logs lasts until the verdict is recorded, as the security model now requires. The invariant `DurableVerdicts` is new. |
| `part_of_an_ordinary_name_matches_nobody` | yes | **No.** Six names such as `Bosch, Juan` now match a listed `Bosch GmbH`. That is K4, whose expected failure remains. |
| Ordinary address lines | yes | **No.** They may add candidate keys. The test still forbids a required key, and a match of four listed names. |
| Seven tests of advice receipts | yes | **No.** They retry a receipt with `reaudits_incomplete`, so the first need not be complete. Requiring that was a timed assertion. Every retry must have equal verdicts and finality. |
| The expected failure of K8 | yes | Its link delay rose from 150 to 170 ms, since no seed below 200 was late. The passing tests keep their delays. |
| Three tests of verdicts in a stall | yes | Only with vote receipts dropped. With receipts, a killed gateway without a ledger node answers 503, which a new test asserts. |
| `each_claim_has_its_own_mask`, `any_three_shares_*` | in part | Yes, for the new proof. The direct check starts at claim 2 instead of 1, and the answer's check covers all claims. The shares of messages have two tests of their own. |
| The proof's summary, digest, step count and error kind | yes | Yes. Every message share and claim is changed singly, and must be rejected. |
| `gateway_resolves_its_undecided_batch_*`, K7, `record_of_version_1_is_read` | the first two | Stricter: each has a further case. |
| Two set-ups that repeat until a draw fits; filters of answers and counter requests; the delay, wake-up and counter tests that moved | yes | Yes. |
| The expected failure of a leaver without its disk | yes | Yes. It is scripted, and no longer depends on a seed. |
| New fields such as `finality`; invariants that leave out voided payments | yes | Yes. |
| The tests of the adaptive leader timeout and of the own TLS record layer | the first | They left with their code, which was never released. |

Two later changes were reviewed by reading, and keep every assertion. The test of a receiver's traffic repeats its runs unless they read the same roots of the segment tree. A deliberate divergence
starts above a given height, so that a node does not diverge while it replays an earlier scenario. `upgrade/divergent-replay` has since added the rollback of a node that has exited in such a replay.

## Changes after 3c16ebf2

A model that wrote none of them read the difference of each test file that lost a line. It did not run the tests.

| test | listed | as strict as before |
| --- | --- | --- |
| `configured_uplink_rate_orders_a_burst_*` | yes | **No** for the difference, which fell from 250 to 200 ms because the unconfigured side became faster. The configured side has a new bound of 950 ms, where the old assertion implied 962. |
| Tests with an `Old` or `Empty` auditor disk in the simulator | yes | Yes, but their disks count as accepted, so they do not reach the ledger's refusal. Only `volume_swaps` does. It missed [two losses of data](testers-0.4.0.md#returns-old-disks-overload-and-the-skipped-log), and the simulator has no attachments in the intake log. |
| Five list lines that gained `Person: ` or `Organization: ` | yes | Yes for the labelled lines. The bare lines are now refused, which `plain_line_of_a_bank_is_no_person` asserts for their kind. |
| The expected failures of K1, K3 and K4 | yes | Yes, since they were restored. K3's has another line, because the first is now refused. |
| `check_certificates` of the upgrade | yes | Yes. The re-audit's certificate is verified without `--require-final`, and the default still refuses a provisional one. |
| `small_batches_share_their_answer_and_vote_messages` | yes | Yes. The range applies to the encrypted answers, and plain ones must stay below 0.5 rounds. |
| `idle_window_*` | yes | Yes, for the new half-life. It has exact values at two times. |
| K7, K9, `auditor_runs_on_only_one_of_a_volume_and_its_snapshot` | yes | Stricter: they pass, K7's has 4 mount points, and a further start is refused. |
| `family_name_matches_no_other_person`, `exemption_of_a_person_*`, the web page's accuracy, `voided_payment_gets_no_receipt_*` | yes | Stricter. |
| The scope column in expected rows; `KeyDeposit` and `KeyRelease`; `order_voidable_batch` | yes | Yes. |
| Random seeds | no | Yes. Half of the seeds with pruning now skip the log, so fewer run the blocking import. |
| `configured_uplink_rate_orders_a_burst_*`, a second time | yes | **No** for one phase: the gain of 200 ms is now a mean of 4, and the former phase gains only 169 ms. The bound of 950 ms holds for each phase, which is stricter, and that bound is what shows a single round. |
| `wait_and_count_of_incomplete_reports_are_bounded` | yes | **No,** by design. Its text is unchanged, but its constant rose from 3 to 100 ms. The 3 ms remain for a report that can have an effect. |
| `restarted_gateway_withholds_a_served_verdict_*` | yes | Its assertions are unchanged. It no longer makes the random resubmission, whose documented `unknown` the checker counts as a regression. |
| Two tests of a pacs.004's link without a UETR | yes | Yes, apart from ids above 125 characters, whose prefix is no longer compared. The former link could name another payment. |
| `slot_matches_only_the_claim_that_was_inserted_last` | yes | Stricter. |

## Changes after 5a20d380

A model that wrote none of them compared every Rust test function of 5a20d380 with that of 4606eb42, and read the changed checks of `curlew-history`, the simulator and the fault scenarios. It did not run the tests.
It found no loosening that an author had not listed.

| test | listed | as strict as before |
| --- | --- | --- |
| `TimelyVerdicts`, and the expected failure of K11 | yes | **No,** but the former check demanded more than the promise. Within 60 s of a lost quorum, it excuses an empty page at any unaccepted position, also a refused one. Only the two scenarios of `listings` assert that a page passes those. They ignore `TimelyExposure`, which still fails for missing seals. |
| `diagnose_names_a_throttled_firm_*` | yes | **No.** It restarts the throttle until one run names the node, so it passes although `diagnose` misses an idle auditor at about half of the phases. That miss is now K15, with an expected failure. |
| The expected failures of K3 and K4 | yes | **No,** by design: they asked for a pass, and their successors for a marked fail, with the same inputs and with controls. The first successors missed [further guesses](testers-0.4.0.md#sanctions_match). |
| Seven tests whose expected class became `ambiguous` | yes | Yes. Each value must still match, with one exact class, and a property test requires `unambiguous` for equal texts. A row that held for any value now has its own IBAN. |
| `deals_that_a_partition_has_lost_*` | yes | **No** by 200 ms, in which the ledger may record the acceptance. Vote receipts precede that block, so the former assertion held by chance. |
| `restarts_under_load_are_never_a_loss` | yes | Yes for its property: the 80 restarts and the count of losses stay. Its counts of recorded starts now hold by construction, so they no longer show a record within 1.5 s; each added start has 5 s. |
| `wait_for_quiescence`, changed later | yes | **No** for a cheating member's batches of the last 15 s, which get 15 s more with that member paused. The former check could never pass while it kept submitting. Honest work and earlier batches keep the 65 s, and the first 50 s are unchanged. |
| `holder_that_expects_receipts_*` | yes | Yes. Its limits stay, and the 1 ms links only make its premise hold. |
| `deposit_under_another_root_*` | yes | Yes for the new key, which has no root. Four wrong deposits replace one, and no release is allowed. |
| The simulated client's delayed updates | yes | Yes. `Waiters` drops a request at its verdict too. The client's state is that of the current response, so a repetition that regresses is still recorded. |
| `healthy_nodes_send_few_certificates` | yes | Yes. Only its disk changed. |
| `mismatch_that_frames_honest_firms_*` | yes | Stricter: the former sequence follows an added checkpoint that must succeed at once. |
| K13, `requests_to_ledger_nodes_are_equal_*`, the upgrades' totals, `upgrade/rolling` | yes | Stricter. The totals still trace to the same files, now through the shares. |
| `decoder_accepts_only_canonical_bytes`; the column `sanctions_match` in expected rows | yes | Yes. |
| `every_form_has_the_words_of_the_aes_crate`, `each_timer_expires_once_*`, one test of `membership` | no | Stricter: they only gain cases or assertions. |
| Tests that follow a renamed type, such as `ReadView`; the parallel checks of a history | no | Yes. Every former check is in `CHECKS` or `check_later_jobs`. |
