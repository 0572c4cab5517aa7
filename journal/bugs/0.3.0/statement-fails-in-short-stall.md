# `statement submit` failed in a short ledger stall

**Found by** CI: `unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow` failed once with HTTP 503, "no quorum of ledger nodes confirms that the gateway has the latest block".
With three of seven ledger nodes stopped, the command failed within 4 s although its `--timeout` was 120 s.

**Cause.** The submission and the check for signs were retried, but three reads before them were not: the status of each date before a local cut-off,
the days that a camt.053 owes, and the check of an ambiguous period. Each needs a proof of recency.

**Fix.** All three use `retry_request`.

**Test.** `submission_outlasts_a_ledger_stall_in_each_of_its_reads` covers the first two, and was seen to fail without the fix.

**Cost.** In a long stall, the command fails after its timeout instead of at once.

**The same in `bench`.** A run of CI on a machine with a load average of 600 showed that `bench` ended with a 503 if the ledger stalled during its first reads. It now repeats them
in the same way. The test is `bench_waits_for_the_end_of_a_ledger_stall`.
