//! A node's view of the ledger: it subscribes to certified blocks, fetches the policies and
//! rosters that they name, and submits entries.
//!
//! No ledger node is trusted. A follower uses two at a time, so the failure of one causes no gap,
//! and it rotates through all of them, so no pair can delay or censor it for long.

mod announcements;
mod backlog;
mod blocks;
pub mod confirmation;
mod entries;
mod omissions;
pub mod pacing;
pub mod recency;
mod roster_tracker;
mod sources;
pub mod stages;
mod wait;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::confirmation::{Confirmation, hash_block};
use curlew_messages::genesis::FirmId;
use curlew_messages::message::{FeedItem, Message, Outbox, Subscription};
use curlew_messages::policy_delta::apply_delta;
use curlew_messages::{Network, NodeId, codec};
use curlew_proof::CompiledPolicy;
use curlew_rules::{MemberId, Policy};
use curlew_timers::TimerTable;

use self::announcements::Announcements;
use self::backlog::Backlog;
pub use self::blocks::FollowedBlock;
pub use self::entries::VoteRelay;
use self::omissions::Omissions;
use self::sources::Sources;
pub use self::wait::{PolicyStore, WaitTimer};
use crate::confirmation::Confirmations;
use crate::pacing::Now;
use crate::roster_tracker::RosterTracker;

/// The height of the ledger's first block.
pub const FIRST_HEIGHT: u64 = 1;
/// How often a source is replaced while blocks arrive.
const ROTATION_INTERVAL_MS: u64 = 5000;
/// How long after submitting an entry a block is overdue. It also paces policy requests.
const STALL_TIMEOUT_MS: u64 = 400;
/// How old the last block may be for the follower to count as synchronized.
const MAX_BLOCK_AGE_MS: u64 = 10_000;
/// How long a ledger node is ignored after it sent something that fails verification.
const BAN_DURATION_MS: u64 = 10_000;

/// A policy version with its content.
#[derive(Clone)]
pub struct LoadedPolicy {
    /// The version and digest.
    pub id: PolicyId,
    /// The content.
    pub compiled: Arc<CompiledPolicy>,
}

impl LoadedPolicy {
    /// Compiles `content` if it is the policy that `id` names.
    pub fn load(id: PolicyId, content: &[u8]) -> Option<Self> {
        let policy = Policy::decode(content).ok().filter(|policy| policy.digest() == id.digest)?;
        Some(Self { id, compiled: Arc::new(CompiledPolicy::new(Arc::new(policy))) })
    }
}

/// How often the owner of a follower checks its timers and its own retransmissions.
pub const TICK_INTERVAL_MS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// The next replacement of a source.
    Rotation,
    /// Set while a block is expected, after an entry or after confirmations of it.
    Stall,
    /// The next request for a missing policy or roster.
    PolicyRequest,
}

/// The follower's state machine.
pub struct Follower {
    rosters: RosterTracker,
    sources: Sources,
    ban_ends_ms: BTreeMap<FirmId, u64>,
    beacon_key: Option<(BeaconKeyCertificate, BeaconVerifier)>,
    confirmations: Confirmations,
    announcements: Announcements,
    omissions: Omissions,
    backlog: Backlog,
    next_height: u64,
    skip_limit: u64,
    records_member: Option<MemberId>,
    queue: VecDeque<FollowedBlock>,
    policy: Option<LoadedPolicy>,
    policy_store: Option<Box<dyn PolicyStore>>,
    /// The last policy that was looked up in `policy_store`.
    looked_up_policy: Option<PolicyId>,
    /// How far the last block was behind the latest block of its senders, by the lowest claim.
    backlog_count: u64,
    last_block_ms: Option<u64>,
    /// When `backlog_count` was last short. One sender's claim of a long backlog does not undo it.
    last_caught_up_ms: Option<u64>,
    /// `next_height` at that time.
    caught_up_height: u64,
    last_rotation_ms: u64,
    timers: TimerTable<Timer>,
    /// Runs while the next block lacks its policy or its roster.
    wait_timer: WaitTimer,
}

impl Follower {
    /// Creates a follower that needs every block from `next_height` on. `node_index` spreads the
    /// followers over the ledger nodes.
    pub fn new(network: Arc<Network>, node_index: usize, next_height: u64) -> Self {
        Self {
            sources: Sources::new(FirmId((node_index % network.genesis().firms.len()) as u8)),
            ban_ends_ms: BTreeMap::new(),
            beacon_key: None,
            confirmations: Confirmations::default(),
            announcements: Announcements::default(),
            omissions: Omissions::default(),
            backlog: Backlog::default(),
            next_height,
            skip_limit: 0,
            records_member: None,
            queue: VecDeque::new(),
            policy: None,
            policy_store: None,
            looked_up_policy: None,
            backlog_count: u64::MAX,
            last_block_ms: None,
            last_caught_up_ms: None,
            caught_up_height: 0,
            last_rotation_ms: 0,
            // The first sources are whichever nodes connect first, so they are replaced early.
            timers: TimerTable::default(),
            wait_timer: WaitTimer::default(),
            rosters: RosterTracker::new(network),
        }
    }

    /// Allows skipping a long backlog of blocks below `height`.
    pub fn set_skip_limit(&mut self, height: u64) {
        self.skip_limit = height;
    }

    /// Sets whether no payment waits for the next block. An idle follower waits longer for
    /// confirmations, which saves it a pairing.
    pub fn set_idle(&mut self, is_idle: bool) {
        self.confirmations.is_idle = is_idle;
    }

    /// Requires each block to come with the records of `member`'s batches, or ends that.
    pub fn set_records_member(&mut self, member: Option<MemberId>, outbox: &mut Outbox) {
        self.records_member = member;
        self.resubscribe(outbox);
    }

    /// The network at the latest roster that the follower knows of.
    pub fn network(&self) -> &Arc<Network> {
        self.rosters.latest()
    }

    /// The verified beacon key, once a ledger node has sent it.
    pub fn beacon_key(&self) -> Option<(&BeaconKeyCertificate, &BeaconVerifier)> {
        self.beacon_key.as_ref().map(|(certificate, verifier)| (certificate, verifier))
    }

    /// Verifies and keeps `certificate` unless the follower has the key. Returns whether it has one then.
    pub fn load_beacon_key(&mut self, certificate: BeaconKeyCertificate) -> bool {
        if self.beacon_key.is_none() {
            let verifier = self.network().verify_beacon_key(&certificate).ok();
            self.beacon_key = verifier.map(|verifier| (certificate, verifier));
        }
        self.beacon_key.is_some()
    }

    /// The policy of the block that [`Self::poll_block`] returned last.
    pub fn policy(&self) -> Option<&LoadedPolicy> {
        self.policy.as_ref()
    }

    /// Whether the follower recently had a new block, and recently had no long backlog.
    pub fn is_synchronized(&self, now_ms: u64) -> bool {
        let oldest_ms = self.last_block_ms.min(self.last_caught_up_ms);
        oldest_ms.is_some_and(|oldest_ms| now_ms - oldest_ms <= MAX_BLOCK_AGE_MS)
    }

    /// Whether [`Self::poll_block`] has returned the latest block that the sources claim. Only a
    /// [`recency::ReadBarrier`] shows that the ledger has no later one.
    pub fn is_at_latest_block(&self) -> bool {
        self.backlog_count == 0 && self.queue.is_empty()
    }

    /// Returns how many blocks that the follower knows of [`Self::poll_block`] has yet to return.
    pub fn count_outstanding_blocks(&self) -> u64 {
        self.backlog_count.saturating_add(self.queue.len() as u64)
    }

    /// Handles the start or the end of a connection to the ledger node of `firm`.
    pub fn handle_connection(&mut self, firm: FirmId, is_connected: bool, outbox: &mut Outbox) {
        self.sources.handle_connection(firm, is_connected);
        self.backlog.remove_firm(firm);
        self.add_missing_sources(outbox);
    }

    /// Handles a message from the ledger node of `firm`.
    pub fn handle_message(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        message: Message<'_>,
        outbox: &mut Outbox,
    ) {
        let (confirmations, network) = (&mut self.confirmations, self.rosters.latest());
        match &message {
            Message::Announcement(announcement) => {
                confirmations.record_announcement(network, now_ms, firm, announcement.share.height);
                self.announcements.record(network, self.next_height, firm, announcement);
                self.apply_announcements(now_ms, outbox);
            }
            &Message::Confirmation(it) => confirmations.record(network, now_ms, firm, it),
            Message::Block(item) => self.check_redundancy(now_ms, firm, item, outbox),
            _ => {}
        }
        if let Message::Block(FeedItem { height, omitted_count, result, signature, .. }) = message {
            let digest = hash_block(result, &signature);
            let confirmation = Confirmation { height, omitted_count, digest };
            self.confirmations.record(self.rosters.latest(), now_ms, firm, confirmation);
            self.skip_omitted_blocks(now_ms, outbox);
            self.receive_block(now_ms, firm, digest, message, outbox);
        } else {
            self.handle_block_timeout(now_ms, outbox);
            self.apply_unless_banned(now_ms, firm, message, outbox);
        }
        self.skip_omitted_blocks(now_ms, outbox);
        self.compare_with_confirmers(now_ms, outbox);
    }

    /// Applies `block`, which has `digest`, unless it waits for confirmations.
    fn receive_block(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        digest: Digest,
        block: Message<'_>,
        outbox: &mut Outbox,
    ) {
        let Message::Block(FeedItem { height, latest_height, .. }) = block else { return };
        let (network, copy) = (self.rosters.latest(), (firm, height, digest));
        // Only the ledger's latest block is confirmed.
        if [height, latest_height] == [self.next_height; 2]
            && self.confirmations.defer_block(network, now_ms, copy, || block.to_frame())
        {
            return;
        }
        if height >= self.next_height {
            self.apply_deferred_blocks(now_ms, outbox);
        }
        if !self.keep_later_block(firm, digest, &block) {
            self.apply_unless_banned(now_ms, firm, block, outbox);
        }
    }

    /// Returns when to call [`Self::handle_block_timeout`], if a block waits for confirmations.
    pub fn poll_block_timeout(&self) -> Option<u64> {
        self.confirmations.get_due_time()
    }

    /// Verifies a block that has waited long enough. [`Self::poll_block`] then returns it.
    pub fn handle_block_timeout(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if self.poll_block_timeout().is_some_and(|due_ms| now_ms >= due_ms) {
            self.apply_deferred_blocks(now_ms, outbox);
            self.skip_omitted_blocks(now_ms, outbox);
        }
    }

    fn apply_deferred_blocks(&mut self, now_ms: u64, outbox: &mut Outbox) {
        for (firm, frame) in self.confirmations.take_frames() {
            let message = codec::decode(&frame).expect("the follower encoded the frame");
            self.apply_unless_banned(now_ms, firm, message, outbox);
        }
    }

    /// Ignores a ledger node that recently sent a forgery. Rejecting a forged block of 100 bytes
    /// takes a pairing.
    fn apply_unless_banned(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        message: Message<'_>,
        outbox: &mut Outbox,
    ) {
        let is_banned = self.ban_ends_ms.get(&firm).is_some_and(|&end_ms| now_ms < end_ms);
        let previous_height = self.next_height;
        if !is_banned && !self.apply_message(now_ms, message, outbox) {
            self.ban_ends_ms.insert(firm, now_ms + BAN_DURATION_MS);
        }
        if self.next_height != previous_height {
            self.sources.record_delivery(firm);
        }
        self.apply_announcements(now_ms, outbox);
    }

    /// Returns `false` if `message` fails verification.
    fn apply_message(&mut self, now_ms: u64, message: Message<'_>, outbox: &mut Outbox) -> bool {
        match message {
            Message::BeaconKey(certificate) => self.load_beacon_key(certificate),
            Message::Block(item) => {
                let latest_height = item.latest_height;
                let is_valid = self.handle_block(now_ms, item, outbox);
                self.update_backlog(now_ms, latest_height);
                self.request_policy(now_ms, outbox);
                is_valid
            }
            Message::Policy { version, content } => {
                let missing = self.find_missing_policy().filter(|id| id.version == version);
                let Some(id) = missing.filter(|_| !content.is_empty()) else { return true };
                self.load_downloaded_policy(id, content)
            }
            Message::PolicyDelta { version, base_version, delta } => {
                let missing = self.find_missing_policy().filter(|id| id.version == version);
                let base = self.policy.as_ref().filter(|base| base.id.version == base_version);
                let Some((id, base)) = missing.zip(base) else { return true };
                apply_delta(&base.compiled.policy().encode(), delta)
                    .is_some_and(|content| self.load_downloaded_policy(id, &content))
            }
            Message::Roster { known_version, changes } => {
                let Some(next) = self.queue.front() else { return true };
                let needed = next.block.result.header.roster;
                let is_valid = self.rosters.apply_reply(needed, known_version, &changes.0);
                if self.network().roster_id() == needed && self.find_missing_policy().is_none() {
                    self.timers.stop(Timer::PolicyRequest);
                }
                is_valid
            }
            _ => true,
        }
    }

    /// Rotates the sources and repeats a policy request when either is due.
    pub fn handle_timeout(&mut self, now_ms: u64, outbox: &mut Outbox) {
        self.handle_block_timeout(now_ms, outbox);
        let is_stalled = self.timers.has_expired(Timer::Stall, now_ms);
        self.end_unconfirmed_omission(now_ms, is_stalled, outbox);
        // The only ledger node that delivers may claim a false backlog, which another's copy refutes.
        let has_lasting_backlog = self.is_lagging()
            && (self.last_caught_up_ms)
                .is_some_and(|it| now_ms >= it.max(self.last_rotation_ms) + STALL_TIMEOUT_MS);
        self.add_missing_sources(outbox);
        let probe_interval_ms = self.backlog.get_probe_interval_ms();
        let is_overdue = probe_interval_ms.is_none() && (is_stalled || has_lasting_backlog);
        let is_due = !self.timers.is_running(Timer::Rotation, now_ms) || is_overdue;
        if is_due && !self.is_queue_full() {
            if !self.add_source(outbox) {
                self.resubscribe(outbox);
            }
            if let Some(replaced) = self.sources.finish_rotation() {
                outbox.send(NodeId::Ledger(replaced), &Message::Subscribe(None));
            }
            // A new subscription is also what skips a backlog.
            let interval_ms =
                if self.is_lagging() { STALL_TIMEOUT_MS } else { ROTATION_INTERVAL_MS };
            self.last_rotation_ms = now_ms;
            self.timers.set(Timer::Rotation, now_ms + probe_interval_ms.unwrap_or(interval_ms));
            if self.timers.get(Timer::Stall).is_some() {
                self.timers.set(Timer::Stall, now_ms + STALL_TIMEOUT_MS);
            }
        }
        self.request_policy(now_ms, outbox);
    }

    /// Returns the next block once its policy and its roster are loaded.
    pub fn poll_block(&mut self) -> Option<FollowedBlock> {
        let network = self.rosters.get_network(self.queue.front()?.block.result.header.roster)?;
        self.load_stored_policy();
        let followed = self.find_missing_policy().is_none().then(|| self.queue.pop_front())??;
        self.wait_timer = WaitTimer::default();
        Some(FollowedBlock { network, ..followed })
    }

    /// Returns the local time `now_ms` together with the follower's progress.
    pub fn get_now(&self, now_ms: u64) -> Now {
        Now { time_ms: now_ms, height: self.next_height - 1, block_time_ms: self.get_block_time() }
    }

    /// Returns when the last block arrived, or 0 before the first.
    pub fn get_block_time(&self) -> u64 {
        self.last_block_ms.unwrap_or_default()
    }

    /// Whether the follower was without a long backlog a short time or a few blocks before its last block.
    /// After a ledger stall only the latter holds, until a ledger node refutes a false claim of a backlog.
    pub fn may_be_caught_up(&self) -> bool {
        self.is_last_block_recent()
            || self.last_caught_up_ms.is_some()
                && self.next_height <= self.caught_up_height + Subscription::MAX_REPLAY_COUNT
    }

    /// Whether the follower was without a long backlog shortly before its last block. Unlike
    /// [`Self::is_lagging`], it does not depend on the claim of the first node to send that block.
    pub(crate) fn is_last_block_recent(&self) -> bool {
        self.last_block_ms.is_some_and(|block_ms| self.is_synchronized(block_ms))
    }

    /// Whether blocks were skipped before one that [`Self::poll_block`] has yet to return.
    pub fn has_queued_gap(&self) -> bool {
        // Nothing is skipped while a block is queued, so only the first can follow a gap.
        self.queue.front().is_some_and(|next| next.follows_gap)
    }

    pub(crate) fn is_lagging(&self) -> bool {
        self.backlog_count > Subscription::MAX_REPLAY_COUNT
    }

    /// Duplicates count too, or the fastest ledger node alone would decide.
    fn update_backlog(&mut self, now_ms: u64, latest_height: u64) {
        if self.last_block_ms.is_some() {
            let claimed_count = latest_height.saturating_sub(self.next_height - 1);
            self.backlog_count = self.backlog_count.min(claimed_count);
        }
        if !self.is_lagging() {
            (self.last_caught_up_ms, self.caught_up_height) = (Some(now_ms), self.next_height);
        }
    }

    fn create_subscription(&self) -> Subscription {
        Subscription {
            next_height: self.next_height,
            // The owner sets the limit from the blocks that it has seen, not from the queued ones.
            skip_limit: if self.queue.is_empty() { self.skip_limit } else { 0 },
            include_records: self.records_member.is_some(),
            is_sparse: self.omissions.is_requested,
        }
    }

    fn add_source(&mut self, outbox: &mut Outbox) -> bool {
        let Some(firm) = self.sources.add_source() else { return false };
        self.backlog.add_firm(firm);
        outbox.send(NodeId::Ledger(firm), &Message::Subscribe(Some(self.create_subscription())));
        true
    }

    fn resubscribe(&self, outbox: &mut Outbox) {
        let message = Message::Subscribe(Some(self.create_subscription()));
        self.sources.iter().for_each(|source| outbox.send(NodeId::Ledger(source), &message));
    }
}
