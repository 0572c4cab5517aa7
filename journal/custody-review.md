# Review of resharing, checkpoints and re-audits

The reviewer is a model that wrote none of the reviewed code. This is no external audit and no proof.
[The main path](cryptographic-review.md) had its own review.

## Scope and method

I read the auditor's and the ledger's side of resharing, checkpoints, days and re-audits, motions and
membership, disk counters, `curlew-mpc`, the statement encoding, and the vault's keys and erasure. For each
value that is dealt, opened or posted, I asked what 3 active firms learn from it, also across retries,
and what one or two liars can make the ledger conclude. Findings were then run in the simulator.

The algebra held. Every defect was in what surrounds it: who counts as a participant, whom the ledger
believes, and what a verdict on a changed input says.

## Fixed

Each test fails when its fix is removed.

| severity | finding | fix | test |
| --- | --- | --- | --- |
| high | Two liars among 6 holders add a cubic that vanishes at 3 honest seats. The fourth honest holder is the outlier, is evicted, and the record then changes unmarked (4 of 4 seeds). A lying dealer can create the row with 6 holders, and the eviction applies to all rows. | An eviction from a fit among 6 is *ambiguous*, and a row that it leaves with 5 holders needs its repair tags. | `two_liars_that_get_an_honest_holder_evicted_change_no_record` |
| high | Reports of 3 firms, holders or not, spent any row's repair keys, or marked it `unverified`, which keeps its old generation through every refresh. | 4 firms. | `three_firms_cannot_spend_keys_or_keep_an_old_generation` |
| high | After a stuck batch was set aside, the whole rest of the range became one job. The ledger allocates 2 bytes for each position of a job, which is 36 GB for a year. | The next piece is cut too. | `batch_without_verdicts_stays_and_the_jobs_after_it_keep_their_size` |
| medium | One dealer among 7 holders made the others suspects without a dispute, by a wrong mask for one and a wrong blinding for another. It then dealt, and failed, in every attempt. | Every second fruitless attempt lets suspects deal. | `liar_that_makes_all_other_holders_suspects_does_not_deal_forever` |
| medium | One quick restart gave two accusations, for missing values and for a missing post, and evicted an honest auditor. | An accusation counts only in a job that started after the last one. | `one_restart_does_not_evict_an_auditor` |
| low | A commit restored rows that had expired during its job. | Expiry waits for that job. | `commit_does_not_restore_an_expired_transaction` |

I also found that a withheld dealing made its recipient miss the freeze. The author had fixed that by
the time I reported it.

Options for the first finding:

| option | cost | verdict |
| --- | --- | --- |
| never evict an outlier among 6 | one liar with a wrong share and one absent holder stop a row for good | no |
| use the tags after any eviction | an overload, which evicts for lateness, would spend keys | no |
| use the tags after an ambiguous eviction | one real liar among 6 spends those rows' keys, and such totals become `unverified` | chosen |

No check on the shares does better: 6 points of a cubic can correct one error or detect two, not both.

## Not fixed, and now documented

[A later change](custody-progress.md) fixed the stalled rows and the false claim.

[Authenticated inputs](authenticated-inputs.md) later closed the first finding, and bounded the policy changes.

| severity | finding | evidence |
| --- | --- | --- |
| high | **Active privacy through daily and re-audit verdicts holds against 2 firms, not 3.** Every run of a checkpoint contains one of any 3 firms, so they add a chosen error to a total, and the verdict compares the total with their threshold. Aborting after the opening repeats the query. Changing a record in a resharing does the same to a re-audit. The design pairs "correct against 2" with "private against 3", which cannot both be tight once an output is opened. | Three firms changed a final verdict in the simulator. I did not run the search itself. |
| medium | One liar among 6 holders withholds its value from 2 new holders. The row fails and 4 firms never accuse it. If the row is unfolded, the liar can also force the repair, and so hold up every checkpoint and day close. | The row had not moved after 300 s, with no suspect, in 3 of 3 seeds. The effect on checkpoints is by reading. |
| medium | Two wrong shares among 7 fit no cubic and name nobody, so that row never moves. | The same, in 3 of 3 seeds. |
| medium | Policy changes repeat intraday verdicts with no rate limit, which is the search that re-audits prevent. | reading |
| low | Repeated damage reports keep a campaign ahead of a refresh. | reading |
| low | A lying dealer chooses which firms are suspects, and so which get new seats. | reading |
| low | One false claim counts as a stranded row in a repair or a re-audit, and keeps the loss on record. | reading |

Runs that avoid 3 firms would need 7 holders of every row and would still rest on resharing. Closing the
first finding needs 8 seats or authenticated shares. Adding up accusers across jobs would not close the
second: a liar that complains about only 2 dealers is never in dispute with 4 firms.

## The design's amendments to resharing and their tests

I put every mutation behind an environment variable in one temporary build, and ran the resharing and
churn tests once for each. *New* marks a mutation that no earlier test caught, or caught only by the way.

| amendment | mutation | test that fails |
| --- | --- | --- |
| dealers' randomness is never reused | the seed is not replaced | `no_random_value_is_dealt_twice` |
| a restarted dealer does not resume | it ignores its stored height | `restarted_dealer_does_not_resume_its_job` |
| the two mask polynomials are independent | they are equal | `no_random_value_is_dealt_twice` |
| | one is a multiple of the other | new: `check_values_are_masked_by_cubics_that_share_only_their_secret` |
| the challenge follows the freeze | it comes from the plan's beacon | new: the same |
| | late dealings are used | `dealing_that_arrives_after_the_challenge_is_not_used` |
| | a late auditor takes part | `auditor_whose_inputs_were_not_frozen_takes_no_part` |
| at least 6 new holders | 5 suffice | new: `five_acknowledgements_commit_nothing` |
| powers start at 1 | they start at 0 | `dealer_cannot_move_value_between_an_element_and_its_mask` |
| likewise in the tag | not run: the proof's circuit would have to change too | new: `liar_cannot_move_value_between_an_element_and_its_tag` makes the attack |
| every participant's value is needed | missing values are skipped | `four_values_of_more_participants_are_not_enough` |
| an outlier only among 7 | also among 6 | `outlier_among_six_is_identified_and_not_tolerated` |
| suspects stay in the check | they are skipped | the same |
| a holder's own value is on the cubic | not checked | new: `new_holder_whose_own_value_is_the_outlier_stores_nothing` |
| a dealer cannot frame a holder | every outlier is accused | `dealer_cannot_get_an_honest_holder_evicted` |
| the diagnostic values are blinded | the blinding is zero | new: `diagnostic_values_blind_each_mask_with_a_cubic_of_its_own` |
| the retry avoids a disputed dealer | suspects deal | new: `retry_avoids_a_dealer_in_dispute` |
| eviction takes 4 firms | 3 firms accuse | `three_firms_cannot_evict_an_auditor_or_make_rows_move` |
| | disputes never evict | new: `dealer_in_dispute_with_four_firms_is_evicted` |
| 4 holders need the tag | it is skipped | `liar_among_four_holders_is_detected_and_the_record_stays` |
| | the key's hash is not checked | `shifted_repair_key_is_not_used` |
| | the key is opened before it is spent | new: `keys_are_not_opened_before_the_ledger_marks_them_spent` |
| | a spent key counts as a check | `row_whose_key_is_spent_moves_as_unverified_and_its_old_shares_are_kept` |
| voided shares are erased | the end of a job erases nothing | new: `change_of_the_roster_voids_a_job_and_erases_its_staged_rows` |
| | an unacknowledged holder keeps its row | `holders_follow_a_commit_that_lacks_a_seat_and_its_repair` |
| generation is per transaction | one failure voids the job | `transaction_that_fails_stays_behind_and_blocks_no_other` |
| a leaver stays until it is drained | it retires anyway | `leaver_is_not_retired_while_it_holds_a_stranded_transaction` |
| flows move with records | they do not | `refresh_replaces_every_share_and_keeps_every_record` |
| pending verdicts come first | unsettled ranges move | `replacement_under_load_survives_ledger_nodes_that_forge_the_roster` |
| a disk regression is a loss | a lower counter is ignored | `old_disk_is_a_loss_and_erases_the_generations_that_it_missed` |
| damage is repaired | reports are ignored | `reported_damage_moves_only_the_rows_in_its_range` |
| missing seats are repaired | they are not | `missing_seventh_share_is_repaired` |
| fewest holders first | one pass | new: `rows_with_the_fewest_holders_move_first` |

`old_holder_hides_its_value_behind_the_masks` showed only that a check value depends on a mask. Its
replacement recomputes each inner product from the stored shares and the beacon, and requires the rest
to be the sum of all 4 dealt masks, on cubics of full degree that share only their secret.

## Read without a finding

- `curlew-mpc`: no input-dependent value is opened before its check, a failed check opens a uniform value,
  and an abort reaches all honest seats before the next opening. The bounds of truncation cover the totals.
- The repair tag's difference depends only on the liars' own errors once the key's hash matches.
- A checkpoint's plan fixes its inputs, and the ledger records one verdict for each subject and for each
  position, rule and version. No two well-formed pairs of amounts encode one balance.
- The vault erases a row by puncturing a key tree and overwriting the manifest's key, and a replay after
  a crash repeats that.

## Not checked

- The beacon, consensus, TLS and the main path's proof, which I assumed to be sound.
- The verification of daily and re-audit certificates, the intake log and the scrub.
- Mutations of the checkpoint's, the re-audit's and `curlew-mpc`'s checks.
- Real processes: everything ran in the simulator, with vaults in memory. A simulated liar cannot change
  its messages to itself.
- Side channels, copies of secrets in freed memory, and whether a disk overwrites in place.

## Second review: authenticators and wide lanes

Another model, which wrote none of the code, reviewed what changed between commits ac03124 and f2a50ab. I read
all of `curlew-mpc`, both sides of checkpoints, and the auditor's side of re-audits and of resharing, without
its blame. For each opened value and each abort I asked whether it can depend on a secret and on the liars'
errors together. Unless a test is named, a conclusion rests on reading.

### Finding: an error that the liars do not know

Severity: high. The [authenticators](authenticated-inputs.md) assume that liars can add only values that they
know. They could also have a whole row left out.

1. A row has 3 lying holders. Two honest ones are down, or are left out after false accusations.
2. The other two skip the row, which has fewer than 6 participating holders. They report that, but the ledger
   needs 3 firms.
3. The liars add 1 to the row count, in the sums and in every run, and all checks pass.

In the simulator, with 2 honest holders down, the receiver's correct statement then failed and another member's
passed, for either receiver. That reveals the counterparty, and an abort would hide the attempt and allow a guess
of the amount in the next. The sender's group had no row left, so its key and tag were 0. Its total, one unit
above the limit, passed without the mark. The same would apply to the previous totals, which have one
committee. I did not run that case, nor the false accusations.

| option | why not |
| --- | --- |
| the ledger believes one report | one liar then ends every attempt |
| an honest holder that skipped a row makes the attempt fail, and is left out if the count was right | the liars get those holders left out, and repeat the attempt |
| fail conservation when a sender's tag fails | one cheating member fails everybody, and the key 0 still passes |
| **each participant tells the committee its positions, and each row needs 4 firms** | chosen |

A folded row has 6 holders, so 2 liars cannot make the new check fail, and 3 cannot make it pass. It adds no
round. By the size of a `PositionSet` it sends about 28 bytes for each payment with 60 auditors; I did not
measure its time. `three_firms_that_forge_the_row_count_get_no_verdict_without_the_row` fails without the
check and with 3 firms in place of 4, and `two_firms_that_claim_no_row_cost_no_attempt` fails with 5.
With the fix, 600 random seeds of the simulator passed with liars enabled, and so did the day tests on real processes.

### Refuted attacks

| attack | why it fails |
| --- | --- |
| Double dipping: a king announces different values, and reads a secret from the next degree-6 opening | Kings see only mask material. Pads leave them one sum of the honest terms, which is a square or has a fresh uniform mask. Products of inputs are dealt, not opened. |
| Make a check pass only for one sign of a mask bit | With one announcement for all seats, a bit's validity depends on the square alone. |
| Fix an error after its challenge | Each coin is opened after all seats confirm every earlier message. |
| Read an input from a failed check | The last operands are masked, and their product is off by a function of the errors and of the squares. |
| Use the bucket's missing MAC in `sanctions` | It is multiplied by an authenticated 1, so a share off the cubic gives a wrong MAC. |
| Wrap a total past its limit | Such a total makes the guard negative, and the guard has its own term in the zero test. |
| Scale a total, where one honest holder has silently lost a row | The runs with and without that holder differ by a multiple of a value that includes the secret key. |
| Scale a record in a resharing | One of the 4 dealers is honest and fixes the description, and so every weight. |
| Find a carry at the edge of the truncation's range | I derived the same linear error probability as the author, 2^-60 a unit. |
| Learn the group key from a repair | The repair opens its own key, and a difference that depends only on the liars' errors. |

### Mutations of `curlew-mpc`

*New* marks a mutation that no earlier test caught, or caught only by the way.

| mutation | test that fails |
| --- | --- |
| announcements are not compared | `total_is_not_opened_after_a_king_announces_different_values` |
| mask bits, or their products, are not checked | `total_is_not_opened_after_a_wrong_term_for_a_king` |
| borrows are not checked | `verdict_is_not_opened_after_an_error_in_a_borrow` |
| a coin is opened without the confirmation | `no_coin_is_opened_while_a_message_is_outstanding` |
| the coefficients are the same in every session | new: `errors_that_cancel_under_the_coefficients_of_another_session_fail_the_check` |
| they repeat in every chunk | `errors_that_sum_to_zero_fail_the_check` |
| a level's coin is fixed | new: `each_level_of_each_session_has_another_coin` |
| the last claim has no masks | `last_claim_does_not_reveal_that_all_operands_are_zero` |
| no pads | `terms_of_a_square_are_padded` |
| pads only between neighbouring seats | new: `pads_connect_any_four_seats` |
| pads, or random shares, repeat | new: `no_pad_or_random_share_repeats` |
| a king announces a product without its mask | new: `announced_products_of_mask_bits_are_masked` |
| no guard | `exposure_fails_a_total_that_wraps_to_less_than_its_limit` |
| the bucket is ignored | `sanctions_needs_bucket_and_fingerprint_of_one_key` |

### Not checked in the second review

- The author's mutations of the authenticators, which I did not repeat.
- The ledger's side of resharing and of re-audits, with their new retries, and daily and re-audit certificates.
- An adversary that lets one honest seat run ahead of another: the in-memory network has lockstep rounds.
- The guess of a wrong statement's discrepancy stays open, as [the security model](../docs/reference/security.md#authenticated-inputs) says.
