//! `curlew auditor`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Departure;
use curlew_messages::roster::RosterChange;

use super::arguments::OperatorArguments;
use super::node::NodeCommand;
use super::read_document;
use super::rotation::print_roster_version;
use crate::deployment::{PublicAddress, PublicAuditor};
use crate::membership::{MembershipChange, change_membership};
use crate::operators::Operators;
use crate::output::{Format, RowWriter, print_object};

#[derive(Subcommand)]
pub enum AuditorCommand {
    #[command(flatten)]
    Node(NodeCommand),
    #[command(flatten)]
    Roster(RosterCommand),
}

#[derive(Subcommand)]
pub enum RosterCommand {
    /// List every auditor with its status
    List(OperatorArguments),
    /// Admit a new auditor
    Add {
        /// The firm that runs the auditor
        #[arg(long, value_name = "FIRM")]
        firm: String,
        #[command(flatten)]
        part: PartArgument,
        #[command(flatten)]
        common: ChangeArguments,
    },
    /// Move an auditor's shares to new committees, then retire it
    Remove(LeaverArguments),
    /// Admit a new auditor of the same firm, with a new key, then remove this one
    Replace {
        #[command(flatten)]
        leaver: LeaverArguments,
        #[command(flatten)]
        part: PartArgument,
    },
    /// Change the address at which other nodes reach an auditor
    Move {
        /// The auditor
        name: String,
        /// The new address
        #[arg(long, value_name = "HOST:PORT", conflicts_with = "cluster")]
        address: PublicAddress,
        #[command(flatten)]
        operators: OperatorArguments,
    },
}

#[derive(Args)]
pub struct PartArgument {
    /// The new auditor's public.json from `curlew init auditor`; a local cluster creates its own
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "cluster",
        required_unless_present = "cluster"
    )]
    part: Option<PathBuf>,
}

#[derive(Args)]
pub struct ChangeArguments {
    #[command(flatten)]
    pub operators: OperatorArguments,
    /// Wait until new nodes take part and the shares of leaving ones have moved
    #[arg(long)]
    pub wait: bool,
}

#[derive(Args)]
pub struct LeaverArguments {
    /// The auditor
    name: String,
    /// Its node and disk are gone: retire it at once, and repair its shares from the other holders
    #[arg(long)]
    lost: bool,
    /// Declare the loss even if transactions could be left with fewer than 4 holders, or fewer than 9 firms
    /// with an auditor
    #[arg(long, requires = "lost")]
    force: bool,
    #[command(flatten)]
    common: ChangeArguments,
}

pub async fn run_roster_command(command: RosterCommand, format: Format) -> anyhow::Result<()> {
    match command {
        RosterCommand::List(arguments) => {
            Ok(print_auditors(&arguments.connect_operators().await?, format)?)
        }
        RosterCommand::Add { firm, part, common } => {
            let parts = read_auditor_parts(part.part.as_slice())?;
            let mut operators = common.operators.connect_operators().await?;
            let change = MembershipChange {
                command: format!("auditor add --firm {firm}"),
                joining_firms: vec![operators.find_firm(&firm)?],
                parts,
                leavers: Vec::new(),
                lost_firm: None,
                departure: Departure::Drain,
                wait: common.wait,
            };
            Ok(print_object(format, &change_membership(&mut operators, change).await?)?)
        }
        RosterCommand::Remove(leaver) => run_departure(leaver, None, format).await,
        RosterCommand::Replace { leaver, part } => run_departure(leaver, Some(part), format).await,
        RosterCommand::Move { name, address, operators } => {
            let mut operators = operators.connect_operators().await?;
            let (auditor, address) = (operators.find_auditor(&name)?, address.to_string());
            operators.change_roster(vec![RosterChange::MoveAuditor { auditor, address }]).await?;
            print_roster_version(&operators, format)
        }
    }
}

async fn run_departure(
    LeaverArguments { name, lost, force, common }: LeaverArguments,
    replacement: Option<PartArgument>,
    format: Format,
) -> anyhow::Result<()> {
    let parts =
        replacement.as_ref().map(|it| read_auditor_parts(it.part.as_slice())).transpose()?;
    let mut operators = common.operators.connect_operators().await?;
    let auditor = operators.find_auditor(&name)?;
    let firm = operators.network().get_firm(auditor).context("the auditor has no firm")?;
    let is_current = operators.network().is_current(NodeId::Auditor(auditor));
    let command = format!("auditor {} {name}", if parts.is_some() { "replace" } else { "remove" });
    ensure!(is_current || operators.may_be_repeating(&command)?, "{name} is already retired");
    let change = MembershipChange {
        command,
        joining_firms: parts.iter().map(|_| firm).collect(),
        parts: parts.unwrap_or_default(),
        leavers: vec![auditor],
        lost_firm: None,
        departure: if lost { Departure::Loss { is_forced: force } } else { Departure::Drain },
        wait: common.wait,
    };
    Ok(print_object(format, &change_membership(&mut operators, change).await?)?)
}

pub fn read_auditor_parts(files: &[impl AsRef<Path>]) -> anyhow::Result<Vec<PublicAuditor>> {
    files.iter().map(|file| read_document(file.as_ref(), "auditor's public part")).collect()
}

fn print_auditors(operators: &Operators, format: Format) -> std::io::Result<()> {
    let (network, header) = (operators.network(), operators.session.ledger.header());
    let is_suspended = |auditor: AuditorId| header.suspended.contains(&auditor);
    let columns = ["name", "firm", "status", "suspended", "address", "public_key"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for (id, auditor, status) in network.auditor_records() {
        writer.write_row(&[
            auditor.name.as_str().into(),
            network.get_firm_record(auditor.firm).map(|firm| firm.name.as_str()).into(),
            status.to_string().as_str().into(),
            is_suspended(id).into(),
            auditor.address.as_str().into(),
            auditor.public_key.to_string().as_str().into(),
        ])?;
    }
    writer.finish()
}
