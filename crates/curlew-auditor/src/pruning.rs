//! Settles the auditor's open batches from segments, once the blocks with their events are pruned.
//!
//! No reply and no absence erases a share. The auditor acts only on a batch's certified final state,
//! and does with it what the batch's events would have made it do.

use std::collections::BTreeSet;

use curlew_messages::block::CertifiedEvent;
use curlew_messages::certificate::BatchProof;
use curlew_messages::message::Message;
use curlew_messages::segment::{CertifiedSegment, SettledBatch};
use curlew_messages::segment_requests::{MAX_BATCH_PROOF_COUNT, SegmentRequest};
use curlew_messages::{FirmId, NodeId};

use crate::Auditor;

/// The least time between two requests that no progress has caused. Rejecting a reply takes a pairing.
const REQUEST_INTERVAL_MS: u64 = 200;

#[derive(Default)]
pub(crate) struct BatchLookup {
    /// The ledger nodes whose next reply is verified.
    asked: BTreeSet<FirmId>,
    /// The ledger nodes that were asked in the current interval, and its end.
    throttled: (BTreeSet<FirmId>, u64),
}

impl Auditor {
    /// Asks the ledger node of `firm` about the held batches below the floor that it claims.
    pub(crate) fn handle_pruned(&mut self, now_ms: u64, firm: FirmId, claim: &CertifiedEvent) {
        let throttled = &mut self.batch_lookup.throttled;
        if now_ms >= throttled.1 {
            *throttled = (BTreeSet::new(), now_ms + REQUEST_INTERVAL_MS);
        }
        if let Some(segment) = CertifiedSegment::from_event(&claim.event)
            && throttled.0.insert(firm)
        {
            self.request_batches(firm, segment.floor.height);
        }
    }

    /// Settles the held batches that `proofs` show below the floor, and asks about further ones.
    pub(crate) fn handle_batch_proofs(&mut self, firm: FirmId, proofs: Vec<BatchProof>) {
        let mut floor_height = None;
        let is_asked = self.batch_lookup.asked.remove(&firm);
        for proof in proofs.into_iter().filter(|_| is_asked) {
            if !self.batches.contains_key(&proof.batch.first_position) {
                continue;
            }
            let segment = self.follower.beacon_key().and_then(|(_, it)| proof.verify(it).ok());
            let Some(segment) = segment.filter(|it| proof.batch.block.height < it.floor.height)
            else {
                return;
            };
            floor_height = Some(segment.floor.height);
            self.apply_settled_batch(proof.batch);
        }
        if let Some(height) = floor_height {
            self.request_batches(firm, height);
        }
    }

    fn request_batches(&mut self, firm: FirmId, floor_height: u64) {
        let pruned = (self.batches.iter())
            .filter(|(_, it)| it.shares.as_ref().is_some_and(|it| it.header.height < floor_height));
        let positions = Vec::from_iter(pruned.map(|(&batch, _)| batch).take(MAX_BATCH_PROOF_COUNT));
        if !positions.is_empty() {
            let request = SegmentRequest::Batches(positions);
            self.outbox
                .send(NodeId::Ledger(firm), &Message::SegmentRequest { request_id: 0, request });
            self.batch_lookup.asked.insert(firm);
        }
    }

    fn apply_settled_batch(
        &mut self,
        SettledBatch { first_position, block, result, .. }: SettledBatch,
    ) {
        let tracked =
            self.batches.get_mut(&first_position).expect("the caller has found the batch");
        // A segment has no proof root. Wherever this auditor is not missing, it has acknowledged the
        // accepted one; elsewhere the ledger does not count it as a holder.
        let own_missing = result.missing.iter().find(|(auditor, _)| *auditor == self.id);
        let held = result.accepted - own_missing.map(|(_, indices)| *indices).unwrap_or_default();
        (tracked.is_closed, tracked.missing) = (true, result.missing);
        tracked.verdicts = result.verdicts.select(held);
        self.settle_batch(first_position);
        self.disk.last_segment_batch = self.disk.last_segment_batch.max(Some(first_position));
        self.update_skip_limit();
        let replay_height = self.maintenance.replay_height.get_or_insert(block.height);
        *replay_height = block.height.min(*replay_height);
    }
}
