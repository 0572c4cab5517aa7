# A city under `ship_to` refused a payments file (F45)

**Found by** a model tester of the file readers, with `compare_readers.py`. Release 0.2.0 ignored the column.

**Cause.** The title counted as that of an unscreened party, although such a column as often holds a place.

**Fix.** `ship_to`, `bill_to`, `sold_to` and `deliver_to` are screened as address lines, with the text before the first and the second comma. A place matches nothing, so the reader need not tell it from a name. The row without these lines is its former record, so a payment of release 0.2.0 keeps its advice.

**Test.** `recipient_column_holds_a_place_or_a_screened_party` failed without the fix.

**Cost.** Each line takes up to 3 values of the payment's screening keys.
