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
| The disk blocks or delays writes. | A thread of its own appends. The writes of one log wait for it for 500 ms in total, and are then only queued. |
| The queue grows while the disk is blocked. | At 32 MiB the log takes no further record, not even its end. The next flush restores the guarantee. |

**A regression of the first fix**, found by a model tester (fixes and upgrade). It appended on the state machine's thread, on the wrong guess that an unsynced `write` does not block.
Under `fsfreeze` the gateway answered nothing, and a payment became final although its void was sent in time. A timeout for each write was rejected: a disk that stays just below it would
delay every block. A queue without any wait was rejected too, since a verdict could then be served before its append on a healthy disk.

**Not fixed.** A power loss or a lost disk still needs a ledger node for the last 2 s, and so does a kill while the disk blocks writes. A sync before each verdict would end the case of a power loss, but a slow disk would then delay every verdict,
which `verdict_is_served_on_receipts_without_a_flush` forbids. A lost disk needs holders that index authenticated id tags.

**Cost.** One `write` call and two thread switches for each write of the index, one thread for each log, and one flush at each start. Its effect on throughput is not measured.

**Tests.** `write_log` in the tests of `curlew-lsm`, `blocked_log_stops_no_write_or_read_even_during_a_flush`, the tests of `appender.rs`, and `verdict_that_was_served_just_before_a_kill_is_served_again_without_a_ledger_node`.
