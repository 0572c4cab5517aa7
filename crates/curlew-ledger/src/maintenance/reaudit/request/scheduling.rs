//! Which re-audit gets the next job, and the cancellation of one.

use super::{Attempt, Reaudit};
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

impl Reaudit {
    /// Returns the unfinished `reaudits` in the order in which they are offered a job. The stalled ones
    /// together get no more jobs than the others, and within each kind they take turns, the newest first.
    pub(in crate::maintenance::reaudit) fn rank_unfinished(
        reaudits: &mut [Self],
    ) -> Vec<&mut Self> {
        let mut job_counts = [0; 2];
        reaudits.iter().for_each(|reaudit| {
            job_counts[usize::from(reaudit.is_stalled)] += reaudit.running.job_count()
        });
        let mut reaudits =
            Vec::from_iter(reaudits.iter_mut().rev().filter(|reaudit| !reaudit.is_finished()));
        reaudits.sort_by_key(|reaudit| {
            (
                job_counts[usize::from(reaudit.is_stalled)],
                reaudit.running.job_count(),
                reaudit.last_job,
            )
        });
        reaudits
    }

    /// Ends the jobs whose locks a resharing waits for. A checkpoint that never completes starves no retry.
    pub(in crate::maintenance::reaudit) fn preempt_jobs(&mut self, context: &mut Context<'_>) {
        let now_ms = context.now.time_ms;
        let is_starved = self.first_preemption_ms.is_some_and(|time_ms| {
            now_ms - time_ms >= context.network.protocol().reaudit_max_preemption_period_ms
        });
        let is_preempted = |context: &Context<'_>, job, attempt: &Attempt| {
            (attempt.task.retry.failure_count == 0 || !is_starved) && context.jobs.is_blocking(job)
        };
        for Attempt { mut task, .. } in self.running.cancel_jobs(context, is_preempted) {
            task.retry.failure_count = task.retry.failure_count.max(1);
            self.first_preemption_ms.get_or_insert(now_ms);
            self.add_task(task);
        }
    }

    /// Ends the jobs and repairs. The tasks stay, so that a later request evaluates no position twice.
    pub(in crate::maintenance::reaudit) fn cancel(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
    ) {
        for attempt in self.running.cancel_all_jobs(context) {
            self.add_task(attempt.task);
        }
        for task in self.waiting.values_mut() {
            std::mem::take(&mut task.retry).cancel_repair(resharing);
        }
        self.is_cancelled = true;
        self.emit_status(context);
    }
}
