//! How the ledger learns that a void window or a statement window has lasted its time.
//!
//! Byzantine proposers can make ledger time run fast, and their claims look like those of honest proposers under
//! uneven traffic. Each ledger node therefore times the windows on its own clock, and reports their ends.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The most durations in one report. Windows differ in duration only by their kind, and after a change of it.
pub const MAX_DURATION_COUNT: usize = 64;

/// A wait that starts with a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timer {
    /// The height of that block.
    pub start_height: u64,
    /// The length of the wait.
    pub duration_ms: u64,
}

/// By duration in milliseconds, the latest start height of a [`Timer`] that has expired at one ledger node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredTimers(pub BTreeMap<u64, u64>);

impl ExpiredTimers {
    /// Whether `timer` has expired.
    pub fn contains(&self, timer: Timer) -> bool {
        self.0.get(&timer.duration_ms).is_some_and(|&height| timer.start_height <= height)
    }
}
