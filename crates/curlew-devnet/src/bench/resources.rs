//! The CPU, memory, disk and network use of a local cluster and of the load generator.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::Context;
use curlew_follower::stages::Stage;
use futures::future::join_all;
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::task::block_in_place;

use crate::cluster::{LocalCluster, Node, Role, monitoring};

/// Samples are taken during the run so that a node that exits keeps most of its share.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// The role under which this process is reported.
const LOAD_GENERATOR: &str = "bench";

/// The resources of a run. Ratios are `None` if no transaction was audited.
#[derive(Debug, Default, Serialize)]
pub struct ResourceReport {
    /// User and system time of all nodes and the load generator.
    pub cpu_microseconds_per_transaction: Option<f64>,
    /// Bytes that nodes sent to each other, and API traffic in both directions.
    pub wire_bytes_per_transaction: Option<f64>,
    /// The growth of the data directories.
    pub disk_bytes_per_transaction: Option<f64>,
    /// Bytes written to storage, including those that were overwritten or deleted.
    pub disk_written_bytes_per_transaction: Option<f64>,
    /// The mean time of each [stage](Stage), in milliseconds.
    pub stage_mean_ms: BTreeMap<&'static str, f64>,
    /// The resources by role.
    pub roles: BTreeMap<&'static str, RoleReport>,
}

/// The resources of the processes of one role.
#[derive(Debug, Serialize)]
pub struct RoleReport {
    /// Their user and system time.
    pub cpu_microseconds_per_transaction: Option<f64>,
    /// The mean number of cores that they occupied.
    pub cpu_cores: f64,
    /// The bytes that they sent.
    pub wire_bytes_per_transaction: Option<f64>,
    /// The growth of their data directories.
    pub disk_bytes_per_transaction: Option<f64>,
    /// The largest sampled resident set of one process.
    pub peak_rss_bytes: u64,
}

/// A cumulative counter of one process.
#[derive(Clone, Copy, Debug, Default)]
struct Counter {
    baseline: Option<u64>,
    increase: u64,
}

impl Counter {
    fn record(&mut self, value: u64) {
        self.increase = value.saturating_sub(*self.baseline.get_or_insert(value));
    }
}

#[derive(Debug, Default)]
struct ProcessUsage {
    cpu_ms: Counter,
    written_bytes: Counter,
    wire_bytes: Counter,
    peak_rss_bytes: u64,
    /// For each stage, its milliseconds and its transactions.
    stages: [[Counter; 2]; Stage::ALL.len()],
}

impl ProcessUsage {
    /// The usage of a process that started during the run, all of which counts.
    fn from_zero() -> Self {
        let zero = Counter { baseline: Some(0), increase: 0 };
        Self {
            cpu_ms: zero,
            written_bytes: zero,
            wire_bytes: zero,
            peak_rss_bytes: 0,
            stages: [[zero; 2]; _],
        }
    }
}

/// Measures the processes of a local cluster from [`Self::start`] to [`Self::finish`].
pub struct ResourceMonitor {
    nodes: Vec<(Node, SocketAddr)>,
    system: System,
    usage: HashMap<(&'static str, u32), ProcessUsage>,
    has_baseline: bool,
    initial_disk_bytes: HashMap<&'static str, u64>,
}

impl ResourceMonitor {
    /// Takes the baseline sample.
    pub async fn start(cluster: &LocalCluster) -> anyhow::Result<Self> {
        let locate = |node: &Node| Ok((node.clone(), node.read_monitoring_address()?));
        let mut monitor = Self {
            nodes: cluster.nodes().iter().map(locate).collect::<anyhow::Result<_>>()?,
            system: System::new(),
            usage: HashMap::new(),
            has_baseline: false,
            initial_disk_bytes: HashMap::new(),
        };
        monitor.initial_disk_bytes = monitor.measure_disk_bytes();
        monitor.take_sample().await?;
        monitor.has_baseline = true;
        Ok(monitor)
    }

    /// Takes samples until the future is dropped or a sample fails.
    pub async fn sample_periodically(&mut self) -> anyhow::Error {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if let Err(error) = self.take_sample().await {
                return error;
            }
        }
    }

    /// Takes the last sample of a run that audited `transaction_count` transactions in `elapsed`.
    pub async fn finish(
        mut self,
        transaction_count: u64,
        elapsed: Duration,
    ) -> anyhow::Result<ResourceReport> {
        self.take_sample().await?;
        let mut disk_growth = self.measure_disk_bytes();
        for (role, bytes) in &mut disk_growth {
            *bytes = bytes.saturating_sub(self.initial_disk_bytes[role]);
        }
        let divide = |total: u64| {
            (transaction_count > 0).then(|| super::round(total as f64 / transaction_count as f64))
        };
        let select = |role: Option<&'static str>| {
            let entries = self.usage.iter().filter(move |(key, _)| role.is_none_or(|r| r == key.0));
            entries.map(|(_, usage)| usage)
        };
        let sum_cpu_us = |role| select(role).map(|usage| usage.cpu_ms.increase * 1000).sum();
        let sum_sent_bytes = |role| select(role).map(|usage| usage.wire_bytes.increase).sum();
        let summarize_role = |role| RoleReport {
            cpu_microseconds_per_transaction: divide(sum_cpu_us(Some(role))),
            cpu_cores: super::round(sum_cpu_us(Some(role)) as f64 / elapsed.as_micros() as f64),
            wire_bytes_per_transaction: divide(sum_sent_bytes(Some(role))),
            disk_bytes_per_transaction: divide(disk_growth.get(role).copied().unwrap_or(0)),
            peak_rss_bytes: select(Some(role)).map(|usage| usage.peak_rss_bytes).max().unwrap_or(0),
        };
        let stage_means = Stage::ALL.into_iter().filter_map(|(stage, name)| {
            let [duration_ms, count] = [0, 1].map(|index| {
                select(None)
                    .map(|usage| usage.stages[stage as usize][index].increase as f64)
                    .sum::<f64>()
            });
            (count > 0.0).then(|| (name, super::round(duration_ms / count)))
        });
        Ok(ResourceReport {
            stage_mean_ms: stage_means.collect(),
            cpu_microseconds_per_transaction: divide(sum_cpu_us(None)),
            wire_bytes_per_transaction: divide(sum_sent_bytes(None)),
            disk_bytes_per_transaction: divide(disk_growth.values().sum()),
            disk_written_bytes_per_transaction: divide(
                select(None).map(|usage| usage.written_bytes.increase).sum(),
            ),
            roles: self.usage.keys().map(|&(role, _)| (role, summarize_role(role))).collect(),
        })
    }

    async fn take_sample(&mut self) -> anyhow::Result<()> {
        let mut processes = vec![(LOAD_GENERATOR, std::process::id(), None)];
        for (node, address) in &self.nodes {
            if let Some(pid) = node.pid_file().read_pid()? {
                processes.push((node.role.as_str(), pid, Some((node.role, *address))));
            }
        }
        let metrics = join_all(processes.iter().map(async |&(_, _, node)| {
            let (role, address) = node?;
            Some((role, monitoring::fetch_metrics(address).await.ok()?))
        }))
        .await;
        let pids: Vec<Pid> = processes.iter().map(|&(_, pid, _)| Pid::from_u32(pid)).collect();
        let fields = ProcessRefreshKind::nothing().without_tasks();
        let fields = fields.with_cpu().with_memory().with_disk_usage();
        block_in_place(|| {
            self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, fields)
        });
        let create_usage =
            if self.has_baseline { ProcessUsage::from_zero } else { ProcessUsage::default };
        for ((role, pid, _), metrics) in processes.into_iter().zip(metrics) {
            let Some(process) = self.system.process(Pid::from_u32(pid)) else { continue };
            let usage = self.usage.entry((role, pid)).or_insert_with(create_usage);
            usage.cpu_ms.record(process.accumulated_cpu_time());
            usage.written_bytes.record(process.disk_usage().total_written_bytes);
            usage.peak_rss_bytes = usage.peak_rss_bytes.max(process.memory());
            let Some((role, metrics)) = metrics else { continue };
            usage.wire_bytes.record(sum_wire_bytes(role, &metrics)?);
            for (counters, (_, stage)) in usage.stages.iter_mut().zip(Stage::ALL) {
                for (counter, unit) in counters.iter_mut().zip(["milliseconds", "transactions"]) {
                    let name = format!("curlew_stage_{unit}_total{{stage=\"{stage}\"}}");
                    counter
                        .record(monitoring::sum_metric(&metrics, &name).unwrap_or_default() as u64);
                }
            }
        }
        Ok(())
    }

    /// Returns the allocated size of each role's data directories.
    fn measure_disk_bytes(&self) -> HashMap<&'static str, u64> {
        const STAT_BLOCK_BYTES: u64 = 512;
        let mut bytes_by_role = HashMap::new();
        for (node, _) in &self.nodes {
            // A running node deletes files while they are listed.
            let entries = walkdir::WalkDir::new(node.data_directory()).into_iter().flatten();
            let block_count: u64 =
                entries.filter_map(|entry| Some(entry.metadata().ok()?.blocks())).sum();
            *bytes_by_role.entry(node.role.as_str()).or_default() += block_count * STAT_BLOCK_BYTES;
        }
        bytes_by_role
    }
}

/// Returns a node's share of the bytes on the wire; over all nodes, each byte counts once.
fn sum_wire_bytes(role: Role, metrics: &str) -> anyhow::Result<u64> {
    let role_metric = match role {
        // The consensus library's counter of the links between ledger nodes.
        Role::Ledger => Some("runtime_outbound_bandwidth_total"),
        Role::Auditor => None,
        Role::Gateway => Some("curlew_http_wire_bytes_total"),
    };
    let read_counter = |name| {
        let sum = monitoring::sum_metric(metrics, name).map(|sum| sum as u64);
        sum.with_context(|| format!("a {} node has no metric {name}", role.as_str()))
    };
    role_metric.into_iter().chain(["curlew_transport_sent_bytes_total"]).map(read_counter).sum()
}
