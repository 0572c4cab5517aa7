//! The commands, their dispatch and the exit status.

mod advice;
mod advice_restoration;
mod arguments;
mod auditor;
mod bench;
mod certificate;
mod check;
mod cluster;
mod day;
mod day_totals;
mod demo;
mod deployment;
mod diagnose;
mod firm;
mod generate;
mod holders;
mod lookup;
mod maintenance;
mod member;
mod node;
mod payments;
mod policy;
mod protocol;
mod reaudit;
mod reaudit_dates;
mod rotation;
mod schedule;
mod screen;
mod statement;
mod statement_periods;
mod statement_signs;
mod verdicts;
mod verify;
mod void;
mod web;
mod write_off;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::bail;
use clap::{CommandFactory, Parser, Subcommand};
use curlew_operator::process::{initialize_logging, raise_open_file_limit, wait_for_signal};

use self::auditor::AuditorCommand;
use self::node::NodeCommand;
use self::rotation::GatewayCommand;
use crate::bulk::read_document;
use crate::cluster::Role;
use crate::output::Format;

/// More threads than this cost a client more in wake-ups than they gain.
const MAX_WORKER_THREAD_COUNT: usize = 4;

/// Audits private payments with randomly drawn committees of auditors.
#[derive(Parser)]
#[command(name = "curlew", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// The format of results [default: table; json for documents]
    #[arg(long, global = true, value_name = "FORMAT", display_order = 100)]
    output: Option<Format>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a temporary cluster, audit sample payments and verify a certificate
    Demo(demo::DemoArguments),
    /// Manage a local cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create the keys and configuration of one firm or member of a deployment
    #[command(subcommand)]
    Init(deployment::InitCommand),
    /// Assemble or install the genesis of a deployment
    #[command(subcommand)]
    Genesis(deployment::GenesisCommand),
    /// Run, list, add, remove or replace auditors
    #[command(subcommand)]
    Auditor(AuditorCommand),
    /// Run a ledger node
    #[command(subcommand)]
    Ledger(NodeCommand),
    /// Run a member's gateway, rotate its key, or restore its accepted advices
    #[command(subcommand)]
    Gateway(GatewayCommand),
    /// Change an audit firm's membership or keys
    #[command(subcommand)]
    Firm(firm::FirmCommand),
    /// List, add or remove members
    #[command(subcommand)]
    Member(member::MemberCommand),
    /// Evaluate stored transactions against the policy in force
    Reaudit(reaudit::ReauditArguments),
    /// Reshare every stored transaction, which makes all earlier shares useless
    Refresh(auditor::ChangeArguments),
    /// Change or show the refresh and checkpoint intervals and the retention period
    #[command(subcommand)]
    Schedule(schedule::ScheduleCommand),
    /// Upgrade the network without a stop, and show which nodes lag
    #[command(subcommand)]
    Protocol(protocol::ProtocolCommand),
    /// Show the ledger's roster, resharing campaigns, pending policy changes and motions
    Status(arguments::OperatorArguments),
    /// Name the slow or unreachable parties, and the stage in which payments wait for them
    Diagnose(diagnose::DiagnoseArguments),
    /// Let checkpoints continue without transactions that have lost their holders
    WriteOff(write_off::WriteOffArguments),
    /// Evaluate a file of payments in their member's gateway, and submit nothing
    Check(check::CheckArguments),
    /// Print what a member has sent on an open day, and its headroom under the daily limits
    Exposure(day_totals::TotalsArguments),
    /// Submit a file of payments
    Submit(payments::SubmitArguments),
    /// Void every payment of a file, or of a table with the columns member and payment_id
    Void(void::VoidArguments),
    /// Check a payments or balances file without a cluster and print what it holds
    Validate(payments::ValidateArguments),
    /// List accepted transactions and their verdicts in ledger order
    Verdicts(verdicts::VerdictArguments),
    /// Print the positions and verdicts of a member's own payments, and submit nothing
    Lookup(lookup::LookupArguments),
    /// Export the verdict certificates of one transaction or of many
    Certificate(certificate::ExportArguments),
    /// Verify the certificates of verdicts offline
    Verify(verify::VerifyArguments),
    /// Submit balances for the daily rules
    #[command(subcommand)]
    Statement(statement::StatementCommand),
    /// Close a day, and read the verdicts of the daily rules
    #[command(subcommand)]
    Day(day::DayCommand),
    /// Show a receiving member that a payment is the one on the ledger
    #[command(subcommand)]
    Advice(advice::AdviceCommand),
    /// Change or show the limits and the sanctions list
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// Check identifiers or names against sanctions lists locally
    Screen(screen::ScreenArguments),
    /// Count accepted transactions by their number of live holders
    Holders(holders::HolderArguments),
    /// Print a read-only link to the web page of a gateway, or serve a firm's own
    Web(web::WebArguments),
    /// Measure throughput and latency under open-loop load, and check every verdict
    Bench(bench::BenchArguments),
    /// Write skewed sample payments as CSV
    Generate(generate::GenerateArguments),
    /// Print a shell completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Command {
    fn has_result(&self) -> bool {
        !matches!(
            self,
            Self::Auditor(AuditorCommand::Node(_))
                | Self::Ledger(_)
                | Self::Gateway(GatewayCommand::Node(_))
                | Self::Completions { .. }
        )
    }
}

/// Runs the command in the process's arguments. The status is 0 if it is done, 1 after an error,
/// and 2 for wrong usage.
pub fn run_command_line() -> ExitCode {
    let CommandLine { command, output } = CommandLine::parse();
    if output.is_some() && !command.has_result() {
        let message = "--output does not apply to this command, which has no result to format";
        CommandLine::command().error(clap::error::ErrorKind::ArgumentConflict, message).exit();
    }
    raise_open_file_limit();
    let is_listing = matches!(
        command,
        Command::Verdicts(_) | Command::Generate(_) | Command::Lookup(_) | Command::Validate(_)
    );
    let result = match command {
        Command::Auditor(AuditorCommand::Node(command)) => node::run_node(Role::Auditor, command),
        Command::Ledger(command) => node::run_node(Role::Ledger, command),
        Command::Gateway(GatewayCommand::Node(command)) => node::run_node(Role::Gateway, command),
        Command::Gateway(GatewayCommand::RestoreAdvices(arguments)) => {
            advice_restoration::run_restoration(arguments, output)
        }
        command => run_in_runtime(run_client_command(command, output)),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of stdout, such as `head`, has what it needs, but the rest is neither printed nor checked.
        Err(error) if is_listing && error.downcast_ref().is_some_and(is_broken_pipe) => {
            ExitCode::FAILURE
        }
        Err(error) => {
            print_notice!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn is_broken_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}

fn run_in_runtime(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    initialize_logging("warn");
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREAD_COUNT);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).enable_all().build()?.block_on(command)
}

async fn run_client_command(command: Command, output: Option<Format>) -> anyhow::Result<()> {
    let (table, json) = (output.unwrap_or(Format::Table), output.unwrap_or(Format::Json));
    match command {
        Command::Demo(arguments) => run_until_signal(demo::run_demo(arguments, table)).await,
        Command::Cluster(command) => cluster::run_cluster_command(command, output).await,
        Command::Init(command) => deployment::run_init_command(command, output),
        Command::Genesis(command) => deployment::run_genesis_command(command, output),
        Command::Check(arguments) => check::run_check(arguments, table).await,
        Command::Exposure(arguments) => day_totals::print_exposure(arguments, table).await,
        Command::Submit(arguments) => payments::run_submit(arguments, table).await,
        Command::Void(arguments) => void::run_void(arguments, table).await,
        Command::Validate(arguments) => payments::run_validate(arguments, table).await,
        Command::Verdicts(arguments) => verdicts::run_verdicts(arguments, table).await,
        Command::Certificate(arguments) => certificate::run_export(arguments, json).await,
        Command::Verify(arguments) => verify::run_verify(&arguments, table).await,
        Command::Lookup(arguments) => lookup::run_lookup(arguments, table).await,
        Command::Statement(command) => statement::run_statement_command(command, table).await,
        Command::Day(command) => day::run_day_command(command, output).await,
        Command::Advice(command) => advice::run_advice_command(command, output).await,
        Command::Policy(command) => policy::run_policy_command(command, table).await,
        Command::Screen(arguments) => screen::run_screen(&arguments, table),
        Command::Holders(arguments) => holders::run_holders(arguments, json).await,
        Command::Web(arguments) => web::run_web(arguments, output).await,
        Command::Bench(arguments) => bench::run_bench_command(arguments, json).await,
        Command::Generate(arguments) => {
            generate::run_generate(&arguments, output.unwrap_or(Format::Csv))
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut CommandLine::command(), "curlew", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
        Command::Auditor(AuditorCommand::Roster(command)) => {
            auditor::run_roster_command(command, table).await
        }
        Command::Gateway(GatewayCommand::RotateKey(arguments)) => {
            rotation::run_gateway_rotation(arguments, table).await
        }
        Command::Member(command) => member::run_member_command(command, table).await,
        Command::Firm(command) => firm::run_firm_command(command, table).await,
        Command::Reaudit(arguments) => reaudit::run_reaudit(arguments, output).await,
        Command::Refresh(arguments) => maintenance::run_refresh(arguments, table).await,
        Command::Schedule(command) => schedule::run_schedule_command(command, table).await,
        Command::Protocol(command) => protocol::run_protocol_command(command, table).await,
        Command::WriteOff(arguments) => write_off::run_write_off(arguments, table).await,
        Command::Diagnose(arguments) => diagnose::run_diagnose(arguments, table).await,
        Command::Status(arguments) => maintenance::run_status(arguments, table).await,
        Command::Auditor(AuditorCommand::Node(_))
        | Command::Ledger(_)
        | Command::Gateway(GatewayCommand::Node(_) | GatewayCommand::RestoreAdvices(_)) => {
            unreachable!("nodes create their own runtime")
        }
    }
}

/// Runs `command`, and cancels it at a signal so that its destructors stop what it started.
async fn run_until_signal(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        result = wait_for_signal() => {
            result?;
            bail!("interrupted")
        }
        result = command => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        CommandLine::command().debug_assert();
    }
}
