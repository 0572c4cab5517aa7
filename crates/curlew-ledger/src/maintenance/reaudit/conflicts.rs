//! The conflicts that follow from the rows that a job has left without a verdict.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::PositionSet;

use crate::maintenance::faults::{Conflict, MAX_SAMPLE_COUNT, sample_claimants};

/// The most rows with a missing claim that are examined. Each conflict can have half of all auditors.
const MAX_UNCLAIMED_SAMPLE_COUNT: usize = 8;

pub(super) type Claims = BTreeMap<AuditorId, PositionSet>;

/// Returns the committees of a sample of the `aborted` rows.
pub(super) fn list_committees(
    network: &Network,
    claims: &Claims,
    aborted: &PositionSet,
) -> Vec<Conflict> {
    let committees = sample_claimants(claims, aborted, MAX_SAMPLE_COUNT);
    committees.map(|committee| Conflict::from_members(network, committee)).collect()
}

/// Returns, for a sample of the `unplanned` rows that should have 7 holders, the auditors of the firms
/// without a claim, except for the ascending `non_receivers`. One of them denies the row.
pub(super) fn list_denials(
    network: &Network,
    claims: &Claims,
    non_receivers: &[AuditorId],
    unplanned: &PositionSet,
) -> Vec<Conflict> {
    let find_conflict = |claimants: Vec<AuditorId>| {
        let firms: BTreeSet<_> = claimants.into_iter().map(|id| network.get_firm(id)).collect();
        let others = claims.keys().copied().filter(|id| {
            !firms.contains(&network.get_firm(*id)) && non_receivers.binary_search(id).is_err()
        });
        (firms.len() < COMMITTEE_SIZE).then(|| Conflict::from_members(network, others))
    };
    sample_claimants(claims, unplanned, MAX_UNCLAIMED_SAMPLE_COUNT)
        .filter_map(find_conflict)
        .collect()
}
