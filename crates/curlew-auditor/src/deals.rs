//! Receives the gateways' deals, queues those that arrive before their block, and stores them in
//! groups.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_follower::pacing::Now;
use curlew_follower::stages::Stage;
use curlew_messages::block::Batch;
use curlew_messages::message::Deal;
use curlew_messages::{Network, NodeId};
use curlew_rules::MemberId;
use tracing::warn;

use crate::batch::list_origins;
use crate::schedule::get_linger_ms;
use crate::shares::{DealError, Ordering, ShareSet};
use crate::{Auditor, AuditorStatistics};

/// The most bytes of one member's deals that wait for their block; the oldest are dropped.
const MAX_EARLY_DEAL_BYTES: usize = 8 << 20;
/// The fewest transactions whose shorter wait repays a further commit and report.
const MIN_MAJORITY_SIZE: u64 = 32;

impl Auditor {
    /// Hands the verified shares to the store once their blocks owe no further deal that they wait for.
    pub(crate) fn store_deals(&mut self, now: Now) {
        if self.has_majority_group() {
            self.schedule.unstored.shorten_linger(now.time_ms);
        }
        let is_complete = |batches: &BTreeSet<u64>| {
            let arrivals = &self.deal_arrivals;
            !arrivals.delays_group(list_origins(&self.batches, batches), arrivals.list_awaited())
        };
        for batch in self.schedule.unstored.poll_batches(now, is_complete) {
            // A closed batch's record is written at its closing.
            let tracked = self.batches.get_mut(&batch).filter(|tracked| !tracked.is_closed);
            self.store_commands.extend(tracked.and_then(|tracked| tracked.start_put(batch)));
        }
    }

    /// Whether the unstored batches have enough transactions to repay a commit and a report, and at least as many as
    /// their first block still owes.
    fn has_majority_group(&self) -> bool {
        let group = self.schedule.unstored.batches();
        let Some(origin) = list_origins(&self.batches, group).next() else { return false };
        let count_transactions = |batch: u64| {
            let ordered_at = self.batches.get(&batch).and_then(|it| it.ordered_at);
            ordered_at.map_or(0, |(_, end_position)| end_position - batch)
        };
        let group_size: u64 = group.iter().copied().map(count_transactions).sum();
        let awaited = self.deal_arrivals.list_awaited_batches(origin.height);
        group_size >= MIN_MAJORITY_SIZE && group_size >= awaited.map(count_transactions).sum()
    }

    pub(crate) fn queue_early_deal(&mut self, member: MemberId, height: u64, frame: Bytes) {
        let queue = self.early_deals.entry(member).or_default();
        queue.push_back((height, frame));
        // Each frame is charged at least 4 KiB, which also bounds the length of the queue.
        let get_cost = |(_, frame): &(u64, Bytes)| frame.len().max(4096);
        while queue.len() > 1 && queue.iter().map(get_cost).sum::<usize>() > MAX_EARLY_DEAL_BYTES {
            queue.pop_front();
        }
    }

    pub(crate) fn replay_early_deals(&mut self, now_ms: u64) {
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

    pub(crate) fn handle_deal(&mut self, now_ms: u64, member: MemberId, deal: &Deal<'_>) {
        // The batch's closing or its verdicts may be among the skipped blocks.
        let is_followed = !self.follower.has_queued_gap();
        let Some(tracked) = self.batches.get_mut(&deal.batch).filter(|_| is_followed) else {
            return;
        };
        let Some(ordering @ Ordering { batch, .. }) = &tracked.ordering else { return };
        // One deal per batch: an auditor never holds or acknowledges two proofs of one commitment.
        if batch.member != member || std::mem::replace(&mut tracked.has_deal, true) {
            return;
        }
        tracked.gateways.insert(batch.get_gateway());
        let linger_ms = get_linger_ms(now_ms - tracked.stage_start_ms);
        self.deal_arrivals.record_arrival(now_ms, deal.batch, linger_ms);
        let result =
            ShareSet::verify(ordering, deal, |index| ordering.assignment.find_seat(index, self.id));
        if let Some(shares) = self.statistics.count_deal(&self.network, batch, result) {
            #[cfg(feature = "next-protocol")]
            let mut shares = shares;
            #[cfg(feature = "next-protocol")]
            if self.network.protocol_version() >= curlew_messages::ProtocolVersion::V6 {
                shares.header.roster_version = Some(self.network.roster_id().version);
            }
            let delay_ms = tracked.finish_stage(now_ms);
            self.statistics.stage_times.record(
                Stage::Delivery,
                shares.header.indices.len(),
                delay_ms,
            );
            self.schedule.unstored.insert_delayed(deal.batch, delay_ms);
            tracked.shares = Some(shares);
            tracked.encrypted_answers.own_key = deal.answer_key;
            if tracked.acceptance.is_some() {
                self.schedule.unanswered.insert(deal.batch);
            }
            self.update_skip_limit();
        }
    }
}

impl AuditorStatistics {
    /// Counts the `result` of verifying a deal of `batch`, and returns its shares if they are valid.
    pub(crate) fn count_deal(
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
