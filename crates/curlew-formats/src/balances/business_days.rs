//! Decides the business days of camt.053 statements.
//!
//! A row for a wrong day replaces the member's true statement. Banks begin their day at any hour, write
//! times in any zone, and date balances by several conventions, so two files with equal dates can be of
//! different days. A statement whose dates disagree therefore gets its days from the user, and the file only
//! checks them. `docs/reference/input-files.md` states the rule.

use std::collections::BTreeMap;

use curlew_rules::SettlementDate;

use super::dates::{
    DAY_SECONDS, DateRange, HOUR_SECONDS, MAX_DAY_COUNT, MAX_DAY_SECONDS, NOON_SECONDS, Period,
    WrittenDate, add_days, find_adjacent_weekday, is_weekday,
};
use super::entries::EntryDate;
use super::statement::Statement;
use super::{BalanceRow, IdleDays, build_missing_page_error};
use crate::InputError;

/// Why the days of a statement are not certain, or are not the stated ones.
type Reason = &'static str;

/// Adds the rows of the `statements` of one account. `stated_days` are those of the whole file.
pub(super) fn assign_days(
    statements: &[Statement],
    stated_days: Option<DateRange>,
    warnings: &mut Vec<String>,
    mut add_row: impl FnMut(BalanceRow) -> Result<(), InputError>,
) -> Result<(), InputError> {
    if let (Some(days), [first, .., last]) = (stated_days.filter(|it| it.is_one_day()), statements)
        && let (Some(start), end) = (first.get_start(), last.get_end())
        && start.seconds.and(end.seconds).is_some()
        && (Period { start, end }).get_weekday_seconds() > MAX_DAY_SECONDS
    {
        let cause = format!(
            "--date {days} contradicts the statements of the account, since they cover several \
             days, which need --date FIRST..LAST"
        );
        return Err(InputError::new(cause).with_line(last.pages[0].line).with_field("Stmt"));
    }
    let shares = divide_days(stated_days, statements.len());
    for (index, statement) in statements.iter().enumerate() {
        let contains = |days: DateRange| {
            stated_days.is_none_or(|it| it.contains(days.first) && it.contains(days.last))
        };
        let describe_contradiction = |days: DateRange, reason: Reason| {
            let candidates = statement.describe_candidates();
            format!("--date {days} contradicts the statement, since {reason}; {candidates}")
        };
        let new_rows = match (statement.find_certain_days(), shares.get(index)) {
            // A statement without a period does not show whether its opening balance starts or ends a day.
            (Ok(_), Some(&days))
                if statement.find_ambiguous_date().is_some() && !days.is_one_day() =>
            {
                statement
                    .build_stated_rows(days)
                    .map_err(|reason| describe_contradiction(days, reason))
            }
            (Ok(days), _) if contains(days) => statement.build_certain_rows(days),
            (Ok(days), _) if days.is_one_day() => {
                Err(format!("--date contradicts the statement, whose day is {days}"))
            }
            (_, Some(&days)) => statement
                .build_stated_rows(days)
                .map_err(|reason| describe_contradiction(days, reason)),
            (_, None) if stated_days.is_some() => Err(format!(
                "the account has {} statements, expected one for each day or each weekday of --date",
                statements.len()
            )),
            (result, None) => Err(format!(
                "the statement's day is not certain, since {}; {}. Give its business day with --date \
                 DATE, or the days of the file with --date FIRST..LAST",
                result.err().unwrap_or_default(),
                statement.describe_candidates()
            )),
        };
        let line = statement.pages[0].line;
        let new_rows = new_rows.map_err(|cause| match statement.get_page_breaks() {
            [false, false] => InputError::new(cause).with_line(line).with_field("Stmt"),
            _ => build_missing_page_error(line),
        })?;
        if new_rows.iter().any(|row| row.idle_days.is_some_and(|it| it.is_within_period)) {
            warnings.push(format!(
                "line {line}: the statement covers several days; the balances of each day are \
                 computed from the booked entries"
            ));
        }
        new_rows.into_iter().try_for_each(&mut add_row)?;
    }
    Ok(())
}

/// Returns the part of `days` that each of an account's statements has, or nothing if that is unknown.
fn divide_days(days: Option<DateRange>, statement_count: usize) -> Vec<DateRange> {
    let Some(days) = days else { return Vec::new() };
    if days.is_one_day() || statement_count == 1 {
        return vec![days; statement_count];
    }
    let has_weekends = days.count_days() == statement_count as i64;
    let dates = days.iter_dates().filter(|&date| has_weekends || is_weekday(date));
    let shares = Vec::from_iter(dates.map(DateRange::from_date));
    if shares.len() == statement_count { shares } else { Vec::new() }
}

impl Statement {
    /// Returns the start of the period, or else the date of the opening balance.
    fn get_start(&self) -> Option<WrittenDate> {
        self.period.map(|period| period.start).or(self.opening.map(WrittenDate::to_start))
    }

    fn get_end(&self) -> WrittenDate {
        self.period.map_or(self.closing, |period| period.end)
    }

    /// Returns the first day that the opening balance allows, if it has no time.
    fn get_opening_day(&self) -> Option<SettlementDate> {
        let date = self.opening.filter(|opening| opening.seconds.is_none())?.date;
        // Some banks give `PRCD` the date of the statement that it opens.
        Some(add_days(date, i64::from(self.is_previous_closing && date < self.closing.date)))
    }

    /// Whether the closing balance names its business day, and not an instant. `T00:00:00` is no time if
    /// the statement has more of that date.
    fn has_closing_day(&self) -> bool {
        let date = self.closing.date;
        let is_date_covered = self.opening.is_some_and(|opening| opening.date == date)
            || self.entries.iter_bookings().any(|booking| booking.date == date);
        self.closing.seconds.is_none() || (self.closing.is_midnight() && is_date_covered)
    }

    /// Whether the statement runs past noon of its closing date, unlike the night before a business day
    /// or the end of one in another time zone. Noon in UTC may be any local time.
    fn spans_noon(&self) -> bool {
        let date = self.closing.date;
        let starts_before_noon = |start: WrittenDate| match (start.seconds, start.offset_seconds) {
            _ if start.date != date => start.date < date && start.is_midnight(),
            (None, _) => self.period.is_some() || !self.is_previous_closing,
            (Some(seconds), Some(0)) => seconds == 0,
            (Some(seconds), _) => seconds < NOON_SECONDS,
        };
        self.get_start().is_some_and(starts_before_noon)
            && self.get_end().get_earliest_day() == date
    }

    /// Returns the days of the statement if its own dates leave no doubt about them.
    fn find_certain_days(&self) -> Result<DateRange, Reason> {
        let date = self.closing.date;
        let day = DateRange::from_date(date);
        if !self.has_closing_day() && !self.spans_noon() {
            return Err("its closing balance has a time that may belong to another business day");
        }
        let booking_dates = match self.period {
            Some(period) if period.get_dates() == day => day,
            Some(period) if self.has_calendar_days(period) => return Ok(period.get_dates()),
            Some(period) if self.has_one_business_day(period) => period.get_dates(),
            Some(_) => return Err("its period is not within the date of its closing balance"),
            None if self.opens_on_closing_date() || self.has_entries_of_one_day() => day,
            None => return Err("its balances have two dates, and its entries do not show one day"),
        };
        match self.entries.iter_bookings().all(|booking| booking_dates.contains(booking.date)) {
            true => Ok(day),
            false => Err("an entry is booked on another date than its closing balance"),
        }
    }

    /// Whether `period`, which crosses midnight, is the business day of the closing balance. Some banks date
    /// their balances by an end of the period, so it must also contain the middle of that date.
    fn has_one_business_day(&self, period: Period) -> bool {
        let date = self.closing.date;
        let Some(opening) = self.opening.filter(|it| it.is_midnight() && self.has_closing_day())
        else {
            return false;
        };
        let has_dates = match period.end.date == date {
            true => {
                period.end.get_earliest_day() == date
                    && (opening.date == date || self.opens_on_previous_weekday())
                    // An earlier `OPBD` may start a business day of its own.
                    && (opening.date == date || self.is_previous_closing || self.entries.has_only_dates(|it| it == date))
            }
            false => {
                let start = period.start;
                (start.date, opening.date) == (date, date)
                    && !self.is_previous_closing
                    && start.seconds < Some(NOON_SECONDS)
                    && period.end.get_earliest_day() == date
            }
        };
        // The business day of a Monday may begin on Friday.
        let spans_idle_weekend = period.get_weekday_seconds() <= MAX_DAY_SECONDS
            && self.has_all_entries()
            && self.entries.has_only_dates(|other| other == date);
        has_dates && (period.get_duration_seconds() <= MAX_DAY_SECONDS || spans_idle_weekend)
    }

    /// Whether `period` consists of calendar days up to the closing date, whose balances the entries give.
    fn has_calendar_days(&self, period: Period) -> bool {
        let days = period.get_dates();
        period.start.is_midnight()
            && period.end.get_earliest_day() == self.closing.date
            && days.last == self.closing.date
            && (2..=MAX_DAY_COUNT.into()).contains(&days.count_days())
            && !(self.is_previous_closing && self.opening.is_some_and(|it| it.date == days.first))
            && self.has_all_entries()
            && self.entries.has_only_dates(|date| days.contains(date))
    }

    /// Whether the opening balance is that of the start of the closing date.
    fn opens_on_closing_date(&self) -> bool {
        self.get_start().is_none_or(|start| start.date == self.closing.date)
            || (self.is_previous_closing && self.opens_on_previous_weekday())
    }

    /// Whether the entries show that only the closing date has moved an earlier opening balance.
    fn has_entries_of_one_day(&self) -> bool {
        let date = self.closing.date;
        self.get_start().is_some_and(|start| start.date < date)
            && self.entries.has_only_dates(|other| other == date)
            && (self.has_all_entries()
                || (!self.entries.is_empty() && self.opens_on_previous_weekday()))
    }

    fn opens_on_previous_weekday(&self) -> bool {
        let date = self.closing.date;
        self.opening.is_some_and(|it| (find_adjacent_weekday(date, -1)..date).contains(&it.date))
    }

    /// Returns the weekday before a statement without a period if its entries do not rule that day out: they
    /// are incomplete, or booked at an hour at which that day may still run.
    fn find_ambiguous_date(&self) -> Option<SettlementDate> {
        let date = self.closing.date;
        let has_early_entry = self.entries.iter_bookings().any(|it| it.earliest_day < Some(date));
        let is_ambiguous = self.period.is_none()
            && !self.opens_on_closing_date()
            && (has_early_entry || !self.has_all_entries());
        let opening = self.opening.filter(|_| is_ambiguous)?;
        Some(opening.date.max(find_adjacent_weekday(date, -1)))
    }

    /// Returns the dates among which the last business day of the statement is.
    fn find_candidates(&self) -> DateRange {
        let (date, end) = (self.closing.date, self.get_end());
        let start_date = self.get_start().map_or(date, |start| start.date);
        let (first, last) = match (self.has_closing_day(), self.spans_noon()) {
            (true, _) if self.period.is_none() => (start_date.min(date), date),
            (true, _) => (start_date.min(date), date.max(end.get_earliest_day())),
            (false, true) => (start_date.min(date), date.max(end.date)),
            _ if start_date < end.get_earliest_day() => (start_date, date.max(end.date)),
            // A night belongs to the next business day, and a morning in UTC may belong to the previous one.
            (false, false) => (
                start_date.min(end.get_earliest_day()),
                date.max(end.date).max(find_adjacent_weekday(start_date, 1)),
            ),
        };
        let bookings = self.entries.iter_bookings().filter_map(|booking| booking.earliest_day);
        let lower_bounds = bookings
            .chain(self.get_opening_day().filter(|&it| it != end.date || it == start_date))
            .chain(end.seconds.map(|_| end.get_earliest_day()));
        DateRange { first: lower_bounds.filter(|&it| it <= last).fold(first, Ord::max), last }
    }

    fn describe_candidates(&self) -> String {
        let DateRange { first, last } = self.find_candidates();
        let candidates = match last.0 - first.0 {
            0 => first.to_string(),
            1 => format!("{first} or {last}"),
            _ => format!("any from {first} to {last}"),
        };
        let opening_day = self.get_opening_day().filter(|_| self.period.is_none());
        match opening_day.or(self.get_start().map(|it| it.date)).filter(|&start| start < first) {
            Some(start) => format!("it starts on {start}, and its last day may be {candidates}"),
            None => format!("its day may be {candidates}"),
        }
    }

    fn build_certain_rows(&self, days: DateRange) -> Result<Vec<BalanceRow>, String> {
        if !days.is_one_day() {
            return self.build_daily_rows(days, |entry| Some(entry.date)).map_err(str::to_owned);
        }
        // The balance is unchanged between an earlier opening balance and the entries.
        let is_unchanged =
            self.has_all_entries() && self.entries.has_only_dates(|date| date == days.last);
        let earliest_date = add_days(days.last, -i64::from(MAX_DAY_COUNT));
        let starts = self.opening.into_iter().chain(self.period.map(|it| it.start));
        let idle_days = starts.min().filter(|_| is_unchanged).map(|start| IdleDays {
            first_date: add_days(start.date, 1).max(earliest_date),
            is_within_period: false,
        });
        let ambiguous_date = self.find_ambiguous_date();
        let rows = self.pages.iter().cloned();
        Ok(rows
            .map(|row| BalanceRow { date: days.last, idle_days, ambiguous_date, ..row })
            .collect())
    }

    /// Returns the rows of the `days` that the user has stated, unless the statement contradicts them.
    fn build_stated_rows(&self, days: DateRange) -> Result<Vec<BalanceRow>, Reason> {
        if !self.find_candidates().contains(days.last) {
            return Err("it ends on another day");
        }
        if !days.is_one_day() {
            self.check_first_day(days)?;
            return self.build_daily_rows(days, |entry| self.find_entry_day(entry, days));
        }
        let has_earlier_day = match self.period {
            Some(period) => {
                period.get_weekday_seconds() > MAX_DAY_SECONDS
                    && !(self.has_all_entries()
                        && self.entries.has_only_dates(|it| it == days.last))
            }
            // A business day may begin on the previous weekday, and a back-dated entry precedes the start.
            None => self.entries.iter_bookings().any(|booking| {
                booking.date < find_adjacent_weekday(days.last, -1)
                    && self.get_start().is_some_and(|start| start.date <= booking.date)
            }),
        };
        match has_earlier_day {
            true => Err("it covers several days, which need --date FIRST..LAST"),
            false => Ok(self
                .pages
                .iter()
                .map(|row| BalanceRow { date: days.last, ..row.clone() })
                .collect()),
        }
    }

    fn check_first_day(&self, days: DateRange) -> Result<(), Reason> {
        let is_possible = match self.period {
            Some(period) => {
                let start_date = period.start.date;
                (start_date..=find_adjacent_weekday(start_date, 1)).contains(&days.first)
                    && days.count_days() <= count_cycles(period)
            }
            None => {
                let bookings = self.entries.iter_bookings().map(|booking| booking.date);
                let opening = self.get_opening_day().or(self.opening.map(|opening| opening.date));
                bookings.chain(opening).any(|date| date <= days.first)
            }
        };
        is_possible.then_some(()).ok_or("it starts on another day")
    }

    /// Returns the business day of `entry` in a statement of the stated `days`, if that is certain.
    fn find_entry_day(&self, entry: EntryDate, days: DateRange) -> Option<SettlementDate> {
        let Some(period) = self.period.filter(|period| !period.start.is_midnight()) else {
            // Without a period, the hour at which a day ends is unknown.
            let is_certain =
                self.period.is_some() || !(entry.has_time || entry.has_later_value_date);
            return is_certain.then_some(entry.date);
        };
        let Some(cycle_date) = entry.cycle_date else {
            // A later value date may mark a booking in the evening that begins the next business day.
            return (!entry.has_later_value_date).then_some(entry.date);
        };
        let day = add_days(days.first, i64::from(cycle_date.0) - i64::from(period.start.date.0));
        let has_clock_change = (period.get_duration_seconds() + 60) % DAY_SECONDS > 120;
        // The hours of a weekend may be days of their own, or the beginning of Monday.
        let is_certain = count_cycles(period) == days.count_days()
            && is_weekday(day)
            && !(has_clock_change && entry.is_near_cycle_end);
        is_certain.then_some(day)
    }

    /// Returns a row for each of `days` that has entries, and for the last.
    fn build_daily_rows(
        &self,
        days: DateRange,
        find_day: impl Fn(EntryDate) -> Option<SettlementDate>,
    ) -> Result<Vec<BalanceRow>, Reason> {
        const REASON: Reason = "its booked entries do not give the balances of each of those days, \
            which then need a CSV file or a statement each";
        let mut amounts_by_day = BTreeMap::from([(days.last, 0)]);
        for (entry, amount) in self.entries.iter_amounts() {
            let day = entry.and_then(&find_day).filter(|&day| days.contains(day));
            *amounts_by_day.entry(day.ok_or(REASON)?).or_default() += amount;
        }
        if !self.has_all_entries() {
            return Err(REASON);
        }
        let mut next_date = days.first;
        let (mut balance, is_intermediate) = (self.balances[0], self.get_page_breaks());
        let rows = amounts_by_day.into_iter().map(|(date, amount)| {
            let balances = [balance, balance + amount];
            balance += amount;
            let first_date = std::mem::replace(&mut next_date, add_days(date, 1));
            let idle_days = Some(IdleDays { first_date, is_within_period: true });
            BalanceRow { date, balances, is_intermediate, idle_days, ..self.pages[0].clone() }
        });
        Ok(rows.collect())
    }
}

/// Returns the number of 24-hour cycles that `period` begins. Daylight saving time may add an hour.
fn count_cycles(period: Period) -> i64 {
    (period.get_duration_seconds() - HOUR_SECONDS - 1).div_euclid(DAY_SECONDS) + 1
}
