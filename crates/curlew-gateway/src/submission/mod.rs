//! The main path of an admitted payment: it is committed, ordered and dealt, and its votes are counted.

mod batches;
mod congestion;
mod deal_frame;
pub(crate) mod dealer;
mod delivery;
pub(crate) mod jobs;
pub(crate) mod own_batch;
mod padding;
pub(crate) mod payments;
pub(crate) mod pipeline;
pub(crate) mod placeholders;
mod queue_delay;
mod reconnection;
mod round_trips;
mod substitutes;
mod voids;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_api::PaymentState;
use curlew_follower::pacing::Now;
use curlew_indexer::SessionId;
use curlew_messages::NodeId;
use curlew_messages::block::Header;
use curlew_messages::entry::Tag;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::BarReason;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::protocol::ProtocolVersion;

use self::congestion::CongestionController;
use self::jobs::{Job, JobOutput, Output};
use self::own_batch::OwnBatch;
use self::payments::Payments;
use self::queue_delay::QueueDelay;
use self::reconnection::Reconnection;
use self::voids::VoidQueue;
use self::votes::VoteQueue;
use crate::error::GatewayError;
use crate::keys::{GroupKeys, MemberKeys};
use crate::ledger::LedgerView;
use crate::ledger::sessions::Session;

/// The least time between two rounds of updates. Votes arrive from one holder after another, and
/// each round costs an index write and a response chunk for every open request.
const PUBLICATION_INTERVAL_MS: u64 = 8;

/// The payments and batches of this process.
pub(crate) struct Submissions {
    /// Loaded when the session opens.
    group_keys: Arc<GroupKeys>,
    pub(crate) payments: Payments,
    /// The unsettled batches of this process, by first position.
    pub(crate) own_batches: BTreeMap<u64, OwnBatch>,
    congestion: CongestionController,
    queue_delay: QueueDelay,
    /// The auditors whose connections are to be aborted.
    congested_auditors: BTreeSet<AuditorId>,
    pub(crate) reconnection: Reconnection,
    vote_queue: VoteQueue,
    pub(crate) voids: VoidQueue,
    /// The auditors that witnesses found late, until a vote of theirs is timely.
    late_auditors: BTreeSet<AuditorId>,
    publication_due_ms: u64,
    jobs: Vec<Job>,
}

impl Submissions {
    pub(crate) fn new(ledger: &LedgerView) -> Self {
        let timeout_ms = ledger.network.genesis().parameters.acceptance_timeout_ms;
        Self {
            group_keys: Arc::default(),
            payments: Payments::default(),
            own_batches: BTreeMap::new(),
            congestion: CongestionController::new(timeout_ms, ledger.replica_config.count),
            queue_delay: QueueDelay::default(),
            congested_auditors: BTreeSet::new(),
            reconnection: Reconnection::default(),
            vote_queue: VoteQueue::default(),
            voids: VoidQueue::default(),
            late_auditors: BTreeSet::new(),
            publication_due_ms: 0,
            jobs: Vec::new(),
        }
    }

    pub(crate) fn set_uplink_rate(&mut self, megabits_per_second: u32) {
        self.congestion.set_uplink_rate(megabits_per_second);
    }

    pub(crate) fn get_window_bytes(&self) -> usize {
        self.congestion.window_bytes()
    }

    /// The number of payments that are neither accepted nor finally refused.
    pub(crate) fn pending_count(&self) -> usize {
        self.payments.pipeline.pending_count()
    }

    /// During an overload, returns by how much the queue's delay exceeds its target.
    pub(crate) fn get_excess_delay_ms(&self) -> Option<u64> {
        self.queue_delay.get_excess_ms(self.payments.pipeline.get_queue_length())
    }

    /// Whether every admitted payment is decided, and that is published.
    pub(crate) fn is_drained(&self) -> bool {
        let Payments { unreported_acceptances, updates, .. } = &self.payments;
        self.pending_count() == 0 && unreported_acceptances.is_empty() && updates.is_empty()
    }

    /// Call it once the index has the block that opened the first session.
    pub(crate) fn load_group_keys(
        &mut self,
        ledger: &LedgerView,
        keys: &MemberKeys,
    ) -> Result<(), GatewayError> {
        self.group_keys =
            GroupKeys::load(ledger.index_writer.index(), &ledger.network, keys)?.into();
        Ok(())
    }

    /// Starts the commit jobs that are due.
    pub(crate) fn start_submissions(&mut self, now: Now, ledger: &LedgerView, outbox: &mut Outbox) {
        let (Session::Open(number), Some(policy)) = (ledger.session, ledger.follower.policy())
        else {
            return;
        };
        if self.awaits_reconnection(ledger) {
            return;
        }
        let session = SessionId { number, nonce: ledger.nonce };
        let pipeline = &mut self.payments.pipeline;
        let initial_length = pipeline.get_queue_length();
        let jobs = std::iter::from_fn(|| {
            pipeline.poll_commit_job(
                now,
                ledger,
                session,
                policy,
                &self.group_keys,
                &mut self.congestion,
            )
        });
        self.jobs.extend(jobs.map(Job::Commit));
        let length = pipeline.get_queue_length();
        self.queue_delay.record_queue(
            now.time_ms,
            now.block_time_ms,
            initial_length - length,
            length,
        );
        let unordered_bytes = pipeline.count_unordered_bytes();
        if let Some(sent_ms) = self.congestion.poll_round_trip_ping(now.time_ms, unordered_bytes) {
            send_pings(sent_ms, &ledger.connected_auditors, outbox);
        }
        let auditors = &ledger.connected_auditors;
        if ledger.network.member_version() >= ProtocolVersion::V5
            && let Some((length, sent_ms)) =
                self.congestion.poll_padding(now.time_ms, unordered_bytes, auditors)
        {
            let frame = Message::Padding(&vec![0; length]).to_frame();
            auditors.iter().for_each(|&id| outbox.send_frame(NodeId::Auditor(id), frame.clone()));
            send_pings(sent_ms, auditors, outbox);
        }
    }

    /// Whether a batch would be refused for lack of the connections that this process has aborted. Its deals would
    /// also delay their handshakes. A sole gateway reconnects over an empty uplink.
    fn awaits_reconnection(&self, ledger: &LedgerView) -> bool {
        ledger.is_replicated()
            && 4 * self.reconnection.count_auditors() > ledger.connected_auditors.len()
    }

    /// Returns when [`Self::start_submissions`] starts one without further input.
    pub(crate) fn get_submission_due_time(&self, ledger: &LedgerView) -> Option<u64> {
        (self.payments.pipeline.get_due_time(ledger.follower.get_block_time(), &self.congestion))
            .filter(|_| !self.awaits_reconnection(ledger))
    }

    /// Sends the submissions again that the ledger is late with, and pings the holders of overdue batches.
    pub(crate) fn handle_tick(&mut self, now: Now, ledger: &mut LedgerView, outbox: &mut Outbox) {
        self.reconnection.handle_tick();
        for entry in self.payments.pipeline.poll_resubmissions(now) {
            ledger.follower.broadcast_entry(now.time_ms, entry, outbox);
        }
        let list_holders = |batch| self.own_batches.get(&batch)?.list_connected_holders(ledger);
        let unordered_bytes = self.payments.pipeline.count_unordered_bytes();
        let (sent_ms, recipients) =
            self.congestion.handle_tick(now.time_ms, unordered_bytes, list_holders);
        send_pings(sent_ms, &recipients, outbox);
    }

    pub(crate) fn handle_pong(&mut self, now_ms: u64, auditor: AuditorId, sent_ms: u64) {
        self.congestion.handle_pong(now_ms, auditor, sent_ms);
    }

    pub(crate) fn handle_disconnection(&mut self, auditor: AuditorId) {
        self.congestion.handle_disconnection(auditor);
    }

    pub(crate) fn take_congested_auditors(&mut self) -> BTreeSet<AuditorId> {
        self.reconnection.add_auditors(&self.congested_auditors);
        std::mem::take(&mut self.congested_auditors)
    }

    pub(crate) fn take_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.jobs)
    }

    /// Sends the submission or the deals of a finished job.
    pub(crate) fn handle_job_output(
        &mut self,
        now_ms: u64,
        JobOutput(output): JobOutput,
        ledger: &mut LedgerView,
        outbox: &mut Outbox,
    ) {
        match output {
            Output::Committed(output) => {
                let now = ledger.follower.get_now(now_ms);
                if let Some(output) = self.payments.pipeline.handle_committed(now, output) {
                    output.deposit_key(&ledger.network, outbox);
                    ledger.follower.broadcast_entry(now_ms, &output.entry, outbox);
                }
            }
            Output::Dealt(dealt) => self.send_deals(now_ms, dealt, ledger, outbox),
        }
    }

    /// Handles the end of the block with `header`, whose events are applied.
    pub(crate) fn finish_block(&mut self, now_ms: u64, header: &Header) {
        self.payments.pipeline.record_block(now_ms);
        if let Some(policy) = header.policy {
            self.payments.pipeline.void_outdated_submissions(policy.version);
        }
        // Only changes from votes wait. A delayed acceptance or refusal could reach a client after
        // a lookup has shown it a later state.
        self.publication_due_ms = 0;
    }

    /// Returns when [`Self::poll_updates`] has any without further input.
    pub(crate) fn get_publication_due_time(&self) -> Option<u64> {
        (!self.payments.updates.is_empty()).then_some(self.publication_due_ms)
    }

    /// Returns the new states of payments if they are due, after it has written the index that shows them.
    pub(crate) fn poll_updates(
        &mut self,
        now_ms: u64,
        ledger: &mut LedgerView,
    ) -> Result<Vec<(Tag, PaymentState)>, GatewayError> {
        for id_tag in self.payments.pipeline.remove_ineligible_payments() {
            let state = PaymentState::Refused(BarReason::MemberNotEligible.into());
            self.payments.updates.push((id_tag, state));
            // The refusal frees the payment id, so it must precede the next admission.
            self.publication_due_ms = 0;
        }
        if self.get_publication_due_time().is_none_or(|due_ms| now_ms < due_ms) {
            return Ok(Vec::new());
        }
        self.publication_due_ms = now_ms + PUBLICATION_INTERVAL_MS;
        if ledger.index_writer.has_changes() {
            ledger.index_writer.write_changes()?;
        }
        self.payments.statistics.publication_count += 1;
        Ok(std::mem::take(&mut self.payments.updates))
    }
}

fn send_pings(sent_ms: u64, auditors: &BTreeSet<AuditorId>, outbox: &mut Outbox) {
    for &auditor in auditors {
        outbox.send(NodeId::Auditor(auditor), &Message::Ping(sent_ms));
    }
}
