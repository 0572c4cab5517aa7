//! The dates and periods of a camt.053 statement as it writes them, and those that a user states.

use std::fmt;
use std::str::FromStr;

use curlew_rules::SettlementDate;
use jiff::civil::{Date, Time, Weekday};
use jiff::fmt::temporal::Pieces;

use crate::InputError;
use crate::iso20022::parse_date_element;
use crate::xml::Element;

pub(super) const HOUR_SECONDS: i64 = 3600;
pub(super) const NOON_SECONDS: i64 = 12 * HOUR_SECONDS;
pub(super) const DAY_SECONDS: i64 = 24 * HOUR_SECONDS;

/// Before this time in UTC, the previous business day may still run in America.
const AMERICAN_NOON_SECONDS: i64 = 17 * HOUR_SECONDS;

/// The length of the day on which daylight saving time ends.
pub(super) const MAX_DAY_SECONDS: i64 = DAY_SECONDS + HOUR_SECONDS;

/// Statements write the end of a day as 23:59:00, 23:59:59 or 24:00:00.
const DAY_END_SECONDS: i64 = DAY_SECONDS - 60;

/// The most days of one statement.
pub(super) const MAX_DAY_COUNT: u16 = 366;

/// Consecutive business days, written as `2027-01-08` or `2027-01-04..2027-01-08`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateRange {
    pub(super) first: SettlementDate,
    pub(super) last: SettlementDate,
}

impl DateRange {
    pub(super) fn from_date(date: SettlementDate) -> Self {
        Self { first: date, last: date }
    }

    pub(super) fn contains(self, date: SettlementDate) -> bool {
        (self.first..=self.last).contains(&date)
    }

    pub(super) fn is_one_day(self) -> bool {
        self.first == self.last
    }

    pub(super) fn count_days(self) -> i64 {
        i64::from(self.last.0) - i64::from(self.first.0) + 1
    }

    pub(super) fn iter_dates(self) -> impl Iterator<Item = SettlementDate> {
        (self.first.0..=self.last.0).map(SettlementDate)
    }
}

impl FromStr for DateRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        let range = first.parse().and_then(|first| Ok(Self { first, last: last.parse()? }));
        let is_valid = |range: &Self| (1..=MAX_DAY_COUNT.into()).contains(&range.count_days());
        range.ok().filter(is_valid).ok_or_else(|| {
            format!("expected YYYY-MM-DD, or FIRST..LAST for up to {MAX_DAY_COUNT} days")
        })
    }
}

impl fmt::Display for DateRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_one_day() {
            true => self.first.fmt(formatter),
            false => write!(formatter, "{}..{}", self.first, self.last),
        }
    }
}

/// An `xs:date` or `xs:dateTime`, in the time zone in which it is written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WrittenDate {
    pub(super) date: SettlementDate,
    /// The time of day, if there is one.
    pub(super) seconds: Option<i64>,
    pub(super) offset_seconds: Option<i64>,
}

impl WrittenDate {
    pub(super) fn from_date(date: SettlementDate) -> Self {
        Self { date, seconds: None, offset_seconds: None }
    }

    /// Reads the `Dt` or `DtTm` of the child `name` of `parent`.
    pub(super) fn read_child(parent: &Element, name: &str) -> Result<Option<Self>, InputError> {
        let element = parent.find(name).and_then(|it| it.find("Dt").or(it.find("DtTm")));
        element.map(Self::read).transpose()
    }

    fn read(element: &Element) -> Result<Self, InputError> {
        let date = parse_date_element(element)?;
        if !element.text().contains('T') {
            return Ok(Self::from_date(date));
        }
        // XML Schema allows `24:00:00` for the end of a day.
        let text = element.text().replace("T24:00:00", "T23:59:59");
        let pieces = Pieces::parse(&text)
            .map_err(|_| element.build_error(&element.name, "expected YYYY-MM-DDThh:mm:ss"))?;
        Ok(Self {
            date,
            seconds: pieces.time().map(|time| time.duration_since(Time::MIN).as_secs()),
            offset_seconds: pieces.to_numeric_offset().map(|offset| offset.seconds().into()),
        })
    }

    /// Returns the same instant in the time zone of `other`, if both have one.
    pub(super) fn to_zone_of(self, other: Self) -> Self {
        let (Some(seconds), Some(source), Some(target)) =
            (self.seconds, self.offset_seconds, other.offset_seconds)
        else {
            return self;
        };
        let seconds = seconds - source + target;
        Self {
            date: add_days(self.date, seconds.div_euclid(DAY_SECONDS)),
            seconds: Some(seconds.rem_euclid(DAY_SECONDS)),
            offset_seconds: Some(target),
        }
    }

    /// Returns the start of the next date if this is the end of a date.
    pub(super) fn to_start(self) -> Self {
        match self.seconds >= Some(DAY_END_SECONDS) {
            true => Self { date: add_days(self.date, 1), seconds: Some(0), ..self },
            false => self,
        }
    }

    /// Returns the end of the date if this has no time, or that of midnight.
    pub(super) fn to_end(self) -> Self {
        if self.is_midnight() { Self { seconds: Some(DAY_SECONDS), ..self } } else { self }
    }

    pub(super) fn is_midnight(self) -> bool {
        self.seconds.is_none_or(|seconds| seconds == 0)
    }

    /// Returns the earliest business day that can last until this date and time.
    pub(super) fn get_earliest_day(self) -> SettlementDate {
        let noon =
            if self.offset_seconds == Some(0) { AMERICAN_NOON_SECONDS } else { NOON_SECONDS };
        add_days(self.date, -i64::from(self.seconds.is_some_and(|seconds| seconds < noon)))
    }

    fn to_epoch_seconds(self) -> i64 {
        i64::from(self.date.0) * DAY_SECONDS + self.seconds.unwrap_or(0)
    }
}

/// The `FrToDt` of a statement. A start is never the end of a date, nor an end the start of one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Period {
    pub(super) start: WrittenDate,
    pub(super) end: WrittenDate,
}

impl Period {
    pub(super) fn read(statement: &Element) -> Result<Option<Self>, InputError> {
        let [Some(start), Some(end)] =
            ["FrToDt/FrDtTm", "FrToDt/ToDtTm"].map(|path| statement.find(path))
        else {
            return Ok(None);
        };
        let (mut start, mut end) = (WrittenDate::read(start)?, WrittenDate::read(end)?);
        if start.date < end.date && end.seconds == Some(0) {
            end.date = add_days(end.date, -1);
        }
        if start.date < end.date {
            start = start.to_start();
        }
        Ok(Some(Self { start, end: end.to_end() }))
    }

    pub(super) fn get_dates(self) -> DateRange {
        DateRange { first: self.start.date, last: self.end.date }
    }

    pub(super) fn get_duration_seconds(self) -> i64 {
        self.end.to_epoch_seconds() - self.start.to_epoch_seconds()
    }

    /// Returns the part of the duration that lies on weekdays.
    pub(super) fn get_weekday_seconds(self) -> i64 {
        let weekdays = self.get_dates().iter_dates().filter(|&date| is_weekday(date));
        let overlaps = weekdays.map(|date| {
            let start = WrittenDate::from_date(date).to_epoch_seconds();
            self.end.to_epoch_seconds().min(start + DAY_SECONDS)
                - self.start.to_epoch_seconds().max(start)
        });
        overlaps.sum()
    }
}

pub(super) fn add_days(date: SettlementDate, count: i64) -> SettlementDate {
    SettlementDate((i64::from(date.0) + count).clamp(0, u16::MAX.into()) as u16)
}

pub(super) fn is_weekday(date: SettlementDate) -> bool {
    !matches!(Date::from(date).weekday(), Weekday::Saturday | Weekday::Sunday)
}

/// Returns the next weekday after `date` if `step` is 1, and the previous one if it is -1.
pub(super) fn find_adjacent_weekday(date: SettlementDate, step: i64) -> SettlementDate {
    let mut dates = (1..=3).map(|count| add_days(date, count * step));
    dates.find(|&date| is_weekday(date)).unwrap_or(date)
}
