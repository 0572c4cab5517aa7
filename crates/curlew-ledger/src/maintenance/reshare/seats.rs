//! Which new holders of a job have stored which rows.

use std::collections::BTreeMap;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Placement, Stored};
use curlew_messages::maintenance::{JobId, PositionSet};

use super::planning::{Assignment, PLAN_HAS_SEED};
use crate::maintenance::Context;
use crate::maintenance::faults::{MAX_SAMPLE_COUNT, sample_evenly};

pub(super) struct NewSeats {
    placement: Placement,
    /// For each row that lacks an acknowledgement, the new holders that have sent none.
    absences: BTreeMap<u64, Vec<AuditorId>>,
}

impl NewSeats {
    /// Compares the `stored` posts of `job` with the committees of the planned rows. The post of an
    /// auditor that has lost its rows since does not count.
    pub(super) fn new(
        context: &Context<'_>,
        job: JobId,
        Assignment { positions, excluded, seed, generation, .. }: &Assignment,
        stored: &BTreeMap<AuditorId, Stored>,
    ) -> Self {
        let (network, seed) = (context.network, seed.expect(PLAN_HAS_SEED));
        let mut stored = BTreeMap::from_iter(stored.iter().map(|(&id, post)| (id, post)));
        stored.retain(|&id, _| !context.jobs.has_lost_rows(job, id, *generation));
        let (placement, mut absences) = (Placement::new(network, seed, excluded), BTreeMap::new());
        let has_stored_all = |auditor| {
            excluded.binary_search(&auditor).is_ok()
                || stored.get(&auditor).is_some_and(|post| post.failed.is_empty())
        };
        if !network.auditors().all(has_stored_all) {
            let mut failures: BTreeMap<_, _> =
                stored.iter().map(|(&id, post)| (id, post.failed.to_cursor())).collect();
            for position in positions.iter() {
                let holders = placement.get_committee(position).auditors().into_iter();
                let absent: Vec<_> = holders
                    .filter(|id| failures.get_mut(id).is_none_or(|has_failed| has_failed(position)))
                    .collect();
                absences.extend((!absent.is_empty()).then_some((position, absent)));
            }
        }
        Self { placement, absences }
    }

    /// Returns the `positions` that all 7 new holders have stored.
    pub(super) fn select_complete(&self, positions: &PositionSet) -> PositionSet {
        positions.subtract(&self.absences.keys().copied().collect())
    }

    /// Returns the `positions` that have at least 6 new holders, and the missing seventh holders.
    pub(super) fn select_held(
        &self,
        positions: &PositionSet,
    ) -> (PositionSet, Vec<(AuditorId, PositionSet)>) {
        let (mut failed, mut missing) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let mut is_listed = positions.to_cursor();
        for (&position, absent) in self.absences.iter().filter(|&(&at, _)| is_listed(at)) {
            match COMMITTEE_SIZE - absent.len() >= ACCEPTANCE_QUORUM {
                true => missing.entry(absent[0]).or_default().push(position),
                false => failed.push(position),
            }
        }
        let missing = missing.into_iter().map(|(id, at)| (id, PositionSet::from_ascending(&at)));
        (positions.subtract(&PositionSet::from_ascending(&failed)), missing.collect())
    }

    /// Returns the `positions` that are in the `sets` of all 7 new holders.
    pub(super) fn select_unanimous(
        &self,
        positions: &PositionSet,
        sets: &BTreeMap<AuditorId, PositionSet>,
    ) -> PositionSet {
        let mut cursors = BTreeMap::from_iter(sets.iter().map(|(&id, set)| (id, set.to_cursor())));
        let is_unanimous = |&position: &u64| {
            let holders = self.placement.get_committee(position).auditors();
            holders
                .iter()
                .all(|id| cursors.get_mut(id).is_some_and(|is_listed| is_listed(position)))
        };
        positions.iter().filter(is_unanimous).collect()
    }

    /// Returns the committees of a sample of the `aborted` rows.
    pub(super) fn list_committees(
        &self,
        aborted: &PositionSet,
    ) -> Vec<[AuditorId; COMMITTEE_SIZE]> {
        let sample = sample_evenly(aborted.len(), aborted.iter(), MAX_SAMPLE_COUNT);
        sample.map(|position| self.placement.get_committee(position).auditors()).collect()
    }

    /// Returns the new holders that most often lack a row that 4 others have stored.
    pub(super) fn list_most_absent(&self) -> Vec<AuditorId> {
        let absences = self.absences.values().filter(|ids| COMMITTEE_SIZE - ids.len() >= THRESHOLD);
        let mut counts = BTreeMap::<_, usize>::new();
        absences.flatten().for_each(|&id| *counts.entry(id).or_default() += 1);
        let max_count = counts.values().max().copied();
        counts.retain(|_, count| Some(*count) == max_count);
        counts.into_keys().collect()
    }
}
