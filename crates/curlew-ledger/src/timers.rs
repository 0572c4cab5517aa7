//! Ends a window once ledger time and the clocks of `f + 1` ledger nodes have [passed it](curlew_messages::timers).
//!
//! One of those nodes is honest, so `f` cannot shorten a window, and the others are enough to end it.

use std::sync::Arc;

use curlew_messages::Network;
use curlew_messages::liveness::LivenessReport;
use curlew_messages::timers::{ExpiredTimers, MAX_DURATION_COUNT, Timer};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::suspension::Observers;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Timers {
    pub(crate) observers: Arc<Observers<ExpiredTimers>>,
}

impl Timers {
    /// Whether `timer` has expired at `f + 1` ledger nodes.
    pub(crate) fn has_expired(&self, network: &Network, timer: Timer) -> bool {
        let (findings, quorum) = self.observers.list_findings(network);
        findings.iter().filter(|it| it.contains(timer)).count() > quorum / 2
    }
}

impl State {
    /// Applies the `reports` of a block.
    pub(crate) fn advance_timers(
        &mut self,
        network: &Network,
        mut reports: Vec<LivenessReport<ExpiredTimers>>,
    ) {
        if !network.protocol().has_window_timers {
            return;
        }
        reports.retain(|report| report.findings.0.len() <= MAX_DURATION_COUNT);
        for report in reports {
            Arc::make_mut(&mut self.timers.observers).add_report(report, self.now.height);
        }
        let proposer = self.get_latest_proposer();
        self.maintenance.advance_statement_windows(network, &self.timers, self.now, proposer);
    }

    /// Returns the timers of the open windows.
    pub(crate) fn list_timers(&self) -> Vec<Timer> {
        self.voids.list_timers().chain(self.maintenance.list_statement_timers()).collect()
    }
}
