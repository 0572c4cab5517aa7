//! `curlew firm`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::{Args, Subcommand};
use curlew_crypto::PublicKey;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Departure;
use curlew_messages::roster::Status;

use super::arguments::OperatorArguments;
use super::auditor::{ChangeArguments, read_auditor_parts};
use super::read_document;
use super::rotation::{RotationArguments, parse_public_key, run_operator_rotation};
use crate::deployment::PublicAddress;
use crate::firms::{self, FirmKeys};
use crate::membership::{MembershipChange, change_membership};
use crate::operators::Operators;
use crate::output::{Format, RowWriter, print_object};

#[derive(Subcommand)]
pub enum FirmCommand {
    /// List every firm with its status
    List(OperatorArguments),
    /// Admit a firm with its ledger node, auditors and operator
    Add {
        /// The firm's public.json from `curlew init firm`; a local cluster creates its own
        #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
        #[arg(required_unless_present = "cluster")]
        part: Option<PathBuf>,
        #[command(flatten)]
        common: ChangeArguments,
    },
    /// Move the shares of a firm's auditors to new committees, then retire all its nodes
    Remove(FirmArguments),
    /// Replace the keys of a firm's ledger node and operator
    RotateKeys {
        #[command(flatten)]
        firm: FirmArguments,
        #[command(flatten)]
        keys: KeyArguments,
    },
    /// Change the addresses at which other nodes reach a firm's ledger node
    Move {
        #[command(flatten)]
        firm: FirmArguments,
        /// The new address for auditors, gateways and operators
        #[arg(long, value_name = "HOST:PORT", conflicts_with = "cluster")]
        ledger: PublicAddress,
        /// The new address for the other ledger nodes
        #[arg(long, value_name = "HOST:PORT")]
        consensus: PublicAddress,
    },
    /// Retire all auditors of a firm at once, and repair their shares from the other holders
    DeclareLost(LossArguments),
    /// Replace the key with which a firm approves changes
    RotateOperatorKey(RotationArguments),
}

#[derive(Args)]
pub struct FirmArguments {
    /// The firm
    name: String,
    #[command(flatten)]
    common: ChangeArguments,
}

#[derive(Args)]
pub struct KeyArguments {
    /// The first line of `curlew init key --ledger`; a local cluster creates its own keys
    #[arg(long, value_name = "KEY", value_parser = parse_public_key, requires = "consensus_key")]
    #[arg(conflicts_with = "cluster", required_unless_present = "cluster")]
    ledger_key: Option<PublicKey>,
    /// The second line of `curlew init key --ledger`
    #[arg(long, value_name = "KEY", value_parser = parse_public_key, conflicts_with = "cluster")]
    consensus_key: Option<PublicKey>,
    /// The operator's new key, from `curlew init key` [default: unchanged]
    #[arg(long, value_name = "KEY", value_parser = parse_public_key, conflicts_with = "cluster")]
    operator_key: Option<PublicKey>,
}

#[derive(Args)]
pub struct LossArguments {
    /// The firm
    name: String,
    /// Create as many new auditors in the firm of the local cluster
    #[arg(long, conflicts_with = "config")]
    replace: bool,
    /// The public.json of an auditor that joins the firm; repeat it for several
    #[arg(long = "part", value_name = "FILE", conflicts_with = "cluster")]
    parts: Vec<PathBuf>,
    /// Declare the loss even if transactions could be left with fewer than 4 holders, or fewer than 9 firms
    /// with an auditor
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    common: ChangeArguments,
}

pub async fn run_firm_command(command: FirmCommand, format: Format) -> anyhow::Result<()> {
    let report = match command {
        FirmCommand::List(arguments) => {
            return Ok(print_firms(&arguments.connect_operators().await?, format)?);
        }
        FirmCommand::DeclareLost(arguments) => return run_declare_lost(arguments, format).await,
        FirmCommand::RotateOperatorKey(arguments) => {
            return run_operator_rotation(arguments, format).await;
        }
        FirmCommand::Add { part, common } => {
            let part = part.map(|file| read_document(&file, "public part")).transpose()?;
            firms::add_firm(&mut common.operators.connect_operators().await?, part, common.wait)
                .await?
        }
        FirmCommand::Remove(arguments) => {
            let (mut operators, firm, wait) = arguments.connect_operators().await?;
            firms::remove_firm(&mut operators, firm, wait).await?
        }
        FirmCommand::RotateKeys { firm: FirmArguments { name, common }, keys } => {
            let mut operators =
                common.operators.connect_for_rotation(&name, keys.operator_key).await?;
            let (firm, wait) = (operators.find_firm(&name)?, common.wait);
            match keys.ledger_key.zip(keys.consensus_key) {
                Some(pair) => {
                    let keys =
                        FirmKeys { ledger_keys: pair.into(), operator_key: keys.operator_key };
                    firms::rotate_keys(&mut operators, firm, keys, wait).await?
                }
                None => firms::rotate_local_keys(&mut operators, firm).await?,
            }
        }
        FirmCommand::Move { firm, ledger, consensus } => {
            let (mut operators, firm, wait) = firm.connect_operators().await?;
            let addresses = [ledger, consensus].map(|address| address.to_string());
            firms::move_ledger_node(&mut operators, firm, addresses, wait).await?
        }
    };
    Ok(print_object(format, &report)?)
}

impl FirmArguments {
    /// Returns the connection, the firm and whether to wait.
    async fn connect_operators(self) -> anyhow::Result<(Operators, FirmId, bool)> {
        let operators = self.common.operators.connect_operators().await?;
        let firm = operators.find_firm(&self.name)?;
        Ok((operators, firm, self.common.wait))
    }
}

fn print_firms(operators: &Operators, format: Format) -> std::io::Result<()> {
    let columns =
        ["name", "status", "ledger_address", "consensus_address", "ledger_key", "operator_key"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for (_, firm, status) in operators.network().firm_records() {
        writer.write_row(&[
            firm.name.as_str().into(),
            status.to_string().as_str().into(),
            firm.ledger_address.as_str().into(),
            firm.consensus_address.as_str().into(),
            firm.ledger_key.to_string().as_str().into(),
            firm.operator_key.to_string().as_str().into(),
        ])?;
    }
    writer.finish()
}

async fn run_declare_lost(arguments: LossArguments, format: Format) -> anyhow::Result<()> {
    let LossArguments { name, replace, parts, force, common } = arguments;
    let mut parts = read_auditor_parts(&parts)?;
    // Every firm approves the same motion, whatever the order of its files.
    parts.sort_by(|left, right| left.name.cmp(&right.name));
    let mut operators = common.operators.connect_operators().await?;
    let firm = operators.find_firm(&name)?;
    // A firm that runs the command after the quorum must not declare the replacements lost.
    let is_joiner = |name: &str| parts.iter().any(|part| part.name == name);
    let records = operators.network().auditor_records();
    let members: Vec<_> = records
        .filter(|(_, auditor, _)| auditor.firm == firm && !is_joiner(&auditor.name))
        .collect();
    let current = members.iter().filter(|(.., status)| *status != Status::Retired);
    let mut leavers: Vec<_> = current.map(|&(id, ..)| id).collect();
    let command = format!("firm declare-lost {name}{}", if replace { " --replace" } else { "" });
    if leavers.is_empty() {
        ensure!(
            operators.may_be_repeating(&command)?,
            "{name} has no auditor; `curlew auditor add` adds one"
        );
        leavers.extend(members.iter().map(|&(id, ..)| id));
    }
    // On a local cluster too, a repetition must not retire an auditor that has joined since.
    operators.superseded_height.get_or_insert(0);
    let change = MembershipChange {
        command,
        joining_firms: vec![firm; if replace { leavers.len() } else { parts.len() }],
        parts,
        leavers,
        lost_firm: Some(firm),
        departure: Departure::Loss { is_forced: force },
        wait: common.wait,
    };
    Ok(print_object(format, &change_membership(&mut operators, change).await?)?)
}
