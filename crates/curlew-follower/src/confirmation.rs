//! Counts the ledger nodes' [confirmations](curlew_messages::confirmation) of the next block.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::genesis::FirmId;
use curlew_messages::{Network, NodeId};

/// The longest that a block waits for confirmations before its signature is verified instead.
const CONFIRMATION_TIMEOUT_MS: u64 = 15;
/// How much longer a block waits while the follower is idle.
const IDLE_TIMEOUT_EXTENSION_MS: u64 = 85;

/// The ledger nodes' confirmations, and the copies of the next block that wait for them.
#[derive(Default)]
pub(crate) struct Confirmations {
    /// The latest digest from each ledger node.
    digests: BTreeMap<FirmId, Digest>,
    /// The height of the latest announcement from each ledger node.
    announced_heights: BTreeMap<FirmId, u64>,
    /// The latest block that arrived without enough confirmations, and when its timeout ends.
    awaited: Option<(Digest, u64)>,
    awaited_height: u64,
    /// Whether the last block was confirmed in time. If not, the next one does not wait.
    is_timely: bool,
    /// Whether no payment waits for the next block, which then waits even after a late confirmation.
    pub(crate) is_idle: bool,
    waiting_frames: Vec<(FirmId, Bytes)>,
}

impl Confirmations {
    pub(crate) fn is_confirmed(&self, network: &Network, digest: Digest) -> bool {
        let confirmers = (self.digests.iter())
            .filter(|&(&firm, &known)| known == digest && network.is_current(NodeId::Ledger(firm)));
        confirmers.count() > network.max_faulty_firm_count()
    }

    /// Records that `firm` has verified the block with `digest`.
    pub(crate) fn record(&mut self, network: &Network, now_ms: u64, firm: FirmId, digest: Digest) {
        self.digests.insert(firm, digest);
        if let Some((awaited, due_ms)) = self.awaited
            && awaited == digest
            && self.is_confirmed(network, digest)
        {
            (self.awaited, self.is_timely) = (None, now_ms <= due_ms);
        }
    }

    /// Records that `firm` announced the block at `height` instead of confirming it. That verifies
    /// nothing, but a timely quorum of announcements makes the next block wait as well.
    pub(crate) fn record_announcement(
        &mut self,
        network: &Network,
        now_ms: u64,
        firm: FirmId,
        height: u64,
    ) {
        self.announced_heights.insert(firm, height);
        let heights = self.announced_heights.values();
        if let Some((_, due_ms)) = self.awaited
            && heights.filter(|&&it| it == self.awaited_height).count()
                > 2 * network.max_faulty_firm_count()
        {
            (self.awaited, self.is_timely) = (None, now_ms <= due_ms);
        }
    }

    /// Keeps `firm`'s copy of the next block, which has `digest`, if confirmations are likely to
    /// follow soon. Returns whether it did.
    pub(crate) fn defer_block(
        &mut self,
        network: &Network,
        now_ms: u64,
        (firm, height, digest): (FirmId, u64, Digest),
        encode_frame: impl FnOnce() -> Bytes,
    ) -> bool {
        if self.is_confirmed(network, digest) {
            return false;
        }
        if self.awaited.is_none_or(|(awaited, _)| awaited != digest) {
            self.is_timely &= self.awaited.is_none();
            self.awaited_height = height;
            self.awaited = Some((digest, now_ms + CONFIRMATION_TIMEOUT_MS));
        }
        let is_deferred = (self.is_timely || self.is_idle)
            && self.waiting_frames.iter().all(|&(sender, _)| sender != firm);
        self.waiting_frames.extend(is_deferred.then(|| (firm, encode_frame())));
        is_deferred
    }

    /// Returns when the waiting copies are due, if there are any.
    pub(crate) fn get_due_time(&self) -> Option<u64> {
        self.waiting_frames.first()?;
        Some(match self.awaited {
            Some((_, due_ms)) if self.is_idle => due_ms + IDLE_TIMEOUT_EXTENSION_MS,
            Some((_, due_ms)) if self.is_timely => due_ms,
            _ => 0,
        })
    }

    /// Removes and returns the waiting copies with their senders.
    pub(crate) fn take_frames(&mut self) -> Vec<(FirmId, Bytes)> {
        std::mem::take(&mut self.waiting_frames)
    }
}
