# Two readers of a payments file shared one offset

**Found by** a model tester of the clients. After a ledger stall of 6 s, `submit` called a valid, partly accepted XML file malformed, in 4 of 4 runs with large transactions.

**Cause.** Each pass over the file cloned its descriptor and rewound it. The check for a repetition abandons its parser at the first new payment, and that parser read on for a chunk while the next pass had started.

**Fix.** Each reader has its own offset.

**Test.** `sources_of_one_file_have_independent_offsets`, seen to fail without the fix. It has no cost.
