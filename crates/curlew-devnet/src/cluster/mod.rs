//! A whole network on one machine: a directory of keys and data, and one process for each node.

mod addresses;
mod affinity;
mod distance;
mod firms;
mod keys;
mod members;
pub mod monitoring;
mod operations;
mod pauses;
mod ports;
mod provision;
mod roster;
mod startup;
mod status;

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_messages::Network;
use curlew_messages::genesis::Genesis;
use curlew_messages::roster::Status;
use curlew_node::config::load_genesis;
use curlew_operator::deployment::files;
pub use curlew_operator::deployment::pid_file::PidFile;
use curlew_operator::deployment::pid_file::stop_processes;
pub use curlew_operator::deployment::{Layout, Node, Role};
use curlew_rules::MemberDirectory;
pub use curlew_timers::PausePattern;

pub use self::members::GatewaySettings;
pub use self::operations::Operation;
pub use self::pauses::run_pauses;
pub use self::ports::PortReservation;
pub use self::provision::Topology;
pub use self::startup::NodeGuard;
pub use self::status::{ClusterStatus, Health, NodeStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A local cluster, whether or not its nodes run.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    layout: Layout,
    network: Network,
    nodes: Vec<Node>,
    /// By node name; the other nodes run the current executable.
    executables: HashMap<String, PathBuf>,
}

impl LocalCluster {
    /// Whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        Layout(directory.into()).genesis_file().exists()
    }

    /// Opens the cluster in `directory`.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        ensure!(
            Self::exists(directory),
            "{} holds no cluster; `curlew cluster up` creates one",
            directory.display()
        );
        let layout = Layout(directory.canonicalize()?);
        let genesis = load_genesis(&layout.genesis_file())?;
        let network = roster::load_latest_roster(&layout, Network::new(genesis)?);
        Ok(Self {
            nodes: layout.list_nodes(&network),
            network,
            layout,
            executables: HashMap::new(),
        })
    }

    /// Opens the cluster in `directory`, and first creates one of `topology` if there is none.
    pub async fn open_or_create(directory: &Path, topology: Topology) -> anyhow::Result<Self> {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let layout = Layout(directory.canonicalize()?);
        let _lock = lock_cluster(&layout).await?;
        if !Self::exists(directory) {
            provision::provision_cluster(&layout, topology)?;
        }
        Self::open(directory)
    }

    /// The paths of the cluster's files.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The genesis.
    pub fn genesis(&self) -> &Genesis {
        self.network.genesis()
    }

    /// The network at the latest roster that a ledger node has stored.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The members, removed ones included.
    pub fn members(&self) -> &MemberDirectory {
        self.network.member_directory()
    }

    /// The ledger nodes, the auditors and the gateways, in that order, without retired ones.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns the node called `name`.
    pub fn get_node(&self, name: &str) -> anyhow::Result<&Node> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("the cluster has no node {name:?}"))
    }

    /// Returns the distinct nodes that `names` select. A firm's name selects all of its nodes.
    pub fn select_nodes(&self, names: &[impl AsRef<str>]) -> anyhow::Result<Vec<Node>> {
        let matches = |node: &Node, name| node.name == name || node.firm.as_deref() == Some(name);
        for name in names.iter().map(AsRef::as_ref) {
            ensure!(
                self.nodes.iter().any(|node| matches(node, name)),
                "the cluster has no node or firm {name:?}; `curlew cluster status` lists them"
            );
        }
        let is_selected = |node: &&Node| names.iter().any(|name| matches(node, name.as_ref()));
        Ok(self.nodes.iter().filter(is_selected).cloned().collect())
    }

    /// Makes this value start the node called `name` from `executable`, such as a build that
    /// misbehaves on purpose. The executable takes the arguments `ROLE run --config FILE`.
    pub fn set_executable(&mut self, name: &str, executable: impl Into<PathBuf>) {
        self.executables.insert(name.into(), executable.into());
    }

    /// Returns the nodes of `role` that have no process.
    pub fn list_stopped_nodes(&self, role: Role) -> anyhow::Result<Vec<Node>> {
        filter_stopped_nodes(self.nodes.iter().filter(|node| node.role == role))
    }

    /// Stops the retired nodes that have not noticed their retirement and exited.
    pub fn stop_retired_nodes(&self) -> anyhow::Result<()> {
        stop_nodes(&self.layout.list_nodes_by_status(&self.network, |it| it == Status::Retired))
    }

    /// Stops every node, retired ones included.
    pub fn stop_all_nodes(&self) -> anyhow::Result<()> {
        stop_nodes(&self.layout.list_nodes_by_status(&self.network, |_| true))
    }

    /// Whether enough ledger nodes run to order blocks.
    pub fn has_ledger_quorum(&self) -> anyhow::Result<bool> {
        Ok(self.list_stopped_nodes(Role::Ledger)?.len() <= self.network.max_faulty_firm_count())
    }
}

/// Stops `nodes` and returns when their processes have exited. Their data stays.
pub fn stop_nodes(nodes: &[Node]) -> anyhow::Result<()> {
    stop_processes(&nodes.iter().map(Node::pid_file).collect::<Vec<_>>())
}

fn filter_stopped_nodes<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
) -> anyhow::Result<Vec<Node>> {
    let mut stopped_nodes = Vec::new();
    for node in nodes {
        if node.pid_file().read_pid()?.is_none() {
            stopped_nodes.push(node.clone());
        }
    }
    Ok(stopped_nodes)
}

/// Excludes other commands that create files or start processes, until the file is closed.
async fn lock_cluster(layout: &Layout) -> anyhow::Result<File> {
    lock_file(&layout.lock_file()).await
}

/// Creates the file at `path`, and waits for an exclusive lock on it.
pub async fn lock_file(path: &Path) -> anyhow::Result<File> {
    let describe = || format!("cannot lock {}", path.display());
    let file = File::create(path).with_context(describe)?;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL_INTERVAL).await,
            Err(TryLockError::Error(error)) => return Err(error).with_context(describe),
        }
    }
}
