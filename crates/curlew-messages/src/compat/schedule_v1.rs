//! The schedule in a version 1 snapshot.

use serde::Deserialize;

/// The fields of format version 1.
#[derive(Deserialize)]
pub struct Schedule {
    checkpoint_interval_ms: u64,
    refresh_interval_ms: Option<u64>,
    retention_ms: Option<u64>,
    day_cut_off_minutes: Option<u32>,
}

impl From<Schedule> for crate::schedule::Schedule {
    fn from(old: Schedule) -> Self {
        Self {
            checkpoint_interval_ms: old.checkpoint_interval_ms,
            refresh_interval_ms: old.refresh_interval_ms,
            retention_ms: old.retention_ms,
            day_cut_off_minutes: old.day_cut_off_minutes,
        }
    }
}
