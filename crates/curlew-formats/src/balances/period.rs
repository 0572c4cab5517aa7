//! Finds the business days that a camt.053 statement covers.
//!
//! The daily rules need the balances of one day. Banks date an opening balance with its own day or
//! with the previous statement's, and a business day may start on the previous evening, so the dates
//! of the balances alone do not give the period. The booked entries do.

mod alignment;

use std::collections::BTreeMap;

use alignment::{Alignment, Boundaries};
use curlew_rules::{Currency, MAX_BALANCE, SettlementDate};
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, Weekday};

use super::camt053::parse_signed_amount;
use super::{BalanceRow, IdleDays};
use crate::InputError;
use crate::iso20022::parse_date_element;
use crate::xml::Element;

/// The most distinct booking dates in one statement.
const MAX_DATE_COUNT: usize = 366;

/// The length of the day on which daylight saving time ends.
const MAX_DAY_DURATION: SignedDuration = SignedDuration::from_hours(25);

/// A period that starts before this hour includes that date's business day. Later hours are midnight in
/// some time zone, if the statement writes UTC.
const FIRST_MIDNIGHT_HOUR: i8 = 11;

/// A period that starts at this hour or later belongs to the next date's business day.
const FIRST_EVENING_HOUR: i8 = 16;

/// The sums of a statement's booked entries.
#[derive(Clone, Default)]
pub(super) struct EntrySums {
    /// `None` collects the entries without a date.
    amounts_by_date: BTreeMap<Option<SettlementDate>, i128>,
    /// The same if a booking date without a time may be in a night cycle too.
    amounts_by_cycle_date: BTreeMap<Option<SettlementDate>, i128>,
    last_booking_date: Option<SettlementDate>,
    /// The same if a booking time may be in a time zone that is ahead of its value date's.
    last_local_date: Option<SettlementDate>,
    /// The same if a booking may also be in the night cycle of its value date.
    last_local_cycle_date: Option<SettlementDate>,
    currency: Option<Currency>,
    /// The entries have several currencies, or an amount is invalid.
    has_unknown_amount: bool,
}

impl EntrySums {
    pub(super) fn add_entry(
        &mut self,
        entry: &Element,
        closing_date: Option<SettlementDate>,
    ) -> Result<(), InputError> {
        if ![entry.get_text("Sts"), entry.get_text("Sts/Cd")].contains(&"BOOK") {
            return Ok(());
        }
        let cycle_date = find_business_date(entry, closing_date);
        let date = find_date(entry, &["BookgDt/Dt"]).or(cycle_date);
        let booking_date = find_date(entry, &["BookgDt/DtTm"]).or(date);
        self.last_booking_date = self.last_booking_date.max(booking_date);
        let local_date =
            find_date(entry, &["BookgDt/DtTm"]).zip(find_date(entry, &["ValDt/Dt"])).and_then(
                |(booked, value)| (booked.0.checked_sub(value.0) == Some(1)).then_some(value),
            );
        self.last_local_date = self.last_local_date.max(local_date.or(booking_date));
        self.last_local_cycle_date = self.last_local_cycle_date.max(local_date.or(cycle_date));
        let sum = self.amounts_by_date.entry(date).or_default();
        let cycle_sum = self.amounts_by_cycle_date.entry(cycle_date).or_default();
        match parse_signed_amount(entry) {
            Ok((amount, currency))
                if *self.currency.get_or_insert(currency) == currency
                    && sum.abs().max(cycle_sum.abs()) <= MAX_BALANCE =>
            {
                *sum += amount;
                *cycle_sum += amount;
            }
            _ => self.has_unknown_amount = true,
        }
        if self.amounts_by_date.len() > MAX_DATE_COUNT {
            let cause = format!("the statement's period has more than {MAX_DATE_COUNT} days");
            return Err(entry.build_error("BookgDt", cause));
        }
        Ok(())
    }

    /// Returns the sums with those of `source` added to those of `target`.
    fn merge_dates(&self, source: SettlementDate, target: SettlementDate) -> Self {
        let mut sums = self.clone();
        for amounts in [&mut sums.amounts_by_date, &mut sums.amounts_by_cycle_date] {
            if let Some(amount) = amounts.remove(&Some(source)) {
                *amounts.entry(Some(target)).or_default() += amount;
            }
        }
        sums
    }

    fn has_date(&self, date: SettlementDate) -> bool {
        self.amounts_by_date.contains_key(&Some(date))
    }

    fn has_cycle_date(&self, date: SettlementDate) -> bool {
        self.amounts_by_cycle_date.contains_key(&Some(date))
    }

    /// Whether there is no entry, and the balances of `row` are equal.
    fn is_idle(&self, row: &BalanceRow) -> bool {
        self.amounts_by_date.is_empty() && row.balances[0] == row.balances[1]
    }

    /// Returns the sums by business day of a `period` of several dates. It covers only the end of its
    /// first date, so a row for that date would replace the true one. `None` if the days are unknown.
    fn assign_business_days(&self, period: &Period, closing_date: SettlementDate) -> Option<Self> {
        let first_date = period.first_date;
        let is_one_weekday = !has_weekday_between(first_date, closing_date);
        let mut sums = self.clone();
        if period.start_hour >= FIRST_EVENING_HOUR && (is_one_weekday || self.has_date(first_date))
        {
            sums.amounts_by_date = self.amounts_by_cycle_date.clone();
            let mut inner_dates = (first_date.0 + 1..closing_date.0).map(SettlementDate);
            if is_one_weekday
                && !inner_dates.any(|date| sums.has_date(date))
                && let Some(amount) = sums.amounts_by_date.remove(&Some(first_date))
            {
                *sums.amounts_by_date.entry(Some(closing_date)).or_default() += amount;
            }
        }
        (!sums.has_date(first_date)).then_some(sums)
    }

    /// Whether the entries lead from the opening to the closing balance of `row`. `None` if there is
    /// no entry, or their sum is unknown.
    pub(super) fn reconcile_balances(&self, row: &BalanceRow) -> Option<bool> {
        let net_amount: i128 = self.amounts_by_date.values().sum();
        (!self.has_unknown_amount && self.currency == Some(row.currency))
            .then(|| row.balances[0] + net_amount == row.balances[1])
    }
}

/// Returns the booking date. A booking may be in the night cycle of the next business day, which
/// an entry's value date shows unless it is after `closing_date`.
fn find_business_date(
    entry: &Element,
    closing_date: Option<SettlementDate>,
) -> Option<SettlementDate> {
    let value_date = find_date(entry, &["ValDt/Dt", "ValDt/DtTm"]);
    let value_date = value_date.filter(|&date| Some(date) <= closing_date);
    let Some(date) = find_date(entry, &["BookgDt/Dt", "BookgDt/DtTm"]) else { return value_date };
    Some(value_date.filter(|&next| next > date && !has_weekday_between(date, next)).unwrap_or(date))
}

fn find_date(parent: &Element, paths: &[&str]) -> Option<SettlementDate> {
    paths.iter().find_map(|path| parse_date_element(parent.find(path)?).ok())
}

/// Returns the local time at `path`. XML Schema allows `24:00:00` for the end of a day.
fn find_time(parent: &Element, path: &str) -> Option<DateTime> {
    parent.get_text(path).trim_end_matches('Z').replace("T24:00:00", "T23:59:59").parse().ok()
}

/// Returns the start and the end of the `FrToDt` of `statement`.
fn find_period_ends(statement: &Element) -> Option<[(SettlementDate, DateTime); 2]> {
    let [start, end] = ["FrToDt/FrDtTm", "FrToDt/ToDtTm"]
        .map(|path| find_date(statement, &[path]).zip(find_time(statement, path)));
    Some([start?, end?])
}

/// The `FrToDt` of a statement.
struct Period {
    first_date: SettlementDate,
    start_hour: i8,
    is_one_day: bool,
}

impl Period {
    /// Ignores a period that does not contain `closing_date`.
    fn from_statement(
        statement: &Element,
        closing_date: SettlementDate,
        alignment: Alignment,
    ) -> Option<Self> {
        let [(first_date, start), (last_date, end)] = find_period_ends(statement)?;
        let start_hour = match alignment {
            Alignment::StartsInEvening => FIRST_EVENING_HOUR,
            _ => start.hour(),
        };
        let mut period = Self { first_date, start_hour, is_one_day: false };
        let is_afternoon_start = first_date < closing_date && start_hour < FIRST_EVENING_HOUR;
        let max_duration =
            if is_afternoon_start { SignedDuration::from_hours(24) } else { MAX_DAY_DURATION };
        period.is_one_day = end.duration_since(start) <= max_duration
            && period.get_first_business_date() >= closing_date;
        (first_date..=last_date).contains(&closing_date).then_some(period)
    }

    fn get_first_business_date(&self) -> SettlementDate {
        let is_next_date = self.start_hour >= FIRST_MIDNIGHT_HOUR;
        SettlementDate(self.first_date.0.saturating_add(is_next_date.into()))
    }
}

/// Returns one row for each day of `statement` that has entries, and for its last day. Its balances and
/// closing date are in `row`.
pub(super) fn split_into_days(
    statement: &Element,
    [opening, closing]: [&Element; 2],
    entries: &EntrySums,
    row: BalanceRow,
    warnings: &mut Vec<String>,
) -> Result<Vec<BalanceRow>, InputError> {
    let build_ambiguity_error = |date| Err(statement.build_error("Stmt", describe_ambiguity(date)));
    let alignment = Boundaries::from_statement(statement, [opening, closing], entries, &row)
        .map_or(Alignment::AsWritten, |boundaries| boundaries.find_alignment());
    let (closing_date, entries) = match alignment {
        Alignment::AsWritten | Alignment::StartsInEvening | Alignment::ExcludesEitherEnd(_) => {
            (row.date, entries.clone())
        }
        Alignment::EndsOn(date) => (date, entries.merge_dates(row.date, date)),
        Alignment::NightCycle(date) => (row.date, entries.merge_dates(date, row.date)),
        Alignment::Ambiguous(date) => return build_ambiguity_error(date),
    };
    let (line, row) = (row.line, BalanceRow { date: closing_date, ..row });
    let period = Period::from_statement(statement, closing_date, alignment);
    let entries = &match &period {
        Some(period)
            if !period.is_one_day
                && period.start_hour >= FIRST_MIDNIGHT_HOUR
                && period.first_date < closing_date =>
        {
            let Some(sums) = entries.assign_business_days(period, closing_date) else {
                return build_ambiguity_error(period.first_date);
            };
            sums
        }
        _ => entries,
    };
    let opening_date = find_date(opening, &["Dt/Dt", "Dt/DtTm"]);
    let period_start = period.as_ref().map(|period| period.first_date);
    let first_date = opening_date.into_iter().chain(period_start).fold(closing_date, Ord::min);
    let entry_dates = || entries.amounts_by_date.keys().flatten().copied();
    let is_itemized = entries.reconcile_balances(&row) == Some(true)
        && !entries.amounts_by_date.contains_key(&None);
    let has_other_dates = entry_dates().any(|date| date != closing_date);
    let is_unchanged = entries.is_idle(&row);

    // An opening balance with an earlier date may be that of the end of that day.
    let first_covered_date =
        period.as_ref().map_or(first_date.0.saturating_add(1), |it| it.get_first_business_date().0);
    let earliest_date = closing_date.0.saturating_sub(MAX_DATE_COUNT as u16);
    let idle_days = IdleDays {
        first_date: SettlementDate(first_covered_date.max(earliest_date)),
        is_within_period: period.is_some() || has_other_dates,
        conflicting_date: match alignment {
            Alignment::ExcludesEitherEnd(date) => Some(date),
            _ => None,
        },
    };
    let row = BalanceRow { idle_days: (is_itemized || is_unchanged).then_some(idle_days), ..row };

    let is_one_day = match period {
        Some(Period { is_one_day: true, first_date: period_start, start_hour }) => {
            let has_earlier_entries =
                period_start < closing_date && entry_dates().any(|date| date == period_start);
            if has_earlier_entries && start_hour < FIRST_EVENING_HOUR {
                return build_ambiguity_error(period_start);
            }
            !entry_dates().any(|date| (first_date..period_start).contains(&date))
        }
        _ if has_other_dates => false,
        _ if is_itemized || is_unchanged || first_date == closing_date => true,
        Some(_) => false,
        None if has_weekday_between(first_date, closing_date) => false,
        None => {
            if opening.get_text("Tp/CdOrPrtry/Cd") == "OPBD" {
                if entry_dates().next().is_none() {
                    return build_ambiguity_error(first_date);
                }
                warnings.push(format!(
                    "line {line}: the statement has no period (FrToDt); its opening balance of \
                     {first_date} is taken as the balance at the start of {closing_date}"
                ));
                return Ok(vec![BalanceRow { ambiguous_date: Some(first_date), ..row }]);
            }
            true
        }
    };
    if is_one_day {
        return Ok(vec![row]);
    }
    let (start, end) =
        (entry_dates().fold(first_date, Ord::min), entry_dates().fold(closing_date, Ord::max));
    let description = format!("the statement's period covers several days, {start} to {end}");
    if !is_itemized || (start, end) != (first_date, closing_date) {
        let cause = format!(
            "{description}, and its booked entries do not give the balances of each; expected one \
             statement for each day"
        );
        return Err(statement.build_error("Stmt", cause));
    }
    warnings.push(format!(
        "line {line}: {description}; the balances of each day are computed from the booked entries"
    ));
    Ok(compute_daily_rows(entries, &row))
}

pub(super) fn describe_ambiguity(date: SettlementDate) -> String {
    format!(
        "the statement's period is ambiguous: it may or may not include the business day {date}; \
         expected FrToDt from a morning or an evening, or the balances of each day as CSV"
    )
}

/// Returns a row for each date that has entries, and for the closing date.
fn compute_daily_rows(entries: &EntrySums, row: &BalanceRow) -> Vec<BalanceRow> {
    let mut amounts_by_date = entries.amounts_by_date.clone();
    if !row.is_intermediate[1] {
        amounts_by_date.entry(Some(row.date)).or_default();
    }
    let (mut balance, last_index) = (row.balances[0], amounts_by_date.len() - 1);
    let rows = amounts_by_date.into_iter().enumerate().filter_map(|(index, (date, amount))| {
        let balances = [balance, balance + amount];
        balance += amount;
        let is_intermediate =
            [row.is_intermediate[0] && index == 0, row.is_intermediate[1] && index == last_index];
        Some(BalanceRow { date: date?, balances, is_intermediate, ..row.clone() })
    });
    rows.collect()
}

fn has_weekday_between(start: SettlementDate, end: SettlementDate) -> bool {
    (start.0..end.0).skip(1).map(SettlementDate).any(is_weekday)
}

pub(super) fn is_weekday(date: SettlementDate) -> bool {
    let is_weekend = |date: Date| matches!(date.weekday(), Weekday::Saturday | Weekday::Sunday);
    !date.to_string().parse().is_ok_and(is_weekend)
}
