//! All requests for one rule under one policy version, divided into range tasks.

mod expiry;
mod scheduling;
pub(super) mod stranded;
#[path = "../../compat/v1/reaudit_request.rs"]
pub(super) mod version_1;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    JobOptions, ReauditEvent, ReauditPost, ReauditStatus, RuleVersion, Start, list_gaps,
    merge_ranges,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet};
use serde::{Deserialize, Serialize};

use super::PolicyHistory;
use super::attempt::{Attempt, Progress, ReauditTask};
use super::baselines::Baselines;
use crate::maintenance::Context;
use crate::maintenance::driver::{Backoff, JobDriver, Pace, SizeController};
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::{Resharing, Scope};
use crate::maintenance::round::Round;

/// The most positions in one job. A vote on all of them fits in a ledger entry.
const MAX_JOB_LENGTH: u64 = 1 << 17;
/// A job over this many positions is full, even if its rows need no evaluation.
const MIN_FULL_JOB_LENGTH: u64 = 1 << 14;
/// The multiplications of one auditor in a job. `max_size` screens 16,384 payments of 2 keys against
/// 100 keys, in about 100 MB.
const BUDGET: SizeController = SizeController {
    min_size: 40 << 9,
    initial_size: 40 << 12,
    max_size: 40 << 14,
    fast_percent: 200,
    slow_percent: 50,
    overloaded_percent: 25,
};
const BACKOFF: Backoff =
    Backoff { min_failure_count: 4, doubling_period: 4, delay_ms: 250..=60_000 };
/// The budget doubles after a faster evaluation and halves after a slower one.
const TARGET_DURATION_MS: Range<u64> = 6000..12_000;
/// No new range is started while this many tasks wait for a retry.
const MAX_RETRY_COUNT: usize = 64;
/// No job starts while this many sets of skipped positions, of up to 16 KB, wait for the history.
const MAX_SKIPPED_SET_COUNT: usize = 256;
/// The most disjoint ranges that requests can leave.
const MAX_REQUESTED_RANGE_COUNT: usize = 256;
/// After this many failed jobs, a task no longer depends on the blocks of its baseline.
const MAX_BASELINE_FAILURE_COUNT: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Reaudit {
    /// Its `pending` and `retry_count` are filled in by [`Self::get_status`].
    status: ReauditStatus,
    pub(super) start_time_ms: u64,
    /// By first position.
    waiting: BTreeMap<u64, ReauditTask>,
    running: JobDriver<Attempt>,
    /// Whether the waiting tasks get no job until the next request.
    is_cancelled: bool,
    last_job: Option<JobId>,
    /// Whether the latest job that ended gave no verdict and left positions pending.
    is_stalled: bool,
    /// Whether the re-audit is from a version 1 snapshot and has had no verdict or request since. The two
    /// fields above then stay constant, so that a replay starts the jobs that release 0.1.0 did.
    has_fixed_rank: bool,
    itemized_until_ms: u64,
    multiplication_budget: u64,
    /// Positions that get no verdict. They are pending until `stranded_count` includes their payments.
    #[serde(with = "curlew_messages::codec::since_v3")]
    skipped: VecDeque<ReauditTask>,
    /// The time of the first preemption since a job last ran to its end.
    #[serde(with = "curlew_messages::codec::since_v3")]
    first_preemption_ms: Option<u64>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) stranded: stranded::StrandedPayments,
    /// Whether a job was long or has exceeded its budget. Only then do jobs wait for the pacer.
    #[serde(with = "curlew_messages::codec::since_v5")]
    has_full_jobs: bool,
}

impl Reaudit {
    pub(super) fn new(context: &Context<'_>, rule_version: RuleVersion) -> Self {
        let status = ReauditStatus {
            rule_version,
            requested: Vec::new(),
            pending: Vec::new(),
            start_height: context.now.height,
            verdict_count: 0,
            failure_count: 0,
            retry_count: 0,
            stranded_count: 0,
        };
        Self {
            status,
            start_time_ms: context.now.time_ms,
            waiting: BTreeMap::new(),
            running: JobDriver::default(),
            is_cancelled: false,
            last_job: None,
            is_stalled: false,
            has_fixed_rank: false,
            itemized_until_ms: 0,
            multiplication_budget: BUDGET.initial_size,
            skipped: VecDeque::new(),
            first_preemption_ms: None,
            stranded: stranded::StrandedPayments::new(context),
            has_full_jobs: false,
        }
    }

    pub(super) fn rule_version(&self) -> RuleVersion {
        self.status.rule_version
    }

    pub(super) fn running_job_count(&self) -> usize {
        self.running.job_count()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.is_cancelled
            || self.waiting.is_empty() && self.skipped.is_empty() && self.running.job_count() == 0
    }

    pub(super) fn get_status(&self) -> ReauditStatus {
        let tasks =
            || self.waiting.values().chain(self.running.iter().map(|attempt| &attempt.task));
        if self.is_cancelled {
            let retry_count = tasks().map(count_positions).sum();
            return ReauditStatus { retry_count, ..self.status.clone() };
        }
        ReauditStatus {
            pending: merge_ranges(
                tasks().chain(&self.skipped).map(|task| task.range.clone()).collect(),
            ),
            retry_count: tasks().flat_map(|task| &task.details).map(|set| set.len() as u64).sum(),
            ..self.status.clone()
        }
    }

    /// Takes on the positions of `range` that are neither decided nor pending, and all cancelled ones.
    pub(super) fn add_range(
        &mut self,
        context: &mut Context<'_>,
        range: Range<u64>,
    ) -> Result<(), String> {
        let Self { status: ReauditStatus { requested, rule_version, .. }, waiting, .. } = self;
        let gaps = list_gaps(requested, range.clone());
        if gaps.is_empty() && !self.is_cancelled {
            let (first, last) = (range.start, range.end - 1);
            return Err(format!(
                "positions {first} to {last} are already decided or pending for {rule_version}"
            ));
        }
        let merged = merge_ranges(requested.iter().cloned().chain([range]).collect());
        if merged.len() > MAX_REQUESTED_RANGE_COUNT {
            return Err(format!(
                "{rule_version} already has {MAX_REQUESTED_RANGE_COUNT} separate ranges"
            ));
        }
        (*requested, self.is_cancelled, self.has_fixed_rank) = (merged, false, false);
        waiting.extend(gaps.into_iter().map(|range| (range.start, ReauditTask::new(range, None))));
        self.emit_status(context);
        Ok(())
    }

    fn emit_status(&self, context: &mut Context<'_>) {
        context.emit(MaintenanceEvent::ReauditAdvanced(Box::new(self.get_status())));
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: ReauditPost,
    ) {
        self.running.apply_post(context, job, auditor, post);
    }

    pub(super) fn has_job(&self, job: JobId) -> bool {
        self.running.has_job(job)
    }

    pub(super) fn advance_jobs(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        baselines: &mut Baselines,
    ) {
        let (job_count, mut remainders) = (self.running.job_count(), Vec::new());
        self.running = std::mem::take(&mut self.running).advance_jobs(
            context,
            &mut remainders,
            |context, _, attempt, progress| {
                if progress.verdict_count > 0 {
                    let version = self.rule_version().policy.version;
                    baselines.add_block(&attempt.task.range, version, context.now.height);
                }
                self.record_progress(context, resharing, attempt, progress);
            },
        );
        self.has_full_jobs |= context.network.protocol().paces_reaudits && !remainders.is_empty();
        remainders.into_iter().for_each(|task| self.add_task(task));
        if self.running.job_count() < job_count {
            self.emit_status(context);
        }
        for task in self.waiting.values_mut() {
            task.retry.poll_repair(context.now.time_ms, resharing);
        }
    }

    /// Starts a job on the first task that is ready, and returns whether there was one.
    pub(super) fn start_job(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        policies: &PolicyHistory,
        baselines: &Baselines,
    ) -> bool {
        let Some(max_budget) =
            resharing.pacer.get_max_multiplication_count(context, self.has_full_jobs)
        else {
            return false;
        };
        let retry_count = self.waiting.values().filter(|task| task.details.is_some()).count();
        let is_ready = |task: &&ReauditTask| {
            task.retry.is_due(context.now.time_ms)
                && self.skipped.len() < MAX_SKIPPED_SET_COUNT
                && (task.details.is_some() || retry_count < MAX_RETRY_COUNT)
        };
        for start in
            Vec::from_iter(self.waiting.values().filter(is_ready).map(|task| task.range.start))
        {
            let task = &self.waiting[&start];
            let (original_policy, policy_end) = policies.find_policy(start);
            let (batch_boundary, unsettled) = task.find_batch_boundary(&context.unsettled);
            let end =
                task.range.end.min(policy_end).min(batch_boundary).min(start + MAX_JOB_LENGTH);
            if let Some(batch) = unsettled {
                if batch.is_stuck(context.now) {
                    self.split_task(start, end);
                }
                continue;
            }
            let (options, end) = self.select_options(context, baselines, task, end);
            let range = start..end;
            let Some(job) = context.start_job(Access::Read, vec![range.clone()]) else { continue };
            self.split_task(start, end);
            let task = self.waiting.remove(&start).expect("the task is listed as ready");
            self.multiplication_budget =
                self.multiplication_budget.min(max_budget.max(BUDGET.min_size));
            self.has_full_jobs |= context.network.protocol().paces_reaudits
                && count_positions(&task) >= MIN_FULL_JOB_LENGTH;
            if self.has_full_jobs {
                resharing.pacer.record_reaudit_job(context, self.multiplication_budget);
            }
            let start = Start {
                rule_version: self.rule_version(),
                original_policy,
                range,
                positions: task.details.clone(),
                losses: resharing.losses.clone(),
                multiplication_budget: self.multiplication_budget,
            };
            if task.details.is_some() && !options.is_summarized {
                context.add_census(job, &task, &start.losses);
            }
            let lost =
                start.losses.iter().map(|(auditor, _)| auditor).chain(resharing.list_corrupt());
            let round = Round::open_for_all(context, job, &start.losses);
            let non_receivers = (!self.has_fixed_rank && !resharing.has_missing_seats())
                .then(|| resharing.latest_non_receivers.clone());
            let attempt = Attempt::new(
                start.rule_version,
                task,
                options.is_summarized,
                lost.collect(),
                non_receivers,
                round,
            );
            let event = match options == JobOptions::default() {
                true => ReauditEvent::Started(Box::new(start)),
                false => ReauditEvent::StartedWith(Box::new(start), options),
            };
            self.running.add_job(context, job, (attempt, MaintenanceEvent::Reaudit(job, event)));
            if !self.has_fixed_rank {
                self.last_job = Some(job);
            }
            return true;
        }
        false
    }

    /// Returns the options of a job on `task` up to `end`, and the end of the positions that they suit.
    fn select_options(
        &self,
        context: &Context<'_>,
        baselines: &Baselines,
        task: &ReauditTask,
        end: u64,
    ) -> (JobOptions, u64) {
        if self.has_fixed_rank || task.retry.failure_count >= MAX_BASELINE_FAILURE_COUNT {
            return (JobOptions::default(), end);
        }
        let is_summarized = task.details.is_none() && context.now.time_ms >= self.itemized_until_ms;
        let version = self.rule_version().policy.version;
        let (baseline, end) = baselines.find_baseline(&(task.range.start..end), version);
        (JobOptions { baseline, is_summarized }, end)
    }

    /// Splits the waiting task that begins at `start` at `position`.
    fn split_task(&mut self, start: u64, position: u64) {
        let remainder = self.waiting.get_mut(&start).and_then(|task| task.split_off(position));
        self.waiting.extend(remainder.map(|task| (position, task)));
    }

    /// Adds `task`, joined with the following one if neither is a retry.
    fn add_task(&mut self, mut task: ReauditTask) {
        let next = self.waiting.get(&task.range.end);
        if let Some(next) = next.filter(|next| task.details.is_none() && next.details.is_none()) {
            let start = std::mem::replace(&mut task.range.end, next.range.end);
            self.waiting.remove(&start);
        }
        self.waiting.insert(task.range.start, task);
    }

    fn record_progress(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        Attempt { mut task, is_summarized, .. }: Attempt,
        progress: Progress,
    ) {
        let (now_ms, has_verdicts) = (context.now.time_ms, progress.verdict_count > 0);
        self.first_preemption_ms = None;
        self.status.verdict_count += progress.verdict_count;
        self.status.failure_count += progress.failure_count;
        if !context.network.protocol().tracks_reaudit_gaps {
            self.status.stranded_count += progress.stranded_count;
        } else if progress.undecided.is_some() {
            let positions = task.details.clone().unwrap_or_else(|| task.range.clone().collect());
            let skipped = positions.subtract(&progress.held);
            self.skipped.extend(find_span(&skipped).map(|it| ReauditTask::new(it, Some(skipped))));
        }
        let may_shrink = self.multiplication_budget > BUDGET.min_size;
        self.multiplication_budget = adapt_budget(self.multiplication_budget, &progress);

        self.has_fixed_rank &= !has_verdicts;
        self.is_stalled = self.has_fixed_rank
            || !has_verdicts && progress.undecided.as_ref().is_none_or(|it| !it.is_empty());
        task.retry.record_attempt(now_ms, has_verdicts, &BACKOFF);
        let is_complete = progress.undecided.as_ref().is_some_and(|it| it.is_empty());
        let is_slow = progress.duration_ms.is_none_or(|it| it >= TARGET_DURATION_MS.start);
        if is_summarized && !is_complete && (is_slow || !has_verdicts) {
            self.itemized_until_ms = now_ms + context.network.protocol().reaudit_itemized_period_ms;
        }
        if let Some(undecided) = progress.undecided {
            let Some(range) = find_span(&undecided) else {
                return;
            };
            (task.range, task.details) = (range, Some(undecided));
            if is_summarized {
                return self.add_task(ReauditTask::new(task.range, task.details));
            }
            // One Byzantine holder can abort every evaluation of a row, so the rows move to new
            // committees. That would add to an overload, which a smaller or later job resolves.
            if !(context.is_congested() || progress.is_overloaded && may_shrink) {
                context.fault_table.record_aborts(
                    now_ms,
                    progress.aborted_committees,
                    progress.conflicts,
                );
                let scope = Scope {
                    ranges: vec![task.range.clone()],
                    max_holder_count: COMMITTEE_SIZE as u8,
                    positions: task.details.clone(),
                    ..Scope::default()
                };
                task.retry.request_repair(
                    context,
                    resharing,
                    scope,
                    context.network.protocol().reaudit_repair_timeout_ms,
                );
            }
        }
        self.add_task(task);
    }
}

/// Returns the shortest range that contains `positions`, unless there is none.
fn find_span(positions: &PositionSet) -> Option<Range<u64>> {
    Some(positions.iter().next()?..positions.iter().last()? + 1)
}

fn count_positions(task: &ReauditTask) -> u64 {
    task.details.as_ref().map_or(task.len(), |set| set.len() as u64)
}

/// Returns the budget that follows a job with `budget` and `progress`.
fn adapt_budget(budget: u64, progress: &Progress) -> u64 {
    let pace = match progress.duration_ms {
        _ if progress.is_overloaded => Pace::Overloaded,
        // The duration of a small job is that of its rounds, so only timeouts keep it small.
        Some(duration_ms)
            if duration_ms < TARGET_DURATION_MS.start || budget < BUDGET.initial_size =>
        {
            Pace::Fast
        }
        Some(duration_ms) if duration_ms >= TARGET_DURATION_MS.end => Pace::Slow,
        _ => Pace::Normal,
    };
    BUDGET.adapt_size(budget, pace)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_rounds_alone_do_not_shrink_jobs_to_the_minimum() {
        for (duration_ms, expected) in [
            (Some(20_000), BUDGET.initial_size),
            (Some(1000), BUDGET.max_size),
            (None, BUDGET.min_size),
        ] {
            let progress = Progress {
                duration_ms,
                is_overloaded: duration_ms.is_none(),
                ..Progress::default()
            };
            for first in [BUDGET.min_size, BUDGET.max_size] {
                assert_eq!(
                    (0..10).fold(first, |budget, _| adapt_budget(budget, &progress)),
                    expected
                );
            }
        }
    }
}
