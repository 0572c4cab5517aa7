# Monday's camt.053 replaced Friday's statement

**Found by** a model tester of the clients, with `weekend_statement_replaces_friday.py`.

**How it showed.** A statement from Friday 18:00 to Monday 18:00 had an entry booked on Friday. It filed a correction of Friday, and both days failed.

**Cause.** Only a period of at most 25 hours applied the rule that an evening belongs to the next business day. A longer one got a row for each booking date.

**Fix.** No period that starts at 11:00 or later gives a row for its first date. From an evening, entries count for a value date on the next business day, or for the period's only business day. Any other entry of the first date is an error, because the later evenings cannot be separated either.

**Test.** `entry_of_the_first_evening_gives_no_row_for_that_date` failed without the fix.

**Cost.** A statement of several days that starts in an afternoon, with an entry of that date, is refused.
