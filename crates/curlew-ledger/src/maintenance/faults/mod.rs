//! The fault table, which decides whom a job excludes after earlier jobs have failed.
//!
//! As in dispute control, a failure yields *conflicts*: sets of auditors of which at least one is
//! faulty. The next job excludes a hitting set of the conflicts. If it fails too, its conflicts are
//! disjoint from that set and contain a faulty auditor, so the weight of the faulty auditors grows.
//!
//! A late message can put only honest auditors in a conflict, and few firms may be spare. The hitting
//! set is therefore greedy by weight, and weights decay. An exclusion weakens no check, so a wrong
//! one costs only time.

mod conflict;
mod detector;
mod links;
mod selection;
mod tag_checks;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_messages::genesis::AuditorId;
use serde::{Deserialize, Serialize};

pub(super) use self::conflict::{
    Conflict, Role, count_disjoint_conflicts, list_timeout_conflicts, sample_claimants,
    sample_evenly,
};
pub(super) use self::detector::FailureDetector;
pub(super) use self::links::BrokenLinks;
use self::links::LinkReports;
pub(super) use self::selection::{Candidate, Selection};
use self::tag_checks::TagCheckHistory;
use super::round::MAX_LYING_FIRM_COUNT;

/// How long the ledger remembers evidence against an auditor.
pub(super) const EVIDENCE_LIFETIME_MS: u64 = 600_000;
/// The most aborted rows whose committees are examined after one job.
pub(super) const MAX_SAMPLE_COUNT: usize = 256;
/// It exceeds the 36 pairs among which 2 Byzantine firms of 9 are searched.
const MAX_FAILURE_COUNT: usize = 64;
/// The most conflicts that are kept of one failure.
const MAX_CONFLICT_COUNT: usize = 32;
/// The weight of the latest failure, which is divided among its conflicts. Each earlier failure has
/// three quarters of the weight of its successor.
const LATEST_FAILURE_WEIGHT: u64 = 1 << 48;
/// A Byzantine dealer can make an honest holder reject a row, and must not regain its seat that way.
const WEAK_EVIDENCE_DIVISOR: u64 = 4;
/// The most elements of a hitting set. It bounds the work of one selection.
const MAX_HITTING_SET_SIZE: usize = 16;

/// The committees on which a failure occurred.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum CommitteeKind {
    Checkpoint,
    /// The holders of rows, in a resharing or a re-audit.
    Row,
}

#[derive(Serialize, Deserialize)]
struct Failure {
    kind: CommitteeKind,
    conflicts: Vec<Conflict>,
    /// It divides both the weight of this failure and the decay that it causes.
    weight_divisor: u64,
    expiry_ms: u64,
}

/// The failures whose conflicts an exclusion must hit. The others only add weight to candidates.
#[derive(Clone, Copy)]
pub(super) struct Query {
    pub(super) kind: CommitteeKind,
    /// The [`FaultTable::failure_count`] before the first of them.
    pub(super) first_index: u64,
    /// What the auditors are excluded from.
    pub(super) role: Role,
}

impl Query {
    /// Returns the query of all failures on committees of `kind`, for their seats.
    pub(super) const fn for_seats(kind: CommitteeKind) -> Self {
        Self { kind, first_index: 0, role: Role::Member }
    }
}

struct WeightedConflict<'a> {
    conflict: &'a Conflict,
    weight: u64,
    is_required: bool,
}

#[derive(Clone, Copy, Default)]
struct Score {
    is_required: bool,
    weight: u64,
    /// The part of `weight` from [`Conflict::members`]. An accuser loses a tie with the dealer that it
    /// accuses, because its exclusion needs no repair.
    member_weight: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FaultTable {
    /// Latest first.
    failures: VecDeque<Failure>,
    failure_count: u64,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) links: LinkReports,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) tag_checks: TagCheckHistory,
}

impl FaultTable {
    /// The number of failures that have ever been recorded.
    pub(super) fn failure_count(&self) -> u64 {
        self.failure_count
    }

    /// Records one failure, unless `conflicts` names nobody.
    pub(super) fn record_failure(
        &mut self,
        now_ms: u64,
        kind: CommitteeKind,
        conflicts: impl IntoIterator<Item = Conflict>,
    ) {
        self.add_failure(now_ms, kind, 1, conflicts);
    }

    /// Records `conflicts` that often contain only honest auditors, with a lower weight.
    pub(super) fn record_weak_evidence(
        &mut self,
        now_ms: u64,
        kind: CommitteeKind,
        conflicts: impl IntoIterator<Item = Conflict>,
    ) {
        self.add_failure(now_ms, kind, WEAK_EVIDENCE_DIVISOR, conflicts);
    }

    fn add_failure(
        &mut self,
        now_ms: u64,
        kind: CommitteeKind,
        weight_divisor: u64,
        conflicts: impl IntoIterator<Item = Conflict>,
    ) {
        let conflicts: BTreeSet<_> = conflicts.into_iter().filter(|it| it.len() > 0).collect();
        // Numerous disputes must not displace the few conflicts that identify one auditor.
        let (mut conflicts, others): (Vec<_>, Vec<_>) =
            conflicts.into_iter().partition(|it| it.len() == 1);
        conflicts.truncate(MAX_CONFLICT_COUNT - 1);
        conflicts.extend(sample_evenly(others.len(), others, MAX_CONFLICT_COUNT - conflicts.len()));
        if !conflicts.is_empty() {
            let expiry_ms = now_ms + EVIDENCE_LIFETIME_MS;
            self.failures.push_front(Failure { kind, conflicts, weight_divisor, expiry_ms });
            self.failures.truncate(MAX_FAILURE_COUNT);
            self.failure_count += 1;
        }
    }

    /// Records the `committees` of rows whose computations aborted, and the `reported` conflicts of
    /// their job. A committee that contains no reported conflict is a conflict itself, so that false
    /// reports of one auditor cannot hide the aborts of another.
    pub(super) fn record_aborts(
        &mut self,
        now_ms: u64,
        committees: impl IntoIterator<Item = Conflict>,
        reported: Vec<Conflict>,
    ) {
        let is_unexplained =
            |committee: &Conflict| !reported.iter().any(|it| it.is_subset(committee));
        self.record_failure(
            now_ms,
            CommitteeKind::Row,
            committees.into_iter().filter(is_unexplained),
        );
        self.record_failure(now_ms, CommitteeKind::Row, reported);
    }

    pub(super) fn remove_expired(&mut self, now_ms: u64) {
        self.failures.retain(|failure| now_ms < failure.expiry_ms);
        self.tag_checks.remove_expired(now_ms);
    }

    /// Removes a hitting set of the conflicts of `query` from `selection`, as far as firms are spare.
    /// Returns the candidates that had the same weight as one of its elements.
    pub(super) fn exclude_hitting_set(
        &self,
        selection: &mut Selection,
        query: Query,
    ) -> Vec<Candidate> {
        let (mut conflicts, mut alternatives) = (self.weigh_conflicts(query), Vec::new());
        let required = conflicts.iter().filter(|it| it.is_required);
        let dealers: BTreeSet<_> =
            required.flat_map(|it| &it.conflict.dealers).map(|it| it.1).collect();
        // Each excluded dealer adds rows to a repair, so the other auditors of its firm stay.
        let is_excludable = |auditor| query.role == Role::Member || dealers.contains(&auditor);
        for _ in 0..MAX_HITTING_SET_SIZE {
            let mut ranking = rank_by_weight(&conflicts, selection, query.role).into_iter();
            let Some((excluded, weight)) =
                ranking.find(|&(it, _)| selection.exclude_part(it, is_excludable))
            else {
                break;
            };
            alternatives.extend(ranking.take_while(|it| it.1 == weight).map(|it| it.0));
            conflicts.retain(|it| !it.conflict.list_candidates(query.role).contains(&excluded));
        }
        alternatives
    }

    /// Removes from `selection` the 2 `suspects` with the most weight in the conflicts of `query` that no
    /// exclusion has hit, as far as firms are spare. The selection's limit on firms does not apply to suspects.
    pub(super) fn exclude_likeliest_suspects(
        &self,
        selection: &mut Selection,
        query: Query,
        suspects: &[AuditorId],
    ) {
        let mut conflicts = self.weigh_conflicts(query);
        for _ in 0..MAX_LYING_FIRM_COUNT {
            conflicts.retain(|it| {
                let candidates = it.conflict.list_candidates(query.role);
                candidates.into_iter().all(|candidate| selection.intersects(candidate))
            });
            let mut ranking = rank_by_weight(&conflicts, selection, query.role).into_iter();
            let likeliest = ranking.find_map(|(candidate, _)| match candidate {
                Candidate::Auditor((_, auditor)) if suspects.contains(&auditor) => Some(auditor),
                _ => None,
            });
            selection.exclude_group(|auditor| Some(auditor) == likeliest);
        }
    }

    /// Returns every candidate in the conflicts of `query`, by descending weight.
    pub(super) fn rank_candidates(&self, selection: &Selection, query: Query) -> Vec<Candidate> {
        let ranking = rank_by_weight(&self.weigh_conflicts(query), selection, query.role);
        ranking.into_iter().map(|(candidate, _)| candidate).collect()
    }

    fn weigh_conflicts(&self, query: Query) -> Vec<WeightedConflict<'_>> {
        let (mut weighted, mut failure_weight) = (Vec::new(), LATEST_FAILURE_WEIGHT);
        for (index, Failure { kind, conflicts, weight_divisor, .. }) in
            (0..self.failure_count).rev().zip(&self.failures)
        {
            let is_required = *kind == query.kind && index >= query.first_index;
            let weight = failure_weight / weight_divisor / conflicts.len() as u64;
            weighted.extend(conflicts.iter().map(|conflict| WeightedConflict {
                conflict,
                weight,
                is_required,
            }));
            failure_weight -= failure_weight / weight_divisor / 4;
        }
        weighted
    }
}

/// Returns the candidates in the required `conflicts` with their weights, highest first. Among equal
/// ones, those outside `selection` come first, since they take no spare firm, and then whole firms.
fn rank_by_weight(
    conflicts: &[WeightedConflict<'_>],
    selection: &Selection,
    role: Role,
) -> Vec<(Candidate, u64)> {
    let mut scores = BTreeMap::<_, Score>::new();
    for &WeightedConflict { conflict, weight, is_required } in conflicts {
        let members = Candidate::list_containing(&conflict.members);
        for candidate in conflict.list_candidates(role) {
            let score = scores.entry(candidate).or_default();
            score.is_required |= is_required;
            score.weight += weight;
            score.member_weight += weight * u64::from(members.contains(&candidate));
        }
    }
    let mut ranking = Vec::from_iter(scores.into_iter().filter(|(_, score)| score.is_required));
    ranking.sort_by_cached_key(|&(candidate, Score { weight, member_weight, .. })| {
        (Reverse((weight, member_weight)), selection.intersects(candidate), candidate)
    });
    ranking.into_iter().map(|(candidate, score)| (candidate, score.weight)).collect()
}
