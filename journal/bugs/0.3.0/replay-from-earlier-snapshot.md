# Liars could make a node sign other results for blocks of release 0.1.0

**Found by** a model's [review of the upgrade](../../storage-and-disclosure-review.md), from reading (D39, M13).

**Symptom.** With the shares of `f` liars, those results would be a second certified history.

**Cause.** Only the blocks after the last snapshot of 0.1.0 are checked to replay with the same results. An empty node took any snapshot that `f` liars and one honest peer
reported, and replayed from it if the other peers were slow. A node that had been stopped long before the upgrade did the same from its own snapshot.

**Fix.** From a snapshot of 0.1.0, a node executes no further block until a quorum has no snapshot beyond its height, as it did from the genesis. That quorum includes an honest node
with the last block of 0.1.0, whose check covers the rest. Refusing such snapshots altogether would keep an empty node waiting for about 4 minutes on an idle ledger.

**Test.** `earlier_release_is_not_replayed_unless_a_quorum_lacks_later_snapshots` runs on consensus processes, and fails with the rule disabled. An empty node stands in for the liar. There is no script.

**Cost.** One poll of the peers at such a start. If the stop left the last snapshot on at most `f` running nodes, and those and the stopped nodes are more than `f`, the others wait until a further node starts.
