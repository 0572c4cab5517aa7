//! One re-audit job on the ledger, from the claims to the verdicts.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    Claim, Endorsement, Plan, ReauditEvent, ReauditPost, Recorded, RuleVersion, SummaryPlan, Tally,
    Verdict, Verdicts, Vote, tally_votes,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet, count_firms_by_position};
use serde::{Deserialize, Serialize};

use super::conflicts::{Claims, list_committees, list_denials};
use super::summary::{plan_summary, record_summary};
use crate::maintenance::Context;
use crate::maintenance::driver::{JobHeader, JobProtocol, RangeTask, TaskDetails, Transition};
use crate::maintenance::faults::{
    Conflict, Selection, count_disjoint_conflicts, list_timeout_conflicts,
};
use crate::maintenance::round::{
    ClaimBounds, MAX_LYING_FIRM_COUNT, Round, count_firms, is_credible_partial_claim,
};

/// Positions without a verdict. No two tasks overlap, so a position is never evaluated twice. The
/// details of a retry are the positions that remain in its range.
pub(super) type ReauditTask = RangeTask<Option<PositionSet>>;

impl TaskDetails for Option<PositionSet> {
    fn split_off(&mut self, position: u64) -> Self {
        let positions = self.take()?;
        *self = Some(positions.iter_range(0..position).collect());
        Some(positions.iter_range(position..u64::MAX).collect())
    }
}

/// The claims within the job's budget, and the plan that follows from them.
#[derive(Serialize, Deserialize)]
struct Assignment {
    claims: Claims,
    /// The positions that have, or with the absent auditors could have, 4 holders.
    held: PositionSet,
    /// The `held` positions that have 7 participating holders.
    planned: PositionSet,
    /// The conflicts of missing claims that no known absence, loss or missing seat explains.
    denials: Vec<Conflict>,
    stranded_count: u64,
}

#[derive(Serialize, Deserialize)]
struct PostedVote {
    vote: Vote,
    unresponsive: Vec<AuditorId>,
    height: u64,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Claiming(Round<Claim>),
    Voting(Round<PostedVote>, Assignment),
    Endorsing(Round<Option<Endorsement>>, SummaryPlan),
}

/// What a job achieved. The default is a job that failed as a whole and is repeated as it was.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) verdict_count: u64,
    pub(super) failure_count: u64,
    /// The estimate from the claims, which only the rules of release 0.2.0 use.
    pub(super) stranded_count: u64,
    /// The positions that have a verdict now or are `undecided`.
    pub(super) held: PositionSet,
    /// The positions without a verdict; `None` if the claims did not show which exist.
    pub(super) undecided: Option<PositionSet>,
    /// The committees of some rows whose evaluations aborted.
    pub(super) aborted_committees: Vec<Conflict>,
    /// The conflicts that follow from timeouts, false votes and missing claims.
    pub(super) conflicts: Vec<Conflict>,
    /// The duration of the evaluation, unless it waited for an unresponsive auditor.
    pub(super) duration_ms: Option<u64>,
    /// Whether more firms timed out than can be Byzantine.
    pub(super) is_overloaded: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    rule_version: RuleVersion,
    pub(super) task: ReauditTask,
    pub(super) is_summarized: bool,
    /// The auditors with unrepaired losses or corruption.
    lost: Vec<AuditorId>,
    /// The auditors that the latest resharing did not seat, unless a row is known to lack a holder.
    non_receivers: Option<Vec<AuditorId>>,
    step: Step,
}

impl JobProtocol for Attempt {
    type Post = ReauditPost;
    type Outcome = Progress;
    /// It receives the part of the task that exceeds the budget.
    type Environment<'a> = Vec<ReauditTask>;

    fn apply_post(
        &mut self,
        context: &Context<'_>,
        _: JobId,
        auditor: AuditorId,
        post: ReauditPost,
    ) {
        let now = context.now;
        match (&mut self.step, post) {
            (Step::Claiming(round), ReauditPost::Claim(claim)) => {
                round.add_post(now, auditor, claim)
            }
            (Step::Voting(round, _), ReauditPost::Vote { vote, unresponsive })
                if round.is_awaited(auditor)
                    && vote.verify(context.network, auditor, self.rule_version).is_ok() =>
            {
                round.add_post(now, auditor, PostedVote { vote, unresponsive, height: now.height });
            }
            (Step::Endorsing(round, plan), ReauditPost::Endorsement(mut endorsement)) => {
                endorsement.take_if(|it| it.summary.is_some() != (auditor == plan.talliers[0]));
                round.add_post(now, auditor, endorsement);
            }
            _ => {}
        }
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        job: &JobHeader,
        remainders: &mut Vec<ReauditTask>,
    ) -> Option<Transition<Progress>> {
        match &mut self.step {
            Step::Claiming(round) if round.is_closed(context) => {
                let absent_firm_count = count_firms(context.network, round.list_absent());
                // Another claim round costs less than resharing the rows of so many late auditors.
                let skips_absent = context.network.protocol().preempts_reaudits;
                let late = round
                    .list_absent()
                    .filter(|&id| !(skips_absent && context.is_unresponsive(id)));
                if count_firms(context.network, late) >= THRESHOLD {
                    return Some(Transition::End(Progress::default()));
                }
                let claims = std::mem::take(&mut round.posts);
                if let Some(end) = find_budget_end(context.network, &claims) {
                    remainders.extend(self.task.split_off(end.max(self.task.range.start + 1)));
                }
                Some(match self.is_summarized {
                    true => self.plan_endorsement(context, job, claims.keys().copied()),
                    false => self.plan_evaluation(context, job.id, claims, absent_firm_count),
                })
            }
            Step::Voting(round, assignment) if round.is_closed(context) => Some(Transition::End(
                record_verdicts(context, job, self.rule_version, round, assignment),
            )),
            Step::Endorsing(round, plan) if round.is_closed(context) => Some(Transition::End(
                record_summary(context, job, self.rule_version, round, plan).unwrap_or_default(),
            )),
            _ => None,
        }
    }
}

impl Attempt {
    pub(super) fn new(
        rule_version: RuleVersion,
        task: ReauditTask,
        is_summarized: bool,
        lost: Vec<AuditorId>,
        non_receivers: Option<Vec<AuditorId>>,
        round: Round<Claim>,
    ) -> Self {
        Self { rule_version, task, is_summarized, lost, non_receivers, step: Step::Claiming(round) }
    }

    fn plan_endorsement(
        &mut self,
        context: &Context<'_>,
        job: &JobHeader,
        claimants: impl Iterator<Item = AuditorId> + Clone,
    ) -> Transition<Progress> {
        let participants = select_participants(context, claimants, |_| true);
        let Some(plan) = plan_summary(context.network, job, self.task.range.clone(), participants)
        else {
            return Transition::End(Progress::default());
        };
        let round = Round::open(context.now, job.id, plan.participants.iter().copied());
        self.step = Step::Endorsing(
            round.with_timeout(context.network.protocol().reaudit_vote_timeout_ms),
            plan.clone(),
        );
        let event = ReauditEvent::SummaryPlanned(Box::new(plan));
        Transition::Step(MaintenanceEvent::Reaudit(job.id, event))
    }

    fn plan_evaluation(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        claims: BTreeMap<AuditorId, Claim>,
        absent_firm_count: usize,
    ) -> Transition<Progress> {
        let (network, ReauditTask { range, details: remaining, retry }) =
            (context.network, &self.task);
        // What a summary leaves undecided has not been reshared yet.
        let is_retry = remaining.is_some() && retry.attempt_count > 0;
        let restrict_claim = |claim: Claim| -> PositionSet {
            let mut is_open = remaining.as_ref().map(PositionSet::to_cursor);
            let claimed = claim.positions.iter_range(range.clone());
            claimed
                .filter(|&position| is_open.as_mut().is_none_or(|is_open| is_open(position)))
                .collect()
        };
        let claims: Claims =
            claims.into_iter().map(|(id, claim)| (id, restrict_claim(claim))).collect();
        // A suspect's rows are reshared without an evaluation, unless a resharing has just seated it.
        let is_excludable = |auditor| !is_retry || claims[&auditor].is_empty();
        let participants = select_participants(context, claims.keys().copied(), is_excludable);
        let excluded =
            Vec::from_iter(claims.keys().copied().filter(|id| !participants.contains(id)));
        let count_claims = |excluded: &[AuditorId]| {
            let sets =
                claims.iter().filter(|(id, _)| !excluded.contains(id)).map(|(&id, set)| (id, set));
            count_firms_by_position(network, range.clone(), sets)
        };
        let select_positions = |counts: &[u8], min_count: usize| -> PositionSet {
            let counts = range.clone().zip(counts);
            counts
                .filter(|&(_, &count)| usize::from(count) >= min_count)
                .map(|(position, _)| position)
                .collect()
        };
        let counts = count_claims(&[]);
        let missing_firm_count =
            absent_firm_count + count_firms(network, self.lost.iter().copied());
        let bounds = ClaimBounds {
            has_unacknowledged_seats: self.non_receivers.is_none(),
            liar_count: MAX_LYING_FIRM_COUNT,
        };
        // A position without a claim stays pending while the absent auditors could hold it.
        let may_miss_rows = bounds.may_miss_rows(absent_firm_count, missing_firm_count)
            && !context.inventory.has_honest_holders(
                network,
                job,
                range.clone(),
                &claims,
                bounds.liar_count,
            );
        let held = match may_miss_rows {
            true => remaining.clone().unwrap_or_else(|| range.clone().collect()),
            false => select_positions(&counts, THRESHOLD.saturating_sub(absent_firm_count).max(1)),
        };
        let is_stranded = |&count: &usize| {
            count + absent_firm_count < THRESHOLD
                && is_credible_partial_claim(count, missing_firm_count)
        };
        let stranded_count =
            counts.iter().copied().map(usize::from).filter(is_stranded).count() as u64;
        let planned = select_positions(
            &if excluded.is_empty() { counts } else { count_claims(&excluded) },
            COMMITTEE_SIZE,
        );
        let denials = match &self.non_receivers {
            Some(non_receivers) if is_retry && missing_firm_count == 0 => {
                list_denials(network, &claims, non_receivers, &held.subtract(&planned))
            }
            _ => Vec::new(),
        };
        let assignment = Assignment { claims, held, planned, denials, stranded_count };
        if assignment.planned.is_empty() {
            return Transition::End(assignment.summarize_job(network, &[]));
        }
        let round = Round::open(context.now, job, participants.iter().copied())
            .with_timeout(context.network.protocol().reaudit_vote_timeout_ms);
        let plan = Plan { positions: assignment.planned.clone(), participants };
        self.step = Step::Voting(round, assignment);
        Transition::Step(MaintenanceEvent::Reaudit(job, ReauditEvent::Planned(Box::new(plan))))
    }
}

/// Returns `claimants` without those that have recently timed out, are excludable and can be spared.
fn select_participants(
    context: &Context<'_>,
    claimants: impl Iterator<Item = AuditorId> + Clone,
    is_excludable: impl Fn(AuditorId) -> bool,
) -> Vec<AuditorId> {
    let mut selection = Selection::new(context.network, claimants.clone(), 0);
    for auditor in claimants {
        if context.failure_detector.is_suspected(auditor) && is_excludable(auditor) {
            selection.exclude_group(|other| other == auditor);
        }
    }
    selection.list_auditors().into_iter().collect()
}

/// Returns the fourth firm's [`Claim::budget_end`], which is at least that of an honest auditor.
fn find_budget_end(network: &Network, claims: &BTreeMap<AuditorId, Claim>) -> Option<u64> {
    let mut ends: Vec<_> =
        claims.iter().map(|(&id, claim)| (claim.budget_end, network.get_firm(id))).collect();
    ends.sort_unstable();
    let mut firms = BTreeSet::new();
    ends.into_iter().filter(|&(_, firm)| firms.insert(firm)).nth(THRESHOLD - 1).map(|(end, _)| end)
}

fn record_verdicts(
    context: &mut Context<'_>,
    job: &JobHeader,
    rule_version: RuleVersion,
    round: &Round<PostedVote>,
    assignment: &Assignment,
) -> Progress {
    let (network, now_ms) = (context.network, context.now.time_ms);
    let votes =
        round.posts.iter().filter_map(|(&id, post)| Some((network.get_firm(id)?, &post.vote)));
    let Tally { verdicts, false_voters } = tally_votes(votes, &assignment.planned);
    let vote_heights: BTreeSet<_> = round.posts.values().map(|post| post.height).collect();
    for verdicts in Verdicts::from_ascending(&verdicts) {
        let vote_heights = vote_heights.iter().copied().collect();
        context.emit(MaintenanceEvent::Reaudited(Box::new(Recorded {
            rule_version,
            verdicts,
            vote_heights,
        })));
    }
    let reports = round.posts.iter().map(|(&id, post)| (id, post.unresponsive.as_slice()));
    let timeouts = list_timeout_conflicts(network, reports, round.list_absent());
    let unresponsive = Vec::from_iter(timeouts.iter().filter_map(Conflict::get_sole_member));
    let mut progress = assignment.summarize_job(network, &verdicts);
    progress.duration_ms = unresponsive.is_empty().then(|| now_ms - job.step_start_ms);
    progress.is_overloaded = count_disjoint_conflicts(&timeouts) >= THRESHOLD
        || !unresponsive.is_empty() && context.is_congested();
    for auditor in unresponsive.into_iter().filter(|_| !progress.is_overloaded) {
        context.failure_detector.record_timeout(now_ms, auditor);
    }
    progress.conflicts.extend(timeouts);
    progress.conflicts.extend(false_voters.into_iter().map(|firm| {
        let auditors = network.auditors().filter(|&id| network.get_firm(id) == Some(firm));
        Conflict::from_members(network, auditors)
    }));
    progress
}

impl Assignment {
    fn summarize_job(&self, network: &Network, verdicts: &[Verdict]) -> Progress {
        let decided = verdicts.iter().map(|verdict| verdict.position).collect();
        Progress {
            verdict_count: verdicts.len() as u64,
            failure_count: verdicts.iter().filter(|verdict| !verdict.passes).count() as u64,
            stranded_count: self.stranded_count,
            held: self.held.clone(),
            undecided: Some(self.held.subtract(&decided)),
            aborted_committees: list_committees(
                network,
                &self.claims,
                &self.planned.subtract(&decided),
            ),
            conflicts: self.denials.clone(),
            ..Progress::default()
        }
    }
}
