# `submit` printed a repeated payment at its later row

**Found by** a model tester of the fixes, as a lead.

**Symptom.** If only a later copy of a row had `message_references`, the payment was sent and printed in that copy's order. Rows `a, b, c, b, a, d` gave `c, b, a, d`.

**Cause.** A regression of [the fix that submits that copy](row-without-references-conflicts.md): it skipped the first row as the duplicate.

**Fix.** `submit` reads those copies ahead, and sends each instead of its payment's first row.

**Test.** `repeated_payment_has_the_order_of_its_first_row_and_the_references_of_its_copy` failed without the fix.

**Cost.** A file with such rows is read a third time, and memory holds those copies. Other files are unaffected.
