//! A re-audit in a version 1 snapshot. An unfinished one is carried over, because release 0.1.0 can
//! neither finish nor cancel one whose policy its ledger nodes have lost.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{Claim, ReauditStatus, RuleVersion};
use curlew_messages::maintenance::{JobId, PositionSet};
use serde::Deserialize;

use crate::maintenance::driver::{JobHeader, RetryState};
use crate::maintenance::reaudit::attempt::{self, ReauditTask};
use crate::maintenance::round::Round;

#[derive(Deserialize)]
pub(crate) struct Reaudit {
    status: ReauditStatus,
    start_time_ms: u64,
    waiting: BTreeMap<u64, Task>,
    running: BTreeMap<JobId, (Task, Attempt)>,
    multiplication_budget: u64,
    _failure_rates: BTreeMap<AuditorId, (u64, u64)>,
    _suspects: BTreeMap<AuditorId, u64>,
}

#[derive(Deserialize)]
struct Task {
    range: Range<u64>,
    positions: Option<PositionSet>,
    _repair: Option<Unfinished>,
    due_ms: u64,
    failure_count: u32,
}

#[derive(Deserialize)]
struct Attempt {
    job: JobId,
    rule_version: RuleVersion,
    _range: Range<u64>,
    _positions: Option<PositionSet>,
    _suspects: Vec<AuditorId>,
    lost: Vec<AuditorId>,
    step: Step,
}

#[derive(Deserialize)]
enum Step {
    Claiming(Round<Claim>),
    Voting(Unfinished),
}

impl From<Task> for ReauditTask {
    fn from(Task { range, positions, due_ms, failure_count, .. }: Task) -> Self {
        Self {
            range,
            retry: RetryState {
                attempt_count: failure_count + u32::from(positions.is_some()),
                due_ms,
                failure_count,
                ..RetryState::default()
            },
            details: positions,
        }
    }
}

impl super::Reaudit {
    /// Converts the re-audit at `index`. Release 0.1.0 offered a job to the lowest index first.
    pub(in crate::maintenance::reaudit) fn from_version_1((index, old): (u64, Reaudit)) -> Self {
        let running = old.running.into_values().map(|(task, old)| {
            let Step::Claiming(round) = old.step;
            let header = JobHeader::new(old.job, round.opened_at);
            (
                header,
                attempt::Attempt::new(old.rule_version, task.into(), false, old.lost, None, round),
            )
        });
        Self {
            status: old.status,
            start_time_ms: old.start_time_ms,
            waiting: old.waiting.into_iter().map(|(start, task)| (start, task.into())).collect(),
            running: running.collect(),
            is_cancelled: false,
            last_job: Some(JobId(index)),
            is_stalled: true,
            has_fixed_rank: true,
            itemized_until_ms: 0,
            multiplication_budget: old.multiplication_budget,
            skipped: Default::default(),
            first_preemption_ms: None,
            stranded: Default::default(),
            has_full_jobs: false,
        }
    }
}
