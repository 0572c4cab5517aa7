//! Counts the ledger nodes' [confirmations](curlew_messages::confirmation) of the next block.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::confirmation::Confirmation;
use curlew_messages::genesis::FirmId;
use curlew_messages::{Network, NodeId};

/// The longest that a block waits for confirmations before its signature is verified instead.
const CONFIRMATION_TIMEOUT_MS: u64 = 15;
/// How much longer a block waits while the follower is idle.
const IDLE_TIMEOUT_EXTENSION_MS: u64 = 85;

/// The most confirmations that are kept from one ledger node.
const MAX_CONFIRMATION_COUNT: usize = 16;

/// The ledger nodes' confirmations, and the copies of the next block that wait for them.
#[derive(Default)]
pub(crate) struct Confirmations {
    /// The latest confirmations from each ledger node, newest first.
    received: BTreeMap<FirmId, VecDeque<Confirmation>>,
    /// The greatest height among those of each ledger node.
    confirmed_heights: BTreeMap<FirmId, u64>,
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
        self.has_quorum(network, |confirmation| confirmation.digest == digest)
    }

    /// Whether `f + 1` ledger nodes have sent a confirmation that satisfies `predicate`.
    pub(crate) fn has_quorum(
        &self,
        network: &Network,
        predicate: impl Fn(&Confirmation) -> bool,
    ) -> bool {
        let matching = self.list_current(network).filter(|list| list.iter().any(&predicate));
        matching.count() > network.max_faulty_firm_count()
    }

    /// Whether an honest ledger node has confirmed or announced a block at `height` or above.
    pub(crate) fn has_reached(&self, network: &Network, height: u64) -> bool {
        let announcers = self.announced_heights.values().filter(|&&other| other >= height);
        let confirmers = (self.confirmed_heights.iter())
            .filter(|&(&firm, &other)| other >= height && network.is_current(NodeId::Ledger(firm)));
        announcers.count().max(confirmers.count()) > network.max_faulty_firm_count()
    }

    /// Returns the greatest height up to which `f + 1` ledger nodes have omitted every block from
    /// `next_height` on. One of them is honest, so none of those blocks concerns the follower.
    pub(crate) fn find_needed_height(&self, network: &Network, next_height: u64) -> Option<u64> {
        let is_next = |it: &&Confirmation| {
            it.height.checked_sub(next_height).is_some_and(|count| count <= it.omitted_count)
        };
        let claims = self.list_current(network).filter_map(|list| list.iter().find(is_next));
        let mut heights = Vec::from_iter(claims.map(|confirmation| confirmation.height));
        heights.sort_unstable();
        heights.into_iter().nth_back(network.max_faulty_firm_count())
    }

    fn list_current(&self, network: &Network) -> impl Iterator<Item = &VecDeque<Confirmation>> {
        let current =
            self.received.iter().filter(|&(&firm, _)| network.is_current(NodeId::Ledger(firm)));
        current.map(|(_, list)| list)
    }

    /// Records that `firm` has verified the block of `confirmation`.
    pub(crate) fn record(
        &mut self,
        network: &Network,
        now_ms: u64,
        firm: FirmId,
        confirmation: Confirmation,
    ) {
        let (list, digest) = (self.received.entry(firm).or_default(), confirmation.digest);
        list.truncate(MAX_CONFIRMATION_COUNT - 1);
        list.push_front(confirmation);
        self.confirmed_heights.insert(firm, list.iter().map(|it| it.height).fold(0, u64::max));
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
