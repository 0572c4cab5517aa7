//! The entries that wait for a block, with the ledger nodes that hold them.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_messages::genesis::FirmId;

/// The ledger node that an entry was submitted to.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub firm: FirmId,
    /// Before this height, only that node proposes the entry.
    pub forward_height: usize,
}

pub(crate) struct WaitingEntry {
    bytes: Bytes,
    /// `None` stands for a copy that no crash loses.
    holders: BTreeSet<Option<FirmId>>,
    forward_height: usize,
}

impl WaitingEntry {
    pub fn is_known_to(&self, proposer: FirmId, height: usize) -> bool {
        height >= self.forward_height || self.holders.contains(&Some(proposer))
    }
}

#[derive(Default)]
pub(crate) struct Mempool(Vec<WaitingEntry>);

impl Mempool {
    /// Without an `origin`, every proposer has the entry and no crash loses it.
    pub fn add_entry(&mut self, bytes: Bytes, origin: Option<Origin>) {
        let holder = origin.map(|origin| origin.firm);
        let forward_height = origin.map_or(0, |origin| origin.forward_height);
        match self.0.iter_mut().find(|waiting| waiting.bytes == bytes) {
            Some(waiting) => {
                waiting.holders.insert(holder);
                waiting.forward_height = waiting.forward_height.min(forward_height);
            }
            None => self.0.push(WaitingEntry { bytes, holders: [holder].into(), forward_height }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Drops the entries that only the node of `firm` holds.
    pub fn handle_crash(&mut self, firm: FirmId) {
        self.0.retain_mut(|waiting| {
            waiting.holders.remove(&Some(firm));
            !waiting.holders.is_empty()
        });
    }

    pub fn take_entries(&mut self, mut is_taken: impl FnMut(&WaitingEntry) -> bool) -> Vec<Bytes> {
        self.0.extract_if(.., |waiting| is_taken(waiting)).map(|waiting| waiting.bytes).collect()
    }
}
