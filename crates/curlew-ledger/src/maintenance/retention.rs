//! Erases the shares of transactions that are older than the retention period.

use std::collections::VecDeque;

use curlew_messages::maintenance::MaintenanceEvent;
use serde::{Deserialize, Serialize};

use super::Context;
use super::reaudit::Reaudits;
use super::reshare::Resharing;

/// The most marks kept. Beyond that, every second one is dropped.
const MAX_MARK_COUNT: usize = 4096;

/// The ages of positions, with a resolution that follows the length of the retained history.
#[derive(Serialize, Deserialize)]
pub(super) struct Retention {
    /// A ledger time, and a position below which all transactions are at least that old.
    marks: VecDeque<(u64, u64)>,
    mark_interval_ms: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { marks: VecDeque::new(), mark_interval_ms: 1000 }
    }
}

impl Retention {
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        reaudits: &Reaudits,
    ) {
        let now_ms = context.now.time_ms;
        self.add_mark(now_ms, context.get_settled_end());
        let Some(retention_ms) = context.schedule.retention_ms else { return };
        // A flow that checkpoints still need is never erased, and a job's commit would restore the
        // rows that it has staged.
        let mut end =
            resharing.flow_start.min(context.jobs.find_first_written().unwrap_or(u64::MAX));
        if context.network.protocol().tracks_reaudit_gaps {
            end = end.min(reaudits.find_first_pending().unwrap_or(u64::MAX));
        }
        let is_expired = |&mut (time_ms, position): &mut (u64, u64)| {
            now_ms - time_ms >= retention_ms && position <= end
        };
        let expired = std::iter::from_fn(|| self.marks.pop_front_if(is_expired)).last();
        if let Some((_, position)) = expired.filter(|mark| mark.1 > resharing.retained_start) {
            resharing.retained_start = position;
            context.emit(MaintenanceEvent::Expired(position));
        }
    }

    /// Returns a position below which all transactions are at least `age_ms` old at `now_ms`.
    pub(super) fn find_old_end(&self, now_ms: u64, age_ms: u64) -> u64 {
        let old = self.marks.iter().take_while(|&&(time_ms, _)| now_ms - time_ms >= age_ms);
        old.last().map_or(0, |&(_, position)| position)
    }

    fn add_mark(&mut self, now_ms: u64, position: u64) {
        let is_due =
            |last: &(u64, u64)| now_ms - last.0 >= self.mark_interval_ms && position > last.1;
        if self.marks.back().is_none_or(is_due) {
            self.marks.push_back((now_ms, position));
        }
        if self.marks.len() > MAX_MARK_COUNT {
            self.marks = self.marks.iter().copied().step_by(2).collect();
            self.mark_interval_ms *= 2;
        }
    }
}
