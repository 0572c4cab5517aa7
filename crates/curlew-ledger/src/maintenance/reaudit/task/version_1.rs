//! A re-audit in a version 1 snapshot. An unfinished one is carried over, because release 0.1.0 can
//! neither finish nor cancel one whose policy its ledger nodes have lost.

use std::collections::BTreeMap;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::maintenance::reaudit::ReauditStatus;
use serde::Deserialize;

use super::Piece;
use crate::maintenance::reaudit::attempt::Attempt;
use crate::maintenance::reaudit::blame::FailureRates;

#[derive(Deserialize)]
pub(crate) struct Task {
    status: ReauditStatus,
    start_time_ms: u64,
    waiting: BTreeMap<u64, Piece>,
    running: BTreeMap<JobId, (Piece, Attempt)>,
    multiplication_budget: u64,
    failure_rates: FailureRates,
    suspects: BTreeMap<AuditorId, u64>,
}

impl super::Task {
    /// Converts the task at `index`. Release 0.1.0 offered a job to the lowest index first.
    pub(in crate::maintenance::reaudit) fn from_version_1((index, old): (u64, Task)) -> Self {
        Self {
            status: old.status,
            start_time_ms: old.start_time_ms,
            waiting: old.waiting,
            running: old.running,
            is_cancelled: false,
            last_job: Some(JobId(index)),
            is_stalled: true,
            has_fixed_rank: true,
            multiplication_budget: old.multiplication_budget,
            blame: old.failure_rates.into(),
            suspects: old.suspects,
        }
    }
}
