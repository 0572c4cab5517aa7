//! When an auditor signs its next report.
//!
//! Every ledger node verifies each report, and every gateway each report with votes, so the
//! schedule trades a few milliseconds for about one report of each kind per block.

use std::collections::BTreeSet;

use crate::pacing::{Now, get_next_entry_time};

/// The least time between the last report and one that only shows progress.
const PROGRESS_INTERVAL_MS: u64 = 250;
/// The most reports of one kind that all auditors together send in a millisecond. More would not
/// fit in the blocks of a network with 1,000 auditors. See journal/scale.md.
const MAX_REPORTS_PER_MS: u64 = 5;

/// The batches that the next report covers.
#[derive(Default)]
pub(super) struct DueReport {
    pub(super) acknowledged: BTreeSet<u64>,
    pub(super) voted: BTreeSet<u64>,
    /// Batches that earlier reports failed to settle.
    pub(super) retried: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct ReportSchedule {
    pub(super) pending: DueReport,
    /// The batches whose attestations are due. They are an entry of their own.
    pub(super) attested: BTreeSet<u64>,
    last_attestation_ms: u64,
    /// Whether the ledger expects a sign of life.
    pub(super) is_progress_due: bool,
    /// When the pending votes stop waiting for further evaluations.
    votes_ready_ms: Option<u64>,
    min_interval_ms: u64,
    last_retry_ms: u64,
    last_vote_ms: u64,
    last_report_ms: u64,
}

impl ReportSchedule {
    pub(super) fn set_auditor_count(&mut self, auditor_count: usize) {
        self.min_interval_ms = auditor_count as u64 / MAX_REPORTS_PER_MS;
    }

    /// Returns when a report may follow the one of its kind that was sent at `sent_ms`.
    pub(super) fn get_next_report_time(&self, block_time_ms: u64, sent_ms: u64) -> u64 {
        get_next_entry_time(block_time_ms, sent_ms).max(sent_ms + self.min_interval_ms)
    }

    /// Returns the next report if it is due. `is_evaluating` tells whether a batch awaits answers.
    pub(super) fn poll_report(
        &mut self,
        now: Now,
        vote_linger_ms: u64,
        is_evaluating: impl Fn(u64) -> bool,
    ) -> Option<DueReport> {
        let now_ms = now.time_ms;
        if !self.pending.voted.is_empty() {
            let ready_ms = self.votes_ready_ms.get_or_insert(now_ms + vote_linger_ms);
            if *ready_ms > now_ms && !self.pending.voted.iter().any(|&batch| is_evaluating(batch)) {
                *ready_ms = now_ms;
            }
        }
        self.get_due_time(now.block_time_ms).filter(|&due_ms| now_ms >= due_ms)?;
        let mut report = std::mem::take(&mut self.pending);
        if self.get_vote_time(now.block_time_ms).is_some_and(|due_ms| now_ms >= due_ms) {
            (self.votes_ready_ms, self.last_vote_ms) = (None, now_ms);
        } else {
            self.pending.voted = std::mem::take(&mut report.voted);
        }
        if !report.retried.is_empty() {
            self.last_retry_ms = now_ms;
        }
        (self.is_progress_due, self.last_report_ms) = (false, now_ms);
        Some(report)
    }

    /// Returns the batches to attest if their entry is due.
    pub(super) fn poll_attestations(&mut self, now: Now) -> Option<BTreeSet<u64>> {
        self.get_attestation_time(now.block_time_ms).filter(|&due_ms| now.time_ms >= due_ms)?;
        self.last_attestation_ms = now.time_ms;
        Some(std::mem::take(&mut self.attested))
    }

    /// Returns when [`Self::poll_attestations`] yields batches without further input.
    pub(super) fn get_attestation_time(&self, block_time_ms: u64) -> Option<u64> {
        self.attested.first()?;
        Some(self.get_next_report_time(block_time_ms, self.last_attestation_ms))
    }

    /// Returns when [`Self::poll_report`] yields a report without further input.
    pub(super) fn get_due_time(&self, block_time_ms: u64) -> Option<u64> {
        let due_times = [
            // The commits that acknowledgements follow are paced already.
            (!self.pending.acknowledged.is_empty()).then_some(0),
            (!self.pending.retried.is_empty())
                .then(|| self.get_next_report_time(block_time_ms, self.last_retry_ms)),
            self.get_vote_time(block_time_ms),
            self.is_progress_due.then_some(self.last_report_ms + PROGRESS_INTERVAL_MS),
        ];
        due_times.into_iter().flatten().min()
    }

    fn get_vote_time(&self, block_time_ms: u64) -> Option<u64> {
        Some(self.votes_ready_ms?.max(self.get_next_report_time(block_time_ms, self.last_vote_ms)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_network_has_fewer_reports_from_each_auditor() {
        for (auditor_count, expected_count) in [(60, 5), (1000, 2)] {
            let mut schedule = ReportSchedule::default();
            schedule.set_auditor_count(auditor_count);
            let get_next = |&sent_ms: &u64| Some(schedule.get_next_report_time(1000, sent_ms));
            let times = std::iter::successors(Some(1000), get_next);
            assert_eq!(times.take_while(|&time_ms| time_ms < 1300).count(), expected_count);
        }
    }
}
