# Fault tests were relaxed after they failed (K16)

**Found by** a model's reading of the journal. A model that wrote none of the relaxations restored or reviewed each.

## Restored

| check | relaxation | now |
| --- | --- | --- |
| `TimelyExposure` | Any liar exempted the run. | A lying firm counts like one that is down. |
| verdicts with the mark `unverified` | With any liar they were not compared. | They are, unless the simulator has seen a resharing change a record. |
| `check_unverified_row` | An omission or eviction in any plan excused that auditor's rows for the rest of the run. | Only the row's own plan counts. An omission without a fault or a liar is a violation. |
| stranded rows of a re-audit | One excused every row that had moved from under 4 honest holders. | Each excuses one. |
| a payment after the last fault | Two withholders waived it. | It is required if enough firms acknowledge for any committee. |
| `lose_segment_files` | Beyond `f` faulty nodes it spared a segment's last honest copy. | It destroys that copy; see below. |
| listings of replicas | They modelled the read barrier with global knowledge. | Random runs also list after the real barrier, every 200 ms of each fault of replicas. |
| `restarts_under_load_are_never_a_loss` | 80 restarts instead of 40 | The first precondition is asserted again after 40, and holds with 13 recorded starts. |
| `liar_that_is_silent_to_one_peer_spoils_no_lane_without_it` | The pair came from a row. | The first pair runs too. With each of the liar's 14 possible peers, as many rows moved as the two evaluate together. |
| `losing_a_whole_committee_strands_nothing` | It took the first seed that left the totals 5 holders. | It runs every one of 17 seeds that leaves each input 4 holders, which were 14. |
| `unknown` after a restart | The checker and a test excused it. | [Restored with its fix](served-verdict-not-final.md). |

With these checks no seed failed of 0 to 999, 0 to 399 with `--replicas`, and 20,000 to 20,399 with `--pruning`, which includes 20304. The first sweep lacked the
comparison of `unverified` verdicts, and all three the check that every node regains every segment. With every check, none failed of 1,000 to 1,999, or of
20,200 to 20,399 with `--pruning`. A seed's run has changed since it first failed, so
the sweeps say nothing about that first run.

## Checks that were wrong

| check | why | replacement |
| --- | --- | --- |
| New segments after all honest copies of an earlier one are lost (seed 20304) | A segment extends the tree of the earlier ones, no honest node has that data, and the promise ends at `f` faulty nodes. | The whole fault, with every check. After the last fault the simulator restores one copy, and every honest node must regain every segment. `last_honest_copy_of_each_segment_restores_all_other_ledger_nodes` requires verdicts and no pruning in between. |
| No failed computation with outliers of 3 s on all links | Outliers on one member's links are the messages of a late liar, whose attempt must fail. I restored it first: 1 of 40 seeds failed, and another seed after the next change of the relays. | The count stays at 3, on four seeds instead of one. The promised 60 s are asserted; see below. |
| `first_report_acknowledges_most_deals_of_the_block` with random delays | An outlier can exceed any bounded wait, and `deal_is_acknowledged_although_the_other_members_withhold_theirs` requires a bounded one. | Unchanged. It tests batching, and no promise. |
| `only_the_late_seat_is_dealt_and_once_to_each_outside_firm` with outliers | An honest holder that is late needs a substitute too. | Unchanged. Its sibling makes the other assertions on 30 seeds with outliers. |
| A seat that never acknowledged counted as a holder (seed 103 with `--replicas`) | That row had 3 honest holders, after 2 lost disks and a liar among 6. | Unchanged, apart from the count of stranded rows above. |
| `payment_from_the_start_of_a_stall_has_the_time_of_its_ordering` without a delay | A leader can still propose that payment. A block's result cannot depend on when it becomes final, since the nodes must agree on it. | Unchanged: it submits after 2 s. It no longer covers a payment in that last proposal, whose `time` precedes its acceptance by the whole stall. |

The checker can take a resubmission in the millisecond of a refusal for the refused request. That is a false alarm, and hides nothing.

## Reviewed

| test | judgement |
| --- | --- |
| `stale_reads/table.rs` | As strict. The request needs the key that the command now sends, and its expected answer is the same. |
| `approvals::interleavings` | As strict. The model gained two kinds of repetition, as the ledger did. |
| `upgrade/former_ids.rs`, `screening/mixed_text.rs` | Both cases are ordinary assertions again, after [two](reused-message-id.md) [fixes](family-name-as-bic.md). |

## What this found

The tests of the 60 s added the checkpoint interval to one checkpoint. That is too little once a checkpoint outlasts the interval: a breach just after the start of
one waits for two. With outliers on all links, four seeds took 55, 55, 65 and 70 s. [The fix](late-daily-breach.md) spreads the duplicates over all relays.
`breach_during_a_checkpoint_shows_in_time_despite_outliers_on_all_links` failed without it. With a liar that nearly reaches every timeout, the same measurement gave at most 55 s.

**Cost.** None in the product.
