//! One resharing job on the ledger, from the claims to the commit.

use std::collections::BTreeMap;

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{
    CampaignId, Commit, Purpose, ReshareEvent, ResharePost, Start, Stored, TagResults,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet, count_firms_by_position};
use serde::{Deserialize, Serialize};

use super::campaign::{Campaign, Progress};
use super::compat::aborts::counts_aborts;
use super::evidence::Evidence;
use super::planning::{Assignment, KnownFaults, PLAN_HAS_SEED, Planner};
use super::seats::NewSeats;
use super::suspects::Suspects;
use super::task::ReshareTask;
use crate::clock::Stopwatch;
use crate::maintenance::Context;
use crate::maintenance::driver::{JobHeader, JobProtocol, Transition};
use crate::maintenance::faults::{CommitteeKind, Conflict, list_timeout_conflicts};
use crate::maintenance::round::{ClaimBounds, MAX_LYING_FIRM_COUNT, Round, add_drift_margin};

/// The time for a step's event to reach an auditor, and for its post to be ordered.
const POST_LATENCY_MS: u64 = 500;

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
    /// Precedes [`Self::Storing`], and replaces it if every post is `true`.
    CheckingSums(Round<bool>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) campaign: CampaignId,
    pub(super) task: ReshareTask,
    planner: Planner,
    pub(super) repairs_missing_seats: bool,
    /// The time that two thirds of the auditors took for the rounds so far.
    majority_ms: u64,
    /// The absences and failure reports of the steps so far.
    evidence: Evidence,
    step: Step,
    pub(super) assignment: Assignment,
    /// The posts [`ResharePost::OldSharesReceived`].
    #[serde(with = "curlew_messages::codec::since_v3")]
    share_receipts: BTreeMap<AuditorId, PositionSet>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    is_checkpoint_request: bool,
    /// Only under version 3, the posts [`ResharePost::NoFurtherHolder`].
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) rows_without_further_holder: BTreeMap<AuditorId, PositionSet>,
    /// Measures the current step.
    #[serde(with = "curlew_messages::codec::since_v3")]
    stopwatch: Stopwatch,
    /// Whether the campaign allows a sum check at the start of the job.
    #[serde(with = "curlew_messages::codec::since_v4")]
    may_check_sums: bool,
    #[serde(with = "curlew_messages::codec::since_v4")]
    has_failed_sums: bool,
}

pub(super) struct Environment<'a> {
    pub(super) suspects: &'a mut Suspects,
    /// The auditors that have reported corrupt rows that are not repaired yet.
    pub(super) corrupt: Vec<AuditorId>,
    /// Whether some rows may have only 6 acknowledgements.
    pub(super) has_unacknowledged_seats: bool,
    /// The rows that a checkpoint's request does not move.
    pub(super) disputed: &'a PositionSet,
}

impl JobProtocol for Attempt {
    type Post = ResharePost;
    type Outcome = Progress;
    type Environment<'a> = Environment<'a>;

    const USES_ROSTER: bool = true;

    fn apply_post(
        &mut self,
        context: &Context<'_>,
        _: JobId,
        auditor: AuditorId,
        post: ResharePost,
    ) {
        let now = context.now;
        match (&mut self.step, post) {
            (Step::Claiming(round), ResharePost::Claim(claim)) => {
                round.add_post(now, auditor, claim)
            }
            (Step::Freezing(round), ResharePost::Frozen) => round.add_post(now, auditor, ()),
            (Step::CheckingSums(round), ResharePost::SumsChecked(disk_counter)) => {
                round.add_post(now, auditor, disk_counter.is_some())
            }
            (Step::Storing(round), ResharePost::Stored(stored)) => {
                round.add_post(now, auditor, *stored)
            }
            (Step::Storing(round), ResharePost::StoredWithInconsistency(stored, mut holders))
                if context.network.protocol().attributes_job_faults =>
            {
                holders.single_candidates.truncate(THRESHOLD + 1);
                holders.pair_candidates.truncate(COMMITTEE_SIZE);
                self.evidence.inconsistent_holders.insert(auditor, holders);
                round.add_post(now, auditor, *stored)
            }
            (Step::CheckingTags { .. }, ResharePost::OldSharesReceived(positions))
                if context.network.protocol().attributes_job_faults =>
            {
                self.share_receipts.insert(auditor, positions);
            }
            (
                Step::Storing(_) | Step::CheckingTags { .. },
                ResharePost::NoFurtherHolder(positions),
            ) if counts_aborts(context) => {
                self.rows_without_further_holder.insert(auditor, positions);
            }
            (Step::CheckingTags { round, .. }, ResharePost::TagsChecked(results)) => {
                round.add_post(now, auditor, results);
            }
            _ => {}
        }
    }

    fn apply_beacon(&mut self, beacon: Digest) {
        if matches!(self.step, Step::Freezing(_)) {
            self.assignment.seed.get_or_insert(beacon);
        }
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        job: &JobHeader,
        Environment { suspects, corrupt, has_unacknowledged_seats, disputed }: &mut Environment<'_>,
    ) -> Option<Transition<Progress>> {
        if job.has_stale_roster(context) {
            return Some(Transition::End(Progress::default()));
        }
        // An auditor from which a liar withholds a message must still be in time.
        let (now, timeout_ms) = (context.now, self.task.get_receive_timeout());
        // An absence counts toward an eviction, so no proposer may cause one, even on a clock that is 10% slow.
        self.stopwatch.record_block(now, context.proposer);
        let may_time_out = !context.network.protocol().schedules_campaigns_fairly
            || self.stopwatch.compute_elapsed_ms(context.network)
                >= timeout_ms * 10 / 9 + POST_LATENCY_MS;
        let timeout_ms = match context.network.protocol().schedules_campaigns_fairly {
            true => add_drift_margin(timeout_ms),
            false => timeout_ms,
        };
        let start_height = job.started_at.height;
        let start_storing = |participants: Vec<AuditorId>| {
            let round = Round::open(now, job.id, participants.iter().copied())
                .extend_straggler_timeout(timeout_ms);
            (ReshareEvent::Challenged { participants }, Step::Storing(round))
        };
        let (event, step) = match &mut self.step {
            Step::Claiming(round) if round.is_closed(context) => {
                self.majority_ms += round.get_majority_ms(now);
                let stragglers = round.list_stragglers(context);
                suspects.record_absences(context, start_height, stragglers);
                let mut claims = std::mem::take(&mut round.posts);
                if self.is_checkpoint_request && !disputed.is_empty() {
                    claims.values_mut().for_each(|claim| *claim = claim.subtract(disputed));
                }
                // Liars can keep a row at 6 holders in any case, so they need not delay that repair.
                let bounds = ClaimBounds {
                    has_unacknowledged_seats: *has_unacknowledged_seats,
                    liar_count: MAX_LYING_FIRM_COUNT - usize::from(self.repairs_missing_seats),
                };
                let faults = KnownFaults { suspects, corrupt, bounds };
                let (assignment, plan) =
                    self.planner.create_plan(context, job.id, &mut self.task, claims, faults);
                self.assignment = assignment;
                let Some(plan) = plan else { return Some(Transition::End(self.summarize_job(0))) };
                let round = Round::open(now, job.id, self.assignment.participants.clone())
                    .extend_straggler_timeout(timeout_ms);
                (ReshareEvent::Planned(Box::new(plan)), Step::Freezing(round))
            }
            Step::Freezing(round) if round.is_closed_with(context, may_time_out) => {
                self.majority_ms += round.get_majority_ms(now);
                let absent = suspects.record_absences(context, start_height, round.list_absent());
                self.evidence.absent.extend(absent);
                let participants: Vec<_> = round.posts.keys().copied().collect();
                if self.may_check_sums
                    && self.assignment.suits_sum_check
                    && participants == self.assignment.participants
                {
                    let round = Round::open(now, job.id, participants.iter().copied())
                        .extend_straggler_timeout(timeout_ms);
                    (ReshareEvent::SumCheckStarted { participants }, Step::CheckingSums(round))
                } else {
                    start_storing(participants)
                }
            }
            // A failure names nobody. It also waits for all posts, so that the next step starts everywhere at once.
            Step::CheckingSums(round) if round.is_closed_with(context, may_time_out) => {
                let participants = self.assignment.participants.clone();
                if participants.iter().all(|id| round.posts.get(id) == Some(&true)) {
                    self.majority_ms += round.get_majority_ms(now);
                    let stored = participants.iter().map(|&id| (id, Stored::default())).collect();
                    let seats = NewSeats::new(context, job.id, &self.assignment, &stored);
                    let (tagged, results) = Default::default();
                    let progress =
                        self.commit_rows(context, job.id, &seats, &stored, &tagged, &results);
                    return Some(Transition::End(progress));
                }
                self.has_failed_sums = true;
                start_storing(participants)
            }
            Step::Storing(round) if round.is_closed_with(context, may_time_out) => {
                self.majority_ms += round.get_majority_ms(now);
                let absent = suspects.record_absences(context, start_height, round.list_absent());
                self.evidence.absent.extend(absent);
                let stored = std::mem::take(&mut round.posts);
                let reports: Vec<_> = stored.iter().map(|(&id, post)| (id, &post.blame)).collect();
                self.evidence.reports = suspects.record_blame(context, start_height, &reports);
                let tagged = self.list_reported(context, &stored, |post| &post.tagged);
                let seats = NewSeats::new(context, job.id, &self.assignment, &stored);
                let positions = seats.select_complete(&tagged);
                if positions.is_empty() {
                    let progress = self.commit_rows(
                        context,
                        job.id,
                        &seats,
                        &stored,
                        &tagged,
                        &BTreeMap::new(),
                    );
                    return Some(Transition::End(progress));
                }
                let participants: Vec<_> = stored.keys().copied().collect();
                let round = Round::open(now, job.id, participants.iter().copied())
                    .extend_straggler_timeout(2 * timeout_ms);
                let event = ReshareEvent::TagCheckStarted { positions, participants };
                (event, Step::CheckingTags { stored, tagged, round })
            }
            Step::CheckingTags { stored, tagged, round }
                if round.is_closed_with(context, may_time_out) =>
            {
                let (stored, tagged) = (std::mem::take(stored), std::mem::take(tagged));
                let results = std::mem::take(&mut round.posts);
                let seats = NewSeats::new(context, job.id, &self.assignment, &stored);
                let progress =
                    self.commit_rows(context, job.id, &seats, &stored, &tagged, &results);
                return Some(Transition::End(progress));
            }
            _ => return None,
        };
        (self.step, self.stopwatch) = (step, Stopwatch::new(now));
        Some(Transition::Step(MaintenanceEvent::Reshare(job.id, event)))
    }
}

impl Attempt {
    /// Returns the attempt at `task` as `job`, with the event that starts it.
    pub(super) fn start(
        context: &mut Context<'_>,
        job: JobId,
        campaign: &Campaign,
        task: ReshareTask,
        start: Start,
        suspects: &Suspects,
    ) -> (Self, MaintenanceEvent) {
        if task.details.unconfirmed_attempt_count > 0 {
            context.start_census(job, &task, &start.selector.losses);
        } else if task.retry.attempt_count > 0 && task.details.exception_count == 0 {
            context.add_census(job, &task, &start.selector.losses);
        }
        let planner = Planner::new(context, campaign, &start, task.details.strategy, suspects);
        let may_check_sums = context.network.protocol().checks_reshared_sums
            && task.retry.attempt_count == 0
            && context.now.time_ms >= campaign.sum_check_due_ms;
        let attempt = Self {
            step: Step::Claiming(Round::open(context.now, job, planner.expected.iter().copied())),
            campaign: campaign.status.id,
            task,
            planner,
            repairs_missing_seats: campaign.status.purpose == Purpose::MissingSeats,
            majority_ms: 0,
            evidence: Evidence::default(),
            assignment: Assignment::default(),
            share_receipts: BTreeMap::new(),
            is_checkpoint_request: campaign.has_deadline(),
            rows_without_further_holder: BTreeMap::new(),
            stopwatch: Stopwatch::new(context.now),
            may_check_sums,
            has_failed_sums: false,
        };
        (attempt, MaintenanceEvent::Reshare(job, ReshareEvent::Started(Box::new(start))))
    }

    /// Adds the durations and the failure reports of the ended `job` to `progress` and `suspects`.
    pub(super) fn record_evidence(
        &self,
        context: &Context<'_>,
        job: &JobHeader,
        progress: &mut Progress,
        suspects: &mut Suspects,
    ) {
        progress.duration_ms = context.now.time_ms - job.started_at.time_ms;
        progress.majority_ms = self.majority_ms;
        if progress.moved_count < progress.planned_count {
            progress.named_firms = self.evidence.count_reporters(context.network);
            progress.inconsistent_firms = self.evidence.list_inconsistent_firms(context.network);
            progress.inconsistent_pairs = self.evidence.list_inconsistent_pairs(context.network);
            // The reports then name the victims of a liar too, and the fault table tells them apart.
            if context.network.protocol().attributes_job_faults
                && progress.named_firms.len() >= THRESHOLD
            {
                let excluded = self.assignment.excluded.iter();
                let firms = Vec::from_iter(excluded.filter_map(|&id| context.network.get_firm(id)));
                if firms.iter().any(|firm| progress.named_firms.contains_key(firm)) {
                    progress.named_firms.retain(|firm, _| firms.contains(firm));
                }
            }
        }
        // Scattered delays must not add up to an eviction, so only a failed retry counts.
        if self.task.retry.attempt_count > 0 && 2 * progress.moved_count < progress.planned_count {
            suspects.record_complaints(context, job.started_at.height, &self.evidence);
        }
    }

    /// Records the new holders that failed, since the next job would give the rows the same committees.
    fn record_conflicts(
        &self,
        context: &mut Context<'_>,
        aborted_committees: &[[AuditorId; COMMITTEE_SIZE]],
        tag_results: &BTreeMap<AuditorId, TagResults>,
    ) {
        let (network, now_ms) = (context.network, context.now.time_ms);
        if context.network.protocol().attributes_job_faults {
            let conflicts = self.evidence.list_conflicts(network);
            context.fault_table.record_failure(now_ms, CommitteeKind::Row, conflicts);
        }
        // A Byzantine dealer can make an honest holder lack a row, so only a job without aborts counts it.
        if aborted_committees.is_empty() {
            let holders = self.evidence.incomplete_holders.iter();
            let conflicts = holders.map(|&holder| Conflict::from_members(network, [holder]));
            return context.fault_table.record_weak_evidence(now_ms, CommitteeKind::Row, conflicts);
        }
        let reports = tag_results.iter().map(|(&id, post)| (id, post.unresponsive.as_slice()));
        let absent =
            aborted_committees.iter().flatten().copied().filter(|id| !tag_results.contains_key(id));
        let timeouts = list_timeout_conflicts(network, reports, absent);
        let committees =
            aborted_committees.iter().map(|&members| Conflict::from_members(network, members));
        context.fault_table.record_aborts(now_ms, committees, timeouts);
    }

    /// Returns the positions of the plan that the auditors of at least 4 firms list. The 6 holders
    /// of a row include 4 honest ones, and 3 firms cannot keep an old generation from its erasure.
    pub(super) fn list_reported<T>(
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
        let range = &self.task.range;
        let counts = count_firms_by_position(context.network, range.clone(), sets);
        let is_reported =
            |position: &u64| usize::from(counts[(position - range.start) as usize]) >= THRESHOLD;
        self.assignment.positions.iter().filter(is_reported).collect()
    }

    fn commit_rows(
        &mut self,
        context: &mut Context<'_>,
        job: JobId,
        seats: &NewSeats,
        stored: &BTreeMap<AuditorId, Stored>,
        tagged: &PositionSet,
        tag_results: &BTreeMap<AuditorId, TagResults>,
    ) -> Progress {
        let passed = self.list_reported(context, tag_results, |post| &post.passed);
        // Waiting would not resolve a conflict, and would let a member stall every checkpoint.
        let conflicting = self.list_reported(context, tag_results, |post| &post.conflicting);
        let unchecked = self.list_reported(context, stored, |post| &post.unverified);
        let failed_tags = self.list_reported(context, tag_results, |post| &post.failed);
        let markable = match context.network.protocol().attributes_job_faults {
            true => conflicting.subtract(&failed_tags),
            false => conflicting.clone(),
        };
        let inconclusive = tagged.subtract(&passed).subtract(&failed_tags).subtract(&conflicting);
        // The mark is permanent, and one new holder or a broken link suffices to abort a check.
        let unforced = match context.network.protocol().moves_rows_after_aborts {
            true => {
                let uncheckable = self.record_abort(context, job, &inconclusive);
                self.assignment.positions.subtract(&unchecked).subtract(&uncheckable)
            }
            false => self.assignment.positions.subtract(&unchecked.subtract(&inconclusive)),
        };
        let Assignment { positions, excluded, generation, seed, .. } = &self.assignment;
        let forced = positions.subtract(&unforced.subtract(&markable)).subtract(&passed);
        let rejected = tagged.subtract(&passed).subtract(&forced);
        let (positions, missing) = seats.select_held(&positions.subtract(&rejected));
        let unverified = forced.subtract(&forced.subtract(&positions));
        let checked = seats.select_complete(tagged);
        let aborted = checked.subtract(&passed).subtract(&failed_tags);
        if context.network.protocol().attributes_job_faults && !checked.is_empty() {
            context.fault_table.tag_checks.record_job(
                context.network,
                context.now.time_ms,
                excluded,
                !aborted.is_empty(),
            );
        }
        let has_failed =
            positions.len() < self.assignment.positions.len() || self.repairs_missing_seats;
        if has_failed && !context.is_congested() {
            self.evidence.incomplete_holders = seats.list_most_absent();
            self.evidence.incomplete_holders.retain(|&id| !context.is_unresponsive(id));
            self.record_conflicts(context, &seats.list_committees(&aborted), tag_results);
        }
        let progress = Progress {
            unverified_count: unverified.len() as u64,
            failed_tag_count: failed_tags.len() as u64,
            has_missing_seats: !missing.is_empty(),
            moved: positions.clone(),
            conflicting: conflicting.subtract(&markable).subtract(&positions),
            ..self.summarize_job(positions.len())
        };
        let (generation, seed, excluded) =
            (*generation, seed.expect(PLAN_HAS_SEED), excluded.clone());
        let corroborated = seats.select_unanimous(&passed, &self.share_receipts);
        if !corroborated.is_empty() {
            context.emit(MaintenanceEvent::Reshare(job, ReshareEvent::Corroborated(corroborated)));
        }
        let commit =
            Commit { generation, seed, excluded, positions, missing, unverified, failed_tags };
        context.emit(MaintenanceEvent::Reshare(job, ReshareEvent::Committed(Box::new(commit))));
        progress
    }

    fn summarize_job(&self, moved_count: usize) -> Progress {
        let Assignment { positions, uncertain_count, stranded_count, may_miss_rows, .. } =
            &self.assignment;
        let exception_count = (positions.len() - moved_count) as u64 + uncertain_count;
        Progress {
            is_complete: exception_count == 0 && !may_miss_rows,
            moved_count: moved_count as u64,
            exception_count,
            stranded_count: *stranded_count,
            needs_census: self.assignment.needs_census,
            planned_count: positions.len() as u64,
            has_failed_sums: self.has_failed_sums,
            is_full: 3 * moved_count >= self.planner.max_row_count,
            remainder: self.assignment.remainder.clone(),
            ..Progress::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::maintenance::Losses;

    use super::super::{Access, CheckpointProgress, Scope};
    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::run_under_each_version;

    /// Returns the rows that move as unverified if all auditors post `stored` and `tag_results` for position 1.
    fn count_unverified(stored: Stored, tag_results: TagResults) -> [u64; 3] {
        run_under_each_version(|Services { resharing, .. }, context| {
            let (id, job) = (resharing.refresh(context), JobId(1));
            let (campaign, task) =
                (&resharing.campaigns[&id], ReshareTask::new(1..2, Default::default()));
            let start = campaign.create_start(&task, &resharing.losses, 1);
            let (mut attempt, _) =
                Attempt::start(context, job, campaign, task, start, &resharing.suspects);
            attempt.assignment.positions = stored.tagged.clone();
            attempt.assignment.seed = Some(Digest([0; 32]));
            let posts = context.network.auditors().map(|id| (id, stored.clone())).collect();
            let results = context.network.auditors().map(|id| (id, tag_results.clone())).collect();
            let seats = NewSeats::new(context, job, &attempt.assignment, &posts);
            attempt
                .commit_rows(context, job, &seats, &posts, &stored.tagged, &results)
                .unverified_count
        })
    }

    #[test]
    fn retry_of_missing_seats_yields_only_to_a_checkpoint_from_version_3_on() {
        let job_counts = run_under_each_version(|Services { resharing, .. }, context| {
            let id = resharing.start_campaign(
                context,
                Purpose::MissingSeats,
                Scope::default(),
                Losses::default(),
            );
            let campaign = resharing.campaigns.get_mut(&id).unwrap();
            let mut task = ReshareTask::new(1..2, Default::default());
            (task.retry.attempt_count, campaign.running_job_count) = (1, 1);
            let ranges = vec![task.range.clone()];
            let job = context.start_job(Access::Write, ranges.clone()).unwrap();
            let start = campaign.create_start(&task, &resharing.losses, 1);
            let attempt = Attempt::start(context, job, campaign, task, start, &resharing.suspects);
            resharing.attempts.add_job(context, job, attempt);
            assert_eq!(context.start_job(Access::Read, ranges), None);
            resharing.start_priority_jobs(context, CheckpointProgress::Idle);
            resharing.attempts.job_count()
        });
        assert_eq!(job_counts, [0, 1, 1]);
    }

    #[test]
    fn conflicting_row_with_a_failed_tag_moves_only_under_version_2() {
        let row = PositionSet::from_ascending(&[1]);
        let stored = Stored { tagged: row.clone(), ..Stored::default() };
        let results = TagResults { conflicting: row.clone(), failed: row, ..TagResults::default() };
        assert_eq!(count_unverified(stored, results), [1, 0, 0]);
    }

    #[test]
    fn row_whose_tag_check_has_no_result_stays_from_version_4_on() {
        let row = PositionSet::from_ascending(&[1]);
        let stored = Stored { tagged: row.clone(), unverified: row, ..Stored::default() };
        assert_eq!(count_unverified(stored, TagResults::default()), [1, 1, 0]);
    }
}
