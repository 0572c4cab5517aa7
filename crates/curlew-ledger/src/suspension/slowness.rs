//! The slow auditors that are left out of new draws, and the slow leaders that are skipped.
//!
//! `2f + 1` [reports](curlew_messages::lateness) start an exclusion. It lasts for a penalty, and then for as
//! long as that many reports remain. It only saves time, so it ends whenever the network needs the node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_messages::Network;
use curlew_messages::block::{Event, SkippableEvent};
use curlew_messages::genesis::{AuditorId, FirmId, MAX_AUDITOR_COUNT};
use curlew_messages::lateness::SlowNodes;
use curlew_messages::liveness::{Condition, LivenessReport, list_observers};
use curlew_messages::roster::Status;
use serde::{Deserialize, Serialize};

use super::{AuditorState, Observers, Suspensions, compute_penalty_ms};
use crate::Instant;

/// A node's latest exclusion.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Exclusion {
    is_in_force: bool,
    penalty_ms: u64,
    /// The end of the penalty, or of the exclusion if that was later.
    end_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Exclusions<T: Ord>(BTreeMap<T, Exclusion>);

impl<T: Ord> Default for Exclusions<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Ord> Exclusions<T> {
    pub(crate) fn contains(&self, node: T) -> bool {
        self.0.get(&node).is_some_and(|exclusion| exclusion.is_in_force)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = T> {
        self.0.iter().filter(|(_, exclusion)| exclusion.is_in_force).map(|(&node, _)| node)
    }

    fn is_penalized(&self, node: T, now: Instant) -> bool {
        self.0.get(&node).is_some_and(|it| it.is_in_force && now.time_ms < it.end_ms)
    }

    /// Starts or continues the exclusions of `nodes`, and ends the others.
    fn set_nodes(&mut self, nodes: &[T], now: Instant) {
        for (_, exclusion) in self.0.iter_mut().filter(|(_, it)| it.is_in_force) {
            exclusion.end_ms = exclusion.end_ms.max(now.time_ms);
        }
        self.0.iter_mut().for_each(|(node, it)| it.is_in_force &= nodes.contains(node));
        for &node in nodes {
            let exclusion = self.0.entry(node).or_default();
            if !exclusion.is_in_force {
                let penalty_ms = compute_penalty_ms(exclusion.penalty_ms, exclusion.end_ms, now);
                *exclusion =
                    Exclusion { is_in_force: true, penalty_ms, end_ms: now.time_ms + penalty_ms };
            }
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slowness {
    pub(crate) observers: Observers<SlowNodes>,
    pub(crate) auditors: Exclusions<AuditorId>,
    pub(crate) leaders: Exclusions<FirmId>,
}

impl Slowness {
    /// Returns the auditors to suspend. A firm whose suspension is in force precedes the others.
    fn select_auditors(
        &self,
        network: &Network,
        states: &[AuditorState],
        now: Instant,
    ) -> Vec<AuditorId> {
        #[derive(Default)]
        struct Firm {
            slow: Vec<AuditorId>,
            is_eligible: bool,
            has_other_eligible_auditor: bool,
        }

        let (findings, quorum) = self.observers.list_findings(network);
        let mut firms = BTreeMap::<_, Firm>::new();
        for ((auditor, record, status), state) in network.auditor_records().zip(states) {
            let report_count = findings.iter().filter(|it| it.auditors.contains(&auditor)).count();
            // An auditor that was down returns with its heartbeats.
            let is_slow = (report_count >= quorum || self.auditors.is_penalized(auditor, now))
                && state.condition != Some(Condition::Silent)
                && status == Status::Active;
            let is_eligible = status == Status::Active && !state.is_suspended();
            let firm = firms.entry(record.firm).or_default();
            firm.slow.extend(is_slow.then_some(auditor));
            firm.is_eligible |= is_eligible;
            firm.has_other_eligible_auditor |= is_eligible && !is_slow;
        }
        let mut firms = Vec::from_iter(firms.into_values());
        firms.sort_by_key(|firm| !firm.slow.iter().any(|&it| self.auditors.contains(it)));
        let mut eligible_count = firms.iter().filter(|firm| firm.is_eligible).count();
        let mut selected = Vec::new();
        for firm in firms {
            let remaining_count =
                eligible_count - usize::from(firm.is_eligible && !firm.has_other_eligible_auditor);
            if remaining_count >= network.protocol().min_firm_count_without_slow_auditors {
                selected.extend(firm.slow);
                eligible_count = remaining_count;
            }
        }
        selected
    }

    /// Returns at most `f` leaders to skip. One that is skipped already precedes the others.
    fn select_leaders(&self, network: &Network, now: Instant) -> Vec<FirmId> {
        let (findings, quorum) = self.observers.list_findings(network);
        let mut leaders = Vec::from_iter(list_observers(network).map(|(firm, _)| firm));
        leaders.retain(|&firm| {
            findings.iter().filter(|it| it.leaders.contains(&firm)).count() >= quorum
                || self.leaders.is_penalized(firm, now)
        });
        leaders.sort_by_key(|&firm| !self.leaders.contains(firm));
        leaders.truncate(quorum / 2);
        leaders
    }
}

impl Suspensions {
    /// Applies the `reports` of a block. It must follow the block's other changes of the suspensions and
    /// of the roster, since those can leave too few firms.
    pub(crate) fn advance_slowness(
        &mut self,
        network: &Network,
        reports: Vec<LivenessReport<SlowNodes>>,
        now: Instant,
    ) {
        for mut report in reports {
            report.findings.auditors.retain(|id| usize::from(id.0) < MAX_AUDITOR_COUNT);
            Arc::make_mut(&mut self.slowness).observers.add_report(report, now.height);
        }
        let mut auditors = self.slowness.select_auditors(network, &self.states, now);
        if network.protocol().limits_slow_auditors {
            // Members can delay their deals to anyone, so this is their evidence too.
            let mut remaining = 0..self.count_remaining_accusations(network);
            auditors.sort_by_key(|&auditor| !self.slowness.auditors.contains(auditor));
            auditors.retain(|auditor| {
                self.states[usize::from(auditor.0)].is_accused() || remaining.next().is_some()
            });
        }
        let leaders = self.slowness.select_leaders(network, now);
        let Slowness { auditors: suspended, leaders: skipped, .. } = &*self.slowness;
        if auditors.len() + leaders.len() + suspended.iter().count() + skipped.iter().count() > 0 {
            let slowness = Arc::make_mut(&mut self.slowness);
            slowness.auditors.set_nodes(&auditors, now);
            slowness.leaders.set_nodes(&leaders, now);
        }
    }

    /// Returns the event that names the auditors that are suspended only as slow, if there are any.
    pub(crate) fn announce_slow_auditors(&self, network: &Network) -> Option<Event> {
        let slow =
            Vec::from_iter(self.slowness.auditors.iter().filter(|&it| !self.is_suspended(it)));
        (network.protocol().announces_slow_auditors && !slow.is_empty())
            .then(|| SkippableEvent::SlowAuditors(slow).into())
    }
}

impl crate::Ledger {
    /// Returns the firms whose views the ledger nodes nullify at once. There are none while a batch waits
    /// for further proposers, since the others may be too few to let it expire.
    pub fn list_skipped_leaders(&self) -> BTreeSet<FirmId> {
        if self.network.protocol().lifts_exclusions && self.state.awaits_proposers(&self.network) {
            return BTreeSet::new();
        }
        self.state.suspensions.slowness.leaders.iter().collect()
    }
}
