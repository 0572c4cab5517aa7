//! The state of a local cluster's processes.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::PathBuf;

use curlew_crypto::COMMITTEE_SIZE;
use futures::future::try_join_all;
use serde::Serialize;

use super::monitoring::{Probe, check_probe};
use super::{LocalCluster, Node, Role};

/// The output of `curlew cluster status`.
#[derive(Debug, Serialize)]
pub struct ClusterStatus {
    /// A summary of `nodes`.
    pub health: Health,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
}

/// Whether a cluster can audit payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every node is ready.
    Healthy,
    /// Some are not, but a ledger quorum, auditors of 7 firms and a gateway are.
    Degraded,
    /// Nodes run, but fewer than that are ready.
    Unavailable,
    /// No node runs.
    Down,
}

/// The state of one node.
#[derive(Debug, Serialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Its audit firm; a gateway has none.
    pub firm: Option<String>,
    /// Its process, if it runs.
    pub pid: Option<u32>,
    /// Its durable state.
    pub data_directory: PathBuf,
    /// Whether it has a process.
    pub running: bool,
    /// Whether its `/ready` endpoint succeeds.
    pub ready: bool,
    /// Where it serves `/health`, `/ready` and `/metrics`.
    pub monitoring_address: SocketAddr,
    /// Its configuration.
    pub config_file: PathBuf,
    /// Its log.
    pub log_file: PathBuf,
}

impl LocalCluster {
    /// Probes every node.
    pub async fn get_status(&self) -> anyhow::Result<ClusterStatus> {
        let nodes = try_join_all(self.nodes.iter().map(get_node_status)).await?;
        let select_ready = |role| nodes.iter().filter(move |node| node.ready && node.role == role);
        let auditing_firms: HashSet<_> = select_ready(Role::Auditor).map(|n| &n.firm).collect();
        let health = if nodes.iter().all(|node| node.ready) {
            Health::Healthy
        } else if select_ready(Role::Ledger).count() >= self.network.firm_quorum()
            && auditing_firms.len() >= COMMITTEE_SIZE
            && select_ready(Role::Gateway).count() > 0
        {
            Health::Degraded
        } else if nodes.iter().any(|node| node.running) {
            Health::Unavailable
        } else {
            Health::Down
        };
        Ok(ClusterStatus { health, nodes })
    }
}

async fn get_node_status(node: &Node) -> anyhow::Result<NodeStatus> {
    let pid = node.pid_file().read_pid()?;
    let monitoring_address = node.read_monitoring_address()?;
    Ok(NodeStatus {
        name: node.name.clone(),
        role: node.role,
        firm: node.firm.clone(),
        pid,
        data_directory: node.data_directory(),
        running: pid.is_some(),
        ready: pid.is_some() && check_probe(monitoring_address, Probe::Readiness).await.is_ok(),
        monitoring_address,
        config_file: node.config_file(),
        log_file: node.log_file(),
    })
}
