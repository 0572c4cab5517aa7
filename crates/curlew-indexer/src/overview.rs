//! The parts of the web page's overview that a gateway and an operator's command share.

use std::io;

use curlew_api::{
    CheckpointSummary, CustodySnapshot, FirmHealth, ListedTransaction, NodeHealth, ReauditFailures,
    ReauditRule, Transaction,
};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId, maintenance};
use curlew_rules::SettlementDate;

use crate::index::Index;
use crate::job_summaries::{summarize_campaigns, summarize_reaudit};
use crate::listing::{add_reaudits, read_transactions};
use crate::summary::Summary;

/// Returns the state of each node, for the firms that are not retired.
pub fn list_firms(
    network: &Network,
    summary: &Summary,
    suspended: &[AuditorId],
    is_connected: impl Fn(NodeId) -> bool,
) -> Vec<FirmHealth> {
    let describe_node = |node| NodeHealth {
        name: network.get_name(node),
        is_connected: is_connected(node),
        is_suspended: false,
        is_leaving: network.get_status(node) == Some(Status::Leaving),
        false_vote_count: 0,
    };
    let describe_auditor = |id| NodeHealth {
        is_suspended: suspended.contains(&id),
        false_vote_count: summary.false_vote_counts.get(&id).copied().unwrap_or(0),
        ..describe_node(NodeId::Auditor(id))
    };
    let records = network.firm_records().filter(|&(.., status)| status != Status::Retired);
    let firms = records.map(|(firm, record, _)| {
        let auditors = network.auditors().filter(|&id| network.get_firm(id) == Some(firm));
        FirmHealth {
            name: record.name.clone(),
            ledger: describe_node(NodeId::Ledger(firm)),
            auditors: auditors.map(describe_auditor).collect(),
        }
    });
    firms.collect()
}

/// Summarizes the `status` that the ledger node `source` has reported.
pub fn summarize_maintenance(
    network: &Network,
    source: NodeId,
    status: &maintenance::Status,
) -> CustodySnapshot {
    let maintenance::Status { time_ms, checkpoints, reaudits, .. } = status;
    let format_dates = |dates: &[SettlementDate]| dates.iter().map(ToString::to_string).collect();
    CustodySnapshot {
        source: network.get_name(source),
        age_ms: 0,
        campaigns: summarize_campaigns(status, network),
        reaudits: reaudits.iter().map(summarize_reaudit).collect(),
        checkpoints: CheckpointSummary {
            checkpoint_count: checkpoints.checkpoint_count,
            end_position: checkpoints.end_position,
            latest_age_ms: checkpoints
                .stored_time_ms
                .map(|stored_ms| time_ms.saturating_sub(stored_ms)),
            attempt_count: checkpoints.attempt_count,
            is_awaiting_repair: checkpoints.repair.is_some(),
            open_dates: format_dates(&checkpoints.open_dates),
            closing_dates: format_dates(&checkpoints.closing_dates),
        },
    }
}

/// Returns the violations that `summary` names, each with its latest re-audit verdicts.
pub fn read_violations(
    index: &Index,
    network: &Network,
    summary: &Summary,
) -> io::Result<(Vec<Transaction>, Vec<ReauditFailures>)> {
    let describe_all = |transactions: Vec<ListedTransaction>| {
        let get_name = |member| network.get_name(NodeId::Gateway(member));
        transactions.iter().map(|listed| listed.to_transaction(get_name(listed.member))).collect()
    };
    let violations = (summary.list_violations()).map(|it| {
        ListedTransaction::new(it.position, it.member, it.policy_version, Some(it.outcome))
    });
    let mut reaudit_failures = Vec::new();
    for (rule, tally) in ReauditRule::ALL.into_iter().zip(&summary.reaudit_tallies) {
        let positions: Vec<_> = tally.positions.iter().rev().copied().collect();
        reaudit_failures.push(ReauditFailures {
            rule,
            failure_count: tally.failure_count,
            transactions: describe_all(read_transactions(
                index,
                KeyEncodingStart::from_network(network),
                &positions,
            )?),
            is_truncated: tally.is_truncated,
        });
    }
    Ok((
        describe_all(add_reaudits(
            index,
            KeyEncodingStart::from_network(network),
            violations.collect(),
        )?),
        reaudit_failures,
    ))
}
