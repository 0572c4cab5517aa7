//! The pending positions of a re-audit at the end of their retention period.

use super::{Reaudit, count_positions};
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

impl Reaudit {
    /// Returns the lowest position that is still to be evaluated. Its shares must not expire.
    pub(in crate::maintenance::reaudit) fn find_first_pending(&self) -> Option<u64> {
        let running = self.running.iter().map(|attempt| attempt.task.range.start);
        running.chain(self.waiting.keys().next().copied()).min().filter(|_| !self.is_cancelled)
    }

    /// Counts the positions that expired during a cancellation as stranded. No auditor would claim them, so
    /// a job would take them for refused ones.
    pub(in crate::maintenance::reaudit) fn remove_expired(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
    ) {
        let (retained_start, mut has_changed) = (resharing.retained_start, false);
        while !self.is_cancelled
            && let Some(first) = self.waiting.first_entry().filter(|it| *it.key() < retained_start)
        {
            let mut task = first.remove();
            match task.split_off(retained_start) {
                Some(remainder) => self.add_task(remainder),
                None => std::mem::take(&mut task.retry).cancel_repair(resharing),
            }
            self.status.stranded_count += count_positions(&task);
            has_changed = true;
        }
        if has_changed {
            self.emit_status(context);
        }
    }
}
