//! What a ledger node does for auditors, gateways and operators: it takes their entries, streams
//! certified blocks to them, and answers their requests.
//!
//! The server uses no runtime, socket, file or clock. Feeds and replies are futures that await only
//! the methods of a [`Host`], so a process polls them on tokio and the simulator in virtual time.

mod admission;
mod confirmations;
mod diagnosis;
mod feed;
mod heartbeats;
mod host;
mod maintenance_blocks;
mod policy_history;
mod proof_queue;
mod replies;
mod reporter;
mod segments;
mod slow_auditors;
mod timers;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Keystore;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::lateness::SlowNodes;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::message::{AnnouncementFrames, Message, Subscription};
use curlew_messages::{NodeId, ProtocolVersion, codec};
pub use curlew_ordering::EntrySource;
use futures::FutureExt;
use futures::future::{AbortHandle, abortable};

use self::admission::{EntryQuota, describe_source, is_author};
use self::diagnosis::Observations;
use self::heartbeats::HeartbeatMonitor;
pub use self::host::{Archive, Host};
use self::maintenance_blocks::MaintenanceBlocks;
pub use self::policy_history::{PolicyHistory, RecoveryError};
use self::proof_queue::ProofQueue;
pub use self::replies::collect_evidence;
use self::reporter::Reporter;
use self::slow_auditors::SlowAuditors;
use self::timers::TimerMonitor;
use crate::Audiences;
use crate::audience::Audience;
use crate::witness::{BatchTiming, WitnessInput};

/// The most requests of one peer in progress; further ones are dropped. A member's gateway processes
/// together have twice as many.
const MAX_REQUEST_COUNT: usize = 32;
/// What a query for the stored votes of one batch costs of a member's quota: the usual size of its reply.
const STORED_VOTES_BYTES: usize = 4 << 10;
/// The bytes of quota for one collected counter, which allows a collector 16,384 a second.
const COUNTER_WRITE_COST: usize = 512;

#[derive(Default)]
struct PeerState {
    /// The task that streams blocks to the peer.
    subscription: Option<AbortHandle>,
    /// Each request in progress holds a clone. A member's processes use that of the first.
    request_guard: Arc<()>,
}

/// The server of one ledger node.
pub struct Server<H> {
    firm: FirmId,
    host: Arc<H>,
    peers: BTreeMap<NodeId, PeerState>,
    /// By identity, so that a member gains nothing by running more processes.
    quotas: BTreeMap<NodeId, EntryQuota>,
    /// By collector. They are separate, so that no gateway can make an auditor lose its entries.
    counter_quotas: BTreeMap<NodeId, EntryQuota>,
    /// Apart from `quotas`, so that a deposit never displaces a submission.
    deposit_quotas: BTreeMap<NodeId, EntryQuota>,
    maintenance_blocks: MaintenanceBlocks,
    proof_queue: Arc<ProofQueue>,
    audiences: Audiences,
    heartbeats: HeartbeatMonitor,
    timers: TimerMonitor,
    slow_auditors: SlowAuditors,
    delta_cache: replies::DeltaCache,
    observations: Observations,
    lateness_reporter: Reporter<SlowNodes>,
    confirmed_height: u64,
    /// The announcements of the latest block that had any.
    announcements: AnnouncementFrames,
}

impl<H: Host> Server<H> {
    /// Creates the server of `firm`, with the `audiences` of its replica.
    pub fn new(
        firm: FirmId,
        keystore: Arc<dyn Keystore>,
        audiences: Audiences,
        host: Arc<H>,
    ) -> Self {
        let (peers, quotas, maintenance_blocks, announcements) = Default::default();
        let heartbeats = HeartbeatMonitor::new(firm, keystore.clone());
        Self {
            firm,
            host,
            audiences,
            heartbeats,
            timers: TimerMonitor::new(firm, keystore.clone()),
            slow_auditors: SlowAuditors::default(),
            delta_cache: Arc::default(),
            observations: Observations::default(),
            lateness_reporter: Reporter::new(firm, keystore, EntryBody::Lateness),
            confirmed_height: 0,
            peers,
            quotas,
            counter_quotas: BTreeMap::new(),
            deposit_quotas: BTreeMap::new(),
            maintenance_blocks,
            proof_queue: Arc::default(),
            announcements,
        }
    }

    /// The host.
    pub fn host(&self) -> &H {
        &self.host
    }

    /// Handles the start or the end of a connection. Either ends the subscription of `peer`.
    pub fn handle_connection(&mut self, now_ms: u64, peer: NodeId, is_connected: bool) {
        self.replace_subscription(peer, None);
        self.observations.record_connection(peer, is_connected);
        if let (NodeId::Auditor(auditor), false) = (peer, is_connected) {
            self.heartbeats.handle_disconnection(now_ms, auditor);
            self.report_liveness(now_ms);
        }
    }

    /// Handles a frame from an authenticated peer. An unexpected one is dropped.
    pub fn handle_frame(&mut self, now_ms: u64, peer: NodeId, frame: &Bytes) {
        let Some(message) = codec::decode_frame(frame) else { return };
        match message {
            Message::Entry(entry) => self.submit_entry(now_ms, peer, entry),
            Message::KeyDeposit(deposit) if peer.as_replica().is_some() => {
                let member = peer.to_identity();
                if self.deposit_quotas.entry(member).or_default().charge_entry(member, now_ms, 0) {
                    self.host.send_to_witness(WitnessInput::Deposit(peer, deposit));
                }
            }
            Message::SwapAdviceCounter(swap) => {
                if self.charge_quota(now_ms, peer, frame.len()) {
                    self.host.swap_advice_counter(peer, swap);
                }
            }
            Message::CounterWrites(request) if matches!(peer, NodeId::Auditor(_)) => {
                let cost = request.writes.len() * COUNTER_WRITE_COST;
                if self.counter_quotas.entry(peer).or_default().charge_entry(peer, now_ms, cost) {
                    self.host.write_advice_counters(peer, request);
                }
            }
            Message::StoreVotes(batch, votes) if peer.as_replica().is_some() => {
                if self.charge_quota(now_ms, peer, frame.len()) {
                    self.host.send_to_witness(WitnessInput::Votes(peer, batch, votes));
                }
            }
            Message::GetStoredVotes(batches) if peer.as_replica().is_some() => {
                if self.charge_quota(now_ms, peer, batches.len() * STORED_VOTES_BYTES) {
                    self.host.send_to_witness(WitnessInput::VoteQuery(peer, batches));
                }
            }
            Message::Subscribe(subscription) => self.replace_subscription(peer, subscription),
            Message::Heartbeat { height, delays } => {
                let NodeId::Auditor(auditor) = peer else { return };
                self.heartbeats.handle_heartbeat(now_ms, auditor, height);
                self.slow_auditors.handle_heartbeat(now_ms, auditor, delays);
                self.observations.record_heartbeat(auditor, delays);
                self.report_liveness(now_ms);
            }
            Message::GetDiagnosis { request_id }
                if matches!(peer.to_identity(), NodeId::Operator(_)) =>
            {
                let reply =
                    Message::Diagnosis { request_id, diagnosis: self.create_diagnosis(now_ms) };
                self.host.send_frame(peer, reply.to_frame());
            }
            Message::GetSilentAuditors { request_id } => {
                let auditors =
                    self.heartbeats.list_silent_auditors(now_ms, &self.host.get_network());
                let reply = Message::SilentAuditors { request_id, auditors };
                self.host.send_frame(peer, reply.to_frame());
            }
            Message::Endorsement(index, endorsement) => {
                let NodeId::Auditor(auditor) = peer else { return };
                self.host.segments().add_endorsement(auditor, index, endorsement);
            }
            request => self.handle_request(peer, request),
        }
    }

    /// Sends the output of [`Replica::encode_announcements`](crate::Replica::encode_announcements).
    pub fn announce_block(&mut self, announcements: AnnouncementFrames) {
        let is_subscriber =
            |peer| self.peers.get(&peer).is_some_and(|state| state.subscription.is_some());
        for (peer, frame) in announcements.list_frames(is_subscriber) {
            self.host.send_frame(peer, frame);
        }
        self.announcements = announcements;
    }

    /// Handles the output of [`Witness::poll_timings`](crate::witness::Witness::poll_timings).
    pub fn handle_timings(&mut self, now_ms: u64, timings: &[BatchTiming]) {
        timings.iter().for_each(|timing| self.observations.record_timing(timing));
        self.slow_auditors.handle_timings(now_ms, &self.host.get_network(), timings);
    }

    fn report_liveness(&mut self, now_ms: u64) {
        let report = self.heartbeats.poll_report(now_ms);
        self.submit_report(report);
        let report = self.timers.poll_report(now_ms);
        self.submit_report(report);
    }

    fn report_lateness(&mut self, now_ms: u64, block: &Audience) {
        self.slow_auditors.set_suspended(&block.network, block.slowness.auditors.iter().collect());
        // An earlier version ignores the entry, so it would be repeated for ever.
        if block.network.protocol_version() >= ProtocolVersion::V4 {
            let auditors = self.slow_auditors.list_auditors(now_ms);
            let findings = SlowNodes { auditors, leaders: self.host.list_slow_leaders() };
            let observers = &block.slowness.observers;
            let report = self.lateness_reporter.poll_report(now_ms, block, observers, findings);
            self.submit_report(report);
        }
    }

    fn submit_report(&self, report: Option<Entry>) {
        if let Some(entry) = report {
            let source = describe_source(NodeId::Ledger(self.firm), &entry);
            self.host.submit_entry(codec::encode(&entry).into(), source);
        }
    }

    /// Charges `byte_count` bytes, and returns whether they are within the quota of the identity of `peer`.
    fn charge_quota(&mut self, now_ms: u64, peer: NodeId, byte_count: usize) -> bool {
        let identity = peer.to_identity();
        self.quotas.entry(identity).or_default().charge_entry(identity, now_ms, byte_count)
    }

    /// The author retransmits an entry that the quota or a full mempool drops.
    fn submit_entry(&mut self, now_ms: u64, peer: NodeId, bytes: &[u8]) {
        if !self.charge_quota(now_ms, peer, bytes.len()) {
            return;
        }
        let entry = codec::decode::<Entry>(bytes).ok().filter(|entry| is_author(peer, entry));
        let Some(entry) = entry else { return };
        if let NodeId::Auditor(auditor) = peer {
            self.heartbeats.handle_entry(now_ms, auditor);
        }
        // A slice of the frame would keep the transport's whole read buffer in memory.
        let bytes = Bytes::copy_from_slice(bytes);
        let is_admitted = self.host.submit_entry(bytes.clone(), describe_source(peer, &entry));
        // A witness that counted a dropped entry would not report its seat as late.
        if is_admitted && entry.body.is_witnessed() {
            self.host.send_to_witness(WitnessInput::Entry(entry.into(), bytes));
        }
    }

    fn replace_subscription(&mut self, peer: NodeId, subscription: Option<Subscription>) {
        let state = self.peers.entry(peer).or_default();
        state.subscription.take().inspect(AbortHandle::abort);
        if let Some(subscription) = subscription {
            let (task, handle) = abortable(feed::stream_blocks(
                self.host.clone(),
                self.audiences.clone(),
                peer,
                subscription,
            ));
            self.host.spawn_task(task.map(drop));
            state.subscription = Some(handle);
        }
    }

    fn handle_request(&mut self, peer: NodeId, request: Message<'_>) {
        let host = self.host.clone();
        match request {
            Message::GetStatus => {
                let status = host.get_status().pack_stranded_positions();
                host.send_frame(peer, Message::Status(Box::new(status)).to_frame());
            }
            Message::GetVersions { request_id }
                if matches!(peer.to_identity(), NodeId::Operator(_)) =>
            {
                if let Some(report) = host.get_version_report() {
                    host.send_frame(peer, Message::Versions { request_id, report }.to_frame());
                }
            }
            #[cfg(feature = "next-protocol")]
            Message::GetLaterHeight { request_id, known_height } => {
                if let Some(height) = host.get_stored_height().map(|it| it.max(known_height)) {
                    host.send_frame(peer, Message::Height { request_id, height }.to_frame());
                }
            }
            Message::GetHeight { request_id } => {
                if let Some(height) = host.get_stored_height() {
                    host.send_frame(peer, Message::Height { request_id, height }.to_frame());
                }
            }
            Message::GetEntries { height, indices } => {
                self.spawn_reply(peer, replies::read_own_entries(host, peer, height, indices));
            }
            Message::GetPolicy { version } => {
                self.spawn_reply(peer, replies::read_policy(host, version));
            }
            Message::GetPolicyDelta { version, base_version } => {
                let cache = self.delta_cache.clone();
                let reply = replies::read_policy_delta(host, cache, version, base_version);
                self.spawn_reply(peer, reply);
            }
            Message::GetRoster { known_version, version } => self.spawn_reply(peer, async move {
                let network = host.get_network();
                Some(Message::create_roster_reply(&network, known_version, version)?.to_frame())
            }),
            Message::GetEvidence(request) => self.spawn_reply(peer, async move {
                let evidence = Box::new(collect_evidence(&*host, &request).await);
                Some(Message::Evidence { request_id: request.request_id, evidence }.to_frame())
            }),
            Message::GetBatchEvidence { request_id, batch, indices, heights } => {
                self.spawn_reply(peer, async move {
                    let evidence =
                        replies::collect_batch_evidence(&*host, batch, indices, heights).await;
                    Some(Message::BatchEvidence { request_id, evidence }.to_frame())
                });
            }
            Message::GetMaintenanceBlocks { after_height } => {
                let blocks = self.maintenance_blocks.clone();
                self.spawn_reply(peer, async move {
                    let results = blocks.read_blocks(&*host, after_height).await?;
                    Some(Message::MaintenanceBlocks(results).to_frame())
                });
            }
            Message::GetBlocks { first_height, count } => self.spawn_reply(peer, async move {
                let heights = (first_height..u64::MAX).take(count);
                let results = replies::read_signed_results(&*host, heights).await;
                Some(Message::Blocks(results).to_frame())
            }),
            Message::GetReauditVotes(request) => {
                self.spawn_reply(peer, replies::collect_reaudit_votes(host, request));
            }
            Message::SegmentRequest { request_id, request } => {
                let proof_queue = self.proof_queue.clone();
                self.spawn_reply(
                    peer,
                    segments::answer_request(host, proof_queue, peer, request_id, request),
                );
            }
            Message::GetLeaves { request_id, heights } => {
                self.spawn_reply(peer, replies::collect_leaves(host, request_id, heights));
            }
            _ => {}
        }
    }

    fn spawn_reply(
        &mut self,
        peer: NodeId,
        reply: impl Future<Output = Option<Bytes>> + Send + 'static,
    ) {
        let guard = &self.peers.entry(peer.to_identity()).or_default().request_guard;
        let factor = if peer.as_replica().is_some() { 2 } else { 1 };
        if Arc::strong_count(guard) > factor * MAX_REQUEST_COUNT {
            return;
        }
        let (host, guard) = (self.host.clone(), guard.clone());
        self.host.spawn_task(async move {
            if let Some(frame) = reply.await {
                host.send_frame(peer, frame);
            }
            drop(guard);
        });
    }
}

/// Whether the node of `firm`, whose clock shows `time`, must attest it: it is past a midnight or a scheduled
/// cut-off that the attested time is not, or the ledger's estimate of this clock differs from it.
pub fn is_attestation_due(status: &Status, firm: FirmId, time: WallTime) -> bool {
    /// The status of an idle ledger is a second old, and both times are rounded.
    const MAX_DRIFT_SECONDS: u64 = 3;
    let get_dates = |time: WallTime| (time.to_date(), status.schedule.find_cut_off_date(time));
    status.days.attested_time.map(get_dates) < Some(get_dates(time))
        || status
            .days
            .clock_times
            .get(&firm)
            .is_none_or(|it| it.0.abs_diff(time.0) > MAX_DRIFT_SECONDS)
}
