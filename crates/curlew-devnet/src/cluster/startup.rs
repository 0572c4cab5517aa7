//! Starts nodes and waits for them. A start that fails or is cancelled stops what it started.

use std::io::{Read, Seek, SeekFrom};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use curlew_crypto::parallel::THREAD_COUNT_VARIABLE;
use curlew_node::LASTING_SUSPENSION_REASON;
use curlew_node::distance::ROUND_TRIP_VARIABLE;
use curlew_operator::policy::{PolicyUpdate, change_policy};
use curlew_operator::progress;
use futures::future::join_all;

use super::addresses::reserve_addresses;
use super::affinity::spawn_pinned;
use super::files::write_file;
use super::monitoring::{self, Probe};
use super::{
    LocalCluster, Node, POLL_INTERVAL, PidFile, Role, filter_stopped_nodes, lock_cluster,
    stop_nodes,
};
use crate::Operators;

/// The longest wait for each stage of starting a cluster.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);

/// The longest wait for a restarted node to catch up. It continues afterwards.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

const LOG_EXCERPT_BYTES: u64 = 2000;

/// Nodes that are stopped when this value is dropped, unless it is emptied first.
#[derive(Debug)]
pub struct NodeGuard(pub Vec<Node>);

impl Drop for NodeGuard {
    fn drop(&mut self) {
        if let Err(error) = stop_nodes(&self.0) {
            print_notice!("warning: {error:#}");
        }
    }
}

impl LocalCluster {
    /// Starts every stopped node, applies `update` to the policy in force or, in a new network, to
    /// the synthetic policy, and returns when every node passes [`Probe::Startup`].
    pub async fn start_all_nodes(&self, update: PolicyUpdate) -> anyhow::Result<()> {
        let ledgers = || self.nodes.iter().filter(|node| node.role == Role::Ledger);
        let marker_file = self.layout.policy_marker_file();
        let may_be_new =
            !marker_file.exists() || !ledgers().any(|node| node.data_directory().exists());
        let become_ready = async {
            self.require_probe(ledgers(), Probe::Readiness, "starting the ledger").await?;
            self.publish_addresses().await?;
            let connect = async || {
                Operators::from_cluster(Self::open(&self.layout.0)?, STARTUP_TIMEOUT).await
            };
            let mut is_applied = update.is_empty();
            if may_be_new {
                // The firms may have approved a policy after an interrupted start.
                let mut operators = connect().await?;
                if operators.session.ledger.header().policy.is_none() {
                    let first = update.clone().add_synthetic_parts(self.network.member_count());
                    match operators.approve_policy(&first).await {
                        Ok(_) => is_applied = true,
                        // The policy of an interrupted start came into force first.
                        Err(_) if operators.session.ledger.header().policy.is_some() => {}
                        Err(error) => return Err(error),
                    }
                }
                write_file(&marker_file, "")?;
            }
            self.require_probe(&self.nodes, Probe::Startup, "starting nodes").await?;
            warn_of_suspensions(&self.nodes).await?;
            if !is_applied {
                change_policy(&mut connect().await?, &update).await?;
            }
            Ok(())
        };
        self.supervise_start(&self.nodes, become_ready).await
    }

    /// Starts those of `nodes` that are stopped, and returns the ones that run but fail [`Probe::Startup`]:
    /// they are still catching up, or the ledger has no quorum.
    pub async fn start_nodes(&self, nodes: &[Node]) -> anyhow::Result<Vec<Node>> {
        let become_ready = async {
            self.require_probe(nodes, Probe::Health, "starting nodes").await?;
            let mut timeout = Duration::ZERO;
            if self.has_ledger_quorum()? {
                self.publish_addresses().await?;
                timeout = CATCH_UP_TIMEOUT;
            }
            let remaining =
                self.wait_for_probe(nodes, Probe::Startup, timeout, "catching up").await?;
            warn_of_suspensions(nodes).await?;
            Ok(remaining)
        };
        self.supervise_start(nodes, become_ready).await
    }

    /// Starts those of `nodes` that are stopped, and does not wait for their readiness.
    pub async fn spawn_nodes(&self, nodes: &[Node]) -> anyhow::Result<()> {
        self.supervise_start(nodes, self.require_probe(nodes, Probe::Health, "starting nodes"))
            .await
    }

    /// States that the disks of `nodes` are lost, so that they may start without their data. It
    /// changes no disk that its node would run on anyway.
    pub async fn accept_disks(&self, nodes: &[Node]) -> anyhow::Result<()> {
        let _lock = lock_cluster(&self.layout).await?;
        nodes.iter().try_for_each(Node::accept_disk)
    }

    /// Has the ledger record the addresses that [`reserve_addresses`] changed outside the genesis.
    async fn publish_addresses(&self) -> anyhow::Result<()> {
        let cluster = Self::open(&self.layout.0)?;
        let changes = cluster.list_address_changes()?;
        if changes.is_empty() {
            return Ok(());
        }
        Operators::from_cluster(cluster, STARTUP_TIMEOUT).await?.change_roster(changes).await
    }

    /// Spawns the stopped ones of `nodes`, and runs `become_ready` unless one of them exits first.
    async fn supervise_start<T>(
        &self,
        nodes: &[Node],
        become_ready: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let lock = lock_cluster(&self.layout).await?;
        nodes.iter().try_for_each(|node| self.install_node_key(node))?;
        let _reservation = match filter_stopped_nodes(&self.nodes)?.len() == self.nodes.len() {
            true => Some(reserve_addresses(&self.layout, &self.network)?),
            false => None,
        };
        let mut started = NodeGuard(Vec::new());
        let mut skipped = self.spawn_stopped_nodes(nodes, &mut started)?;
        drop(lock);
        let mut become_ready = std::pin::pin!(become_ready);
        let output = loop {
            tokio::select! {
                result = &mut become_ready => break result?,
                error = self.wait_for_exit(&started.0) => return Err(error),
                // A process that was just killed holds its pid file until the kernel has ended it.
                _ = self.wait_for_exit(&skipped) => {}
            }
            let _lock = lock_cluster(&self.layout).await?;
            skipped = self.spawn_stopped_nodes(&skipped, &mut started)?;
        };
        started.0.clear();
        Ok(output)
    }

    /// Spawns the stopped ones of `nodes`, adds them to `started`, and returns the others.
    fn spawn_stopped_nodes(
        &self,
        nodes: &[Node],
        started: &mut NodeGuard,
    ) -> anyhow::Result<Vec<Node>> {
        let mut skipped = nodes.to_vec();
        for node in filter_stopped_nodes(nodes)? {
            self.spawn_node(&node).with_context(|| format!("cannot start {}", node.name))?;
            skipped.retain(|other| other.name != node.name);
            started.0.push(node);
        }
        Ok(skipped)
    }

    fn spawn_node(&self, node: &Node) -> anyhow::Result<()> {
        let mut command = PidFile::create_command(&match self.executables.get(&node.name) {
            Some(executable) => executable.canonicalize()?,
            None => std::env::current_exe()?,
        });
        command.args([node.role.as_str(), "run", "--config"]).arg(node.config_file());
        command.current_dir(&node.directory);
        command.env(ROUND_TRIP_VARIABLE, self.read_round_trip_ms()?.to_string());
        let spawn = || {
            if std::env::var_os(THREAD_COUNT_VARIABLE).is_none() {
                // The busiest gateway needs at most an eighth of a machine that all nodes share. A pinned
                // auditor has one processor here, on which further threads would only add their heaps.
                let processor_count = std::thread::available_parallelism()?.get();
                command.env(THREAD_COUNT_VARIABLE, processor_count.div_ceil(8).to_string());
            }
            node.pid_file().spawn_process(command, &node.log_file())
        };
        let auditors = || self.nodes.iter().filter(|node| node.role == Role::Auditor);
        match auditors().position(|auditor| auditor.name == node.name) {
            Some(index) => spawn_pinned(index, auditors().count(), spawn)?,
            None => spawn()?,
        }
        Ok(())
    }

    /// Waits until all of `nodes` pass `probe`, and fails after [`STARTUP_TIMEOUT`].
    async fn require_probe<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Node>,
        probe: Probe,
        message: &'static str,
    ) -> anyhow::Result<()> {
        let remaining = self.wait_for_probe(nodes, probe, STARTUP_TIMEOUT, message).await?;
        let Some(first) = remaining.first() else { return Ok(()) };
        let reason = monitoring::check_probe(first.read_monitoring_address()?, probe).await.err();
        bail!(
            "{} nodes are not ready after {STARTUP_TIMEOUT:?}; {}: {:#}\n{}",
            remaining.len(),
            first.name,
            reason.unwrap_or(anyhow!("it became ready after the timeout")),
            format_log_excerpt(first)
        )
    }

    /// Waits until all of `nodes` pass `probe`, and returns those that have not after `timeout`.
    async fn wait_for_probe<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Node>,
        probe: Probe,
        timeout: Duration,
        message: &'static str,
    ) -> anyhow::Result<Vec<Node>> {
        let nodes: Vec<&Node> = nodes.into_iter().collect();
        let bar = progress::create_bar(message, nodes.len() as u64);
        let deadline = Instant::now() + timeout;
        // Spreads the probes of a large cluster, which compete with the nodes for CPU.
        let interval = POLL_INTERVAL * (1 + nodes.len() as u32 / 50);
        let results = join_all(nodes.into_iter().map(async |node| {
            let address = node.read_monitoring_address()?;
            while monitoring::check_probe(address, probe).await.is_err() && !self.has_retired(node)
            {
                if Instant::now() >= deadline {
                    return Ok(Some(node.clone()));
                }
                tokio::time::sleep(interval).await;
            }
            bar.inc(1);
            Ok(None)
        }));
        results.await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Returns an error with the end of its log when one of `nodes` exits, other than by retiring.
    async fn wait_for_exit(&self, nodes: &[Node]) -> anyhow::Error {
        loop {
            tokio::time::sleep(2 * POLL_INTERVAL).await;
            match filter_stopped_nodes(nodes)
                .map(|stopped| stopped.into_iter().find(|it| !self.has_retired(it)))
            {
                Ok(None) => {}
                Ok(Some(node)) => {
                    return anyhow!(
                        "{} exited during start-up\n{}",
                        node.name,
                        format_log_excerpt(&node)
                    );
                }
                Err(error) => return error,
            }
        }
    }

    /// Whether `node` has exited because the roster has retired it since this cluster was opened.
    fn has_retired(&self, node: &Node) -> bool {
        filter_stopped_nodes(std::slice::from_ref(node)).is_ok_and(|it| !it.is_empty())
            && Self::open(&self.layout.0)
                .is_ok_and(|it| it.nodes.iter().all(|it| it.name != node.name))
    }
}

/// Prints a warning for each auditor among `nodes` that passes [`Probe::Startup`] but is not ready.
async fn warn_of_suspensions(nodes: &[Node]) -> anyhow::Result<()> {
    let auditors = nodes.iter().filter(|node| node.role == Role::Auditor);
    let results = join_all(auditors.map(async |node| {
        let result =
            monitoring::check_probe(node.read_monitoring_address()?, Probe::Readiness).await;
        if result.is_err_and(|error| monitoring::is_lasting_suspension(&error)) {
            print_notice!("warning: {}: {LASTING_SUSPENSION_REASON}", node.name);
        }
        Ok(())
    }));
    results.await.into_iter().collect()
}

fn format_log_excerpt(node: &Node) -> String {
    let path = node.log_file();
    let read_tail = || {
        let mut file = std::fs::File::open(&path)?;
        let offset = file.metadata()?.len().saturating_sub(LOG_EXCERPT_BYTES);
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        file.take(LOG_EXCERPT_BYTES).read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let whole_lines: Vec<_> = text.lines().skip(usize::from(offset > 0)).collect();
        std::io::Result::Ok(whole_lines.join("\n"))
    };
    let excerpt = read_tail().unwrap_or_else(|error| error.to_string());
    format!("end of {}:\n{excerpt}", path.display())
}
