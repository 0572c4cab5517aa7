# A conversion turned a debit into a credit

**Found by** a model tester of the fixes to the input files.

**How it showed.** `validate` escaped the mark `-1` with an apostrophe, and dropped `Wn` under `account_side`. Its output was filed as credits.

**Cause.** The balance reader did not remove the spreadsheet escape. `account` in a title took precedence over `side`.

**Fix.** The reader removes the escape, and a sign word decides the kind of a title. `validate` keeps the short cells under a title such as `account_type`.

**Tests.** `possible_sign_is_read_without_its_spreadsheet_escape` and `title_with_a_sign_word_and_an_attribute_has_possible_signs` failed without the fix. `unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow` has the conversions. The script passes with the fix.

**Cost.** One more column in some converted files.

## Other columns

The author of that fix suspected the same for `note`, and was right. Any ignored column enables the check for a negated balance, so a conversion without it filed a row that `statement submit` refuses.
`validate --output csv` now keeps every ignored column. The last test above has that case, and failed without the fix. The reader holds those cells in memory.
