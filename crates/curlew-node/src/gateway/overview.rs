//! Assembles the overview that the web page shows.

use std::io;

use curlew_api::{
    CheckpointSummary, CustodySnapshot, FirmHealth, HolderSnapshot, LatestReaudits,
    ListedTransaction, NodeHealth, Overview, ReauditFailures, ReauditRule, TimeRange, Transaction,
};
use curlew_gateway::Gateway;
use curlew_http::{BackendError, GatewayBackend};
use curlew_indexer::index::Index;
use curlew_indexer::job_summaries::{summarize_campaign, summarize_reaudit};
use curlew_indexer::listing::{add_reaudits, read_transactions};
use curlew_indexer::summary::Summary;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId, maintenance};
use curlew_rules::SettlementDate;
use curlew_transport::Endpoint;
use tracing::warn;

use super::backend::Backend;
use super::background_cache::BackgroundCache;
use super::driver::Driver;

/// A holder count reads every transaction, so it gets one part in this many of the time.
const HOLDER_INTERVAL_FACTOR: u32 = 50;
/// The same after an auditor has left or returned.
const CHANGED_HOLDER_INTERVAL_FACTOR: u32 = 4;
/// A ledger node that is further behind the gateway is not shown as the source of a status.
const MAX_STATUS_LAG_BLOCKS: u64 = 20;

/// The parts of the overview that are not in the gateway's memory.
#[derive(Clone, Default)]
pub(super) struct OverviewCaches {
    holders: BackgroundCache<HolderSnapshot>,
    maintenance: BackgroundCache<CustodySnapshot>,
}

pub(super) async fn get_overview(
    backend: &Backend,
    range: TimeRange,
) -> Result<Overview, BackendError> {
    let status = backend.get_status().await?;
    let not_ready_reason = backend.get_policy().err().map(|error| error.to_string());
    let overview = backend.call_driver(move |Driver { gateway, endpoint, clock, .. }| {
        let overview = Overview {
            status,
            not_ready_reason,
            ledger_quorum: gateway.network().firm_quorum(),
            is_current: gateway.is_current(clock.now_ms()),
            totals: gateway.summary().totals,
            activity: gateway.activity().get_series(range),
            recent_intervals: gateway.activity().list_recent_intervals(),
            firms: list_firms(gateway, endpoint),
            ..Overview::default()
        };
        Ok((overview, gateway.network().clone(), gateway.summary().clone()))
    });
    let (overview, network, summary) = overview.await?;
    let (violations, reaudit_failures) =
        backend.read_history(move |index, _| read_violations(index, &network, &summary)).await?;
    Ok(Overview {
        violations,
        reaudit_failures,
        holders: get_holders(backend, &overview.firms),
        custody: get_maintenance(backend, overview.status.ledger_height),
        ..overview
    })
}

fn get_holders(backend: &Backend, firms: &[FirmHealth]) -> Option<HolderSnapshot> {
    backend.driver.get_recovery().check_absence().ok()?;
    let auditors = firms.iter().flat_map(|firm| &firm.auditors);
    let unavailable_auditors: Vec<_> =
        auditors.filter(|node| !node.is_connected).map(|node| node.name.clone()).collect();
    let cache = &backend.overview_caches.holders;
    let snapshot = cache.get_value().map(|(value, age_ms)| HolderSnapshot { age_ms, ..value });
    let is_current =
        snapshot.as_ref().is_some_and(|last| last.unavailable_auditors == unavailable_auditors);
    let factor = if is_current { HOLDER_INTERVAL_FACTOR } else { CHANGED_HOLDER_INTERVAL_FACTOR };
    let backend = backend.clone();
    cache.refresh_if_due(factor, async move {
        let counts = backend.count_holders(unavailable_auditors.clone()).await;
        let transactions_by_live_holder_count =
            counts.inspect_err(|error| warn!(%error, "cannot count holders")).ok()?;
        Some(HolderSnapshot { transactions_by_live_holder_count, unavailable_auditors, age_ms: 0 })
    });
    snapshot
}

fn get_maintenance(backend: &Backend, height: u64) -> Option<CustodySnapshot> {
    let (ledger, network) = (backend.ledger.clone(), backend.driver.get_network());
    let cache = &backend.overview_caches.maintenance;
    cache.refresh_if_due(1, async move {
        let (node, status) =
            ledger.fetch_status(height.saturating_sub(MAX_STATUS_LAG_BLOCKS)).await?;
        Some(summarize_maintenance(&network, node, &status))
    });
    cache.get_value().map(|(value, age_ms)| CustodySnapshot { age_ms, ..value })
}

fn summarize_maintenance(
    network: &Network,
    source: NodeId,
    status: &maintenance::Status,
) -> CustodySnapshot {
    let maintenance::Status { time_ms, campaigns, checkpoints, reaudits, .. } = status;
    let format_dates = |dates: &[SettlementDate]| dates.iter().map(ToString::to_string).collect();
    CustodySnapshot {
        source: network.get_name(source),
        age_ms: 0,
        campaigns: campaigns
            .iter()
            .map(|campaign| summarize_campaign(campaign, network, *time_ms))
            .collect(),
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
fn read_violations(
    index: &Index,
    network: &Network,
    summary: &Summary,
) -> io::Result<(Vec<Transaction>, Vec<ReauditFailures>)> {
    let describe_all = |transactions: Vec<ListedTransaction>| {
        let get_name = |member| network.get_name(NodeId::Gateway(member));
        transactions.iter().map(|listed| listed.to_transaction(get_name(listed.member))).collect()
    };
    let violations = summary.list_violations().map(|violation| ListedTransaction {
        position: violation.position,
        member: violation.member,
        policy_version: violation.policy_version,
        outcome: Some(violation.outcome),
        is_written_off: false,
        is_verdict_unknown: false,
        reaudits: LatestReaudits::default(),
    });
    let mut reaudit_failures = Vec::new();
    for (rule, tally) in ReauditRule::ALL.into_iter().zip(&summary.reaudit_tallies) {
        let positions: Vec<_> = tally.positions.iter().rev().copied().collect();
        reaudit_failures.push(ReauditFailures {
            rule,
            failure_count: tally.failure_count,
            transactions: describe_all(read_transactions(index, &positions)?),
            is_truncated: tally.is_truncated,
        });
    }
    Ok((describe_all(add_reaudits(index, violations.collect())?), reaudit_failures))
}

fn list_firms(gateway: &Gateway, endpoint: &Endpoint<NodeId>) -> Vec<FirmHealth> {
    let network = gateway.network();
    let describe_node = |node| NodeHealth {
        name: network.get_name(node),
        is_connected: endpoint.is_connected(node),
        is_suspended: false,
        is_leaving: network.get_status(node) == Some(Status::Leaving),
        false_vote_count: 0,
    };
    let describe_auditor = |id| NodeHealth {
        is_suspended: gateway.suspended_auditors().contains(&id),
        false_vote_count: gateway.summary().false_vote_counts.get(&id).copied().unwrap_or(0),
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
