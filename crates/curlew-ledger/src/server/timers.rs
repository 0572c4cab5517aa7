//! Times the open windows on this node's clock, and reports the [expired timers](curlew_messages::timers).
//!
//! Like the heartbeat monitor, it is polled on blocks and heartbeats. A node that has restarted or caught up
//! starts a timer late, which can only lengthen a window.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_crypto::Keystore;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::timers::{ExpiredTimers, MAX_DURATION_COUNT};

use super::reporter::Reporter;
use crate::audience::Audience;

/// The clock stops this long after a block, because no void or statement can be ordered during a stall.
/// An idle ledger makes a block each second.
const MAX_BLOCK_GAP_MS: u64 = 1250;
/// The least time between two reports, each of which costs every ledger node a signature check.
const REPORT_INTERVAL_MS: u64 = 100;

pub(super) struct TimerMonitor {
    reporter: Reporter<ExpiredTimers>,
    /// The latest block, and when it arrived.
    latest: Option<(u64, Arc<Audience>)>,
    /// The clock at that arrival.
    clock_ms: u64,
    /// By start height, the clock at the start of a timer.
    start_times_ms: BTreeMap<u64, u64>,
    report_due_ms: u64,
}

impl TimerMonitor {
    pub(super) fn new(firm: FirmId, keystore: Arc<dyn Keystore>) -> Self {
        let (latest, clock_ms, start_times_ms, report_due_ms) = Default::default();
        let reporter = Reporter::new(firm, keystore, EntryBody::Timers);
        Self { reporter, latest, clock_ms, start_times_ms, report_due_ms }
    }

    fn read_clock_ms(&self, now_ms: u64) -> u64 {
        let gap_ms = self.latest.as_ref().map_or(0, |(time_ms, _)| now_ms.saturating_sub(*time_ms));
        self.clock_ms + gap_ms.min(MAX_BLOCK_GAP_MS)
    }

    pub(super) fn handle_block(&mut self, now_ms: u64, block: Arc<Audience>) {
        self.clock_ms = self.read_clock_ms(now_ms);
        let get_start =
            |height| (height, *self.start_times_ms.get(&height).unwrap_or(&self.clock_ms));
        self.start_times_ms = block.timers.iter().map(|it| get_start(it.start_height)).collect();
        self.latest = Some((now_ms, block));
    }

    /// Returns a signed report if a timer has expired that the ledger's latest report of this node lacks.
    pub(super) fn poll_report(&mut self, now_ms: u64) -> Option<Entry> {
        let (_, block) = self.latest.as_ref().filter(|_| now_ms >= self.report_due_ms)?;
        let (clock_ms, observers) = (self.read_clock_ms(now_ms), &block.timer_observers);
        let (_, recorded) = observers.get_report(self.reporter.firm);
        let (mut findings, mut has_new_expiry) = (ExpiredTimers::default(), false);
        for &timer in &block.timers {
            let is_recorded = recorded.contains(timer);
            if is_recorded
                || clock_ms - self.start_times_ms[&timer.start_height] >= timer.duration_ms
            {
                let height = findings.0.entry(timer.duration_ms).or_default();
                *height = timer.start_height.max(*height);
                has_new_expiry |= !is_recorded;
            }
        }
        if !has_new_expiry {
            return None;
        }
        findings.0 = findings.0.into_iter().take(MAX_DURATION_COUNT).collect();
        let report = self.reporter.poll_report(now_ms, block, observers, findings)?;
        self.report_due_ms = now_ms + REPORT_INTERVAL_MS;
        Some(report)
    }
}
