//! What a gateway reports in its status, metrics and overview.

use curlew_follower::stages::StageTimes;
use curlew_indexer::activity::Activity;
use curlew_indexer::summary::Summary;
use curlew_messages::genesis::AuditorId;

use crate::Gateway;

/// Counts since the start of the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayStatistics {
    /// Transactions that the ledger accepted.
    pub accepted_count: u64,
    /// Transactions that the ledger refused, retried ones included.
    pub refused_count: u64,
    /// Accepted transactions whose verdicts are final.
    pub verdict_count: u64,
    /// Rounds of updates, each of which follows a write of the index.
    pub publication_count: u64,
}

impl Gateway {
    /// The auditors that are left out of new draws.
    pub fn suspended_auditors(&self) -> &[AuditorId] {
        &self.ledger.suspended
    }

    /// The number of payments that are neither accepted nor finally refused.
    pub fn pending_count(&self) -> usize {
        self.submissions.payments.pipeline.pending_count()
    }

    /// The counters.
    pub fn statistics(&self) -> GatewayStatistics {
        self.submissions.payments.statistics
    }

    /// The time that payments have spent in the gateway's stages.
    pub fn stage_times(&self) -> &StageTimes {
        &self.submissions.payments.pipeline.stage_times
    }

    /// The totals and latest violations of all members.
    pub fn summary(&self) -> &Summary {
        &self.ledger.index_writer.cursor.summary
    }

    /// The recent throughput and latency of all members.
    pub fn activity(&self) -> &Activity {
        &self.ledger.activity
    }
}
