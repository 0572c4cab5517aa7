# camt.053 statements of several days

## Problem

A statement was filed under the date of its closing balance. If it covered two days, the first day's
payments were missing from the sum, and conservation failed for good.

## Options

| option | result |
| --- | --- |
| Refuse when the two balances have different dates. | 2 of the 3 sample files with such balances date `OPBD` with the previous day. |
| Refuse when `FrToDt` has two dates. | The third sample's day runs from 20:00 to 19:59. |
| Warn. | The false verdict is still final. |
| Compute each day's balances from the booked entries, and refuse if they do not add up. | Chosen. All samples give the rows that they gave before. |

One case stays ambiguous: no `FrToDt`, no complete entries, and an `OPBD` of the previous business day.
A sample has that shape, so it is read as one day, with a warning. Holidays are
unknown, so the same shape across a holiday is refused.
