//! Keeps a block's result within what consensus stores and followers decode: 12 MiB and
//! [`MAX_RESULT_ITEM_COUNT`] items. A larger one would be final, and would stop every node.
//!
//! The limits of a block bound the events of which an entry causes a few. Three kinds of work grow with
//! the state instead, so each has a budget, and what exceeds it waits for a later block.

use curlew_messages::block::MAX_RESULT_ITEM_COUNT;
use curlew_messages::maintenance::PositionSet;
use curlew_messages::{AuditorId, codec};

/// For the batches that reports change. Further items are ignored, and their authors repeat them.
pub(crate) const MAX_REPORTED_BYTES: usize = 2 << 20;
/// For the batches that close at their deadline.
pub(crate) const MAX_EXPIRED_BYTES: usize = 1 << 20;
/// No job starts or takes a step in a result of this size, which leaves 10 MiB for the last step.
pub(crate) const MAX_BYTES_BEFORE_STEP: usize = 2 << 20;
/// No step of a job is announced beyond this size. The rest is for the events that follow it.
pub(crate) const MAX_BYTES_AFTER_STEP: usize = 11 << 20;
/// For the claims in a resharing's plan, the only part of a step that has a set of positions of each
/// auditor's choice.
const MAX_PARTIAL_CLAIM_BYTES: usize = 8 << 20;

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

/// Empties the longest `claims` until they fit in their budget. Their auditors then deal no row.
pub(crate) fn limit_partial_claims(claims: &mut [(AuditorId, PositionSet)]) {
    let mut sets =
        Vec::from_iter(claims.iter_mut().map(|(_, set)| (codec::compute_length(set), set)));
    sets.sort_by_key(|&(length, _)| length);
    let mut byte_count = 0;
    for (length, set) in sets {
        byte_count += length;
        if byte_count > MAX_PARTIAL_CLAIM_BYTES {
            *set = PositionSet::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_claims_of_many_auditors_fit_in_a_step_and_displace_no_short_one() {
        let long: PositionSet = (0..3u64 << 19).filter(|it| it.count_ones() % 2 == 0).collect();
        let short: PositionSet = long.iter().step_by(100).collect();
        let mut claims = Vec::from_iter((0..80).map(|id| (AuditorId(id), long.clone())));
        claims.push((AuditorId(80), short.clone()));
        assert!(codec::compute_length(&claims) > 12 << 20);
        limit_partial_claims(&mut claims);
        assert!(codec::compute_length(&claims) < 9 << 20);
        assert!(claims[0].1 == long && claims[80].1 == short);
    }
}
