# Review of segments, pruning and compact advices

This review is a model's, which wrote none of the code. It read segments, pruning, the start of a gateway from a segment,
certificates of version 3 and compact advices, against a member and up to 3 faulty firms.

## Faults

| fault | fix | test |
| --- | --- | --- |
| One vote could stop segments for ever, and with them pruning and, after 65,536 blocks, operators' queries. The ledger counts an ill-formed outcome whatever its other two bits are. The builder compared those bits, and found 3 signers. | `Outcomes::exclude_matches` compares outcomes, not encodings. | `vote_with_a_noncanonical_encoding_stops_no_segment` |
| Every member, auditor and operator could read every member's tags, by the index of a blob. | A chunk of a log is always a blob of its own, and starts with its member. The server checks that prefix. | `ledger_node_serves_the_tags_in_a_segment_only_to_their_member` |
| An importing gateway took blobs from any ledger node. One that was not asked could invalidate each honest reply with a single blob. | A reply counts once, and only from a node that was asked. | `import_ignores_blobs_from_a_ledger_node_that_it_has_not_asked` |
| All requests for proofs shared one unfair mutex. A member could keep 64 waiting at each node, against a client's timeout of 1 s. | A FIFO lock for each peer precedes a shared one. | `request_waits_for_at_most_one_request_of_each_other_peer` |

The first three tests failed before their fixes. The fourth tests only the new queue, because a proof takes no time in the simulator.

Requiring a blob's digest would not have protected the tags, since the tree that has the digests is public. A table of owners in
the file would be outside the certified content, so a peer could falsify it in a backfill.

## Read without a finding

- A certificate of version 3 proves the ledger's one record of the verdict, so auditors' keys alone cannot make a conflicting one.
- An import writes its cursor last, and the gateway admits nothing before that. Each blob is under the certified header.
- An auditor settles a pruned batch only from a verified proof.
- The verification of a compact advice sends no request, and uses the same advice log as the other versions.
- Segments keep every maintenance block. The end-to-end test of pruning now also compares the rows of an earlier re-audit.
- `Event::Annotated` follows the variants of 0.1.0, and occurs only in a block that orders a batch, which an upgrade does not execute again.

## Left as bounds in the security model

- A batch's public digest of its tags has no salt, as in 0.1.0. It links a refused batch to a retry with exactly the same payments.
- A client keeps reading blobs from a ledger node that answers within 1 s.

## Changed tests

| test | judgement |
| --- | --- |
| `loss_of_two_firms_leaves_no_transaction_waiting_for_the_deadline` | Pauses had replaced crashes, although only the assertion of a refusal needs them. It now runs both. |
| `transaction_with_two_absent_holders_is_retried_long_before_the_deadline` | It needs a pause. `payment_of_two_killed_holders_is_retried_without_a_timeout` covers crashes. |
| `first_report_acknowledges_most_deals_of_the_block` | Its input is narrower, and its assertion is the same. No bounded wait covers every random delay. |
| `liar_that_aborts_every_evaluation_loses_its_seats`, `mismatch_that_frames_honest_firms_costs_only_attempts` | They select a seed by a premise, not by a result, and check the verdicts of every run. |
| `assert_no_lane_is_missed`, the liveness reports of added auditors, signers as a set after pruning, the slots of the commitment copy, the new columns, marks and viewer path, the simulator's paging | They are as strict as before. |

The tests of consensus follow the new block limits, and the test of the block interval was deleted with its rule.
