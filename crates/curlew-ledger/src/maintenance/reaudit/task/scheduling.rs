//! Which re-audit gets the next job, and the cancellation of one.

use super::Task;
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

impl Task {
    /// Returns the unfinished `tasks` in the order in which they are offered a job. The stalled ones
    /// together get no more jobs than the others, and within each kind they take turns, the newest first.
    pub(in crate::maintenance::reaudit) fn rank_unfinished(tasks: &mut [Self]) -> Vec<&mut Self> {
        let mut job_counts = [0; 2];
        tasks
            .iter()
            .for_each(|task| job_counts[usize::from(task.is_stalled)] += task.running.len());
        let mut tasks = Vec::from_iter(tasks.iter_mut().rev().filter(|task| !task.is_finished()));
        tasks.sort_by_key(|task| {
            (job_counts[usize::from(task.is_stalled)], task.running.len(), task.last_job)
        });
        tasks
    }

    /// Ends the jobs and repairs. The pieces stay, so that a later request evaluates no position twice.
    pub(in crate::maintenance::reaudit) fn cancel(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
    ) {
        for (job, (piece, _)) in std::mem::take(&mut self.running) {
            context.end_job(job);
            self.add_piece(piece);
        }
        for piece in self.waiting.values_mut() {
            piece.repair.take().into_iter().for_each(|repair| resharing.cancel(repair));
            (piece.due_ms, piece.failure_count) = (0, 0);
        }
        self.is_cancelled = true;
        self.emit_status(context);
    }
}
