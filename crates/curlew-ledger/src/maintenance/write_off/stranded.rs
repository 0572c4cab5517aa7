//! Confirms the loss of the stranded rows that no checkpoint needs, so that they can be written off too.
//!
//! The claims of a repair do not suffice for that: an honest holder claims no row that has all its holders.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::maintenance::{CensusStart, PositionSet};
use curlew_timers::compute_backoff_ms;
use serde::{Deserialize, Serialize};

use super::census::{Attempt, list_short_rows};
use crate::maintenance::Context;
use crate::maintenance::driver::JobDriver;
use crate::maintenance::inventory::MAX_CENSUS_LENGTH;
use crate::maintenance::reshare::Resharing;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StrandedCensus {
    /// The stranded positions that can be written off.
    pub(super) lost: BTreeSet<u64>,
    /// At most one job.
    attempts: JobDriver<Attempt>,
    /// The positions of the latest job of this pass over the unconfirmed positions.
    range: Range<u64>,
    /// The passes that have left a position unconfirmed, since the last time without one.
    failure_count: u32,
    due_ms: u64,
}

impl StrandedCensus {
    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        held: &PositionSet,
    ) {
        if self.attempts.has_job(job) {
            self.attempts.apply_post(context, job, auditor, held.clone());
        }
    }

    /// Starts or ends a job.
    pub(super) fn advance(&mut self, context: &mut Context<'_>, resharing: &Resharing) {
        let stranded = &resharing.stranded_positions.0;
        let is_unneeded = |position: &u64| *position < resharing.flow_start;
        self.lost.retain(|position| stranded.contains(position));
        if let Some(round) = Attempt::advance_job(context, &mut self.attempts) {
            let rows = list_short_rows(context, &round, self.range.clone()).filter(|it| it.is_lost);
            self.lost.extend(rows.map(|it| it.position).filter(|it| stranded.contains(it)));
        }
        if self.attempts.job_count() > 0 || context.now.time_ms < self.due_ms {
            return;
        }
        let unconfirmed =
            Vec::from_iter(stranded.difference(&self.lost).copied().filter(is_unneeded));
        match (unconfirmed.iter().find(|&&it| it >= self.range.end), unconfirmed.last()) {
            (Some(&first), Some(last)) => {
                let range = first..(last + 1).min(first + MAX_CENSUS_LENGTH);
                let start = CensusStart { range: range.clone(), losses: resharing.losses.clone() };
                if Attempt::start_job(context, &mut self.attempts, start) {
                    self.range = range;
                }
            }
            (None, Some(_)) => {
                let interval_ms = context.network.protocol().census_interval_ms;
                let delay_ms =
                    compute_backoff_ms(interval_ms, 64 * interval_ms, self.failure_count);
                (self.range, self.due_ms) = (0..0, context.now.time_ms + delay_ms);
                self.failure_count = self.failure_count.saturating_add(1);
            }
            (_, None) => (self.range, self.failure_count) = (0..0, 0),
        }
    }

    /// Forgets the running census and all results, because lost shares may have returned.
    pub(super) fn discard(&mut self, context: &mut Context<'_>) {
        std::mem::take(self).attempts.cancel_all_jobs(context);
    }
}
