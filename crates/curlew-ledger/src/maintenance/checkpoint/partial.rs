//! Partial checkpoints, which run while a row that cannot move blocks the next stored one.
//!
//! Each folds the rows that have enough holders, judges the groups that lack none, and stores nothing.

use curlew_messages::codec;
use curlew_messages::maintenance::checkpoint::{Completion, Selection, Start};
use curlew_messages::maintenance::{JobId, MaintenanceEvent};

use super::attempt::{Attempt, Outcome};
use super::recovery::request_repair;
use super::{
    Checkpoints, Task, compute_receive_timeout_ms, compute_scan_duration_ms, get_final_end,
};
use crate::maintenance::Context;
use crate::maintenance::day::Days;
use crate::maintenance::driver::Backoff;
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::Resharing;

/// The time that repairs have for themselves before each partial checkpoint, which locks their rows.
pub(super) const PARTIAL_INTERVAL_MS: u64 = 10_000;
const PARTIAL_BACKOFF: Backoff = Backoff {
    min_failure_count: 3,
    doubling_period: 1,
    delay_ms: PARTIAL_INTERVAL_MS..=PARTIAL_INTERVAL_MS,
};

impl Checkpoints {
    /// Starts an attempt at a partial checkpoint if `task` is blocked and one is due. Returns whether
    /// that attempt runs or is about to, so that `task` must wait.
    pub(super) fn start_partial_attempt(
        &mut self,
        context: &mut Context<'_>,
        days: &Days,
        task: &mut Task,
        resharing: &mut Resharing,
    ) -> bool {
        let now_ms = context.now.time_ms;
        task.partial_retry.poll_repair(now_ms, resharing);
        let repair = task.retry.repair.map(|(campaign, _)| campaign);
        // A repair that makes progress goes first. The first two recoveries can be one for each base.
        let is_blocked = repair.map_or(task.recovery_count > 2, |it| resharing.is_stalled(it));
        let is_due = context.network.member_version().config().has_partial_checkpoints
            && task.recovery_count > 0
            && is_blocked
            && task.partial_retry.due_ms <= now_ms;
        let Some(policy) = context.policy.filter(|_| is_due) else { return false };
        if self.seal_for_attempt(context) {
            return true;
        }
        let end = self.windows.find_last_end(self.latest.end, get_final_end(context));
        let inputs = self.select_inputs(&self.latest, end);
        let (member_count, number) = (context.network.member_count(), self.checkpoint_count + 1);
        let (plan, row_counts) =
            days.create_partial_plan(member_count, number, inputs.flows.clone(), policy);
        let disputed = resharing.list_disputed_positions(inputs.flows.clone());
        let holders = (resharing.last_move_height, &context.silent, disputed);
        let digest = codec::hash("checkpoint/partial", &(end.position, policy, holders));
        if plan.intraday.is_empty() || task.partial_inputs == Some(digest) {
            task.partial_retry.due_ms = now_ms + PARTIAL_INTERVAL_MS;
            return false;
        }
        let locked = vec![inputs.totals.clone(), inputs.flows.clone()];
        let Some(job) = context.start_job(Access::Read, locked) else { return true };
        task.partial_inputs = Some(digest);
        // The task can have switched to the earlier totals, and then repairs only those.
        if let Some(campaign) = repair.filter(|_| !inputs.totals.is_empty()) {
            resharing.extend_campaign(context, campaign, inputs.totals.clone());
        }
        let index = task.partial_retry.failure_count;
        let receive_timeout_ms = compute_receive_timeout_ms(context, inputs.row_count, index);
        let start = Start {
            plan,
            first_total: inputs.totals.end,
            scan_duration_ms: compute_scan_duration_ms(inputs.row_count, index),
            inputs,
            losses: resharing.losses.clone(),
            receive_timeout_ms,
            delay_budget_ms: receive_timeout_ms,
        };
        let first_index = self.first_failure_index;
        let attempt =
            Attempt::start(context, job, index, first_index, start, Some(row_counts), resharing);
        self.attempts.add_job(context, job, attempt);
        true
    }

    pub(super) fn record_partial_outcome(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        resharing: &mut Resharing,
        job: JobId,
        attempt: Attempt,
        outcome: Outcome,
    ) {
        let now_ms = context.now.time_ms;
        let task = self.task.as_mut().expect("a running attempt has a task");
        let (Outcome::Stored { report, votes, .. }, Some(Selection { participants, .. })) =
            (outcome, attempt.selection)
        else {
            task.partial_inputs = None;
            return task.partial_retry.record_attempt(now_ms, false, &PARTIAL_BACKOFF);
        };
        let mut withheld = attempt.plan.intraday;
        withheld
            .retain(|group| report.verdicts.binary_search_by_key(group, |it| it.group).is_err());
        let is_accounted_for = |id| participants.contains(&id) || context.is_unresponsive(id);
        if !context.network.auditors().all(is_accounted_for) {
            task.partial_inputs = None;
        }
        let retry = &mut task.partial_retry;
        (retry.due_ms, retry.failure_count) = (now_ms + PARTIAL_INTERVAL_MS, 0);
        let later_flows = task.plan.positions.end..report.positions.end;
        if !withheld.is_empty() && !later_flows.is_empty() && retry.repair.is_none() {
            // These rows can be new, so none moves unverified, however long the task has waited.
            retry.repair_timeout_count = 0;
            request_repair(context, retry, vec![later_flows.clone()], &participants, resharing);
        }
        // The number of sealed windows is limited, and a task can be blocked for hours.
        self.windows.merge_sealed(later_flows.end);
        days.merge_counts(later_flows);
        if report.verdicts.is_empty() {
            return;
        }
        (self.checkpoint_count, self.partial_end) = (report.checkpoint, report.positions.end);
        task.plan.checkpoint = report.checkpoint + 1;
        // No verdict may replace one of more payments or of a later policy. The dates then count as
        // skipped, so the next checkpoint follows at once and judges them.
        if task.plan.positions.end < self.partial_end
            || task.plan.policy.version < report.policy_version
        {
            task.plan.intraday.clear();
        }
        context.emit(MaintenanceEvent::VerdictsWithheld(report.checkpoint, withheld));
        context.emit(MaintenanceEvent::Checkpointed(Box::new(Completion {
            job,
            draw_height: attempt.draw_height,
            report,
            votes,
            missing: None,
            totals: 0..0,
            kept_totals_start: resharing.totals.start,
            kept_flow_start: resharing.flow_start,
        })));
    }
}
