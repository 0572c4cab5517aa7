# A repetition said `pass`, `voidable` after a confirmed void (P13)

**Found by** model testers of voids and of the clients.

**Symptom.** A replica that was paused during the void, or a gateway that was killed and started without the ledger, gave that answer without a mark. The guide's flow then released the payment.

**Cause.** A repetition with verdicts counted as a final fact, which it was before voids existed.

**Fix.** `PaymentState::is_voidable` names the one state with verdicts that can still change. A submission that repeats such a payment waits for the periodic query of the ledger nodes, and is then evaluated again.
It starts no query, so ledger nodes cannot see it. Without the proof:

| process | answer | why |
| --- | --- | --- |
| a replica, or one whose session is not open | 503 | Another process may have confirmed a void, and clients of release 0.4.0 ignore the mark on a submission. |
| the only process, with its session | the state with `curlew-incomplete` | It has every confirmed void unless it was replaced. A 503 would withhold verdicts in every stall. |
| any, for a payment without verdicts | the state with `curlew-incomplete` | Under `void_if_failed` alone, every pending verdict is `voidable`. |

The report proposed a check in three places of the state machine. A replica would then have started a query for each repetition, which shows it to the ledger nodes.

**Cost.** A repetition within the void window waits for the next periodic query, at most 500 ms without faults. New payments do not wait.

**Tests.** `finality` in the tests of `curlew-http`, and `phases` in `stale_reads`. `repro_voidable_after_voided.py` and `repro_voided_payment_is_released.py` exit with 0.
