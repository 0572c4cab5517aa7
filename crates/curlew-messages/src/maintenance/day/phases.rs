//! The status of the settlement dates, as a ledger node reports it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use curlew_rules::{DayStatus, SettlementDate};
use serde::{Deserialize, Serialize};

use crate::FirmId;
use crate::schedule::DayWindows;
use crate::wall_time::WallTime;

/// The settlement dates in a ledger node's status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DaysStatus {
    /// `None` if neither the genesis nor a motion has set them, so that the defaults hold.
    pub windows: Option<DayWindows>,
    /// The time that a quorum of ledger nodes attested last.
    pub attested_time: Option<WallTime>,
    /// Present while `attested_time` has made a step that is not confirmed.
    pub clock_step: Option<ClockStep>,
    /// The time that the last block gives its transactions.
    pub estimated_time: Option<WallTime>,
    /// Each firm's attested time, advanced to the last block.
    pub clock_times: BTreeMap<FirmId, WallTime>,
    /// The dates around the confirmed time that admit payments until their cut-off.
    pub date_window: Option<RangeInclusive<SettlementDate>>,
    /// The dates that have transactions or are cut off, and lack final verdicts, in ascending order.
    pub dates: Vec<DateStatus>,
}

/// A step of the attested time of over a day. No date is cut off by the time until it is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStep {
    /// The attested time before the step.
    pub confirmed_time: WallTime,
    /// The ledger time until the step confirms itself.
    pub remaining_ms: u64,
    /// The dates around the new time, which admit payments too.
    pub date_window: Option<RangeInclusive<SettlementDate>>,
}

impl DaysStatus {
    /// The dates before `date` whose close nobody has requested. The close of `date` waits for them.
    pub fn list_blocking_dates(&self, date: SettlementDate) -> Vec<SettlementDate> {
        let blocking = self.dates.iter().filter(|it| it.date < date && !it.is_close_requested);
        blocking.map(|it| it.date).collect()
    }
}

/// The progress of a date that lacks final verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateStatus {
    /// The date.
    pub date: SettlementDate,
    /// Its phase.
    pub phase: DayStatus,
    /// Whether it closes without a further motion.
    pub is_close_requested: bool,
    /// While it admits statements, the rest of its statement window.
    pub remaining_window_ms: Option<u64>,
    /// While it admits statements, the number that members still owe.
    pub missing_statement_count: Option<usize>,
}
