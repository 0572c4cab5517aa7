//! `curlew status` and `curlew refresh`.

use curlew_indexer::job_summaries::{summarize_campaigns, summarize_reaudit};
use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::reshare::{CampaignStatus, Purpose};
use curlew_messages::roster::Status;
use curlew_rules::SettlementDate;
use serde_json::json;

use super::arguments::OperatorArguments;
use super::auditor::ChangeArguments;
use super::day::describe_days;
use super::schedule::describe_schedule;
use super::write_off::describe_blockage;
use crate::campaigns::{describe_job_faults, describe_retirement, follow_campaigns};
use crate::output::{Format, print_object};

pub async fn run_refresh(arguments: ChangeArguments, format: Format) -> anyhow::Result<()> {
    let mut operators = arguments.operators.connect_operators().await?;
    let confirmation = operators.approve_motion(Motion::Refresh).await?;
    let first_id = confirmation.result.unwrap_or_default();
    if let Some(height) = confirmation.decision_height {
        print_notice!(
            "refresh {first_id} already has its quorum, so this approval is not needed; \
             `--supersede {height}` approves a further refresh"
        );
    }
    // A later refresh replaces one that is running.
    let is_selected = |it: &CampaignStatus| it.purpose == Purpose::Refresh && it.id.0 >= first_id;
    let campaigns = follow_campaigns(&mut operators, arguments.wait, is_selected, |_| true).await?;
    print_object(format, &json!({ "campaigns": campaigns }))?;
    // This is the last step, so a run that was interrupted before it is repeated for the same refresh.
    operators.confirm_motion(Motion::Refresh).await.map(drop)
}

pub async fn run_status(arguments: OperatorArguments, format: Format) -> anyhow::Result<()> {
    let mut operators = arguments.connect_operators().await?;
    let status = operators.get_status().await?;
    let unavailable = operators.session.ledger.list_unavailable_auditors().await;
    let (network, header) = (operators.network(), operators.session.ledger.header());
    let get_name = |&auditor: &AuditorId| network.get_name(NodeId::Auditor(auditor));
    let get_firm_name = |&firm: &FirmId| network.get_firm_record(firm).map(|firm| &firm.name);
    let list_auditors = |expected: Status| -> Vec<_> {
        let records = network.auditor_records().filter(|&(.., status)| status == expected);
        records.map(|(_, auditor, _)| &auditor.name).collect()
    };
    let list_suspects = |expects_evicted: bool| -> Vec<_> {
        let suspects = status.suspects.iter().filter(|it| it.1 == expects_evicted);
        suspects.map(|(auditor, _)| get_name(auditor)).collect()
    };
    let list_firms = |firms: &[FirmId]| Vec::from_iter(firms.iter().map(get_firm_name));
    let describe_motion = |motion| {
        status
            .motion_descriptions
            .get(motion)
            .map_or("a motion from before the upgrade", String::as_str)
    };
    let pending_motions = status.pending_motions.iter().map(|(motion, firms)| {
        json!({ "motion": motion, "description": describe_motion(motion), "approvals": list_firms(firms) })
    });
    let pending_policy_changes = status.pending_policy_changes.iter().map(|(difference, firms)| {
        json!({
            "change": difference.compute_digest(),
            "description": difference.to_string(),
            "approvals": list_firms(firms),
        })
    });
    let decisions = status.decisions.iter().rev().map(|decision| {
        let refusal = decision.result.as_ref().err();
        json!({
            "motion": decision.motion,
            "description": describe_motion(&decision.motion),
            "height": decision.height,
            "refusal": refusal,
        })
    });
    let reaudits = status.reaudits.iter().map(summarize_reaudit);
    let checkpoints = &status.checkpoints;
    let format_dates =
        |dates: &[SettlementDate]| Vec::from_iter(dates.iter().map(ToString::to_string));
    let document = json!({
        "height": status.height,
        "policy_version": header.policy.map(|policy| policy.version),
        "roster_version": network.roster_id().version,
        "firm_count": network.firms().count(),
        "ledger_epoch": network.ledger_epoch(),
        "epoch_pending": network.is_epoch_pending(),
        "firm_quorum": network.firm_quorum(),
        "auditors": {
            "active_count": list_auditors(Status::Active).len(),
            "leaving": list_auditors(Status::Leaving),
            "suspended": header.suspended.iter().map(get_name).collect::<Vec<_>>(),
            "suspected": list_suspects(false),
            "evicted": list_suspects(true),
        },
        "stored_positions": status.positions,
        "schedule": describe_schedule(&status),
        "days": describe_days(&status.days),
        "checkpoints": {
            "count": checkpoints.checkpoint_count,
            "end_position": checkpoints.end_position,
            "running_attempt": checkpoints.attempt_count,
            "blocked_by": describe_blockage(network, &status.blockage),
            "open_dates": format_dates(&checkpoints.open_dates),
            "closing_dates": format_dates(&checkpoints.closing_dates),
        },
        "stranded_positions": status.stranded_positions,
        "job_faults": describe_job_faults(network, &status, &unavailable),
        "removals": Vec::from_iter(status.leavers.iter().map(|&it| describe_retirement(network, it))),
        "campaigns": summarize_campaigns(&status, network),
        "reaudits": reaudits.collect::<Vec<_>>(),
        "pending_policy_changes": pending_policy_changes.collect::<Vec<_>>(),
        "pending_motions": pending_motions.collect::<Vec<_>>(),
        "decisions": decisions.collect::<Vec<_>>(),
    });
    Ok(print_object(format, &document)?)
}
