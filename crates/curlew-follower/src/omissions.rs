//! Sparse feeds, which omit the blocks that do not concern an auditor.
//!
//! A signature proves a block, but not that the omitted blocks were of no concern. The follower
//! therefore skips only what `f + 1` ledger nodes have omitted, and otherwise asks for every block.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::codec;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::{FeedItem, Message, Outbox};

use crate::{Follower, Timer};

/// The most bytes of one ledger node's blocks that wait behind an omission.
const MAX_WAITING_BYTES: usize = 4 << 20;
/// Each waiting block is charged at least this, which also bounds their number.
const MIN_BLOCK_COST: usize = 64 << 10;
/// How long the sources may take to send a block that an honest ledger node has reached.
const SOURCE_TIMEOUT_MS: u64 = 150;
/// A sparse feed has a block each second. Without one for this long, too few nodes confirm omissions.
const SPARSE_FEED_TIMEOUT_MS: u64 = 2000;

#[derive(Default)]
pub(crate) struct Omissions {
    is_allowed: bool,
    /// Whether the subscriptions are sparse.
    pub(crate) is_requested: bool,
    /// By height and sender, the blocks beyond the next one, each with its digest.
    waiting_blocks: BTreeMap<(u64, FirmId), (Digest, Bytes)>,
}

impl Follower {
    /// Lets the ledger nodes omit the blocks that do not concern this follower, which is an auditor's.
    #[must_use]
    pub fn with_sparse_feed(mut self) -> Self {
        self.omissions.is_allowed = true;
        self
    }

    /// Whether the follower has a sparse feed and awaits nothing, so that [`Self::handle_timeout`] is
    /// needed only once a second.
    pub fn is_quiescent(&self) -> bool {
        self.omissions.is_requested
            && self.timers.get(Timer::Stall).is_none()
            && self.queue.is_empty()
    }

    /// Keeps a block with `digest` that may follow an unconfirmed omission. Returns whether it may.
    pub(crate) fn keep_later_block(
        &mut self,
        firm: FirmId,
        digest: Digest,
        block: &Message<'_>,
    ) -> bool {
        let &Message::Block(FeedItem { height, .. }) = block else { return false };
        if !self.omissions.is_allowed
            || height <= self.create_subscription().get_start_height(height)
        {
            return false;
        }
        let waiting = &mut self.omissions.waiting_blocks;
        let own = waiting.iter().filter(|((_, sender), _)| *sender == firm);
        let cost: usize = own.map(|(_, (_, frame))| frame.len().max(MIN_BLOCK_COST)).sum();
        if cost < MAX_WAITING_BYTES {
            waiting.insert((height, firm), (digest, block.to_frame()));
        }
        true
    }

    /// Skips the blocks whose omission is confirmed, and handles those that have waited for that.
    pub(crate) fn skip_omitted_blocks(&mut self, now_ms: u64, outbox: &mut Outbox) {
        while self.omissions.is_allowed {
            self.next_height = self.find_needed_height().unwrap_or(self.next_height);
            let first = self.omissions.waiting_blocks.first_entry();
            let Some(first) = first.filter(|it| it.key().0 <= self.next_height) else { break };
            let ((_, firm), (digest, frame)) = first.remove_entry();
            let block = codec::decode(&frame).expect("the follower encoded the frame");
            self.receive_block(now_ms, firm, digest, block, outbox);
        }
    }

    fn find_needed_height(&self) -> Option<u64> {
        self.confirmations.find_needed_height(self.network(), self.next_height)
    }

    /// Starts the sources' timeout if they are behind the other ledger nodes, and asks for a sparse feed
    /// once those confirm the follower's last block.
    pub(crate) fn compare_with_confirmers(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if !self.is_last_block_recent() {
            return;
        }
        let (network, last_height) = (self.rosters.latest(), self.next_height - 1);
        if self.confirmations.has_reached(network, self.next_height) {
            let due_ms = now_ms + SOURCE_TIMEOUT_MS;
            let due_ms = self.timers.get(Timer::Stall).map_or(due_ms, |other| other.min(due_ms));
            self.timers.set(Timer::Stall, due_ms);
        } else if self.omissions.is_allowed
            && !self.omissions.is_requested
            && self.confirmations.has_quorum(network, |it| it.height == last_height)
            && now_ms < self.get_block_time() + SPARSE_FEED_TIMEOUT_MS
        {
            self.omissions.is_requested = true;
            self.resubscribe(outbox);
        }
    }

    /// Asks for every block if the follower is stalled, or has long had no block, and lacks the
    /// confirmations of an omission.
    pub(crate) fn end_unconfirmed_omission(
        &mut self,
        now_ms: u64,
        is_stalled: bool,
        outbox: &mut Outbox,
    ) {
        if self.omissions.is_requested
            && (is_stalled || now_ms >= self.get_block_time() + SPARSE_FEED_TIMEOUT_MS)
            && self.find_needed_height().is_none()
        {
            self.omissions.is_requested = false;
            self.omissions.waiting_blocks.clear();
            self.resubscribe(outbox);
        }
    }
}
