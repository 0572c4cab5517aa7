# An unknown debit mark was ignored, and a dash for an empty cell was refused (F4, F45)

**Found by** the model that wrote [the guards](overstrict-input-guards.md), as a lead.

**How it showed.** With `Wn` under `strona`, `statement submit` filed two debit balances as credits, and printed only warnings. A dash under `cost_center` refused the file.

**Cause.** Signs were recognized only by lists of words and titles, and a dash counted as one under every title that no list had.

**Fix.** `statement submit` compares a table that has an ignored column with the member's totals before it files anything. A row that agrees only after a balance is negated is an error, in any language or code. Refusing every short unknown cell was rejected, because `status` or `region` would refuse ordinary files. A dash is an empty cell under a title that describes the account. Accepting it under any unknown title was undone: a model tester of that fix had a debit filed as a credit on a day without payments, where the totals show no sign. That refusal stays open.

**Tests.** `member_finds_an_unannounced_cent_and_passes_the_day` failed without the check. `dash_under_a_descriptive_title_is_an_empty_cell` was an expected failure.

**Cost.** One more request for each member and date of such a file. A false statement that differs only by a sign is refused until the extra columns are removed.

## One rule for unfamiliar cells

That fix still filed two `Wn` debits as credits on a day without a net flow, and refused `-`, `D` and `S` under any unfamiliar title.

**Fix.** The reader reports such a cell as a possible sign, and the command files its row only if the network's data excludes every other sign. If the totals agree with a row, only two
equal credits have a second reading. The previous closing balance decides those: each half of a balance is a transaction with its own content tag, so the gateway can compare one that it does
not store. A value beside two confirmed credits is no sign in any row. `validate` dropped the column, which made its output a file of credits; it now keeps it.

The lead that `statement submit` may miss the window was right: any ignored column made it wait for totals. Now only a possible sign does, and the notice names the line, the column and the remedy.
The check also passed a date whose totals were not fixed, although they could be by the time of the submission.

**Tests.** `unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow` and the dash and `D` of `short_cell_under_an_unknown_title_is_a_possible_sign` were expected failures.
`etumerkki` moved from the reader's refusals to that test, since no file distinguishes it from `osasto`.

**Cost.** A new field of `/v1/statements/check`, and a second such request. A possible sign is an error beside a discrepancy, and in a member's first statement if that has no net flow: a debit and a credit
then give the same file and the same network. Under a familiar title such as `note`, an unknown mark in that first statement is still ignored.
