//! A set of auditors from which others are excluded only while a committee can be formed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId};

use super::conflict::Party;

/// An element of a hitting set. A whole firm is preferred, or each of its auditors could fail one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Candidate {
    Firm(FirmId),
    Auditor(Party),
}

impl Candidate {
    /// Returns the candidates that contain one of `parties`.
    pub(super) fn list_containing<'a>(
        parties: impl IntoIterator<Item = &'a Party>,
    ) -> BTreeSet<Self> {
        parties.into_iter().flat_map(|&party| [Self::Firm(party.0), Self::Auditor(party)]).collect()
    }

    fn to_range(self) -> RangeInclusive<Party> {
        match self {
            Self::Firm(firm) => (firm, AuditorId(0))..=(firm, AuditorId(u16::MAX)),
            Self::Auditor(party) => party..=party,
        }
    }
}

pub(crate) struct Selection {
    /// Each auditor, with whether it can take a seat.
    pub(super) parties: BTreeMap<Party, bool>,
    /// The firms in which a [`Candidate`] was excluded, and the limit on their number.
    pub(super) affected_firms: BTreeSet<FirmId>,
    pub(super) max_firm_count: usize,
}

impl Selection {
    /// Selects `auditors`. Candidates of at most `max_firm_count` firms can be excluded.
    pub(crate) fn new(
        network: &Network,
        auditors: impl IntoIterator<Item = AuditorId>,
        max_firm_count: usize,
    ) -> Self {
        let parties = auditors.into_iter().filter_map(|auditor| {
            let is_active = network.get_status(NodeId::Auditor(auditor)) == Some(Status::Active);
            Some(((network.get_firm(auditor)?, auditor), is_active))
        });
        Self { parties: parties.collect(), affected_firms: BTreeSet::new(), max_firm_count }
    }

    pub(crate) fn list_auditors(&self) -> BTreeSet<AuditorId> {
        self.parties.keys().map(|&(_, auditor)| auditor).collect()
    }

    pub(crate) fn can_form_committee(&self) -> bool {
        self.can_spare(|_| false)
    }

    /// Excludes all auditors for which `is_excluded` holds, or none if they cannot be spared.
    pub(crate) fn exclude_group(&mut self, is_excluded: impl Fn(AuditorId) -> bool) {
        if self.can_exclude(&is_excluded) {
            self.parties.retain(|&(_, auditor), _| !is_excluded(auditor));
        }
    }

    /// Whether a committee can be formed without the auditors for which `is_excluded` holds.
    pub(crate) fn can_exclude(&self, is_excluded: impl Fn(AuditorId) -> bool) -> bool {
        self.can_spare(|&(_, auditor)| is_excluded(auditor))
    }

    /// Keeps enough firms from now on to form a committee without the auditors for which `is_reserved`
    /// holds, and returns whether that is possible.
    pub(crate) fn reserve_group(&mut self, is_reserved: impl Fn(AuditorId) -> bool) -> bool {
        let is_possible = self.can_exclude(&is_reserved);
        for (&(_, auditor), can_take_seat) in &mut self.parties {
            *can_take_seat &= !(is_possible && is_reserved(auditor));
        }
        is_possible
    }

    /// Excludes, in their order, those of `candidates` that can be spared.
    pub(crate) fn exclude_candidates(&mut self, candidates: Vec<Candidate>) {
        for candidate in candidates {
            self.exclude_part(candidate, |_| true);
        }
    }

    /// Keeps enough firms from now on to form a committee without the first of `candidates` that can
    /// be spared.
    pub(crate) fn reserve_exclusion(&mut self, candidates: Vec<Candidate>) {
        let mut ranges = candidates.into_iter().map(Candidate::to_range);
        if let Some(range) = ranges.find(|range| self.can_spare(|party| range.contains(party))) {
            self.parties.range_mut(range).for_each(|(_, can_take_seat)| *can_take_seat = false);
        }
    }

    pub(super) fn intersects(&self, candidate: Candidate) -> bool {
        self.parties.range(candidate.to_range()).next().is_some()
    }

    /// Excludes the auditors of `candidate` for which `is_excludable` holds, and returns whether none
    /// of those remains.
    pub(super) fn exclude_part(
        &mut self,
        candidate: Candidate,
        is_excludable: impl Fn(AuditorId) -> bool,
    ) -> bool {
        let range = candidate.to_range();
        let is_excluded = |party: &Party| range.contains(party) && is_excludable(party.1);
        if !self.parties.keys().any(is_excluded) {
            return true;
        }
        let &(firm, _) = range.start();
        let is_within_limit =
            self.affected_firms.len() < self.max_firm_count || self.affected_firms.contains(&firm);
        if !is_within_limit || !self.can_spare(is_excluded) {
            return false;
        }
        self.affected_firms.insert(firm);
        self.parties.retain(|party, _| !is_excluded(party));
        true
    }

    fn can_spare(&self, is_excluded: impl Fn(&Party) -> bool) -> bool {
        let remaining = self
            .parties
            .iter()
            .filter(|&(party, &can_take_seat)| can_take_seat && !is_excluded(party));
        let mut firms = Vec::from_iter(remaining.map(|(&(firm, _), _)| firm));
        firms.dedup();
        firms.len() >= COMMITTEE_SIZE
    }
}
