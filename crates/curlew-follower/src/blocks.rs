//! Verifies the blocks that a follower receives, and queues them.

use std::sync::Arc;

use curlew_messages::Network;
use curlew_messages::block::{BlockResult, CertifiedBlock, Event};
use curlew_messages::codec::Stored;
use curlew_messages::confirmation::hash_block;
use curlew_messages::entry::TransactionRecord;
use curlew_messages::message::{FeedItem, Outbox};

use crate::{Follower, Timer};

/// The most blocks that wait for their policy.
pub(crate) const MAX_QUEUED_BLOCK_COUNT: usize = 1024;

/// A verified block.
pub struct FollowedBlock {
    /// The block.
    pub block: Arc<CertifiedBlock>,
    /// The network at the roster that the block's header names.
    pub network: Arc<Network>,
    /// Whether blocks before it were skipped.
    pub follows_gap: bool,
    /// If requested, the verified records of each of the member's batches in the block.
    pub records: Vec<Vec<TransactionRecord>>,
}

impl Follower {
    /// Discards the queued blocks, and continues with the block at `height`.
    pub fn restart_at(&mut self, height: u64, outbox: &mut Outbox) {
        self.queue.clear();
        (self.next_height, self.backlog_count, self.last_caught_up_ms) = (height, u64::MAX, None);
        self.resubscribe(outbox);
    }

    /// Returns `false` if the block is the next one and fails verification.
    pub(crate) fn handle_block(
        &mut self,
        now_ms: u64,
        item: FeedItem<'_>,
        outbox: &mut Outbox,
    ) -> bool {
        let height = item.height;
        if self.create_subscription().get_start_height(height) != height || self.is_queue_full() {
            return true;
        }
        let Some(followed) = self.verify_block(item) else { return false };
        let follows_gap = followed.follows_gap;
        self.queue_block(now_ms, followed);
        if follows_gap {
            self.skip_limit = 0;
            self.resubscribe(outbox);
        }
        true
    }

    pub(crate) fn queue_block(&mut self, now_ms: u64, followed: FollowedBlock) {
        self.next_height = followed.block.result.header.height + 1;
        self.queue.push_back(followed);
        self.backlog_count = u64::MAX;
        self.last_block_ms = Some(now_ms);
        self.timers.stop(Timer::Stall);
    }

    fn verify_block(&self, item: FeedItem<'_>) -> Option<FollowedBlock> {
        let result = BlockResult::from_stored(item.result).ok()?;
        let block = CertifiedBlock::new(result, item.signature);
        let mut records = item.records.iter();
        let has_records = block.result.events.iter().all(|event| match event {
            Event::Ordered(batch) if Some(batch.member) == self.records_member => {
                records.next().is_some_and(|records| batch.matches_records(records))
            }
            _ => true,
        });
        let (digest, (_, verifier)) =
            (hash_block(item.result, &item.signature), self.beacon_key()?);
        let is_valid = has_records
            && block.result.header.height == item.height
            && (self.confirmations.is_confirmed(self.network(), digest)
                || block.verify(verifier).is_ok());
        is_valid.then(|| FollowedBlock {
            block: Arc::new(block),
            // `poll_block` replaces it.
            network: self.network().clone(),
            follows_gap: item.height != self.next_height,
            records: if self.records_member.is_some() { item.records } else { Vec::new() },
        })
    }
}
