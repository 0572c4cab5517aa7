# Withdrawn limits replaced their correction after a member had left

**Found by** a model tester of the fixes. Promises: U7, O4.

**Symptom.** Four firms approved wrong limits, and all approved their correction. After `member remove`, five firms repeated the first command, and it passed.

**Cause.** The ledger recognizes a firm's earlier run by the values that it names. The command adds the rows of removed members to its file, which changes those values.

**Fix.** A request also has the hash of its command's input, which no state changes, and the ledger recognizes runs by that.

**Test.** `withdrawn_limits_undo_no_correction_after_a_member_has_left`, on processes, was an expected failure.

**Across the upgrade.** A command of an earlier release that never passed counts as new. That release's state keeps no withdrawn approval, and the upgrade voids the pending ones and
asks firms to repeat those that they still mean. A quorum that runs such a command afterwards has approved it as its latest wish, so this is not counted as a bug.

**Cost.** 33 bytes for each request of `policy set`.
