//! Asks a drained leaver for the rows that it still holds, until none of them is needed.
//!
//! Only the leaver knows that: a row that it alone holds has no other claim. A liar can thus keep
//! itself from retiring, or drop its own share, and nothing more.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    JobId, MaintenanceEvent, RemainingRows, RetirementWait, TOTALS_START, VaultQuery, VaultReport,
};
use curlew_timers::compute_backoff_ms;
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::Resharing;

/// The time between two queries. It doubles after each one without an answer, since a scan can be long.
const QUERY_INTERVAL_MS: u64 = 10_000;
/// The most positions whose history one report has examined.
const MAX_EXAMINED_COUNT: u64 = 1 << 20;

pub(super) fn compute_query_interval_ms(failure_count: u32) -> u64 {
    compute_backoff_ms(QUERY_INTERVAL_MS, 64 * QUERY_INTERVAL_MS, failure_count)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Retirement {
    /// The query that has no answer yet.
    job: Option<JobId>,
    due_ms: u64,
    unanswered_count: u32,
    /// The first position of the query. The reports since the last one from 0 had no needed row.
    start: u64,
    remaining: Option<RemainingRows>,
}

impl Retirement {
    /// Starts the query that is due.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        resharing: &Resharing,
        leaver: AuditorId,
    ) {
        // A leaver that runs without its volume holds none of the rows on it.
        let can_answer = !context.is_unresponsive(leaver) && !resharing.has_undeclared_loss(leaver);
        if !can_answer || self.job.is_some_and(|job| context.jobs.has_left(job, leaver)) {
            self.cancel_query(context);
            *self = Self::default();
        }
        if !can_answer || context.now.time_ms < self.due_ms {
            return;
        }
        self.cancel_query(context);
        let Some(job) = context.start_job(Access::Read, Vec::new()) else { return };
        let interval_ms = compute_query_interval_ms(self.unanswered_count);
        (self.job, self.due_ms) = (Some(job), context.now.time_ms + interval_ms);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        let ranges = [resharing.retained_start..context.next_position, resharing.totals.clone()]
            .map(|range| self.start.max(range.start).min(range.end)..range.end);
        context.emit(MaintenanceEvent::VaultQueried(job, Box::new(VaultQuery { leaver, ranges })));
    }

    pub(super) fn cancel_query(&mut self, context: &mut Context<'_>) {
        if let Some(job) = self.job.take() {
            context.end_job(job);
        }
    }

    /// Returns whether `report` answers the open query, and completes the leaver's statement that it
    /// holds no needed row.
    pub(super) fn apply_report(
        &mut self,
        context: &mut Context<'_>,
        job: JobId,
        report: VaultReport,
    ) -> bool {
        let VaultReport { mut positions, further_count } = report;
        let is_full = positions.len() == VaultReport::MAX_POSITION_COUNT;
        let is_valid = (is_full
            || positions.len() < VaultReport::MAX_POSITION_COUNT && further_count == 0)
            && positions.is_sorted_by(|previous, next| previous < next)
            && positions.first().is_none_or(|&first| first >= self.start);
        if self.job != Some(job) || !is_valid {
            return false;
        }
        self.cancel_query(context);
        let next_start = positions.last().map_or(0, |last| last.saturating_add(1));
        positions.retain(|&position| !context.inventory.is_empty_position(position));
        let previous_position = self.remaining.map(|it| it.first_position);
        *self = Self::default();
        let Some(&first_position) = positions.first() else {
            match further_count {
                0 => self.due_ms = context.now.time_ms + QUERY_INTERVAL_MS,
                _ => self.start = next_start,
            }
            return further_count == 0;
        };
        // Only the history has the write-offs of release 0.2.0, and those that the inventory has dropped.
        if previous_position != Some(first_position) && first_position < TOTALS_START {
            context.examine_history(
                first_position..next_start.min(first_position + MAX_EXAMINED_COUNT),
            );
        }
        let count = further_count.saturating_add(positions.len() as u64);
        self.remaining = Some(RemainingRows { count, first_position });
        self.due_ms = context.now.time_ms + QUERY_INTERVAL_MS;
        false
    }

    pub(super) fn get_wait(&self, resharing: &Resharing, leaver: AuditorId) -> RetirementWait {
        match resharing.has_undeclared_loss(leaver) {
            true if resharing.has_pending_repair(leaver) => RetirementWait::Repair,
            true => RetirementWait::LostDisk,
            false => self.remaining.map_or(RetirementWait::Report, RetirementWait::Rows),
        }
    }
}
