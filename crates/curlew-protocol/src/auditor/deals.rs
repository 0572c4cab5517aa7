//! Receives the gateways' deals, and queues those that arrive before their block.

use bytes::Bytes;
use curlew_rules::MemberId;
use tracing::warn;

use super::shares::ShareSet;
use super::{Auditor, StoreCommand};
use crate::NodeId;
use crate::message::Deal;

/// The most bytes of one member's deals that wait for their block; the oldest are dropped.
const MAX_EARLY_DEAL_BYTES: usize = 8 << 20;

impl Auditor {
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

    pub(super) fn handle_deal(&mut self, member: MemberId, deal: &Deal<'_>) {
        let Some(tracked) = self.batches.get_mut(&deal.batch) else { return };
        // One deal per batch: an auditor never holds or acknowledges two proofs of one commitment.
        let Some((batch, context)) = tracked.expected.take_if(|(batch, _)| batch.member == member)
        else {
            return;
        };
        match ShareSet::verify(self.id, &context, &batch, deal) {
            Ok(shares) => {
                self.statistics.verified_share_count += shares.header.indices.len() as u64;
                self.store_commands.push((deal.batch, StoreCommand::Put(shares.to_open_record())));
                tracked.shares = Some(shares);
                self.answers_due.insert(deal.batch);
                self.update_skip_limit();
            }
            Err(error) => {
                *self.statistics.invalid_deal_counts.entry(member).or_default() += 1;
                let member = self.network.get_name(NodeId::Gateway(member));
                warn!(member, batch = deal.batch, %error, "dropped an invalid deal");
            }
        }
    }
}
