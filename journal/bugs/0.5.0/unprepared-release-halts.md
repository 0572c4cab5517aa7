# A release that was installed before `prepare` halted the ledger (P7, N26)

Admitted by release 0.4.0. The fixture of that release showed how plain the case is: `cluster down`, a new executable and `cluster up` gave a network that signs no block, in which no firm
can approve the missing step either. Stored data must open in every later release.

**Cause.** A node of a later release signed nothing without the preparation, because the nodes of the previous one then sign without comparing results.

| option | tolerates | if the releases diverge |
| --- | --- | --- |
| Sign nothing (before). | at most two thirds upgraded | safe |
| Sign once all nodes have the result. | no stopped node | safe |
| Sign once a quorum has it (chosen). | `f` stopped nodes | At most `f` nodes of the previous release oppose a quorum, so a second certificate needs a liar or a rollback. |

The second would have left a network without fault tolerance, and nothing in its payments would show that. The third gives up the case of a skipped step, a defective release, and either a lying ledger
node or the rollback of one that lacks the disputed block's certificate. With the documented step, the protection is unchanged.

The first version of this entry called that safe without liars. [A review by a model](../../changed-tests-review-0.5.0.md) found the rollback: 3 old nodes sign one result at once, 7 new ones certify another, and one of
those returns to the old release and signs the first. The fix stays, because the halt needed no defect. Waiting for all nodes would leave a narrower form of the same case. No test covers a divergence without the preparation yet.

**Fix.** Such a node waits for a quorum, as in a prepared upgrade. Nodes of release 0.4.0 announce nothing then, so their valid signature shares count as announcements, at the 200 ms retry. Without that, 3 old nodes,
6 new ones and one stopped node of 10 would certify nothing.

**Cost.** Until the preparation, blocks take one more message delay, or 200 ms if they need the shares of old nodes, and the upgraded nodes write no snapshot, as before.

**Tests.** `release_0_4::*` start the fixture without a preparation. The scenario `upgrade/unprepared` asserted the halt; it now asserts service in the case above, and the rollback. The unit test of the signing rules changed in one row.

N25 stays open: it is a message of the previous release.
