//! The running jobs, and the position ranges that they lock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use serde::{Deserialize, Serialize};

/// How a job uses the rows in its ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Access {
    Read,
    /// The job can change the holders, so it runs alone.
    Write,
}

type Lock = (Access, Vec<Range<u64>>);

fn is_conflict((access, ranges): &Lock, (other_access, other_ranges): &Lock) -> bool {
    let overlaps = |other: &Range<u64>| {
        ranges.iter().any(|range| range.start.max(other.start) < range.end.min(other.end))
    };
    [access, other_access].contains(&&Access::Write) && other_ranges.iter().any(overlaps)
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Jobs {
    last_id: u64,
    locks: BTreeMap<JobId, Lock>,
    /// The locks that were refused in the current block. They go before later requests, or staggered
    /// small jobs could starve a large one.
    #[serde(skip)]
    waiting: Vec<Lock>,
    /// The auditors whose start was recorded while a job ran.
    restarts: BTreeSet<(JobId, AuditorId)>,
    /// The heights at which the ledger recorded that an auditor may have lost what a job had staged.
    #[serde(with = "curlew_messages::codec::since_v3")]
    losses: BTreeMap<(JobId, AuditorId), u64>,
}

impl Jobs {
    pub(super) fn is_empty(&self) -> bool {
        self.locks.is_empty()
    }

    /// Returns a new job, unless a running or waiting one conflicts with it.
    pub(super) fn start(&mut self, access: Access, ranges: Vec<Range<u64>>) -> Option<JobId> {
        let lock = (access, ranges);
        let has_conflict =
            self.locks.values().chain(&self.waiting).any(|other| is_conflict(&lock, other));
        if has_conflict {
            self.waiting.push(lock);
            return None;
        }
        self.last_id += 1;
        self.locks.insert(JobId(self.last_id), lock);
        Some(JobId(self.last_id))
    }

    /// Whether a request of this block waits for the lock of `job`.
    pub(super) fn is_blocking(&self, job: JobId) -> bool {
        self.waiting.iter().any(|request| is_conflict(&self.locks[&job], request))
    }

    /// Ends a block. A job that still waits repeats its request in the next one.
    pub(super) fn clear_waiting(&mut self) {
        self.waiting.clear();
    }

    /// Returns the first position that a running job can move.
    pub(super) fn find_first_written(&self) -> Option<u64> {
        let written = self.locks.values().filter(|(access, _)| *access == Access::Write);
        written.flat_map(|(_, ranges)| ranges).map(|range| range.start).min()
    }

    /// Records that `auditor` has left the running jobs, since a new process joins none of them.
    pub(super) fn record_restart(&mut self, auditor: AuditorId) {
        self.restarts.extend(self.locks.keys().map(|&job| (job, auditor)));
    }

    pub(super) fn is_running(&self, job: JobId) -> bool {
        self.locks.contains_key(&job)
    }

    pub(super) fn has_left(&self, job: JobId, auditor: AuditorId) -> bool {
        self.restarts.contains(&(job, auditor))
    }

    /// Records that `auditor` has lost its shares at `positions` of the generations below `height`.
    pub(super) fn record_loss(&mut self, auditor: AuditorId, positions: Range<u64>, height: u64) {
        // A checkpoint stages its totals after all positions that it locks.
        let is_unbounded = positions.end == u64::MAX;
        let lost = (Access::Read, vec![positions]);
        let jobs = self.locks.iter().filter(|(_, lock)| is_unbounded || is_conflict(lock, &lost));
        self.losses.extend(jobs.map(|(&job, _)| ((job, auditor), height)));
    }

    /// Whether the rows of `generation` that `auditor` has acknowledged to `job` count as lost.
    pub(super) fn has_lost_rows(&self, job: JobId, auditor: AuditorId, generation: u64) -> bool {
        self.losses.get(&(job, auditor)).is_some_and(|&height| generation < height)
    }

    pub(super) fn end(&mut self, job: JobId) {
        self.locks.remove(&job);
        self.restarts.retain(|&(other, _)| other != job);
        self.losses.retain(|&(other, _), _| other != job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_job_goes_before_later_requests_of_its_block() {
        let mut jobs = Jobs::default();
        let start = |jobs: &mut Jobs, access, range| jobs.start(access, vec![range]);
        let reader = start(&mut jobs, Access::Read, 0..10).unwrap();
        assert_eq!(start(&mut jobs, Access::Write, 0..20), None);
        assert_eq!(start(&mut jobs, Access::Read, 10..20), None);
        assert!(start(&mut jobs, Access::Write, 20..30).is_some());
        jobs.clear_waiting();
        jobs.end(reader);
        assert!(start(&mut jobs, Access::Write, 0..20).is_some());
    }
}
