# A camt.053 replaced the statement of the next day

**Found by** a model tester of the clients.

**How it showed.** A statement from Tuesday 00:00 to Wednesday 00:00 also filed unchanged balances for Wednesday, whose conservation then failed. A week that ended at `24:00:00` was read as one day.

**Cause.** The date of the closing balance always got a row. The parser of times rejects hour 24, and the period was then ignored.

**Fix.** `find_last_date` takes the previous date if the period has ended by then, and the last entry or the time of the balance confirms it. `find_time` reads hour 24.

**Tests.** `closing_balance_after_the_end_of_the_period_adds_no_day` and `period_may_end_at_hour_24` failed without the fix.

**Cost.** If a bank stamps both the last day of a period and its balance with 00:00, or writes that day as 00:00 after a day with entries, a last day without entries gets no row.

**Regression.** A model tester of this fix found that it also moved the statement of a night cycle, from 19:30 to 23:59:59, to the day before its balances. An evening's period with entries
of the next value date now keeps that date. `statement_of_a_night_cycle_keeps_the_date_of_its_balances` failed before.
