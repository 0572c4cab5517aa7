//! The participants' claims of the rows that they fold, which show that no row is left out.
//!
//! The row count in the vector shows that against 2 lying firms, but 3 can add to it. The error of a
//! missing row is its secret value, so a receiver's `daily_conservation` would test a guess of it.

use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_protocol::custody::checkpoint::Inputs;
use curlew_protocol::custody::{PositionSet, count_firms_by_position};
use curlew_protocol::{AuditorId, Network};
use serde::{Deserialize, Serialize};

/// The input rows that a participant holds and that have enough holders to be folded.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim {
    pub(super) flows: PositionSet,
    pub(super) totals: PositionSet,
}

/// Returns whether 4 firms claim each row of `inputs`. One of them is then honest, so all honest
/// holders fold the row. Two liars cannot change the result, because a folded row has 6 holders.
pub(super) fn has_claims_for_all_rows<'a>(
    network: &Network,
    inputs: &Inputs,
    claims: impl Iterator<Item = (AuditorId, &'a Claim)> + Clone,
) -> bool {
    let count_rows = |range: &Range<u64>, get_set: fn(&Claim) -> &PositionSet| {
        let sets = claims.clone().map(|(auditor, claim)| (auditor, get_set(claim)));
        let firm_counts = count_firms_by_position(network, range.clone(), sets);
        firm_counts.into_iter().filter(|&count| usize::from(count) >= THRESHOLD).count() as u64
    };
    count_rows(&inputs.flows, |claim| &claim.flows)
        + count_rows(&inputs.totals, |claim| &claim.totals)
        >= inputs.row_count
}
