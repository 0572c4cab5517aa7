//! Which of the connected ledger nodes a follower subscribes to.

use std::collections::{BTreeSet, VecDeque};

use curlew_messages::genesis::FirmId;

/// The number of subscriptions.
pub(crate) const SOURCE_COUNT: usize = 2;

pub(crate) struct Sources {
    connected: BTreeSet<FirmId>,
    /// Oldest first.
    subscribed: VecDeque<FirmId>,
    /// The ledger nodes that were first with a block since the last rotation.
    deliverers: BTreeSet<FirmId>,
    last_chosen: FirmId,
}

impl Sources {
    /// The first choice is the connected ledger node after `last_chosen`.
    pub(crate) fn new(last_chosen: FirmId) -> Self {
        let (connected, subscribed, deliverers) = Default::default();
        Self { connected, subscribed, deliverers, last_chosen }
    }

    /// The sources, oldest first.
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = FirmId> {
        self.subscribed.iter().copied()
    }

    /// A subscription ends with its connection, so `firm` is no source afterwards.
    pub(crate) fn handle_connection(&mut self, firm: FirmId, is_connected: bool) {
        self.remove_source(firm);
        if is_connected {
            self.connected.insert(firm);
        } else {
            self.connected.remove(&firm);
        }
    }

    /// Returns whether `firm` was a source.
    pub(crate) fn remove_source(&mut self, firm: FirmId) -> bool {
        let index = self.subscribed.iter().position(|&source| source == firm);
        index.and_then(|index| self.subscribed.remove(index)).is_some()
    }

    /// Records that `firm` was first with a block.
    pub(crate) fn record_delivery(&mut self, firm: FirmId) {
        self.deliverers.insert(firm);
    }

    /// Returns the next connected ledger node, in cyclic order, that is not a source.
    pub(crate) fn choose_other_firm(&mut self) -> Option<FirmId> {
        let candidates = || self.connected.iter().filter(|firm| !self.subscribed.contains(firm));
        let later = candidates().find(|&&firm| firm > self.last_chosen);
        self.last_chosen = *later.or_else(|| candidates().next())?;
        Some(self.last_chosen)
    }

    /// Makes another connected ledger node a source, and returns it.
    pub(crate) fn add_source(&mut self) -> Option<FirmId> {
        self.choose_other_firm().inspect(|&firm| self.subscribed.push_back(firm))
    }

    /// Ends a rotation. If it added a source beyond [`SOURCE_COUNT`], removes and returns an older
    /// one. A source that delivers stays until another does, or two silent ones could follow it.
    pub(crate) fn finish_rotation(&mut self) -> Option<FirmId> {
        let deliverers = std::mem::take(&mut self.deliverers);
        let idle_index =
            self.iter().take(SOURCE_COUNT).position(|firm| !deliverers.contains(&firm));
        if self.subscribed.len() <= SOURCE_COUNT {
            return None;
        }
        self.subscribed.remove(idle_index.unwrap_or(0))
    }
}
