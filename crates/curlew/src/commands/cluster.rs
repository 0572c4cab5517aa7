//! `curlew cluster`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, Subcommand};
use curlew_messages::genesis::Parameters;
use curlew_rules::{MemberDirectory, SizeClass};

use super::arguments::{PolicyArguments, TopologyArguments, parse_size_class};
use super::run_until_signal;
use super::schedule::ScheduleOptions;
use crate::cluster::{ClusterStatus, LocalCluster, PausePattern, Topology, run_pauses, stop_nodes};
use crate::operators::Operators;
use crate::output::{Format, RowWriter, print_if_requested, print_json};
use crate::policy::synthetic::generate_member_names;
use crate::progress;

/// The longest wait for a schedule to come into force.
const SCHEDULE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster or reuse one, start every node, and wait until payments can be accepted
    Up(Box<UpArguments>),
    /// Show every node's process and readiness
    Status(DirectoryArgument),
    /// Start stopped nodes
    Start {
        #[command(flatten)]
        nodes: NodeArguments,
        /// State that the disks of these nodes are lost, so that they may start without their data
        #[arg(long)]
        disk_lost: bool,
    },
    /// Stop nodes; their data stays
    Stop(NodeArguments),
    /// Pause firms and members again and again, as hosts do that withhold CPU time
    Pause(PauseArguments),
    /// Stop every node; the data stays
    Down(DirectoryArgument),
}

#[derive(Args)]
pub struct DirectoryArgument {
    /// The directory of the cluster
    #[arg(long = "cluster", value_name = "DIRECTORY")]
    path: PathBuf,
}

#[derive(Args)]
pub struct UpArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    #[command(flatten)]
    topology: TopologyArguments,
    /// Delay all traffic between different parties by half of this each way. The cluster keeps the
    /// value, and a change restarts its nodes
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1000))]
    round_trip_ms: Option<u16>,
    /// The number of screening keys to which every gateway pads its payments. The cluster keeps the value,
    /// and a change restarts its gateways [default: 12]
    #[arg(long, value_name = "KEYS", value_parser = parse_size_class())]
    size_class: Option<SizeClass>,
    /// Void every payment that fails a rule. The cluster keeps the value, and a change restarts its gateways
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    void_if_failed: Option<bool>,
    /// Let every member void its payments within the void window, likewise
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    voidable: Option<bool>,
    /// A table with which every gateway maps the agents of ISO 20022 messages to members. The cluster keeps
    /// the path, and a gateway reads the file at its start
    #[arg(long, value_name = "FILE")]
    member_codes: Option<PathBuf>,
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    schedule: ScheduleOptions,
}

#[derive(Args)]
pub struct NodeArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// A node such as f01-a1, f01-ledger or m01, or a firm such as f01 for all of its nodes
    #[arg(value_name = "NODE", required = true)]
    names: Vec<String>,
}

#[derive(Args)]
pub struct PauseArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// A node or a firm. The selected nodes of one firm or member pause together [default: every firm]
    #[arg(value_name = "NODE")]
    names: Vec<String>,
    /// Pause each party at random, for this percentage of the time
    #[arg(long, value_name = "PERCENT", required_unless_present = "throttle", value_parser = clap::value_parser!(u8).range(1..100))]
    busy_hosts: Option<u8>,
    /// The longest of those pauses. The shortest is 5 ms
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(6..))]
    max_pause_ms: u16,
    /// Let each party run for 20 ms in each 100 ms
    #[arg(long, conflicts_with = "busy_hosts")]
    throttle: bool,
    /// The seconds until the nodes run without pauses again
    #[arg(long, value_name = "SECONDS")]
    duration: u32,
    /// Fixes the times of the pauses
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub async fn run_cluster_command(
    command: ClusterCommand,
    output: Option<Format>,
) -> anyhow::Result<()> {
    let (directory, names, state) = match command {
        ClusterCommand::Up(arguments) => {
            run_until_signal(run_up(&arguments)).await?;
            (arguments.directory, None, "running")
        }
        ClusterCommand::Status(directory) => {
            let status = LocalCluster::open(&directory.path)?.get_status().await?;
            return Ok(print_status(&status, output.unwrap_or(Format::Json))?);
        }
        ClusterCommand::Start { nodes, disk_lost } => {
            run_until_signal(run_start(&nodes, disk_lost)).await?;
            (nodes.directory, Some(nodes.names), "running")
        }
        ClusterCommand::Stop(NodeArguments { directory, names }) => {
            stop_nodes(&LocalCluster::open(&directory.path)?.select_nodes(&names)?)?;
            (directory, Some(names), "stopped")
        }
        ClusterCommand::Pause(arguments) => {
            run_until_signal(run_pause(&arguments)).await?;
            (arguments.directory, Some(arguments.names), "running")
        }
        ClusterCommand::Down(directory) => {
            let cluster = LocalCluster::open(&directory.path)?;
            let _spinner = progress::create_spinner("stopping nodes");
            cluster.stop_all_nodes()?;
            (directory, None, "stopped")
        }
    };
    let result = serde_json::json!({ "cluster": directory.path.to_string_lossy(), "nodes": names, "state": state });
    Ok(print_if_requested(output, &result)?)
}

async fn run_up(arguments: &UpArguments) -> anyhow::Result<()> {
    let directory = &arguments.directory.path;
    let existing =
        LocalCluster::exists(directory).then(|| LocalCluster::open(directory)).transpose()?;
    let default = existing.as_ref().map(Topology::from).unwrap_or_default();
    let topology = arguments.topology.override_topology(default);
    // The policy and the schedule are checked before anything is created or started.
    let members = MemberDirectory::new(generate_member_names(topology.member_count))?;
    let update = arguments.policy.read_update(&members)?;
    if !update.is_empty() {
        update.apply_to_synthetic_policy(topology.member_count)?;
    }
    arguments.schedule.override_parameters(Parameters::default())?;
    arguments.member_codes.as_ref().map(curlew_formats::read_member_codes).transpose()?;
    let member_codes_file = arguments.member_codes.as_ref().map(std::path::absolute).transpose()?;
    let cluster = LocalCluster::open_or_create(directory, topology).await?;
    let actual = Topology::from(&cluster);
    ensure!(
        actual == topology,
        "{} holds a cluster of {actual}, not {topology}",
        directory.display()
    );
    if let Some(round_trip_ms) = arguments.round_trip_ms {
        cluster.set_round_trip_ms(round_trip_ms).await?;
    }
    let UpArguments { size_class, void_if_failed, voidable, .. } = *arguments;
    let settings =
        crate::cluster::GatewaySettings { size_class, void_if_failed, voidable, member_codes_file };
    if settings != Default::default() {
        cluster.set_gateway_settings(settings).await?;
    }
    cluster.start_all_nodes(update).await?;
    if !arguments.schedule.is_empty() || cluster.genesis().parameters.day_windows.is_none() {
        arguments
            .schedule
            .set_local_schedule(Operators::from_cluster(cluster, SCHEDULE_TIMEOUT).await?)
            .await?;
    }
    print_notice!("The cluster of {topology} in {} is ready.", directory.display());
    print_notice!("`curlew web --cluster {}` prints a link to its web page.", directory.display());
    Ok(())
}

async fn run_start(
    NodeArguments { directory, names }: &NodeArguments,
    is_disk_lost: bool,
) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&directory.path)?;
    let nodes = cluster.select_nodes(names)?;
    if is_disk_lost {
        cluster.accept_disks(&nodes).await?;
    }
    for node in cluster.start_nodes(&nodes).await? {
        print_notice!("warning: {} is running but not ready yet", node.name);
    }
    Ok(())
}

async fn run_pause(arguments: &PauseArguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&arguments.directory.path)?;
    let nodes = match arguments.names.is_empty() {
        true => cluster.nodes().iter().filter(|node| node.firm.is_some()).cloned().collect(),
        false => cluster.select_nodes(&arguments.names)?,
    };
    let busy = arguments.busy_hosts.map(|it| PausePattern::create_busy(it, arguments.max_pause_ms));
    let pauses = run_pauses(&nodes, busy.unwrap_or(PausePattern::THROTTLED), arguments.seed);
    let duration = Duration::from_secs(arguments.duration.into());
    tokio::time::timeout(duration, pauses).await.unwrap_or(Ok(()))
}

fn print_status(status: &ClusterStatus, format: Format) -> std::io::Result<()> {
    if format == Format::Json {
        return print_json(status);
    }
    let columns = ["name", "role", "firm", "pid", "data_directory", "running", "ready"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for node in &status.nodes {
        writer.write_row(&[
            node.name.as_str().into(),
            node.role.as_str().into(),
            node.firm.as_deref().into(),
            node.pid.map(u64::from).into(),
            node.data_directory.to_string_lossy().as_ref().into(),
            node.running.into(),
            node.ready.into(),
        ])?;
    }
    writer.finish()?;
    print_notice!("health: {}", serde_json::json!(status.health).as_str().unwrap_or_default());
    Ok(())
}
