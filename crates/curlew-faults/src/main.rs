//! The command line of the fault tests.

use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser};
use curlew_client::{Client, ClientConfig};
use curlew_devnet::cluster::{LocalCluster, Role, Topology};
use curlew_faults::phases::{Phase, PhaseFigures};
use curlew_faults::readings::take_reading;
use curlew_faults::recorder::{LoadOptions, Recording};
use curlew_faults::records::RecordReader;
use curlew_faults::run::{RunOptions, run_scenarios};
use curlew_faults::scenarios::Scenario;
use curlew_operator::process::{raise_open_file_limit, run_node, wait_for_signal};
use curlew_rules::SizeClass;

/// Checks Curlew's promises on a real cluster
#[derive(Parser)]
enum Command {
    /// Inject faults into new local clusters under load, and check every promise
    Run(RunArguments),
    /// Print the names of the scenarios
    List,
    /// Apply load to a running cluster and write a history for `curlew-history`
    Record(RecordArguments),
    /// Reconstruct every record from the disks of a stopped or idle local cluster
    ReadRecords(ReadArguments),
}

#[derive(Args)]
struct ReadArguments {
    /// The cluster's directory
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// An auditor or firm whose disks are not read; repeat it for several
    #[arg(long, value_name = "NAME")]
    exclude: Vec<String>,
    /// A new file for a digest of each record
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The output of an earlier reading, each record of which must be unchanged
    #[arg(long, value_name = "FILE")]
    compare: Option<PathBuf>,
}

#[derive(Args)]
struct LoadArguments {
    /// Payments per second
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Determines the payments, apart from their ids
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Args)]
struct RunArguments {
    /// Groups or scenarios; each argument gets its own cluster, and a comma joins several on one
    /// [default: every group]
    #[arg(value_name = "SCENARIOS")]
    selections: Vec<String>,
    /// The audit firms, each with one ledger node
    #[arg(long, default_value_t = Topology::default().firm_count)]
    firms: usize,
    /// The auditors of each firm
    #[arg(long, default_value_t = Topology::default().auditors_per_firm)]
    auditors_per_firm: usize,
    /// The members, each with one gateway, or 3 in the group gateway-failover
    #[arg(long, default_value_t = Topology::default().member_count, value_parser = RangedU64ValueParser::<usize>::new().range(3..))]
    members: usize,
    /// The `curlew` executable for nodes and commands [default: the nodes built into this tool, and
    /// the `curlew` beside it or on the PATH]
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// The `curlew` with the previous protocol version, from which the group upgrade starts
    #[arg(long, value_name = "FILE")]
    previous_executable: Option<PathBuf>,
    /// Where to create the clusters
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Keep the cluster directory and the history of a run that fails
    #[arg(long)]
    keep_failures: bool,
    #[command(flatten)]
    load: LoadArguments,
}

#[derive(Args)]
struct RecordArguments {
    /// The client configurations of the members that send and read
    #[arg(value_name = "CONFIG", required = true)]
    config_files: Vec<PathBuf>,
    /// Where to write the history, in JSON lines with Unix times in milliseconds
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Seconds of load; SIGINT or SIGTERM ends it earlier
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// Seconds in each row of figures
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    interval: u64,
    /// The number of parties that each payment names: 2, 6, 8, 12, 24 or 48
    #[arg(long, value_name = "KEYS", default_value = "2", value_parser = parse_size_class)]
    screening_keys: SizeClass,
    /// The fraction of the payments that their senders try to void, after up to 20 s
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    void_fraction: f64,
    /// After the load, wait for the firms' `curlew day close`, file statements, and wait for all
    /// repairs. It needs a client of every member, and a network without other payments
    #[arg(long)]
    complete_day: bool,
    #[command(flatten)]
    load: LoadArguments,
}

fn parse_size_class(text: &str) -> anyhow::Result<SizeClass> {
    Ok(text.parse::<usize>()?.try_into()?)
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1.0).contains(it)).ok_or("expected a number from 0 to 1")
}

/// Parses the arguments `ROLE run --config FILE`.
fn parse_node_command() -> Option<(Role, PathBuf)> {
    let [_, name, command, option, file] = Vec::from_iter(std::env::args_os()).try_into().ok()?;
    let role = [Role::Ledger, Role::Auditor, Role::Gateway]
        .into_iter()
        .find(|role| name == role.as_str())?;
    (command == "run" && option == "--config").then(|| (role, file.into()))
}

/// Returns the `curlew` in the directory of this executable, or else the one on the `PATH`.
fn find_command_executable() -> std::io::Result<PathBuf> {
    let sibling = std::env::current_exe()?.with_file_name("curlew");
    Ok(if sibling.exists() { sibling } else { "curlew".into() })
}

fn main() -> anyhow::Result<ExitCode> {
    // A cluster starts its nodes from this executable, which can have the feature `byzantine`.
    if let Some((role, config_file)) = parse_node_command() {
        raise_open_file_limit();
        return run_node(role, &config_file).map(|()| ExitCode::SUCCESS);
    }
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_selections(arguments)?,
        Command::List => {
            Scenario::list_all().iter().for_each(|scenario| println!("{}", scenario.name));
            true
        }
        Command::Record(arguments) => record_history(arguments)?,
        Command::ReadRecords(arguments) => read_records(&arguments)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[tokio::main(worker_threads = 4)]
async fn run_selections(arguments: RunArguments) -> anyhow::Result<bool> {
    let mut selections = arguments.selections;
    if selections.is_empty() {
        let mut all = Scenario::list_all();
        all.retain(|scenario| !scenario.is_upgrade() || arguments.previous_executable.is_some());
        selections.extend(all.iter().map(|scenario| scenario.get_group().into()));
        selections.dedup();
    }
    let selections = selections.iter().map(|selection| Scenario::split_selection(selection));
    let selections: Vec<_> = selections.flatten().collect();
    let runs = selections.iter().map(|selection| Scenario::select(selection));
    let runs = runs.collect::<anyhow::Result<Vec<_>>>()?;
    if let Some(scenario) = runs.iter().flatten().find(|scenario| scenario.has_liar()) {
        let can_lie = cfg!(feature = "byzantine") || arguments.executable.is_some();
        ensure!(can_lie, "{} needs a build with `--features byzantine`", scenario.name);
    }
    let options = RunOptions {
        topology: Topology {
            firm_count: arguments.firms,
            auditors_per_firm: arguments.auditors_per_firm,
            member_count: arguments.members,
            gateways_per_member: 1,
        },
        rate: arguments.load.rate.into(),
        seed: arguments.load.seed,
        command_executable: arguments
            .executable
            .clone()
            .map_or_else(find_command_executable, Ok)?,
        executable: arguments.executable.map_or_else(std::env::current_exe, Ok)?,
        previous_executable: arguments.previous_executable,
        parent_directory: arguments.directory,
        keeps_failures: arguments.keep_failures,
    };
    let mut failed_selections = Vec::new();
    for (selection, scenarios) in selections.iter().zip(&runs) {
        println!("{selection} on {}, {} payments/s", options.topology, options.rate);
        let report = tokio::select! {
            report = run_scenarios(scenarios, &options) => report?,
            _ = wait_for_signal() => bail!("interrupted"),
        };
        println!("{report}\n");
        failed_selections.extend((!report.failures.is_empty()).then_some(selection));
    }
    let passed_count = runs.len() - failed_selections.len();
    println!("{passed_count} of {} runs passed; failed: {failed_selections:?}", runs.len());
    Ok(failed_selections.is_empty())
}

#[tokio::main]
async fn record_history(arguments: RecordArguments) -> anyhow::Result<bool> {
    let RecordArguments { config_files, output, duration, interval, load, .. } = arguments;
    let file = File::create(&output).with_context(|| output.display().to_string())?;
    let clients = config_files.iter().map(|path| Client::new(&ClientConfig::load(path)?));
    let clients = clients.collect::<Result<_, _>>()?;
    let options = LoadOptions {
        rate: load.rate.into(),
        seed: load.seed,
        size_class: arguments.screening_keys,
        void_fraction: arguments.void_fraction,
    };
    let mut recording = Recording::start(clients, Vec::new(), options).await?;
    if arguments.complete_day {
        recording.follow_maintenance();
    }
    let recorder = recording.recorder().clone();
    let start_ms = recorder.now_ms();
    if let Ok(result) = tokio::time::timeout(Duration::from_secs(duration), wait_for_signal()).await
    {
        result?;
    }
    let end_ms = recorder.now_ms();
    recording.stop_load().await;
    let add_failure = |error| recorder.add_failure(format!("{error:#}"));
    if arguments.complete_day {
        eprintln!("waiting for `curlew day close {}`", recorder.settlement_date());
        recorder.complete_day().await.unwrap_or_else(add_failure);
        eprintln!("waiting for the repairs");
        recorder.wait_for_repairs().await.unwrap_or_else(add_failure);
    }
    eprintln!("reading {} payments back", recorder.count_payments());
    let (lookups, ()) = tokio::join!(recorder.look_up_all_payments(), recorder.read_back(None));
    lookups.unwrap_or_else(add_failure);
    let history = recording.abort();
    curlew_history::write_records(&history.records, BufWriter::new(file))?;
    println!("{}", PhaseFigures::HEADER);
    for time_ms in (start_ms..end_ms).step_by(interval as usize * 1000) {
        let name = format!("from {time_ms}");
        let phase = Phase {
            name,
            time_ms: time_ms..end_ms.min(time_ms + interval * 1000),
            allows_refusals: true,
        };
        println!("{}", PhaseFigures::compute(&phase, &history.payments));
    }
    history.failures.iter().for_each(|failure| println!("failure: {failure}"));
    Ok(history.failures.is_empty())
}

fn read_records(arguments: &ReadArguments) -> anyhow::Result<bool> {
    let cluster = LocalCluster::open(&arguments.cluster)?;
    let reader = RecordReader::new(&cluster, &arguments.exclude)?;
    let (summary, comparison) =
        take_reading(&reader, arguments.output.as_deref(), arguments.compare.as_deref())?;
    println!("{summary}");
    if arguments.compare.is_some() {
        println!("of the earlier records: {comparison}");
    }
    Ok(summary.is_clean() && comparison.changed_count + comparison.missing_count == 0)
}
