//! The cooperation of a member's gateway processes: any of them takes any request, each owns some
//! [shards](curlew_messages::shards), and the others take those over when it fails or stops.
//!
//! See docs/operations/gateway-replicas.md and journal/gateway-replicas.md.

mod advices;
mod coordinator;
mod failover;
mod forwarded;
mod message;
mod notices;
mod owner;
mod records;
mod reported_refusals;
mod stall_probe;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_follower::recency::{ReadBarrier, Recency};
use curlew_messages::message::Outbox;
use curlew_messages::shards::{ReplicaId, Shard, ShardClaim, ShardSet};
use curlew_messages::{FirmId, NodeId, codec};
use curlew_rules::SizeClass;

use self::advices::{Grants, RoundOutcome};
use self::coordinator::Coordinator;
use self::failover::{Availability, Failover, Heartbeat};
use self::forwarded::ForwardedPayments;
pub use self::message::ReplicaFrame;
use self::message::{Denial, Notice, Progress, ReplicaMessage};
use self::notices::Overload;
use self::owner::Subscriptions;
use self::records::RecordFetcher;
use self::reported_refusals::ReportedRefusals;
use self::stall_probe::StallProbe;
use crate::admission::Admitter;
use crate::error::GatewayError;
use crate::keys::MemberKeys;
use crate::ledger::LedgerView;
use crate::ledger::sessions::{ReplicaConfig, Session, Takeover};
use crate::reads::Reader;
use crate::requests::ClientOutput;
use crate::submission::Submissions;
use crate::verdict_durability::VerdictDurability;

/// A process that reaches no other replica is isolated once its claim has had neither a block nor a
/// [confirmation of a stall](StallProbe) for this long.
const ISOLATION_TIMEOUT_MS: u64 = 600;
/// The same for a process that reaches some of the other replicas.
const GROUP_ISOLATION_TIMEOUT_MS: u64 = 1400;
const GROUP_ISOLATION_REASON: &str =
    "the gateway reaches neither the ledger nor all of the member's other gateway processes";
const UNREACHABLE_OWNER_REASON: &str =
    "the gateway process cannot reach another that owns shards, and cannot take them over";

pub(crate) struct Replicas {
    config: ReplicaConfig,
    /// The class in this process's configuration.
    pub(crate) size_class: SizeClass,
    /// The other processes whose release has protocol version 5.
    pub(crate) upgraded_peers: BTreeSet<ReplicaId>,
    is_draining: bool,
    /// Why this process cannot have requests executed, as of the last tick.
    connectivity: Result<(), &'static str>,
    failover: Failover,
    record_fetcher: RecordFetcher,
    /// This process's height at the last tick.
    tick_height: u64,
    barrier: ReadBarrier,
    stall_probe: StallProbe,
    coordinator: Coordinator,
    forwarded: ForwardedPayments,
    subscriptions: Subscriptions,
    reported_refusals: ReportedRefusals,
    grants: Grants,
    overloads: BTreeMap<ReplicaId, Overload>,
    /// How many auditors were restoring a connection that this process had aborted, as of the last tick.
    reconnecting_count: usize,
    /// The messages that this process has sent to itself.
    loopback: VecDeque<ReplicaMessage>,
}

impl Replicas {
    /// `node_index` spreads the processes over the ledger nodes.
    pub(crate) fn new(config: ReplicaConfig, node_index: usize) -> Self {
        let mut record_fetcher = RecordFetcher::default();
        record_fetcher.source_index = node_index;
        Self {
            config,
            size_class: SizeClass::Two,
            upgraded_peers: BTreeSet::new(),
            is_draining: false,
            connectivity: Ok(()),
            failover: Failover::new(config),
            record_fetcher,
            tick_height: 0,
            barrier: ReadBarrier::default(),
            stall_probe: StallProbe::default(),
            coordinator: Coordinator::default(),
            forwarded: ForwardedPayments::default(),
            subscriptions: Subscriptions::default(),
            reported_refusals: ReportedRefusals::default(),
            grants: Grants::default(),
            overloads: BTreeMap::new(),
            reconnecting_count: 0,
            loopback: VecDeque::new(),
        }
    }

    pub(crate) fn handle_ledger_connection(&mut self, firm: FirmId, is_connected: bool) {
        let firms = &mut self.record_fetcher.connected_firms;
        let _ = if is_connected { firms.insert(firm) } else { firms.remove(&firm) };
    }

    /// Records that the ledger has ordered a batch of the member's `session`.
    pub(crate) fn record_batch(&mut self, now_ms: u64, session: u64) {
        self.failover.record_entry(now_ms, ReplicaId::from_session(session));
    }

    pub(crate) fn get_recency(&self) -> Option<Recency> {
        self.barrier.recency()
    }

    pub(crate) fn read_barrier_mut(&mut self) -> &mut ReadBarrier {
        &mut self.barrier
    }

    pub(crate) fn start_draining(&mut self) {
        self.is_draining = true;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub(crate) fn has_ledger_quorum(&self, ledger: &LedgerView) -> bool {
        self.record_fetcher.connected_firms.len() >= ledger.network.firm_quorum()
    }

    /// Fails if clients should use the member's other processes. Without a quorum of ledger nodes this one
    /// can prove no read recent, although it still receives blocks.
    pub(crate) fn check_replica_readiness(&self, ledger: &LedgerView) -> Result<(), &'static str> {
        let is_usable =
            |it: Heartbeat| it.has_ledger_quorum && it.availability == Availability::Available;
        if !self.has_ledger_quorum(ledger) && self.failover.list_heartbeats().any(is_usable) {
            return Err(
                "the gateway reaches no quorum of ledger nodes, but another of the member's processes does",
            );
        }
        self.connectivity
    }

    pub(crate) fn is_drained(&self, ledger: &LedgerView) -> bool {
        let Self { coordinator, forwarded, .. } = self;
        coordinator.item_count + forwarded.count_pending() == 0
            && (ledger.get_owned_shards().is_empty() || !self.has_successor(ledger))
    }

    /// Whether the index is incomplete, or the state of another replica is still unknown.
    pub(crate) fn is_starting(&self, ledger: &LedgerView) -> bool {
        !ledger.has_complete_index() || self.failover.is_starting()
    }

    pub(crate) fn plan_takeover(&self, now_ms: u64, ledger: &LedgerView) -> Takeover {
        let sessions = &ledger.index_writer.cursor.sessions;
        self.failover.plan_takeover(now_ms, self.get_availability(now_ms, ledger), sessions)
    }

    /// Returns this process once it has started, and the others that are neither starting nor stopping.
    fn list_running_replicas(&self, ledger: &LedgerView) -> Vec<ReplicaId> {
        let Self { config, failover, .. } = self;
        let is_running = |&replica: &ReplicaId| match failover.get_heartbeat(replica) {
            Some(heartbeat) => heartbeat.availability > Availability::Unavailable,
            None => replica == config.own && ledger.has_complete_index(),
        };
        ReplicaId::list(config.count).filter(is_running).collect()
    }

    fn has_successor(&self, ledger: &LedgerView) -> bool {
        self.list_running_replicas(ledger).iter().any(|&replica| replica != self.config.own)
    }

    fn get_availability(&self, now_ms: u64, ledger: &LedgerView) -> Availability {
        if self.is_draining || self.is_starting(ledger) {
            Availability::Unavailable
        } else if self.failover.is_backing_off(now_ms)
            || self.failover.is_lagging()
            || 2 * (ledger.connected_auditors.len() + self.reconnecting_count)
                <= ledger.network.auditors().count()
        {
            Availability::Degraded
        } else {
            Availability::Available
        }
    }
}

/// [`Replicas`] with the parts that execute its calls.
pub(crate) struct ReplicaContext<'a> {
    pub(crate) replicas: &'a mut Replicas,
    pub(crate) keys: &'a MemberKeys,
    pub(crate) ledger: &'a mut LedgerView,
    pub(crate) submissions: &'a mut Submissions,
    pub(crate) durability: &'a mut VerdictDurability,
    pub(crate) client_outputs: &'a mut Vec<ClientOutput>,
    pub(crate) outbox: &'a mut Outbox,
}

impl ReplicaContext<'_> {
    fn reader(&self) -> Reader<'_> {
        let Self { keys, ledger, submissions, durability, .. } = self;
        Reader { keys, ledger, submissions, durability }
    }

    fn admitter(&mut self) -> Admitter<'_> {
        let Self { keys, ledger, submissions, durability, .. } = self;
        Admitter { keys, ledger, submissions, durability }
    }

    pub(crate) fn handle_replica_frame(
        &mut self,
        now_ms: u64,
        sender: ReplicaId,
        ReplicaFrame(message): ReplicaFrame,
    ) -> Result<(), GatewayError> {
        // A refusal must reach its coordinator before the reply to the payment's next submission.
        self.publish_due_updates(now_ms)?;
        let replicas = &mut self.replicas;
        match message {
            ReplicaMessage::Heartbeat(it) => {
                replicas.failover.handle_heartbeat(sender, it);
                self.durability.handle_vote_status(sender, it.vote_status, self.ledger);
            }
            ReplicaMessage::Call { round, min_height, is_synchronized, call } => {
                let result = match self.ledger.height() >= min_height {
                    true if !is_synchronized && self.needs_read_barrier(&call)? => {
                        Some(Err(Denial::Unsynchronized))
                    }
                    true => self.execute_call(now_ms, (sender, round), call)?,
                    false => Some(Err(Denial::Deferred)),
                };
                if let Some(result) = result {
                    self.send_to_replica(sender, ReplicaMessage::Reply { round, result });
                }
            }
            ReplicaMessage::Reply { round, result } => self.handle_reply(sender, round, result),
            ReplicaMessage::Abort { round } => {
                replicas
                    .grants
                    .end_grants((sender, round)..=(sender, round), RoundOutcome::Aborted);
            }
            ReplicaMessage::Confirm { round } => {
                replicas
                    .grants
                    .end_grants((sender, round)..=(sender, round), RoundOutcome::Accepted);
            }
            ReplicaMessage::Resume(payments) => self.resume_payments(now_ms, sender, payments)?,
            ReplicaMessage::Notice(notice) => replicas.handle_notice(sender, notice),
            ReplicaMessage::Updates(updates) => {
                replicas.coordinator.record_early_updates(sender, &updates);
                replicas.forwarded.apply_updates(sender, updates, self.client_outputs);
            }
        }
        Ok(())
    }

    pub(crate) fn handle_height(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        request_id: u64,
        height: u64,
    ) {
        self.replicas.barrier.handle_reply(firm, request_id, height);
        if height <= self.ledger.height() {
            self.replicas.stall_probe.add_confirmation(now_ms, firm);
        }
    }

    /// Frames may have been lost in either case, so the work with `replica` starts again.
    pub(crate) fn handle_replica_connection(&mut self, replica: ReplicaId, is_connected: bool) {
        match is_connected {
            true => self.repeat_retriable_positions(replica),
            false => self.replicas.failover.handle_disconnection(replica),
        }
        self.reset_replica(replica);
    }

    /// Handles a `claim` of the member, after the session table and the pipeline have.
    pub(crate) fn handle_ownership_change(&mut self, now_ms: u64, claim: &ShardClaim) {
        self.replicas.failover.handle_claim(now_ms, claim);
        let shards = self.replicas.reported_refusals.update_sessions(now_ms, self.ledger);
        if !shards.is_empty() {
            let session = self.ledger.session.get_number();
            self.broadcast_notice(Notice::SilentTenure { session, shards });
        }
        self.abort_rounds_with(None);
        let has_moved = |shard, owner| claim.shards.contains(shard) && owner != claim.get_replica();
        self.replicas.forwarded.unassign_payments(has_moved);
    }

    /// Requests the missing records of the blocks below `end_height`. Ledger nodes announce a block
    /// before they serve its entries, so the latest block waits for the next one or for a whole tick.
    pub(crate) fn request_records(&mut self, now_ms: u64, end_height: u64) {
        let batches = &self.ledger.index_writer.cursor.unindexed_batches;
        self.replicas.record_fetcher.send_requests(now_ms, batches, end_height, self.outbox);
    }

    pub(crate) fn handle_replica_tick(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let (config, height) = (self.replicas.config, self.ledger.height());
        self.replicas.reported_refusals.handle_tick(now_ms, self.ledger);
        self.replicas.reconnecting_count = self.submissions.reconnection.count_auditors();
        let sessions = &self.ledger.index_writer.cursor.sessions;
        for replica in self.replicas.failover.handle_tick(height, sessions) {
            self.reset_replica(replica);
        }
        self.send_periodic_notices();
        for peer in config.list_peers() {
            let availability = self.replicas.get_availability(now_ms, self.ledger);
            let is_recipient_failed = !self.replicas.failover.is_reachable(peer);
            let heartbeat = Heartbeat {
                replica_count: config.count,
                size_class: self.replicas.size_class,
                height,
                availability,
                has_ledger_quorum: self.replicas.has_ledger_quorum(self.ledger),
                is_recipient_failed,
                vote_status: self.durability.create_vote_status(
                    now_ms,
                    peer,
                    self.ledger,
                    self.submissions,
                ),
            };
            self.send_to_replica(peer, ReplicaMessage::Heartbeat(heartbeat));
        }
        let previous_height = std::mem::replace(&mut self.replicas.tick_height, height);
        self.request_records(now_ms, previous_height + 1);
        if self.is_claiming_without_peer() {
            StallProbe::send_requests(&self.ledger.network, self.outbox);
        }
        let connectivity = self.check_connectivity(now_ms);
        if std::mem::replace(&mut self.replicas.connectivity, connectivity).is_ok()
            && connectivity.is_err()
        {
            // The clients then turn to another process.
            self.abort_rounds_with(None);
            let id_tags = self.replicas.forwarded.list_id_tags();
            self.client_outputs.push(ClientOutput::Interrupted(id_tags));
        }
        self.resume_unassigned_payments();
        self.retry_requests(now_ms);
        self.publish_recorded_verdicts()
    }

    /// Advances the read barrier, and handles the messages that this process has sent to itself.
    pub(crate) fn advance_replicas(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let released = self.submissions.payments.pipeline.take_released_payments();
        if !released.is_empty() {
            self.notify_coordinators(released.into_iter().map(|it| (it, Progress::Returned)));
        }
        loop {
            let height = self.ledger.height();
            if self.replicas.barrier.advance(now_ms, height, &mut self.ledger.follower, self.outbox)
            {
                self.retry_requests(now_ms);
            }
            let Some(message) = self.replicas.loopback.pop_front() else { return Ok(()) };
            self.handle_replica_frame(now_ms, self.replicas.config.own, ReplicaFrame(message))?;
        }
    }

    /// Sends the new states of this process's payments to their clients or coordinators, if they are due.
    pub(crate) fn publish_due_updates(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let updates = self.submissions.poll_updates(now_ms, self.ledger)?;
        if updates.is_empty() {
            return Ok(());
        } else if self.ledger.is_replicated() {
            self.notify_coordinators(updates.into_iter().map(|it| (it.0, Progress::State(it.1))));
        } else {
            self.client_outputs.push(ClientOutput::Updates(updates));
        }
        Ok(())
    }

    fn send_to_replica(&mut self, replica: ReplicaId, mut message: ReplicaMessage) {
        if replica == self.replicas.config.own {
            return self.replicas.loopback.push_back(message);
        }
        let recipient = NodeId::from_replica(self.ledger.member, replica);
        // A payment that is still pending when member version 5 starts needs the keys of that version, so a
        // process that can decode them gets them earlier.
        if !self.has_version_5(replica) {
            message.remove_latest_keys();
        }
        self.outbox.send_frame(recipient, codec::encode(&message).into());
    }

    fn reset_replica(&mut self, replica: ReplicaId) {
        self.replicas.grants.end_grants((replica, 0)..=(replica, u64::MAX), RoundOutcome::Unknown);
        self.replicas.forwarded.unassign_payments(|_, owner| owner == replica);
        self.abort_rounds_with(Some(replica));
    }

    fn find_reachable_owner(&self, shard: Shard) -> Option<ReplicaId> {
        let owner = self.ledger.index_writer.cursor.sessions.find_owner(shard)?;
        self.replicas.failover.is_reachable(owner).then_some(owner)
    }

    /// Whether this process has a session and needs a claim while another replica is unreachable.
    fn is_claiming_without_peer(&self) -> bool {
        let Replicas { config, failover, .. } = &self.replicas;
        self.ledger.ownership.claim_start_ms.is_some()
            && self.ledger.session != Session::Opening
            && config.list_peers().any(|peer| !failover.is_reachable(peer))
    }

    fn check_connectivity(&self, now_ms: u64) -> Result<(), &'static str> {
        let failover = &self.replicas.failover;
        let confirmation_ms = self.replicas.stall_probe.get_confirmation_time(&self.ledger.network);
        let contact_ms = self.ledger.follower.get_block_time().max(confirmation_ms);
        let unanswered_ms = (self.ledger.ownership.claim_start_ms)
            .map_or(0, |start_ms| now_ms.saturating_sub(start_ms.max(contact_ms)));
        let sessions = self.ledger.index_writer.cursor.sessions.list_owning_sessions(ShardSet::ALL);
        let owners = Vec::from_iter(sessions.map(ReplicaId::from_session));
        let stays_unreachable = |owner: &ReplicaId| {
            failover.is_takeover_overdue(*owner)
                && !self.replicas.is_starting(self.ledger)
                && !self.replicas.plan_takeover(now_ms, self.ledger).failed_replicas.contains(owner)
        };
        let is_available = |it: Heartbeat| it.availability == Availability::Available;
        let is_cut_off = |owner| {
            failover.is_takeover_deferred(now_ms, owner) || failover.has_one_way_partition(owner)
        };
        if !self.ledger.is_replicated() {
            Ok(())
        } else if failover.is_stalled()
            || failover.is_lagging() && failover.list_heartbeats().any(is_available)
        {
            Err("the member's other gateway processes receive blocks that this one does not")
        } else if unanswered_ms >= ISOLATION_TIMEOUT_MS
            && failover.list_heartbeats().next().is_none()
        {
            Err("the gateway reaches neither the ledger nor the member's other gateway processes")
        } else if owners.iter().copied().any(is_cut_off) {
            Err("a gateway process that this one cannot reach has taken over its shards")
        } else if unanswered_ms >= GROUP_ISOLATION_TIMEOUT_MS && self.is_claiming_without_peer() {
            Err(GROUP_ISOLATION_REASON)
        } else if owners.iter().any(stays_unreachable) {
            Err(UNREACHABLE_OWNER_REASON)
        } else {
            Ok(())
        }
    }
}
