//! The count of firms that claim each position in a round of a job.

use std::ops::Range;

use super::PositionSet;
use crate::{AuditorId, Network};

/// Returns, for each position in `range`, the number of distinct firms whose auditors list it.
pub fn count_firms_by_position<'a>(
    network: &Network,
    range: Range<u64>,
    sets: impl IntoIterator<Item = (AuditorId, &'a PositionSet)>,
) -> Vec<u8> {
    let mut sets: Vec<_> = sets.into_iter().map(|(id, set)| (network.get_firm(id), set)).collect();
    sets.sort_by_key(|&(firm, _)| firm);
    let length = (range.end - range.start) as usize;
    let (mut counts, mut last_firms) = (vec![0; length], vec![0u8; length]);
    for (firm_number, sets) in (1..).zip(sets.chunk_by(|left, right| left.0 == right.0)) {
        for position in sets.iter().flat_map(|(_, set)| set.iter_range(range.clone())) {
            let index = (position - range.start) as usize;
            counts[index] += u8::from(last_firms[index] != firm_number);
            last_firms[index] = firm_number;
        }
    }
    counts
}
