# An advice was accepted twice after the replica count went 3, 1, 3 (F6)

**Found by** a model tester of the gateway, at 1e45bee.

**Symptom.** Two processes returned with their old, cleanly closed logs, and as a majority accepted what the sole process had accepted
meanwhile. `restore-advices` refused to run on them.

**Cause.** A log counted as incomplete only if it was new, or if its own process had had a higher count.

**Fix.** The log records every start of any process that it has been compared with. An unrecorded start that excluded this process, or had more
processes, makes it incomplete. That also covers a process that was down throughout 3, 7, 3. `restore-advices` no longer needs a reported loss.

- Ordering the starts by their first positions alone does not work: without payments in between, all are equal.
- My first version recorded only the nonce, and so missed a plain removal, whose starts were already recorded. An existing test caught it.
  The record now has the count at the comparison.

**Test.** `process_that_has_missed_another_majority_refuses_earlier_positions_until_it_is_restored` fails with the comparison disabled.
The script exits with 0. An existing test asserted that a restoration without a loss fails; it now asserts that an early one hides no loss.

**Cost.** One row for each start.

**Paused processes.** A model tester noted that the comparison ran only at a start. The simulator confirmed it: two processes that were paused through their removal accepted the
sole process's advice again. A running process now stops granting when the ledger shows such a start. `processes_that_were_paused_during_their_removal_grant_nothing` failed with that
disabled. Until it has read that block it cannot know, so the documented step of stopping removed processes is still needed.
