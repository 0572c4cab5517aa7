# Lost counters hid a revert of the advice logs

**Found by** the author of [the counters](reverted-advice-log.md). A model reviewer rejected the argument for leaving it.

**Symptom.** After a revert of both logs, an advice was accepted again if the other nodes had lost the latest counter.

| cause | fix | test |
| --- | --- | --- |
| A node replied before a sync, and a slot could span two sectors. | It syncs each group of requests before its replies. Slots are aligned. | `power_loss_leaves_the_acknowledged_counter_or_a_later_one` |
| An empty slot read as "no further write". Ledger nodes may lose their disks one after another. | The log records the latest session of which a quorum has stored a counter. After a crash, `f + 1` nodes must have one of that or a later session, or the log fails closed. | `revert_is_a_loss_although_every_counter_is_lost`, and on processes `revert_is_a_loss_although_every_ledger_node_has_lost_its_counters` |
| From reading: a sole process confirmed a mark before its counter was stored. A revert could bring back a revoked mark, which gave a second key a receipt. | It confirms the mark after the counter. | `revoked_mark_that_a_revert_brings_back_gives_no_receipt_at_a_sole_process` |

Each test fails with its fix disabled. `repro_k6_advice_log_revert.py` exits with 0; no real power loss was run. With at most `f` faulty ledger nodes, `f + 1` have a counter, so no crash or power loss fails closed. After a graceful stop the log needs none.

**Cost.** A ledger node syncs up to 20 times a second, also when idle. A first receipt waits up to 50 ms longer, and for two further syncs.

**Limits.** A revert still goes unnoticed if the nodes with the latest counter are reverted too, within the same session: all state then equals that after a crash. So it does if
the counters are lost and only auditors had them, or the snapshot precedes the first acknowledged counter of this release. A process that is resumed from a memory snapshot compares only with the group
that answers. Waiting for both groups would close that, but would refuse every new advice while either is down, which release 0.2.0 verified. That release promised nothing for a snapshot of a running gateway.
