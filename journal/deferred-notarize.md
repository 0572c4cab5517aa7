# Votes to notarize without a sync

## Problem

[The trace](shorter-path.md#trace) shows six syncs in series on a payment's path. Two are for votes to notarize: the leader's, and then the voters'.
A sync keeps a restarted node from voting for a second block of the view.

## Decision

A node skips that sync in view `v` if its vote to finalize `v - 1` is durable. Every sync writes the whole journal, so a crash loses at most this one vote,
and the disk names its view. The first view of an epoch and of a process always syncs, and so does a view after a nullified one.

| option for the restart | result |
| --- | --- |
| Neither propose nor verify in that view. | The first patch. It needed a check in both callbacks and an exemption in the guard. It also had a fault: the node reported view `v - 1` to a peer with an old disk, whose guard then underestimated the views of its own lost votes. |
| Append a vote to nullify that view. | Chosen. The journal is then that of a node that timed out, so Simplex abstains by its own rules, and the reported view is right. A second restart finds that vote. |

A peer's copy of the lost vote is no evidence of an old disk if the journal has a vote to nullify its view. An old image with a real such vote also has the earlier vote to notarize.

Nothing else rests on the sync. A vote to notarize never showed that the block is durable: a node syncs the block before it enters the next view or votes to finalize,
and times out if nobody has it. Signature shares follow the finalization.

The cost is one nullified view when the quorum needs a restarted node. No timer or stored format came; one round in memory did.

## Tests

`leader_that_loses_its_vote_to_notarize_proposes_no_second_block` kills a leader after a peer has its vote and before its journal's files change, which for that vote equals a power loss.
Without the appended vote, and with the guard ignoring votes to notarize, it failed 3 of 3 runs: twice with conflicting votes, once with a node that never became ready.
`voter_never_equivocates_under_random_power_losses` runs the real journal under a model of the voter, with 200 seeded power losses and leaders that always equivocate. It finds conflicting votes
without the appended vote, and if later views are deferred too. It also found [a panic](bugs/0.4.0/panic-at-the-added-nullify.md). The simulator models Simplex, so it does not run this code, and it still charges the sync.

## Measurements

At 580 payments a second and a round trip of 30 ms, in three alternating runs on 32 idle AMD EPYC vCPUs. The second build also has [aligned timers](idle-cost.md).

| build | p50, ms | p99, ms | context switches of consensus a second, thousands | stolen, s |
| --- | --- | --- | --- | --- |
| with the sync | 216, 217, 215 | 278, 258, 252 | 16.4, 16.2, 16.7 | 0.2, 0.9, 0.1 |
| without | 220, 214, 209 | 257, 247, 239 | 13.4, 14.1, 14.2 | 3.2, 0.3, 0.0 |

One executable with a switch gave the change's own gain, on another such machine. Each p50 is of 3 s at 400/s, in alternating order. The three rounds had 14, 2 and 0.1 s stolen at 30 ms.

| figure | with the sync | without |
| --- | --- | --- |
| p50 at a round trip of 30 ms | 214, 211; 213, 210; 208, 207 | 219, 213; 207, 208; 204, 205 |
| p50 at 100 ms | 625; 624; 620 | 613; 615; 614 |
| consensus threads of all nodes at 580/s, ms for each block | 66.9; 64.3; 63.6 | 62.8; 60.8; 57.8 |

The trace had predicted 9 and 12 ms. The calm rounds gained 2 to 6 and 6 to 9. Blocks became 2 to 3% more frequent, which uses up most of the saved CPU.
