//! Finds the business days that a camt.053 statement covers.
//!
//! The daily rules need the balances of one day. Banks date an opening balance with its own day or
//! with the previous statement's, and a business day may start on the previous evening, so the dates
//! of the balances alone do not give the period. The booked entries do.

use std::collections::BTreeMap;

use curlew_rules::{Currency, MAX_BALANCE, SettlementDate};
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, Weekday};

use super::BalanceRow;
use super::camt053::parse_signed_amount;
use crate::InputError;
use crate::iso20022::parse_date_element;
use crate::xml::Element;

/// The most distinct booking dates in one statement.
const MAX_DATE_COUNT: usize = 366;

/// The length of the day on which daylight saving time ends.
const MAX_DAY_DURATION: SignedDuration = SignedDuration::from_hours(25);

/// The sums of a statement's booked entries.
#[derive(Default)]
pub(super) struct EntrySums {
    /// `None` collects the entries without a date.
    amounts_by_date: BTreeMap<Option<SettlementDate>, i128>,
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
        let sum = self.amounts_by_date.entry(find_business_date(entry, closing_date)).or_default();
        match parse_signed_amount(entry) {
            Ok((amount, currency))
                if *self.currency.get_or_insert(currency) == currency
                    && sum.abs() <= MAX_BALANCE =>
            {
                *sum += amount
            }
            _ => self.has_unknown_amount = true,
        }
        if self.amounts_by_date.len() > MAX_DATE_COUNT {
            let cause = format!("the statement's period has more than {MAX_DATE_COUNT} days");
            return Err(entry.build_error("BookgDt", cause));
        }
        Ok(())
    }

    /// Whether the entries lead from the opening to the closing balance of `row`. `None` if there is
    /// no entry, or their sum is unknown.
    pub(super) fn reconcile_balances(&self, row: &BalanceRow) -> Option<bool> {
        let net_amount: i128 = self.amounts_by_date.values().sum();
        (!self.has_unknown_amount && self.currency == Some(row.currency))
            .then(|| row.balances[0] + net_amount == row.balances[1])
    }
}

/// Returns the booking date. A booking time may be in the night cycle of the next business day, which
/// an entry's value date shows unless it is after `closing_date`.
fn find_business_date(
    entry: &Element,
    closing_date: Option<SettlementDate>,
) -> Option<SettlementDate> {
    find_date(entry, &["BookgDt/Dt"]).or_else(|| {
        let value_date = find_date(entry, &["ValDt/Dt", "ValDt/DtTm"]);
        let value_date = value_date.filter(|&date| Some(date) <= closing_date);
        let Some(date) = find_date(entry, &["BookgDt/DtTm"]) else { return value_date };
        Some(
            value_date
                .filter(|&next| next > date && !has_weekday_between(date, next))
                .unwrap_or(date),
        )
    })
}

fn find_date(parent: &Element, paths: &[&str]) -> Option<SettlementDate> {
    paths.iter().find_map(|path| parse_date_element(parent.find(path)?).ok())
}

/// The `FrToDt` of a statement.
struct Period {
    first_date: SettlementDate,
    is_one_day: bool,
}

impl Period {
    /// Ignores a period that does not contain `closing_date`.
    fn from_statement(statement: &Element, closing_date: SettlementDate) -> Option<Self> {
        let [start, end] = ["FrToDt/FrDtTm", "FrToDt/ToDtTm"].map(|path| {
            let local_time = statement.get_text(path).trim_end_matches('Z').parse::<DateTime>();
            find_date(statement, &[path]).zip(local_time.ok())
        });
        let ((first_date, start), (last_date, end)) = (start?, end?);
        // A period from 00:00 has all of its first date, whatever time its end states.
        let has_earlier_day = first_date < closing_date && start == start.start_of_day();
        let is_one_day = end.duration_since(start) <= MAX_DAY_DURATION && !has_earlier_day;
        (first_date..=last_date).contains(&closing_date).then_some(Self { first_date, is_one_day })
    }
}

/// Returns one row for each day of `statement`, whose balances and closing date are in `row`.
pub(super) fn split_into_days(
    statement: &Element,
    opening: &Element,
    entries: &EntrySums,
    row: BalanceRow,
    warnings: &mut Vec<String>,
) -> Result<Vec<BalanceRow>, InputError> {
    let BalanceRow { line, date: closing_date, .. } = row;
    let period = Period::from_statement(statement, closing_date);
    let opening_date = find_date(opening, &["Dt/Dt", "Dt/DtTm"]);
    let period_start = period.as_ref().map(|period| period.first_date);
    let first_date = opening_date.into_iter().chain(period_start).fold(closing_date, Ord::min);
    let entry_dates = || entries.amounts_by_date.keys().flatten().copied();
    let is_itemized = entries.reconcile_balances(&row) == Some(true)
        && !entries.amounts_by_date.contains_key(&None);
    let has_other_dates = entry_dates().any(|date| date != closing_date);
    let is_unchanged = entries.amounts_by_date.is_empty() && row.balances[0] == row.balances[1];

    let is_one_day = match period {
        Some(Period { is_one_day: true, first_date: period_start }) => {
            !entry_dates().any(|date| (first_date..period_start).contains(&date))
        }
        _ if has_other_dates => false,
        _ if is_itemized || is_unchanged || first_date == closing_date => true,
        Some(_) => false,
        None if has_weekday_between(first_date, closing_date) => false,
        None => {
            if opening.get_text("Tp/CdOrPrtry/Cd") == "OPBD" {
                warnings.push(format!(
                    "line {line}: the statement has no period (FrToDt); its opening balance of \
                     {first_date} is taken as the balance at the start of {closing_date}"
                ));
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
    let mut dates = (start.0..end.0).skip(1).map(|day| SettlementDate(day).to_string().parse());
    let is_weekend = |date: Date| matches!(date.weekday(), Weekday::Saturday | Weekday::Sunday);
    !dates.all(|date| date.is_ok_and(is_weekend))
}
