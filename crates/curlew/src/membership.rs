//! Adding, removing and replacing auditors.
//!
//! On a deployment every firm runs the same command, some after the quorum is complete. A change
//! that has already happened is therefore not an error.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use curlew_client::api::CampaignSummary;
use curlew_messages::firm_counts::{check_removal, check_unforced_loss};
use curlew_messages::genesis::{Auditor, AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{CampaignStatus, Purpose};
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId};
use serde::Serialize;

use crate::campaigns::follow_campaigns;
use crate::cluster::{LocalCluster, Operation};
use crate::deployment::PublicAuditor;
use crate::operators::{Operators, Refusal, SupersededCommand};
use crate::progress;

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a command does to the auditors.
pub struct MembershipChange {
    /// The arguments that identify the command, so that a local cluster can resume it.
    pub command: String,
    /// The firm of each auditor that joins.
    pub joining_firms: Vec<FirmId>,
    /// The public parts of those auditors. Without them, a local cluster creates the auditors.
    pub parts: Vec<PublicAuditor>,
    /// The auditors that leave.
    pub leavers: Vec<AuditorId>,
    /// The firm that the command names instead of `leavers`.
    pub lost_firm: Option<FirmId>,
    /// Whether their shares are available.
    pub departure: Departure,
    /// Whether to wait until the new auditors report and the shares have moved.
    pub wait: bool,
}

/// The output of a command that changes the auditors.
#[derive(Debug, Serialize)]
pub struct MembershipReport {
    roster_version: u32,
    added: Vec<String>,
    removed: Vec<String>,
    campaigns: Vec<CampaignSummary>,
}

/// Approves `change`, and on a local cluster starts and stops the processes.
pub async fn change_membership(
    operators: &mut Operators,
    change: MembershipChange,
) -> anyhow::Result<MembershipReport> {
    let MembershipChange { command, joining_firms, parts, leavers, lost_firm, departure, wait } =
        change;
    for (PublicAuditor { name, firm: creator, .. }, &firm) in parts.iter().zip(&joining_firms) {
        // Under another firm's name, the auditor would give its creator a second seat in committees.
        if let (Some(creator), Some(expected)) =
            (creator, operators.network().get_firm_record(firm))
        {
            ensure!(
                *creator == expected.name,
                "{name} is an auditor of {creator}, expected one of {}",
                expected.name
            );
        }
    }
    let (motion, mut operation) = match &mut operators.cluster {
        Some(cluster) => {
            let create_plan = |cluster: &LocalCluster| {
                let (joiners, reservation) = cluster.provision_auditors(&joining_firms)?;
                Ok((AuditorChange { joiners, leavers, departure }, reservation))
            };
            let (plan, operation) = cluster.begin_operation(&command, create_plan).await?;
            // A second run may add `--lost` or `--force`.
            (AuditorChange { departure, ..plan }, Some(operation))
        }
        None => {
            let joiners =
                parts.into_iter().zip(joining_firms).map(|(part, firm)| part.into_auditor(firm));
            (AuditorChange { joiners: joiners.collect(), leavers, departure }, None)
        }
    };
    let AuditorChange { joiners, leavers, .. } = motion.clone();
    check_joiners(operators, &joiners)?;
    let may_repeat_loss = |firm| motion.may_repeat_unrecorded_loss(operators.network(), firm);
    let validation =
        if operators.superseded_height == Some(0) && lost_firm.is_some_and(may_repeat_loss) {
            // Height 1 supersedes none of the decisions that the ledger has recorded.
            Err(SupersededCommand(1).into())
        } else {
            let changes = motion.list_roster_changes(operators.network());
            operators.check_changes(&changes, |current, next| match motion.departure {
                Departure::Drain => check_removal(current, next),
                Departure::Loss { is_forced: false } => check_unforced_loss(current, next),
                Departure::Loss { is_forced: true } => Ok(()),
            })
        };
    let motion = match lost_firm {
        Some(firm) => Motion::DeclareFirmLost(firm, motion),
        None => Motion::ChangeAuditors(motion),
    };
    if let Err(error) = operators.approve_validated_motion(motion, validation).await {
        // After a timeout the motion may still pass, and then needs the plan and the keys.
        if (error.is::<Refusal>() || error.is::<SupersededCommand>())
            && let Some((operation, cluster)) = operation.zip(operators.cluster.as_ref())
        {
            operation.finish()?;
            cluster.remove_refused_auditors(&joiners)?;
        }
        return Err(error);
    }
    if let Some(operation) = &mut operation {
        operation.release_cluster_lock();
        // Another command may have retired one of them since an interruption.
        let current =
            joiners.iter().filter(|it| operators.network().find_node(it.public_key).is_some());
        start_nodes(operators, &Vec::from_iter(current.map(|it| &it.name))).await?;
    }
    if wait {
        wait_for_reports(operators, &joiners).await?;
    }
    let is_selected = |campaign: &CampaignStatus| match &campaign.purpose {
        Purpose::Drain(auditors) | Purpose::Loss(auditors) => {
            auditors.iter().any(|auditor| leavers.contains(auditor))
        }
        _ => false,
    };
    // The ledger cancels a replacement whose joiner leaves before it has reported.
    let find_cancelled = |network: &Network| {
        let is_active =
            |&id: &AuditorId| network.get_status(NodeId::Auditor(id)) == Some(Status::Active);
        let has_left = |it: &&Auditor| !network.find_auditor(&it.name).iter().all(is_active);
        joiners.iter().find(has_left).filter(|_| leavers.iter().any(is_active))
    };
    let is_final = |network: &Network| {
        leavers.iter().all(|&id| !network.is_current(NodeId::Auditor(id)))
            || find_cancelled(network).is_some()
    };
    let campaigns = follow_campaigns(operators, wait, is_selected, is_final).await?;
    let network = operators.session.ledger.network();
    if let Some(cluster) = &mut operators.cluster {
        cluster.wait_for_roster(network.roster_id().version).await?;
        cluster.stop_retired_nodes()?;
    }
    operation.map(Operation::finish).transpose()?;
    if let Some(joiner) = find_cancelled(network) {
        bail!("the replacement is cancelled: {} was removed before it reported", joiner.name);
    }
    check_joiners(operators, &joiners)?;
    Ok(MembershipReport {
        roster_version: network.roster_id().version,
        added: joiners.into_iter().map(|auditor| auditor.name).collect(),
        removed: leavers.iter().map(|&id| network.get_name(NodeId::Auditor(id))).collect(),
        campaigns,
    })
}

/// Fails if one of `joiners` has been admitted and removed again.
fn check_joiners(operators: &Operators, joiners: &[Auditor]) -> anyhow::Result<()> {
    joiners.iter().try_for_each(|joiner| {
        let admitted = operators.network().find_joiner(joiner);
        operators.check_joiner(admitted.map(NodeId::Auditor), &joiner.name)
    })
}

/// Starts the nodes of a local cluster that `names` select.
pub async fn start_nodes(operators: &Operators, names: &[&String]) -> anyhow::Result<()> {
    let cluster = operators.cluster.as_ref().context("there is no local cluster")?;
    for node in cluster.start_nodes(&cluster.select_nodes(names)?).await? {
        print_notice!("warning: {} is running but not ready yet", node.name);
    }
    Ok(())
}

/// Waits until the ledger has let each of `joiners` into the draws.
pub async fn wait_for_reports(
    operators: &mut Operators,
    joiners: &[Auditor],
) -> anyhow::Result<()> {
    let _spinner = progress::create_spinner("waiting for the new auditors to report");
    for joiner in joiners {
        let auditor = operators.find_auditor(&joiner.name)?;
        while operators.session.ledger.header().suspended.contains(&auditor)
            && operators.network().is_current(NodeId::Auditor(auditor))
        {
            operators.session.ledger.follow_ledger(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
