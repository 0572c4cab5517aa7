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
| The disk blocks or delays writes. | A thread of its own appends. Responses wait for it until the disk has taken 500 ms for one log. |
| The queue grows while the disk is blocked. | At 32 MiB the log takes no further record, not even its end. The next flush restores the guarantee. |

**A regression of the first fix**, found by a model tester (fixes and upgrade). It appended on the state machine's thread, on the wrong guess that an unsynced `write` does not block.
Under `fsfreeze` the gateway answered nothing, and a payment became final although its void was sent in time. A timeout for each write was rejected: a disk that stays just below it would
delay every block. A queue without any wait was rejected too, since a verdict could then be served before its append on a healthy disk.

**Not fixed.** A power loss or a lost disk still needs a ledger node for the last 2 s, and so does a kill while the disk blocks writes. A sync before each verdict would end the case of a power loss, but a slow disk would then delay every verdict,
which `verdict_is_served_on_receipts_without_a_flush` forbids. A lost disk needs holders that index authenticated id tags.

**Cost.** One `write` call and two thread switches for each response that follows a write of the index, and one flush at each start. The state machine itself
[waited for each append](../../cost-of-fixes-0.5.0.md#the-write-log) at first.

**Tests.** `write_log` in the tests of `curlew-lsm`, `blocked_log_stops_no_write_or_read_even_during_a_flush`, the tests of `appender.rs`, `page_and_each_event_of_a_stream_wait_for_the_write_log`, and `verdict_that_was_served_just_before_a_kill_is_served_again_without_a_ledger_node`.
