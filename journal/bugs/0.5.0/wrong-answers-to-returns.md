# A valid return was rejected, and one in another currency accepted (P21, N14)

**Found by** a model tester, in the part "voids", and by a review by a model (N14).

**After adding replicas.** With the first process down, a valid return got a final 422. A log's gap applied only to positions, and `restore-advices` restores no alias, so the two new logs formed a majority that denied the original.
A log now denies an alias only if it has never had a gap and the member has always had the present number of processes. Otherwise the answer is 503 until every process has replied.
The sessions on the ledger decide that. A flag written by the restoration would have missed the logs that release 0.4.0 restored.

**Currency.** The original's row had no currency. From member version 5 it takes the row's last 3 bytes; a process of release 0.4.0 would not open such a row.
For an earlier row the currency comes from the index, within the block retention. After that, a new verification of the advice adds it.

**What remains.** Amounts are not compared, because a member's stored state must reveal none. The number of returns cannot be limited while partial returns are valid.

**Cost.** A member that has changed its number of processes gets 503, not 422, for a return of an unknown original while a process is down.

**Tests.** `only_a_log_that_never_had_a_gap_denies_an_alias` and `return_is_refused_in_another_currency_and_if_it_would_fail_together_with_its_original`.
