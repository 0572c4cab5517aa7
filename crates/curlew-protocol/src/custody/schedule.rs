//! The periodic work of the ledger.

pub(super) mod version_1;

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

const DAY_MS: u64 = 24 * 3_600_000;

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
    /// The wall-clock time at which a date closes by itself, in minutes after its 00:00 UTC; `None`
    /// closes dates only by a motion.
    pub day_cut_off_minutes: Option<u32>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            checkpoint_interval_ms: 30_000,
            refresh_interval_ms: Some(90 * DAY_MS),
            retention_ms: None,
            day_cut_off_minutes: None,
        }
    }
}

impl Schedule {
    /// Returns the latest date whose cut-off has passed at the Unix time `unix_seconds`.
    pub fn find_cut_off_date(&self, unix_seconds: u64) -> Option<SettlementDate> {
        let minutes = (unix_seconds / 60).checked_sub(self.day_cut_off_minutes?.into())?;
        u16::try_from(minutes / (24 * 60)).ok().map(SettlementDate)
    }

    /// Checks that no duration is too short.
    pub fn validate(&self) -> Result<(), String> {
        let durations = [
            ("checkpoint_interval_ms", Some(self.checkpoint_interval_ms)),
            ("refresh_interval_ms", self.refresh_interval_ms),
            ("retention_ms", self.retention_ms),
        ];
        durations.into_iter().try_for_each(|(name, duration)| match duration {
            Some(actual) if actual < MIN_DURATION_MS => {
                Err(format!("{name} is {actual}, expected at least {MIN_DURATION_MS}"))
            }
            _ => Ok(()),
        })
    }
}
