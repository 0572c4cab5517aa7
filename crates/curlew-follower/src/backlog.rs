//! Keeps a backlog of blocks from crossing a slow link several times.
//!
//! A ledger node queues megabytes of a backlog at once, and the end of a subscription does not remove them. So a node that
//! keeps sending copies loses its subscription, and then its connection. The follower cannot tell its own slow link from
//! a slow source, so it still tries other nodes, at intervals that double with each one that was no faster.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::{FeedItem, Message, Outbox};

use crate::blocks::MAX_QUEUED_BLOCK_COUNT;
use crate::sources::SOURCE_COUNT;
use crate::{Follower, ROTATION_INTERVAL_MS, STALL_TIMEOUT_MS, Timer};

/// A block that is at least this far behind its sender's latest one belongs to a backlog.
const MIN_BACKLOG_COUNT: u64 = 16;
/// A source that is much faster than the others has overtaken them after this long.
const UNSUBSCRIPTION_DELAY_MS: u64 = 200;
/// After this long, a fast link has also emptied the queue of the ended subscription.
const ABORT_DELAY_MS: u64 = 500;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The ledger nodes that have had a subscription on their present connection, and have not been found redundant.
    asked_firms: BTreeSet<FirmId>,
    /// Since when each ledger node has sent only blocks of a backlog that the follower has dropped.
    redundancy_starts_ms: BTreeMap<FirmId, u64>,
    /// The ledger nodes that were found redundant since the follower last had the latest block.
    redundant_count: u32,
    aborted_firms: BTreeSet<FirmId>,
}

impl Backlog {
    /// Records a new subscription at `firm`.
    pub(crate) fn add_firm(&mut self, firm: FirmId) {
        self.asked_firms.insert(firm);
        self.redundancy_starts_ms.remove(&firm);
    }

    /// Records the start or the end of the connection to `firm`.
    pub(crate) fn remove_firm(&mut self, firm: FirmId) {
        self.asked_firms.remove(&firm);
        self.redundancy_starts_ms.remove(&firm);
    }

    /// Returns the time between two attempts to find a faster source, if further sources have been redundant.
    pub(crate) fn get_probe_interval_ms(&self) -> Option<u64> {
        let interval_ms = STALL_TIMEOUT_MS << self.redundant_count.min(8);
        (self.redundant_count > 0).then_some(interval_ms.min(ROTATION_INTERVAL_MS))
    }
}

impl Follower {
    /// Removes and returns the ledger nodes whose connections must be aborted, because their queues hold only copies.
    pub fn poll_aborted_connections(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        std::mem::take(&mut self.backlog.aborted_firms).into_iter().map(NodeId::Ledger)
    }

    /// Whether further blocks are dropped until the owner takes one.
    pub(crate) fn is_queue_full(&self) -> bool {
        self.queue.len() >= MAX_QUEUED_BLOCK_COUNT
    }

    /// Adds the sources that the follower lacks.
    pub(crate) fn add_missing_sources(&mut self, outbox: &mut Outbox) {
        if self.backlog_count == 0 && !self.is_queue_full() {
            self.backlog.redundant_count = 0;
        }
        let count = match self.backlog.redundant_count {
            0 => SOURCE_COUNT,
            _ => usize::from(!self.is_queue_full()),
        };
        while self.sources.iter().len() < count && self.add_source(outbox) {}
    }

    /// Checks whether the follower needs `item`, which has just arrived from `firm`.
    pub(crate) fn check_redundancy(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        item: &FeedItem<'_>,
        outbox: &mut Outbox,
    ) {
        let is_needed = item.height >= self.next_height && !self.is_queue_full();
        let backlog = &mut self.backlog;
        if is_needed || item.latest_height < item.height.saturating_add(MIN_BACKLOG_COUNT) {
            backlog.redundancy_starts_ms.remove(&firm);
            return;
        }
        let start_ms = *backlog.redundancy_starts_ms.entry(firm).or_insert(now_ms);
        if now_ms >= start_ms + UNSUBSCRIPTION_DELAY_MS && backlog.asked_firms.remove(&firm) {
            backlog.redundant_count += 1;
            self.timers.set(Timer::Rotation, backlog.get_probe_interval_ms().map(|it| now_ms + it));
            if self.sources.remove_source(firm) {
                outbox.send(NodeId::Ledger(firm), &Message::Subscribe(None));
                self.add_missing_sources(outbox);
            }
        } else if now_ms >= start_ms + ABORT_DELAY_MS {
            backlog.aborted_firms.insert(firm);
        }
    }
}
