//! The gateway's state machine: it commits to a member's payments, deals their shares, retries
//! refusals, and counts the holders' votes.
//!
//! It keeps no plaintext, seed or share on disk. After a start it opens a new session on the ledger
//! and waits for its earlier batches to be decided, so the index is complete before it admits a
//! payment.
//!
//! [`Gateway`] routes each input to a part. A part owns its state, and borrows only parts above it:
//!
//! | part | job |
//! | --- | --- |
//! | `ledger` | follows the ledger, and keeps the index and the session |
//! | `submission` | commits and deals payments, and counts their votes |
//! | `verdict_durability` | keeps served verdicts final while the ledger does not record them |
//! | `reads` | answers lookups, and assembles certificates and totals |
//! | `admission` | decides what a request does with each payment or statement |
//! | `replicas` | forwards requests to the owners of their shards, and takes over from failed ones |

mod admission;
mod advice_log;
#[cfg(feature = "byzantine")]
pub mod byzantine;
mod error;
mod keys;
mod ledger;
mod ledger_events;
mod queries;
mod reads;
mod replicas;
mod requests;
mod submission;
mod tags;
mod verdict_durability;

use std::sync::Arc;

use bytes::Bytes;
use curlew_follower::TICK_INTERVAL_MS;
use curlew_follower::pacing::Now;
use curlew_follower::recency::ReadBarrier;
use curlew_indexer::index::Index;
use curlew_indexer::skipped_log::Unresolved;
use curlew_messages::entry::{EntryBody, Tag};
use curlew_messages::message::{Message, Outbox};
use curlew_messages::relay::TunnelEvent;
use curlew_messages::shards::{ReplicaId, create_session_nonce};
use curlew_messages::void::{VoidRequest, VoidTerms};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::MemberId;
use curlew_timers::TimerTable;

use self::admission::Admitter;
pub use self::admission::comparison::ContentMatch;
pub use self::admission::{Admission, Rejection};
pub use self::advice_log::{
    AdviceCommand, AdviceGap, AdviceMark, AdviceResult, FIRST_ALIAS, FinalAdvice, Presentation,
    SealedTransaction,
};
pub use self::error::GatewayError;
pub use self::keys::{MemberKeys, count_rotations};
use self::ledger::LedgerView;
pub use self::ledger::sessions::ReplicaConfig;
use self::ledger::sessions::Session;
use self::reads::Reader;
pub use self::reads::certificates::{AssemblyError, CertificateAssembler};
pub use self::reads::lookup::Attempt;
use self::reads::lookup::FOREIGN_SHARD_REASON;
pub use self::reads::previous_closing::compare_with_filed_statements;
use self::reads::sent_totals::SentTotalsFetcher;
pub use self::reads::totals::TotalsError;
use self::reads::totals::TotalsFetcher;
pub use self::reads::view::{INCOMPLETE_INDEX_REASON, ReadView, UNRECORDED_VERDICT_REASON};
pub use self::replicas::ReplicaFrame;
use self::replicas::{ReplicaContext, Replicas};
pub use self::requests::{ClientOutput, Request, RequestId, Response};
use self::submission::Submissions;
pub use self::submission::jobs::{CommitJob, DealJob, Job, JobOutput};
pub use self::submission::payments::GatewayStatistics;
pub use self::submission::pipeline::MAX_PENDING_COUNT;
pub use self::tags::{TaggedPayment, derive_id_tag};
use self::verdict_durability::{ACCEPTANCE_REQUEST_ID, DurabilityContext, VerdictDurability};

/// The interval of periodic work while the ledger is [idle](Gateway::is_ledger_idle). It is a multiple of the other.
pub const IDLE_TICK_INTERVAL_MS: u64 = 500;

/// What the gateway waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// The next round of retransmissions and heartbeats.
    Tick,
    /// The follower's request for a late block.
    Block,
    /// The next request for the member's sent totals.
    SentTotals,
    /// The next request for the member's totals.
    Totals,
    /// The next submission of queued payments.
    Submission,
    /// The next entry of voids.
    Voids,
    /// The signature check of the queued votes.
    Votes,
    /// The next round of updates for the clients.
    Publication,
}

/// The state machine.
pub struct Gateway {
    keys: MemberKeys,
    ledger: LedgerView,
    submissions: Submissions,
    durability: VerdictDurability,
    replicas: Replicas,
    totals: TotalsFetcher,
    sent_totals: SentTotalsFetcher,
    last_request_id: RequestId,
    client_outputs: Vec<ClientOutput>,
    timers: TimerTable<Timer>,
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
        let mut ledger =
            LedgerView::open(network, member, replicas, nonce, node_index, index, &mut outbox)?;
        ledger.check_skipped_log(&keys)?;
        let index = ledger.index_writer.index();
        let mut timers = TimerTable::default();
        timers.set(Timer::Tick, 0);
        Ok(Self {
            keys,
            submissions: Submissions::new(&ledger),
            durability: VerdictDurability::load(&ledger)?,
            replicas: Replicas::new(replicas, node_index),
            totals: TotalsFetcher::open(member, index)?,
            sent_totals: SentTotalsFetcher::open(&ledger)?,
            ledger,
            last_request_id: RequestId::default(),
            client_outputs: Vec::new(),
            timers,
            outbox,
        })
    }

    /// Sets the class in this process's configuration. The member's other processes pad to at least that one.
    pub fn with_size_class(mut self, size_class: curlew_rules::SizeClass) -> Self {
        self.replicas.size_class = size_class;
        self
    }

    /// Sets the latest protocol version of each connected process of this member.
    pub fn set_replica_versions(&mut self, versions: &[(NodeId, u8)]) {
        let peers =
            versions.iter().filter(|it| it.1 >= curlew_messages::ProtocolVersion::V5.into());
        self.replicas.upgraded_peers = peers.filter_map(|it| Some(it.0.as_replica()?.1)).collect();
    }

    /// Sets the terms of every payment that this process submits.
    pub fn with_void_terms(mut self, terms: VoidTerms) -> Self {
        self.submissions.payments.pipeline.void_terms = terms;
        self
    }

    /// Makes a sole gateway [skip its member's log](curlew_indexer::skipped_log) if its index lacks more than
    /// `position_count` positions. The caller must then resolve subjects and import that log.
    pub fn with_max_imported_positions(mut self, position_count: u64) -> Self {
        self.ledger.catch_up.max_imported_position_count = position_count;
        self
    }

    /// Handles the start or the end of a connection.
    pub fn handle_connection(&mut self, peer: NodeId, is_connected: bool) {
        match peer {
            NodeId::Ledger(firm) => {
                self.replicas.handle_ledger_connection(firm, is_connected);
                self.ledger.handle_catch_up_connection(firm, is_connected, &mut self.outbox);
                self.ledger.follower.handle_connection(firm, is_connected, &mut self.outbox)
            }
            NodeId::Auditor(auditor) if is_connected => {
                self.totals.send_request(auditor, &mut self.outbox);
                self.ledger.connected_auditors.insert(auditor);
                self.submissions.resend_deals(auditor, &mut self.outbox);
            }
            NodeId::Auditor(auditor) => {
                self.ledger.connected_auditors.remove(&auditor);
                self.submissions.handle_disconnection(auditor);
            }
            _ => {
                if let Some((_, replica)) =
                    peer.as_replica().filter(|it| it.0 == self.ledger.member)
                {
                    self.replica_context().handle_replica_connection(replica, is_connected);
                }
            }
        }
    }

    /// Handles an `event` of the tunnels that carry deals to the auditors without a connection.
    pub fn handle_tunnel_event(&mut self, event: TunnelEvent) {
        if let TunnelEvent::Opened(auditor) = event {
            self.submissions.resend_deals(auditor, &mut self.outbox);
        }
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
                self.submissions.handle_late_seats(
                    now_ms,
                    firm,
                    batch,
                    seats,
                    &self.ledger,
                    &mut self.outbox,
                );
            }
            (NodeId::Ledger(firm), Message::Height { request_id, height }) => {
                self.replica_context().handle_height(now_ms, firm, request_id, height);
            }
            (_, Message::VotesStored(batch, indices)) => {
                self.durability_context().handle_votes_stored(sender, batch, indices)
            }
            (NodeId::Ledger(firm), Message::StoredVotes(batches)) => {
                self.durability_context().handle_stored_votes(now_ms, firm, batches)
            }
            (
                NodeId::Ledger(_),
                Message::Evidence { request_id: ACCEPTANCE_REQUEST_ID, evidence },
            ) => {
                if let Some(event) = evidence.acceptance {
                    self.durability_context().handle_acceptance(now_ms, event)?;
                }
            }
            (NodeId::Ledger(firm), Message::Pruned(event)) => {
                self.ledger.catch_up.add_offer(firm, event)
            }
            (NodeId::Ledger(firm), Message::SegmentReply { request_id, reply }) => {
                let has_imported = self.ledger.handle_segment_reply(
                    now_ms,
                    firm,
                    request_id,
                    reply,
                    &mut self.outbox,
                )?;
                if has_imported {
                    self.durability.handle_import(&self.ledger)?;
                    self.sent_totals.clear(&mut self.ledger);
                    self.totals =
                        TotalsFetcher::open(self.ledger.member, self.ledger.index_writer.index())?;
                }
            }
            (NodeId::Ledger(_), Message::Entries { height, entries })
                if !self.ledger.catch_up.is_importing() =>
            {
                self.replica_context().handle_entries(height, entries)?;
            }
            (NodeId::Ledger(firm), message) => {
                self.ledger.follower.handle_message(now_ms, firm, message, &mut self.outbox);
                self.apply_blocks(now_ms)?;
            }
            (NodeId::Auditor(auditor), Message::GroupTotals(share)) => {
                self.sent_totals.handle_reply(&self.ledger, &self.keys, auditor, &share);
            }
            (NodeId::Auditor(auditor), Message::Totals(date, shares)) => {
                self.totals.handle_reply(&self.ledger.network, auditor, date, &shares);
            }
            (NodeId::Auditor(auditor), Message::Pong(sent_ms)) => {
                self.submissions.handle_pong(now_ms, auditor, sent_ms);
            }
            (NodeId::Auditor(auditor), Message::Votes(votes)) => {
                self.submissions.queue_votes(now_ms, auditor, votes, &mut self.ledger);
            }
            (NodeId::Auditor(auditor), Message::HeldBatches { request_ms, height, batches }) => {
                self.durability_context()
                    .handle_held_batches(now_ms, auditor, request_ms, height, batches);
            }
            _ => {}
        }
        Ok(())
    }

    /// Handles the output of a job from [`Self::poll_jobs`].
    pub fn handle_job_output(&mut self, now_ms: u64, output: JobOutput) {
        self.submissions.handle_job_output(now_ms, output, &mut self.ledger, &mut self.outbox);
        self.set_timers();
    }

    /// Starts what is due and writes the index. Call it after each round of input, before
    /// [`Self::poll_client_outputs`], and at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        self.ledger.activity.advance_time(now_ms);
        self.ledger.follower.handle_block_timeout(now_ms, &mut self.outbox);
        self.apply_blocks(now_ms)?;
        let now = self.ledger.follower.get_now(now_ms);
        self.durability_context().advance_verdict_queries(now_ms)?;
        self.durability_context().request_acceptances(now_ms)?;
        if self.timers.take_expired(Timer::Tick, now_ms) {
            self.handle_tick(now)?;
        }
        self.totals.send_requests(now_ms, &self.ledger.network, &mut self.outbox);
        self.sent_totals.send_requests(now_ms, &self.ledger, &mut self.outbox);
        self.replica_context().advance_replicas(now_ms)?;
        if self.ledger.session == Session::Opening {
            self.send_claim(now_ms);
        }
        self.submissions.start_submissions(now, &self.ledger, &mut self.outbox);
        self.send_voids(now_ms);
        if self.submissions.get_vote_due_time().is_some_and(|due_ms| now_ms >= due_ms) {
            self.submissions.count_queued_votes(now_ms, &mut self.ledger);
        }
        self.durability_context().serve_receipted_verdicts(now_ms)?;
        self.replica_context().publish_due_updates(now_ms)?;
        self.replica_context().advance_replicas(now_ms)?;
        self.timers
            .set(Timer::Tick, (now_ms + 1).next_multiple_of(self.get_tick_interval_ms(now_ms)));
        self.set_timers();
        Ok(())
    }

    /// Ledger nodes can see the times of ticks, so no request but a payment may change the result.
    fn get_tick_interval_ms(&self, now_ms: u64) -> u64 {
        let is_idle = self.is_ledger_idle(now_ms)
            && self.ledger.is_current(now_ms)
            && !self.ledger.is_replicated()
            && self.submissions.pending_count() == 0
            && self.submissions.own_batches.is_empty();
        if is_idle { IDLE_TICK_INTERVAL_MS } else { TICK_INTERVAL_MS }
    }

    fn handle_tick(&mut self, now @ Now { time_ms: now_ms, .. }: Now) -> Result<(), GatewayError> {
        self.durability_context().advance_unrecorded_verdicts(now)?;
        if !self.ledger.follower.is_synchronized(now_ms) {
            self.ledger.activity.suspend_measurement();
        }
        self.ledger.follower.handle_timeout(now_ms, &mut self.outbox);
        self.submissions.handle_tick(now, &mut self.ledger, &mut self.outbox);
        self.durability_context().advance_acceptance_relay(now_ms)?;
        self.ledger.handle_catch_up_tick(now_ms, &mut self.outbox)?;
        self.ledger.check_skipped_log(&self.keys)?;
        self.replica_context().handle_replica_tick(now_ms)?;
        self.send_claim(now_ms);
        Ok(())
    }

    /// Sets the timers whose deadlines follow from the state of a part.
    fn set_timers(&mut self) {
        let Self { timers, ledger, submissions, totals, .. } = self;
        timers.set(Timer::Block, ledger.follower.poll_block_timeout());
        timers.set(Timer::Totals, totals.get_due_time());
        timers.set(Timer::SentTotals, self.sent_totals.get_due_time());
        timers.set(Timer::Submission, submissions.get_submission_due_time(ledger));
        timers.set(Timer::Voids, submissions.voids.get_due_time());
        timers.set(Timer::Votes, submissions.get_vote_due_time());
        timers.set(Timer::Publication, submissions.get_publication_due_time());
    }

    /// Returns when to call [`Self::handle_timeout`] if no input arrives.
    pub fn poll_timeout(&self) -> u64 {
        self.timers.next_timeout().expect("the tick timer is always set")
    }

    /// Removes and returns the frames to send.
    pub fn poll_frames(&mut self) -> Vec<(NodeId, Bytes)> {
        self.outbox.take()
    }

    /// Removes and returns the peers whose connections must be aborted, because their queues hold deals that the
    /// ledger has refused, or copies of blocks.
    pub fn poll_aborted_connections(&mut self) -> Vec<NodeId> {
        let auditors = self.submissions.take_congested_auditors().into_iter().map(NodeId::Auditor);
        auditors.chain(self.ledger.follower.poll_aborted_connections()).collect()
    }

    /// Removes and returns the jobs to run.
    pub fn poll_jobs(&mut self) -> Vec<Job> {
        self.submissions.take_jobs()
    }

    /// Starts `request`. Its response comes from [`Self::poll_client_outputs`].
    pub fn start_request(
        &mut self,
        now_ms: u64,
        request: Request,
    ) -> Result<RequestId, GatewayError> {
        self.last_request_id.0 += 1;
        let id = self.last_request_id;
        let result = match self.answer_request(now_ms, id, request) {
            Err(GatewayError::Index(error)) if Unresolved::find_subject(&error).is_some() => {
                Some(Err(Rejection::NotReady(Unresolved::REASON)))
            }
            result => result?,
        };
        self.client_outputs.extend(result.map(|result| ClientOutput::Response(id, result)));
        Ok(id)
    }

    /// Returns the result of `request`, unless the member's other processes take part in it.
    fn answer_request(
        &mut self,
        now_ms: u64,
        id: RequestId,
        request: Request,
    ) -> Result<Option<Result<Response, Rejection>>, GatewayError> {
        let is_sole = !self.ledger.is_replicated();
        let result = match request {
            _ if !is_sole && self.ledger.catch_up.awaits_skipped_log() => {
                Err(Rejection::NotReady(INCOMPLETE_INDEX_REASON))
            }
            // Shards divide a request evenly, so a coordinator's queue stands for those of all owners.
            Request::SubmitPayments(payments)
                if self.get_excess_delay_ms(now_ms) > Some(0)
                    && self.reader().has_unknown_payment(&payments)? =>
            {
                Err(Rejection::Overloaded)
            }
            Request::SubmitPayments(payments) if is_sole => {
                self.admitter().submit_payments(now_ms, payments)?.map(Response::Admitted)
            }
            // A verdict is final, and its owner may have failed while no takeover can be ordered.
            Request::SubmitPayments(payments) if self.reader().has_all_verdicts(&payments)? => {
                self.reader().check_repetitions(&payments, FOREIGN_SHARD_REASON)?.map(|checked| {
                    Response::Admitted(self.admitter().admit_payments(now_ms, payments, checked))
                })
            }
            Request::SubmitStatements(statements, as_of) if is_sole => self
                .admitter()
                .submit_statements(now_ms, &statements, as_of)?
                .map(Response::Admitted),
            Request::FindPayment(id_tag) if is_sole || self.reader().has_verdict(id_tag)? => self
                .reader()
                .look_up_payment(id_tag)?
                .map_err(Rejection::NotReady)
                .and_then(Response::from_lookup),
            Request::VoidPayments(id_tags) if is_sole => {
                self.admitter().void_payments(now_ms, &id_tags)?.map(Response::Voided)
            }
            Request::Synchronize if is_sole => Ok(Response::Synchronized),
            request => {
                self.replica_context().coordinate_request(now_ms, id, request);
                return Ok(None);
            }
        };
        Ok(Some(result))
    }

    /// Removes and returns the outputs, which must be handled in order.
    pub fn poll_client_outputs(&mut self) -> Vec<ClientOutput> {
        std::mem::take(&mut self.client_outputs)
    }

    /// Removes and returns the operations on the advice log.
    pub fn poll_advice_commands(&mut self) -> Vec<AdviceCommand> {
        self.replica_context().poll_advice_commands()
    }

    /// Handles the durable `result` of a command.
    pub fn handle_advice_result(&mut self, result: AdviceResult) {
        self.replica_context().handle_advice_result(result)
    }

    /// Handles a frame from the member's process `sender`.
    pub fn handle_replica_frame(
        &mut self,
        now_ms: u64,
        sender: ReplicaId,
        frame: ReplicaFrame,
    ) -> Result<(), GatewayError> {
        self.replica_context().handle_replica_frame(now_ms, sender, frame)
    }

    /// The read barrier. [`Self::handle_timeout`] sends the requests of its queries.
    pub fn read_barrier_mut(&mut self) -> &mut ReadBarrier {
        self.replicas.read_barrier_mut()
    }

    /// Asks the member's other processes to take over the shards. Requests are still answered.
    pub fn start_draining(&mut self) {
        self.replicas.start_draining();
        self.timers.set(Timer::Tick, 0);
    }

    /// Makes the gateway assume an uplink of `megabits_per_second` whenever it has no recent measurement.
    pub fn set_uplink_rate(&mut self, megabits_per_second: u32) {
        self.submissions.set_uplink_rate(megabits_per_second);
    }

    fn send_claim(&mut self, now_ms: u64) {
        if self.durability.is_fetching_acceptances(now_ms) {
            return;
        }
        let plan_takeover = |ledger: &_| self.replicas.plan_takeover(now_ms, ledger);
        self.ledger.send_claim(now_ms, &*self.keys.current, plan_takeover, &mut self.outbox);
    }

    fn send_voids(&mut self, now_ms: u64) {
        let Some(batches) = self.submissions.voids.poll_batches(now_ms) else { return };
        let body = EntryBody::Void(VoidRequest { member: self.ledger.member, batches });
        let entry = codec::encode(&body.sign(&self.ledger.network, &*self.keys.current));
        self.ledger.follower.broadcast_entry(now_ms, &entry, &mut self.outbox);
    }

    fn reader(&self) -> Reader<'_> {
        let Self { keys, ledger, submissions, durability, .. } = self;
        Reader { keys, ledger, submissions, durability }
    }

    fn admitter(&mut self) -> Admitter<'_> {
        let Self { keys, ledger, submissions, durability, .. } = self;
        Admitter { keys, ledger, submissions, durability }
    }

    fn durability_context(&mut self) -> DurabilityContext<'_> {
        let Self { durability, ledger, submissions, outbox, .. } = self;
        DurabilityContext { durability, ledger, submissions, outbox }
    }

    fn replica_context(&mut self) -> ReplicaContext<'_> {
        let Self {
            replicas, keys, ledger, submissions, durability, client_outputs, outbox, ..
        } = self;
        ReplicaContext { replicas, keys, ledger, submissions, durability, client_outputs, outbox }
    }
}
