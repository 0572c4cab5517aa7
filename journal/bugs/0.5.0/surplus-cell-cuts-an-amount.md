# An unquoted separator cut an amount or a name (inputs, find 2)

**Found by** a model tester of inputs. `…,250,000.00,` under `…,amount,creditor_name` was audited as 250.00.

**Cause.** A surplus cell was an error only if it had a value. A shift into an empty last column leaves an empty one.

**Fix.** Every table takes its width from its narrowest rows. A wider row is an error if two adjacent values follow the last column whose reader
would notice a shift. If all rows are wider than the header, one of them must have no pair of cells like `250,000.00` or `Examplov, Ivan`.

**Options.** Refusing every surplus cell refuses exports that end each row with a separator. The report proposed to accept a row whose last titled
cell is empty, but `250,000.00,,` under `amount,creditor_name,note` is such a row.

**Bound.** If every row has a name such as `Examplov,Ivan`, without a space and before an empty last column, the file equals a valid one with trailing separators.

**Cost.** One more pass over the first 256 KiB. **Test.** `payments_csv::unquoted_separator_before_an_empty_last_column_is_an_error`.
