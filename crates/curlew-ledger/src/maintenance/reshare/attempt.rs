//! One resharing job on the ledger, from the claims to the commit.

use std::collections::BTreeMap;

use curlew_crypto::{Digest, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{
    CampaignId, Commit, Purpose, ReshareEvent, ResharePost, Start, Stored, TagResults,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet, count_firms_by_position};
use serde::{Deserialize, Serialize};

use super::campaign::{Campaign, Piece, Progress};
use super::evidence::Evidence;
use super::planning::{Assignment, PLAN_HAS_SEED, Planner};
use super::seats::NewSeats;
use super::suspects::Suspects;
use crate::Instant;
use crate::maintenance::Context;
use crate::maintenance::round::Round;

#[derive(Serialize, Deserialize)]
enum Step {
    Claiming(Round<PositionSet>),
    Freezing(Round<()>),
    Storing(Round<Stored>),
    CheckingTags {
        stored: BTreeMap<AuditorId, Stored>,
        tagged: PositionSet,
        round: Round<TagResults>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    job: JobId,
    pub(super) campaign: CampaignId,
    pub(super) piece: Piece,
    planner: Planner,
    pub(super) repairs_missing_seats: bool,
    roster_version: u32,
    started_at: Instant,
    /// The time that two thirds of the auditors took for the rounds so far.
    majority_ms: u64,
    /// What the steps so far hold against whom.
    evidence: Evidence,
    step: Step,
    assignment: Assignment,
}

impl Attempt {
    pub(super) fn start(
        context: &mut Context<'_>,
        job: JobId,
        campaign: &Campaign,
        piece: Piece,
        start: Start,
        suspects: &Suspects,
    ) -> Self {
        let planner = Planner::new(context, campaign, &start, piece.retries.strategy, suspects);
        let step = Step::Claiming(Round::open(context.now, job, planner.expected.iter().copied()));
        context.emit(MaintenanceEvent::Reshare(job, ReshareEvent::Started(Box::new(start))));
        Self {
            job,
            campaign: campaign.status.id,
            piece,
            planner,
            repairs_missing_seats: campaign.status.purpose == Purpose::MissingSeats,
            roster_version: context.network.roster_id().version,
            started_at: context.now,
            majority_ms: 0,
            evidence: Evidence::default(),
            step,
            assignment: Assignment::default(),
        }
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
        post: ResharePost,
    ) {
        let now = context.now;
        match (&mut self.step, post) {
            (Step::Claiming(round), ResharePost::Claim(claim)) => {
                round.add_post(now, auditor, claim)
            }
            (Step::Freezing(round), ResharePost::Frozen) => round.add_post(now, auditor, ()),
            (Step::Storing(round), ResharePost::Stored(stored)) => {
                round.add_post(now, auditor, *stored)
            }
            (Step::CheckingTags { round, .. }, ResharePost::TagsChecked(results)) => {
                round.add_post(now, auditor, results);
            }
            _ => {}
        }
    }

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        if matches!(self.step, Step::Freezing(_)) {
            self.assignment.seed.get_or_insert(beacon);
        }
    }

    /// Takes the next step if the current round is closed, and returns the result once there is one.
    /// The `corrupt` auditors have reported corrupt rows that are not repaired yet.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        suspects: &mut Suspects,
        corrupt: &[AuditorId],
    ) -> Option<Progress> {
        let mut progress = self.advance_step(context, suspects, corrupt)?;
        progress.duration_ms = context.now.time_ms - self.started_at.time_ms;
        progress.majority_ms = self.majority_ms;
        if progress.moved_count < progress.planned_count {
            progress.named_firms = self.evidence.count_reporters(context.network);
        }
        // The next job would give these rows the same committees.
        if progress.moved_count < progress.planned_count || self.repairs_missing_seats {
            suspects.obstructors.add_auditors(context, &self.evidence.obstructors);
        }
        // Scattered delays must not add up to an eviction, so only a failed retry counts.
        if self.piece.retries.attempt_count > 0 && 2 * progress.moved_count < progress.planned_count
        {
            suspects.record_complaints(context, self.started_at.height, &self.evidence);
        }
        Some(progress)
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        suspects: &mut Suspects,
        corrupt: &[AuditorId],
    ) -> Option<Progress> {
        // The commit repeats the draw, so the roster must be that of the plan.
        if context.network.roster_id().version != self.roster_version {
            return Some(Progress::default());
        }
        // An auditor from which a liar withholds a message must still be in time.
        let (now, timeout_ms) = (context.now, self.piece.retries.get_receive_timeout());
        let start_height = self.started_at.height;
        let (event, step) = match &mut self.step {
            Step::Claiming(round) if round.is_closed(context) => {
                self.majority_ms += round.get_majority_ms(now);
                let stragglers = round.list_stragglers(context);
                suspects.record_absences(context, start_height, stragglers);
                let claims = std::mem::take(&mut round.posts);
                let (assignment, plan) =
                    self.planner.create_plan(context, &mut self.piece, claims, suspects, corrupt);
                self.assignment = assignment;
                let Some(plan) = plan else { return Some(self.summarize(0)) };
                let round = Round::open(now, self.job, self.assignment.participants.clone())
                    .extend_straggler_timeout(timeout_ms);
                (ReshareEvent::Planned(Box::new(plan)), Step::Freezing(round))
            }
            Step::Freezing(round) if round.is_closed(context) => {
                self.majority_ms += round.get_majority_ms(now);
                let absent = suspects.record_absences(context, start_height, round.list_absent());
                self.evidence.absent.extend(absent);
                let participants: Vec<_> = round.posts.keys().copied().collect();
                let round = Round::open(now, self.job, participants.iter().copied())
                    .extend_straggler_timeout(timeout_ms);
                (ReshareEvent::Challenged { participants }, Step::Storing(round))
            }
            Step::Storing(round) if round.is_closed(context) => {
                self.majority_ms += round.get_majority_ms(now);
                let absent = suspects.record_absences(context, start_height, round.list_absent());
                self.evidence.absent.extend(absent);
                let stored = std::mem::take(&mut round.posts);
                let reports: Vec<_> = stored.iter().map(|(&id, post)| (id, &post.blame)).collect();
                self.evidence.reports = suspects.record_blame(context, start_height, &reports);
                let tagged = self.list_reported(context, &stored, |post| &post.tagged);
                let seats = NewSeats::new(context.network, &self.assignment, &stored);
                let positions = seats.select_complete(&tagged);
                if positions.is_empty() {
                    return Some(self.commit(context, &seats, &stored, &tagged, &BTreeMap::new()));
                }
                let participants: Vec<_> = stored.keys().copied().collect();
                let round = Round::open(now, self.job, participants.iter().copied())
                    .extend_straggler_timeout(2 * timeout_ms);
                let event = ReshareEvent::TagCheckStarted { positions, participants };
                (event, Step::CheckingTags { stored, tagged, round })
            }
            Step::CheckingTags { stored, tagged, round } if round.is_closed(context) => {
                let (stored, tagged) = (std::mem::take(stored), std::mem::take(tagged));
                let results = std::mem::take(&mut round.posts);
                let seats = NewSeats::new(context.network, &self.assignment, &stored);
                return Some(self.commit(context, &seats, &stored, &tagged, &results));
            }
            _ => return None,
        };
        self.step = step;
        context.emit(MaintenanceEvent::Reshare(self.job, event));
        None
    }

    /// Returns the positions of the plan that the auditors of at least 4 firms list. The 6 holders
    /// of a row include 4 honest ones, and 3 firms cannot keep an old generation from its erasure.
    fn list_reported<T>(
        &self,
        context: &Context<'_>,
        posts: &BTreeMap<AuditorId, T>,
        get_set: impl Fn(&T) -> &PositionSet,
    ) -> PositionSet {
        let sets: Vec<_> = (posts.iter().map(|(&id, post)| (id, get_set(post))))
            .filter(|(_, set)| !set.is_empty())
            .collect();
        if sets.is_empty() {
            return PositionSet::default();
        }
        let range = &self.piece.range;
        let counts = count_firms_by_position(context.network, range.clone(), sets);
        let is_reported =
            |position: &u64| usize::from(counts[(position - range.start) as usize]) >= THRESHOLD;
        self.assignment.positions.iter().filter(is_reported).collect()
    }

    fn commit(
        &mut self,
        context: &mut Context<'_>,
        seats: &NewSeats,
        stored: &BTreeMap<AuditorId, Stored>,
        tagged: &PositionSet,
        tag_results: &BTreeMap<AuditorId, TagResults>,
    ) -> Progress {
        let Assignment { positions, excluded, generation, seed, .. } = &self.assignment;
        let passed = self.list_reported(context, tag_results, |post| &post.passed);
        let forced = self.list_reported(context, stored, |post| &post.unverified).subtract(&passed);
        let rejected = tagged.subtract(&passed).subtract(&forced);
        let (positions, missing) = seats.select_held(&positions.subtract(&rejected));
        let unverified = forced.subtract(&forced.subtract(&positions));
        let failed_tags = self.list_reported(context, tag_results, |post| &post.failed);
        let aborted = seats.select_complete(tagged).subtract(&passed).subtract(&failed_tags);
        self.evidence.obstructors = seats.list_obstructors(&aborted);
        self.evidence.obstructors.retain(|&id| !context.is_silent(id) && !context.is_congested());
        let progress = Progress {
            unverified_count: unverified.len() as u64,
            failed_tag_count: failed_tags.len() as u64,
            has_missing_seats: !missing.is_empty(),
            ..self.summarize(positions.len())
        };
        let (generation, seed, excluded) =
            (*generation, seed.expect(PLAN_HAS_SEED), excluded.clone());
        let commit =
            Commit { generation, seed, excluded, positions, missing, unverified, failed_tags };
        context
            .emit(MaintenanceEvent::Reshare(self.job, ReshareEvent::Committed(Box::new(commit))));
        progress
    }

    fn summarize(&self, moved_count: usize) -> Progress {
        let Assignment { positions, uncertain_count, stranded_count, may_miss_rows, .. } =
            &self.assignment;
        let exception_count = (positions.len() - moved_count) as u64 + uncertain_count;
        Progress {
            is_complete: exception_count == 0 && !may_miss_rows,
            moved_count: moved_count as u64,
            exception_count,
            stranded_count: *stranded_count,
            planned_count: positions.len() as u64,
            remainder: self.assignment.remainder.clone(),
            ..Progress::default()
        }
    }
}
