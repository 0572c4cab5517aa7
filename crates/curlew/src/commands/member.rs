//! `curlew member`.
//!
//! As with firms, a change that has already happened is not an error.

use std::path::PathBuf;

use anyhow::{Context, anyhow, bail};
use clap::Subcommand;
use curlew_messages::NodeId;
use curlew_messages::firm_counts::check_removal;
use curlew_messages::genesis::Member;
use curlew_messages::maintenance::Motion;
use curlew_messages::roster::{RosterChange, Status};
use curlew_rules::{MemberId, SettlementDate};
use serde::Serialize;

use super::arguments::OperatorArguments;
use super::read_document;
use crate::cluster::{LocalCluster, Operation};
use crate::deployment::PublicPart;
use crate::membership::start_nodes;
use crate::operators::Operators;
use crate::output::{Format, RowWriter, print_object};
use crate::policy::wait_for_gateways;
use crate::progress;

#[derive(Subcommand)]
pub enum MemberCommand {
    /// List every member with its status
    List(OperatorArguments),
    /// Admit a member with its gateway
    Add {
        /// The member's public.json from `curlew init member`; a local cluster creates its own
        #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
        #[arg(required_unless_present = "cluster")]
        part: Option<PathBuf>,
        /// The earliest settlement date of its payments, unless that is cut off [default: today]
        #[arg(long, value_name = "DATE")]
        first_date: Option<SettlementDate>,
        /// Wait until the member can send and receive payments
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        operators: OperatorArguments,
    },
    /// End a member's payments. It receives them up to the end of the date window, and is then retired
    Remove {
        /// The member
        name: String,
        /// Wait until the gateways of a local cluster have the policy with its removal
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        operators: OperatorArguments,
    },
}

/// The output of a command that changes a member.
#[derive(Serialize)]
struct MemberReport {
    member: String,
    status: Status,
    first_settlement_date: Option<SettlementDate>,
    last_settlement_date: Option<SettlementDate>,
    roster_version: u32,
}

pub async fn run_member_command(command: MemberCommand, format: Format) -> anyhow::Result<()> {
    let report = match command {
        MemberCommand::List(arguments) => {
            return Ok(print_members(&arguments.connect_operators().await?, format)?);
        }
        MemberCommand::Add { part, first_date, wait, operators } => {
            let part = part.map(|file| read_document(&file, "public part")).transpose()?;
            add_member(&mut operators.connect_operators().await?, part, first_date, wait).await?
        }
        MemberCommand::Remove { name, wait, operators } => {
            remove_member(&mut operators.connect_operators().await?, &name, wait).await?
        }
    };
    Ok(print_object(format, &report)?)
}

/// Admits the member of `part`, or one that a local cluster creates and starts.
async fn add_member(
    operators: &mut Operators,
    part: Option<PublicPart>,
    first_date: Option<SettlementDate>,
    wait: bool,
) -> anyhow::Result<MemberReport> {
    let (part, mut operation) = match (part, &mut operators.cluster) {
        (None, Some(cluster)) => {
            let (part, operation) =
                cluster.begin_operation("member add", LocalCluster::provision_member).await?;
            (part, Some(operation))
        }
        (part, _) => (part.context("no public part was given")?, None),
    };
    let PublicPart::Member(member) = part else {
        bail!("{} is a firm, expected a member", part.get_name());
    };
    operators.check_joiner(find_admitted(operators, &member).map(NodeId::Gateway), &member.name)?;
    // The roster accepts any date.
    let change = RosterChange::AddMember { member: member.clone(), first_date: SettlementDate(0) };
    let validation = match find_admitted(operators, &member) {
        Some(_) => Err(anyhow!("{} is a member with another first settlement date", member.name)),
        None => operators.check_changes(&[change], check_removal),
    };
    let motion = Motion::AddMember { member: member.clone(), first_date };
    operators.approve_validated_motion(motion, validation).await?;
    let id = find_admitted(operators, &member).context("the roster lacks the new member")?;
    if let (Some(operation), Some(cluster)) = (&mut operation, &operators.cluster) {
        operation.release_cluster_lock();
        let gateways = cluster.layout().list_gateways(&member.name);
        start_nodes(operators, &Vec::from_iter(gateways.iter().map(|node| &node.name))).await?;
    }
    let report = create_report(operators, id, wait).await?;
    operation.map(Operation::finish).transpose()?;
    operators.check_joiner(Some(NodeId::Gateway(id)), &member.name)?;
    let policy = operators.session.ledger.policy().map(|loaded| loaded.compiled.policy());
    let rows = policy.iter().flat_map(|policy| policy.limit_rows());
    if !rows.map(|row| row.member).any(|sender| sender.is_none_or(|sender| sender == id)) {
        print_notice!(
            "warning: no limit row covers {}, so its limits are 0 until `curlew policy set --limits`",
            member.name
        );
    }
    Ok(report)
}

fn find_admitted(operators: &Operators, member: &Member) -> Option<MemberId> {
    let mut records = operators.network().member_records();
    let (id, _) =
        records.find(|(_, it)| it.name == member.name && it.first_key == member.public_key)?;
    Some(id)
}

async fn remove_member(
    operators: &mut Operators,
    name: &str,
    wait: bool,
) -> anyhow::Result<MemberReport> {
    let member = operators.network().member_directory().get_id(name).with_context(|| {
        format!("the roster has no member {name:?}; `curlew member list` lists them")
    })?;
    let validation = operators.check_changes(&[RosterChange::RemoveMember(member)], check_removal);
    operators.approve_validated_motion(Motion::RemoveMember(member), validation).await?;
    operators.wait_for_member_policy().await?;
    create_report(operators, member, wait).await
}

async fn create_report(
    operators: &mut Operators,
    member: MemberId,
    wait: bool,
) -> anyhow::Result<MemberReport> {
    if wait {
        let _spinner = progress::create_spinner("waiting for the policy with the new members");
        operators.wait_for_member_policy().await?;
        if let Some(loaded) = operators.session.ledger.policy() {
            let timeout = operators.timeout;
            let outcome = tokio::time::timeout(
                timeout,
                wait_for_gateways(operators.cluster.as_ref(), loaded.id.version),
            )
            .await;
            outcome.with_context(|| {
                format!("the motion has passed, but a gateway lacks its policy after {timeout:?}")
            })??;
        }
    }
    let network = operators.network();
    let record = network.get_member_record(member).context("the roster lacks the member")?;
    Ok(MemberReport {
        member: record.name.clone(),
        status: record.status,
        first_settlement_date: record.first_date,
        last_settlement_date: record.last_date,
        roster_version: network.roster_id().version,
    })
}

fn print_members(operators: &Operators, format: Format) -> std::io::Result<()> {
    let columns = ["name", "status", "first_settlement_date", "public_key", "last_settlement_date"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for (_, record) in operators.network().member_records() {
        writer.write_row(&[
            record.name.as_str().into(),
            record.status.to_string().as_str().into(),
            record.first_date.map(|date| date.to_string()).as_deref().into(),
            record.public_key.to_string().as_str().into(),
            record.last_date.map(|date| date.to_string()).as_deref().into(),
        ])?;
    }
    writer.finish()
}
