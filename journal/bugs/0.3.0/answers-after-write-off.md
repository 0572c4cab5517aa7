# Totals and opening balances were wrong after a write-off

**Found by** a model tester of the core, and one of the operator's tools.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After the write-off of a statement, a false opening balance passed without a mark. | The close recorded "no statement", or an earlier revision. | It forgets that closing balance, so the next verdict is `unverified`. | `written_off_statement_marks_only_its_own_conservation` |
| After `write-off 0`, a fixed date's totals were empty, so `--dry-run` flagged true balances. | The gateway took a date without vectors for one without payments. | It requires that the date has no currency, and answers 404 otherwise. | `dates_close_after_lost_totals_are_written_off` |

Both tests failed without their fixes. A repetition of the written-off balances [has its own entry](written-off-statement-filed-again.md).

**Cost.** A date without payments gets its 404 from the start of its close instead of its end.
