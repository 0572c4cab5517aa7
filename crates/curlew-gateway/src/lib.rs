//! The gateway's state machine: it commits to a member's payments, deals their shares, retries
//! refusals, and counts the holders' votes.
//!
//! It keeps no plaintext, seed or share on disk. After a start it opens a new session on the ledger
//! and waits for its earlier batches to be decided, so the index is complete before it admits a
//! payment.

mod admission;
#[cfg(feature = "byzantine")]
pub mod byzantine;
mod error;
mod keys;
mod ledger;
mod ledger_events;
mod reads;
mod replicas;
mod requests;
mod submission;
mod tags;
mod verdict_durability;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::BeaconKeyCertificate;
use curlew_follower::LoadedPolicy;
use curlew_follower::stages::Stage;
use curlew_indexer::SessionId;
use curlew_indexer::index::Index;
use curlew_messages::entry::Tag;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::relay::TunnelEvent;
use curlew_messages::{Network, NodeId};
use curlew_rules::MemberId;

pub use self::admission::payments::Rejection;
pub use self::error::GatewayError;
pub use self::keys::{
    MemberKeys, NONCE_PREFIX, count_rotations, create_session_nonce, parse_session_nonce,
};
use self::ledger::LedgerView;
use self::ledger::catch_up::CatchUp;
use self::ledger::sessions::Session;
pub use self::reads::certificates::{AssemblyError, CertificateAssembler};
pub use self::reads::lookup::Attempt;
pub use self::reads::previous_closing::matches_previous_closing;
pub use self::reads::recovery;
pub use self::reads::statistics::GatewayStatistics;
pub use self::reads::totals::TotalsError;
use self::reads::totals::TotalsFetcher;
use self::replicas::Replicas;
pub use self::replicas::{
    AdviceCommand, AdviceGap, AdviceMark, AdviceResult, Presentation, ReplicaConfig, ReplicaFrame,
    SealedTransaction,
};
pub use self::requests::{Admission, ClientOutput, Request, RequestId, Response};
use self::submission::Submissions;
use self::submission::jobs::Output;
pub use self::submission::jobs::{CommitJob, DealJob, Job, JobOutput};
use self::submission::own_batch::OwnBatch;
pub use self::submission::pipeline::MAX_PENDING_COUNT;
pub use self::tags::{TaggedPayment, derive_id_tag};
use self::verdict_durability::VerdictDurability;

/// How often retransmissions and the follower's timers are checked.
const TICK_INTERVAL_MS: u64 = 100;
/// The least time between two rounds of updates. Votes arrive from one holder after another, and
/// each round costs an index write and a response chunk for every open request.
const PUBLICATION_INTERVAL_MS: u64 = 8;

/// The state machine.
pub struct Gateway {
    keys: MemberKeys,
    ledger: LedgerView,
    catch_up: CatchUp,
    submissions: Submissions,
    durability: VerdictDurability,
    replicas: Replicas,
    totals: TotalsFetcher,
    connected_auditors: BTreeSet<AuditorId>,
    last_request_id: RequestId,
    client_outputs: Vec<ClientOutput>,
    tick_due_ms: u64,
    outbox: Outbox,
}

impl Gateway {
    /// Creates the gateway over `index`. `nonce` is fresh and random for every start; the session
    /// uses [`create_session_nonce`] of it.
    pub fn new(
        network: Arc<Network>,
        member: MemberId,
        replicas: ReplicaConfig,
        keys: MemberKeys,
        index: Index,
        nonce: Tag,
    ) -> Result<Self, GatewayError> {
        let mut outbox = Outbox::default();
        let node_index = usize::from(member.0) + usize::from(replicas.own.0);
        let rotation_count = count_rotations(&network, member, keys.current.public_key());
        let nonce = create_session_nonce(rotation_count, replicas.count, nonce);
        let ledger = LedgerView::open(network, member, nonce, node_index, index, &mut outbox)?;
        let index = ledger.index_writer.index();
        Ok(Self {
            keys,
            catch_up: CatchUp::new(&ledger.index_writer, node_index)?,
            submissions: Submissions::default(),
            durability: VerdictDurability::load(index)?,
            replicas: Replicas::new(replicas, node_index),
            totals: TotalsFetcher::open(member, index)?,
            ledger,
            connected_auditors: BTreeSet::new(),
            last_request_id: RequestId::default(),
            client_outputs: Vec::new(),
            tick_due_ms: 0,
            outbox,
        })
    }

    /// Returns the policy in force, or why the gateway takes no payment from a client.
    pub fn check_readiness(&self, now_ms: u64) -> Result<&LoadedPolicy, &'static str> {
        let policy = self.check_admission(now_ms)?;
        if self.is_starting() {
            return Err("the gateway is connecting to the member's other gateway processes");
        }
        self.check_replica_readiness().map(|()| policy)
    }

    /// Returns the policy in force, or why the process admits no payment in its own shards.
    fn check_admission(&self, now_ms: u64) -> Result<&LoadedPolicy, &'static str> {
        self.ledger.follower.check_progress(now_ms)?;
        if !self.ledger.follower.is_synchronized(now_ms) {
            return Err("the gateway is not synchronized with the ledger");
        }
        if !self.has_complete_index() {
            return Err("the gateway is resolving the payments of its previous run");
        }
        self.ledger.follower.policy().ok_or(curlew_api::NO_POLICY_REASON)
    }

    /// The network at the latest roster that the gateway knows of.
    pub fn network(&self) -> &Arc<Network> {
        &self.ledger.network
    }

    /// Returns the policy of the last block processed, also while the gateway is not ready.
    pub fn get_loaded_policy(&self) -> Option<&LoadedPolicy> {
        self.ledger.follower.policy()
    }

    /// The height of the last block processed.
    pub fn height(&self) -> u64 {
        self.ledger.index_writer.cursor.height
    }

    /// The first position after the last block processed.
    pub fn next_position(&self) -> u64 {
        self.ledger.index_writer.cursor.next_position
    }

    /// Returns the smallest part of `positions` that covers those in batches that are not closed.
    pub fn find_open_positions(&self, positions: Range<u64>) -> Option<Range<u64>> {
        self.ledger.index_writer.find_open_positions(positions)
    }

    /// Returns the highest ordered position that is neither accepted nor refused, or before which a
    /// replica's page can end because another process may have served its verdict.
    pub fn get_last_undecided_position(&self) -> Option<u64> {
        let unverified = match self.get_recovery() {
            recovery::Recovery::Replicated { verified_position, .. } => {
                (verified_position.max(1)..self.next_position()).next_back()
            }
            _ => None,
        };
        unverified.or_else(|| self.ledger.index_writer.get_last_undecided_position())
    }

    /// The verified beacon key.
    pub fn beacon_key(&self) -> Option<&BeaconKeyCertificate> {
        self.ledger.follower.beacon_key().map(|(certificate, _)| certificate)
    }

    /// Handles the start or the end of a connection.
    pub fn handle_connection(&mut self, peer: NodeId, is_connected: bool) {
        match peer {
            NodeId::Ledger(firm) => {
                self.replicas.handle_ledger_connection(firm, is_connected);
                self.handle_catch_up_connection(firm, is_connected);
                self.ledger.follower.handle_connection(firm, is_connected, &mut self.outbox)
            }
            NodeId::Auditor(auditor) if is_connected => {
                self.totals.send_request(auditor, &mut self.outbox);
                self.connected_auditors.insert(auditor);
                self.resend_deals(auditor);
            }
            NodeId::Auditor(auditor) => drop(self.connected_auditors.remove(&auditor)),
            _ => {
                if let Some((_, replica)) =
                    peer.as_replica().filter(|it| it.0 == self.ledger.member)
                {
                    self.handle_replica_connection(replica, is_connected);
                }
            }
        }
    }

    /// Handles an `event` of the tunnels that carry deals to the auditors without a connection.
    pub fn handle_tunnel_event(&mut self, event: TunnelEvent) {
        if let TunnelEvent::Opened(auditor) = event {
            self.resend_deals(auditor);
        }
    }

    fn resend_deals(&mut self, auditor: AuditorId) {
        self.submissions
            .own_batches
            .values()
            .for_each(|batch| batch.resend_deal(auditor, &mut self.outbox));
    }

    /// Handles a message from an authenticated peer. An unexpected one is dropped.
    pub fn handle_message(
        &mut self,
        now_ms: u64,
        sender: NodeId,
        message: Message<'_>,
    ) -> Result<(), GatewayError> {
        self.ledger.activity.advance_time(now_ms);
        match (sender, message) {
            (NodeId::Ledger(firm), Message::LateSeats(batch, seats)) => {
                self.handle_late_seats(now_ms, firm, batch, seats);
            }
            (NodeId::Ledger(firm), Message::Height { request_id, height }) => {
                self.handle_height(now_ms, firm, request_id, height);
            }
            (_, Message::VotesStored(batch, indices)) => {
                self.handle_votes_stored(sender, batch, indices)
            }
            (NodeId::Ledger(firm), Message::Pruned(event)) => self.catch_up.add_offer(firm, event),
            (NodeId::Ledger(firm), Message::SegmentReply { request_id, reply }) => {
                self.handle_segment_reply(now_ms, firm, request_id, reply)?;
            }
            (NodeId::Ledger(_), Message::Entries { height, entries })
                if !self.catch_up.is_importing() =>
            {
                self.handle_entries(height, entries)?;
            }
            (NodeId::Ledger(firm), message) => {
                self.ledger.follower.handle_message(now_ms, firm, message, &mut self.outbox);
                self.apply_blocks(now_ms)?;
            }
            (NodeId::Auditor(auditor), Message::Totals(date, shares)) => {
                self.totals.handle_reply(&self.ledger.network, auditor, date, &shares);
            }
            (NodeId::Auditor(auditor), Message::Votes(votes)) => {
                self.queue_votes(now_ms, auditor, votes);
            }
            (NodeId::Auditor(auditor), Message::HeldBatches { request_ms, height, batches }) => {
                self.handle_held_batches(now_ms, auditor, request_ms, height, batches);
            }
            _ => {}
        }
        Ok(())
    }

    /// Handles the output of a job from [`Self::poll_jobs`].
    pub fn handle_job_output(&mut self, now_ms: u64, JobOutput(output): JobOutput) {
        match output {
            Output::Committed(output) => {
                let now = self.ledger.follower.get_now(now_ms);
                if let Some(output) =
                    self.submissions.payments.pipeline.handle_committed(now, output)
                {
                    self.ledger.follower.broadcast_entry(now_ms, &output.entry, &mut self.outbox);
                }
            }
            Output::Dealt(dealt) => {
                if let Some(batch) = self.submissions.own_batches.get_mut(&dealt.batch) {
                    let (count, duration_ms) =
                        (batch.records.len(), now_ms - batch.ordered_at.time_ms);
                    self.submissions.payments.pipeline.stage_times.record(
                        Stage::Proof,
                        count,
                        duration_ms,
                    );
                    batch.dealt_ms = now_ms;
                    let first_position = dealt.batch;
                    batch.send_deals(dealt, &mut self.outbox);
                    self.deal_seats_of_late_auditors(first_position);
                }
            }
        }
    }

    /// Starts what is due and writes the index. Call it after each round of input, before
    /// [`Self::poll_client_outputs`], and at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        self.ledger.activity.advance_time(now_ms);
        self.ledger.follower.handle_block_timeout(now_ms, &mut self.outbox);
        self.apply_blocks(now_ms)?;
        let now = self.ledger.follower.get_now(now_ms);
        self.advance_verdict_queries(now_ms)?;
        if now_ms >= self.tick_due_ms {
            self.tick_due_ms = now_ms + TICK_INTERVAL_MS;
            self.advance_unrecorded_verdicts(now)?;
            if !self.ledger.follower.is_synchronized(now_ms) {
                self.ledger.activity.suspend_measurement();
            }
            self.ledger.follower.handle_timeout(now_ms, &mut self.outbox);
            self.totals.send_requests(now_ms, &self.ledger.network, &mut self.outbox);
            for entry in self.submissions.payments.pipeline.poll_resubmissions(now) {
                self.ledger.follower.broadcast_entry(now_ms, entry, &mut self.outbox);
            }
            self.advance_acceptance_relay(now_ms)?;
            self.handle_catch_up_tick(now_ms)?;
            self.handle_replica_tick(now_ms)?;
            self.send_claim(now_ms);
        }
        self.advance_replicas(now_ms)?;
        match (self.ledger.session, self.ledger.follower.policy()) {
            (Session::Opening, _) => self.send_claim(now_ms),
            (Session::Open(number), Some(policy)) => {
                let session = SessionId { number, nonce: self.ledger.nonce };
                let pipeline = &mut self.submissions.payments.pipeline;
                pipeline.apply_roster(&self.ledger.network);
                let jobs = std::iter::from_fn(|| {
                    pipeline.poll_commit_job(
                        now,
                        self.ledger.member,
                        session,
                        policy,
                        &self.submissions.group_keys,
                    )
                });
                self.submissions.jobs.extend(jobs.map(Job::Commit));
            }
            _ => {}
        }
        if self.get_vote_due_time().is_some_and(|due_ms| now_ms >= due_ms) {
            self.count_queued_votes(now_ms);
        }
        self.publish_due_updates(now_ms)?;
        self.advance_replicas(now_ms)
    }

    /// Returns when to call [`Self::handle_timeout`] if no input arrives.
    pub fn poll_timeout(&self) -> u64 {
        let submission_ms =
            self.submissions.payments.pipeline.get_due_time(self.ledger.follower.get_block_time());
        let publication_ms = (!self.submissions.payments.updates.is_empty())
            .then_some(self.submissions.publication_due_ms);
        let (block_ms, vote_ms) =
            (self.ledger.follower.poll_block_timeout(), self.get_vote_due_time());
        let due_times = [submission_ms, publication_ms, block_ms, vote_ms];
        due_times.into_iter().flatten().fold(self.tick_due_ms, u64::min)
    }

    /// Removes and returns the frames to send.
    pub fn poll_frames(&mut self) -> Vec<(NodeId, Bytes)> {
        self.outbox.take()
    }

    /// Removes and returns the jobs to run.
    pub fn poll_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.submissions.jobs)
    }

    fn find_own_batch(&self, position: u64) -> Option<(&OwnBatch, usize)> {
        let (first_position, batch) =
            self.submissions.own_batches.range(..=position).next_back()?;
        let index = usize::try_from(position - first_position).ok()?;
        (index < batch.records.len()).then_some((batch, index))
    }
}
