//! Collects the server's [observations](curlew_messages::diagnosis) of the other nodes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::NodeId;
use curlew_messages::diagnosis::{Diagnosis, NodeCounters, NodeObservation};
use curlew_messages::genesis::AuditorId;
use curlew_messages::lateness::HostDelays;
use curlew_messages::liveness::Condition;

use super::{Host, Server};
use crate::witness::BatchTiming;

#[derive(Default)]
pub(super) struct Observations {
    counters: BTreeMap<NodeId, NodeCounters>,
    connected_gateways: BTreeSet<NodeId>,
}

impl Observations {
    pub(super) fn record_connection(&mut self, peer: NodeId, is_connected: bool) {
        match is_connected && peer.as_replica().is_some() {
            true => self.connected_gateways.insert(peer),
            false => self.connected_gateways.remove(&peer),
        };
    }

    pub(super) fn record_heartbeat(&mut self, auditor: AuditorId, delays: HostDelays) {
        let counters = self.counters.entry(NodeId::Auditor(auditor)).or_default();
        counters.heartbeat_count += 1;
        counters.timer_ms = counters.timer_ms.saturating_add(delays.timer_ms.into());
        counters.commit_ms = counters.commit_ms.saturating_add(delays.commit_ms.into());
    }

    pub(super) fn record_timing(&mut self, timing: &BatchTiming) {
        let counters = self.counters.entry(NodeId::Gateway(timing.member)).or_default();
        counters.batch_count += 1;
        counters.acknowledgement_ms += timing.reference_ms;
        for &(holder, is_late) in &timing.holders {
            let counters = self.counters.entry(NodeId::Auditor(holder)).or_default();
            counters.batch_count += 1;
            counters.late_count += u64::from(is_late);
        }
    }
}

impl<H: Host> Server<H> {
    /// Returns what this node observes of every current node.
    pub fn create_diagnosis(&self, now_ms: u64) -> Diagnosis {
        let (network, height) = (self.host.get_network(), self.host.get_height());
        let slowness =
            self.audiences.get_audience(height).map(|it| it.slowness.clone()).unwrap_or_default();
        let (slow_auditors, slow_leaders) =
            (self.slow_auditors.list_auditors(now_ms), self.host.list_slow_leaders());
        let Observations { counters, connected_gateways } = &self.observations;
        let connected = BTreeSet::from_iter(connected_gateways.iter().map(|it| it.to_identity()));
        let observe = |node| {
            let (condition, is_slow, is_excluded) = match node {
                NodeId::Auditor(auditor) => (
                    self.heartbeats.get_condition(now_ms, &network, auditor),
                    slow_auditors.contains(&auditor),
                    slowness.auditors.contains(auditor),
                ),
                NodeId::Ledger(firm) => {
                    (None, slow_leaders.contains(&firm), slowness.leaders.contains(firm))
                }
                NodeId::Gateway(_) => {
                    ((!connected.contains(&node)).then_some(Condition::Unreachable), false, false)
                }
                _ => return None,
            };
            let counters = counters.get(&node).copied().unwrap_or_default();
            Some(NodeObservation { node, condition, is_slow, is_excluded, counters })
        };
        let nodes = network.nodes().filter(|&node| network.is_current(node));
        Diagnosis { height, nodes: nodes.filter_map(observe).collect() }
    }
}
