//! Receives the gateways' deals, queues those that arrive before their block, and stores them in
//! groups.

use bytes::Bytes;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_rules::MemberId;
use tracing::warn;

use super::shares::{DealError, ShareSet};
use super::{Auditor, AuditorStatistics, StoreCommand};
use crate::block::{Batch, Event};
use crate::message::Deal;
use crate::{Network, NodeId};

/// The most bytes of one member's deals that wait for their block; the oldest are dropped.
const MAX_EARLY_DEAL_BYTES: usize = 8 << 20;

/// Verified deals that wait for the other deals of their block. Each group costs one commit and one
/// report, which every ledger node verifies.
#[derive(Default)]
pub(super) struct UnstoredDeals {
    commands: Vec<(u64, StoreCommand)>,
    /// When the first of `commands` was added.
    start_ms: u64,
    /// When the previous group was stored.
    last_group_ms: u64,
    /// The latest block's batches without a deal, each with the expected number of its seats that
    /// this auditor has, up to 1. Exact numbers would take a draw for every transaction.
    awaited: Vec<(u64, f32)>,
}

impl UnstoredDeals {
    pub(super) fn expect_deals(&mut self, events: &[Event], network: &Network) {
        let seat_probability = COMMITTEE_SIZE as f32 / network.auditors().count() as f32;
        self.awaited.clear();
        for event in events {
            if let Event::Ordered(batch) = event {
                let seat_count = batch.size() as f32 * seat_probability;
                self.awaited.push((batch.first_position, seat_count.min(1.0)));
            }
        }
    }

    fn add_record(&mut self, now_ms: u64, batch: u64, record: Vec<u8>) {
        if self.commands.is_empty() {
            self.start_ms = now_ms;
        }
        self.commands.push((batch, StoreCommand::Put(record)));
        self.awaited.retain(|&(other, _)| other != batch);
    }
}

impl Auditor {
    /// Returns when to call [`Self::store_deals`]. A report follows each group, so groups have the
    /// pace of ledger entries.
    pub(super) fn get_store_time(&self) -> Option<u64> {
        let UnstoredDeals { commands, start_ms, last_group_ms, awaited } = &self.unstored;
        commands.first()?;
        let deal_count: f32 = awaited.iter().map(|&(_, seat_count)| seat_count).sum();
        let entry_ms =
            self.schedule.get_next_report_time(self.follower.get_block_time(), *last_group_ms);
        Some(entry_ms.max(start_ms + self.lingers.get_store_linger_ms(deal_count as u64)))
    }

    pub(super) fn store_deals(&mut self, now_ms: u64) {
        if !self.unstored.commands.is_empty() {
            self.unstored.last_group_ms = now_ms;
            self.store_commands.append(&mut self.unstored.commands);
        }
    }

    pub(super) fn queue_early_deal(&mut self, member: MemberId, height: u64, frame: Bytes) {
        let queue = self.early_deals.entry(member).or_default();
        queue.push_back((height, frame));
        // Each frame is charged at least 4 KiB, which also bounds the length of the queue.
        let get_cost = |(_, frame): &(u64, Bytes)| frame.len().max(4096);
        while queue.len() > 1 && queue.iter().map(get_cost).sum::<usize>() > MAX_EARLY_DEAL_BYTES {
            queue.pop_front();
        }
    }

    pub(super) fn replay_early_deals(&mut self, now_ms: u64) {
        let mut due = Vec::new();
        for (&member, queue) in &mut self.early_deals {
            queue.retain(|(height, frame)| {
                due.extend((*height <= self.height).then(|| (member, frame.clone())));
                *height > self.height
            });
        }
        for (member, frame) in due {
            self.handle_frame(now_ms, NodeId::Gateway(member), &frame);
        }
    }

    pub(super) fn handle_deal(&mut self, now_ms: u64, member: MemberId, deal: &Deal<'_>) {
        // The batch's closing or its verdicts may be among the skipped blocks.
        let is_followed = !self.follower.has_queued_gap();
        let Some(tracked) = self.batches.get_mut(&deal.batch).filter(|_| is_followed) else {
            return;
        };
        let Some((batch, context)) = &tracked.ordering else { return };
        // One deal per batch: an auditor never holds or acknowledges two proofs of one commitment.
        if batch.member != member || std::mem::replace(&mut tracked.has_deal, true) {
            return;
        }
        let result = ShareSet::verify(context, batch, deal, |_, drawn| drawn.find_seat(self.id));
        if let Some(shares) = self.statistics.count_deal(&self.network, batch, result) {
            self.unstored.add_record(now_ms, deal.batch, shares.to_open_record());
            tracked.shares = Some(shares);
            self.answers_due.extend(tracked.acceptance.map(|_| deal.batch));
            self.update_skip_limit();
        }
    }
}

impl AuditorStatistics {
    /// Counts the `result` of verifying a deal of `batch`, and returns its shares if they are valid.
    pub(super) fn count_deal(
        &mut self,
        network: &Network,
        batch: &Batch,
        result: Result<ShareSet, DealError>,
    ) -> Option<ShareSet> {
        match &result {
            Ok(shares) => self.verified_share_count += shares.header.indices.len() as u64,
            Err(error) => {
                *self.invalid_deal_counts.entry(batch.member).or_default() += 1;
                let member = network.get_name(NodeId::Gateway(batch.member));
                warn!(member, batch = batch.first_position, %error, "dropped an invalid deal");
            }
        }
        result.ok()
    }
}
