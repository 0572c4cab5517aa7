//! Puts the blocks with maintenance events in order, and fetches those that the auditor skipped.
//!
//! Every header names the previous block with a maintenance event, so no ledger node can leave one out.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_auditor::MaintenanceBlock;
use curlew_messages::block::{CertifiedBlock, SignedResult};

/// The most blocks that wait behind a gap. Older ones are dropped, and fetched with the gap.
const MAX_WAITING_BLOCK_COUNT: usize = 256;

pub(crate) struct Chain {
    /// Every block with a maintenance event up to this height has been returned; `None` for a vault
    /// without history.
    height: Option<u64>,
    fetched: VecDeque<Arc<CertifiedBlock>>,
    waiting: VecDeque<MaintenanceBlock>,
}

impl Chain {
    pub(crate) fn new(height: Option<u64>) -> Self {
        Self { height, fetched: VecDeque::new(), waiting: VecDeque::new() }
    }

    pub(crate) fn add_block(&mut self, block: MaintenanceBlock) {
        // The auditor replays from its oldest open batch, whose rows it then inserts again, so the
        // events since then apply again.
        let previous_height = block.replay_height - 1;
        self.height =
            Some(self.height.map_or(previous_height, |height| height.min(previous_height)));
        if self.waiting.len() == MAX_WAITING_BLOCK_COUNT {
            self.waiting.pop_front();
        }
        self.waiting.push_back(block);
    }

    /// Returns the height after which blocks are missing, if any are.
    pub(crate) fn find_gap(&self) -> Option<u64> {
        let next = &self.waiting.front()?.block.result.header;
        self.height.filter(|&height| height < next.previous_maintenance_height)
    }

    /// Takes the prefix of a ledger node's reply that continues the chain into the gap.
    pub(crate) fn add_fetched(&mut self, results: &[SignedResult]) {
        let Some((height, next)) = self.find_gap().zip(self.waiting.front()) else { return };
        let blocks = SignedResult::verify_chain(results, &next.verifier, height).into_iter();
        let end = next.block.result.header.height;
        self.fetched
            .extend(blocks.take_while(|block| block.result.header.height < end).map(Arc::new));
    }

    /// Returns the next block, with what the auditor knew of it unless it was fetched.
    pub(crate) fn poll_block(&mut self) -> Option<(Arc<CertifiedBlock>, Option<MaintenanceBlock>)> {
        let (block, followed) = match self.fetched.pop_front() {
            Some(block) => (block, None),
            None if self.find_gap().is_some() => return None,
            None => self.waiting.pop_front().map(|next| (next.block.clone(), Some(next)))?,
        };
        self.height = Some(block.result.header.height);
        Some((block, followed))
    }
}
