# Two mistakes in the wait for a proof of recency

**Found by** a model tester of the clients, with `stale_gateway_rejects_submission.py` and `altered_position_blocks_advice_file.py`.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A gateway that was just cut off rejected a new currency, and called a statement early. | Only errors of the validation waited for the proof, and both come from the admission. | The whole admission is repeated after the proof. | `stale_gateway_rejects_no_currency_and_calls_no_statement_early` |
| One advice with a wrong position gave its whole array 503 on a healthy network. | The verification read the proof before its query had started, and did not wait. | It waits while a denial lacks the proof. | `advice_with_an_unassigned_position_affects_only_itself` |

Both tests failed with the fixes for the payment and the advice disabled.

**Cost.** These denials take up to half a second longer. Without a proof, as in a ledger stall, an unknown position still gives its array 503, so that the client tries another process.

**The converse.** `statement submit --dry-run` waited its whole timeout in a stall, for a day status that needs the proof. Fixed totals now end that wait.
`dry_run_does_not_wait_for_the_end_of_a_ledger_stall` failed without that.
