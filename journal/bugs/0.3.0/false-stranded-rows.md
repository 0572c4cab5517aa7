# Liars' claims counted as stranded payments

**Found by** reading, by the author of an earlier fix of `stranded_count`.

**Cause.** After losses in 2 or 3 firms, a position with one or two claims is credible as a stranded row. Liars could claim healthy or refused positions, and the campaign then reported lost payments.

**Fix.** Under the revised rules, such a range is examined again with a census. A position does not count if it has no row, or if 4 firms hold it and do not claim it.

**Test.** `false_claims_are_no_stranded_rows_after_losses_in_several_firms`.

**Cost.** A range with such positions takes up to 4 further jobs.
