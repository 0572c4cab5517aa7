# A withdrawal that came too late exited with 0 (P7)

Found by a model tester of the operator's tools. Four firms waited in `protocol prepare 5` to withdraw an activation, and version 5 started. Their commands exited with 0, and the
documented rollback halted the ledger.

**Cause.** `Prepare(5)` has two meanings: under version 4 it withdraws, and under version 5 it cancels an upgrade to 6. After the switch it read as "already in force".

**Fix.** No upgrade to 6 can be prepared while members may lag, so in that state `Prepare(5)` is the error `AlreadyStarted`, which says not to roll back. The ledger voids the pending
approvals in the next block, so a waiting command of release 0.4.0 fails too. The state cannot arise under version 4, so the rule needs no row in the table.

The unit test of `Versions` asserted that a late `Prepare(5)` changes nothing and succeeds. It now asserts the error, and that a late cancellation still succeeds.

**Tests.** `withdrawal_that_the_activation_overtakes_is_voided`, `withdrawal_after_the_start_of_the_version_is_refused`.
