//! Turns the claims of a job into its plan: which rows move, who holds them and who gets seats.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Plan, Purpose, RepairMode, Selector, Start};
use curlew_messages::maintenance::{JobId, PositionSet, count_firms_by_position};
use curlew_messages::roster::Status;
use curlew_messages::{ACCEPTANCE_QUORUM, NodeId};
use serde::{Deserialize, Serialize};

use super::campaign::Campaign;
use super::compat::aborts::record_outages;
use super::compat::drains::DrainRepetition;
use super::stranded::StrandedPositions;
use super::suspects::Suspects;
use super::task::{ReshareTask, Strategy};
use crate::maintenance::Context;
use crate::maintenance::faults::{
    BrokenLinks, CommitteeKind, MAX_SAMPLE_COUNT, Query, Selection, sample_claimants,
};
use crate::maintenance::round::{
    ClaimBounds, MAX_LYING_FIRM_COUNT, count_firms, is_credible_partial_claim,
};
use crate::result_budget::limit_partial_claims;

/// The most firms that the fault table excludes from the fixed placement. Each exclusion exposes rows
/// to a further committee.
const MAX_EXCLUDED_FIRM_COUNT: usize = 3;
/// The most rows of a plan in which one auditor has a seat. A post lists each in at most two of its three sets, and
/// then fits in an entry.
const MAX_SEAT_COUNT: u64 = 140_000;
/// With fewer rows, a sum check saves less than the step that its failure costs.
const MIN_SUMMED_ROW_COUNT: usize = 256;
pub(super) const PLAN_HAS_SEED: &str = "the beacon of the plan precedes the next block";

pub(super) type Claims = BTreeMap<AuditorId, PositionSet>;

/// What the claims showed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub(super) positions: PositionSet,
    pub(super) excluded: Vec<AuditorId>,
    /// The holders and the receivers.
    pub(super) participants: Vec<AuditorId>,
    pub(super) generation: u64,
    /// The seed of the placement, or `None` until the plan's beacon gives it.
    pub(super) seed: Option<Digest>,
    /// Positions with too few claims that absent auditors could complete.
    pub(super) uncertain_count: u64,
    pub(super) stranded_count: u64,
    /// Whether so many firms are absent that a row could have no claim at all.
    pub(super) may_miss_rows: bool,
    /// The part of the task that exceeds the job's size limit.
    pub(super) remainder: Option<ReshareTask>,
    /// Only under version 3, the aborted tag checks after which no other committee is left to try.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) abort_limit: Option<u32>,
    /// Only under version 3, whether an active auditor has posted no claim, or a link between two claimants is broken.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) has_outage: bool,
    /// Whether `stranded_count` has positions that only liars may have claimed, and that a census can refute.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) needs_census: bool,
    /// The highest positions in `stranded_count`. Version 3 lists only those of a drain, and version 4 none.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) stranded_positions: Vec<u64>,
    /// Whether every row has 6 claims, and the rows are many enough for a check of their sums.
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(super) suits_sum_check: bool,
}

/// What is fixed at the start of a job.
#[derive(Serialize, Deserialize)]
pub(super) struct Planner {
    /// The auditors whose claims the job waits for.
    pub(super) expected: Vec<AuditorId>,
    selector: Selector,
    lost: Vec<AuditorId>,
    /// The auditors that can hold a share and count as absent.
    evicted: Vec<AuditorId>,
    ambiguous: Vec<AuditorId>,
    repair_mode: RepairMode,
    /// One and a half times the rows that the job is sized for.
    pub(super) max_row_count: usize,
    /// Whether the job is part of a drain, under protocol version 3 or later.
    #[serde(with = "curlew_messages::codec::since_v3")]
    is_drain: bool,
    #[serde(with = "curlew_messages::codec::since_v3")]
    repetition: DrainRepetition,
}

/// The faults that the ledger knows when the claims are complete.
#[derive(Clone, Copy)]
pub(super) struct KnownFaults<'a> {
    pub(super) suspects: &'a Suspects,
    /// The auditors that have reported corrupt rows that are not repaired yet.
    pub(super) corrupt: &'a [AuditorId],
    pub(super) bounds: ClaimBounds,
}

pub(super) fn is_active(context: &Context<'_>, auditor: AuditorId) -> bool {
    context.network.get_status(NodeId::Auditor(auditor)) == Some(Status::Active)
}

fn can_form_committee(context: &Context<'_>, auditors: &BTreeSet<AuditorId>) -> bool {
    count_firms(context.network, auditors.iter().copied()) >= COMMITTEE_SIZE
}

/// Returns the number of consecutive positions in which none of `receivers` can expect more than
/// [`MAX_SEAT_COUNT`] seats. A firm's seats spread over its receivers in a range, but not always in the claimed
/// rows: a repair can select exactly those of one receiver.
fn compute_max_range_length(context: &Context<'_>, receivers: &BTreeSet<AuditorId>) -> u64 {
    let mut receiver_counts = BTreeMap::<_, u64>::new();
    for &receiver in receivers {
        *receiver_counts.entry(context.network.get_firm(receiver)).or_default() += 1;
    }
    match receiver_counts.into_values().min() {
        Some(count) if context.network.protocol().schedules_campaigns_fairly => {
            count * MAX_SEAT_COUNT
        }
        _ => u64::MAX,
    }
}

/// Whether the sums that `participants` exchange, one for each triple of firms, are fewer than the check
/// values of `row_count` rows.
fn are_sums_cheaper(context: &Context<'_>, participants: &[AuditorId], row_count: usize) -> bool {
    let firm_count = count_firms(context.network, participants.iter().copied());
    let triple_count = firm_count * (firm_count - 1) * (firm_count - 2) / 6;
    let value_count = row_count * 2 * COMMITTEE_SIZE * COMMITTEE_SIZE;
    row_count >= MIN_SUMMED_ROW_COUNT && participants.len().pow(2) * triple_count <= value_count
}

impl Planner {
    pub(super) fn new(
        context: &Context<'_>,
        Campaign { status, scope, window, .. }: &Campaign,
        start: &Start,
        strategy: Strategy,
        suspects: &Suspects,
    ) -> Self {
        let (network, selector) = (context.network, &start.selector);
        let mut evicted = suspects.list_evicted(network);
        evicted.retain(|_| !matches!(strategy, Strategy::IncludeAll | Strategy::OmitPair(_)));
        let is_available = |&id: &AuditorId| {
            is_active(context, id) && !context.is_unresponsive(id) && !evicted.contains(&id)
        };
        let needs_evicted_receivers =
            !can_form_committee(context, &network.auditors().filter(is_available).collect());
        let expected = (network.auditors())
            .filter(|&auditor| !selector.losses.is_permanent(auditor))
            .filter(|auditor| needs_evicted_receivers || !evicted.contains(auditor));
        Self {
            expected: expected.collect(),
            selector: selector.clone(),
            lost: selector.losses.iter().map(|(auditor, _)| auditor).collect(),
            ambiguous: evicted.iter().copied().filter(|&id| suspects.is_ambiguous(id)).collect(),
            evicted,
            repair_mode: (scope.deadline.filter(|&(time_ms, _)| context.now.time_ms >= time_ms))
                .map_or(RepairMode::Normal, |(_, repair_mode)| repair_mode),
            max_row_count: window.get_row_count(network, start.has_flows) as usize * 3 / 2,
            is_drain: network.protocol().tracks_stranded_rows
                && matches!(status.purpose, Purpose::Drain(_)),
            repetition: scope.repetition,
        }
    }

    /// Returns no plan if nothing can move. It cuts `task` at the job's size limit.
    pub(super) fn create_plan(
        &self,
        context: &Context<'_>,
        job: JobId,
        task: &mut ReshareTask,
        mut claims: Claims,
        faults @ KnownFaults { suspects, corrupt, .. }: KnownFaults<'_>,
    ) -> (Assignment, Option<Plan>) {
        let (network, strategy) = (context.network, task.details.strategy);
        let links = context.fault_table.links.list_broken(job, &claims.keys().copied().collect());
        let cover = self.select_cover(context, task, &claims, &links);
        let receivers = self.select_receivers(context, task, &claims, suspects, (&links, &cover));
        let (abort_limit, has_outage) = record_outages(context, task, &claims, &links);
        // Most rows move without omitting a holder, which weakens their check.
        let omits_cover = task.retry.attempt_count > 0 && strategy != Strategy::IncludeAll;
        // Before the first attempt, the evidence is against a firm's suspects only.
        let may_exclude = |id: &AuditorId| {
            !network.protocol().attributes_job_faults
                || task.retry.attempt_count > 0
                || suspects.list().contains(id)
        };
        let is_omitted = |id: &AuditorId| {
            strategy.excludes_auditor(network, *id) && may_exclude(id)
                || omits_cover && cover.contains(id)
        };
        claims.retain(|id, _| !self.evicted.contains(id));
        let excluded_holders: Vec<_> = (claims
            .extract_if(.., |id, set| is_omitted(id) && !set.is_empty()))
        .map(|(id, _)| id)
        .collect();
        let mut assignment =
            self.count_claims(context, job, task, &claims, receivers.as_ref(), faults);
        let (range, liar_count) = (task.range.clone(), faults.bounds.liar_count);
        assignment.may_miss_rows &=
            !context.inventory.has_honest_holders(network, job, range, &claims, liar_count);
        let Some(receivers) = receivers.filter(|_| !assignment.positions.is_empty()) else {
            return (assignment, None);
        };
        (assignment.abort_limit, assignment.has_outage) = (abort_limit, has_outage);
        assignment.excluded = network.auditors().filter(|id| !receivers.contains(id)).collect();
        let is_participant = |id: &_| claims.contains_key(id) || receivers.contains(id);
        assignment.participants = network.auditors().filter(is_participant).collect();
        assignment.suits_sum_check &=
            are_sums_cheaper(context, &assignment.participants, assignment.positions.len());

        let (holders, non_holders): (Vec<_>, _) =
            claims.keys().partition(|id| !claims[id].is_empty());
        let mut partial_claims: Vec<_> = (claims.keys().filter(|id| corrupt.contains(id)))
            .map(|&id| {
                let mut is_planned = assignment.positions.to_cursor();
                (id, claims[&id].iter().filter(|&position| is_planned(position)).collect())
            })
            .collect();
        if network.protocol().attributes_job_faults {
            limit_partial_claims(&mut partial_claims);
        }
        let mut suspects = suspects.list();
        // A lying dealer can make every holder a suspect, which then no longer orders the dealers.
        if context.network.protocol().attributes_job_faults
            && suspects.iter().any(|id| !receivers.contains(id))
        {
            suspects.retain(|id| !receivers.contains(id));
        }
        let repair_mode = self.repair_mode.max(task.get_repair_mode(context.now.time_ms));
        let plan = Plan {
            positions: assignment.positions.clone(),
            holders,
            non_holders,
            partial_claims,
            excluded: assignment.excluded.clone(),
            is_diagnostic: task.retry.attempt_count > 0 || !suspects.is_empty(),
            suspects: if strategy == Strategy::IncludeAll { Vec::new() } else { suspects },
            evicted: self.evicted.clone(),
            ambiguous: [&self.ambiguous[..], &excluded_holders].concat(),
            repair_mode: match &excluded_holders[..] {
                [] => repair_mode,
                _ if strategy.is_search() => RepairMode::CheckOmittedHolder,
                ids if ids.iter().any(|&id| strategy.excludes_auditor(network, id)) => {
                    RepairMode::Normal
                }
                _ => repair_mode.min(RepairMode::CheckTags),
            },
            receive_timeout_ms: task.get_receive_timeout(),
        };
        assignment.seed = (!plan.is_redrawn(&self.selector)).then(|| network.id());
        (assignment, Some(plan))
    }

    /// Returns the vertex cover of `links` without which the most claimed rows can move. It is empty if
    /// no cover leaves 7 firms.
    fn select_cover(
        &self,
        context: &Context<'_>,
        task: &ReshareTask,
        claims: &Claims,
        links: &BrokenLinks,
    ) -> BTreeSet<AuditorId> {
        if links.is_empty() {
            return BTreeSet::new();
        }
        let sets = claims.iter().map(|(&id, set)| (id, set));
        let counts = count_firms_by_position(context.network, task.range.clone(), sets);
        let claimed = (task.range.clone().zip(counts))
            .filter_map(|(position, count)| (usize::from(count) >= THRESHOLD).then_some(position));
        let sample = Vec::from_iter(sample_claimants(claims, &claimed.collect(), MAX_SAMPLE_COUNT));
        let score_cover = |cover: BTreeSet<AuditorId>| {
            let remaining = claims.keys().copied().filter(|id| !cover.contains(id));
            let mut receivers = BTreeSet::from_iter(remaining.filter(|&id| is_active(context, id)));
            receivers.retain(|id| !self.evicted.is_empty() || !self.selector.avoided.contains(id));
            let is_holder = |id: &&AuditorId| !cover.contains(id) && !self.evicted.contains(id);
            let holder_counts = sample.iter().map(|ids| ids.iter().filter(is_holder).count());
            let movable_count = holder_counts.filter(|&count| count >= THRESHOLD).count();
            can_form_committee(context, &receivers).then_some((movable_count, cover))
        };
        let covers = links.list_covers(context.now.height).filter_map(score_cover);
        let best =
            covers.max_by_key(|(movable_count, cover)| (*movable_count, Reverse(cover.len())));
        best.map(|(_, cover)| cover).unwrap_or_default()
    }

    fn count_claims(
        &self,
        context: &Context<'_>,
        job: JobId,
        task: &mut ReshareTask,
        claims: &Claims,
        receivers: Option<&BTreeSet<AuditorId>>,
        KnownFaults { corrupt, bounds, .. }: KnownFaults<'_>,
    ) -> Assignment {
        let (network, range) = (context.network, task.range.clone());
        let absent =
            self.expected.iter().chain(&self.evicted).filter(|id| !claims.contains_key(id));
        let absent_firm_count = count_firms(network, absent.clone().copied());
        let tracks_rows = self.is_drain && network.protocol().repeats_drains;
        let has_absent_leaver =
            tracks_rows && absent.clone().any(|id| self.selector.avoided.contains(id));
        let counts_all_rows = tracks_rows && self.repetition.counts_all_stranded_rows;
        let missing_firm_count =
            count_firms(network, absent.chain(&self.lost).chain(corrupt).copied());
        let sets = claims.iter().map(|(&id, set)| (id, set));
        let counts = count_firms_by_position(network, range.clone(), sets);
        // The claims of the avoided auditors list every row that must move away from them.
        let avoided = &self.selector.avoided;
        let has_all_claims =
            !avoided.is_empty() && avoided.iter().all(|id| claims.contains_key(id));
        let has_leavers_claims =
            has_all_claims && !avoided.iter().any(|&id| is_active(context, id));
        let mut leavers_rows = has_leavers_claims
            .then(|| Vec::from_iter(avoided.iter().map(|id| claims[id].to_cursor())));
        // Whether a row with too few claims is a reason to wait for the absent auditors.
        let mut must_move = |position| {
            !network.protocol().tracks_holdings
                || !context.inventory.is_empty_position(position)
                    && (leavers_rows.as_mut())
                        .is_none_or(|sets| sets.iter_mut().any(|contains| contains(position)))
        };
        let max_range_length =
            receivers.map_or(u64::MAX, |receivers| compute_max_range_length(context, receivers));
        let seat_limit_start = range.start.saturating_add(max_range_length);
        let is_full = |row_count: usize, position: u64| {
            row_count == self.max_row_count
                || row_count as u64 >= MAX_SEAT_COUNT && position >= seat_limit_start
        };
        let (mut positions, mut assignment) = (Vec::new(), Assignment::default());
        let mut stranded = Vec::new();
        for (position, count) in range.zip(counts.iter().copied().map(usize::from)) {
            match count {
                0 => {}
                // The claims are cheap, so the range can be far longer than a job is able to move.
                THRESHOLD.. if is_full(positions.len(), position) => {
                    assignment.remainder = task.split_off(position);
                    break;
                }
                THRESHOLD.. => positions.push(position),
                _ if count + absent_firm_count >= THRESHOLD && must_move(position) => {
                    assignment.uncertain_count += 1
                }
                _ if counts_all_rows || is_credible_partial_claim(count, missing_firm_count) => {
                    stranded.push(position)
                }
                _ => {}
            }
        }
        // The other claims can be those of any liar.
        if !self.selector.avoided.is_empty() {
            let held = self.selector.avoided.iter().filter_map(|auditor| claims.get(auditor));
            let held = held.flat_map(|set| set.iter_range(task.range.clone()));
            if !has_absent_leaver && !counts_all_rows {
                stranded.clear();
            }
            stranded.extend(held.filter(|position| positions.binary_search(position).is_err()));
        }
        if self.is_drain || network.protocol().resolves_stranded_rows {
            stranded.retain(|&position| !context.inventory.is_empty_position(position));
            stranded.sort_unstable();
            stranded.dedup();
        }
        if network.protocol().tracks_holdings && !stranded.is_empty() {
            let is_confirmed = context.inventory.remove_false_claims(
                network,
                job,
                task.range.clone(),
                claims,
                &mut stranded,
            );
            let is_doubtful = |position: &u64| {
                usize::from(counts[(position - task.range.start) as usize]) <= MAX_LYING_FIRM_COUNT
            };
            // A census also queries the history, which has the write-offs of release 0.2.0.
            assignment.needs_census =
                !is_confirmed && (self.is_drain || stranded.iter().any(is_doubtful));
        }
        if tracks_rows {
            self.repetition.track_rows(task, &stranded, has_absent_leaver, &mut assignment);
        }
        if network.protocol().resolves_stranded_rows {
            assignment.stranded_positions = StrandedPositions::select_highest(&stranded);
        }
        assignment.stranded_count = stranded.len() as u64;
        let get_count = |position: &u64| counts[(position - task.range.start) as usize];
        assignment.suits_sum_check =
            positions.iter().all(|it| usize::from(get_count(it)) >= ACCEPTANCE_QUORUM);
        Assignment {
            may_miss_rows: match network.protocol().tracks_stranded_rows {
                true => {
                    !has_all_claims && bounds.may_miss_rows(absent_firm_count, missing_firm_count)
                }
                false => absent_firm_count >= THRESHOLD,
            },
            positions: PositionSet::from_ascending(&positions),
            generation: context.now.height,
            ..assignment
        }
    }

    /// Returns the auditors on which the new committees are placed, unless they are too few.
    fn select_receivers(
        &self,
        context: &Context<'_>,
        task: &ReshareTask,
        claims: &Claims,
        suspects: &Suspects,
        (links, cover): (&BrokenLinks, &BTreeSet<AuditorId>),
    ) -> Option<BTreeSet<AuditorId>> {
        // Each class gets seats only if the ones before it span too few firms.
        let get_class = |id: &AuditorId| match id {
            _ if self.evicted.contains(id) => 3,
            _ if self.selector.avoided.contains(id) => 2,
            _ => usize::from(task.details.strategy.excludes_auditor(context.network, *id)),
        };
        // A request avoids auditors without proof, which must not keep rows with an evicted holder.
        let last_class = if self.evicted.is_empty() { 1 } else { 3 };
        let active =
            claims.keys().copied().filter(|&id| is_active(context, id) && !cover.contains(&id));
        let receivers = (0..=last_class)
            .map(|class| active.clone().filter(|id| get_class(id) <= class).collect())
            .find(|receivers| can_form_committee(context, receivers))?;

        let is_for_reaudit = self.selector.positions.is_some();
        let max_firm_count = if is_for_reaudit { usize::MAX } else { MAX_EXCLUDED_FIRM_COUNT };
        let mut selection = Selection::new(context.network, receivers, max_firm_count);
        // The other receivers also reach the holders in `cover`.
        selection.exclude_group(|id| links.has_endpoint(id));
        // This exclusion can take every spare firm, and a re-audit needs one for the auditor that aborts it.
        if !is_for_reaudit || task.retry.attempt_count > 0 {
            selection.exclude_group(|id| context.fault_table.tag_checks.excludes_auditor(id));
        }
        let query = Query::for_seats(CommitteeKind::Row);
        let alternatives = context.fault_table.exclude_hitting_set(&mut selection, query);
        let suspected = suspects.list();
        selection.exclude_group(|id| suspected.contains(&id));
        // The victims of liars can make the suspects too many, and some strategies need the evicted as holders.
        if context.network.protocol().denies_seats_to_evicted {
            let evicted = suspects.list_evicted(context.network);
            selection.exclude_group(|id| evicted.contains(&id));
        }
        selection.exclude_group(|id| context.suspended.contains(&id));
        // The victims of one liar can fill the hitting set, which must not give the other liar a seat.
        if context.network.protocol().denies_seats_to_likeliest_suspects {
            context.fault_table.exclude_likeliest_suspects(&mut selection, query, &suspected);
        }
        // Without its accusers, a holder that withholds its value must choose new ones, or send it.
        if task.retry.failure_count > 0 && task.details.strategy != Strategy::IncludeAll {
            let holders = claims.iter().filter(|(_, set)| !set.is_empty());
            for firm in holders.flat_map(|(&holder, _)| suspects.list_complainants(holder)) {
                selection.exclude_group(|id| context.network.get_firm(id) == Some(firm));
            }
        }
        selection.exclude_candidates(alternatives);
        Some(selection.list_auditors())
    }
}

#[cfg(test)]
mod tests;
