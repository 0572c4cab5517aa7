# A repeated row without references was a conflict

**Found by** a model tester of the clients.

**How it showed.** `submit` refused a file with two equal rows of which only one had `message_references`. A gateway takes them as one payment.

**Cause.** The check of a file hashed that field with the content.

**Fix.** It has its own hash, which is compared only between rows that have one.

**Test.** `row_without_references_repeats_one_with_them` failed without the fix.

**Cost.** The check holds 40 bytes for each row instead of 32.

**Regression.** A model tester of this fix saw that `submit` dropped the references of a second row. That row is now the one submitted. `copy_with_references_is_the_one_submitted` failed before.
