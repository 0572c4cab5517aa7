//! The metrics of the ledger's replicated state, which are equal on all current ledger nodes.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use curlew_indexer::job_summaries::summarize_reaudit;
use curlew_messages::Network;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reshare::CampaignStatus;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::monitoring::Sample;

/// With more observations, new positions count as being as old as the last one.
const MAX_OBSERVATION_COUNT: usize = 4096;

/// The positions that no checkpoint covers, as the end of each range and the ledger time of the
/// scrape that first saw it.
#[derive(Debug, Default)]
struct CheckpointBacklog(VecDeque<(u64, u64)>);

impl CheckpointBacklog {
    /// Returns for how long the oldest of `positions` has been in the backlog.
    fn measure_lag_ms(&mut self, positions: std::ops::Range<u64>, now_ms: u64) -> u64 {
        let is_full = self.0.len() == MAX_OBSERVATION_COUNT;
        match self.0.back_mut() {
            Some((end, _)) if is_full || *end == positions.end => *end = positions.end,
            _ => self.0.push_back((positions.end, now_ms)),
        }
        self.0.retain(|&(end, _)| end > positions.start);
        self.0.front().map_or(0, |&(_, time_ms)| now_ms.saturating_sub(time_ms))
    }
}

pub(super) struct LedgerMetrics {
    status: watch::Receiver<Status>,
    network: watch::Receiver<Arc<Network>>,
    backlog: Mutex<CheckpointBacklog>,
}

impl fmt::Debug for LedgerMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LedgerMetrics").finish_non_exhaustive()
    }
}

impl LedgerMetrics {
    pub(super) fn register(
        registry: &mut Registry,
        status: watch::Receiver<Status>,
        network: watch::Receiver<Arc<Network>>,
    ) {
        let metrics = Self { status, network, backlog: Mutex::default() };
        registry.sub_registry_with_prefix("curlew").register_collector(Box::new(metrics));
    }

    fn list_samples(&self) -> Vec<Sample> {
        let (status, network) = (self.status.borrow().clone(), self.network.borrow().clone());
        let Status { campaigns, checkpoints, blockage, reaudits, .. } = &status;
        let sum_running = |get_count: fn(&CampaignStatus) -> u64| {
            campaigns.iter().filter(|it| it.end_time_ms.is_none()).map(get_count).sum()
        };
        let backlog = checkpoints.end_position.max(1)..status.positions.end;
        let gauges = [
            ("resharing_campaigns", "Running campaigns", sum_running(|_| 1)),
            (
                "resharing_pending_positions",
                "Positions that running campaigns have yet to examine",
                sum_running(|it| it.position_count.saturating_sub(it.finished_position_count)),
            ),
            (
                "resharing_retry_transactions",
                "Transactions that failed to move and await a retry",
                sum_running(|it| it.exception_count),
            ),
            (
                "resharing_stranded_transactions",
                "The most transactions that a recent campaign found with fewer than 4 holders",
                campaigns
                    .iter()
                    .map(CampaignStatus::count_stranded_transactions)
                    .max()
                    .unwrap_or(0),
            ),
            (
                "checkpoint_lag_positions",
                "Ordered positions that no checkpoint covers",
                backlog.end.saturating_sub(backlog.start),
            ),
            (
                "checkpoint_lag_seconds",
                "Ledger time since a scrape first saw the oldest of them",
                self.backlog.lock().measure_lag_ms(backlog, status.time_ms) / 1000,
            ),
            (
                "checkpoint_interval_seconds",
                "The scheduled time between checkpoints",
                status.schedule.checkpoint_interval_ms / 1000,
            ),
            (
                "checkpoint_attempts",
                "Attempts at the running checkpoint",
                checkpoints.attempt_count.into(),
            ),
            (
                "unconfirmed_clock_step",
                "1 while a step of the attested time of over a day is not confirmed",
                status.days.clock_step.is_some().into(),
            ),
            (
                "lost_transactions",
                "Transactions that block checkpoints until a write-off",
                blockage.lost.len() as u64,
            ),
            (
                "reaudit_pending_positions",
                "Positions that re-audits have yet to evaluate",
                reaudits
                    .iter()
                    .map(|it| summarize_reaudit(it).pending_count)
                    .fold(0, u64::saturating_add),
            ),
        ];
        let members = network.member_directory().names().iter().cloned();
        let counters = [
            Sample::counter("checkpoints", "Stored checkpoints", checkpoints.checkpoint_count),
            Sample::counter_by_label(
                "abandoned_draws",
                "Transactions that were ill-formed, or refused although their holders were available",
                "member",
                members.zip(status.abandoned_draw_counts.iter().copied()),
            ),
        ];
        let gauges = gauges.map(|(name, help, value)| Sample::gauge(name, help, value));
        gauges.into_iter().chain(counters).collect()
    }
}

impl Collector for LedgerMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        // Before its first block a process has the state of the genesis, which would reset each counter.
        if self.status.borrow().height == 0 {
            return Ok(());
        }
        self.list_samples().iter().try_for_each(|sample| sample.encode(&mut encoder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_age_of_the_oldest_uncovered_position() {
        let mut backlog = CheckpointBacklog::default();
        let scrapes = [
            (1..1, 0),
            (1..5, 100),
            (1..9, 200),
            (1..9, 300),
            (5..9, 400),
            (9..9, 500),
            (9..10, 9000),
        ];
        let actual = scrapes.map(|(positions, now_ms)| backlog.measure_lag_ms(positions, now_ms));
        assert_eq!(actual, [0, 0, 100, 200, 200, 0, 0]);
    }
}
