# Two liars corrupted honest payments while 2 other holders were down

**Found by** a model tester of lying nodes, with `repro_listing_omits_reaudit_marks.py`.

**Symptom.** After a refresh, 20 to 30 of 4,000 payments failed every re-audit as `unauthenticated`, although all 5 honest holders had intact disks.

**Cause.** Five values have one parity check, in which two errors can cancel. A move from 5 holders skipped the tag check, unless a sixth was omitted.

**Fix.** Every move from 5 holders checks the tags, if the row has valid ones. A changed row stays until a holder returns.

That made `liar_that_aborts_checks_loses_its_seat_although_honest_holders_lack_rows` fail. More rows now depend on the search for a liar whose aborts name nobody, and the fault
table learned only from failures: it gave the liar its seat back after a job without it had succeeded. After an abort, jobs now return to the receivers that last completed their checks. The test is unchanged.

**Test.** `two_liars_without_the_keys_change_no_row_while_two_other_holders_are_down` failed before. Simulator seeds 0 to 499 pass.

**Cost.** A row with 5 holders costs a tag check, which `docs/mpc.md` puts at 52 µs and 6.7 KB for a record, and needs all 7 new holders. A lying firm can therefore keep it from moving
if only 7 firms can take seats, as it could with 4 holders. One field of the ledger's state is new.
