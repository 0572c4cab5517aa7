# A written-off statement that was submitted again was not filed

**Found by** a model tester of the operator's tools, with `repro_written_off_statement_refiled.py`.

**Symptom.** A statement was written off, alone or with the totals, while its date still took statements. `statement submit` with the same balances printed
`accepted` for the old revision. The close then waited for the whole window, and `daily_conservation` was `fail` with the mark `written_off`.

**Cause.** The gateway took equal balances for a repetition. Its index recorded no write-off of a part with a verdict, nor of the totals.

**Fix.** The ledger emits `StatementsWrittenOff` with each group's highest written-off revision, and the index keeps it in a row that segments carry. The gateway
gives equal balances a new revision, under the ordering checks of a correction, so a delayed copy replaces nothing. The start of the revised rules announces
earlier write-offs too, so no index needs a migration.

Deriving the row from the existing events was rejected. A stored index has passed those blocks, and adding the row to their segments would change certified bytes.

**Tests.** Six tests in `written_off_statements.rs` failed with the fix disabled: parts, totals, replicas, a gateway that starts from a segment, a write-off before the
upgrade, and delayed copies. The script exits with 0. A gateway that lags [has its own entry](stale-gateway-accepts-written-off-statement.md).

**Unchanged.** Once the date takes no statements, a repetition returns the accepted revision, because an acceptance is final. So does that of a written-off payment, with its
verdict or `written_off`; a second attempt would count it twice.

**Cost.** One event and one field in the ledger's state. A block announces at most 1,024 statements.
