//! Joins the voids of ordered transactions into ledger entries.

use std::collections::BTreeMap;

use curlew_messages::IndexSet;
use curlew_messages::void::MAX_VOIDED_BATCH_COUNT;

use crate::ledger::RESUBMISSION_INTERVAL_MS;

/// The least time between two entries of voids, or of tombstones. Each costs every ledger node a signature check.
pub(super) const VOID_INTERVAL_MS: u64 = 20;

#[derive(Default)]
pub(crate) struct VoidQueue {
    /// By batch.
    unsent: BTreeMap<u64, IndexSet>,
    /// By batch, what was sent since `retransmission_due_ms` was set.
    sent: BTreeMap<u64, IndexSet>,
    due_ms: u64,
    retransmission_due_ms: u64,
}

impl VoidQueue {
    /// Queues the void of transaction `index` of `batch`, unless it was just sent.
    pub(crate) fn add_transaction(&mut self, now_ms: u64, batch: u64, index: usize) {
        if now_ms >= self.retransmission_due_ms {
            self.sent.clear();
            self.retransmission_due_ms = now_ms + RESUBMISSION_INTERVAL_MS;
        }
        if !self.sent.get(&batch).is_some_and(|indices| indices.contains(index)) {
            self.unsent.entry(batch).or_default().insert(index);
        }
    }

    /// Returns when [`Self::poll_batches`] has any.
    pub(crate) fn get_due_time(&self) -> Option<u64> {
        (!self.unsent.is_empty()).then_some(self.due_ms)
    }

    /// Returns the content of the next entry if it is due. The oldest windows end first.
    pub(crate) fn poll_batches(&mut self, now_ms: u64) -> Option<Vec<(u64, IndexSet)>> {
        self.get_due_time().filter(|&due_ms| now_ms >= due_ms)?;
        self.due_ms = now_ms + VOID_INTERVAL_MS;
        let oldest = std::iter::from_fn(|| self.unsent.pop_first());
        let batches = Vec::from_iter(oldest.take(MAX_VOIDED_BATCH_COUNT));
        batches
            .iter()
            .for_each(|&(batch, indices)| *self.sent.entry(batch).or_default() |= indices);
        Some(batches)
    }
}
