# `lookup --ids` misread its list

**Found by** a model tester of the clients. The id `-Nx4fQ`, which `submit --output csv` prints with a leading apostrophe, was `unknown` although it had failed the sanctions rule. A list in UTF-16 was refused.

**Cause.** The command read the lines itself, without the decoding of the other readers.

**Fix.** `read_payment_ids` uses that decoding. A model tester of that first fix found quoted ids, CR line ends and UTF-16 without a byte order mark still `unknown`; the first two are now read, and the last is an error.

**Tests.** The two `lookup_reads_*` tests, seen to fail without the fix.

**Cost.** An id that really starts with an apostrophe and `=`, `+`, `-` or `@` needs a second apostrophe, and one that is enclosed in quotes needs quoting, as in a payments file.

**Not changed.** For a row that `submit` had rejected as a conflict, `lookup` prints the state of the other payment with that id. It is a lookup by id, like its endpoint, and the manual now says so.
Only a submission or an advice compares content; the first could queue a payment, and the second can show a position to a ledger node.
