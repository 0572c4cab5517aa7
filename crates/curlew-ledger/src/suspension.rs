//! Which auditors are left out of new draws, and when they return.
//!
//! Three things suspend an auditor, and no single member can cause any of them: silence while a
//! majority of auditors reports, missing acknowledgements for more than a third of the members,
//! and a vote that contradicts a verdict.

use std::collections::BTreeSet;

use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::roster::Status;
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// A probe lasts at least this many blocks, so that it stretches when congestion slows them down.
const MIN_PROBE_BLOCK_COUNT: u64 = 8;
/// A suspended auditor without any new report for this long is down, and not just slow.
const SILENCE_MS: u64 = 3000;
/// The first penalty; each further one doubles it, up to [`MAX_PENALTY_MS`].
const MIN_PENALTY_MS: u64 = 10_000;
const MAX_PENALTY_MS: u64 = 600_000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct AuditorState {
    is_suspended: bool,
    is_retired: bool,
    /// The latest block that found the auditor absent by its overdue acknowledgements.
    absence_height: u64,
    /// A block that the auditor must report having processed within the silence timeout.
    probe: Option<Instant>,
    last_report_ms: u64,
    /// The greatest height that it reported, timely or not, and when.
    latest_report: Instant,
    /// The members whose latest closed batch on this auditor lacks one of its acknowledgements.
    unserved_members: BTreeSet<MemberId>,
    penalty_ms: u64,
    penalty_end_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Suspensions(Vec<AuditorState>);

impl Suspensions {
    pub(crate) fn new(auditor_count: usize) -> Self {
        Self(vec![AuditorState::default(); auditor_count])
    }

    /// Forgets retired auditors. A new one is suspended until its first timely report, so it is not
    /// drawn before its process runs.
    pub(crate) fn apply_roster(&mut self, network: &Network) {
        let admitted = AuditorState { is_suspended: true, ..AuditorState::default() };
        self.0.resize(network.auditor_records().len(), admitted);
        for (state, (.., status)) in self.0.iter_mut().zip(network.auditor_records()) {
            if status == Status::Retired {
                *state = AuditorState { is_retired: true, ..AuditorState::default() };
            }
        }
    }

    pub(crate) fn is_suspended(&self, auditor: AuditorId) -> bool {
        self.0[usize::from(auditor.0)].is_suspended
    }

    /// Whether `auditor` was found absent after `instant`, and is suspended.
    pub(crate) fn is_absent_after(&self, auditor: AuditorId, instant: Instant) -> bool {
        let state = &self.0[usize::from(auditor.0)];
        state.is_suspended && state.absence_height > instant.height
    }

    pub(crate) fn list_suspended(&self) -> Vec<AuditorId> {
        (0..self.0.len() as u16).map(AuditorId).filter(|&id| self.is_suspended(id)).collect()
    }

    /// Returns the auditors that are suspended for their reports: those that send none, and those
    /// that only send them late.
    pub(crate) fn list_silent_and_slow(&self, now: Instant) -> (Vec<AuditorId>, Vec<AuditorId>) {
        let get_state = |id: &AuditorId| &self.0[usize::from(id.0)];
        let late = self
            .list_suspended()
            .into_iter()
            .filter(|id| now.time_ms >= get_state(id).penalty_end_ms);
        late.partition(|id| {
            now.confirmed_ms - get_state(id).latest_report.confirmed_ms >= SILENCE_MS
        })
    }

    /// Records that `auditor` has processed the blocks up to `reported_height`.
    pub(crate) fn record_report(&mut self, auditor: AuditorId, reported_height: u64, now: Instant) {
        let state = &mut self.0[usize::from(auditor.0)];
        if (state.latest_report.height + 1..now.height).contains(&reported_height) {
            state.latest_report = Instant { height: reported_height, ..now };
        }
        // A replayed report names an old height, and one signed in advance a future height.
        if state
            .probe
            .take_if(|probe| (probe.height..now.height).contains(&reported_height))
            .is_some()
        {
            state.last_report_ms = now.time_ms;
            state.is_suspended &= now.time_ms < state.penalty_end_ms;
        }
    }

    /// Records whether `auditor` acknowledged all its accepted transactions in a batch of `member`.
    pub(crate) fn record_participation(
        &mut self,
        network: &Network,
        auditor: AuditorId,
        member: MemberId,
        has_acknowledged: bool,
        now: Instant,
    ) {
        let state = &mut self.0[usize::from(auditor.0)];
        if has_acknowledged || state.is_suspended {
            state.unserved_members.remove(&member);
            return;
        }
        state.unserved_members.insert(member);
        if is_sufficient_evidence(network, state.unserved_members.len()) {
            self.penalize_within_limit(network, auditor, now);
        }
    }

    /// Records that `auditor` has owed acknowledgements to `unserved_count` members for `overdue_ms`.
    /// If it has been silent as long, it gets no penalty and returns with its next timely report.
    pub(crate) fn record_absence(
        &mut self,
        network: &Network,
        auditor: AuditorId,
        unserved_count: usize,
        overdue_ms: u64,
        now: Instant,
    ) {
        let state = &mut self.0[usize::from(auditor.0)];
        if !is_sufficient_evidence(network, unserved_count) {
            return;
        }
        state.absence_height = now.height;
        if state.is_suspended {
            return;
        }
        if state.probe.is_some_and(|probe| now.time_ms - probe.time_ms >= overdue_ms) {
            state.suspend();
        } else {
            self.penalize_within_limit(network, auditor, now);
        }
    }

    /// Members that collude can withhold shares from anyone, so they must not be able to narrow the
    /// draw to auditors of their choice.
    fn penalize_within_limit(&mut self, network: &Network, auditor: AuditorId, now: Instant) {
        let penalized = self.0.iter().filter(|state| now.time_ms < state.penalty_end_ms);
        if penalized.count() < (network.auditors().count() / 10).max(3) {
            self.penalize(auditor, now);
        }
    }

    /// Suspends `auditor` for a time, however promptly it reports.
    pub(crate) fn penalize(&mut self, auditor: AuditorId, now: Instant) {
        let state = &mut self.0[usize::from(auditor.0)];
        if state.is_retired || now.time_ms < state.penalty_end_ms {
            return;
        }
        let is_repeated = now.time_ms < state.penalty_end_ms + MAX_PENALTY_MS;
        let doubled_ms = if is_repeated { 2 * state.penalty_ms } else { 0 };
        state.penalty_ms = doubled_ms.clamp(MIN_PENALTY_MS, MAX_PENALTY_MS);
        state.penalty_end_ms = now.time_ms + state.penalty_ms;
        state.suspend();
    }

    /// Suspends the auditors whose probe has expired, and starts new probes.
    pub(crate) fn advance(&mut self, network: &Network, now: Instant, has_new_batch: bool) {
        let timeout_ms = network.genesis().parameters.silence_timeout_ms;
        let current: Vec<_> = self.0.iter_mut().filter(|state| !state.is_retired).collect();
        let mut report_times: Vec<_> = current.iter().map(|state| state.last_report_ms).collect();
        let majority_report_ms = *report_times.select_nth_unstable((current.len() - 1) / 2).1;
        for state in current {
            let expired = state.probe.filter(|probe| {
                now.time_ms - probe.time_ms > timeout_ms
                    && now.height - probe.height >= MIN_PROBE_BLOCK_COUNT
            });
            // When most auditors are silent, the fault is the ledger's or the network's.
            if expired.is_some_and(|probe| state.is_suspended || majority_report_ms > probe.time_ms)
            {
                state.suspend();
                state.probe = None;
            }
            if has_new_batch || state.is_suspended {
                state.probe.get_or_insert(now);
            }
        }
    }
}

fn is_sufficient_evidence(network: &Network, unserved_member_count: usize) -> bool {
    let active_members = network.member_records().filter(|(_, it)| it.status == Status::Active);
    unserved_member_count > (active_members.count() / 3).max(1)
}

impl AuditorState {
    fn suspend(&mut self) {
        self.is_suspended = true;
        self.unserved_members.clear();
    }
}
