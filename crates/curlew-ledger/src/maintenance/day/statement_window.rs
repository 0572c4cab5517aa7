//! Times the statement window of each date whose totals are fixed.

use curlew_messages::Network;
use curlew_messages::timers::Timer;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::clock::Stopwatch;
use crate::maintenance::Maintenance;
use crate::timers::Timers;

#[derive(Serialize, Deserialize)]
pub(super) struct StatementWindow {
    start: Instant,
    /// A ledger node's timer starts again with its process, so this bounds the window if they all restart.
    stopwatch: Stopwatch,
    /// The real time that has certainly passed.
    min_elapsed_ms: u64,
}

impl StatementWindow {
    pub(super) fn new(now: Instant) -> Self {
        Self { start: now, stopwatch: Stopwatch::new(now), min_elapsed_ms: 0 }
    }

    /// Returns 0 only once the window has ended.
    pub(super) fn get_remaining_ms(&self, duration_ms: u64, now: Instant) -> u64 {
        let remaining_ms = duration_ms.saturating_sub(now.time_ms - self.start.time_ms);
        remaining_ms.max(u64::from(self.min_elapsed_ms < duration_ms))
    }

    fn get_timer(&self, duration_ms: u64) -> Timer {
        Timer { start_height: self.start.height, duration_ms }
    }
}

impl Maintenance {
    /// Records the block of `proposer` at `now`, whose reports `timers` has.
    pub(crate) fn advance_statement_windows(
        &mut self,
        network: &Network,
        timers: &Timers,
        now: Instant,
        proposer: u16,
    ) {
        let days = &mut self.services.days;
        let duration_ms = days.windows.unwrap_or_default().statement_window_ms;
        for window in days.progress.values_mut().filter_map(|it| it.statement_window.as_mut()) {
            window.stopwatch.record_block(now, proposer);
            let has_expired = timers.has_expired(network, window.get_timer(duration_ms));
            window.min_elapsed_ms = (window.min_elapsed_ms)
                .max(window.stopwatch.compute_elapsed_ms(network))
                .max(if has_expired { duration_ms } else { 0 });
        }
    }

    pub(crate) fn list_statement_timers(&self) -> impl Iterator<Item = Timer> {
        let days = &self.services.days;
        let duration_ms = days.windows.unwrap_or_default().statement_window_ms;
        let windows = days.progress.values().filter_map(|it| it.statement_window.as_ref());
        windows.map(move |window| window.get_timer(duration_ms))
    }
}
