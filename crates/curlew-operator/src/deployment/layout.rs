//! The nodes of a local cluster and the paths of their files.

use std::net::SocketAddr;
use std::path::PathBuf;

use curlew_messages::Network;
use curlew_messages::roster::Status;
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_node::DataDirectory;
use curlew_node::config::NodeConfig;
pub use curlew_node::config::Role;
use serde::Deserialize;

use super::files::read_toml;
use super::pid_file::PidFile;

/// One process of a local cluster.
#[derive(Clone, Debug)]
pub struct Node {
    /// For example `f01-ledger`, `f01-a1` or, for the gateways of a member, `m01` and `m01-g2`.
    pub name: String,
    /// What the process runs.
    pub role: Role,
    /// The audit firm that runs the node; a gateway has none.
    pub firm: Option<String>,
    /// Holds the node's configuration, keys, log and data.
    pub directory: PathBuf,
}

impl Node {
    /// The default data directory, relative to the configuration.
    pub const DATA_DIRECTORY_NAME: &str = "data";

    /// The node's TOML configuration.
    pub fn config_file(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    /// The node's stdout and stderr.
    pub fn log_file(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// The node's durable state.
    pub fn data_directory(&self) -> PathBuf {
        self.directory.join(Self::DATA_DIRECTORY_NAME)
    }

    /// Reads the address of the node's monitoring endpoints from its configuration.
    pub fn read_monitoring_address(&self) -> anyhow::Result<SocketAddr> {
        Ok(self.read_common_config()?.monitoring_address)
    }

    /// Reads the path of the node's key from its configuration.
    pub fn read_key_file(&self) -> anyhow::Result<PathBuf> {
        Ok(self.directory.join(self.read_common_config()?.key_file))
    }

    /// States that the node's disk is lost, unless the node would run on its data directory anyway.
    pub fn accept_disk(&self) -> anyhow::Result<()> {
        let config = NodeConfig::load(self.role, &self.config_file())?;
        DataDirectory::new(&config, self.role).accept_disk().map(drop)
    }

    fn read_common_config(&self) -> anyhow::Result<NodeConfig> {
        #[derive(Deserialize)]
        struct CommonConfig {
            node: NodeConfig,
        }
        Ok(read_toml::<CommonConfig>(&self.config_file())?.node)
    }

    /// Identifies the node's process.
    pub fn pid_file(&self) -> PidFile {
        PidFile(self.directory.join("node.pid"))
    }
}

/// The root directory of a local cluster, or of one firm or member of a deployment.
#[derive(Clone, Debug)]
pub struct Layout(pub PathBuf);

impl Layout {
    /// The genesis. It is written last, so it marks a complete cluster.
    pub fn genesis_file(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// What the party of a deployment publishes. It is written last, so it marks a complete party.
    pub fn public_part_file(&self) -> PathBuf {
        self.0.join("public.json")
    }

    /// The client configuration of `member`.
    pub fn client_config_file(&self, member: &str) -> PathBuf {
        self.0.join("clients").join(format!("{member}.toml"))
    }

    /// The operator configuration of `firm`.
    pub fn operator_config_file(&self, firm: &str) -> PathBuf {
        self.0.join("operators").join(format!("{firm}.toml"))
    }

    /// Exists only if the ledger has a policy.
    pub fn policy_marker_file(&self) -> PathBuf {
        self.0.join("policy.initialized")
    }

    /// Holds the simulated round trip between parties, if one was set.
    pub fn round_trip_file(&self) -> PathBuf {
        self.0.join("round-trip-ms")
    }

    /// Holds the plans of unfinished commands.
    pub fn operations_directory(&self) -> PathBuf {
        self.0.join("operations")
    }

    /// Locked by the commands that create files or start processes.
    pub fn lock_file(&self) -> PathBuf {
        self.0.join("cluster.lock")
    }

    /// Returns the ledger node of `firm`.
    pub fn describe_ledger(&self, firm: &str) -> Node {
        self.describe_node(format!("{firm}-ledger"), Role::Ledger, Some(firm))
    }

    /// Returns the auditor `name` of `firm`.
    pub fn describe_auditor(&self, name: &str, firm: &str) -> Node {
        self.describe_node(name.into(), Role::Auditor, Some(firm))
    }

    /// Returns the gateway of `member`.
    pub fn describe_gateway(&self, member: &str) -> Node {
        self.describe_node(member.into(), Role::Gateway, None)
    }

    /// Returns the gateway processes of `member`: the first, and the further ones that are configured.
    pub fn list_gateways(&self, member: &str) -> Vec<Node> {
        let replicas = ReplicaId::list(MAX_REPLICA_COUNT);
        let nodes = replicas.map(|replica| self.describe_gateway(&replica.format_name(member)));
        nodes.take_while(|node| node.name == member || node.config_file().exists()).collect()
    }

    /// Returns the ledger nodes, the auditors and the gateways that are not retired, in that order.
    pub fn list_nodes(&self, network: &Network) -> Vec<Node> {
        self.list_nodes_by_status(network, |status| status != Status::Retired)
    }

    /// Like [`Self::list_nodes`], for the nodes whose status `is_selected` accepts.
    pub fn list_nodes_by_status(
        &self,
        network: &Network,
        is_selected: impl Fn(Status) -> bool,
    ) -> Vec<Node> {
        let firms = network.firm_records().filter(|&(.., status)| is_selected(status));
        let ledgers = firms.map(|(_, firm, _)| self.describe_ledger(&firm.name));
        let auditors = network.auditor_records().filter(|&(.., status)| is_selected(status));
        let auditors = auditors.filter_map(|(_, auditor, _)| {
            Some(self.describe_auditor(&auditor.name, &network.get_firm_record(auditor.firm)?.name))
        });
        let members =
            network.member_records().map(|(_, it)| it).filter(|it| is_selected(it.status));
        let gateways = members.flat_map(|member| self.list_gateways(&member.name));
        ledgers.chain(auditors).chain(gateways).collect()
    }

    /// The directory of the node called `name`.
    pub fn node_directory(&self, name: &str) -> PathBuf {
        self.0.join("nodes").join(name)
    }

    fn describe_node(&self, name: String, role: Role, firm: Option<&str>) -> Node {
        let directory = self.node_directory(&name);
        Node { name, role, firm: firm.map(Into::into), directory }
    }
}
