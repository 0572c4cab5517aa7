//! One attempt at a checkpoint on the ledger, from the readiness round to the votes.

use std::collections::BTreeMap;

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{
    CheckpointEvent, CheckpointPost, DailyOutcomes, DailyReport, DailyVote, Failure,
    MissingHolders, Plan, Selection, Start,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent};
use serde::{Deserialize, Serialize};

use super::exclusion::{record_failure_reports, record_faulty_auditors, select_auditors};
use crate::maintenance::Context;
use crate::maintenance::driver::{JobHeader, JobProtocol, Transition};
use crate::maintenance::faults::{CommitteeKind, Conflict, Role};
use crate::maintenance::reshare::Resharing;
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, Round, count_firms};

/// The readiness rounds that more firms than can lie must miss before an attempt goes on without them.
const READINESS_ROUND_COUNT: u32 = 3;
/// The rows that each add 1 ms to the timeout of a step that scans them, and to a paced scan.
pub(super) const ROW_COUNT_PER_MS: u64 = 100;

#[derive(Serialize, Deserialize)]
enum Step {
    AwaitingReadiness(Round<()>),
    Dealing(Round<MissingHolders>),
    /// A member that aborts posts `None`, in this step and the next.
    Freezing(Round<Option<()>>),
    Voting(Round<Option<(DailyOutcomes, DailyVote)>>),
}

impl Step {
    fn list_absent(&self) -> Vec<AuditorId> {
        match self {
            Self::AwaitingReadiness(round) => round.list_absent().collect(),
            Self::Dealing(round) => round.list_absent().collect(),
            Self::Freezing(round) => round.list_absent().collect(),
            Self::Voting(round) => round.list_absent().collect(),
        }
    }
}

/// How an attempt ended.
pub(super) enum Outcome {
    /// At least 6 members stored the totals and signed the report.
    Stored { report: DailyReport, votes: Vec<DailyVote>, missing: Option<AuditorId> },
    /// Some rows have too few participating holders.
    MissingHolders(MissingHolders),
    /// Some rows have so few participating holders that too few firms noticed.
    MissingRows,
    /// The runs disagree, and each of `suspect_count` firms can be the cause.
    InconsistentRuns { suspect_count: usize },
    /// A member or a dealer is at fault, or too few firms take part.
    Failed,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) plan: Plan,
    /// The number of earlier attempts at the checkpoint.
    index: u32,
    /// The first failure in the fault table that excludes a dealer.
    first_failure_index: u64,
    /// How long a step that scans the rows and then waits for a message may take.
    step_timeout_ms: u64,
    receive_timeout_ms: u64,
    step: Step,
    pub(super) selection: Option<Selection>,
    /// The auditors that were ready and are not participants.
    pub(super) excluded_dealers: Vec<AuditorId>,
    /// The participants that posted their dealing `checkpoint_last_post_timeout_ms` or more after the majority.
    late_dealers: Vec<AuditorId>,
    pub(super) draw_height: u64,
    draw_beacon: Option<Digest>,
    failures: BTreeMap<AuditorId, Failure>,
    /// When the first abort or the sixth matching vote arrived.
    decided_ms: Option<u64>,
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) is_partial: bool,
}

impl JobProtocol for Attempt {
    type Post = CheckpointPost;
    type Outcome = Outcome;
    type Environment<'a> = ();

    const USES_ROSTER: bool = true;

    fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: CheckpointPost,
    ) {
        let now = context.now;
        let failure = match (&mut self.step, post) {
            (Step::AwaitingReadiness(round), CheckpointPost::Ready) => {
                return round.add_post(now, auditor, ());
            }
            (Step::Dealing(round), CheckpointPost::Dealt(missing_holders)) => {
                if round.is_awaited(auditor)
                    && round.get_straggler_delay_ms(now)
                        >= context.network.protocol().checkpoint_last_post_timeout_ms
                {
                    self.late_dealers.push(auditor);
                }
                return round.add_post(now, auditor, missing_holders);
            }
            (Step::Freezing(round), CheckpointPost::Frozen) => {
                return round.add_post(now, auditor, Some(()));
            }
            (Step::Voting(round), CheckpointPost::Vote { outcomes, signature, .. })
                if round.is_awaited(auditor) =>
            {
                let vote = DailyVote { auditor, signature };
                let is_valid =
                    self.plan.create_report(&outcomes, self.is_partial).is_some_and(|report| {
                        let digest = report.compute_digest(context.network, job);
                        vote.verify(context.network, digest).is_ok()
                    });
                return round.add_post(now, auditor, is_valid.then_some((outcomes, vote)));
            }
            (Step::Freezing(round), CheckpointPost::Abort(failure))
                if round.is_awaited(auditor) =>
            {
                round.add_post(now, auditor, None);
                failure
            }
            (Step::Voting(round), CheckpointPost::Abort(failure)) if round.is_awaited(auditor) => {
                round.add_post(now, auditor, None);
                failure
            }
            _ => return,
        };
        self.decided_ms.get_or_insert(now.time_ms);
        self.failures.insert(auditor, failure);
    }

    fn apply_beacon(&mut self, beacon: Digest) {
        if self.selection.is_some() {
            self.draw_beacon.get_or_insert(beacon);
        }
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        job: &JobHeader,
        (): &mut (),
    ) -> Option<Transition<Outcome>> {
        if job.has_stale_roster(context) {
            return Some(Transition::End(Outcome::Failed));
        }
        let now = context.now;
        if self.is_delayed_by_congestion(context, job) {
            return None;
        }
        let is_overdue = self.decided_ms.is_some_and(|time_ms| {
            now.time_ms - time_ms >= context.network.protocol().checkpoint_last_post_timeout_ms
        });
        let (event, step) = match &self.step {
            Step::AwaitingReadiness(round) if round.is_closed(context) => {
                let Some(selection) = self.close_readiness_round(context, job.id, round) else {
                    return Some(Transition::End(Outcome::Failed));
                };
                let is_excluded =
                    |id: &AuditorId| selection.participants.binary_search(id).is_err();
                self.excluded_dealers = round.posts.keys().copied().filter(is_excluded).collect();
                let round = Round::open(now, job.id, selection.participants.iter().copied())
                    .with_timeout(self.step_timeout_ms);
                (self.selection, self.draw_height) = (Some(selection.clone()), now.height);
                (CheckpointEvent::Selected(selection), Step::Dealing(round))
            }
            Step::Dealing(round) if round.is_exhausted(context) => {
                if round.list_absent().next().is_some() {
                    record_faulty_auditors(context, Role::Dealer, &self.step.list_absent());
                    return Some(Transition::End(Outcome::Failed));
                }
                let missing_holders = confirm_missing_holders(context, &round.posts);
                if missing_holders != MissingHolders::default() && !self.is_partial {
                    return Some(Transition::End(Outcome::MissingHolders(missing_holders)));
                }
                (
                    CheckpointEvent::Dealt,
                    Step::Freezing(self.open_committee_round(
                        context,
                        job.id,
                        self.step_timeout_ms,
                    )),
                )
            }
            Step::Freezing(round) if round.is_exhausted(context) || is_overdue => {
                // The challenge must follow the freeze of every member, or a dealer could choose
                // an error that the challenge cancels.
                if round.posts.values().flatten().count() < COMMITTEE_SIZE {
                    return Some(Transition::End(self.record_failure(context)));
                }
                let round =
                    self.open_committee_round(context, job.id, self.get_vote_timeout(context));
                (CheckpointEvent::Challenged, Step::Voting(round))
            }
            Step::Voting(round) => {
                let is_over = round.is_exhausted(context) || is_overdue;
                if !is_over && round.posts.len() < ACCEPTANCE_QUORUM {
                    return None;
                }
                let mut posts = round.posts.clone();
                posts.retain(|&id, _| !context.jobs.has_lost_rows(job.id, id, self.draw_height));
                let stored =
                    count_votes(&self.plan, self.is_partial, &self.list_members(context), &posts);
                if is_over {
                    let outcome = stored.unwrap_or_else(|| self.record_failure(context));
                    return Some(Transition::End(outcome));
                }
                self.decided_ms = self.decided_ms.or(stored.map(|_| now.time_ms));
                return None;
            }
            _ => return None,
        };
        self.step = step;
        Some(Transition::Step(MaintenanceEvent::Checkpoint(job.id, event)))
    }
}

impl Attempt {
    /// Returns the attempt at `index` as `job`, with the event that starts it. A partial checkpoint has
    /// `row_counts`.
    pub(super) fn start(
        context: &Context<'_>,
        job: JobId,
        index: u32,
        first_failure_index: u64,
        start: Start,
        row_counts: Option<Vec<u64>>,
        resharing: &Resharing,
    ) -> (Self, MaintenanceEvent) {
        let receive_timeout_ms = start.receive_timeout_ms;
        let round = Round::open_for_all(context, job, &start.losses);
        let attempt = Self {
            plan: start.plan.clone(),
            index,
            first_failure_index,
            step: Step::AwaitingReadiness(round.with_timeout(receive_timeout_ms)),
            step_timeout_ms: 2 * receive_timeout_ms + start.inputs.row_count / ROW_COUNT_PER_MS,
            receive_timeout_ms,
            selection: None,
            excluded_dealers: Vec::new(),
            late_dealers: Vec::new(),
            draw_height: 0,
            draw_beacon: None,
            failures: BTreeMap::new(),
            decided_ms: None,
            is_partial: row_counts.is_some(),
        };
        let disputed = resharing.list_disputed_positions(start.inputs.flows.clone());
        let event = match row_counts {
            Some(counts) => CheckpointEvent::StartedPartial(Box::new(start), disputed, counts),
            None if disputed.is_empty() => CheckpointEvent::Started(Box::new(start)),
            None => CheckpointEvent::StartedWithDisputes(Box::new(start), disputed),
        };
        (attempt, MaintenanceEvent::Checkpoint(job, event))
    }

    /// Whether a committee member has aborted because of an unresponsive or late one.
    pub(super) fn has_late_member(&self) -> bool {
        self.failures.values().any(|it| matches!(it, Failure::Aborted(named) if !named.is_empty()))
    }

    /// Whether the step goes on waiting for auditors that are only slow.
    fn is_delayed_by_congestion(&self, context: &Context<'_>, job: &JobHeader) -> bool {
        context.is_congested()
            && self.decided_ms.is_none()
            && context.now.time_ms - job.step_start_ms
                < context.network.protocol().checkpoint_congested_timeout_ms
            && self.step.list_absent().into_iter().any(|auditor| !context.is_unresponsive(auditor))
    }

    /// Returns the participants, or `None` if the attempt fails for lack of them.
    fn close_readiness_round(
        &self,
        context: &Context<'_>,
        job: JobId,
        round: &Round<()>,
    ) -> Option<Selection> {
        // Another readiness round costs less than the repair of so many firms' rows.
        let late = round.list_absent().filter(|&auditor| !context.is_unresponsive(auditor));
        if count_firms(context.network, late) >= THRESHOLD
            && self.index % READINESS_ROUND_COUNT < READINESS_ROUND_COUNT - 1
        {
            return None;
        }
        select_auditors(
            context,
            job,
            &Vec::from_iter(round.posts.keys().copied()),
            self.first_failure_index,
        )
    }

    /// Members abort by themselves when a message is late, so this timeout can be long. Each
    /// compared total gets 1 ms, which is several times its cost.
    fn get_vote_timeout(&self, context: &Context<'_>) -> u64 {
        let member_count = context.network.member_count();
        6 * self.step_timeout_ms + (self.plan.list_subjects().count() * member_count) as u64
    }

    /// A member from which a liar withholds a message must have the time to name that liar. Otherwise
    /// only the member would be blamed.
    fn open_committee_round<T>(
        &self,
        context: &Context<'_>,
        job: JobId,
        timeout_ms: u64,
    ) -> Round<T> {
        let round =
            Round::open(context.now, job, self.list_members(context)).with_timeout(timeout_ms);
        round.extend_straggler_timeout(self.receive_timeout_ms)
    }

    fn list_members(&self, context: &Context<'_>) -> Vec<AuditorId> {
        let drawn = self.selection.as_ref().zip(self.draw_beacon);
        let (selection, beacon) = drawn.expect("a block's beacon precedes the next block");
        selection.draw_committee(context.network, beacon).seats().map(|seat| seat.1).collect()
    }

    /// Records the failure reports of the committee, and returns the outcome that they confirm.
    fn record_failure(&self, context: &mut Context<'_>) -> Outcome {
        let participants = self.selection.as_ref().map_or(&[][..], |it| &it.participants);
        let members = self.list_members(context);
        // Of two members that report each other as late, the one that also delayed the ledger loses.
        let network = context.network;
        let late = members.iter().filter(|member| self.late_dealers.contains(member));
        let conflicts = late.map(|&member| Conflict::from_members(network, [member]));
        let now_ms = context.now.time_ms;
        context.fault_table.record_weak_evidence(now_ms, CommitteeKind::Checkpoint, conflicts);
        let confirmed = record_failure_reports(context, participants, &members, &self.failures);
        // After an abort, the others can be waiting for the member that aborted.
        if self.failures.is_empty() {
            record_faulty_auditors(context, Role::Member, &self.step.list_absent());
        }
        match confirmed {
            Some(Failure::MissingRows) => Outcome::MissingRows,
            Some(Failure::Runs(firms)) => Outcome::InconsistentRuns { suspect_count: firms.len() },
            _ => Outcome::Failed,
        }
    }
}

/// Returns the missing holders that more firms report than can lie.
fn confirm_missing_holders(
    context: &Context<'_>,
    posts: &BTreeMap<AuditorId, MissingHolders>,
) -> MissingHolders {
    let is_confirmed = |is_reported: fn(&MissingHolders) -> bool| {
        let reporters = posts.iter().filter(|(_, post)| is_reported(post)).map(|(&id, _)| id);
        count_firms(context.network, reporters) > MAX_LYING_FIRM_COUNT
    };
    MissingHolders {
        in_totals: is_confirmed(|post| post.in_totals),
        in_flows: is_confirmed(|post| post.in_flows),
    }
}

/// Returns the report that 6 of the `members` voted for, if there is one. Like a transaction, the
/// new totals need 6 holders, so that the next checkpoint can avoid any two firms.
fn count_votes(
    plan: &Plan,
    is_partial: bool,
    members: &[AuditorId],
    posts: &BTreeMap<AuditorId, Option<(DailyOutcomes, DailyVote)>>,
) -> Option<Outcome> {
    posts.values().flatten().find_map(|(outcomes, _)| {
        let matching = posts.values().flatten().filter(|(other, _)| other == outcomes);
        let votes: Vec<_> = matching.map(|&(_, vote)| vote).collect();
        let has_voted = |member: &AuditorId| votes.iter().any(|vote| vote.auditor == *member);
        let missing = members.iter().copied().find(|member| !has_voted(member));
        let report = plan
            .create_report(outcomes, is_partial)
            .filter(|_| votes.len() >= ACCEPTANCE_QUORUM)?;
        Some(Outcome::Stored { report, votes, missing })
    })
}
