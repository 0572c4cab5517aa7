//! The participants' claims of the rows that they fold, which show that no row is left out.
//!
//! The row count in the vector shows that against 2 lying firms, but 3 can add to it. The error of a
//! missing row is its secret value, so a receiver's `daily_conservation` would test a guess of it.

use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::PositionSet;
use curlew_messages::maintenance::checkpoint::Inputs;
use curlew_messages::{Network, codec};
use serde::{Deserialize, Serialize};

/// The positions that are counted at a time, so that memory does not depend on the length of a range.
const SLICE_LENGTH: usize = 1 << 13;

/// The input rows that a participant holds and that have enough holders to be folded.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim {
    pub(super) flows: PositionSet,
    pub(super) totals: PositionSet,
}

impl Claim {
    /// Decodes the claim at the start of `message`, and returns it with the bytes that follow it. A
    /// claim with more positions than the ranges of `inputs` is malformed, which bounds its cost.
    pub(super) fn read<'a>(message: &'a [u8], inputs: &Inputs) -> Option<(Self, &'a [u8])> {
        let (claim, remainder) = codec::decode_prefix::<Self>(message).ok()?;
        let fits =
            |set: &PositionSet, range: &Range<u64>| set.len() as u64 <= range.end - range.start;
        (fits(&claim.flows, &inputs.flows) && fits(&claim.totals, &inputs.totals))
            .then_some((claim, remainder))
    }
}

/// Returns whether 4 firms claim each row of `inputs`. One of them is then honest, so all honest
/// holders fold the row. Two liars cannot change the result, because a folded row has 6 holders. Claims
/// of a position that the ledger skips replace no other.
pub(super) fn has_claims_for_all_rows<'a>(
    network: &Network,
    inputs: &Inputs,
    claims: impl Iterator<Item = (AuditorId, &'a Claim)> + Clone,
) -> bool {
    let count_rows = |range: &Range<u64>, get_set: fn(&Claim) -> &PositionSet| {
        let sets =
            claims.clone().filter_map(|(id, claim)| Some((network.get_firm(id)?, get_set(claim))));
        count_claimed_rows(range.clone(), sets, &inputs.skipped)
    };
    count_rows(&inputs.flows, |claim| &claim.flows)
        + count_rows(&inputs.totals, |claim| &claim.totals)
        >= inputs.row_count
}

/// Returns the number of positions in `range` that are in the `sets` of 4 firms and not `skipped`.
fn count_claimed_rows<'a>(
    range: Range<u64>,
    sets: impl Iterator<Item = (FirmId, &'a PositionSet)>,
    skipped: &PositionSet,
) -> u64 {
    let mut cursors =
        Vec::from_iter(sets.map(|(firm, set)| (firm, set.iter_range(range.clone()).peekable())));
    cursors.sort_by_key(|&(firm, _)| firm);
    let (mut is_skipped, mut row_count) = (skipped.to_cursor(), 0);
    for start in range.step_by(SLICE_LENGTH) {
        // For each position, the number of firms that claim it, and the last of those firms.
        let mut counts = vec![(0u8, None); SLICE_LENGTH];
        for (firm, cursor) in &mut cursors {
            while let Some(position) =
                cursor.next_if(|position| position - start < SLICE_LENGTH as u64)
            {
                let (firm_count, last_firm) = &mut counts[(position - start) as usize];
                *firm_count += u8::from(last_firm.replace(*firm) != Some(*firm));
            }
        }
        for (position, (firm_count, _)) in (start..).zip(counts) {
            row_count += u64::from(usize::from(firm_count) >= THRESHOLD && !is_skipped(position));
        }
    }
    row_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_counts_with_claims_of_four_distinct_firms_in_any_slice() {
        // Each set has a firm, and lacks the multiples of its divisor. Firm 0 has two auditors.
        let sets = [(0, 2), (1, 3), (2, 5), (0, 7), (3, 11)].map(|(firm, divisor)| {
            (
                FirmId(firm),
                PositionSet::from_iter((0..30_000).filter(|position| position % divisor != 0)),
            )
        });
        let skipped = (0..30_000).step_by(13).collect();
        for range in [0..0, 1..2, 1..8193, 1..8194, 100..29_000] {
            let is_counted =
                |position: &u64| [14, 3, 5, 11, 13].iter().all(|it| !position.is_multiple_of(*it));
            let expected = range.clone().filter(is_counted).count() as u64;
            let sets = sets.iter().map(|(firm, set)| (*firm, set));
            assert_eq!(count_claimed_rows(range, sets, &skipped), expected);
        }
    }
}
