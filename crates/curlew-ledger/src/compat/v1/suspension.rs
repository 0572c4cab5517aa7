//! The suspensions of release 0.1.0, in which auditors signed progress reports.
//!
//! An idle block of that release can start or end a suspension, so its rules for that stay in force until
//! a block has an entry of an upgraded ledger node.

use std::collections::BTreeSet;

use curlew_messages::entry::EntryBody;
use curlew_messages::liveness::Condition;
use curlew_messages::{AuditorId, Network, NodeId};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// The least number of blocks that a probe lasts.
const MIN_PROBE_BLOCK_COUNT: u64 = 8;
/// A suspended auditor without a new report for this long is silent, and otherwise slow.
const SILENCE_MS: u64 = 3000;

#[derive(Clone, Serialize, Deserialize)]
struct AuditorState {
    is_suspended: bool,
    is_retired: bool,
    absence_height: u64,
    /// A block that the auditor must report having processed within the silence timeout.
    probe: Option<Instant>,
    last_report_ms: u64,
    /// The greatest height that it has reported, and when.
    latest_report: Instant,
    unserved_members: BTreeSet<MemberId>,
    penalty_ms: u64,
    penalty_end_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Suspensions(Vec<AuditorState>);

impl Suspensions {
    pub(super) fn list_silent_and_slow(&self, now: Instant) -> (Vec<AuditorId>, Vec<AuditorId>) {
        let late = ((0..).map(AuditorId).zip(&self.0))
            .filter(|(_, state)| state.is_suspended && now.time_ms >= state.penalty_end_ms);
        late.map(|(auditor, _)| auditor).partition(|auditor| {
            let report = self.0[usize::from(auditor.0)].latest_report;
            now.confirmed_ms - report.confirmed_ms >= SILENCE_MS
        })
    }
}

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
            outage_end_ms: 0,
        };
        let states = old.0.iter().cloned().map(convert).collect();
        Self { version_1: Some(old), ..Self::from_states(states) }
    }
}

impl super::Suspensions {
    /// Applies the progress report in `entry`, or ends the earlier rules if that release lacks the entry.
    pub(crate) fn apply_version_1_entry(&mut self, entry: &EntryBody, now: Instant) {
        let Some(mut old) = self.version_1.take() else { return };
        match entry {
            EntryBody::Report(report) => {
                let is_answered =
                    |probe: &mut Instant| (probe.height..now.height).contains(&report.height);
                if let Some(state) = old.0.get_mut(usize::from(report.auditor.0)) {
                    if (state.latest_report.height + 1..now.height).contains(&report.height) {
                        state.latest_report = Instant { height: report.height, ..now };
                    }
                    if state.probe.take_if(is_answered).is_some() {
                        state.last_report_ms = now.time_ms;
                        state.is_suspended &= now.time_ms < state.penalty_end_ms;
                    }
                }
            }
            EntryBody::Submission(_) => return,
            _ if matches!(entry.author(), NodeId::Ledger(_) | NodeId::Operator(_)) => return,
            _ => {}
        }
        *self = old.into();
    }

    /// Ends a block: suspends the auditors whose probe has expired, and starts probes if `is_report_due`.
    pub(crate) fn advance_version_1(
        &mut self,
        network: &Network,
        now: Instant,
        is_report_due: bool,
    ) {
        let Some(mut old) = self.version_1.take() else { return };
        let timeout_ms = network.genesis().parameters.silence_timeout_ms;
        let current = Vec::from_iter(old.0.iter_mut().filter(|state| !state.is_retired));
        let mut report_times = Vec::from_iter(current.iter().map(|state| state.last_report_ms));
        let majority_report_ms = *report_times.select_nth_unstable((current.len() - 1) / 2).1;
        for state in current {
            let is_expired = |probe: &mut Instant| {
                now.time_ms - probe.time_ms > timeout_ms
                    && now.height - probe.height >= MIN_PROBE_BLOCK_COUNT
                    && (state.is_suspended || majority_report_ms > probe.time_ms)
            };
            if state.probe.take_if(is_expired).is_some() {
                state.is_suspended = true;
                state.unserved_members.clear();
            }
            if is_report_due || state.is_suspended {
                state.probe.get_or_insert(now);
            }
        }
        *self = old.into();
    }
}
