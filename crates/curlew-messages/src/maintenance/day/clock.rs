//! The ledger nodes' attestations of their wall clocks.

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use crate::FirmId;

/// States that a ledger node's clock has reached a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The time.
    pub time: WallTime,
}

/// An attestation that replaces its node's earlier ones, also with an earlier time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The last block that the node had executed when it read its clock.
    pub height: u64,
    /// The node and the time.
    pub attestation: TimeAttestation,
}

/// An attestation of an earlier release has no height, so it precedes every reading.
impl From<TimeAttestation> for ClockReading {
    fn from(attestation: TimeAttestation) -> Self {
        Self { height: 0, attestation }
    }
}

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
