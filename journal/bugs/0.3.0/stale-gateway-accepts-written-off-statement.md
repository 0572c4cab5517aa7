# A gateway that lacked a write-off's block confirmed the written-off statement

**Found by** a model tester of the fixes, with `repro_stale_gateway_accepts_written_off_statement.py`.

**Symptom.** A gateway was paused or cut off during the write-off of a statement. The same balances, posted without `as_of`, got `accepted` for the written-off
revision, with no mark. The day then failed with `written_off`.

**Cause.** A sole gateway answered a repetition from its own state. Since [written-off balances get a new revision](written-off-statement-filed-again.md),
that answer is not final while the date takes statements.

**Fix.** If a request without `as_of` repeats an accepted revision of a day that is not closed, the API waits for the periodic read barrier and admits the request
again, as it does for an early statement. That sends no message, so a repetition still reveals nothing. If the barrier brings the write-off, the first admission has
counted as a repetition, so the request gets 503 and its retry files the next revision.

**Test.** `stale_gateway_confirms_no_revision_that_may_be_written_off` failed without the fix. The script exits with 0. With a retry after the 503, the balances
got revision 1 and the day passed, also if only the gateway was paused. A repetition for the closed day got 200 while all ledger nodes were paused.

**Unchanged.** A new or pending statement; a request with `as_of`, which reflects the complete status that gave the value; and replicas, whose owner already passes a barrier.

**Cost.** Such a repetition waits for the next periodic query, which starts every 500 ms, and gets 503 during a ledger stall.
