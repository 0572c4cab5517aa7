# Verdicts stopped for seconds when the cut-off firms changed (P45, K48, N74)

**Found by** a review by a model, on 21 machines at 20,000 payments a second. When another 3 of 12 firms were cut off every 8 s, verdicts stopped for 3 to 5 s at each change.
A later run had a gap of 5.9 s and audited 12,000 a second. The simulator did not show it, since it has no TCP, no Simplex and no catch-up.

It repeats with processes on one machine at 500 payments a second, with packets dropped by `nft` ([the script](changing-partitions.py.txt)). One log line for each view and block then showed a chain of waits.

## Causes and fixes

All 9 connected firms are needed, so each wait of any returning node adds to the gap. The times are from single traces at a round trip of 30 ms.

| wait | time | fix |
| --- | --- | --- |
| The kernel repeats a SYN after 1 s. After a dial's timeout the transport paused for up to 1 s more. | up to 2 s | A second, short attempt sends a SYN every 200 ms. Only a failed handshake backs off further. |
| The consensus library rejects a handshake during its own dial to that peer and for 250 ms after the start of one. Both sides redialed every 250 to 375 ms, so most handshakes failed. It also started only one dial every 40 ms. | 1 s and more | A dial lasts until the peer is reachable, and yields to an authenticated connection. The greater key waits for the lesser. All links were up after 0.16 s. |
| A returning node learned the view only when a peer repeated its vote to nullify. | 0.45 s | A new connection gets the latest finalization and the later certificates. |
| It asked 3 cut-off peers in a row for the parent block, with doubling delays. Three views failed meanwhile. | 1.1 s | It asks the peers that it heard last. |
| It downloaded its backlog 1 MiB for each round trip, and checked the signatures on one thread. A refusal needs its seal, and a gateway's window stays full until then. | grows with the load | It uses the concurrent requests of backfill, and several threads. |
| The blocks after a stall are large, which slows Simplex's clock up to 25 times. So did the time after which it skips a silent leader. | 1.5 s without blocks at full size, probably for this reason | The node compares the real times of the peers' last messages. |
| A node could report its findings once for each block, and reported no failure while half of the auditors were unhealthy, of which the returning ones only lagged. The payments that had waited were dealt to the firms that had just failed. | 4 blocks and a refusal | A report's height stays up to 16 behind the ledger, so it can be replaced in a stall. Auditors that are catching up do not count toward that half. |
| A restarted node whose vote the ledger needs waited for 3 s without a finalization. | 3 s | It waits 500 ms if fewer peers than a quorum answer. |

## Measured

On one machine with a load average of 100 to 280: 12 firms of 3 auditors, 500 payments a second, 30 ms, data in memory, and 3 changes in each run. The runs alternated. The earlier build was optimized, and the later one was a development build.
The fixes were not measured singly; the table above has the time that each wait took in a trace.

| | longest gap after each change, s | slowest verdict, s |
| --- | --- | --- |
| before | 4.0, 3.4, 2.2; 3.3, 4.7, 4.7; 3.9, 3.0, 11.1 | 7.8; 7.6; 14.9 |
| after | 0.7, 0.4, 0.4; 0.5, 0.8, 0.7; 0.5, 0.5, 0.7 | 2.6; 2.5; 1.8 |

The slowest verdicts are those of batches that wait for the seals of the returning nodes, which first execute their backlog.

On 21 machines at 20,000 payments a second and 30 ms, one run each:

| case | longest gap, s | p99; slowest verdict, s | payments a second |
| --- | --- | --- | --- |
| changes every 8 s, before | 5.9 | 22.1; 23.7, and 74,364 had none when the run ended | 12,057 |
| after | 0.5, 0.9 and 2.1 at the three changes | 4.0; 5.3 | 19,796 |
| a firm resumes after a pause while 3 others are killed, after | 2.1 | 3.8; 4.8 | 20,021 |
| all nodes are killed and started 2 s later, after | 3.8 | 6.2; 8.2 | 20,138 |

A returning node had the latest finalized block after 0.2 to 0.4 s. It then spent 0.15 to 0.35 s asking for snapshots, 0.4 to 1 s downloading about 100 blocks, and 0.8 to 2 s executing them. Payments that were in flight wait for that.

## Still open: a failed view after the return

Both gaps of 2.1 s include a view of an honest leader that was nullified after 1.05 s. Its proposal referred to the entries that had waited, which the returning nodes lacked. They had them after up to 0.33 and 0.55 s,
and time out after 0.35 s. The other nodes knew the block's size and had tripled their timeouts. A node that is behind probably needs longer timeouts in such a view.

## Still open: changes every 2 s

With a change every 3.6 s the longest gap was 1.3 s (1 run). With one every 1.9 s, the longest gaps were 2.2 to 3.4 s and payments waited 10 to 18 s (3 runs at a load average of 150 to 300). The connections outlast such a partition, and
their next retransmission comes about 1.4 s after its end. Views fail while only some links are back, and that slowed Simplex's timeouts 8 times in one trace.
Capping the retransmission timeout at 1 s, with `net.ipv4.tcp_rto_max_ms`, gave gaps of 3.0 and 8.0 s (2 runs), so it is no remedy. Replacing a silent connection sooner would need a way to tell it from a slow link.

## Options and wrong guesses

- I expected TCP's retransmission backoff first. Connections close after 3 or 5 s of silence, so it matters only for shorter partitions; see below.
- I built a rule that expires a batch whose substitutes are all unreachable, to end waits of 3 s. Its test passed without it: a lane has an auditor of every firm, suspended or not, so 3 failures always leave a substitute.
- If only the lesser key dialed, no handshakes would collide. A node whose address has changed would then reach only half of its peers.
- A lagging witness could seal the batches that it has never seen without catching up. That changes what a seal rests on, and was not built.
- A review by a model found that a liar could delay a restarted node's vote with late reports, and could keep a node behind: it was always the peer heard last, and stayed preferred by answering just before each hedge.
  A preference now ends after 2 s, and the next peer is random among the two thirds that were heard last. That was not run with a liar.

## Cost

An unreachable peer costs 5 connection attempts a second instead of 1, and a second socket. The signatures of a backlog take more CPU time in smaller batches. A node with an old disk relies on its journal sooner if it reaches only 7 or 8 of 11 peers;
the reports that can reveal the old disk are required as before.

## Tests

`dial_connects_soon_after_a_partition_and_over_a_long_round_trip`, `dial_yields_to_the_peer_once_the_cooldown_has_passed`, `dial_outlasts_refusals_and_the_greater_key_waits`, `silent_peer_is_asked_last_even_if_it_is_preferred`, `peer_cannot_extend_its_preference_by_answering`,
`new_peer_gets_the_latest_finalization_and_a_bounded_number_of_later_certificates`, `leader_is_silent_only_if_a_quorum_was_heard_much_later` and `stall_shows_sooner_if_the_peers_that_answer_are_no_quorum` test new functions, so they could not run before the fix.
The simulator has `first_block_after_a_stall_leaves_out_the_firms_that_failed_during_it` and `failed_firms_leave_the_draw_while_three_others_catch_up`, each of which fails without its fix.

## Slow starts under starvation (N68, N72)

A restarted ledger node once took 27, 67 and 123 s to become ready. I guessed the colliding handshakes, since the random pause between dials followed the kernel's round trip and not a starved process. That was not confirmed.
With every ledger node stopped for 0.2 to 0.6 s at a time, a restart took 4.5 to 7.4 s before the fix and 4.2 to 6.1 s after it. With stops of 0.5 to 1.3 s it took 13 to 17 s and 13 to 25 s, and 12 to 27 s for a new node among old ones (3 restarts each).

## Longer timeouts for a returning node

[The patch](../../../experiments/returning-node-timeouts) ran against 1dab3dda on 21 machines at 20,000/s, in 3 alternating runs. One firm was stopped for 8 s, and resumed when 3 others were killed.
The longest gap in verdicts was 1,805, 1,494 and 560 ms without it, and 944, 1,626 and 539 ms with it. The worst second had a p99 of 3.2 to 5.4 s either way. It is not in the product.
