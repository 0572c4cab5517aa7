//! The gateway's public methods that change nothing.

use std::ops::Range;
use std::sync::Arc;

use curlew_beacon::BeaconKeyCertificate;
use curlew_follower::LoadedPolicy;
use curlew_follower::stages::StageTimes;
use curlew_indexer::activity::Activity;
use curlew_indexer::skipped_log::Unresolved;
use curlew_indexer::summary::Summary;
use curlew_messages::Network;
use curlew_messages::entry::Tag;
use curlew_messages::evidence::Evidence;
use curlew_messages::genesis::AuditorId;
use curlew_messages::shards::ShardSet;
use curlew_rules::{MemberTotals, SentTotals, SettlementDate};

use crate::reads::view::ReadView;
use crate::{
    Attempt, CertificateAssembler, ContentMatch, Gateway, GatewayError, GatewayStatistics,
    TaggedPayment, TotalsError,
};

impl Gateway {
    /// The index, without the changes that are not written.
    pub fn index(&self) -> &curlew_indexer::index::Index {
        self.ledger.index_writer.index()
    }

    /// Returns the policy in force, or why the gateway takes no payment from a client.
    pub fn check_readiness(&self, now_ms: u64) -> Result<&LoadedPolicy, &'static str> {
        let policy = self.ledger.check_admission(now_ms)?;
        if self.replicas.is_starting(&self.ledger) {
            return Err("the gateway is connecting to the member's other gateway processes");
        }
        self.replicas.check_replica_readiness(&self.ledger).map(|()| policy)
    }

    /// The network at the latest roster that the gateway knows of.
    pub fn network(&self) -> &Arc<Network> {
        &self.ledger.network
    }

    /// Returns the policy of the last block processed, also while the gateway is not ready.
    pub fn get_loaded_policy(&self) -> Option<&LoadedPolicy> {
        self.ledger.follower.policy()
    }

    /// Returns the smallest part of `positions` that covers those in batches that are not closed.
    pub fn find_open_positions(&self, positions: Range<u64>) -> Option<Range<u64>> {
        self.ledger.index_writer.find_open_positions(positions)
    }

    /// Returns the highest ordered position that is neither accepted nor refused, or before which a
    /// page can end because another process may have served its verdict.
    pub fn get_last_undecided_position(&self) -> Option<u64> {
        let (view, index_writer) = (self.get_read_view(), &self.ledger.index_writer);
        let unverified = (view.get_replica_verified_position())
            .and_then(|position| (position.max(1)..view.next_position).next_back());
        let recent =
            index_writer.find_last_pending_position(|sender, it| view.is_recent(sender, it));
        unverified.max(recent).max(index_writer.get_last_undecided_position())
    }

    /// The height of the last block processed.
    pub fn height(&self) -> u64 {
        self.ledger.height()
    }

    /// The first position after the last block processed.
    pub fn next_position(&self) -> u64 {
        self.ledger.next_position()
    }

    /// The verified beacon key.
    pub fn beacon_key(&self) -> Option<&BeaconKeyCertificate> {
        self.ledger.beacon_key()
    }

    /// Whether the gateway receives blocks as the ledger finalizes them.
    pub fn is_current(&self, now_ms: u64) -> bool {
        self.ledger.is_current(now_ms)
    }

    /// Whether the gateway has seen no member's new transaction for 30 s. It depends only on public blocks.
    pub fn is_ledger_idle(&self, now_ms: u64) -> bool {
        self.ledger.idle_start_ms.is_some_and(|start_ms| now_ms >= start_ms)
    }

    /// The shards that the ledger has given this process.
    pub fn get_owned_shards(&self) -> ShardSet {
        self.ledger.get_owned_shards()
    }

    /// Whether every attempt from before this process's first session is decided and in the index.
    pub fn has_complete_index(&self) -> bool {
        self.ledger.has_complete_index()
    }

    /// The number of payments that are neither accepted nor finally refused.
    pub fn pending_count(&self) -> usize {
        self.submissions.pending_count()
    }

    /// During an overload, returns by how much the queue's delay exceeds its target. Unless that is 0, a request
    /// with a new payment is rejected. A gateway that is not ready reports that instead.
    pub fn get_excess_delay_ms(&self, now_ms: u64) -> Option<u64> {
        (self.submissions.get_excess_delay_ms())
            .or_else(|| self.replicas.get_owner_excess_delay_ms(&self.ledger))
            .filter(|_| self.check_readiness(now_ms).is_ok())
    }

    /// The auditors that are left out of new draws.
    pub fn suspended_auditors(&self) -> &[AuditorId] {
        &self.ledger.suspended
    }

    /// Returns the congestion window: the most bytes of deals that may be committed and undecided.
    pub fn get_window_bytes(&self) -> usize {
        self.submissions.get_window_bytes()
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

    /// Returns the limits on an answer from a later read of the index.
    pub fn get_read_view(&self) -> ReadView {
        let mut view = self.reader().get_read_view();
        view.recency = self.replicas.get_recency();
        view
    }

    /// Returns the latest attempt of the payment with `id_tag` that this process knows of. Only
    /// [`Request::FindPayment`](crate::Request::FindPayment) gives a state that may be served.
    pub fn find_payment(&self, id_tag: Tag) -> Result<Option<Attempt>, GatewayError> {
        self.reader().find_payment(id_tag)
    }

    /// Compares `payment` with the one that has its id. If the result is `None`, this process cannot tell, and
    /// [`ContentMatch::from_repetition`] gives the answer.
    pub fn compare_content(
        &self,
        payment: &TaggedPayment,
    ) -> Result<Option<ContentMatch>, GatewayError> {
        match self.reader().compare_content(payment) {
            Err(GatewayError::Index(error)) if Unresolved::find_subject(&error).is_some() => {
                Ok(None)
            }
            result => result,
        }
    }

    /// Returns the certificate parts that the gateway holds in memory for `position`.
    pub fn collect_evidence(&self, position: u64) -> Evidence {
        self.reader().collect_evidence(position)
    }

    /// Whether this process has dealt `position` and counted its verdict, and the ledger has yet to record that.
    pub fn is_unrecorded(&self, position: u64) -> bool {
        let own_batch = self.submissions.find_own_batch(position);
        own_batch.is_some_and(|(batch, index)| batch.get_unrecorded().contains(index))
    }

    /// Returns the assembler for `position`, or `None` until the gateway has the beacon key.
    pub fn create_assembler(&self, position: u64) -> Option<CertificateAssembler> {
        self.reader().create_assembler(position)
    }

    /// Returns what the member has sent on the open `date`, as of the latest checkpoint or the one before. It sends nothing.
    pub fn get_sent_totals(&self, date: SettlementDate) -> Result<SentTotals, TotalsError> {
        self.sent_totals.get_totals(date, &self.ledger)
    }

    /// Returns the member's totals of `date`. It sends nothing.
    pub fn get_totals(&self, date: SettlementDate) -> Result<MemberTotals, TotalsError> {
        self.totals.get_totals(date, &self.ledger)
    }

    /// Whether [`Self::start_draining`] was called.
    pub fn is_draining(&self) -> bool {
        self.replicas.is_draining()
    }

    /// Whether enough ledger nodes are connected for a drain to finish.
    pub fn has_ledger_quorum(&self) -> bool {
        self.replicas.has_ledger_quorum(&self.ledger)
    }

    /// Whether every admitted payment is decided, and no shard is left that another process could own.
    pub fn is_drained(&self) -> bool {
        self.submissions.is_drained() && self.replicas.is_drained(&self.ledger)
    }
}
