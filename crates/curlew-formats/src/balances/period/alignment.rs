//! Finds the date at either end of a statement's period that is not one of its business days.
//!
//! A row for that date would replace the member's true statement.

use curlew_rules::SettlementDate;
use jiff::SignedDuration;
use jiff::civil::{DateTime, Time};

use super::{
    BalanceRow, EntrySums, FIRST_EVENING_HOUR, FIRST_MIDNIGHT_HOUR, find_date, find_period_ends,
    find_time, has_weekday_between, is_weekday,
};
use crate::xml::Element;

/// From this hour, a UTC time is an evening in Asia or Australia as well as a midnight in America.
const FIRST_PACIFIC_HOUR: i8 = 7;

/// A night cycle ends sooner after its start.
const MAX_NIGHT_DURATION: SignedDuration = SignedDuration::from_hours(12);

/// How the dates that a statement's `FrToDt` names relate to its business days.
#[derive(Clone, Copy)]
pub(super) enum Alignment {
    /// The period needs no correction.
    AsWritten,
    /// This is the last business day, although the closing balance has a later date.
    EndsOn(SettlementDate),
    /// The period lies in the evening of this date, which starts the closing date's business day.
    NightCycle(SettlementDate),
    /// The period starts in an evening that is a morning in the time zone of the statement.
    StartsInEvening,
    /// The period may start with the business day of this date, or with the next.
    Ambiguous(SettlementDate),
}

/// The dates and times from which the [`Alignment`] of a statement follows.
pub(super) struct Boundaries<'a> {
    start: DateTime,
    end: DateTime,
    start_date: SettlementDate,
    end_date: SettlementDate,
    is_utc: bool,
    opening: &'a Element,
    closing: &'a Element,
    entries: &'a EntrySums,
    row: &'a BalanceRow,
}

impl<'a> Boundaries<'a> {
    /// Returns `None` if `statement` has no period of positive length.
    pub(super) fn from_statement(
        statement: &Element,
        [opening, closing]: [&'a Element; 2],
        entries: &'a EntrySums,
        row: &'a BalanceRow,
    ) -> Option<Self> {
        let [(start_date, start), (end_date, end)] = find_period_ends(statement)?;
        let text = statement.get_text("FrToDt/FrDtTm");
        let is_utc = text.ends_with('Z') || text.ends_with("+00:00");
        let boundaries =
            Self { start, end, start_date, end_date, is_utc, opening, closing, entries, row };
        (start < end).then_some(boundaries)
    }

    pub(super) fn find_alignment(&self) -> Alignment {
        let duration_minutes = self.end.duration_since(self.start).as_mins();
        // A change of daylight saving time adds or removes an hour.
        let is_whole_days = (duration_minutes + 61) % (24 * 60) <= 121;
        let is_morning =
            |time: DateTime| time.time() > Time::MIN && time.hour() < FIRST_MIDNIGHT_HOUR;
        if is_whole_days
            && is_morning(self.start)
            && is_morning(self.end)
            && self.start_date < self.end_date
            && self.end_date == self.row.date
        {
            return self.align_morning_period();
        }
        self.align_ended_period()
    }

    /// Aligns a period from one morning to another, whose first or last date is no day of it.
    fn align_morning_period(&self) -> Alignment {
        let &Self { start_date, end_date, is_utc, entries, row, .. } = self;
        let is_opened_later = find_date(self.opening, &["Dt/Dt"]).is_some_and(|date| {
            match is_previous_closing(self.opening) {
                true => date == start_date,
                false => {
                    date > start_date
                        && (date == end_date || is_weekday(start_date))
                        && !has_weekday_between(start_date, date)
                }
            }
        });
        let is_complete = entries.is_idle(row) || entries.reconcile_balances(row) == Some(true);
        let has_closing_date = self.closing.find("Dt/Dt").is_some();
        let ends_earlier = Alignment::EndsOn(SettlementDate(end_date.0 - 1));
        match (entries.has_cycle_date(start_date), entries.last_local_date >= Some(end_date)) {
            (false, true) => Alignment::StartsInEvening,
            (has_first_date, _) if is_opened_later && (is_utc || !has_first_date) => {
                Alignment::StartsInEvening
            }
            (true, true) if !has_closing_date && start_date.0 + 1 == end_date.0 => {
                Alignment::Ambiguous(start_date)
            }
            (true, true) => Alignment::AsWritten,
            (true, false) => ends_earlier,
            _ if !is_complete => Alignment::AsWritten,
            _ if !is_utc || self.start.hour() < FIRST_PACIFIC_HOUR => ends_earlier,
            _ if !is_weekday(start_date) || !is_weekday(end_date) => ends_earlier,
            _ if has_closing_date => Alignment::StartsInEvening,
            _ => Alignment::Ambiguous(start_date),
        }
    }

    /// Aligns a period that has ended by the start of the closing date.
    fn align_ended_period(&self) -> Alignment {
        let &Self { start, end, start_date, entries, row, .. } = self;
        let ends_at_midnight = end.time() == Time::MIN;
        let last_date = SettlementDate(self.end_date.0.saturating_sub(ends_at_midnight.into()));
        if last_date >= row.date
            || has_weekday_between(last_date, row.date)
            || entries.last_booking_date > Some(last_date)
        {
            return Alignment::AsWritten;
        }
        let opening_date = find_date(self.opening, &["Dt/Dt", "Dt/DtTm"]);
        let is_short = end.duration_since(start) < MAX_NIGHT_DURATION;
        let starts_early = start.hour() < FIRST_MIDNIGHT_HOUR;
        let (opens_next_day, has_next_value_date) =
            (opening_date == Some(row.date), entries.has_cycle_date(row.date));
        let has_closing_time = find_time(self.closing, "Dt/DtTm")
            .is_some_and(|time| time.hour() < FIRST_MIDNIGHT_HOUR);
        // A statement of `last_date` may have either date too, so its start must confirm them.
        let starts_in_evening = start.hour() >= FIRST_EVENING_HOUR;
        let is_night = match (has_next_value_date, opens_next_day) {
            (true, true) => self.is_utc || !starts_early,
            (true, false) => starts_in_evening || (self.is_utc && !starts_early),
            (false, true) => starts_in_evening && start_date == last_date,
            (false, false) => false,
        };
        let may_close_last_date =
            has_closing_time && !opens_next_day && entries.has_cycle_date(last_date);
        if is_short && is_night && !may_close_last_date {
            return Alignment::NightCycle(last_date);
        }
        let includes_last_day = if ends_at_midnight {
            // Some banks write the last day of a period with the time 00:00.
            entries.is_idle(row)
                && opening_date == Some(last_date)
                && starts_early
                && !is_previous_closing(self.opening)
        } else {
            let has_partial_first_date =
                start.time() > Time::MIN && (starts_early || entries.has_date(start_date));
            (if start_date < last_date { !has_partial_first_date } else { starts_early })
                && (!opens_next_day || (starts_early && !is_short))
                && !has_next_value_date
        };
        match entries.last_booking_date == Some(last_date) || has_closing_time || includes_last_day
        {
            true => Alignment::EndsOn(last_date),
            false => Alignment::AsWritten,
        }
    }
}

fn is_previous_closing(opening: &Element) -> bool {
    opening.get_text("Tp/CdOrPrtry/Cd") == "PRCD"
}
