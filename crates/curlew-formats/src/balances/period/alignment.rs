//! Finds the date at either end of a statement's period that is not one of its business days.
//!
//! A row for that date would replace the member's true statement.

use curlew_rules::SettlementDate;
use jiff::SignedDuration;
use jiff::civil::{DateTime, Time};

use super::{
    BalanceRow, EntrySums, FIRST_EVENING_HOUR, FIRST_MIDNIGHT_HOUR, MAX_DAY_DURATION, find_date,
    find_period_ends, find_time, has_weekday_between, is_weekday,
};
use crate::xml::Element;

/// From this hour, a UTC time is an evening in Asia or Australia as well as a midnight in America.
const FIRST_PACIFIC_HOUR: i8 = 7;

/// From this hour, a UTC time is 15:00 or later in Tokyo, when a business day can end.
const FIRST_ASIAN_CLOSING_HOUR: i8 = 6;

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
    /// The first date of the period is ambiguous if a later page has a row of this, its last date.
    ExcludesEitherEnd(SettlementDate),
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
        let is_morning =
            |time: DateTime| time.time() > Time::MIN && time.hour() < FIRST_MIDNIGHT_HOUR;
        if is_morning(self.start) && is_morning(self.end) && self.start_date < self.row.date {
            if self.row.date == self.end_date {
                return self.align_morning_period();
            }
            if self.row.date < self.end_date && self.row.is_intermediate == [false, true] {
                return self.align_first_page();
            }
        }
        self.align_ended_period()
    }

    fn is_whole_days(&self) -> bool {
        let duration = self.end.duration_since(self.start);
        // A change of daylight saving time adds or removes an hour.
        duration < MAX_DAY_DURATION || (duration.as_mins() + 61) % (24 * 60) <= 121
    }

    /// Whether the business day `start_date` may have ended in Asia when the period starts.
    fn may_start_after_closing(&self) -> bool {
        self.is_utc && self.start.hour() >= FIRST_ASIAN_CLOSING_HOUR
    }

    /// Whether an entry or the opening balance shows that `start_date` is a day of the statement.
    fn has_first_date(&self) -> bool {
        let opens_earlier =
            find_date(self.opening, &["Dt/Dt"]).is_some_and(|date| date < self.start_date);
        self.entries.has_date(self.start_date) || (opens_earlier && is_weekday(self.start_date))
    }

    /// Whether the period starts after the business day `start_date`, by its opening balance.
    fn opens_after_first_date(&self) -> bool {
        self.opens_after(self.start_date) && (self.is_utc || !self.has_first_date())
    }

    /// Aligns the start of a morning period from a first page that ends before `end_date`.
    fn align_first_page(&self) -> Alignment {
        if self.opens_after_first_date() {
            return Alignment::StartsInEvening;
        }
        let may_skip_first_date = self.may_start_after_closing()
            && self.is_whole_days()
            && is_weekday(self.start_date)
            && !self.has_first_date();
        match may_skip_first_date {
            true => Alignment::ExcludesEitherEnd(self.end_date),
            false => Alignment::AsWritten,
        }
    }

    /// Whether the opening balance shows that the business day `date` precedes the statement.
    fn opens_after(&self, date: SettlementDate) -> bool {
        match is_previous_closing(self.opening) {
            true => find_date(self.opening, &["Dt/Dt"]) == Some(date),
            false => find_date(self.opening, &["Dt/Dt", "Dt/DtTm"])
                .is_some_and(|next| next > date && !has_weekday_between(date, next)),
        }
    }

    /// Aligns a period from one morning to another, whose first or last date may be no day of it.
    fn align_morning_period(&self) -> Alignment {
        let &Self { start, end, start_date, end_date, is_utc, entries, row, .. } = self;
        let (is_whole_days, has_first_date) = (self.is_whole_days(), self.has_first_date());
        let may_be_evening = is_utc && start.hour() >= FIRST_PACIFIC_HOUR;
        // Unless it has the time of the period's end, a closing balance mostly has its business day.
        let closes_at_end = find_time(self.closing, "Dt/DtTm")
            .is_some_and(|time| time.duration_since(end).abs().as_secs() <= 1);
        let has_last_cycle_date = match closes_at_end {
            true => entries.last_local_cycle_date >= Some(end_date),
            false => entries.has_cycle_date(end_date),
        };
        let has_last_date =
            entries.last_local_date >= Some(end_date) || (may_be_evening && has_last_cycle_date);
        let is_complete = entries.is_idle(row) || entries.reconcile_balances(row) == Some(true);
        let next_date = SettlementDate(start_date.0 + 1);
        let starts_on_sunday = !is_weekday(start_date) && is_weekday(next_date);
        let skips_first_date = (has_last_date && (self.may_start_after_closing() || closes_at_end))
            || (starts_on_sunday && is_complete);
        if self.opens_after_first_date() || (is_whole_days && !has_first_date && skips_first_date) {
            return Alignment::StartsInEvening;
        }
        let is_one_day = next_date == end_date;
        let has_weekend = !is_weekday(start_date) || !is_weekday(end_date);
        let earlier_end =
            match closes_at_end || (is_one_day && self.closing.find("Dt/Dt").is_some()) {
                true => Alignment::EndsOn(SettlementDate(end_date.0 - 1)),
                false => Alignment::AsWritten,
            };
        match (has_first_date, has_last_date) {
            _ if !is_whole_days => Alignment::AsWritten,
            (_, true) if closes_at_end && is_one_day => Alignment::Ambiguous(start_date),
            (false, true) if is_utc && is_weekday(start_date) && !row.is_intermediate[0] => {
                Alignment::Ambiguous(start_date)
            }
            (_, true) => Alignment::AsWritten,
            (true, false) => earlier_end,
            _ if !is_complete => Alignment::AsWritten,
            _ if !may_be_evening || has_weekend => earlier_end,
            _ if closes_at_end => Alignment::Ambiguous(start_date),
            _ => Alignment::StartsInEvening,
        }
    }

    /// Aligns a period that has ended by the start of the closing date.
    fn align_ended_period(&self) -> Alignment {
        let &Self { start, end, start_date, entries, row, .. } = self;
        let ends_at_midnight = end.time() == Time::MIN;
        let last_date = SettlementDate(self.end_date.0.saturating_sub(ends_at_midnight.into()));
        if last_date >= row.date
            || has_weekday_between(last_date, row.date)
            || (!is_weekday(last_date) && last_date.0 + 1 < row.date.0)
            || entries.last_booking_date > Some(last_date)
        {
            return Alignment::AsWritten;
        }
        let opening_date = find_date(self.opening, &["Dt/Dt", "Dt/DtTm"]);
        let is_short = end.duration_since(start) < MAX_NIGHT_DURATION;
        let starts_early = start.hour() < FIRST_MIDNIGHT_HOUR;
        let (opens_next_day, has_next_value_date) =
            (self.opens_after(last_date), entries.has_cycle_date(row.date));
        let has_closing_time = find_time(self.closing, "Dt/DtTm")
            .is_some_and(|time| time.hour() < FIRST_MIDNIGHT_HOUR);
        // A statement of `last_date` may have either date too, so its start must confirm them.
        let starts_in_evening = start.hour() >= FIRST_EVENING_HOUR;
        let is_night = match (has_next_value_date, opens_next_day) {
            (true, true) => self.is_utc || !starts_early,
            (true, false) => {
                starts_in_evening
                    || (self.is_utc && (!starts_early || !entries.has_date(last_date)))
            }
            (false, true) => {
                (starts_in_evening && start_date == last_date)
                    || (self.is_utc
                        && (entries.last_booking_date.is_none()
                            || is_previous_closing(self.opening)))
            }
            (false, false) => false,
        };
        let may_close_last_date =
            has_closing_time && !opens_next_day && entries.has_cycle_date(last_date);
        let is_weekend_cycle = opens_next_day && !is_weekday(last_date);
        if (is_short || is_weekend_cycle) && is_night && !may_close_last_date {
            return Alignment::NightCycle(last_date);
        }
        let includes_last_day = if ends_at_midnight {
            // Some banks write the last day of a period with the time 00:00.
            entries.is_idle(row)
                && opening_date == Some(last_date)
                && starts_early
                && !opens_next_day
                && self.closing.find("Dt/Dt").is_some()
        } else {
            let has_partial_first_date =
                start.time() > Time::MIN && (starts_early || entries.has_date(start_date));
            (if start_date < last_date { !has_partial_first_date } else { starts_early })
                && is_weekday(last_date)
                && !(is_short && self.is_utc)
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
