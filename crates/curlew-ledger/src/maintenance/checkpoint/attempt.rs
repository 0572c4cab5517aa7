//! One attempt at a checkpoint on the ledger, from the roll call to the votes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{
    CheckpointEvent, CheckpointPost, DailyOutcomes, DailyReport, DailyVote, Failure, Plan,
    Selection, Shortfall, Start,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent};
use serde::{Deserialize, Serialize};

use super::blame::{Blame, count_drawable_firms};
use crate::maintenance::Context;
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, Round, count_firms};

/// How long the rest of a committee has to post after the first abort or the sixth vote.
const LAST_POST_TIMEOUT_MS: u64 = 1000;
/// How long a step waits for slow auditors in a congested network, where a retry only adds load.
const CONGESTED_TIMEOUT_MS: u64 = 60_000;
/// The roll calls that more firms than can lie must miss before an attempt goes on without them.
const ROLL_CALL_COUNT: u32 = 3;
/// The rows that each add 1 ms to the timeout of a step that scans them, and to a paced scan.
pub(super) const ROW_COUNT_PER_MS: u64 = 100;

#[derive(Serialize, Deserialize)]
enum Step {
    Calling(Round<()>),
    Dealing(Round<Shortfall>),
    /// A member that aborts posts `None`, in this step and the next.
    Freezing(Round<Option<()>>),
    Voting(Round<Option<(DailyOutcomes, DailyVote)>>),
}

impl Step {
    fn list_absent(&self) -> Vec<AuditorId> {
        match self {
            Self::Calling(round) => round.list_absent().collect(),
            Self::Dealing(round) => round.list_absent().collect(),
            Self::Freezing(round) => round.list_absent().collect(),
            Self::Voting(round) => round.list_absent().collect(),
        }
    }
}

/// How an attempt ended.
pub(super) enum Ending {
    /// At least 6 members stored the totals and signed the report.
    Stored { report: DailyReport, votes: Vec<DailyVote>, missing: Option<AuditorId> },
    /// Some rows have too few participating holders.
    Shortfall(Shortfall),
    /// Some rows have so few participating holders that too few firms noticed.
    MissingRows,
    /// A member or a dealer is at fault, or too few firms take part.
    Failed,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) job: JobId,
    /// The number of earlier attempts at the checkpoint.
    index: u32,
    roster_version: u32,
    /// How long a step that scans the rows and then waits for a message may take.
    step_timeout_ms: u64,
    receive_timeout_ms: u64,
    step: Step,
    step_start_ms: u64,
    pub(super) selection: Option<Selection>,
    pub(super) draw_height: u64,
    draw_beacon: Option<Digest>,
    failures: BTreeMap<AuditorId, Failure>,
    /// When the first abort or the sixth matching vote arrived.
    decided_ms: Option<u64>,
}

impl Attempt {
    pub(super) fn start(context: &mut Context<'_>, job: JobId, index: u32, start: Start) -> Self {
        let receive_timeout_ms = start.receive_timeout_ms;
        let expected =
            context.network.auditors().filter(|&auditor| !start.losses.is_permanent(auditor));
        let step =
            Step::Calling(Round::open(context.now, job, expected).with_timeout(receive_timeout_ms));
        let step_timeout_ms = 2 * receive_timeout_ms + start.inputs.row_count / ROW_COUNT_PER_MS;
        context.emit(MaintenanceEvent::Checkpoint(job, CheckpointEvent::Started(Box::new(start))));
        Self {
            job,
            index,
            roster_version: context.network.roster_id().version,
            step,
            step_start_ms: context.now.time_ms,
            step_timeout_ms,
            receive_timeout_ms,
            selection: None,
            draw_height: 0,
            draw_beacon: None,
            failures: BTreeMap::new(),
            decided_ms: None,
        }
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        plan: &Plan,
        auditor: AuditorId,
        post: CheckpointPost,
    ) {
        let now = context.now;
        let failure = match (&mut self.step, post) {
            (Step::Calling(round), CheckpointPost::Ready) => {
                return round.add_post(now, auditor, ());
            }
            (Step::Dealing(round), CheckpointPost::Dealt(shortfall)) => {
                return round.add_post(now, auditor, shortfall);
            }
            (Step::Freezing(round), CheckpointPost::Frozen) => {
                return round.add_post(now, auditor, Some(()));
            }
            (Step::Voting(round), CheckpointPost::Vote { outcomes, signature, .. })
                if round.is_awaited(auditor) =>
            {
                let vote = DailyVote { auditor, signature };
                let is_valid = plan.create_report(&outcomes).is_some_and(|report| {
                    let digest = report.compute_digest(context.network, self.job);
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

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        if self.selection.is_some() {
            self.draw_beacon.get_or_insert(beacon);
        }
    }

    /// Takes the next step if the current round is closed, and returns the ending once there is one.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        plan: &Plan,
        blame: &mut Blame,
    ) -> Option<Ending> {
        // The auditors draw the committee from the roster at the start of the job.
        if context.network.roster_id().version != self.roster_version {
            return Some(Ending::Failed);
        }
        let now = context.now;
        if self.is_delayed_by_congestion(context) {
            return None;
        }
        let is_overdue =
            self.decided_ms.is_some_and(|time_ms| now.time_ms - time_ms >= LAST_POST_TIMEOUT_MS);
        let (event, step) = match &self.step {
            Step::Calling(round) if round.is_closed(context) => {
                let Some(selection) = self.close_roll_call(context, round, blame) else {
                    return Some(Ending::Failed);
                };
                let round = Round::open(now, self.job, selection.participants.iter().copied())
                    .with_timeout(self.step_timeout_ms);
                (self.selection, self.draw_height) = (Some(selection.clone()), now.height);
                (CheckpointEvent::Selected(selection), Step::Dealing(round))
            }
            Step::Dealing(round) if round.is_exhausted(context) => {
                if round.list_absent().next().is_some() {
                    blame.record_timeouts(context.network, round.list_absent().collect());
                    return Some(Ending::Failed);
                }
                let shortfall = confirm_shortfall(context, &round.posts);
                if shortfall != Shortfall::default() {
                    return Some(Ending::Shortfall(shortfall));
                }
                (
                    CheckpointEvent::Dealt,
                    Step::Freezing(self.open_committee_round(context, self.step_timeout_ms)),
                )
            }
            Step::Freezing(round) if round.is_exhausted(context) || is_overdue => {
                // The challenge must follow the freeze of every member, or a dealer could choose
                // an error that the challenge cancels.
                if round.posts.values().flatten().count() < COMMITTEE_SIZE {
                    return Some(self.fail(context, blame));
                }
                let round =
                    self.open_committee_round(context, self.get_vote_timeout(context, plan));
                (CheckpointEvent::Challenged, Step::Voting(round))
            }
            Step::Voting(round) => {
                let is_over = round.is_exhausted(context) || is_overdue;
                if !is_over && round.posts.len() < ACCEPTANCE_QUORUM {
                    return None;
                }
                let stored = count_votes(plan, &self.list_members(context), &round.posts);
                if is_over {
                    return Some(stored.unwrap_or_else(|| self.fail(context, blame)));
                }
                self.decided_ms = self.decided_ms.or(stored.map(|_| now.time_ms));
                return None;
            }
            _ => return None,
        };
        (self.step, self.step_start_ms) = (step, now.time_ms);
        context.emit(MaintenanceEvent::Checkpoint(self.job, event));
        None
    }

    /// Whether a committee member has aborted because of a silent or late one.
    pub(super) fn has_late_member(&self) -> bool {
        self.failures.values().any(|it| matches!(it, Failure::Aborted(named) if !named.is_empty()))
    }

    /// Whether the step goes on waiting for auditors that are only slow.
    fn is_delayed_by_congestion(&self, context: &Context<'_>) -> bool {
        context.is_congested()
            && self.decided_ms.is_none()
            && context.now.time_ms - self.step_start_ms < CONGESTED_TIMEOUT_MS
            && self.step.list_absent().into_iter().any(|auditor| !context.is_silent(auditor))
    }

    /// Returns the participants, or `None` if the attempt fails for lack of them.
    fn close_roll_call(
        &self,
        context: &Context<'_>,
        round: &Round<()>,
        blame: &Blame,
    ) -> Option<Selection> {
        // Another roll call costs less than the repair of so many firms' rows.
        let late = round.list_absent().filter(|&auditor| !context.is_silent(auditor));
        if count_firms(context.network, late) >= THRESHOLD
            && self.index % ROLL_CALL_COUNT < ROLL_CALL_COUNT - 1
        {
            return None;
        }
        select_auditors(context, round.posts.keys().copied().collect(), blame)
    }

    /// Members abort by themselves when a message is late, so this timeout can be long. Each
    /// compared total gets 1 ms, which is several times its cost.
    fn get_vote_timeout(&self, context: &Context<'_>, plan: &Plan) -> u64 {
        let member_count = context.network.member_count();
        6 * self.step_timeout_ms + (plan.list_subjects().count() * member_count) as u64
    }

    /// A member from which a liar withholds a message must have the time to name that liar. Otherwise
    /// only the member would be blamed.
    fn open_committee_round<T>(&self, context: &Context<'_>, timeout_ms: u64) -> Round<T> {
        let round =
            Round::open(context.now, self.job, self.list_members(context)).with_timeout(timeout_ms);
        round.extend_straggler_timeout(self.receive_timeout_ms)
    }

    fn list_members(&self, context: &Context<'_>) -> Vec<AuditorId> {
        let drawn = self.selection.as_ref().zip(self.draw_beacon);
        let (selection, beacon) = drawn.expect("a block's beacon precedes the next block");
        selection.draw_committee(context.network, beacon).seats().map(|seat| seat.1).collect()
    }

    /// Records the hints of a committee that failed.
    fn fail(&self, context: &Context<'_>, blame: &mut Blame) -> Ending {
        // After an abort, the others can be waiting for the member that aborted.
        if self.failures.is_empty() {
            blame.record_member_timeouts(context.network, self.step.list_absent());
        }
        match blame.record_failures(context.network, &self.list_members(context), &self.failures) {
            Some(Failure::MissingRows) => Ending::MissingRows,
            _ => Ending::Failed,
        }
    }
}

/// Chooses the participants among the `ready` auditors, unless they are too few for a committee.
fn select_auditors(
    context: &Context<'_>,
    ready: BTreeSet<AuditorId>,
    blame: &Blame,
) -> Option<Selection> {
    let network = context.network;
    let participants = blame.select_participants(network, ready);
    let candidates = blame.select_candidates(network, participants.clone(), &context.suspended);
    (count_drawable_firms(network, candidates.iter().copied()) >= COMMITTEE_SIZE).then(|| {
        Selection {
            participants: participants.into_iter().collect(),
            excluded: network.auditors().filter(|auditor| !candidates.contains(auditor)).collect(),
        }
    })
}

/// Returns the shortfalls that more firms report than can lie.
fn confirm_shortfall(context: &Context<'_>, posts: &BTreeMap<AuditorId, Shortfall>) -> Shortfall {
    let is_confirmed = |is_reported: fn(&Shortfall) -> bool| {
        let reporters = posts.iter().filter(|(_, post)| is_reported(post)).map(|(&id, _)| id);
        count_firms(context.network, reporters) > MAX_LYING_FIRM_COUNT
    };
    Shortfall {
        in_totals: is_confirmed(|post| post.in_totals),
        in_flows: is_confirmed(|post| post.in_flows),
    }
}

/// Returns the report that 6 of the `members` voted for, if there is one. Like a transaction, the
/// new totals need 6 holders, so that the next checkpoint can avoid any two firms.
fn count_votes(
    plan: &Plan,
    members: &[AuditorId],
    posts: &BTreeMap<AuditorId, Option<(DailyOutcomes, DailyVote)>>,
) -> Option<Ending> {
    posts.values().flatten().find_map(|(outcomes, _)| {
        let matching = posts.values().flatten().filter(|(other, _)| other == outcomes);
        let votes: Vec<_> = matching.map(|&(_, vote)| vote).collect();
        let has_voted = |member: &AuditorId| votes.iter().any(|vote| vote.auditor == *member);
        let missing = members.iter().copied().find(|member| !has_voted(member));
        let report = plan.create_report(outcomes).filter(|_| votes.len() >= ACCEPTANCE_QUORUM)?;
        Some(Ending::Stored { report, votes, missing })
    })
}
