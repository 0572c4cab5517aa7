# An unknown debit mark was ignored, and a dash for an empty cell was refused (F4, F45)

**Found by** the model that wrote [the guards](bug-overstrict-input-guards.md), as a lead.

**How it showed.** With `Wn` under `strona`, `statement submit` filed two debit balances as credits, and printed only warnings. A dash under `cost_center` refused the file.

**Cause.** Signs were recognized only by lists of words and titles, and a dash counted as one under every title that no list had.

**Fix.** `statement submit` compares a table that has an ignored column with the member's totals before it files anything. A row that agrees only after a balance is negated is an error, in any language or code. Refusing every short unknown cell was rejected, because `status` or `region` would refuse ordinary files. A dash is an empty cell under a title that describes the account. Accepting it under any unknown title was undone: a model tester of that fix had a debit filed as a credit on a day without payments, where the totals show no sign. That refusal stays open.

**Tests.** `member_finds_an_unannounced_cent_and_passes_the_day` failed without the check. `dash_under_a_descriptive_title_is_an_empty_cell` was an expected failure.

**Cost.** One more request for each member and date of such a file. A false statement that differs only by a sign is refused until the extra columns are removed.

**Limits.** If a day's net flow is zero and both balances are debits, the totals cannot show an unknown mark; the next day with a net flow does. `D` or `S` under an unknown title is ambiguous, and stays an error that names the column.
