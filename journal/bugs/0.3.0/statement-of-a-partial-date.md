# A camt.053 filed a date that it covered only in part

**Found by** a model tester of the clients. The idle day was a lead of a model tester of [an earlier fix](statement-of-the-next-day.md).

Each case replaced the true statement of an adjacent day, whose `daily_conservation` then failed.

| statement | cause |
| --- | --- |
| 09:00Z to 09:00Z, from Tokyo | A start before 11:00 always counted as that date's business day. |
| 05:00Z to 04:59:59Z, from New York | The closing date moved only if the period ended by 00:00. |
| a night cycle without value dates, or with a `CLBD` at 00:00 | Only a value date showed a night cycle, and the time of the balance overruled it. |
| 08:00 to 18:00, with an entry of the next value date | Any period of under 12 hours could be a night cycle. |
| an idle day whose `CLBD` has the next date | Only an entry or a time confirmed the end of the period. |

**Fix.** `period/alignment.rs` decides once which date at either end is no business day, from the period, the dates of both balances and the entries.

**Tests.** The 6 tests after `read_dated_statement` in `statement_periods.rs` failed without the fix. The 4 cases of the tester's script pass on processes, and so do the earlier cases `evening` and `utc`, which passed before too.

**Measurement** of the first version. A generator combined 6 time zones, 7 business hours, UTC or local times, and styles of balance and entry dates, with equal weights however unusual, into 48,048 statements of one day.

| rows | before | after |
| --- | --- | --- |
| only the true day | 31,586 | 40,632 |
| an error | 1,842 | 1,834 |
| another day | 14,620 | 5,582 |

Every statement that was right stays right.

**Cost.** 174 statements that gave another day are now refused, and 92 that were refused now give another day. In 90 of those, both balances and every value date name that day.

**Open.** The rest have a `CLBD` with the next date and no time, booking times without value dates, or a day that starts in an American morning and is written in UTC. Many equal a true statement from another time zone,
as in `known_issue_statement_in_utc_without_value_dates_is_filed_for_its_business_day`. A comparison with the member's totals at submission could decide them, and was not tried.

## Regressions

A model tester of this fix found two, both in UTC+9 written as UTC. The first generator had neither statements of several days nor night cycles.

| statement | cause | test that failed before |
| --- | --- | --- |
| Several days from a Sunday's evening lost the last. | A weekend at the start counted as a sign that the period ends earlier. | `period_from_a_sunday_evening_in_utc_keeps_its_last_day` |
| A night cycle with `PRCD` moved to the previous day. | Only `OPBD` showed that this day had closed. | `night_cycle_in_utc_follows_the_previous_closing_balance` |
| A day of 21 hours also filed the previous one, as before the fix. | Only whole days were aligned. | `business_day_in_utc_may_have_under_24_hours` |

The date of a closing balance now stands unless more evidence contradicts it. Of that tester's 30,000 statements, 24,965 are right. 6 were right only before the fix, against 151 in its first version.
Each of the 6 ends at the local midnight that starts its last day, and is written in UTC. Release 0.2.0, which always took the date of `CLBD`, is right for 469 others, against 668; 282 of them are now refused.

## Second regressions

Another model tester found three cases in UTC, each with value dates. Release 0.2.0 read the first and the third correctly.

| statement | cause | now | test that failed before |
| --- | --- | --- | --- |
| 06:00Z to 06:00Z from Tokyo, with the previous day's `OPBD`, also filed that day. | Only a start from 07:00Z could follow a business day. | Right from 06:00Z, and refused before. | `business_day_from_an_afternoon_in_utc_gives_no_row_for_its_first_date` |
| 08:00Z to 07:59:59Z with timed balances and one entry after 00:00Z moved to the next day. | That entry counted for the last date in spite of its value date. | Refused, since a back-valued entry from Asia looks the same. Right with an earlier entry. | `late_entry_in_utc_does_not_move_a_statement_to_the_next_day` |
| The first of two pages filed the day before the period. | A page that ends before the period's last date was not aligned. | Right if the opening balance shows the first day. Otherwise refused from 06:00Z, if both end dates would get a row. | `first_page_has_the_first_date_only_if_the_last_page_lacks_the_last` |

On processes, the first and the third case pass. In the second, `statement submit` exits with 1 and replaces nothing.

**Failed attempts.** Refusing every undecided first page refused ordinary American statements with an idle first day. Omitting its first date lost a true idle day in 4 generated statements.

**Measurement.** The testers' two generators, with 70,000 seeds each, gave 140,000 statements of one page and 66,183 of two. Unusual styles have the same weight as usual ones.

| rows | before | after |
| --- | --- | --- |
| right | 172,289 | 172,509 |
| an error | 12,363 | 12,527 |
| wrong | 21,531 | 21,147 |

No statement that was right or refused became wrong.

**Cost.** 21 that were right are refused. 18 of them are American periods in UTC that start with an idle day and end at the midnight that starts their last day. In the other 3, the last day's only entry is back-valued.
The generators have no such period from UTC-6. It equals the statement from Tokyo, and so gets no row for its idle first day.

**Open.** A first page from before 06:00Z can still file the previous day: `known_issue_first_page_from_an_early_hour_in_utc_gives_no_row_for_its_first_date`.
Even with value dates, wrong rows remain for night cycles with timed balances, and for several days in UTC with bookings after 00:00Z.
