# Relayed votes were repeated twice a second while the ledger stalled (N69)

**Found by** a review by a model of a profile from a starved machine, and confirmed in the simulator.

**How it showed.** In a stall of 20 s, 9 votes on one batch caused 17,492 frames to ledger nodes: the gateway and each holder sent each vote to 4 nodes every 500 ms. The blocks after the stall held each vote once, so the ledger itself did not grow.

**Cause.** The schedule limited the rate of a node's votes to 256 a second, and did not remember which it had sent. A ledger node keeps an entry until it is ordered.

**Fix.** The delay before a vote is sent again doubles from 500 ms to 4 s. The same stall has 3,320 frames. Each repetition still goes to further ledger nodes.

**Options.** A wait for further blocks, as other retransmissions have, would also have delayed the first transmission of new votes.

**Cost.** If every recipient loses a vote after several seconds without a verdict on the ledger, the next copy follows up to 4 s later.

**Test.** `node_repeats_a_relayed_vote_rarely_while_the_ledger_stalls`.
