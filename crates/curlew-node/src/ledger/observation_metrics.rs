//! The metrics of what this ledger node observes of the other nodes.

use std::fmt;
use std::sync::Arc;

use curlew_messages::diagnosis::{Diagnosis, NodeObservation};
use curlew_messages::{Network, NodeId};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use tokio::sync::watch;

use crate::monitoring::Sample;

#[derive(Debug)]
pub(super) struct ObservationMetrics {
    pub(super) diagnosis: watch::Receiver<Diagnosis>,
    pub(super) network: watch::Receiver<Arc<Network>>,
}

impl Collector for ObservationMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (diagnosis, network) = (self.diagnosis.borrow().clone(), self.network.borrow().clone());
        let select = |has_role: fn(NodeId) -> bool, get_value: fn(&NodeObservation) -> u64| {
            let nodes = diagnosis.nodes.iter().filter(|it| has_role(it.node));
            Vec::from_iter(nodes.map(|it| (network.get_name(it.node), get_value(it)))).into_iter()
        };
        let is_auditor = |node| matches!(node, NodeId::Auditor(_));
        let is_gateway = |node| matches!(node, NodeId::Gateway(_));
        let is_firm_node = |node| !matches!(node, NodeId::Gateway(_));
        let is_client = |node| !matches!(node, NodeId::Ledger(_));
        let gauges = [
            (
                "slow_node",
                "1 while this node finds it slow",
                select(is_firm_node, |it| it.is_slow.into()),
            ),
            (
                "excluded_node",
                "1 while the ledger excludes it as slow",
                select(is_firm_node, |it| it.is_excluded.into()),
            ),
        ];
        let counters = [
            (
                "timed_batches",
                "Batches that an auditor held or a gateway dealt",
                select(is_client, |it| it.counters.batch_count),
            ),
            (
                "late_acknowledgements",
                "Those that the auditor acknowledged late",
                select(is_auditor, |it| it.counters.late_count),
            ),
            (
                "acknowledgement_milliseconds",
                "The times from their blocks until most holders had acknowledged the gateway's batches",
                select(is_gateway, |it| it.counters.acknowledgement_ms),
            ),
            (
                "heartbeats",
                "The auditor's heartbeats",
                select(is_auditor, |it| it.counters.heartbeat_count),
            ),
            (
                "reported_timer_milliseconds",
                "The delays of its timers that they report",
                select(is_auditor, |it| it.counters.timer_ms),
            ),
            (
                "reported_commit_milliseconds",
                "The durations of its commits that they report",
                select(is_auditor, |it| it.counters.commit_ms),
            ),
        ];
        let gauges =
            gauges.map(|(name, help, values)| Sample::gauge_by_label(name, help, "node", values));
        let counters =
            counters.map(|(name, help, values)| Sample::counter_by_node(name, help, values));
        gauges.iter().chain(&counters).try_for_each(|sample| sample.encode(&mut encoder))
    }
}
