# An honest bank failed its day because of its camt.053 (P29, part of P19)

Found by model testers of the clients, of a member's use and of the input files.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A resent statement with equal balances doubled its entries, and a duplicate continued a statement that had restored its opening balance. | Only an equal creation time made a repetition. | So does a sequence number, a copy's mark, or a period with equal balances. | `resent_statement_counts_once_...`, `duplicate_continues_no_statement_...` |
| Monday's statement omitted Saturday. | Days were inferred only without a period. | They follow the earlier of the opening balance and the period's start. | `statement_of_a_monday_implies_its_weekend_with_any_period` |
| An inferred Saturday replaced a true statement. | Inferred rows were filed like stated ones. | See below. | `inferred_weekend_replaces_no_statement_and_survives_a_conversion` |
| The conversion to CSV dropped the weekend. | The table had no place for an inferred row. | The column `inferred`. A warning, as the tester proposed, would have lost the day all the same. | the same |
| A statement within a longer one removed days from it. | Idle days started after the previous row, whichever statement had it. | Each row has its own idle days, and another statement of such a day must agree. | `statement_within_a_longer_one_...` |
| A `CLBD` that repeated `PRCD` replaced the previous day. | It was paired as a day. | It is dropped unless the period or an entry includes that day. | `closing_balance_that_repeats_the_previous_one_gives_no_row` |
| An entry in UTC moved to another day after a change of daylight saving time. | It was converted with the period's first offset. | If the two offsets give different dates, the error names the uncertain day. | `entry_whose_date_depends_on_a_change_of_the_offset_...` |
| An error suggested a range that was refused. | It named the date of `PRCD`. | It names the first possible day. | `days_that_an_error_names_are_accepted` |
| The dry run hid an opening balance that fails (P19). | The API could not tell a mismatch from a first statement. | `differs_from_previous_closing`, and a warning. | the process test above |

**Inferred days.** The member's own audited totals decide. Such a day is filed only if they show no change and no other balances are filed. If they show a change, the file is an error before anything is filed,
unless the member has filed that day and the next stated one opens with its closing balance.

A model tester of the fix found two regressions. A corrected Monday silently kept the Saturday that the wrong one had implied; that is now an error, since the ledger does not record
which statements were inferred. A Saturday that was still open blocked Monday; it is now named and left out.

Deriving the offset from the period's only Sunday was rejected, since some countries change theirs on a Friday.

**Open.** N11: `validate` alone still reads a statement without a period that spans two days as one, and the conversion to CSV loses that check.
