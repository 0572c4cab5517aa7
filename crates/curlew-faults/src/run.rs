//! Runs scenarios on a new cluster, and checks what the clients and the disks show afterwards.

use std::fmt;
use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use curlew_devnet::Gateways;
use curlew_devnet::cluster::monitoring::fetch_metrics;
use curlew_devnet::cluster::{GatewaySettings, LocalCluster, Role, Topology};
use curlew_history::{check_history, write_records};
use curlew_operator::policy::PolicyUpdate;
use curlew_rules::SizeClass;

use crate::operator::CommandLine;
use crate::phases::{Phase, PhaseFigures};
use crate::recorder::{History, LoadOptions, Progress, Recording};
use crate::scenarios::{BASELINE_DURATION, Scenario};
use crate::secrets::scan_directory;
use crate::stores::{check_holders, check_stored_records};
use crate::testbed::{CHEATER_INDEX, Testbed, read_log, wait_for_readiness};

/// The most failures that a report prints.
const MAX_PRINTED_FAILURE_COUNT: usize = 10;

/// The parameters of [`run_scenarios`].
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The size of the cluster.
    pub topology: Topology,
    /// Payments per second.
    pub rate: f64,
    /// Determines the payments, apart from their ids.
    pub seed: u64,
    /// What the nodes run, with the arguments `ROLE run --config FILE`.
    pub executable: PathBuf,
    /// The `curlew` executable that runs the operators' commands.
    pub command_executable: PathBuf,
    /// The `curlew` executable of the previous release, which founds the cluster of an upgrade scenario.
    pub previous_executable: Option<PathBuf>,
    /// Where the cluster's directory is created.
    pub parent_directory: PathBuf,
    /// Whether the directory of a failed run stays, with its history.
    pub keeps_failures: bool,
}

/// The result of [`run_scenarios`].
#[derive(Debug, Default)]
pub struct RunReport {
    /// The broken promises and expectations.
    pub failures: Vec<String>,
    figures: Vec<PhaseFigures>,
    notes: Vec<String>,
    duration: Duration,
    /// The one-minute load average when the last scenario ended.
    load_average: f64,
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", PhaseFigures::HEADER)?;
        self.figures.iter().try_for_each(|row| writeln!(formatter, "{row}"))?;
        self.notes.iter().try_for_each(|note| writeln!(formatter, "{note}"))?;
        for failure in self.failures.iter().take(MAX_PRINTED_FAILURE_COUNT) {
            writeln!(formatter, "failure: {failure}")?;
        }
        let Self { duration, load_average, .. } = self;
        let count = self.failures.len();
        write!(formatter, "{count} failures in {duration:.0?} at load average {load_average:.1}")
    }
}

/// Stops the nodes of the cluster in a directory, including those that have joined or left.
pub struct ClusterGuard(pub PathBuf);

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if let Err(error) = LocalCluster::open(&self.0).and_then(|it| it.stop_all_nodes()) {
            eprintln!("warning: {error:#}");
        }
    }
}

/// Runs `scenarios` one after another on one new cluster, until one fails. No process outlives
/// the call, even if it is cancelled.
pub async fn run_scenarios(
    scenarios: &[Scenario],
    options: &RunOptions,
) -> anyhow::Result<RunReport> {
    let (start, mut report) = (Instant::now(), RunReport::default());
    let directory =
        tempfile::Builder::new().prefix("curlew-faults-").tempdir_in(&options.parent_directory)?;
    let gateway_counts = scenarios.iter().map(Scenario::get_min_gateway_count);
    let gateways_per_member = gateway_counts.fold(options.topology.gateways_per_member, usize::max);
    let topology = Topology { gateways_per_member, ..options.topology };
    // The guard is declared later, so the nodes stop before the testbed unmounts their volumes.
    let mut testbed;
    let _guard = ClusterGuard(directory.path().into());
    let previous = (scenarios.iter().any(Scenario::is_upgrade))
        .then(|| {
            options.previous_executable.as_ref().context("an upgrade needs the previous executable")
        })
        .transpose()?;
    if let Some(executable) = previous.cloned() {
        let Topology { firm_count, auditors_per_firm, member_count, .. } = topology;
        let arguments = format!(
            "cluster up --firms {firm_count} --auditors-per-firm {auditors_per_firm} --members \
             {member_count} --gateways-per-member {gateways_per_member}"
        );
        let command_line = CommandLine { executable, cluster_directory: directory.path().into() };
        command_line.run_command::<serde_json::Value>(&arguments).await?;
    }
    let mut cluster = LocalCluster::open_or_create(directory.path(), topology).await?;
    // The scenarios' rates and disk sizes are chosen for this class.
    let settings = GatewaySettings { size_class: Some(SizeClass::Twelve), ..Default::default() };
    cluster.set_gateway_settings(settings).await?;
    for node in cluster.nodes().to_vec() {
        cluster.set_executable(&node.name, previous.unwrap_or(&options.executable));
    }
    cluster.start_all_nodes(PolicyUpdate::default()).await?;

    let gateways = Gateways::from_cluster(LocalCluster::open(directory.path())?)?;
    let clients = gateways.iter_clients().cloned().collect();
    let has_cheater = scenarios.iter().any(Scenario::has_cheater);
    let cheaters =
        Vec::from_iter(has_cheater.then(|| cluster.members().names()[CHEATER_INDEX].clone()));
    let (rate, seed) = (options.rate, options.seed);
    let load = LoadOptions { rate, seed, size_class: SizeClass::Two, void_fraction: 0.0 };
    let recording = Recording::start(clients, cheaters, load).await?;
    testbed = Testbed::new(cluster, recording.recorder().clone(), options)?;
    previous.inspect(|&it| testbed.command_line.executable.clone_from(it));
    let result = inject_faults(&mut testbed, scenarios).await;
    if result.is_err() {
        let status = testbed.get_maintenance_status().await;
        testbed.notes.push(format!("maintenance status at the failure: {status:?}"));
    }
    testbed.begin_phase("end");
    testbed.phases.pop();
    report.load_average = sysinfo::System::load_average().one;
    // A failed scenario leaves its faults in force, so waiting for the payments would be futile.
    let history = if result.is_ok() { recording.finish().await } else { recording.abort() };

    report.notes = std::mem::take(&mut testbed.notes);
    report.figures = testbed
        .phases
        .iter()
        .map(|phase| PhaseFigures::compute(phase, &history.payments))
        .collect();
    report.failures.extend(result.err().map(|error| format!("{error:#}")));
    report.failures.extend(history.failures.iter().cloned());
    save_metrics(&testbed.cluster).await?;
    LocalCluster::open(directory.path())?.stop_all_nodes()?;
    for check in [check_records, check_refusals, check_stores, check_logs, check_privacy] {
        if let Err(error) = check(&testbed, &history, &mut report) {
            report.failures.push(format!("{error:#}"));
        }
    }
    if options.keeps_failures && !report.failures.is_empty() {
        let directory = directory.keep();
        write_records(
            &history.records,
            BufWriter::new(File::create(directory.join("history.jsonl"))?),
        )?;
        report.notes.push(format!("the cluster and its history stay in {}", directory.display()));
    }
    report.duration = start.elapsed();
    Ok(report)
}

async fn inject_faults(testbed: &mut Testbed, scenarios: &[Scenario]) -> anyhow::Result<()> {
    // The first payments make each auditor and gateway expand the policy.
    testbed.begin_phase("warm-up");
    testbed.expect_service(BASELINE_DURATION / 2).await?;
    testbed.begin_phase("before");
    testbed.expect_service(BASELINE_DURATION).await?;
    testbed.begin_phase("possibly in flight at the first fault");
    testbed.expect_service(BASELINE_DURATION / 4).await?;
    for scenario in scenarios {
        scenario.run(testbed).await.with_context(|| scenario.name.clone())?;
    }
    testbed.begin_phase("until all are ready");
    wait_for_readiness(testbed.cluster.nodes()).await?;
    testbed.expect_service(BASELINE_DURATION / 2).await?;
    testbed.begin_phase("after");
    testbed.expect_service(BASELINE_DURATION).await
}

/// Writes the metrics of each node that responds to its directory, for [`check_privacy`].
async fn save_metrics(cluster: &LocalCluster) -> anyhow::Result<()> {
    futures::future::try_join_all(cluster.nodes().iter().map(async |node| {
        if let Ok(metrics) = fetch_metrics(node.read_monitoring_address()?).await {
            std::fs::write(node.directory.join("metrics.txt"), metrics)?;
        }
        anyhow::Ok(())
    }))
    .await
    .map(drop)
}

fn check_records(_: &Testbed, history: &History, report: &mut RunReport) -> anyhow::Result<()> {
    let result = check_history(&history.records)?;
    report.notes.push(format!("history: {result}"));
    report.failures.extend(result.violations.iter().map(ToString::to_string));
    ensure!(result.evaluated_count > 0 && result.certificate_count > 0, "the history is empty");
    Ok(())
}

fn check_refusals(testbed: &Testbed, history: &History, _: &mut RunReport) -> anyhow::Result<()> {
    let is_excused = |payment: &Progress| {
        testbed.phases.iter().any(|Phase { time_ms, allows_refusals, .. }| {
            *allows_refusals
                && payment.due_ms < time_ms.end
                && payment.finished_ms >= Some(time_ms.start)
        })
    };
    let refused = history.payments.iter().filter(|p| p.state.is_transient_refusal());
    let count = refused.filter(|payment| !is_excused(payment)).count();
    ensure!(count == 0, "{count} payments are refused although enough auditors were reachable");
    Ok(())
}

fn check_stores(
    testbed: &Testbed,
    history: &History,
    report: &mut RunReport,
) -> anyhow::Result<()> {
    let count = check_holders(&testbed.cluster, &history.records)?;
    report.notes.push(format!("stores: {count} certified transactions are on at least 6 disks"));
    let count = check_stored_records(&testbed.cluster, &history.records)?;
    report.notes.push(format!("records: {count} stored records equal the submitted payments"));
    Ok(())
}

/// Checks that no node panicked, and that no honest ledger node voted twice.
fn check_logs(testbed: &Testbed, history: &History, report: &mut RunReport) -> anyhow::Result<()> {
    use curlew_history::{Event, Fault};
    let has_faulty_ledger = testbed.list_nodes(Role::Ledger).iter().any(|node| {
        let fault = Fault::Byzantine(node.name.clone());
        history.records.iter().any(|record| matches!(&record.event, Event::Fault(f) if *f == fault))
    });
    for node in testbed.cluster.nodes() {
        let log = read_log(node);
        let line = log.lines().find(|line| {
            line.contains("panicked") || line.contains("conflicting votes") && !has_faulty_ledger
        });
        report.failures.extend(line.map(|line| format!("log of {}: {line}", node.name)));
    }
    Ok(())
}

fn check_privacy(testbed: &Testbed, _: &History, report: &mut RunReport) -> anyhow::Result<()> {
    let scan = scan_directory(&testbed.cluster.layout().0)?;
    let (count, megabytes) = (scan.leaks.len(), scan.byte_count / 1_000_000);
    report.notes.push(format!("privacy: {count} files with an amount or party in {megabytes} MB"));
    report
        .failures
        .extend(scan.leaks.iter().map(|leak| format!("an amount or party is in {leak}")));
    Ok(())
}
