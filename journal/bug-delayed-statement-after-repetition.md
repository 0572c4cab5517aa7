# A delayed statement replaced balances that were repeated after it

**Found by** a model tester of the fixes, with `delayed_statement.py`.

**Symptom.** A was accepted, a wrong B with `as_of` was delayed, and the member submitted A again. B then became revision 1, and the day failed.

**Cause.** A repetition records nothing on the ledger, so nothing ordered it after B.

**Fix.** The gateway keeps the greatest `as_of` of a repetition, and refuses other balances with a lower one. After a restart or a takeover it assumes a repetition
at the position of its claim. A new revision for each repetition was rejected, because repeated balances must keep their revision.

**Test.** `delayed_statement_does_not_replace_balances_that_were_repeated_after_it`. The script exits with 0.
Each new test failed with its fix disabled.

**Cost.** A correction whose `as_of` precedes a restart gets `statement-outdated`; the Rust client retries it. If nothing was ordered between B and the repetition, both have one
`as_of`, and B has the bytes of a new correction. That stays open, like a late first copy without `as_of`.
