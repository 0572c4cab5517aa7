# A date closed before an earlier one with payments (F35)

**Found by** a model tester of the input formats, with `formats/repro_close_before_earlier_date.py`.

**Symptom.** With Saturday open, the close of Monday compared Monday's opening balances with Friday's closing balances. True
statements failed for good, a false one passed, and the failures named the receiver of Saturday's payment.

**Cause.** Only dates whose close was requested were ordered. Any other earlier date could have transactions, or gain them later.

**Fix** (`maintenance/day/close_order.rs`, under the revised rules). A requested close cuts off every earlier date. Those without
transactions close, and the close waits for the others. `day close` and `status` name them.

| option | result |
| --- | --- |
| Only wait for earlier dates that have transactions. | Rejected: a payment for an empty earlier date after the close has the same effects, and a member could add old dates without end. |
| Close the earlier dates too. | Rejected: members that have not filed would get final failures that no firm asked for. |
| Cut them off, and wait. | Chosen. The dates to wait for are fixed by the request. It uses existing events, so the gateways' calendar is unchanged. |

My first version let the scheduled cut-off skip a date that a later close had already cut off. A new test caught it. A model tester of the fix then
showed that an upgraded network still took payments for an empty date before one that 0.2.0 had closed. Closed dates now count too, except the future ones that
0.1.0 could close (`upgrade_closes_the_empty_dates_before_a_closed_one_unless_that_is_in_the_future`).

**Tests.** `checkpoint::close_order` in the `jobs` tests: all 6 orders of 3 closes, late payments and statements, the schedule, and a
close that is pending at the upgrade. All four fail without the fix, and the script exits with 0. `release_0_2` in the upgrade tests has a date that the old rule skipped.

Existing tests that closed dates out of order:
- Two test exactly that. They now begin under the rules of 0.2.0 and activate the revised ones before the last close, with the same assertions.
- Two of `owed_statements` close the earlier dates first.
- The harness forced a checkpoint by closing a date of 1970. It now closes the next empty date, for which two tests leave a gap.

**Cost.** A date that precedes a requested close takes no more payments, also on a local cluster that replays old files. A checkpoint of a
close that is already running at the upgrade ends with its old plan.
