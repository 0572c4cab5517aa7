# `lookup --ids` misread its list

**Found by** a model tester of the clients. The id `-Nx4fQ`, which `submit --output csv` prints with a leading apostrophe, was `unknown` although it had failed the sanctions rule. A list in UTF-16 was refused.

**Cause.** The command read the lines itself, without the decoding of the other readers.

**Fix.** `read_payment_ids` uses that decoding.

**Test.** `lookup_reads_the_ids_that_submit_prints_in_any_encoding`, seen to fail without the fix.

**Cost.** An id that really starts with an apostrophe and `=`, `+`, `-` or `@` needs a second apostrophe, as in a payments file.

**Not changed.** For a row that `submit` had rejected as a conflict, `lookup` prints the state of the other payment with that id. It is a lookup by id, like its endpoint, and the manual now says so.
Only a submission or an advice compares content; the first could queue a payment, and the second can show a position to a ledger node.
