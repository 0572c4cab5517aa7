//! One re-audit job on the ledger, from the claims to the verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    Claim, Plan, ReauditEvent, ReauditPost, Recorded, RuleVersion, Start, Tally, Verdict, Verdicts,
    Vote, tally_votes,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet, count_firms_by_position};
use serde::{Deserialize, Serialize};

use super::blame::{Blame, select_dispensable};
use crate::maintenance::Context;
use crate::maintenance::round::{Round, collect_confirmed, count_firms, is_credible_remnant};

/// It exceeds the deadlines of all rounds of the authentication and of one circuit.
const VOTE_TIMEOUT_MS: u64 = 45_000;

/// The part of the claims that a job goes on with.
#[derive(Serialize, Deserialize)]
struct Assignment {
    claims: BTreeMap<AuditorId, PositionSet>,
    /// The positions that have, or with the absent auditors could have, 4 holders.
    held: PositionSet,
    /// Those among them that have 7 participating holders.
    planned: PositionSet,
    stranded_count: u64,
    planned_at_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Ballot {
    vote: Vote,
    silent: Vec<AuditorId>,
    height: u64,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Claiming(Round<Claim>),
    Voting(Round<Ballot>, Assignment),
}

/// What a job achieved. The default is a job that failed as a whole and is repeated as it was.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) verdict_count: u64,
    pub(super) failure_count: u64,
    pub(super) stranded_count: u64,
    /// The positions without a verdict; `None` if the claims did not show which exist.
    pub(super) undecided: Option<PositionSet>,
    /// The auditors that should get no seat when those are reshared, in ascending order.
    pub(super) avoided: Vec<AuditorId>,
    /// The auditors that 4 firms found silent.
    pub(super) silent: Vec<AuditorId>,
    pub(super) pace: Pace,
}

/// What a job shows about the size of jobs.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Pace {
    #[default]
    Unknown,
    /// The evaluation took this many milliseconds, and waited for nobody.
    Measured(u64),
    /// So many auditors missed their deadlines that the job was probably too large.
    Overloaded,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    job: JobId,
    rule_version: RuleVersion,
    /// The end moves down when the claims exhaust the budget.
    pub(super) range: Range<u64>,
    /// [`Start::positions`]. The other positions in the range may be decided.
    positions: Option<PositionSet>,
    /// Auditors that are left out if the others span 7 firms.
    suspects: Vec<AuditorId>,
    /// The auditors with unrepaired losses or corruption.
    lost: Vec<AuditorId>,
    step: Step,
}

impl Attempt {
    pub(super) fn start(
        context: &mut Context<'_>,
        job: JobId,
        start: Start,
        suspects: Vec<AuditorId>,
        corrupt: Vec<AuditorId>,
    ) -> Self {
        let expected =
            context.network.auditors().filter(|&auditor| !start.losses.is_permanent(auditor));
        let step = Step::Claiming(Round::open(context.now, job, expected));
        let attempt = Self {
            job,
            rule_version: start.rule_version,
            range: start.range.clone(),
            positions: start.positions.clone(),
            suspects,
            lost: start.losses.iter().map(|(auditor, _)| auditor).chain(corrupt).collect(),
            step,
        };
        context.emit(MaintenanceEvent::Reaudit(job, ReauditEvent::Started(Box::new(start))));
        attempt
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
        post: ReauditPost,
    ) {
        let now = context.now;
        match (&mut self.step, post) {
            (Step::Claiming(round), ReauditPost::Claim(claim)) => {
                round.add_post(now, auditor, claim)
            }
            (Step::Voting(round, _), ReauditPost::Vote { vote, silent })
                if round.is_awaited(auditor)
                    && vote.verify(context.network, auditor, self.rule_version).is_ok() =>
            {
                round.add_post(now, auditor, Ballot { vote, silent, height: now.height });
            }
            _ => {}
        }
    }

    /// Takes the next step if the current round is closed, and returns the result once there is one.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        blame: &mut Blame,
    ) -> Option<Progress> {
        match &mut self.step {
            Step::Claiming(round) if round.is_closed(context) => {
                let absent_firm_count = count_firms(context.network, round.list_absent());
                // A row could then have no claim at all, and would be missed.
                if absent_firm_count >= THRESHOLD {
                    return Some(Progress::default());
                }
                let claims = std::mem::take(&mut round.posts);
                self.plan_evaluation(context, blame, claims, absent_firm_count)
            }
            Step::Voting(round, _) if !round.is_closed(context) => None,
            Step::Voting(round, assignment) => Some(record_verdicts(
                context,
                blame,
                self.job,
                self.rule_version,
                round,
                assignment,
            )),
            Step::Claiming(_) => None,
        }
    }

    fn plan_evaluation(
        &mut self,
        context: &mut Context<'_>,
        blame: &mut Blame,
        claims: BTreeMap<AuditorId, Claim>,
        absent_firm_count: usize,
    ) -> Option<Progress> {
        let network = context.network;
        if let Some(end) = find_budget_end(network, &claims) {
            self.range.end = end.clamp(self.range.start + 1, self.range.end);
        }
        let restrict_claim = |claim: Claim| -> PositionSet {
            let mut is_open = self.positions.as_ref().map(PositionSet::to_cursor);
            let claimed = claim.positions.iter_range(self.range.clone());
            claimed
                .filter(|&position| is_open.as_mut().is_none_or(|is_open| is_open(position)))
                .collect()
        };
        let claims: BTreeMap<_, _> =
            claims.into_iter().map(|(id, claim)| (id, restrict_claim(claim))).collect();
        let excluded =
            select_dispensable(network, claims.keys().copied(), &[], self.suspects.iter().copied());
        let count_claims = |excluded: &[AuditorId]| {
            let sets =
                claims.iter().filter(|(id, _)| !excluded.contains(id)).map(|(&id, set)| (id, set));
            count_firms_by_position(network, self.range.clone(), sets)
        };
        let select = |counts: &[u8], min_count: usize| -> PositionSet {
            let counts = self.range.clone().zip(counts);
            counts
                .filter(|&(_, &count)| usize::from(count) >= min_count)
                .map(|(position, _)| position)
                .collect()
        };
        let counts = count_claims(&[]);
        let held = select(&counts, THRESHOLD - absent_firm_count);
        let missing_firm_count =
            absent_firm_count + count_firms(network, self.lost.iter().copied());
        let is_stranded = |&count: &usize| {
            count + absent_firm_count < THRESHOLD && is_credible_remnant(count, missing_firm_count)
        };
        let stranded_count =
            counts.iter().copied().map(usize::from).filter(is_stranded).count() as u64;
        let planned = select(
            &if excluded.is_empty() { counts } else { count_claims(&excluded) },
            COMMITTEE_SIZE,
        );
        let participants: Vec<_> =
            claims.keys().copied().filter(|id| !excluded.contains(id)).collect();
        let assignment = Assignment {
            claims,
            held,
            planned,
            stranded_count,
            planned_at_ms: context.now.time_ms,
        };
        if assignment.planned.is_empty() {
            return Some(assignment.summarize(context, blame, self.job, &[], Vec::new()));
        }
        let round = Round::open(context.now, self.job, participants.iter().copied())
            .with_timeout(VOTE_TIMEOUT_MS);
        let plan = Plan { positions: assignment.planned.clone(), participants };
        context.emit(MaintenanceEvent::Reaudit(self.job, ReauditEvent::Planned(Box::new(plan))));
        self.step = Step::Voting(round, assignment);
        None
    }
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
    blame: &mut Blame,
    job: JobId,
    rule_version: RuleVersion,
    round: &Round<Ballot>,
    assignment: &Assignment,
) -> Progress {
    let network = context.network;
    let votes =
        round.posts.iter().filter_map(|(&id, ballot)| Some((network.get_firm(id)?, &ballot.vote)));
    let Tally { verdicts, false_voters } = tally_votes(votes, &assignment.planned);
    blame.false_voters.extend(false_voters);
    let vote_heights: BTreeSet<_> = round.posts.values().map(|ballot| ballot.height).collect();
    for verdicts in Verdicts::from_ascending(&verdicts) {
        let vote_heights = vote_heights.iter().copied().collect();
        context.emit(MaintenanceEvent::Reaudited(Box::new(Recorded {
            rule_version,
            verdicts,
            vote_heights,
        })));
    }
    let reports = round.posts.iter().map(|(&id, ballot)| (id, ballot.silent.as_slice()));
    let mut silent = collect_confirmed(network, THRESHOLD, reports.clone());
    silent.extend(round.list_absent());
    let pace = match count_firms(network, silent.iter().copied()) {
        0 => Pace::Measured(context.now.time_ms - assignment.planned_at_ms),
        count if count >= THRESHOLD || context.is_congested() => Pace::Overloaded,
        _ => Pace::Unknown,
    };
    let disputes = reports.filter_map(|(reporter, peers)| Some((reporter, *peers.first()?)));
    blame.record_disputes(disputes.filter(|_| pace != Pace::Overloaded), !verdicts.is_empty());
    let silent = if pace == Pace::Overloaded { Vec::new() } else { silent.into_iter().collect() };
    Progress { pace, ..assignment.summarize(context, blame, job, &verdicts, silent) }
}

impl Assignment {
    fn summarize(
        &self,
        context: &Context<'_>,
        blame: &mut Blame,
        job: JobId,
        verdicts: &[Verdict],
        silent: Vec<AuditorId>,
    ) -> Progress {
        let mut decided = verdicts.iter().map(|verdict| verdict.position).peekable();
        let undecided: PositionSet =
            self.held.iter().filter(|position| decided.next_if_eq(position).is_none()).collect();
        blame.rates.record_job(&self.claims, &undecided, !verdicts.is_empty());
        Progress {
            verdict_count: verdicts.len() as u64,
            failure_count: verdicts.iter().filter(|verdict| !verdict.passes).count() as u64,
            stranded_count: self.stranded_count,
            avoided: blame.select_avoided(
                context.network,
                job,
                self.claims.keys().copied(),
                &silent,
            ),
            silent,
            undecided: Some(undecided),
            ..Progress::default()
        }
    }
}
