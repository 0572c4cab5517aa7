//! The pending positions of a re-audit at the end of their retention period.

use super::Reaudit;
use super::stranded::ExpiredPrefix;
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

impl Reaudit {
    /// Returns the lowest position that is still to be evaluated. Its shares must not expire.
    pub(in crate::maintenance::reaudit) fn find_first_pending(&self) -> Option<u64> {
        let running = self.running.iter().map(|attempt| attempt.task.range.start);
        running.chain(self.waiting.keys().next().copied()).min().filter(|_| !self.is_cancelled)
    }

    /// Skips the positions that expired before their request or during a cancellation.
    pub(in crate::maintenance::reaudit) fn remove_expired(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        prefix: &ExpiredPrefix,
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
            self.status.stranded_count += prefix.trim_task(&mut task);
            self.skipped.extend((task.len() > 0).then_some(task));
            has_changed = true;
        }
        if has_changed {
            self.emit_status(context);
        }
    }
}
