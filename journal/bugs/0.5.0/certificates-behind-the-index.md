# Certificates and advices of final or voided payments said `voidable` (P14)

**Found by** model testers of voids and of the main path.

| symptom | cause | fix |
| --- | --- | --- |
| One lagging ledger node made a tenth of the certificates say `voidable`. | It omits the blocks that it lacks, and the end of the window was optional. | `BatchRecord::supersedes_finality` rejects such evidence at a gateway, from a replica and at an operator. The next node is asked. |
| So did the sender's memory while its batch was unsettled. | It never kept that event. | It keeps it, so a stall costs no certificate. |
| A voided payment's certificate said `voidable` until its window ended. | Only the end of the window could prove a void. | From member version 5 on, the `voided` event proves it too. |
| A gateway that was behind certified `voidable` without a mark. | Every certificate counted as a final fact. | A `voidable` one waits for the periodic query, and is marked without it. |

**Wrong guess.** The first version answered 503 for a voided payment until its window ended. Two existing tests showed that one void then fails `advice create --all` and an export for up to 30 s.
That answer remains only before member version 5, and at a process that has started since the void.

The `voided` events are kept in memory. Adding their heights to the batch's record would have changed the segments, and the index cannot delete a row.

**Cost.** Each gateway proves each `voided` event, and holds at most 32,768 of about 600 bytes. A `voidable` certificate waits for the next periodic query.

**Tests.** `certificate_is_never_behind_the_index`, `certificate_of_an_unsettled_batch_is_final_after_its_window_without_a_ledger_node`, and `phases` in `stale_reads`.
Both `repro_certificate_from_lagging_node.py` and `repro_certificate_from_memory.py` exit with 0.
