//! Sets of auditors of which at least one is faulty.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId, MAX_AUDITOR_COUNT};
use curlew_messages::maintenance::PositionSet;
use serde::{Deserialize, Serialize};

use super::Candidate;
use crate::maintenance::round::count_firms;

/// An auditor with its firm.
pub(super) type Party = (FirmId, AuditorId);

/// A part in a job from which an auditor can be excluded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// A seat on a committee. A dealer in a conflict loses it too.
    Member,
    /// Dealing its shares in a checkpoint. The exclusion can require a repair of its rows.
    Dealer,
}

/// One of `members` is faulty as a committee member, or one of `dealers` as a dealer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Conflict {
    pub(super) members: BTreeSet<Party>,
    pub(super) dealers: BTreeSet<Party>,
}

impl Conflict {
    /// Identifiers that `network` does not know are ignored.
    pub(crate) fn new(
        network: &Network,
        members: impl IntoIterator<Item = AuditorId>,
        dealers: impl IntoIterator<Item = AuditorId>,
    ) -> Self {
        let to_party = |auditor| Some((network.get_firm(auditor)?, auditor));
        Self {
            members: members.into_iter().filter_map(to_party).collect(),
            dealers: dealers.into_iter().filter_map(to_party).collect(),
        }
    }

    pub(crate) fn from_members(
        network: &Network,
        members: impl IntoIterator<Item = AuditorId>,
    ) -> Self {
        Self::new(network, members, [])
    }

    pub(crate) fn from_dealers(
        network: &Network,
        dealers: impl IntoIterator<Item = AuditorId>,
    ) -> Self {
        Self::new(network, [], dealers)
    }

    /// Returns the faulty member, if the conflict has no other auditor.
    pub(crate) fn get_sole_member(&self) -> Option<AuditorId> {
        self.members.first().filter(|_| self.len() == 1).map(|&(_, auditor)| auditor)
    }

    pub(super) fn len(&self) -> usize {
        self.members.len() + self.dealers.len()
    }

    pub(super) fn is_subset(&self, other: &Self) -> bool {
        self.members.is_subset(&other.members) && self.dealers.is_subset(&other.dealers)
    }

    /// Returns the candidates whose exclusion from `role` hits the conflict.
    pub(super) fn list_candidates(&self, role: Role) -> BTreeSet<Candidate> {
        let members = self.members.iter().filter(|_| role == Role::Member);
        Candidate::list_containing(members.chain(&self.dealers))
    }
}

/// Returns the conflicts of a computation in which the `absent` auditors did not post, and each
/// reporter in `reports` listed the peers that were the first to miss a round. A reporter and its peer
/// are in dispute. An auditor in dispute with 4 firms is faulty, which explains all its disputes.
pub(crate) fn list_timeout_conflicts<'a>(
    network: &Network,
    reports: impl Iterator<Item = (AuditorId, &'a [AuditorId])>,
    absent: impl Iterator<Item = AuditorId>,
) -> Vec<Conflict> {
    let mut faulty = BTreeSet::from_iter(absent);
    let mut opponents = BTreeMap::<_, BTreeSet<_>>::new();
    for (reporter, peers) in reports {
        let peers = peers
            .iter()
            .copied()
            .take(MAX_AUDITOR_COUNT)
            .filter(|&peer| network.get_firm(peer).is_some());
        if count_firms(network, peers.clone()) >= THRESHOLD {
            faulty.insert(reporter);
            continue;
        }
        for peer in peers {
            opponents.entry(reporter).or_default().insert(peer);
            opponents.entry(peer).or_default().insert(reporter);
        }
    }
    for (&auditor, peers) in &opponents {
        faulty
            .extend((count_firms(network, peers.iter().copied()) >= THRESHOLD).then_some(auditor));
    }
    let disputes = (opponents.iter())
        .flat_map(|(&auditor, peers)| peers.range(..auditor).map(move |&peer| [peer, auditor]))
        .filter(|pair| !pair.iter().any(|auditor| faulty.contains(auditor)))
        .map(|pair| Conflict::from_members(network, pair));
    faulty
        .iter()
        .map(|&auditor| Conflict::from_members(network, [auditor]))
        .chain(disputes)
        .collect()
}

/// Returns a lower bound on the number of faulty firms: a number of `conflicts` without a common firm.
pub(crate) fn count_disjoint_conflicts(conflicts: &[Conflict]) -> usize {
    let (mut counted_firms, mut count) = (BTreeSet::new(), 0);
    for Conflict { members, dealers } in conflicts {
        let firms = members.iter().chain(dealers).map(|&(firm, _)| firm);
        if !firms.clone().any(|firm| counted_firms.contains(&firm)) {
            counted_firms.extend(firms);
            count += 1;
        }
    }
    count
}

/// Returns at most `max_count` of the `item_count` `items`, at equal distances.
pub(crate) fn sample_evenly<T>(
    item_count: usize,
    items: impl IntoIterator<Item = T>,
    max_count: usize,
) -> impl Iterator<Item = T> {
    items.into_iter().step_by(item_count.div_ceil(max_count).max(1))
}

/// Returns the auditors that claim each of at most `max_count` of `positions`.
pub(crate) fn sample_claimants(
    claims: &BTreeMap<AuditorId, PositionSet>,
    positions: &PositionSet,
    max_count: usize,
) -> impl Iterator<Item = Vec<AuditorId>> {
    let sample = sample_evenly(positions.len(), positions.iter(), max_count);
    let mut claimants = Vec::from_iter(sample.map(|position| (position, Vec::new())));
    for (&auditor, claim) in claims {
        let mut is_claimed = claim.to_cursor();
        for (position, auditors) in &mut claimants {
            auditors.extend(is_claimed(*position).then_some(auditor));
        }
    }
    claimants.into_iter().map(|(_, auditors)| auditors)
}
