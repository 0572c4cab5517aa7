//! Adding and removing firms, and rotating their keys.
//!
//! As with auditors, a change that has already happened is not an error.

use anyhow::{Context, bail, ensure};
use curlew_client::api::CampaignSummary;
use curlew_crypto::{Keystore, PublicKey};
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::reshare::{CampaignStatus, Purpose};
use curlew_messages::roster::{RosterChange, Status};
use curlew_messages::{Network, NodeId};
use serde::Serialize;

use crate::campaigns::follow_campaigns;
use crate::cluster::{LocalCluster, Operation, Role};
use crate::deployment::PublicPart;
use crate::membership::{POLL_INTERVAL, start_nodes, wait_for_reports};
use crate::operators::{ConcurrentChange, Operators};
use crate::progress;

/// The output of a command that changes a firm.
#[derive(Debug, Serialize)]
pub struct FirmReport {
    firm: String,
    status: Option<Status>,
    roster_version: u32,
    ledger_epoch: u64,
    /// Whether the roster's ledger nodes have yet to take over.
    epoch_pending: bool,
    campaigns: Vec<CampaignSummary>,
}

/// The public keys that replace those of a firm.
#[derive(Clone, Copy, Debug)]
pub struct FirmKeys {
    /// The ledger node's identity key and consensus key.
    pub ledger_keys: [PublicKey; 2],
    /// `None` keeps the operator's key.
    pub operator_key: Option<PublicKey>,
}

/// Admits the firm of `part`, or one that a local cluster creates and starts.
pub async fn add_firm(
    operators: &mut Operators,
    part: Option<PublicPart>,
    wait: bool,
) -> anyhow::Result<FirmReport> {
    let (part, mut operation) = match (part, &mut operators.cluster) {
        (Some(part), _) => (part, None),
        (None, cluster) => {
            let cluster = cluster.as_mut().context("no public part was given")?;
            let (part, operation) =
                cluster.begin_operation("firm add", LocalCluster::provision_firm).await?;
            (part, Some(operation))
        }
    };
    let PublicPart::Firm { identity, auditors } = part else {
        bail!("{} is a member, expected a firm", part.get_name());
    };
    let network = operators.network();
    let admitted = network.roster_changes().iter().find_map(|change| match change {
        RosterChange::AddFirm(firm, record) if *record == identity => Some(*firm),
        _ => None,
    });
    operators.check_joiner(admitted.map(NodeId::Ledger), &identity.name)?;
    let next_index = u8::try_from(network.firm_records().len()).context("no firm id is free")?;
    let firm = admitted.unwrap_or(FirmId(next_index));
    let joiners: Vec<_> = auditors.into_iter().map(|part| part.into_auditor(firm)).collect();
    let name = identity.name.clone();
    let additions = joiners.iter().cloned().map(RosterChange::AddAuditor);
    let changes = [RosterChange::AddFirm(firm, identity)].into_iter().chain(additions);
    operators.change_roster(changes.collect()).await?;
    // Another firm may have been admitted meanwhile.
    let firm = operators.find_firm(&name)?;
    if let Some(operation) = &mut operation {
        operation.release_cluster_lock();
        if operators.network().is_current(NodeId::Ledger(firm)) {
            start_nodes(operators, &[&name]).await?;
        }
    }
    if wait {
        wait_for_reports(operators, &joiners).await?;
    }
    let report = create_report(operators, firm, wait).await?;
    operation.map(Operation::finish).transpose()?;
    operators.check_joiner(Some(NodeId::Ledger(firm)), &name)?;
    Ok(report)
}

/// Drains the auditors of `firm`. The ledger then drops its ledger node and retires it.
pub async fn remove_firm(
    operators: &mut Operators,
    firm: FirmId,
    wait: bool,
) -> anyhow::Result<FirmReport> {
    operators.avoid_key_of(firm).await?;
    operators.change_roster(vec![RosterChange::DrainFirm(firm)]).await?;
    let network = operators.network().clone();
    let is_selected = |campaign: &CampaignStatus| match &campaign.purpose {
        Purpose::Drain(auditors) => auditors.iter().any(|&id| network.get_firm(id) == Some(firm)),
        _ => false,
    };
    let is_final = |network: &Network| !network.is_current(NodeId::Ledger(firm));
    let campaigns = follow_campaigns(operators, wait, is_selected, is_final).await?;
    Ok(FirmReport { campaigns, ..create_report(operators, firm, false).await? })
}

/// Replaces the keys of `firm` with `keys`.
pub async fn rotate_keys(
    operators: &mut Operators,
    firm: FirmId,
    keys: FirmKeys,
    wait: bool,
) -> anyhow::Result<FirmReport> {
    let current_key = operators.network().get_public_key(NodeId::Operator(firm));
    let is_own_key = keys.operator_key.is_some_and(|key| Some(key) != current_key)
        && operators.session.firm() == firm;
    ensure!(
        !(wait && is_own_key),
        "--wait needs a connection that outlasts the rotated operator key"
    );
    change_firm(operators, firm, list_key_changes(firm, keys), wait).await
}

/// Gives a firm of a local cluster new keys, and restarts its ledger node once they are in force.
pub async fn rotate_local_keys(
    operators: &mut Operators,
    firm: FirmId,
) -> anyhow::Result<FirmReport> {
    operators.avoid_key_of(firm).await?;
    let name = get_name(operators.network(), firm)?;
    ensure!(operators.network().is_current(NodeId::Ledger(firm)), "{name} is retired");
    let cluster = operators.cluster.as_ref().context("there is no local cluster")?;
    let node = cluster.get_node(&cluster.layout().describe_ledger(&name).name)?.clone();
    let stopped = cluster.list_stopped_nodes(Role::Ledger)?;
    let down_count = 1 + stopped.iter().filter(|other| other.name != node.name).count();
    let max_count = operators.network().max_faulty_firm_count();
    ensure!(
        down_count <= max_count,
        "{down_count} ledger nodes would be down, expected at most {max_count}"
    );
    let keystore = cluster.stage_node_key(&node)?;
    let ledger_keys = [keystore.public_key(), curlew_node::derive_consensus_key(&keystore)];
    if operators.network().get_public_key(NodeId::Ledger(firm)) != Some(ledger_keys[0]) {
        let operator_key = Some(cluster.stage_operator_key(&name)?.public_key());
        operators
            .change_roster(list_key_changes(firm, FirmKeys { ledger_keys, operator_key }))
            .await?;
    }
    // Until the epoch starts, the ledger may need the votes of the previous key.
    let report = create_report(operators, firm, true).await?;
    operators.cluster.iter().try_for_each(|cluster| cluster.install_operator_key(&name))?;
    start_nodes(operators, &[&node.name]).await?;
    let key = operators.network().get_public_key(NodeId::Ledger(firm));
    ensure!(key == Some(ledger_keys[0]), ConcurrentChange);
    Ok(report)
}

/// Sets the addresses of the ledger node of `firm`.
pub async fn move_ledger_node(
    operators: &mut Operators,
    firm: FirmId,
    [ledger_address, consensus_address]: [String; 2],
    wait: bool,
) -> anyhow::Result<FirmReport> {
    let change = RosterChange::MoveLedgerNode { firm, ledger_address, consensus_address };
    change_firm(operators, firm, vec![change], wait).await
}

/// Approves `changes` of `firm`, and fails if a decision withdraws one before their epoch starts.
async fn change_firm(
    operators: &mut Operators,
    firm: FirmId,
    changes: Vec<RosterChange>,
    wait: bool,
) -> anyhow::Result<FirmReport> {
    operators.change_roster(changes.clone()).await?;
    let report = create_report(operators, firm, wait).await?;
    ensure!(changes.iter().all(|it| it.is_in_force(operators.network())), ConcurrentChange);
    Ok(report)
}

fn list_key_changes(firm: FirmId, keys: FirmKeys) -> Vec<RosterChange> {
    let FirmKeys { ledger_keys: [ledger_key, consensus_key], operator_key } = keys;
    let mut changes = vec![RosterChange::RotateLedgerKeys { firm, ledger_key, consensus_key }];
    changes.extend(
        operator_key.map(|public_key| RosterChange::RotateOperatorKey { firm, public_key }),
    );
    changes
}

/// Waits until the roster's ledger nodes hold the beacon key and order the blocks.
async fn wait_for_epoch(operators: &mut Operators) {
    let _spinner = progress::create_spinner("waiting for the ledger nodes to take over");
    while operators.network().is_epoch_pending() {
        operators.session.ledger.follow_ledger(POLL_INTERVAL).await;
    }
}

fn get_name(network: &Network, firm: FirmId) -> anyhow::Result<String> {
    Ok(network.get_firm_record(firm).context("unknown firm")?.name.clone())
}

/// Describes `firm`, with `wait` after the epoch has started. A local cluster first catches up with
/// the roster and stops its retired nodes.
async fn create_report(
    operators: &mut Operators,
    firm: FirmId,
    wait: bool,
) -> anyhow::Result<FirmReport> {
    if wait {
        wait_for_epoch(operators).await;
    }
    let network = operators.session.ledger.network();
    if let Some(cluster) = &mut operators.cluster {
        cluster.wait_for_roster(network.roster_id().version).await?;
        cluster.stop_retired_nodes()?;
    }
    Ok(FirmReport {
        firm: get_name(network, firm)?,
        status: network.get_status(NodeId::Ledger(firm)),
        roster_version: network.roster_id().version,
        ledger_epoch: network.ledger_epoch(),
        epoch_pending: network.is_epoch_pending(),
        campaigns: Vec::new(),
    })
}
