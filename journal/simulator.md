# The simulator, the history checker, and what they found

## Problem

The state machines of `curlew-protocol` compiled but had never run. They needed a test under faults
and liars, written by someone other than their author, cheap enough for 10,000 seeds.

## Decisions

**Liars rewrite the output of an honest node.** The alternative was `if behaviour == ...` inside the
state machines. A filter leaves the production code alone (two job functions became `pub(crate)` and
one takes the commit function as a parameter), and real processes use the same code. The limit: a
filter can only alter what an honest node would send, so no liar acknowledges a proof root that it
never verified. Scenarios sign such votes directly with the fixture's keys.

**The whole simulator is behind a feature.** Cargo unifies features, so a plain dependency on
`curlew-protocol/byzantine` would have put the liars and the single-key beacon into `curlew` on every
workspace build. `cargo tree --workspace -e normal` shows both features off.

**Beacon signatures are memoized, not faked.** A forged block took a follower 2.0 ms on the loaded
machine, nearly all of it the pairing. A mean seed has 122 blocks and about 16 followers, so pairings
would cost an estimated 4 s per seed. A hash in place of BLS would be cheaper still, but would make
verification unsound wherever the feature is unified in, as in `cargo test --workspace`. The memo only
repeats correct answers. A seed takes 0.18 s of one thread.

**Planted bugs live in the simulator's drivers.** That keeps test switches out of the protocol. Bugs in
the protocol itself were tried as temporary mutants (below).

## Bugs

Wrong guess: I expected the first random runs to fail. The first 2,500 seeds passed, and no seed has
failed on the protocol since. All six bugs below cost availability or resources, not safety. They came
from reading the code and from scripted tests, because the random runs require only that work finishes
within 65 s of the last fault.

| bug | evidence | fix | test |
| --- | --- | --- | --- |
| The first ledger node to deliver a block set the follower's backlog from an uncertified hint. | With 3 such nodes a gateway was not ready in 874 of 1,200 samples. | Duplicates count, the lowest claim wins, and a claim does not undo a recent catch-up: 0 of 1,200. | `false_backlog_does_not_stop_a_gateway` |
| Forged blocks had no limit. | 1,000 forged blocks of 93 bytes took one auditor 1.98 s. | A node that sends a forgery is ignored for 10 s. | `ledger_node_that_forges_a_block_is_ignored_for_a_time` |
| Any member could relay forged acceptances of any batch, each worth a pairing, until an auditor fell behind and was suspended. | By reading; the cost is the same pairing. | Only the dealer relays, and one forgery ends that for the batch. | `auditor_verifies_relays_only_from_the_dealer_and_until_one_is_forged` |
| Three Byzantine ledger nodes caused refusals: a retry could reach only them, and rotation by age left idle followers with two silent sources. | Next table. | Retries go to f + 1 nodes; rotation replaces a source that delivered nothing first. | the first test above, and `idle_followers_leave_silent_ledger_nodes_in_time` |
| A deadline's one honest proposer could be the one right after the ordering. | Blocks after 10, 1,000, 1,000 and 1,000 ms closed a batch. It needs slower leader timeouts than the default. | Proposers count from half the timeout on. | `honest_block_before_any_acknowledgement_does_not_count_toward_a_deadline` |
| A beacon key certificate could carry any number of junk attestations, which a gateway copied into every certificate. | The padded key verified. | Every attestation must count. | `beacon_key_with_an_attestation_that_proves_nothing_is_rejected` |

Refused transactions for 120 payments about 6 s apart, with 3 consecutive Byzantine ledger nodes of
12, and in parentheses the mean and worst virtual time to a verdict in ms:

| what the 3 serve | before | retries to f + 1 | and rotation by delivery |
| --- | --- | --- | --- |
| nothing | 21 (586, 10,851) | 13 (395, 2,300) | 0 (125, 405) |
| a stale chain | 19 (454, 2,102) | 12 (438, 10,903) | 0 (123, 255) |
| only forged blocks | 16 (601, 13,289) | 15 (404, 2,051) | 0 (131, 764) |
| blocks after a gap | 6 (356, 1,900) | 0 (284, 1,399) | 0 (291, 1,399) |
| a false backlog | 7 (414, 2,751) | 0 (273, 1,353) | 0 (268, 1,300) |

The silent-node test passed by luck before either fix; the 6 seeds of this table showed the bug.
Treating a missed heartbeat as a stall was the other option. I did not build it: it leaves a follower
without blocks for over 1.5 s, and Byzantine proposers can run the deadline down in less.

## Mutants of the main path's defences

Each mutant was applied alone and the scenarios were run. The salt's test is
`three_holders_confirm_a_guess_only_without_the_share_salt` in `curlew-proof`.

| defence | mutant | test that fails |
| --- | --- | --- |
| the batch names the policy in force | the ledger ignores the version | `member_cannot_pin_an_old_policy` |
| keyed tags | a restarted gateway ignores its records | `gateway_with_an_empty_disk_finds_its_payment_by_its_tag`, and 3 more |
| | it does not wait for its old batches | `gateway_resolves_its_undecided_batch_before_it_retries` |
| | the ledger orders an old session's submission | `submission_from_before_a_crash_is_never_ordered_after_it` |
| abandonment is throttled | its cost is 0 | `member_that_abandons_draws_is_throttled_alone` |
| one proof per commitment | a retry reuses its seed | `every_attempt_has_a_fresh_commitment`, and 1 more |
| | a holder takes a second deal | `holder_acknowledges_one_of_two_proofs_and_answers_only_under_the_accepted_one`, and 2 more |
| challenges from the ordering block | both sides use a constant | `proof_with_the_challenges_of_an_earlier_block_is_refused` |
| the ledger fixes the path's shape | a holder takes any tree size that fits | `proof_path_for_another_tree_shape_is_rejected` |
| what votes bind | 7 mutants: no network in the signature; no root or version check in the ledger; neither in the gateway; no batch, root or version check in certificates | `votes_bind_network_position_proof_root_and_policy_version` |
| | a holder ignores which root was accepted | `holder_acknowledges_one_of_two_proofs_and_answers_only_under_the_accepted_one` |
| the advice recomputes all 7 hashes | only the terms are compared | `advice_opens_only_the_committed_payment`, `advice_fails_if_one_share_is_off_the_cubic` |

The holder that ignores the accepted root survived at first: alone on its root, it never has 4 answers
to vote with. The test now also requires that it sends no answer. The advice's other two conditions,
acceptance and one use per position, are in `curlew-node` and have no test here.

## Mutants against the random runs

Failed seeds among the first 200. Three mutants survived the first version of the simulator.

| mutant | first version | after | reported as | change |
| --- | --- | --- | --- | --- |
| acceptance at 5 holders | 0 | 115 | `DurableAcceptance` | the check had imported the quorum from the protocol |
| a retry acknowledges an unsynced share | 0 | 10 | `DurableAcceptance` | no sync had outlasted the 600 ms retry interval |
| fed records are not verified | 0 | 2 | `SingleAcceptance`, `AcceptedOnce` | a node that forged every block was ignored before it reached a record |
| an auditor skips its own batches' blocks | 7 | 7 | `RefusedSharesErased`, `Quiescence` | |
| answers and votes are not repeated | 8 | 11 | `TimelyVerdicts`, `Quiescence` | |
| a partly refused batch is kept whole | 40 | 35 | `RefusedSharesErased` | |
| a gateway does not wait for its old batches | 33 | 27 | `Quiescence` | |
| a restarted gateway ignores its records | not run | 60 | `SingleAcceptance`, `AcceptedOnce` | |
| a snapshot omits the announced verdicts | not run | 51 | `ReplicasAgree` | |

After those changes no seed below 40 detected the planted early lookup, because a random poll rarely
met an index rebuild. Clients now look up every payment when their gateway restarts.

The first run of 10,000 seeds stopped at seed 2148 on a bug of the privacy search: one fingerprint
had an encoding shorter than the search pattern. The second run passed in 229 s on 8 threads.

## Resharing, checkpoints and re-audits in the random runs

These parts had scripted tests by their authors, all with honest ledger nodes and mostly with honest
members. The random runs combine them with everything else. Unlike on the main path, the first sweep
failed at once: 26 of 200 seeds. The first two fixes below brought that to 6 of 200, with a stricter
timeout of 300 s.

| bug | evidence | fix | test |
| --- | --- | --- | --- |
| An auditor sat out a job if the first ledger node to deliver its block claimed a long backlog. It is the main path's first bug in a new place. | Without a liar among the auditors, 7 of 17 did not claim; honest auditors were evicted, and the second checkpoint completed after 190 s. | A job starts if the follower was caught up within the last 10 s. | `every_auditor_takes_part_whatever_the_ledger_nodes_serve` |
| A post went to 2 ledger nodes, which could both drop it, and was repeated after 2 s of a 3 s timeout. | By reading the same run. | Posts go to f + 1 nodes at once. | the same |
| Byzantine proposers made ledger time run 3 times too fast, so a holder that waited 4 s for a liar missed its step. | One liar and 2 ledger nodes made all 12 auditors suspects. | Steps use confirmed time: a block counts for at most what f + 1 recent blocks claim. | `fast_ledger_time_does_not_time_out_a_holder_that_waits_for_a_liar` |
| A member could deal an ill-formed transaction with a wrong repair tag. From 4 holders it never moved, so its loss campaign never ended. | 4 of 900 seeds, all with `false-outcome`. | It moves as `unverified` after the tag has failed. | `ill_formed_transaction_moves_from_four_holders_whatever_its_tags` |
| Damage at two holders and a third one's loss left a row with 4 holders that every job took for 5, since a damage campaign knows only its own auditor. | Stuck for good without any liar. | A holder with an empty claim counts as gone. | `holder_that_claims_nothing_does_not_keep_a_row_with_four_holders` |
| A checkpoint or a re-audit avoided an innocent auditor while resharing had evicted the liar. With 8 firms, no repair had 7 receivers. | A re-audit was unfinished after 15 minutes. | A checkpoint leaves out evicted auditors first, and a repair then ignores the hint. | random runs only |
| The liars of the main path dropped every entry that was not a report, in real processes all their posts. | A liar's lost disk was never reported. | Other entries pass. | random runs only |

Wrong guess: I first let an ill-formed row move from 4 holders without a check, since nothing is
computed from it. `RecordsPreserved` failed in 2 of 2,000 seeds, in which a lying holder changed such a
row without any mark. It now gets the mark.

Checks that I had to weaken, because the protocol does not promise what they first required:

- Repairs first had 300 s. An honest auditor that crashes during jobs can be evicted, and with 7 firms
  or 4 other holders its rows then wait for the 10 minutes of the eviction.
- `TimelyExposure` first allowed a liar, and counted from the end of a fault. A power loss leaves a job
  waiting for 30 s, a checkpoint takes over 20 s on links of up to 60 ms, and one liar that withholds
  messages delayed the first verdicts beyond 90 s.
- After an ambiguous eviction, 5 holders move a row without unspent keys as `unverified` even if a
  sixth is only away (1 of 2,000 seeds). I made the row wait, and three scripted tests lost their
  progress with one holder down and one lying, so I took that back.
- A liar that corrupts 5% of its rows is often not evicted, so its rows need 6 honest holders.
- A disk that is rolled back between a resharing's acknowledgement and the next report is not noticed.
  The fix is to make the counter durable before the post and to send it with the post.

The gateway's listing and day reports moved into `curlew-protocol`, so the simulator runs the product's
code for them. The ledger server and the requests for certificates stay separate: the node's versions
are tasks over its archive and the transport, and the simulated server must also lie.

## Open

[A later change](custody-progress.md) fixed seeds 449 and 1541, and restored most of the weakened checks.

- The last complete sweep, of seeds 0 to 1,999, failed 4: three led to the changes for ill-formed rows
  and ambiguous evictions above. A second sweep with those changes was stopped after seed 1,541 and
  before its end, with two failures of progress and none of safety. In seed 449, two auditors lie, one
  of which has discarded its shares, and checkpoint attempts keep leaving out only the other. In seed
  1541, one auditor withholds all messages after 8 lost disks, and a row with 5 honest holders stays.
- Liars in jobs do not collude; the scripted tests cover pairs. Firms do not join or leave in the simulator.
- An honest auditor whose two sources drop its reports counts as silent, and a step does not wait for it.
- A restarted gateway can show a verdict as `pending` again; without the checker's allowance for it,
  7 of 200 seeds fail. Withholding accepted states without a verdict until the index is complete would
  narrow it. Closing it needs a sync before each verdict that the gateway counts itself.
- A verdict without the ledger needs the process that dealt the transaction, and a restarted holder
  needs one ledger node for the beacon key.
- Ledger nodes that serve blocks but drop entries still get honest auditors suspended for moments:
  about 0.12 of 12 auditors at a time in the last two rows of the table above.
- Not bounded, and not measured: the signature checks that a lying auditor's votes cost a gateway, and
  the `Settled` events that one report can trigger by voting on thousands of old positions.
- The leak check sees open batches, pending payments and own batches, not the heap.
