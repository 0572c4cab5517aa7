# A ledger node that had missed key rotations never finished its upgrade

**Found by** a model tester of the operator's tools: one node of 8 was down while 3 firms rotated their keys, and the others upgraded.

**Cause.** The barrier needed connections to a quorum under the node's stored roster.

**Fix.** It also passes once `f + 1` nodes answer a request, which a node does only behind the barrier.

**Test.** `late_ledger_node_upgrades_although_it_reaches_no_quorum` timed out without the fix. **Cost.** None.
