# True balances with ordinary extra columns were refused

**Found by** a model tester of the fixes to the input files.

**How it showed.** A file with `sent` and `received`, whose second day had no payments, filed nothing. So did one with `Nostro` under `type` and a date that was not cut off.

**Cause.** Only a filed closing balance confirmed a day without a net flow. Totals that were not fixed ended the whole check.

**Fix.** `propagate_credits` confirms such a day from a confirmed neighbor in the file. A date without fixed totals is inconclusive, so a confirmed row with the same cell clears it. Turnovers and weekdays are descriptions. `0` under an unknown title stays a possible sign, since it may be a flag.

**Tests.** `turnover_or_weekday_is_no_possible_sign` failed without the fix. `only_a_confirmed_neighbor_with_the_same_balance_confirms_a_row` and the new cases of `unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow` were run only with it. The script passes with the fix.

**Cost.** None.
