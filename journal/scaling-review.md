# Review of bundles, replicas, encrypted answers and members

This is a model's review, of the changes after 4779376. The model wrote none of them. It read the code against the promises
and [the bounds](../docs/reference/security.md). Where no test is named, the result rests on reading alone.

## Findings

Each test failed before its fix.

| party | effect | fix | test |
| --- | --- | --- | --- |
| an operator that reduces 7 gateway processes to 3 | During the rolling restart, an advice that only the removed ones had marked was **accepted again**. | A coordinator asks no process that still has the larger count. | `advice_is_not_accepted_again_while_processes_are_removed` |
| a connection reset between replicas | The first presentation of an advice, without an idempotency key, was answered as a replay: the next round met the marks of the aborted one. | Every request has a tag. | `first_presentation_is_no_replay_after_a_connection_reset` |
| one member | Its 16 connections could hold 512 MiB of incomplete frames at every auditor, where one had held 32 MiB. | The instances of a key share 4 permits for frames above 1 MiB. | `instances_of_one_key_share_the_memory_for_incomplete_frames` |
| one member | It could have 512 requests in progress at a ledger node instead of 32, each for up to a policy's 16 MiB. | Its processes share 64. | `processes_of_one_member_share_the_limit_on_requests_in_progress` |
| the history checker | It excused `unknown` after a served verdict if the gateway had restarted at any earlier time. | The restart must lie between the two. | `unknown_verdict_after_a_served_one_needs_a_restart_in_between` |

One ledger node could also restart a gateway that lagged by 256 blocks, with an unsolicited offer of a segment. I did not
reproduce that; 14324b15 fixes it.

## A member that changes its own payment

[proved-authenticators.md](proved-authenticators.md#what-remains) left this open. I reproduced it in the simulator with 12 firms
and 3 seeds for each row. The liars added a cubic that is zero at 3 honest seats. Its secret set the amount to 1 in the record and
the flow, and corrected both tags.

| liars | holders | other faults | result |
| --- | --- | --- | --- |
| 2 | 6, as the member withheld one deal | none | changed without a mark, after 8.6 to 9.2 s of virtual time |
| 1 | 4 | 3 holders declared lost | changed without a mark |
| 1 | 6 | none | moved unchanged |
| 2 | 7 | none | not moved in 120 s |

The first row needs no loss, outage or control of delays. A member with 2 whole firms has such a committee for 32% of its
payments. The first promise tolerates 2 lost holders, and the security model counts a liar as lost, so this row is **inside that
bound**. I did not fix it; [omitted-holders.md](omitted-holders.md) does. The second row is outside it.

Beside the options of that entry, I see two, both on paper.

| option | obstacle |
| --- | --- |
| A substitute keeps its share, so that every payment starts with 7 holders | The attack then needs a third fault. A row's holders would no longer follow from its draw, which the store, checkpoints and segments assume, and a lying dealer can remove a seat again in a later move. |
| Open the outlier's difference from the cubic of the other 5, and test the tags of the 10 candidates | The difference is a function of the liars' errors alone, so it reveals nothing, and the candidates are public shifts of the moved row. But liars can spoil its masked sum. That needs further attempts with dispute control, which a lone liar could force too, and the 60 s for a breach have no room for them. |

## No fault found

| part | what I checked |
| --- | --- |
| bundles, soundness | Any 4 honest seats include one that derives the proof's step hashes, and the leaf binds the bundle's transcript. A collision of step hashes gives a dealer two messages for one challenge, and no more. The value check is a non-zero affine function of private weights for any wrong value, and a class of circuits differs only in the limit's term, which each share computes. |
| bundles, privacy | Step hashes cover masked messages only, and a seat's values follow from its own share. |
| released data | The commitment of the regression vector is unchanged; only its leaf and its message changed. |
| shards | A block applies claims before submissions, so a new owner has every earlier attempt once it has indexed the blocks below its claim. Waiting for each payment is then as safe as waiting for the shard. The seed has the session, and the throttle is the member's. |
| encrypted answers | For a refused transaction, at most 8 of 12 key shares appear: 3 nodes that did not seal, 3 liars and 2 lost logs. Every key that covers its batch needs that batch's receipt, also after a retry with other batches. |
| sparse feeds, heartbeats | An omission needs an honest node's word, and a lane's auditors get every block until the batch is settled. A suspension needs 4 honest nodes. |
| bitmaps | A holder counts once for each seat and outcome, and only for its own seats. |
| flows of several widths | After the public offsets, the sum is an ordinary authenticator with a non-zero leading coefficient. An error in the key leaves a term of degree d + 1, which no error in the words cancels. The count by width changes in the block before the policy does, and after that block's submissions. |
| incremental re-audits | An unauthenticated result is no baseline. A summary needs an honest tallier, and hides a row only with the faults that hide it from an itemized job. |
| the fault table | It only chooses among committees of 7 firms, and its state is bounded. |

A ledger node that answers a replica's requests for records after just under 600 ms stays its source. At 40 ms a block, the window
of 16 blocks still keeps up, and a takeover is later by that time. With shorter blocks it would not keep up.

A ledger node now recovers a block's signature without a pairing. If its own state has diverged, `f` liars can hide that from it.
That is `f + 1` faults.

## The verdict journal

Its deletion weakens no promise. It was not synced and lay on the gateway's disk, so it never covered a deleted or corrupt file.
In that case the gateway used to answer `pending` after 30 s, which contradicted its earlier answer; `unknown` does not.
What is lost is availability: after a kill, a verdict of the last 2 s waits for its holders to reach the ledger.

## Changed tests

| change | judgement |
| --- | --- |
| the checker excuses `unknown` | Looser than needed; see above. |
| the two tests of the journal became one, and the end-to-end test allows 503 | Weaker on availability, as the design is. Neither allows another verdict or `pending`, and both require the same verdict in the end. |
| `incomplete_final_report_is_detected`, `liar_that_aborts_every_evaluation_loses_its_seats` and the test of a mismatch that frames honest firms search for a seed | Acceptable. Each selects by a premise, never by its assertion. |
| a pause replaces a crash in two tests of suspensions and one of replicas | Acceptable. A closed connection now suspends at once, so only a pause still reaches the case. |
| `first_report_acknowledges_most_deals_of_the_block` has fixed delays | Acceptable. It tests batching, with the same assertion. Its former delays pass 19 of 20 seeds. |
| the test of late seats runs with delay outliers | Acceptable. It allows an honest late seat only where no withholder sits, and gained an assertion. |
| the simulator restores no backup on a retired auditor | Correct: no node accepts that key again. The checker is unchanged. |
| a lookup's start moves before a simultaneous submission; the final check waits twice; leavers in the daily checker | Acceptable. The first widens an interval by about 1 ms. |
| the tests of the proof's query, of failure rates, and of the block interval's growth with the auditors | They went with their code. The first two have replacements that are as strict. |

I changed one test myself. `assert_no_lane_is_missed` expected 30 batches of 30 payments, and failed when two shared one. It now
counts the transactions, and checks the 7 holders of each.

## Not reviewed

Segments and pruning beyond a gateway's import, the disk abstraction, the mempool, the metrics, the compliance queries, and the commands.
