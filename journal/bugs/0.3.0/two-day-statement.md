# A camt.053 of two days was filed as one (K5)

**Found by** a model tester of the message formats, after [the design](../../statement-periods.md) had admitted it.

**How it showed.** A true statement of two days without entries, or with a period from 08:00 to 09:00 on the next day, failed both days.

**Cause.** An `OPBD` of the previous day was taken as that day's end, and any period of 25 hours as one day.

**Fix.** A period that starts in the morning includes that day. Without a period or an entry, an earlier `OPBD` is an error.

Refusing every such statement with incomplete entries would refuse a published sample. `statement submit` instead compares it with the member's totals, and refuses it if it disagrees and the earlier date has payments.

**Tests.** `two_business_days_are_never_read_as_one` failed on release 0.2.0, and `camt053_is_filed_for_exactly_the_days_that_it_proves_and_the_member_owes` with the check disabled. Both cases of the script pass.

**Cost.** A true statement of one day that has an `OPBD` of the previous day, changed balances, no `FrToDt` and no entries is refused; it needs CSV.
