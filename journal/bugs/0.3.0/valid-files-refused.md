# Four kinds of valid files were refused

**Found by** a model tester of the clients; the first row by the author of an earlier fix.

| how it showed | cause | fix | test, which failed without it |
| --- | --- | --- | --- |
| An accepted payment with the id `1E+12` could not be repeated from a file. | The reader refused it before any lookup. | It refuses only the spelling that earlier releases did; `validate_new_row` refuses the others for a new payment. | `rounded_payment_id_is_refused_only_for_a_new_payment` |
| The conversion of a camt.053 with two statements of one day had conflicting rows. | `validate` printed them uncombined. | CSV has the combined statements. | `conversion_combines_the_statements_of_one_day` |
| `18.01.2027, 14:30` and `20270118T103000` were no dates. | A time needed a colon, and one space or `T` before it. | `remove_time` knows those forms. | `time_after_a_comma_a_gap_or_a_compact_date_is_ignored` |
| `Tech24, Inc.` made a plain list unrecognized. | A word with a digit counted as the cell of a table. | Before a legal form it is a name. | `name_with_a_digit_may_have_a_comma_before_its_legal_form` |

**Cost.** `submit` looks up a rounded id before it refuses it.
