//! Which release each node runs, and what keeps an upgrade from advancing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use curlew_crypto::Digest;
use curlew_ledger_client::LedgerSession;
use curlew_messages::activation::{ActivationThresholds, list_lagging_firms};
use curlew_messages::shards::ReplicaId;
use curlew_messages::upgrade::{ProtocolChange, UpgradeStage, VersionReport};
use curlew_messages::{FirmId, Network, NodeId, ProtocolVersion};
use serde::Serialize;

/// How long a new session waits for its connections to all ledger nodes.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The ledger nodes' reports at one roster.
pub struct Releases {
    network: Arc<Network>,
    reports: BTreeMap<FirmId, VersionReport>,
    /// The latest version of each node that runs.
    latest_versions: BTreeMap<NodeId, u8>,
    /// Whether a quorum has confirmed that `network` is that of the latest block.
    is_recent: bool,
    /// By member, the number of its gateway processes, if known.
    replica_counts: Vec<u8>,
}

/// The output of `curlew protocol status`.
#[derive(Serialize)]
pub struct ProtocolStatus {
    /// The version of the ledger and the firms' nodes.
    pub protocol_version: u8,
    /// The version of the gateways.
    pub member_version: u8,
    /// The version of the upgrade in progress.
    pub prepared_version: Option<u8>,
    /// `approved` or `forced`, from the motion `activate` until the version starts.
    pub activation: Option<&'static str>,
    /// What needs an operator's action, in words.
    pub problems: Vec<String>,
    /// The different results of the block at which ledger nodes have stopped, by descending support.
    pub divergence: Vec<ResultGroup>,
    /// Every ledger node, auditor and gateway.
    pub nodes: Vec<NodeRelease>,
}

/// The ledger nodes that have one result for a block.
#[derive(Serialize)]
pub struct ResultGroup {
    height: u64,
    digest: Digest,
    nodes: Vec<String>,
    /// Those that have sent a signature share for it.
    signers: Vec<String>,
}

/// The release of one node.
#[derive(Serialize)]
pub struct NodeRelease {
    /// The node.
    pub name: String,
    /// `ledger`, `auditor` or `gateway`.
    pub role: &'static str,
    /// Ascending; empty if the node is unreachable.
    pub supported_versions: Vec<u8>,
    /// Whether it is not known to support the prepared version, or else the one in force.
    pub lagging: bool,
}

impl Releases {
    /// Asks every ledger node of `session`.
    pub async fn fetch(session: &mut LedgerSession) -> Self {
        let wait_for_connections = async {
            while !session.network().firms().all(|it| session.is_connected(NodeId::Ledger(it))) {
                session.poll().await;
            }
        };
        let _ = tokio::time::timeout(CONNECTION_TIMEOUT, wait_for_connections).await;
        let query = session.run_query(|it| async move { it.client.fetch_version_reports().await });
        let reports = query.await;
        Self::new(session.network().clone(), reports, session.check_recency().is_ok())
    }

    /// An auditor or gateway counts with the version that f + 1 ledger nodes confirm, so f of them can
    /// neither raise nor lower it.
    fn new(
        network: Arc<Network>,
        reports: BTreeMap<FirmId, VersionReport>,
        is_recent: bool,
    ) -> Self {
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        let peers = reports.values().flat_map(|it| BTreeMap::from_iter(it.peers.iter().copied()));
        peers.for_each(|(node, version)| claims.entry(node).or_default().push(version));
        let confirmed = claims.into_iter().filter_map(|(node, mut versions)| {
            versions.sort_unstable();
            Some((node, *versions.iter().nth_back(network.max_faulty_firm_count())?))
        });
        let own = reports.iter().map(|(&firm, it)| (NodeId::Ledger(firm), it.latest_version));
        let latest_versions = confirmed.chain(own).collect();
        Self { latest_versions, network, reports, is_recent, replica_counts: Vec::new() }
    }

    /// Also lists the stopped gateway processes, given [`Status::replica_counts`](curlew_messages::maintenance::Status).
    pub fn with_replica_counts(self, replica_counts: Vec<u8>) -> Self {
        Self { replica_counts, ..self }
    }

    /// Fails if `change` would stop nodes that run now.
    pub fn check_change(&self, change: ProtocolChange) -> anyhow::Result<()> {
        let versions = self.network.versions();
        match change {
            _ if versions.apply_change(change)? == versions => {}
            ProtocolChange::Prepare(version) if version == versions.protocol_version => {
                let names = self.join_names(self.list_ledger_nodes(|it| it > Some(version)));
                ensure!(
                    names.is_empty(),
                    "roll back {names} first: without the preparation, a later release writes no snapshot"
                );
            }
            ProtocolChange::Require(version) => self.check_gateways(version)?,
            _ => {}
        }
        Ok(())
    }

    fn check_gateways(&self, version: u8) -> anyhow::Result<()> {
        let gateways = self.list_nodes().filter(|it| it.as_replica().is_some());
        let names = self.join_names(gateways.filter(|&it| self.get_version(it) < Some(version)));
        ensure!(
            names.is_empty(),
            "these gateways lack version {version} or are unreachable: {names}. With --force they \
             stop until their members upgrade them"
        );
        Ok(())
    }

    /// Summarizes the reports.
    pub fn to_status(&self) -> ProtocolStatus {
        let versions = self.network.versions();
        let target = versions.get_prepared_version().unwrap_or(versions.protocol_version);
        let describe_node = |node| {
            let latest = self.get_version(node);
            let get_earliest =
                |it: u8| it.saturating_sub(1).max(ProtocolVersion::FIRST_ROLLING.into());
            NodeRelease {
                name: self.network.get_name(node),
                role: match node {
                    NodeId::Ledger(_) => "ledger",
                    NodeId::Auditor(_) => "auditor",
                    _ => "gateway",
                },
                supported_versions: latest
                    .into_iter()
                    .flat_map(|it| get_earliest(it)..=it)
                    .collect(),
                lagging: latest < Some(target),
            }
        };
        let divergence = self.group_results();
        let staleness = "the ledger has halted or no quorum of its nodes is reachable, so the versions in force may be outdated";
        let problems = [
            self.describe_divergence(&divergence),
            self.describe_unprepared(),
            self.describe_wait(),
            (!self.is_recent).then(|| staleness.into()),
        ];
        ProtocolStatus {
            protocol_version: versions.protocol_version,
            member_version: versions.member_version,
            prepared_version: versions.get_prepared_version(),
            activation: match versions.upgrade {
                Some(UpgradeStage::Approved { is_forced: false }) => Some("approved"),
                Some(UpgradeStage::Approved { is_forced: true }) => Some("forced"),
                _ => None,
            },
            problems: problems.into_iter().flatten().collect(),
            divergence,
            nodes: self.list_nodes().map(describe_node).collect(),
        }
    }

    fn group_results(&self) -> Vec<ResultGroup> {
        let mut groups = BTreeMap::new();
        for (&firm, report) in &self.reports {
            let Some(dispute) = report.dispute else { continue };
            let (height, digest) = (dispute.height, dispute.digest);
            let name = self.network.get_name(NodeId::Ledger(firm));
            let empty = ResultGroup { height, digest, nodes: Vec::new(), signers: Vec::new() };
            let group = groups.entry((height, digest)).or_insert(empty);
            group.signers.extend(dispute.is_signed.then(|| name.clone()));
            group.nodes.push(name);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_key(|group| std::cmp::Reverse(group.nodes.len()));
        groups
    }

    /// A result that 2f + 1 nodes oppose has had no quorum, and so no honest share.
    fn describe_divergence(&self, groups: &[ResultGroup]) -> Option<String> {
        let ([first, others @ ..], faulty_count) = (groups, self.network.max_faulty_firm_count())
        else {
            return None;
        };
        let list_names = |groups: &[ResultGroup]| {
            Vec::from_iter(groups.iter().flat_map(|it| it.nodes.clone())).join(", ")
        };
        let (height, support) = (first.height, first.nodes.len());
        Some(if groups.iter().map(|it| it.nodes.len()).sum::<usize>() <= faulty_count {
            format!(
                "{} cannot certify block {height}; if the ledger advances, they must run the release \
                 of the other ledger nodes",
                list_names(groups)
            )
        } else if support > 2 * faulty_count && !others.is_empty() {
            format!(
                "the ledger has halted at block {height}, for which {} have another result than \
                 {support} nodes; start them with the release of those nodes",
                list_names(others)
            )
        } else {
            format!(
                "ledger nodes disagree on block {height}, and no result has {} reports; change no \
                 release until each firm has confirmed that its node is not among the signers",
                2 * faulty_count + 1
            )
        })
    }

    fn describe_unprepared(&self) -> Option<String> {
        let versions = self.network.versions();
        let allowed = versions.get_prepared_version().unwrap_or(versions.protocol_version);
        let names = self.join_names(self.list_ledger_nodes(|it| it > Some(allowed)));
        (!names.is_empty()).then(|| {
            format!(
                "{names} run a release whose version is not prepared, so blocks are slower and they \
                 write no snapshot; approve `curlew protocol prepare {}`, or start the previous \
                 release there",
                allowed + 1
            )
        })
    }

    fn describe_wait(&self) -> Option<String> {
        let version = self.network.versions().get_prepared_version()?;
        let thresholds = ActivationThresholds::find(&self.network, version)?;
        let ready_count = self.list_ledger_nodes(|it| it >= Some(version)).count();
        let lagging_count = list_lagging_firms(&self.network, version, &self.latest_versions).len();
        Some(format!(
            "version {version} starts once {} ledger nodes have it ({ready_count} do), and the lagging \
             auditors are of at most {} firms (they are of {lagging_count})",
            thresholds.attestation_count, thresholds.max_lagging_firm_count
        ))
    }

    fn get_version(&self, node: NodeId) -> Option<u8> {
        self.latest_versions.get(&node).copied()
    }

    /// The roster's nodes, and the further gateway processes that run or are configured.
    fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.network.nodes().filter(|it| !matches!(it, NodeId::Operator(_)));
        let mut replicas = BTreeSet::from_iter(self.latest_versions.keys().copied());
        for (member, _) in self.network.nodes().filter_map(NodeId::as_replica) {
            let count = self.replica_counts.get(usize::from(member.0)).copied().unwrap_or(0);
            replicas
                .extend(ReplicaId::list(count.into()).map(|it| NodeId::from_replica(member, it)));
        }
        nodes.chain(replicas.into_iter().filter(|it| matches!(it, NodeId::Replica(..))))
    }

    fn list_ledger_nodes(
        &self,
        has_version: impl Fn(Option<u8>) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        self.network
            .firms()
            .map(NodeId::Ledger)
            .filter(move |&it| has_version(self.get_version(it)))
    }

    fn join_names(&self, nodes: impl Iterator<Item = NodeId>) -> String {
        Vec::from_iter(nodes.map(|node| self.network.get_name(node))).join(", ")
    }
}

#[cfg(test)]
mod tests;
