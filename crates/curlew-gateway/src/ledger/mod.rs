//! The ledger as this process knows it: the blocks that it follows, its index and its session.

mod catch_up;
pub(crate) mod sessions;

use std::collections::BTreeSet;
use std::sync::Arc;

use curlew_beacon::BeaconKeyCertificate;
use curlew_follower::{FIRST_HEIGHT, FollowedBlock, Follower, LoadedPolicy, PolicyStore};
use curlew_indexer::IndexWriter;
use curlew_indexer::activity::Activity;
use curlew_indexer::index::Index;
use curlew_messages::Network;
use curlew_messages::block::CertifiedBlock;
use curlew_messages::entry::Tag;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Calendar;
use curlew_messages::message::Outbox;
use curlew_rules::MemberId;

use self::catch_up::CatchUp;
use self::sessions::{Ownership, ReplicaConfig, Session};
use crate::error::GatewayError;

/// How often a claim, a submission or a void is sent until the ledger orders it.
pub(crate) const RESUBMISSION_INTERVAL_MS: u64 = 500;

/// Ledger nodes finalize a block at slightly different times, so a backlog this short is no lag.
const MAX_CURRENT_BACKLOG_COUNT: u64 = 4;
/// With this many batches that lack their records, the gateway applies no further block.
const MAX_UNINDEXED_BATCH_COUNT: usize = 1024;

/// The state that every part of the gateway reads.
pub(crate) struct LedgerView {
    pub(crate) network: Arc<Network>,
    pub(crate) member: MemberId,
    pub(crate) replica_config: ReplicaConfig,
    /// Identifies this process in its sessions.
    pub(crate) nonce: Tag,
    pub(crate) session: Session,
    pub(crate) ownership: Ownership,
    pub(crate) follower: Follower,
    pub(crate) catch_up: CatchUp,
    pub(crate) index_writer: IndexWriter,
    pub(crate) calendar: Calendar,
    pub(crate) activity: Activity,
    /// When the ledger counts as idle unless it orders a batch. `None` before this process's first block.
    pub(crate) idle_start_ms: Option<u64>,
    /// The auditors that are left out of new draws, in ascending order.
    pub(crate) suspended: Vec<AuditorId>,
    pub(crate) connected_auditors: BTreeSet<AuditorId>,
}

impl LedgerView {
    /// `node_index` spreads the processes over the ledger nodes.
    pub(crate) fn open(
        network: Arc<Network>,
        member: MemberId,
        replica_config: ReplicaConfig,
        nonce: Tag,
        node_index: usize,
        index: Index,
        outbox: &mut Outbox,
    ) -> Result<Self, GatewayError> {
        let calendar = index.get_calendar()?;
        let index_writer = IndexWriter::open(index)?;
        // The block of the cursor is fetched again, to check the index against it.
        let next_height = index_writer.cursor.height.max(FIRST_HEIGHT);
        let mut follower = Follower::new(network.clone(), node_index, next_height);
        follower.set_records_member(Some(member), outbox);
        Ok(Self {
            network,
            member,
            replica_config,
            nonce,
            session: Session::Opening,
            ownership: Ownership::default(),
            follower,
            catch_up: CatchUp::new(&index_writer, node_index)?,
            index_writer,
            calendar,
            activity: Activity::default(),
            idle_start_ms: None,
            suspended: Vec::new(),
            connected_auditors: BTreeSet::new(),
        })
    }

    /// The height of the last block processed.
    pub(crate) fn height(&self) -> u64 {
        self.index_writer.cursor.height
    }

    /// The first position after the last block processed.
    pub(crate) fn next_position(&self) -> u64 {
        self.index_writer.cursor.next_position
    }

    /// The verified beacon key.
    pub(crate) fn beacon_key(&self) -> Option<&BeaconKeyCertificate> {
        self.follower.beacon_key().map(|(certificate, _)| certificate)
    }

    pub(crate) fn is_replicated(&self) -> bool {
        self.replica_config.count > 1
    }

    /// Returns the policy in force, or why the process admits no payment in its own shards.
    pub(crate) fn check_admission(&self, now_ms: u64) -> Result<&LoadedPolicy, &'static str> {
        self.follower.check_progress(now_ms)?;
        if !self.follower.is_synchronized(now_ms) {
            return Err("the gateway is not synchronized with the ledger");
        }
        if !self.has_complete_index() {
            return Err("the gateway is resolving the payments of its previous run");
        }
        self.follower.policy().ok_or(curlew_api::NO_POLICY_REASON)
    }

    /// Whether the gateway receives blocks as the ledger finalizes them.
    pub(crate) fn is_current(&self, now_ms: u64) -> bool {
        matches!(self.session, Session::Open(_))
            && self.follower.is_synchronized(now_ms)
            && self.follower.count_outstanding_blocks() <= MAX_CURRENT_BACKLOG_COUNT
    }

    /// Returns the next block to apply. While the index's disk is behind, blocks wait in the follower's
    /// bounded queue.
    pub(crate) fn poll_block(&mut self) -> Result<Option<FollowedBlock>, GatewayError> {
        while !self.index_writer.index().is_buffer_full()
            && !self.is_awaiting_records()
            && !self.catch_up.is_importing()
            && !self.is_awaiting_offers()
            && let Some(followed) = self.follower.poll_block()
        {
            if followed.block.result.header.height != self.height() {
                return Ok(Some(followed));
            }
            self.verify_cursor(&followed.block)?;
        }
        Ok(None)
    }

    /// Whether the next block must wait for records. Until the session opens, the feed has the records
    /// of each block, and they must not precede those that an earlier process left missing.
    fn is_awaiting_records(&self) -> bool {
        let limit = if self.session == Session::Opening { 1 } else { MAX_UNINDEXED_BATCH_COUNT };
        self.index_writer.cursor.unindexed_batches.len() >= limit
    }

    /// Checks that the index was built from this ledger, whose beacon depends on the result of
    /// `block`. The store guarantees that the other rows are those that the cursor was written
    /// with.
    fn verify_cursor(&self, block: &CertifiedBlock) -> Result<(), GatewayError> {
        let is_equal = self.index_writer.cursor.beacon == Some(block.beacon());
        if is_equal { Ok(()) } else { Err(GatewayError::ForeignIndex { height: self.height() }) }
    }
}

impl crate::Gateway {
    /// Makes the gateway download only the policies that `store` lacks, and add them to it.
    pub fn set_policy_store(&mut self, store: Box<dyn PolicyStore>) {
        self.ledger.follower.set_policy_store(store);
    }
}
