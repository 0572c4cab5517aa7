//! What all kinds of job share: the driver of their steps, range tasks, retries and job sizes.
//!
//! A *task* is work that is repeated until it is complete, and a *job* is one attempt at a task.

mod retry;
mod sizing;
mod task;

use std::collections::BTreeMap;

use curlew_crypto::Digest;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, MaintenanceEvent};
use serde::{Deserialize, Serialize};

pub(super) use self::retry::{Backoff, RetryState};
pub(super) use self::sizing::{Pace, SizeController};
pub(super) use self::task::{RangeTask, TaskDetails};
use super::Context;
use crate::Instant;

/// The steps of one job on the ledger. Each step starts with an event and collects one round of posts.
pub(super) trait JobProtocol {
    type Post;
    type Outcome;
    /// The state outside the job that a step reads or changes.
    type Environment<'a>;

    /// Whether the auditors compute committees, so that [`JobHeader::has_stale_roster`] applies.
    const USES_ROSTER: bool = false;

    /// Records `post` if the current step expects it from `auditor`.
    fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: Self::Post,
    );

    /// Receives the `beacon` of the last executed block.
    fn apply_beacon(&mut self, _beacon: Digest) {}

    /// Closes the current step if its round is complete or has timed out.
    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        job: &JobHeader,
        environment: &mut Self::Environment<'_>,
    ) -> Option<Transition<Self::Outcome>>;
}

/// What follows a closed step.
pub(super) enum Transition<T> {
    /// The next step, which this event announces.
    Step(MaintenanceEvent),
    /// The end of the job.
    End(T),
}

#[derive(Serialize, Deserialize)]
pub(super) struct JobHeader {
    pub(super) id: JobId,
    pub(super) started_at: Instant,
    pub(super) step_start_ms: u64,
    roster_version: Option<u32>,
}

impl JobHeader {
    pub(super) fn new(id: JobId, started_at: Instant) -> Self {
        Self { id, started_at, step_start_ms: started_at.time_ms, roster_version: None }
    }

    /// Whether the roster differs from the one with which the auditors compute this job's committees.
    pub(super) fn has_stale_roster(&self, context: &Context<'_>) -> bool {
        self.roster_version.is_some_and(|version| version != context.network.roster_id().version)
    }
}

/// The running jobs of one protocol.
#[derive(Serialize, Deserialize)]
pub(super) struct JobDriver<P>(BTreeMap<JobId, (JobHeader, P)>);

impl<P> Default for JobDriver<P> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<P> FromIterator<(JobHeader, P)> for JobDriver<P> {
    fn from_iter<I: IntoIterator<Item = (JobHeader, P)>>(jobs: I) -> Self {
        Self(jobs.into_iter().map(|job| (job.0.id, job)).collect())
    }
}

impl<P: JobProtocol> JobDriver<P> {
    pub(super) fn job_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn has_job(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &P> {
        self.0.values().map(|(_, attempt)| attempt)
    }

    /// Runs `attempt` as the `job` from [`Context::start_job`]. `event` announces its first step.
    pub(super) fn add_job(
        &mut self,
        context: &mut Context<'_>,
        job: JobId,
        (attempt, event): (P, MaintenanceEvent),
    ) {
        let roster_version = P::USES_ROSTER.then(|| context.network.roster_id().version);
        let header = JobHeader { roster_version, ..JobHeader::new(job, context.now) };
        self.0.insert(job, (header, attempt));
        context.announce_step(event);
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: P::Post,
    ) {
        if let Some((_, attempt)) = self.0.get_mut(&job) {
            attempt.apply_post(context, job, auditor, post);
        }
    }

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        self.0.values_mut().for_each(|(_, attempt)| attempt.apply_beacon(beacon));
    }

    /// Advances each job by at most one step, and returns the running ones. `record_outcome` is
    /// called before a job ends, so the events that it emits can commit the job's staged rows.
    #[must_use]
    pub(super) fn advance_jobs(
        mut self,
        context: &mut Context<'_>,
        environment: &mut P::Environment<'_>,
        mut record_outcome: impl FnMut(&mut Context<'_>, JobHeader, P, P::Outcome),
    ) -> Self {
        for (id, (mut job, mut attempt)) in std::mem::take(&mut self.0) {
            let has_capacity = !context.is_result_full();
            match has_capacity.then(|| attempt.advance_step(context, &job, environment)).flatten() {
                None => {}
                Some(Transition::Step(event)) => {
                    job.step_start_ms = context.now.time_ms;
                    context.announce_step(event);
                }
                Some(Transition::End(outcome)) => {
                    record_outcome(context, job, attempt, outcome);
                    context.end_job(id);
                    continue;
                }
            }
            self.0.insert(id, (job, attempt));
        }
        self
    }

    /// Ends and returns the jobs for which `is_cancelled` holds.
    pub(super) fn cancel_jobs(
        &mut self,
        context: &mut Context<'_>,
        is_cancelled: impl Fn(&Context<'_>, JobId, &P) -> bool,
    ) -> Vec<P> {
        let cancelled =
            self.0.extract_if(.., |&job, (_, attempt)| is_cancelled(context, job, attempt));
        let (jobs, attempts): (Vec<_>, _) =
            cancelled.map(|(job, (_, attempt))| (job, attempt)).unzip();
        jobs.into_iter().for_each(|job| context.end_job(job));
        attempts
    }

    /// Ends and returns all jobs.
    pub(super) fn cancel_all_jobs(&mut self, context: &mut Context<'_>) -> Vec<P> {
        self.cancel_jobs(context, |_, _, _| true)
    }
}
