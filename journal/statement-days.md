# The business day of a camt.053

## Problem

Release 0.3.0 inferred a statement's days from the hours of its period, the dates of its balances and its value
dates (582 lines, see [statement-periods.md](statement-periods.md)). Some files of different days have equal dates: a
bank at UTC-5 and one at UTC+13 whose day ends at 18:00 both write 05:00Z to 05:00Z. A wrong row replaces the true
statement of its day. The public sample of a US bank, whose entries are of 2023-10-01, was read as 2023-09-30.

## Options

| option | result |
| --- | --- |
| More cases | Cannot work for files with equal dates. |
| Always require `--date` | Refuses every ordinary statement, and breaks each member's daily job. |
| `--day-end 18:00+09:00` | Dates only the values that have a time, and leaves open which day a Friday evening begins. |
| Take the day if all dates agree, and otherwise require `--date` | Chosen. |

Pages are joined before their days are decided, so no page has a rule of its own. `--date FIRST..LAST` serves files
of several days. The file only checks a stated day against the range that its dates allow.

## Evidence

`generated_statements.rs` writes statements for banks of 24 zones, 7 day boundaries, 6 ways to date balances and 4
ways to date entries, with and without periods and pages. With 100,000 cases for each property, every file of daily
statements got its days or was refused, and got them with `--date`. A statement of several days got no wrong row,
except as the last point below says.

The generator refuted three of my guesses:

- "No day lasts past noon of the next date" is false in UTC, where a day in America can end at 16:00.
- A closing time late in the day shows nothing if the opening balance has a time on an earlier date.
- Without a period, two days whose first ends after midnight look like one ordinary day with an early entry. Refusing
  those would refuse ordinary files, so `statement submit` checks them against the member's totals, as it does a
  statement with incomplete entries. `validate` has no totals, and prints one row.

A false date without a time that nothing in the file contradicts is still believed.

No timer or stored state came or went.
