//! Which auditors are left out of new draws, and when they return.
//!
//! Four things suspend an auditor, and no single member can cause any of them: `2f + 1` ledger nodes
//! that miss its heartbeats or find it [slow](slowness), missing acknowledgements for more than a third of the members, and a vote
//! that contradicts a verdict.

mod observers;
mod readmission;
mod slowness;
#[path = "compat/v1/suspension.rs"]
pub(crate) mod version_1;

use std::collections::BTreeSet;
use std::sync::Arc;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, MAX_AUDITOR_COUNT};
use curlew_messages::liveness::{Condition, Findings, LivenessReport};
use curlew_messages::roster::Status;
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

pub(crate) use self::observers::Observers;
pub(crate) use self::slowness::Slowness;
use crate::Instant;

/// The first penalty; each further one doubles it, up to [`MAX_PENALTY_MS`].
const MIN_PENALTY_MS: u64 = 10_000;
const MAX_PENALTY_MS: u64 = 600_000;

/// Returns the penalty that follows one of `previous_ms`, which ended at `previous_end_ms`.
fn compute_penalty_ms(previous_ms: u64, previous_end_ms: u64, now: Instant) -> u64 {
    let is_repeated = now.time_ms < previous_end_ms + MAX_PENALTY_MS;
    let doubled_ms = if is_repeated { 2 * previous_ms } else { 0 };
    doubled_ms.clamp(MIN_PENALTY_MS, MAX_PENALTY_MS)
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct AuditorState {
    is_retired: bool,
    /// What `2f + 1` ledger nodes have found.
    condition: Option<Condition>,
    /// The latest block that found the auditor absent by its overdue acknowledgements.
    absence_height: u64,
    /// When an absent auditor is penalized, unless the ledger nodes first find that it is down.
    penalty_due_ms: Option<u64>,
    /// The members whose latest closed batch on this auditor lacks one of its acknowledgements.
    unserved_members: BTreeSet<MemberId>,
    is_penalized: bool,
    penalty_ms: u64,
    penalty_end_ms: u64,
    /// The batches that were ordered before this time may lack its acknowledgements because of an outage.
    /// It is `u64::MAX` during that outage.
    #[serde(with = "curlew_messages::codec::since_v4")]
    outage_end_ms: u64,
}

impl AuditorState {
    /// Whether the auditor is suspended for its acknowledgements or its votes.
    fn is_accused(&self) -> bool {
        self.is_penalized || self.penalty_due_ms.is_some()
    }

    fn is_suspended(&self) -> bool {
        self.condition.is_some() || self.is_accused()
    }

    /// An outage that soon follows another excuses nothing, or a liar could withhold every acknowledgement.
    fn track_outage(&mut self, now: Instant, reconnection_ms: u64) {
        let end_ms = self.outage_end_ms;
        let is_repeated = end_ms > 0 && now.time_ms < end_ms.saturating_add(MIN_PENALTY_MS);
        match self.condition {
            Some(_) if !is_repeated => self.outage_end_ms = u64::MAX,
            None if end_ms == u64::MAX => self.outage_end_ms = now.time_ms + reconnection_ms,
            _ => {}
        }
    }

    fn penalize(&mut self, now: Instant) {
        if self.is_retired || self.is_penalized {
            return;
        }
        self.penalty_ms = compute_penalty_ms(self.penalty_ms, self.penalty_end_ms, now);
        self.penalty_end_ms = now.time_ms + self.penalty_ms;
        (self.is_penalized, self.penalty_due_ms) = (true, None);
        self.unserved_members.clear();
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Suspensions {
    states: Vec<AuditorState>,
    pub(crate) observers: Arc<Observers>,
    /// The source of the other fields while the blocks can be those of release 0.1.0.
    #[serde(with = "curlew_messages::codec::since_v3")]
    version_1: Option<version_1::Suspensions>,
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(crate) slowness: Arc<Slowness>,
    /// The latest block that accepted a transaction.
    #[serde(with = "curlew_messages::codec::since_v5")]
    acceptance_height: u64,
}

impl Suspensions {
    pub(crate) fn new(auditor_count: usize) -> Self {
        Self::from_states(vec![AuditorState::default(); auditor_count])
    }

    fn from_states(states: Vec<AuditorState>) -> Self {
        let auditors = (0..).map(AuditorId).zip(&states);
        let conditions = auditors.filter_map(|(id, state)| Some((id, state.condition?))).collect();
        let initial = Findings { auditor_count: states.len() as u16, conditions };
        let observers = Observers::new(initial).into();
        Self { states, observers, version_1: None, slowness: Arc::default(), acceptance_height: 0 }
    }

    /// Forgets retired auditors. A new one is silent until the ledger nodes report its heartbeats, so
    /// it is not drawn before its process runs.
    pub(crate) fn apply_roster(&mut self, network: &Network) {
        self.states.resize(network.auditor_records().len(), AuditorState::default());
        let records = network.auditor_records().zip(self.observers.list_conditions(network));
        for (state, ((.., status), condition)) in self.states.iter_mut().zip(records) {
            state.condition = condition;
            if status == Status::Retired {
                *state = AuditorState { is_retired: true, ..AuditorState::default() };
            } else if condition.is_some() {
                state.penalty_due_ms = None;
                state.unserved_members.clear();
            }
        }
    }

    /// Applies the `reports` of a block, and starts and ends the penalties that are due.
    pub(crate) fn advance(
        &mut self,
        network: &Network,
        reports: Vec<LivenessReport>,
        now: Instant,
    ) {
        let mut has_new_report = false;
        for mut report in reports {
            report.findings.conditions.retain(|id, _| usize::from(id.0) < MAX_AUDITOR_COUNT);
            has_new_report |= Arc::make_mut(&mut self.observers).add_report(report, now.height);
        }
        if has_new_report {
            self.apply_roster(network);
        }
        for state in &mut self.states {
            if network.protocol().excuses_outages {
                state.track_outage(now, network.genesis().parameters.silence_timeout_ms);
            }
            state.is_penalized = now.time_ms < state.penalty_end_ms;
            if state.penalty_due_ms.take_if(|due_ms| now.confirmed_ms >= *due_ms).is_some() {
                state.penalize(now);
            }
        }
    }

    /// Whether `auditor` is suspended for more than being slow, which affects only new draws.
    pub(crate) fn is_suspended(&self, auditor: AuditorId) -> bool {
        self.states[usize::from(auditor.0)].is_suspended()
    }

    /// Whether an outage of `auditor` can have cost it the shares of a batch that was `ordered_at`.
    pub(crate) fn is_excused(&self, auditor: AuditorId, ordered_at: Instant) -> bool {
        let state = &self.states[usize::from(auditor.0)];
        state.condition.is_none() && ordered_at.time_ms < state.outage_end_ms
    }

    /// Whether `auditor` was found absent after `instant`, and is suspended.
    pub(crate) fn is_absent_after(&self, auditor: AuditorId, instant: Instant) -> bool {
        let state = &self.states[usize::from(auditor.0)];
        state.is_suspended() && state.absence_height > instant.height
    }

    fn list_auditors(&self, predicate: impl Fn(&AuditorState) -> bool) -> Vec<AuditorId> {
        let auditors = (0..).map(AuditorId).zip(&self.states);
        auditors.filter_map(|(auditor, state)| predicate(state).then_some(auditor)).collect()
    }

    /// Returns the auditors that are left out of new draws.
    pub(crate) fn list_suspended(&self, network: &Network) -> Vec<AuditorId> {
        let needed = self.list_needed_lagging_auditors(network);
        let auditors = (0..self.states.len() as u16).map(AuditorId);
        auditors
            .filter(|&it| self.is_suspended(it) || self.slowness.auditors.contains(it))
            .filter(|auditor| !needed.contains(auditor))
            .collect()
    }

    /// Returns the auditors that are down, and those that lag or have only just become unreachable.
    pub(crate) fn list_silent_and_slow(&self, now: Instant) -> (Vec<AuditorId>, Vec<AuditorId>) {
        if let Some(old) = &self.version_1 {
            return old.list_silent_and_slow(now);
        }
        let unhealthy = self.list_auditors(|state| state.condition.is_some()).into_iter();
        unhealthy
            .partition(|id| self.states[usize::from(id.0)].condition == Some(Condition::Silent))
    }

    /// Returns the auditors from which no acknowledgement can be expected, or none if a new draw would
    /// seat suspended auditors too.
    pub(crate) fn list_replaceable(&self, network: &Network) -> Vec<AuditorId> {
        let mut auditors =
            self.list_auditors(|state| state.condition >= Some(Condition::Unreachable));
        if !auditors.is_empty() && self.list_eligible_firms(network).len() < COMMITTEE_SIZE {
            auditors.clear();
        }
        auditors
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
        let state = &mut self.states[usize::from(auditor.0)];
        if has_acknowledged || state.is_suspended() {
            state.unserved_members.remove(&member);
            return;
        }
        state.unserved_members.insert(member);
        if is_sufficient_evidence(network, state.unserved_members.len())
            && self.reserve_accusation(network, now)
        {
            self.penalize(auditor, now);
        }
    }

    /// Records that `auditor` owes overdue acknowledgements to `unserved_count` members. It leaves the
    /// draw at once, but gets no penalty if the ledger nodes then find that it is down.
    pub(crate) fn record_absence(
        &mut self,
        network: &Network,
        auditor: AuditorId,
        unserved_count: usize,
        now: Instant,
    ) {
        if !is_sufficient_evidence(network, unserved_count) {
            return;
        }
        let state = &mut self.states[usize::from(auditor.0)];
        state.absence_height = now.height;
        if !state.is_suspended() && !state.is_retired && self.reserve_accusation(network, now) {
            let timeout_ms = network.genesis().parameters.silence_timeout_ms;
            self.states[usize::from(auditor.0)].penalty_due_ms =
                Some(now.confirmed_ms + 2 * timeout_ms);
        }
    }

    /// Members that collude can withhold shares from anyone, so they must not be able to narrow the
    /// draw to auditors of their choice.
    fn count_remaining_accusations(&self, network: &Network) -> usize {
        let max_count = (network.auditors().count() / 10).max(3);
        max_count.saturating_sub(self.list_auditors(AuditorState::is_accused).len())
    }

    /// Suspends `auditor` for a time, whatever its heartbeats.
    pub(crate) fn penalize(&mut self, auditor: AuditorId, now: Instant) {
        self.states[usize::from(auditor.0)].penalize(now);
    }
}

/// Whether `member_count` members are enough to accuse an auditor.
pub(crate) fn is_sufficient_evidence(network: &Network, member_count: usize) -> bool {
    let active_members = network.member_records().filter(|(_, it)| it.status == Status::Active);
    member_count > (active_members.count() / 3).max(1)
}
