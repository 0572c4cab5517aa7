//! A finished re-audit in a version 1 snapshot.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::AuditorId;
use crate::codec::Unfinished;
use crate::custody::reaudit::ReauditStatus;
use crate::custody::reaudit::blame::FailureRates;

#[derive(Deserialize)]
pub(crate) struct Task {
    status: ReauditStatus,
    start_time_ms: u64,
    _waiting: Vec<Unfinished>,
    _running: Vec<Unfinished>,
    multiplication_budget: u64,
    failure_rates: FailureRates,
    suspects: BTreeMap<AuditorId, u64>,
}

impl From<Task> for super::Task {
    fn from(old: Task) -> Self {
        Self {
            status: old.status,
            start_time_ms: old.start_time_ms,
            waiting: Default::default(),
            running: Default::default(),
            is_cancelled: false,
            last_job: None,
            is_stalled: false,
            multiplication_budget: old.multiplication_budget,
            blame: old.failure_rates.into(),
            suspects: old.suspects,
        }
    }
}
