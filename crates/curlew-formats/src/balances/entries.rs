//! The sums of a camt.053 statement's booked entries, by what their dates show.

use std::collections::BTreeMap;

use curlew_rules::{Currency, MAX_BALANCE, SettlementDate};

use super::camt053::parse_signed_amount;
use super::dates::{DAY_SECONDS, HOUR_SECONDS, MAX_DAY_COUNT, Period, WrittenDate, add_days};
use crate::InputError;
use crate::xml::Element;

/// Each date has at most this many distinct [`EntryDate`]s in ordinary statements.
const MAX_KEY_COUNT: usize = 16 * MAX_DAY_COUNT as usize;

/// When an entry is booked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryDate {
    /// The date of `BookgDt`, or else of `ValDt`.
    pub(super) date: SettlementDate,
    /// The earliest business day that `BookgDt` allows. `None` if the entry has only a value date.
    pub(super) earliest_day: Option<SettlementDate>,
    pub(super) has_time: bool,
    pub(super) has_later_value_date: bool,
    /// For a booking time in a period, the date on which its 24 hours of that period start.
    pub(super) cycle_date: Option<SettlementDate>,
    /// Whether a change of daylight saving time may move the entry to another `cycle_date`.
    pub(super) is_near_cycle_end: bool,
}

#[derive(Clone, Default)]
pub(super) struct EntrySums {
    /// `None` collects the entries without a date.
    amounts: BTreeMap<Option<EntryDate>, i128>,
    currency: Option<Currency>,
    /// The entries have several currencies, or an amount is invalid.
    has_unknown_amount: bool,
}

impl EntryDate {
    fn read(entry: &Element, period: Option<Period>) -> Option<Self> {
        let [booking, value] =
            ["BookgDt", "ValDt"].map(|name| WrittenDate::read_child(entry, name).ok().flatten());
        let booking = match booking.zip(period) {
            Some((booking, Period { start, end }))
                if ![start, end].iter().any(|it| it.offset_seconds == booking.offset_seconds) =>
            {
                // The file does not say when in its period the offset has changed.
                let local = booking.to_zone_of(start);
                Some(
                    (local.date == booking.to_zone_of(end).date || end.offset_seconds.is_none())
                        .then_some(local)?,
                )
            }
            _ => booking,
        };
        let date = booking.or(value)?.date;
        let cycle_seconds = (booking.and_then(|booking| booking.seconds).zip(period))
            .map(|(seconds, period)| seconds - period.start.seconds.unwrap_or(0));
        let inner_seconds = HOUR_SECONDS..DAY_SECONDS - HOUR_SECONDS;
        Some(Self {
            date,
            earliest_day: booking.map(WrittenDate::get_earliest_day),
            has_time: booking.is_some_and(|booking| booking.seconds.is_some()),
            has_later_value_date: value.is_some_and(|value| value.date > date),
            cycle_date: cycle_seconds.map(|it| add_days(date, it.div_euclid(DAY_SECONDS))),
            is_near_cycle_end: cycle_seconds
                .is_some_and(|it| !inner_seconds.contains(&it.rem_euclid(DAY_SECONDS))),
        })
    }
}

impl EntrySums {
    pub(super) fn add_entry(
        &mut self,
        entry: &Element,
        period: Option<Period>,
    ) -> Result<(), InputError> {
        if ![entry.get_text("Sts"), entry.get_text("Sts/Cd")].contains(&"BOOK") {
            return Ok(());
        }
        self.add_amount(EntryDate::read(entry, period), parse_signed_amount(entry).ok());
        if self.amounts.len() > MAX_KEY_COUNT {
            let cause = format!("the statement's period has more than {MAX_DAY_COUNT} days");
            return Err(entry.build_error("BookgDt", cause));
        }
        Ok(())
    }

    fn add_amount(&mut self, date: Option<EntryDate>, amount: Option<(i128, Currency)>) {
        let sum = self.amounts.entry(date).or_default();
        match amount {
            Some((amount, currency))
                if *self.currency.get_or_insert(currency) == currency
                    && sum.abs() <= MAX_BALANCE =>
            {
                *sum += amount;
            }
            _ => self.has_unknown_amount = true,
        }
    }

    /// Adds the entries of a further page.
    pub(super) fn add_sums(&mut self, other: &Self) {
        self.has_unknown_amount |= other.has_unknown_amount;
        for (&date, &amount) in &other.amounts {
            self.add_amount(date, other.currency.map(|currency| (amount, currency)));
        }
    }

    /// Removes and returns the entries without a date, and those up to `last_date`.
    pub(super) fn take_until(&mut self, last_date: SettlementDate) -> Self {
        let is_taken =
            |key: &Option<EntryDate>, _: &mut _| key.is_none_or(|it| it.date <= last_date);
        Self { amounts: self.amounts.extract_if(.., is_taken).collect(), ..*self }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.amounts.is_empty()
    }

    pub(super) fn iter_amounts(&self) -> impl Iterator<Item = (Option<EntryDate>, i128)> {
        self.amounts.iter().map(|(&date, &amount)| (date, amount))
    }

    /// Returns the dates of the entries that have a `BookgDt`.
    pub(super) fn iter_bookings(&self) -> impl Iterator<Item = EntryDate> {
        self.amounts.keys().flatten().filter(|it| it.earliest_day.is_some()).copied()
    }

    /// Whether every entry has a date that satisfies `predicate`.
    pub(super) fn has_only_dates(&self, predicate: impl Fn(SettlementDate) -> bool) -> bool {
        self.amounts.keys().all(|key| key.is_some_and(|it| predicate(it.date)))
    }

    /// Whether the entries lead from the first of `balances` to the second. `None` if their sum in
    /// `currency` is unknown.
    pub(super) fn reconcile_balances(
        &self,
        balances: [i128; 2],
        currency: Currency,
    ) -> Option<bool> {
        let is_known = !self.has_unknown_amount && self.currency.is_none_or(|it| it == currency);
        is_known.then(|| balances[0] + self.amounts.values().sum::<i128>() == balances[1])
    }
}
