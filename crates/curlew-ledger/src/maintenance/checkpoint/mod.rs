//! Checkpoints on the ledger. Each adds a settled range of flows to the secret-shared totals of the
//! open dates, and has a freshly drawn committee evaluate the daily rules on them.
//! `docs/reference/daily-rules.md` specifies the protocol.

mod attempt;
mod corruption;
mod exclusion;
mod fixed_totals;
mod inputs;
mod partial;
mod recovery;
#[path = "../../compat/v1/checkpoint/mod.rs"]
pub(crate) mod version_1;
mod windows;

use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, Digest};
use curlew_messages::block::PolicyId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{
    CheckpointPost, CheckpointStatus, Completion, MissingHolders, Plan, Selection, Start,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, TOTALS_START};
use serde::{Deserialize, Serialize};

use self::attempt::{Attempt, Outcome, ROW_COUNT_PER_MS};
use self::corruption::CorruptionRepairs;
use self::exclusion::record_faulty_auditors;
use self::fixed_totals::HeldTotals;
use self::inputs::SkippedPositions;
use self::windows::{Boundary, Windows};
use super::Context;
use super::day::Days;
use super::driver::{Backoff, JobDriver, RetryState};
use super::faults::Role;
use super::jobs::Access;
use super::reshare::{CheckpointProgress, Resharing};

/// The attempts that keep their rows locked. After each later one, a waiting repair gets its turn.
const EXCLUSIVE_ATTEMPT_COUNT: u32 = 4;
/// The attempts that follow each other at once. They suffice to exclude each of 12 firms in turn.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 16;
const BACKOFF: Backoff = Backoff {
    min_failure_count: IMMEDIATE_ATTEMPT_COUNT,
    doubling_period: 1,
    delay_ms: 10_000..=10_000,
};
/// The rows that the slowest auditor is assumed to scan in 1 ms, about a third of the measured rate.
const MIN_SCANNED_ROW_COUNT_PER_MS: u64 = 200;
/// One liar has lost its seat after this many attempts with a late member. Each further one points
/// to slow links, and quadruples the delay budget.
const MAX_LIAR_ATTEMPT_COUNT: u32 = 2;
/// An attempt with fewer rows is not paced.
const MIN_PACED_ROW_COUNT: u64 = 1 << 16;
/// Two such scans, a timeout and a second attempt still show a breach within 60 s.
const MAX_SCAN_DURATION_MS: u64 = 5000;
/// How long an attempt waits for the window that it has sealed to settle.
const SETTLEMENT_TIMEOUT_MS: u64 = 2000;

/// The totals of a stored checkpoint.
#[derive(Clone, Serialize, Deserialize)]
struct Base {
    totals: Range<u64>,
    end: Boundary,
}

/// A checkpoint from its plan until it is stored.
#[derive(Serialize, Deserialize)]
struct Task {
    plan: Plan,
    retry: RetryState,
    /// The attempts that lacked the holders of some row.
    recovery_count: u32,
    /// The attempts that failed with an unresponsive or late committee member.
    late_attempt_count: u32,
    uses_fallback: bool,
    #[serde(with = "curlew_messages::codec::since_v3")]
    corruption_repairs: CorruptionRepairs,
    /// The attempts at partial checkpoints while this one is blocked.
    #[serde(with = "curlew_messages::codec::since_v5")]
    partial_retry: RetryState,
    /// The digest of what the verdicts of the latest of those attempts depend on, unless it has failed.
    #[serde(with = "curlew_messages::codec::since_v5")]
    partial_inputs: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    windows: Windows,
    checkpoint_count: u64,
    latest: Base,
    /// The totals that `latest` was computed from. With the flows since, they replace `latest` if
    /// its committee is lost.
    fallback: Base,
    policy_version: u64,
    /// When the latest window was sealed.
    sealed_ms: u64,
    stored_ms: Option<u64>,
    task: Option<Task>,
    /// At most one attempt at `task`.
    attempts: JobDriver<Attempt>,
    /// The first failure in the fault table that excludes a dealer.
    first_failure_index: u64,
    held_totals: HeldTotals,
    /// From the end of `fallback` on.
    skipped: SkippedPositions,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) totals_write_off_count: u64,
    /// The failure that names the dealers whose exclusion let an earlier checkpoint complete without a
    /// repair. It replaces `first_failure_index` until an attempt fails, and has no effect once it has expired.
    #[serde(with = "curlew_messages::codec::since_v4")]
    kept_failure_index: Option<u64>,
    /// The end of the latest partial checkpoint.
    #[serde(with = "curlew_messages::codec::since_v5")]
    partial_end: u64,
}

impl Default for Checkpoints {
    fn default() -> Self {
        let windows = Windows::default();
        let base = Base { totals: TOTALS_START..TOTALS_START, end: windows.start };
        Self {
            windows,
            checkpoint_count: 0,
            latest: base.clone(),
            fallback: base,
            policy_version: 0,
            sealed_ms: 0,
            stored_ms: None,
            task: None,
            attempts: JobDriver::default(),
            first_failure_index: 0,
            held_totals: HeldTotals::default(),
            skipped: SkippedPositions::default(),
            totals_write_off_count: 0,
            kept_failure_index: None,
            partial_end: 0,
        }
    }
}

impl Checkpoints {
    /// Returns the start of the range of the checkpoint that folds the unsettled batch at
    /// `first_position`.
    pub(super) fn find_window_start(&self, first_position: u64) -> u64 {
        self.windows.find_start(first_position)
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: CheckpointPost,
    ) {
        self.attempts.apply_post(context, job, auditor, post);
    }

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        self.attempts.apply_beacon(beacon);
    }

    /// Advances the running checkpoint, and plans and starts the next one when it is due.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        resharing: &mut Resharing,
    ) {
        self.attempts = std::mem::take(&mut self.attempts).advance_jobs(
            context,
            &mut (),
            |context, job, attempt, outcome| match attempt.is_partial {
                true => {
                    self.record_partial_outcome(context, days, resharing, job.id, attempt, outcome)
                }
                false => self.record_outcome(context, days, resharing, job.id, attempt, outcome),
            },
        );
        self.seal_window(context, days);
        if self.task.is_none() {
            self.plan_checkpoint(context, days);
        }
        self.start_attempt(context, days, resharing);
    }

    pub(super) fn get_status(&self, days: &Days) -> CheckpointStatus {
        CheckpointStatus {
            checkpoint_count: self.checkpoint_count,
            end_position: self.latest.end.position,
            stored_time_ms: self.stored_ms,
            attempt_count: self.count_attempts(),
            repair: self.task.as_ref().and_then(|task| Some(task.retry.repair?.0)),
            open_dates: days.list_dates().into_iter().collect(),
            closing_dates: days.list_closing_dates().collect(),
            totals_write_off_count: self.totals_write_off_count,
        }
    }

    /// A checkpoint is overdue once one of its repairs has timed out, or its immediate attempts have failed.
    pub(super) fn get_progress(&self) -> CheckpointProgress {
        let Some(Task { retry, .. }) = &self.task else { return CheckpointProgress::Idle };
        match retry.repair_timeout_count > 0 || retry.attempt_count >= IMMEDIATE_ATTEMPT_COUNT {
            true => CheckpointProgress::Overdue,
            false => CheckpointProgress::Timely,
        }
    }

    fn seal_window(&mut self, context: &Context<'_>, days: &Days) {
        // One more checkpoint follows the last transaction, so that its flow can be erased.
        let has_work = |policy: PolicyId| {
            context.next_position > self.fallback.end.position
                || policy.version != self.policy_version && days.has_payments()
        };
        // The checkpoint of a date with an earlier policy has left out the verdicts of the open dates.
        let is_outdated = |policy: PolicyId| {
            context.network.protocol().has_policy_per_date
                && (1..policy.version).contains(&self.policy_version)
                && days.has_payments()
        };
        let age_ms = context.now.time_ms - self.sealed_ms;
        let is_due = self.task.is_none()
            && context.policy.is_some_and(|policy| {
                days.is_awaiting_checkpoint()
                    || is_outdated(policy)
                    || days.has_unreported_date(policy)
                    || age_ms >= context.schedule.checkpoint_interval_ms && has_work(policy)
            });
        // A window then waits for its void windows, which count toward the interval.
        let interval_ms = context.schedule.checkpoint_interval_ms;
        let is_early_seal_due = context.first_voidable_position.is_some()
            && age_ms >= interval_ms.saturating_sub(context.void_window_ms).max(interval_ms / 3)
            && self.windows.can_seal_early(context.next_position);
        if is_early_seal_due || self.windows.needs_seal(context.next_position, age_ms, is_due) {
            self.windows.seal(context.next_position);
            self.sealed_ms = context.now.time_ms;
        }
    }

    /// Seals the open window for an attempt that is about to start, and returns whether the attempt must
    /// wait for its settlement. Seals are a third of the interval apart, so failed attempts cannot make
    /// verdicts reveal the time of a breach more precisely than void windows do.
    fn seal_for_attempt(&mut self, context: &Context<'_>) -> bool {
        // While a batch is voidable, windows are sealed at that rate already.
        if !context.network.protocol().extends_checkpoint_retries
            || context.first_voidable_position.is_some()
        {
            return false;
        }
        let min_age_ms =
            (context.schedule.checkpoint_interval_ms / 3).max(2 * SETTLEMENT_TIMEOUT_MS);
        if context.now.time_ms - self.sealed_ms >= min_age_ms
            && self.windows.can_seal_early(context.next_position)
        {
            self.windows.seal(context.next_position);
            self.sealed_ms = context.now.time_ms;
        }
        self.windows.has_unsettled(context.get_settled_end())
            && context.now.time_ms - self.sealed_ms < SETTLEMENT_TIMEOUT_MS
    }

    /// Adds the payments since its plan to the `task` of a failed attempt, so that they wait for one
    /// checkpoint instead of two. Returns whether the retry must wait for their settlement.
    fn extend_retry(&mut self, context: &Context<'_>, days: &Days, task: &mut Task) -> bool {
        // After a repair, further rows could require another one each time.
        let is_extensible = context.network.protocol().extends_checkpoint_retries
            && (1..EXCLUSIVE_ATTEMPT_COUNT).contains(&task.retry.attempt_count)
            && task.recovery_count == 0
            && !task.corruption_repairs.has_request();
        let Some(policy) = context.policy.filter(|_| is_extensible) else { return false };
        if self.seal_for_attempt(context) {
            return true;
        }
        let Range { start, end } = task.plan.positions;
        self.windows.extend_taken(start, get_final_end(context));
        if self.windows.start.position > end {
            task.plan =
                self.create_task(context, days, start..self.windows.start.position, policy).plan;
        }
        false
    }

    fn plan_checkpoint(&mut self, context: &Context<'_>, days: &Days) {
        let Some(policy) = context.policy else { return };
        let end = get_final_end(context);
        if !self.windows.has_settled(end) || self.seal_for_attempt(context) {
            return;
        }
        let Some(start) = self.windows.take_settled(end) else { return };
        if context.network.protocol().has_voids {
            self.windows.extend_taken(start, end);
        }
        // A partial checkpoint has scanned all of these windows, and no verdict may cover less.
        while self.windows.take_settled(self.partial_end).is_some() {}
        self.task =
            Some(self.create_task(context, days, start..self.windows.start.position, policy));
    }

    fn create_task(
        &self,
        context: &Context<'_>,
        days: &Days,
        positions: Range<u64>,
        policy: PolicyId,
    ) -> Task {
        let mut plan = days.create_plan(
            context.network.member_count(),
            self.checkpoint_count + 1,
            positions,
            policy,
            policy.version != self.policy_version,
            self.held_totals.has_tagged(),
        );
        // A write-off can plan a range again that a partial checkpoint has passed.
        if plan.positions.end < self.partial_end {
            plan.intraday.clear();
        }
        Task {
            plan,
            retry: RetryState::default(),
            recovery_count: 0,
            late_attempt_count: 0,
            uses_fallback: false,
            corruption_repairs: CorruptionRepairs::default(),
            partial_retry: RetryState::default(),
            partial_inputs: None,
        }
    }

    /// The attempts at the running checkpoint, including the current one.
    fn count_attempts(&self) -> u32 {
        self.task.as_ref().map_or(0, |task| task.retry.attempt_count)
            + self.attempts.iter().filter(|attempt| !attempt.is_partial).count() as u32
    }

    fn start_attempt(&mut self, context: &mut Context<'_>, days: &Days, resharing: &mut Resharing) {
        let now_ms = context.now.time_ms;
        let Some(mut task) = self.task.take_if(|_| self.attempts.job_count() == 0) else { return };
        task.retry.poll_repair(now_ms, resharing);
        self.request_corruption_repair(context, &mut task, resharing);
        let has_partial = self.start_partial_attempt(context, days, &mut task, resharing);
        let is_due = !has_partial
            && task.retry.is_due(now_ms)
            && !self.extend_retry(context, days, &mut task);
        // The lock also covers the rows that the checkpoint erases.
        let locked = vec![
            self.fallback.totals.start..self.latest.totals.end,
            self.fallback.end.position..task.plan.positions.end,
        ];
        if is_due && let Some(job) = context.start_job(Access::Read, locked) {
            let inputs = self.get_inputs(task.uses_fallback);
            let receive_timeout_ms =
                compute_receive_timeout_ms(context, inputs.row_count, task.retry.attempt_count);
            let budget_factor =
                4u64.saturating_pow(task.late_attempt_count.saturating_sub(MAX_LIAR_ATTEMPT_COUNT));
            let scan_duration_ms = match days.is_awaiting_checkpoint() {
                true => 0,
                false => compute_scan_duration_ms(inputs.row_count, task.retry.attempt_count),
            };
            let (member_count, first_total) =
                (context.network.member_count(), self.latest.totals.end);
            self.held_totals.prepare_attempt(
                &mut task.plan,
                member_count,
                first_total,
                task.uses_fallback,
            );
            // The plan can be older than the rule.
            if context.network.protocol().marks_uncompared_openings {
                days.mark_uncompared_openings(&mut task.plan);
            }
            if context.network.member_version().config().bridges_missing_statements {
                days.bridge_missing_statements(&mut task.plan);
            }
            let start = Start {
                plan: task.plan.clone(),
                inputs,
                losses: resharing.losses.clone(),
                first_total,
                receive_timeout_ms,
                delay_budget_ms: receive_timeout_ms.saturating_mul(budget_factor),
                scan_duration_ms,
            };
            let attempt = Attempt::start(
                context,
                job,
                task.retry.attempt_count,
                self.kept_failure_index.unwrap_or(self.first_failure_index),
                start,
                None,
                resharing,
            );
            self.attempts.add_job(context, job, attempt);
        }
        self.task = Some(task);
    }

    fn record_outcome(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        resharing: &mut Resharing,
        job: JobId,
        attempt: Attempt,
        outcome: Outcome,
    ) {
        let mut task = self.task.take().expect("a running attempt has a task");
        task.late_attempt_count += u32::from(attempt.has_late_member());
        let Attempt { draw_height, selection, excluded_dealers, .. } = attempt;
        let kept_failure_index = self.kept_failure_index.take();
        let missing_holders = match outcome {
            Outcome::Stored { report, votes, missing } => {
                task.partial_retry.cancel_repair(resharing);
                let totals = self.store_totals(context, &task, resharing);
                let has_other_dates = self.held_totals.finish_plan(&mut task.plan, &report);
                if missing.is_some() && !totals.is_empty() {
                    resharing.record_missing_seats(context.network, totals.clone());
                }
                context.emit(MaintenanceEvent::Checkpointed(Box::new(Completion {
                    job,
                    draw_height,
                    report,
                    votes,
                    missing,
                    totals,
                    kept_totals_start: resharing.totals.start,
                    kept_flow_start: resharing.flow_start,
                })));
                if has_other_dates {
                    context.emit(MaintenanceEvent::TotalsHeld(self.held_totals.list_fixed()));
                }
                days.finish_plan(context, &task.plan);
                if kept_failure_index.is_some() {
                    // No new failure is recorded, or the exclusion of a framed dealer would never expire.
                    self.kept_failure_index = kept_failure_index;
                } else if task.plan.tagged_totals.is_none() && task.plan.fixed_date.is_none() {
                    // The three checkpoints of a day close exclude the same dealers, so only the last resets them.
                    self.reset_exclusions(context, &task, &excluded_dealers);
                }
                return;
            }
            // A kept exclusion can be that of a framed dealer, so it ends instead of causing a repair.
            Outcome::MissingHolders(_) | Outcome::MissingRows
                if kept_failure_index.is_some() && !excluded_dealers.is_empty() =>
            {
                None
            }
            Outcome::MissingHolders(missing_holders) => Some(missing_holders),
            Outcome::MissingRows => Some(MissingHolders { in_totals: true, in_flows: true }),
            Outcome::InconsistentRuns { suspect_count } => {
                task.corruption_repairs.record_inconsistent_runs(
                    context,
                    suspect_count,
                    &excluded_dealers,
                    resharing,
                );
                None
            }
            Outcome::Failed => None,
        };
        if let Some((missing_holders, Selection { participants, .. })) =
            missing_holders.zip(selection)
        {
            self.recover_rows(context, &mut task, missing_holders, &participants, resharing);
        }
        task.retry.record_attempt(context.now.time_ms, false, &BACKOFF);
        // The delay of 1 ms releases the lock for one block.
        task.retry.due_ms += u64::from(task.retry.attempt_count >= EXCLUSIVE_ATTEMPT_COUNT);
        self.task = Some(task);
    }

    /// Ends the exclusions of the stored `task`. That of `dealers` has helped, so they are tried first after
    /// the next failure. If it required no repair, it is kept until then.
    fn reset_exclusions(&mut self, context: &mut Context<'_>, task: &Task, dealers: &[AuditorId]) {
        let failure_index = context.fault_table.failure_count();
        record_faulty_auditors(context, Role::Dealer, dealers);
        self.first_failure_index = context.fault_table.failure_count();
        let is_kept = context.network.protocol().keeps_dealer_exclusions
            && task.recovery_count == 0
            && failure_index < self.first_failure_index;
        self.kept_failure_index = is_kept.then_some(failure_index);
    }

    /// Makes the totals of `task` the latest ones, and returns their rows.
    fn store_totals(
        &mut self,
        context: &Context<'_>,
        task: &Task,
        resharing: &mut Resharing,
    ) -> Range<u64> {
        let first_total = self.latest.totals.end;
        let totals = first_total..first_total + task.plan.count_stored_rows();
        self.fallback = self.get_base(task.uses_fallback).clone();
        self.latest = Base { totals: totals.clone(), end: self.windows.start };
        self.skipped.remove_below(self.fallback.end.position);
        resharing.flow_start = self.fallback.end.position;
        resharing.totals = self.fallback.totals.start..totals.end;
        self.checkpoint_count = task.plan.checkpoint;
        self.policy_version = task.plan.policy.version;
        self.stored_ms = Some(context.now.time_ms);
        totals
    }
}

/// Returns the first position that is not settled, or that its member can still void.
fn get_final_end(context: &Context<'_>) -> u64 {
    context.get_settled_end().min(context.first_voidable_position.unwrap_or(u64::MAX))
}

/// Returns the timeout for one message after `attempt_count` failed attempts. It covers the sender's
/// scan of its part of `row_count` rows.
fn compute_receive_timeout_ms(context: &Context<'_>, row_count: u64, attempt_count: u32) -> u64 {
    let held_count = row_count * COMMITTEE_SIZE as u64 / context.network.auditors().count() as u64;
    let min_timeout_ms = match context.is_congested() {
        true => context.network.protocol().checkpoint_congested_receive_timeout_ms,
        false => context.network.protocol().checkpoint_receive_timeout_ms,
    };
    let first_timeout_ms = min_timeout_ms.max(held_count / MIN_SCANNED_ROW_COUNT_PER_MS);
    context
        .network
        .protocol()
        .checkpoint_max_receive_timeout_ms
        .min(first_timeout_ms + 1000 * u64::from(attempt_count))
}

/// Returns how long each scan of `row_count` rows takes after `attempt_count` failed attempts.
fn compute_scan_duration_ms(row_count: u64, attempt_count: u32) -> u64 {
    if row_count < MIN_PACED_ROW_COUNT {
        return 0;
    }
    MAX_SCAN_DURATION_MS.min(row_count / ROW_COUNT_PER_MS) / (1 + u64::from(attempt_count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::{POLICY, run_under_each_version};

    #[test]
    fn scan_duration_is_zero_for_few_rows_and_falls_with_each_attempt() {
        let attempts = [(MIN_PACED_ROW_COUNT - 1, 0), (100_000, 0), (1 << 21, 0), (1 << 21, 1)];
        let durations_ms = attempts.map(|(rows, index)| compute_scan_duration_ms(rows, index));
        assert_eq!(durations_ms, [0, 1000, MAX_SCAN_DURATION_MS, MAX_SCAN_DURATION_MS / 2]);
    }

    #[test]
    fn checkpoint_takes_several_windows_from_version_4_on() {
        let ranges = run_under_each_version(|Services { checkpoints, days, .. }, context| {
            [10, 20].into_iter().for_each(|end| checkpoints.windows.seal(end));
            checkpoints.plan_checkpoint(context, days);
            checkpoints.task.take().unwrap().plan.positions
        });
        assert_eq!(ranges, [1..10, 1..10, 1..20]);
    }

    #[test]
    fn write_off_plans_under_the_policy_in_force_from_version_3_on() {
        let earlier = PolicyId { version: 1, ..POLICY };
        let policies =
            run_under_each_version(|Services { checkpoints, days, resharing, .. }, context| {
                checkpoints.task = Some(checkpoints.create_task(context, days, 1..10, earlier));
                checkpoints.write_off(context, days, resharing, vec![1], false);
                checkpoints.task.take().unwrap().plan.policy
            });
        assert_eq!(policies, [earlier, POLICY, POLICY]);
    }
}
