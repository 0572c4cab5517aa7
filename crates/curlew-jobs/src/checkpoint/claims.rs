//! The participants' claims of the rows that they fold, which show that no row is left out.
//!
//! The row count in the vector shows that against 2 lying firms, but 3 can add to it. The error of a
//! missing row is its secret value, so a receiver's `daily_conservation` would test a guess of it.

use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::Inputs;
use curlew_messages::maintenance::{PositionSet, count_firms_by_position};
use curlew_messages::{Network, codec};
use serde::{Deserialize, Serialize};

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
        let sets = claims.clone().map(|(auditor, claim)| (auditor, get_set(claim)));
        let firm_counts = count_firms_by_position(network, range.clone(), sets);
        let mut is_skipped = inputs.skipped.to_cursor();
        let is_claimed = |&(position, count): &(u64, u8)| {
            usize::from(count) >= THRESHOLD && !is_skipped(position)
        };
        range.clone().zip(firm_counts).filter(is_claimed).count() as u64
    };
    count_rows(&inputs.flows, |claim| &claim.flows)
        + count_rows(&inputs.totals, |claim| &claim.totals)
        >= inputs.row_count
}
