//! The time of day, as the ledger nodes attest it.

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

/// Seconds since 1970-01-01 00:00 UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

impl WallTime {
    /// The length of a date.
    pub const SECONDS_PER_DAY: u64 = 24 * 3600;

    /// Returns the time that is `minutes` after 00:00 UTC of `date`.
    pub fn from_date(date: SettlementDate, minutes: u64) -> Self {
        Self(u64::from(date.0) * Self::SECONDS_PER_DAY + 60 * minutes)
    }

    /// Returns the date in UTC.
    pub fn to_date(self) -> SettlementDate {
        SettlementDate(u16::try_from(self.0 / Self::SECONDS_PER_DAY).unwrap_or(u16::MAX))
    }
}
