//! `curlew protocol`: the steps of a rolling upgrade.

use std::time::Duration;

use anyhow::bail;
use clap::{Args, Subcommand};
use curlew_ledger_client::LedgerSession;
use curlew_messages::maintenance::Motion;
use curlew_messages::upgrade::ProtocolChange;
use curlew_operator::progress;
use curlew_operator::releases::{ProtocolStatus, Releases};

use super::arguments::OperatorArguments;
use crate::operators::Operators;
use crate::output::{Format, RowWriter, print_json};

/// The ledger can halt just after it has confirmed a block, and the command must then still answer.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum ProtocolCommand {
    /// Show the versions in force, the release of each node, and what holds up an upgrade
    Status(OperatorArguments),
    /// Let the firms install the release with this version; the version in force cancels that
    Prepare(VersionArguments),
    /// Start the prepared version once the firms' nodes have it, which ends rollbacks
    Activate {
        #[command(flatten)]
        arguments: VersionArguments,
        /// Accept a bare quorum of upgraded ledger nodes, and lagging auditors in two firms
        #[arg(long)]
        force: bool,
    },
    /// Stop the gateways that lack the version in force
    Require {
        #[command(flatten)]
        arguments: VersionArguments,
        /// Approve it although gateways lag or are unreachable
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct VersionArguments {
    /// The protocol version
    #[arg(value_name = "VERSION")]
    protocol_version: u8,
    #[command(flatten)]
    operators: OperatorArguments,
}

pub async fn run_protocol_command(command: ProtocolCommand, format: Format) -> anyhow::Result<()> {
    let (change, arguments) = match command {
        ProtocolCommand::Status(arguments) => {
            // A reader connects to a halted ledger too.
            let mut session = arguments.connect_reader().await?.into_session();
            return print_status(&fetch_status(&mut session).await, format);
        }
        ProtocolCommand::Prepare(it) => (ProtocolChange::Prepare(it.protocol_version), it),
        ProtocolCommand::Activate { arguments: it, force } => {
            (ProtocolChange::Activate { version: it.protocol_version, is_forced: force }, it)
        }
        ProtocolCommand::Require { arguments: it, force } => {
            let require =
                if force { ProtocolChange::RequireForced } else { ProtocolChange::Require };
            (require(it.protocol_version), it)
        }
    };
    let mut operators = arguments.operators.connect_operators().await?;
    let mut releases = Releases::fetch(&mut operators.session.ledger).await;
    if let ProtocolChange::Require(_) = change {
        releases = releases.with_replica_counts(operators.get_status().await?.replica_counts);
    }
    releases.check_change(change)?;
    let result = operators.approve_motion(Motion::ChangeProtocol(change)).await;
    // The version can have started meanwhile, which explains any other outcome.
    operators.session.ledger.network().versions().apply_change(change)?;
    result?;
    if let ProtocolChange::Activate { version, .. } = change {
        wait_for_version(&mut operators, version).await?;
    }
    print_status(&fetch_status(&mut operators.session.ledger).await, format)
}

/// The stopped gateway processes are in the ledger's status, which a halted ledger does not give.
async fn fetch_status(session: &mut LedgerSession) -> ProtocolStatus {
    let releases = Releases::fetch(session).await;
    let status = match session.check_recency() {
        Ok(_) => tokio::time::timeout(STATUS_TIMEOUT, session.get_status()).await.ok(),
        Err(_) => None,
    };
    releases.with_replica_counts(status.map_or(Vec::new(), |it| it.replica_counts)).to_status()
}

async fn wait_for_version(operators: &mut Operators, version: u8) -> anyhow::Result<()> {
    let _spinner = progress::create_spinner("waiting for the ledger nodes to start the version");
    let (timeout, session): (Duration, _) = (operators.timeout, &mut operators.session.ledger);
    let wait = async {
        while session.network().versions().protocol_version < version {
            session.poll().await;
        }
    };
    if tokio::time::timeout(timeout, wait).await.is_err() {
        bail!(
            "the activation is approved, but version {version} is not in force after {timeout:?}: {}. \
             It needs no further command; `curlew protocol prepare {version}` withdraws it",
            Releases::fetch(session).await.to_status().problems.join("; ")
        );
    }
    Ok(())
}

/// A table or CSV has one row for each node, and the rest goes to stderr.
fn print_status(status: &ProtocolStatus, format: Format) -> anyhow::Result<()> {
    if format == Format::Json {
        return Ok(print_json(status)?);
    }
    let columns = ["node", "role", "supported_versions", "lagging"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for node in &status.nodes {
        let versions = Vec::from_iter(node.supported_versions.iter().map(u8::to_string)).join(" ");
        let (name, versions) = (node.name.as_str(), versions.as_str());
        writer.write_row(&[name.into(), node.role.into(), versions.into(), node.lagging.into()])?;
    }
    writer.finish()?;
    let ProtocolStatus { protocol_version, member_version, .. } = status;
    let prepared = status.prepared_version.map_or("none".into(), |it| it.to_string());
    print_notice!(
        "protocol version {protocol_version}, member version {member_version}, prepared version \
         {prepared}; {} of {} nodes lag",
        status.nodes.iter().filter(|node| node.lagging).count(),
        status.nodes.len()
    );
    status.problems.iter().for_each(|problem| print_notice!("warning: {problem}"));
    Ok(())
}
