# A future date that an earlier release closed cut off the day before it

**Found by** a model tester of the operator's tools, with `repro_day_before_closed_date.py`. It is a regression of [the order of closes](close-before-earlier-date.md).

**Symptom.** After 0.1.0 had closed a future date, such as a holiday, the upgraded network refused every payment of the day before it. If 0.2.0 had closed tomorrow,
the upgrade cut off today. `member add` gave a first date after the closed one, a year ahead in the tester's run.

**Cause.** Every closed date up to tomorrow cut off all earlier ones, and a new member started after the latest date with any phase.

**Fix** (`maintenance/day/close_order.rs`). With their first attested time, the revised rules record the *premature closes*: the closed or closing dates after the first unclosed one from today on.
They cut off nothing; the close of the next date does. Their statements can lack the payments of earlier dates, so a comparison with one is left out and marked `unverified`.
A new member starts after the cut-off date and after the dates in progress. A date that 0.2.0 only cut off never affected the earlier ones.

| rejected option | reason |
| --- | --- |
| Count the date once it has begun. | It cuts off the day before at midnight, also with `--day-cut-off 30h`. |
| Let a pending premature close wait for the earlier dates. | It could wait for years, and no new member could start before it. |
| Delete the date's closing balances. | An account without any closing then no longer knows of a second premature close, and is compared across it. |

**Tests.** In `checkpoint::close_order` of the `jobs` tests, the three named `..._closed_in_advance...` and `pending_close_of_a_future_date_...`. All four failed without the fix.
The script exits with 0, and the new member of the tester's case `future_date` pays on the first open date.

**Cost.** One field in the snapshot. A false opening balance next to a premature close with a statement passes, with the mark. The ledger does not know when a date was closed,
so an upgrade on or after that date cuts off the earlier ones, which are then all in the past. A member that is added while a premature close is still in its statement window starts after that date.

**Regression.** A model tester of this fix showed that a false opening balance after such a date passed, marked, although no earlier date had gained a payment. The closing balance
is now forgotten only when an earlier date closes for that account. `balance_of_a_date_closed_in_advance_is_compared_if_the_earlier_dates_stay_empty` failed before.
