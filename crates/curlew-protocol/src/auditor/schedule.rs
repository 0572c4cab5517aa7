//! When an auditor signs its next report.
//!
//! Every ledger node verifies each report, and every gateway each report with votes, so the
//! schedule trades a few milliseconds for about one report of each kind per block.

use std::collections::BTreeSet;

use crate::pacing::{Now, get_next_entry_time};

/// The least time between the last report and one that only shows progress.
const PROGRESS_INTERVAL_MS: u64 = 250;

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
    /// Whether the ledger expects a sign of life.
    pub(super) is_progress_due: bool,
    /// When the pending votes stop waiting for further evaluations.
    votes_ready_ms: Option<u64>,
    last_retry_ms: u64,
    last_vote_ms: u64,
    last_report_ms: u64,
}

impl ReportSchedule {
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

    /// Returns when [`Self::poll_report`] yields a report without further input.
    pub(super) fn get_due_time(&self, block_time_ms: u64) -> Option<u64> {
        let due_times = [
            // The commits that acknowledgements follow are paced already.
            (!self.pending.acknowledged.is_empty()).then_some(0),
            (!self.pending.retried.is_empty())
                .then(|| get_next_entry_time(block_time_ms, self.last_retry_ms)),
            self.get_vote_time(block_time_ms),
            self.is_progress_due.then_some(self.last_report_ms + PROGRESS_INTERVAL_MS),
        ];
        due_times.into_iter().flatten().min()
    }

    fn get_vote_time(&self, block_time_ms: u64) -> Option<u64> {
        Some(self.votes_ready_ms?.max(get_next_entry_time(block_time_ms, self.last_vote_ms)))
    }
}
