//! A running cluster under load, and the faults that a scenario can inject into it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use curlew_client::Client;
use curlew_devnet::cluster::monitoring::{Probe, check_probe, fetch_metrics, sum_metric};
use curlew_devnet::cluster::{LocalCluster, Node, Role};
use curlew_history::{Event, Fault};
use curlew_messages::Network;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::disk::{SmallVolume, clear_directory};
use crate::operator::CommandLine;
use crate::phases::{Phase, PhaseFigures};
use crate::proxy::ProxyGroup;
use crate::recorder::{Progress, Recorder, VERDICT_TIMEOUT, is_finished};
use crate::run::RunOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a node logs when it adopts a behaviour.
const DEVIATION_MESSAGE: &str = "this node deviates from the protocol";

/// What an auditor logs when its behaviour first affects a job.
const LIE_MESSAGE: &str = "this node has lied in a job";

/// The index of the member whose gateway cheats, in the scenarios that have one.
pub const CHEATER_INDEX: usize = 1;

/// The state that the scenarios of one run share.
pub struct Testbed {
    pub cluster: LocalCluster,
    pub command_line: CommandLine,
    pub node_executable: PathBuf,
    pub previous_executable: Option<PathBuf>,
    pub recorder: Arc<Recorder>,
    /// The last one has not ended.
    pub phases: Vec<Phase>,
    /// Observations for the report.
    pub notes: Vec<String>,
    pub volumes: Vec<SmallVolume>,
    /// Those that the nodes need until the end of the run.
    pub proxies: Vec<ProxyGroup>,
    /// The most ledger nodes that may fail.
    pub fault_tolerance: usize,
    /// The paused or stopped nodes by name, with their roles and the indices of their records.
    outages: BTreeMap<String, (Role, usize)>,
    /// The same for the nodes that have a behaviour.
    deviations: BTreeMap<String, usize>,
    stall_record: Option<usize>,
}

impl Testbed {
    pub fn new(
        cluster: LocalCluster,
        recorder: Arc<Recorder>,
        options: &RunOptions,
    ) -> anyhow::Result<Self> {
        let cluster_directory = cluster.layout().0.clone();
        Ok(Self {
            command_line: CommandLine {
                executable: options.command_executable.clone(),
                cluster_directory,
            },
            node_executable: options.executable.clone(),
            previous_executable: options.previous_executable.clone(),
            fault_tolerance: Network::new(cluster.genesis().clone())?.max_faulty_firm_count(),
            cluster,
            recorder,
            phases: Vec::new(),
            notes: Vec::new(),
            volumes: Vec::new(),
            proxies: Vec::new(),
            outages: BTreeMap::new(),
            deviations: BTreeMap::new(),
            stall_record: None,
        })
    }

    /// Returns the nodes of `role`, in the order of the genesis.
    pub fn list_nodes(&self, role: Role) -> Vec<Node> {
        self.cluster.nodes().iter().filter(|node| node.role == role).cloned().collect()
    }

    /// Returns the auditors of the firms at `firm_indices`, which wrap around.
    pub fn list_auditors(&self, firm_indices: impl IntoIterator<Item = usize>) -> Vec<Node> {
        let (firms, auditors) = (&self.cluster.genesis().firms, self.list_nodes(Role::Auditor));
        let select_firm = |index: usize| {
            let name = &firms[index % firms.len()].name;
            auditors.iter().filter(move |node| node.firm.as_ref() == Some(name)).cloned()
        };
        firm_indices.into_iter().flat_map(select_firm).collect()
    }

    /// Returns the client of the last gateway, which fails only when all do.
    pub fn get_reader(&self) -> &Client {
        self.recorder.clients().last().expect("a cluster has a member")
    }

    /// Ends the current phase and starts one in which a refusal is a failure.
    pub fn begin_phase(&mut self, name: impl Into<String>) {
        let now_ms = self.recorder.now_ms();
        if let Some(phase) = self.phases.last_mut() {
            phase.time_ms.end = now_ms;
        }
        let time_ms = now_ms..u64::MAX;
        self.phases.push(Phase { name: name.into(), time_ms, allows_refusals: false });
    }

    /// Ends the current phase and starts one in which too few auditors may be reachable.
    pub fn begin_outage(&mut self, name: impl Into<String>) {
        self.begin_phase(name);
        self.phases.last_mut().expect("a phase has begun").allows_refusals = true;
    }

    /// Waits for `duration`, and then for the payments of that time at the running gateways. The
    /// faults stay in force, so this shows that the network works despite them.
    pub async fn expect_service(&self, duration: Duration) -> anyhow::Result<()> {
        let first_index = self.recorder.count_payments();
        sleep(duration).await;
        let indices = first_index..self.recorder.count_payments();
        let is_down = |member: &&String| {
            let gateways = self.cluster.layout().list_gateways(member);
            gateways.iter().all(|gateway| self.outages.contains_key(&gateway.name))
        };
        let down_members = Vec::from_iter(self.cluster.members().names().iter().filter(is_down));
        let is_served = |payment: &Progress| {
            let member = self.recorder.clients()[payment.client_index].get_member();
            is_finished(payment) || down_members.iter().any(|&name| name == member)
        };
        let waiting_count = self.recorder.wait_for_payments(indices, is_served).await;
        for node in self.cluster.nodes().iter().filter(|n| !self.outages.contains_key(&n.name)) {
            ensure!(is_running(node)?, "{} exited: {}", node.name, read_last_log_line(node));
        }
        ensure!(waiting_count == 0, "{waiting_count} payments wait for {VERDICT_TIMEOUT:?}");
        Ok(())
    }

    /// Notes the longest time without a verdict since `start_ms`, across phases.
    pub fn note_longest_gap(&mut self, start_ms: u64) {
        let time_ms = start_ms..self.recorder.now_ms();
        let phase = Phase { name: String::new(), time_ms, allows_refusals: false };
        let gap_ms =
            PhaseFigures::compute(&phase, &self.recorder.list_all_payments()).longest_gap_ms;
        self.notes.push(format!("the longest gap in verdicts took {gap_ms} ms"));
    }

    /// Sends SIGSTOP to `nodes`.
    pub fn pause_nodes(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        self.open_outages(nodes, Fault::Unreachable);
        nodes.iter().try_for_each(|node| node.pid_file().send_signal(Signal::STOP))
    }

    /// Sends SIGCONT to `nodes`.
    pub fn resume_nodes(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| node.pid_file().send_signal(Signal::CONT))?;
        self.close_outages(nodes);
        Ok(())
    }

    /// Sends SIGKILL to `nodes` and waits for their exit.
    pub async fn kill_nodes(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        self.open_outages(nodes, Fault::Crash);
        nodes.iter().try_for_each(|node| node.pid_file().send_signal(Signal::KILL))?;
        for node in nodes {
            wait_until(async || {
                ensure!(!is_running(node)?, "{} runs after SIGKILL", node.name);
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Kills `nodes`, empties their data directories, and states that their disks are lost.
    pub async fn destroy_nodes(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        self.kill_nodes(nodes).await?;
        self.open_outages(nodes, Fault::DiskLoss);
        nodes.iter().try_for_each(|node| clear_directory(&node.data_directory()))?;
        self.cluster.accept_disks(nodes).await
    }

    /// Starts those of `nodes` that are stopped, and waits until all are ready.
    pub async fn restart_nodes(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        let start = Instant::now();
        self.cluster.start_nodes(nodes).await?;
        wait_for_readiness(nodes).await?;
        ensure!(start.elapsed() <= VERDICT_TIMEOUT, "readiness took {:?}", start.elapsed());
        self.close_outages(nodes);
        Ok(())
    }

    /// Records that `nodes` suffer `fault` until they are resumed or restarted.
    pub fn open_outages(&mut self, nodes: &[Node], fault: fn(String) -> Fault) {
        for node in nodes {
            let index = self.open_fault(fault(node.name.clone()));
            if let Some((_, previous)) = self.outages.insert(node.name.clone(), (node.role, index))
            {
                self.recorder.close_record(previous);
            }
        }
        self.update_stall_record();
    }

    /// Makes `nodes` follow `behaviour`. Ledger nodes restart for that.
    pub async fn start_behaviour(&mut self, nodes: &[Node], behaviour: &str) -> anyhow::Result<()> {
        let count_deviations = |node: &Node| read_log(node).matches(DEVIATION_MESSAGE).count();
        let previous_counts: Vec<_> = nodes.iter().map(count_deviations).collect();
        for node in nodes {
            let index = self.open_fault(Fault::Byzantine(node.name.clone()));
            self.deviations.insert(node.name.clone(), index);
        }
        self.write_behaviour(nodes, behaviour).await?;
        for (node, previous_count) in nodes.iter().zip(previous_counts) {
            wait_until(async || {
                ensure!(
                    count_deviations(node) > previous_count,
                    "{} ignores its behaviour file; it needs the feature `byzantine`",
                    node.name
                );
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Whether the behaviour of one of `auditors` has affected a job.
    pub fn has_lied(&self, auditors: &[Node]) -> bool {
        auditors.iter().any(|node| read_log(node).contains(LIE_MESSAGE))
    }

    /// Makes `nodes` honest again.
    pub async fn stop_behaviour(&mut self, nodes: &[Node]) -> anyhow::Result<()> {
        self.write_behaviour(nodes, "").await?;
        // A node reads the file every 100 ms.
        sleep(Duration::from_millis(200)).await;
        for index in nodes.iter().filter_map(|node| self.deviations.remove(&node.name)) {
            self.recorder.close_record(index);
        }
        Ok(())
    }

    async fn write_behaviour(&mut self, nodes: &[Node], behaviour: &str) -> anyhow::Result<()> {
        for node in nodes {
            std::fs::write(node.data_directory().join("behaviour"), behaviour)?;
        }
        if nodes.iter().any(|node| node.role == Role::Ledger) {
            self.kill_nodes(nodes).await?;
            self.restart_nodes(nodes).await?;
        }
        Ok(())
    }

    /// Waits until the ledger has suspended `auditor`, or has readmitted it.
    pub async fn wait_for_suspension(&self, auditor: &Node, expected: bool) -> anyhow::Result<()> {
        wait_until(async || {
            let status = self.get_reader().get_status().await?;
            let actual = status.suspended_auditors.contains(&auditor.name);
            ensure!(actual == expected, "suspension of {} is {actual}", auditor.name);
            Ok(())
        })
        .await
    }

    fn open_fault(&self, fault: Fault) -> usize {
        self.recorder.open_record(self.recorder.now_ms(), Event::Fault(fault))
    }

    fn close_outages(&mut self, nodes: &[Node]) {
        for (_, index) in nodes.iter().filter_map(|node| self.outages.remove(&node.name)) {
            self.recorder.close_record(index);
        }
        self.update_stall_record();
    }

    fn update_stall_record(&mut self) {
        let failed_count = self.outages.values().filter(|(role, _)| *role == Role::Ledger).count();
        if failed_count > self.fault_tolerance {
            self.stall_record =
                self.stall_record.or_else(|| Some(self.open_fault(Fault::LedgerStall)));
        } else if let Some(index) = self.stall_record.take() {
            self.recorder.close_record(index);
        }
    }
}

/// Repeats `check` until it succeeds, and returns its last error after [`VERDICT_TIMEOUT`].
pub async fn wait_until<T>(check: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    wait_until_timeout(VERDICT_TIMEOUT, check).await
}

/// Repeats `check` until it succeeds, and returns its last error after `timeout`.
pub async fn wait_until_timeout<T>(
    timeout: Duration,
    mut check: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = check().await;
        if result.is_ok() || Instant::now() >= deadline {
            return result.with_context(|| format!("timed out after {timeout:?}"));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until each of `nodes` passes its readiness probe.
pub async fn wait_for_readiness(nodes: &[Node]) -> anyhow::Result<()> {
    for node in nodes {
        let address = node.read_monitoring_address()?;
        let has_exited = wait_until(async || match is_running(node)? {
            true => check_probe(address, Probe::Readiness).await.map(|()| false),
            false => Ok(true),
        });
        if has_exited.await.with_context(|| format!("{} is not ready", node.name))? {
            bail!("{} exited: {}", node.name, read_last_log_line(node));
        }
    }
    Ok(())
}

/// Returns the sum of the counter `name` over `nodes`.
pub async fn read_counter(nodes: &[Node], name: &str) -> anyhow::Result<u64> {
    let mut total = 0.0;
    for node in nodes {
        let metrics = fetch_metrics(node.read_monitoring_address()?).await?;
        total += sum_metric(&metrics, name).unwrap_or(0.0);
    }
    Ok(total as u64)
}

/// Waits until the sum of the counter `name` over `nodes` exceeds `initial_value`.
pub async fn wait_for_increase(
    nodes: &[Node],
    name: &str,
    initial_value: u64,
) -> anyhow::Result<()> {
    wait_until(async || {
        ensure!(read_counter(nodes, name).await? > initial_value, "{name} stays {initial_value}");
        Ok(())
    })
    .await
}

pub fn is_running(node: &Node) -> anyhow::Result<bool> {
    Ok(node.pid_file().read_pid()?.is_some())
}

pub fn read_log(node: &Node) -> String {
    String::from_utf8_lossy(&std::fs::read(node.log_file()).unwrap_or_default()).into_owned()
}

pub fn read_last_log_line(node: &Node) -> String {
    read_log(node).lines().last().unwrap_or_default().to_owned()
}
