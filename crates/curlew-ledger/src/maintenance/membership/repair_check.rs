//! Counts the holders of every row, to show that no row needs the disk that a leaver has lost.
//!
//! A repair among the losses of 4 firms overlooks a row that has lost nearly all its holders, and the
//! leaver's report does not cover the lost disk.

use std::iter::zip;
use std::ops::Range;

use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    CensusStart, JobId, MaintenanceEvent, PositionSet, RetirementWait, count_firms_by_position,
};
use serde::{Deserialize, Serialize};

use super::retirement::compute_query_interval_ms;
use crate::maintenance::Context;
use crate::maintenance::inventory::MAX_CENSUS_LENGTH;
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::Resharing;
use crate::maintenance::round::Round;

#[derive(Serialize, Deserialize)]
enum Step {
    Delay {
        due_ms: u64,
    },
    /// The history says which positions of the range have no row.
    History(Range<u64>),
    Census(JobId, Range<u64>, Round<PositionSet>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct RepairCheck {
    /// The rows below this position have shown enough holders.
    start: u64,
    /// The ends of the transactions and of the totals that the lost disk can have had.
    ends: [u64; 2],
    step: Step,
    /// The consecutive censuses that have found a row with too few holders.
    failure_count: u32,
}

impl RepairCheck {
    pub(super) fn new(context: &Context<'_>, resharing: &Resharing) -> Self {
        let ends = [context.next_position, resharing.totals.end];
        Self { start: 0, ends, step: Step::Delay { due_ms: 0 }, failure_count: 0 }
    }

    /// Starts or ends a job, and returns whether every row has shown enough holders.
    pub(super) fn advance(&mut self, context: &mut Context<'_>, resharing: &Resharing) -> bool {
        let now_ms = context.now.time_ms;
        match &self.step {
            Step::Delay { due_ms } if now_ms >= *due_ms => {
                let starts = [resharing.retained_start, resharing.totals.start];
                let mut ranges =
                    zip(starts, self.ends).map(|(start, end)| start.max(self.start)..end);
                let Some(range) = ranges.find(|range| !range.is_empty()) else { return true };
                // The history lacks the refused positions of an open batch.
                if range.start < context.next_position && range.end > context.get_settled_end() {
                    return false;
                }
                let range = range.start..range.end.min(range.start + MAX_CENSUS_LENGTH);
                context.examine_history(range.clone());
                self.step = Step::History(range);
            }
            Step::History(range) if context.inventory.is_examined(range) => {
                let Some(job) = context.start_job(Access::Read, vec![range.clone()]) else {
                    return false;
                };
                let start = CensusStart { range: range.clone(), losses: resharing.losses.clone() };
                let round = Round::open_for_all(context, job, &start.losses);
                self.step = Step::Census(job, range.clone(), round);
                context.emit(MaintenanceEvent::Census(job, Box::new(start)));
            }
            Step::Census(job, range, round) if round.is_closed(context) => {
                let short_position = find_short_row(context, range.clone(), round);
                let (job, end) = (*job, range.end);
                context.end_job(job);
                self.start = short_position.unwrap_or(end);
                let (delay_ms, failure_count) = match short_position {
                    Some(_) => (
                        compute_query_interval_ms(self.failure_count),
                        self.failure_count.saturating_add(1),
                    ),
                    None => (0, 0),
                };
                self.step = Step::Delay { due_ms: now_ms + delay_ms };
                self.failure_count = failure_count;
            }
            _ => {}
        }
        false
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        held: &PositionSet,
    ) {
        if let Step::Census(running_job, _, round) = &mut self.step
            && *running_job == job
        {
            round.add_post(context.now, auditor, held.clone());
        }
    }

    pub(super) fn cancel_job(&self, context: &mut Context<'_>) {
        if let Step::Census(job, ..) = self.step {
            context.end_job(job);
        }
    }

    pub(super) fn get_wait(&self) -> RetirementWait {
        match self.failure_count {
            0 => RetirementWait::Repair,
            _ => RetirementWait::LostDisk,
        }
    }
}

/// Returns the first row in `range` that 4 honest firms may not hold, if 2 of those in `round` lie.
fn find_short_row(
    context: &Context<'_>,
    range: Range<u64>,
    round: &Round<PositionSet>,
) -> Option<u64> {
    let claims = round.posts.iter().map(|(&auditor, held)| (auditor, held));
    let counts = count_firms_by_position(context.network, range.clone(), claims);
    let is_short = |&(position, count): &(u64, u8)| {
        usize::from(count) < ACCEPTANCE_QUORUM && !context.inventory.is_empty_position(position)
    };
    range.zip(counts).find(is_short).map(|(position, _)| position)
}
