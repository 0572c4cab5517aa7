# A killed gateway answered 503 for a verdict that it had served (N46)

**Found by** a review by a model.

**Symptom.** A gateway that was killed within 2 s of a verdict, and started without a ledger node, lacked the payment. The holders know no ids, so it could not ask them.

**Cause.** The index was only in memory until its next flush.

**Fix.** The store appends each write to an unsynced log, one for each flush, and replays those at a start. A verdict is served only after its write, so it survives a kill.

| hazard | answer |
| --- | --- |
| A power loss tears a log, and keeps the next one. | Checksums chain the records, and the next log counts only after an end record. |
| A log of another copy of the index has the same number. | The checksums start from a random seed in the store, which each start replaces. |
| Release 0.4.0 advances the index after a rollback. | The names end with `.tmp`, so it deletes them. |

**Not fixed.** A power loss or a lost disk still needs a ledger node for the last 2 s. A sync before each verdict would end the first case, but a slow disk would then delay every verdict,
which `verdict_is_served_on_receipts_without_a_flush` forbids. The second needs holders that index authenticated id tags.

**Cost.** One `write` call for each write of the index, on the state machine's thread, and one flush at each start. Its effect on throughput is not measured.

**Tests.** `write_log` in the tests of `curlew-lsm`, and `verdict_that_was_served_just_before_a_kill_is_served_again_without_a_ledger_node`.
