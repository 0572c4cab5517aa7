//! A failing attempt at a checkpoint, by the rules of release 0.1.0. It counts no vote.

use std::collections::BTreeMap;

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{
    CheckpointEvent, CheckpointPost, Failure, MissingHolders, PlanV1, Selection, StartV1,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent};
use serde::{Deserialize, Serialize};

use super::fault_scores::FaultScores;
use super::task::ROW_COUNT_PER_MS;
use crate::maintenance::Context;
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, Round, count_firms};

/// How long the rest of a committee has to post after the first abort.
const LAST_POST_TIMEOUT_MS: u64 = 1000;
const CONGESTED_TIMEOUT_MS: u64 = 60_000;
/// Only every so many attempts continue without the late auditors of 4 firms.
const LATE_START_PERIOD: u32 = 3;

#[derive(Serialize, Deserialize)]
enum Step {
    Starting(Round<()>),
    Dealing(Round<MissingHolders>),
    /// A member that aborts posts `None`, in this step and the next.
    Freezing(Round<Option<()>>),
    Voting(Round<Option<Unfinished>>),
}

impl Step {
    fn list_absent(&self) -> Vec<AuditorId> {
        match self {
            Self::Starting(round) => round.list_absent().collect(),
            Self::Dealing(round) => round.list_absent().collect(),
            Self::Freezing(round) => round.list_absent().collect(),
            Self::Voting(round) => round.list_absent().collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) job: JobId,
    /// The number of earlier attempts at the checkpoint.
    index: u32,
    roster_version: u32,
    step_timeout_ms: u64,
    receive_timeout_ms: u64,
    step: Step,
    step_start_ms: u64,
    pub(super) selection: Option<Selection>,
    draw_height: u64,
    draw_beacon: Option<Digest>,
    failures: BTreeMap<AuditorId, Failure>,
    first_abort_ms: Option<u64>,
}

impl Attempt {
    pub(super) fn start(context: &mut Context<'_>, job: JobId, index: u32, start: StartV1) -> Self {
        let StartV1 { receive_timeout_ms, row_count, .. } = start;
        let round = Round::open_for_all(context, job, &start.losses);
        let event = CheckpointEvent::StartedV1(Box::new(start));
        context.emit(MaintenanceEvent::Checkpoint(job, event));
        Self {
            job,
            index,
            roster_version: context.network.roster_id().version,
            step_timeout_ms: 2 * receive_timeout_ms + row_count / ROW_COUNT_PER_MS,
            receive_timeout_ms,
            step: Step::Starting(round.with_timeout(receive_timeout_ms)),
            step_start_ms: context.now.time_ms,
            selection: None,
            draw_height: 0,
            draw_beacon: None,
            failures: BTreeMap::new(),
            first_abort_ms: None,
        }
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
        post: CheckpointPost,
    ) {
        let now = context.now;
        let failure = match (&mut self.step, post) {
            (Step::Starting(round), CheckpointPost::Ready) => {
                return round.add_post(now, auditor, ());
            }
            (Step::Dealing(round), CheckpointPost::Dealt(missing)) => {
                return round.add_post(now, auditor, missing);
            }
            (Step::Freezing(round), CheckpointPost::Frozen) => {
                return round.add_post(now, auditor, Some(()));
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
        self.first_abort_ms.get_or_insert(now.time_ms);
        self.failures.insert(auditor, failure);
    }

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        if self.selection.is_some() {
            self.draw_beacon.get_or_insert(beacon);
        }
    }

    /// Takes the next step if the current round is closed. Once the attempt has failed, it returns the
    /// inputs that lack holders, which can be none.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        plan: &PlanV1,
        scores: &mut FaultScores,
    ) -> Option<MissingHolders> {
        let now = context.now;
        if context.network.roster_id().version != self.roster_version {
            return Some(MissingHolders::default());
        } else if self.is_delayed_by_congestion(context) {
            return None;
        }
        let is_overdue = self
            .first_abort_ms
            .is_some_and(|time_ms| now.time_ms - time_ms >= LAST_POST_TIMEOUT_MS);
        let (event, step) = match &self.step {
            Step::Starting(round) if round.is_closed(context) => {
                let Some(selection) = self.select_auditors(context, round, scores) else {
                    return Some(MissingHolders::default());
                };
                let round = Round::open(now, self.job, selection.participants.iter().copied())
                    .with_timeout(self.step_timeout_ms);
                (self.selection, self.draw_height) = (Some(selection.clone()), now.height);
                (CheckpointEvent::Selected(selection), Step::Dealing(round))
            }
            Step::Dealing(round) if round.is_exhausted(context) => {
                if round.list_absent().next().is_some() {
                    scores.record_timeouts(context.network, round.list_absent().collect());
                    return Some(MissingHolders::default());
                }
                let missing = confirm_missing_holders(context, &round.posts);
                if missing != MissingHolders::default() {
                    return Some(missing);
                }
                let round = self.open_committee_round(context, self.step_timeout_ms);
                (CheckpointEvent::Dealt, Step::Freezing(round))
            }
            Step::Freezing(round) if round.is_exhausted(context) || is_overdue => {
                if round.posts.values().flatten().count() < COMMITTEE_SIZE {
                    return Some(self.record_failure(context, scores));
                }
                let total_count = plan.count_subjects() * context.network.genesis().members.len();
                let timeout_ms = 6 * self.step_timeout_ms + total_count as u64;
                let round = self.open_committee_round(context, timeout_ms);
                (CheckpointEvent::Challenged, Step::Voting(round))
            }
            Step::Voting(round) if round.is_exhausted(context) || is_overdue => {
                return Some(self.record_failure(context, scores));
            }
            _ => return None,
        };
        (self.step, self.step_start_ms) = (step, now.time_ms);
        context.emit(MaintenanceEvent::Checkpoint(self.job, event));
        None
    }

    fn is_delayed_by_congestion(&self, context: &Context<'_>) -> bool {
        context.is_congested()
            && self.first_abort_ms.is_none()
            && context.now.time_ms - self.step_start_ms < CONGESTED_TIMEOUT_MS
            && self.step.list_absent().into_iter().any(|it| !context.is_unresponsive(it))
    }

    /// Returns `None` if too few auditors have posted in `round`.
    fn select_auditors(
        &self,
        context: &Context<'_>,
        round: &Round<()>,
        scores: &FaultScores,
    ) -> Option<Selection> {
        let late = round.list_absent().filter(|&auditor| !context.is_unresponsive(auditor));
        if count_firms(context.network, late) >= THRESHOLD
            && self.index % LATE_START_PERIOD < LATE_START_PERIOD - 1
        {
            return None;
        }
        scores.select_auditors(context, round.posts.keys().copied().collect())
    }

    fn open_committee_round<T>(&self, context: &Context<'_>, timeout_ms: u64) -> Round<T> {
        let round = Round::open(context.now, self.job, self.list_members(context));
        round.with_timeout(timeout_ms).extend_straggler_timeout(self.receive_timeout_ms)
    }

    fn list_members(&self, context: &Context<'_>) -> Vec<AuditorId> {
        let drawn = self.selection.as_ref().zip(self.draw_beacon);
        let (selection, beacon) = drawn.expect("a block's beacon precedes the next block");
        selection.draw_committee(context.network, beacon).auditors().into()
    }

    fn record_failure(&self, context: &Context<'_>, scores: &mut FaultScores) -> MissingHolders {
        if self.failures.is_empty() {
            scores.record_member_timeouts(context.network, self.step.list_absent());
        }
        let members = self.list_members(context);
        let confirmed = scores.record_failures(context.network, &members, &self.failures);
        let lacks_rows = confirmed == Some(&Failure::MissingRows);
        MissingHolders { in_totals: lacks_rows, in_flows: lacks_rows }
    }
}

/// Returns what more firms report in `posts` than can lie.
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
