//! What a ledger node does for auditors, gateways and operators: it takes their entries, streams
//! certified blocks to them, and answers their requests.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use curlew_consensus::{EntrySource, Handle};
use curlew_messages::announcement::AnnouncementFrames;
use curlew_messages::block::{BlockResult, CertifiedBlock, SignedResult};
use curlew_messages::certificate::advice::BlockLeaves;
use curlew_messages::codec::Stored;
use curlew_messages::confirmation::{hash_block, is_confirmer};
use curlew_messages::entry::Entry;
use curlew_messages::evidence::{Evidence, extract_member_records};
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reaudit::VoteRequest;
use curlew_messages::message::{EvidenceRequest, FeedItem, Message, Subscription};
use curlew_messages::{Network, NodeId, codec};
use curlew_transport::{Endpoint, Event, Events};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::AbortHandle;

use super::maintenance_blocks::{MaintenanceBlocks, read_signed_results};
use super::policies::PolicyFiles;
use crate::links::send_frames;
use crate::process::Clock;

/// The most requests of one peer in progress; further ones are dropped.
const MAX_REQUEST_COUNT: usize = 32;
/// A reply with this many bytes of blocks and leaves gets no further block.
const MAX_LEAF_BYTES: usize = 1 << 20;
/// What one peer may submit in a second. An entry is charged at least [`MIN_ENTRY_COST`] bytes for
/// its signature check. An operator's budget covers the largest policy.
const ENTRY_BYTES_PER_SECOND: usize = 8 << 20;
const OPERATOR_ENTRY_BYTES_PER_SECOND: usize = 32 << 20;
const MIN_ENTRY_COST: usize = 8 << 10;
/// The most bytes of one peer's entries that wait for a block. An operator may add the largest policy.
const MAX_WAITING_BYTES: usize = 4 << 20;

struct PeerState {
    subscription: Option<AbortHandle>,
    request_permits: Arc<Semaphore>,
    /// The current second, and the cost of the entries submitted in it.
    entry_usage: (u64, usize),
}

impl Default for PeerState {
    fn default() -> Self {
        let request_permits = Arc::new(Semaphore::new(MAX_REQUEST_COUNT));
        Self { subscription: None, request_permits, entry_usage: (0, 0) }
    }
}

impl PeerState {
    fn replace_subscription(&mut self, task: Option<AbortHandle>) {
        if let Some(previous) = std::mem::replace(&mut self.subscription, task) {
            previous.abort();
        }
    }

    fn charge_entry(&mut self, peer: NodeId, second: u64, entry_length: usize) -> bool {
        let previous_cost = if self.entry_usage.0 == second { self.entry_usage.1 } else { 0 };
        self.entry_usage = (second, previous_cost + entry_length.max(MIN_ENTRY_COST));
        let is_operator = matches!(peer, NodeId::Operator(_));
        self.entry_usage.1
            <= if is_operator { OPERATOR_ENTRY_BYTES_PER_SECOND } else { ENTRY_BYTES_PER_SECOND }
    }
}

#[derive(Clone)]
pub(super) struct Server {
    pub(super) firm: FirmId,
    /// The network at the roster of the last executed block.
    pub(super) network: watch::Receiver<Arc<Network>>,
    pub(super) consensus: Handle,
    pub(super) endpoint: Endpoint<NodeId>,
    pub(super) policies: PolicyFiles,
    pub(super) status: watch::Receiver<Status>,
    pub(super) maintenance_blocks: MaintenanceBlocks,
    pub(super) announcements: watch::Receiver<AnnouncementFrames>,
    pub(super) witness_entries: mpsc::Sender<(Entry, Bytes)>,
}

impl Server {
    pub(super) async fn serve(self, mut events: Events<NodeId>) {
        let clock = Clock::start();
        let mut peers = HashMap::<NodeId, PeerState>::new();
        let mut heights = self.consensus.watch_height();
        let mut announcements = self.announcements.clone();
        loop {
            let event = tokio::select! {
                Some(event) = events.recv() => event,
                Ok(()) = announcements.changed() => {
                    let is_subscriber =
                        |peer| peers.get(&peer).is_some_and(|state| state.subscription.is_some());
                    let frames = announcements.borrow_and_update().list_frames(is_subscriber);
                    send_frames(&self.endpoint, frames);
                    continue;
                }
                Ok(()) = heights.changed() => {
                    let height = *heights.borrow_and_update();
                    self.confirm_block(height, &peers).await;
                    continue;
                }
                else => return,
            };
            match event {
                Event::Connected(peer) | Event::Disconnected(peer) => {
                    peers.entry(peer).or_default().replace_subscription(None);
                }
                Event::Message(peer, frame) => {
                    self.handle_frame(clock, peer, peers.entry(peer).or_default(), &frame);
                }
            }
        }
    }

    /// Sends the block's digest to this node's share of the followers that it sends no blocks to.
    async fn confirm_block(&self, height: u64, peers: &HashMap<NodeId, PeerState>) {
        let Some(certified) = self.consensus.get_result(height).await else { return };
        let digest = hash_block(&certified.result, &certified.signature);
        let frame = Message::Confirmation(digest).to_frame();
        for (&peer, state) in peers {
            if state.subscription.is_none()
                && is_confirmer(self.firm, peer)
                && !self.announcements.borrow().replaces_confirmation(height, peer)
            {
                let _ = self.endpoint.send(peer, frame.clone());
            }
        }
    }

    /// The author retransmits an entry that a full queue drops.
    fn submit_entry(&self, peer: NodeId, bytes: Bytes) {
        let entry = codec::decode::<Entry>(&bytes).ok().filter(|entry| is_author(peer, entry));
        let Some(entry) = entry else { return };
        let source = describe_source(peer, entry.body.is_broadcast());
        // A witness that counted a dropped entry would not report its seat as late.
        if self.consensus.submit_from(bytes.clone(), source).is_ok() && entry.body.is_evidence() {
            let _ = self.witness_entries.try_send((entry, bytes));
        }
    }

    fn handle_frame(&self, clock: Clock, peer: NodeId, state: &mut PeerState, frame: &Bytes) {
        match codec::decode(frame) {
            Ok(Message::Entry(entry))
                if state.charge_entry(peer, clock.now_ms() / 1000, entry.len()) =>
            {
                self.submit_entry(peer, Bytes::copy_from_slice(entry));
            }
            Ok(Message::Subscribe(subscription)) => {
                let task = subscription.map(|subscription| {
                    tokio::spawn(self.clone().stream_blocks(peer, subscription)).abort_handle()
                });
                state.replace_subscription(task);
            }
            Ok(Message::GetPolicy { version }) => {
                self.spawn_reply(peer, state, self.clone().read_policy(version));
            }
            Ok(Message::GetRoster { known_version, version }) => {
                let network = self.network.borrow().clone();
                self.spawn_reply(peer, state, async move {
                    Some(Message::create_roster_reply(&network, known_version, version)?.to_frame())
                });
            }
            Ok(Message::GetEvidence(request)) => {
                self.spawn_reply(peer, state, self.clone().collect_evidence(request));
            }
            Ok(Message::GetMaintenanceBlocks { after_height }) => {
                let (blocks, consensus) = (self.maintenance_blocks.clone(), self.consensus.clone());
                self.spawn_reply(peer, state, async move {
                    Some(
                        Message::MaintenanceBlocks(
                            blocks.read_blocks(&consensus, after_height).await?,
                        )
                        .to_frame(),
                    )
                });
            }
            Ok(Message::GetBlocks { first_height, count }) => {
                let consensus = self.consensus.clone();
                self.spawn_reply(peer, state, async move {
                    let heights = (first_height..u64::MAX).take(count);
                    Some(Message::Blocks(read_signed_results(&consensus, heights).await).to_frame())
                });
            }
            Ok(Message::GetReauditVotes(request)) => {
                self.spawn_reply(peer, state, self.clone().collect_reaudit_votes(request));
            }
            Ok(Message::GetLeaves { request_id, heights }) => {
                self.spawn_reply(peer, state, self.clone().collect_leaves(request_id, heights));
            }
            Ok(Message::GetStatus) => {
                let status = Box::new(self.status.borrow().clone());
                let _ = self.endpoint.send(peer, Message::Status(status).to_frame());
            }
            _ => {}
        }
    }

    fn spawn_reply(
        &self,
        peer: NodeId,
        state: &PeerState,
        reply: impl Future<Output = Option<Bytes>> + Send + 'static,
    ) {
        let Ok(permit) = state.request_permits.clone().try_acquire_owned() else { return };
        let endpoint = self.endpoint.clone();
        tokio::spawn(async move {
            if let Some(frame) = reply.await {
                let _ = endpoint.send(peer, frame);
            }
            drop(permit);
        });
    }

    /// Ends when the peer disconnects or this node lacks a block; the peer then tries another node.
    async fn stream_blocks(self, peer: NodeId, subscription: Subscription) -> Option<()> {
        let mut heights = self.consensus.watch_height();
        let latest_height = *heights.wait_for(|&latest| latest > 0).await.ok()?;
        let beacon_key = Message::BeaconKey(self.consensus.get_beacon_key()?);
        self.endpoint.send(peer, beacon_key.to_frame()).ok()?;
        for height in subscription.get_start_height(latest_height).. {
            let latest_height = *heights.wait_for(|&latest| latest >= height).await.ok()?;
            let certified = self.consensus.get_result(height).await?;
            let records = match peer {
                NodeId::Gateway(member) if subscription.include_records => {
                    let result = BlockResult::from_stored(&certified.result).ok()?;
                    let entries = self.consensus.get_block(height).await?.entries;
                    extract_member_records(member, &result, &entries)
                }
                _ => Vec::new(),
            };
            let (result, signature) = (&certified.result[..], certified.signature);
            let frame =
                Message::Block(FeedItem { height, latest_height, result, signature, records });
            self.endpoint.send_with_backpressure(peer, frame.to_frame()).await.ok()?;
        }
        None
    }

    async fn read_policy(self, version: u64) -> Option<Bytes> {
        let read_reply = move || {
            let content = self.policies.read_policy(version).unwrap_or_default();
            Message::Policy { version, content: &content }.to_frame()
        };
        tokio::task::spawn_blocking(read_reply).await.ok()
    }

    async fn collect_evidence(self, request: EvidenceRequest) -> Option<Bytes> {
        let EvidenceRequest { request_id, batch, index, heights } = request;
        let mut evidence = Box::<Evidence>::default();
        for &height in heights.iter().take(EvidenceRequest::MAX_HEIGHT_COUNT) {
            if let Some((block, entries)) = self.load_block(height).await {
                let network = self.network.borrow().clone();
                evidence.add_block(&network, batch, index, &block, &entries);
            }
        }
        Some(Message::Evidence { request_id, evidence }.to_frame())
    }

    async fn collect_reaudit_votes(self, request: VoteRequest) -> Option<Bytes> {
        let mut votes = Vec::new();
        for &height in request.heights.iter().take(VoteRequest::MAX_VOTE_COUNT) {
            votes.extend(request.extract_votes(&self.consensus.get_block(height).await?.entries));
            votes.truncate(VoteRequest::MAX_VOTE_COUNT);
        }
        Some(Message::ReauditVotes { request_id: request.request_id, votes }.to_frame())
    }

    /// Ends the reply at the first block that this node lacks, or after [`MAX_LEAF_BYTES`].
    async fn collect_leaves(self, request_id: u64, heights: Vec<u64>) -> Option<Bytes> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for height in heights {
            let Some(block) = self.load_leaves(height).await else { break };
            byte_count += block.block.result.len() + size_of_val(&block.leaves[..]);
            blocks.push(block);
            if byte_count >= MAX_LEAF_BYTES {
                break;
            }
        }
        Some(Message::Leaves { request_id, blocks }.to_frame())
    }

    async fn load_leaves(&self, height: u64) -> Option<BlockLeaves> {
        let certified = self.consensus.get_result(height).await?;
        let block = SignedResult { result: certified.result, signature: certified.signature };
        let entries = self.consensus.get_block(height).await?.entries;
        tokio::task::spawn_blocking(move || BlockLeaves::extract(block, &entries)).await.ok()?
    }

    async fn load_block(&self, height: u64) -> Option<(CertifiedBlock, Vec<Bytes>)> {
        let certified = self.consensus.get_result(height).await?;
        let result = BlockResult::from_stored(&certified.result).ok()?;
        let entries = self.consensus.get_block(height).await?.entries;
        Some((CertifiedBlock::new(result, certified.signature), entries))
    }
}

fn describe_source(peer: NodeId, is_broadcast: bool) -> EntrySource {
    let (role, index, extra_bytes) = match peer {
        NodeId::Ledger(firm) => (0, firm.0.into(), 0),
        NodeId::Auditor(auditor) => (1, auditor.0, 0),
        NodeId::Gateway(member) | NodeId::Replica(member, _) => (2, member.0.into(), 0),
        NodeId::Operator(firm) => (3, firm.0.into(), curlew_rules::MAX_POLICY_BYTES),
    };
    let client = role << u16::BITS | u32::from(index);
    EntrySource { client, max_waiting_bytes: MAX_WAITING_BYTES + extra_bytes, is_broadcast }
}

/// Whether `peer` may submit `entry`. An operator may deliver the approvals of other firms.
fn is_author(peer: NodeId, entry: &Entry) -> bool {
    match (entry.body.author(), peer) {
        (NodeId::Operator(_), NodeId::Operator(_)) => true,
        (author, peer) => author == peer,
    }
}
