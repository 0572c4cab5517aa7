//! Keeps a block's result within what consensus stores and followers decode: 12 MiB and
//! [`MAX_RESULT_ITEM_COUNT`] items. A larger one would be final, and would stop every node.
//!
//! The limits of a block bound the events of which an entry causes a few. Three kinds of work grow with
//! the state instead, so each has a budget, and what exceeds it waits for a later block.

use curlew_messages::block::MAX_RESULT_ITEM_COUNT;

/// For the batches that reports change. Further items are ignored, and their authors repeat them.
pub(crate) const MAX_REPORTED_BYTES: usize = 2 << 20;
/// For the batches that close at their deadline.
pub(crate) const MAX_EXPIRED_BYTES: usize = 1 << 20;
/// No job starts or takes a step in a result of this size, which leaves 10 MiB for the last step.
pub(crate) const MAX_BYTES_BEFORE_STEP: usize = 2 << 20;

/// Covers the encoding of one item, without its sets of transactions and its proof root.
pub(crate) const ITEM_BYTES: usize = 16;

// The other half is for the items of 8,192 submissions, and for maintenance events.
const _: () =
    assert!((MAX_REPORTED_BYTES + MAX_EXPIRED_BYTES) / ITEM_BYTES < MAX_RESULT_ITEM_COUNT / 2);

/// Returns a bound on the bytes of one block's events about a batch of `size` transactions.
pub(crate) fn compute_batch_bytes(size: usize, holder_count: usize) -> usize {
    // A closing with a root and a set, the verdicts with four sets, and the settlement.
    let set_bytes = 1 + size.div_ceil(8);
    let own_bytes = 3 * ITEM_BYTES + 32 + 5 * set_bytes;
    // Each holder can be missing, and can have voted falsely.
    own_bytes + holder_count * (2 * ITEM_BYTES + set_bytes)
}
