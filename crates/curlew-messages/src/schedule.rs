//! The periodic work of the ledger.

use std::ops::RangeInclusive;

use curlew_rules::SettlementDate;
use curlew_timers::DAY_MS;
use serde::{Deserialize, Serialize};

use crate::wall_time::WallTime;

/// The shortest interval or retention that the ledger accepts.
const MIN_DURATION_MS: u64 = 1000;

/// Durations in ledger time, which stands still while the ledger is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The time between checkpoints.
    pub checkpoint_interval_ms: u64,
    /// The time between proactive refreshes; `None` refreshes only by a motion.
    pub refresh_interval_ms: Option<u64>,
    /// The time after which a transaction's shares are erased; `None` keeps them forever.
    pub retention_ms: Option<u64>,
    /// The wall-clock time at which a date is cut off and starts to close, in minutes after its
    /// 00:00 UTC; `None` leaves that to a motion.
    pub day_cut_off_minutes: Option<u32>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            // A breach must show within 60 s, and a slow auditor can extend a checkpoint to 38 s.
            checkpoint_interval_ms: 15_000,
            refresh_interval_ms: Some(90 * DAY_MS),
            retention_ms: None,
            day_cut_off_minutes: None,
        }
    }
}

impl Schedule {
    /// Returns the latest date whose cut-off has passed at `time`.
    pub fn find_cut_off_date(&self, time: WallTime) -> Option<SettlementDate> {
        Some(WallTime(time.0.checked_sub(60 * u64::from(self.day_cut_off_minutes?))?).to_date())
    }

    /// Checks that no duration is too short.
    pub fn validate(&self) -> Result<(), String> {
        check_duration("checkpoint_interval_ms", Some(self.checkpoint_interval_ms))?;
        check_duration("refresh_interval_ms", self.refresh_interval_ms)?;
        check_duration("retention_ms", self.retention_ms)
    }
}

/// When a settlement date admits payments and statements. The encoding of [`Schedule`] is part of
/// network ids and of signed motions, so these values are apart from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DayWindows {
    /// How long a close waits for missing statements after the date's totals are fixed.
    pub statement_window_ms: u64,
    /// The most days by which a payment's date precedes today; `None` is unlimited.
    pub past_day_count: Option<u16>,
    /// The most days by which a payment's date follows today; `None` is unlimited.
    pub future_day_count: Option<u16>,
}

impl Default for DayWindows {
    fn default() -> Self {
        Self {
            statement_window_ms: 3_600_000,
            past_day_count: Some(14),
            future_day_count: Some(30),
        }
    }
}

impl DayWindows {
    /// Returns the defaults of a local cluster, where one user files every statement and replays
    /// old files.
    pub fn for_local_cluster() -> Self {
        Self { statement_window_ms: 5000, past_day_count: None, ..Self::default() }
    }

    /// Returns the dates that admit payments on `today`, unless they are cut off.
    pub fn get_date_window(&self, today: SettlementDate) -> RangeInclusive<SettlementDate> {
        let [past, future] =
            [self.past_day_count, self.future_day_count].map(|count| count.unwrap_or(u16::MAX));
        SettlementDate(today.0.saturating_sub(past))
            ..=SettlementDate(today.0.saturating_add(future))
    }

    /// Checks that no window is too short.
    pub fn validate(&self) -> Result<(), String> {
        // A member's local date differs from the date in UTC by up to a day.
        if [self.past_day_count, self.future_day_count].contains(&Some(0)) {
            return Err("past_day_count or future_day_count is 0, expected at least 1".into());
        }
        check_duration("statement_window_ms", Some(self.statement_window_ms))
    }
}

/// How long ledger nodes keep blocks after their segment is certified, in milliseconds; `None` keeps
/// them forever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRetention(pub Option<u64>);

impl Default for BlockRetention {
    fn default() -> Self {
        Self(Some(7 * DAY_MS))
    }
}

impl BlockRetention {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The age, in milliseconds, up to which a re-audit without a range covers payments; `None` covers all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReauditWindow(pub Option<u64>);

/// How long after its ordering a member can void a voidable payment, in milliseconds of ledger time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidWindow(pub u64);

impl Default for VoidWindow {
    fn default() -> Self {
        // SEPA Instant gives a payment 10 s.
        Self(15_000)
    }
}

impl VoidWindow {
    /// Every member's checkpoints wait for the window, and a breach must show within 60 s.
    const MAX_MS: u64 = 30_000;

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn validate(self) -> Result<(), String> {
        if self.0 > Self::MAX_MS {
            return Err(format!("void_window_ms is {}, expected at most {}", self.0, Self::MAX_MS));
        }
        check_duration("void_window_ms", Some(self.0))
    }
}

/// The shares a second that resharing may give each auditor while payments arrive; `None` sets no limit.
/// It also paces re-audits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRate(pub Option<u32>);

impl Default for MoveRate {
    /// It replaces one of 60 auditors with a month of history in 30 minutes.
    fn default() -> Self {
        Self(Some(12_000))
    }
}

impl MoveRate {
    /// The jobs of a lower rate would be so rare that their campaign counts as starved.
    const MIN: u32 = 100;

    fn validate(self) -> Result<(), String> {
        match self.0 {
            Some(actual @ ..Self::MIN) => {
                Err(format!("move_rate is {actual}, expected at least {}", Self::MIN))
            }
            _ => Ok(()),
        }
    }
}

/// All that [`Setting`]s change.
pub type Settings =
    (Schedule, Option<DayWindows>, BlockRetention, ReauditWindow, VoidWindow, MoveRate);

/// A new value for one field of the [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// [`Schedule::checkpoint_interval_ms`].
    CheckpointInterval(u64),
    /// [`Schedule::refresh_interval_ms`].
    RefreshInterval(Option<u64>),
    /// [`Schedule::retention_ms`].
    Retention(Option<u64>),
    /// [`Schedule::day_cut_off_minutes`].
    DayCutOff(Option<u32>),
    /// [`DayWindows::statement_window_ms`].
    StatementWindow(u64),
    /// [`DayWindows::past_day_count`].
    PastDays(Option<u16>),
    /// [`DayWindows::future_day_count`].
    FutureDays(Option<u16>),
    /// The [`BlockRetention`].
    BlockRetention(Option<u64>),
    /// The [`ReauditWindow`].
    ReauditWindow(
        #[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")] Option<u64>,
    ),
    /// The [`VoidWindow`].
    VoidWindow(#[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")] u64),
    /// The [`MoveRate`].
    MoveRate(
        #[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")] Option<u32>,
    ),
}

impl Setting {
    /// The most settings in one motion.
    pub const MAX_COUNT: usize = 32;

    /// Returns the current values with `settings` applied, if the result is valid.
    pub fn apply_all(
        settings: &[Self],
        (
            mut schedule,
            mut windows,
            mut block_retention,
            mut reaudit_window,
            mut void_window,
            mut move_rate,
        ): Settings,
    ) -> Result<Settings, String> {
        for &setting in settings {
            match setting {
                Self::CheckpointInterval(value) => schedule.checkpoint_interval_ms = value,
                Self::RefreshInterval(value) => schedule.refresh_interval_ms = value,
                Self::Retention(value) => schedule.retention_ms = value,
                Self::DayCutOff(value) => schedule.day_cut_off_minutes = value,
                Self::StatementWindow(value) => {
                    windows.get_or_insert_default().statement_window_ms = value
                }
                Self::PastDays(value) => windows.get_or_insert_default().past_day_count = value,
                Self::FutureDays(value) => windows.get_or_insert_default().future_day_count = value,
                Self::BlockRetention(value) => block_retention.0 = value,
                Self::ReauditWindow(value) => reaudit_window.0 = value,
                Self::VoidWindow(value) => void_window.0 = value,
                Self::MoveRate(value) => move_rate.0 = value,
            }
        }
        schedule
            .validate()
            .and(windows.unwrap_or_default().validate())
            .and(check_duration("block_retention_ms", block_retention.0))
            .and(check_duration("reaudit_window_ms", reaudit_window.0))
            .and(void_window.validate())
            .and(move_rate.validate())
            .map(|()| (schedule, windows, block_retention, reaudit_window, void_window, move_rate))
    }
}

fn check_duration(name: &str, duration_ms: Option<u64>) -> Result<(), String> {
    match duration_ms {
        Some(actual @ ..MIN_DURATION_MS) => {
            Err(format!("{name} is {actual}, expected at least {MIN_DURATION_MS}"))
        }
        _ => Ok(()),
    }
}
