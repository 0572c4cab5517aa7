//! Finds the positions without a row that precede an upgrade, which earlier releases did not record.

use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    CensusStart, JobId, MaintenanceEvent, PositionSet, count_firms_by_position,
};
use serde::{Deserialize, Serialize};

use super::Context;
use super::driver::{JobDriver, JobHeader, JobProtocol, Transition};
use super::jobs::Access;
use super::reshare::Resharing;
use super::round::{Round, count_firms};

/// The posts of a job then have about 1 MB together.
const MAX_JOB_LENGTH: u64 = 1 << 18;
const JOB_INTERVAL_MS: u64 = 10_000;

/// The positions of one job, and the rows that each auditor holds among them.
#[derive(Serialize, Deserialize)]
pub(super) struct Attempt(Range<u64>, Round<PositionSet>);

impl JobProtocol for Attempt {
    type Post = PositionSet;
    /// The first position that is not examined.
    type Outcome = u64;
    type Environment<'a> = ();

    fn apply_post(
        &mut self,
        context: &Context<'_>,
        _: JobId,
        auditor: AuditorId,
        held: PositionSet,
    ) {
        self.1.add_post(context.now, auditor, held);
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        _: &JobHeader,
        (): &mut (),
    ) -> Option<Transition<u64>> {
        let Self(range, round) = self;
        if !round.is_closed(context) {
            return None;
        }
        if count_firms(context.network, round.list_absent()) >= THRESHOLD {
            return Some(Transition::End(range.start));
        }
        // A position without a claim has fewer than 4 honest holders.
        let sets = round.posts.iter().map(|(&auditor, held)| (auditor, held));
        let counts = count_firms_by_position(context.network, range.clone(), sets);
        let unclaimed = range.clone().zip(counts).filter(|&(_, count)| count == 0);
        context.inventory.record_empty_positions(unclaimed.map(|(position, _)| position));
        Some(Transition::End(range.end))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct UpgradeCensus {
    /// At most one job.
    pub(super) attempts: JobDriver<Attempt>,
    next_position: u64,
    due_ms: u64,
}

impl UpgradeCensus {
    pub(super) fn advance(&mut self, context: &mut Context<'_>, resharing: &Resharing) {
        self.attempts = std::mem::take(&mut self.attempts).advance_jobs(
            context,
            &mut (),
            |context, _, _, position| {
                (self.next_position, self.due_ms) =
                    (position, context.now.time_ms + JOB_INTERVAL_MS);
            },
        );
        let start = self.next_position.max(resharing.retained_start);
        let end = context.network.first_revised_position().unwrap_or(0);
        let range = start..end.min(start + MAX_JOB_LENGTH).min(context.get_settled_end());
        if !range.is_empty()
            && self.attempts.job_count() == 0
            && context.now.time_ms >= self.due_ms
            && count_firms(context.network, context.suspended.iter().copied()) < THRESHOLD
            && let Some(job) = context.start_job(Access::Read, vec![range.clone()])
        {
            let losses = resharing.losses.clone();
            let attempt = Attempt(range.clone(), Round::open_for_all(context, job, &losses));
            let event = MaintenanceEvent::Census(job, Box::new(CensusStart { range, losses }));
            self.attempts.add_job(context, job, (attempt, event));
        }
    }
}
