//! The suspensions of release 0.1.0, in which auditors signed progress reports.

use std::collections::BTreeSet;

use curlew_messages::liveness::Condition;
use curlew_rules::MemberId;
use serde::Deserialize;

use crate::Instant;

#[derive(Deserialize)]
struct AuditorState {
    is_suspended: bool,
    is_retired: bool,
    absence_height: u64,
    _probe: Option<Instant>,
    _last_report_ms: u64,
    _latest_report: Instant,
    unserved_members: BTreeSet<MemberId>,
    penalty_ms: u64,
    penalty_end_ms: u64,
}

#[derive(Deserialize)]
pub(crate) struct Suspensions(Vec<AuditorState>);

impl From<Suspensions> for super::Suspensions {
    /// A suspended auditor counts as silent until the ledger nodes report its heartbeats.
    fn from(old: Suspensions) -> Self {
        let convert = |old: AuditorState| super::AuditorState {
            is_retired: old.is_retired,
            condition: old.is_suspended.then_some(Condition::Silent),
            absence_height: old.absence_height,
            unserved_members: old.unserved_members,
            penalty_ms: old.penalty_ms,
            penalty_end_ms: old.penalty_end_ms,
            is_penalized: false,
            penalty_due_ms: None,
        };
        Self::from_states(old.0.into_iter().map(convert).collect())
    }
}
