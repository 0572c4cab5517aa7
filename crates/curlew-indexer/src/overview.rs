//! The parts of the web page's overview that a gateway and an operator's command share.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use curlew_api::{
    CheckpointSummary, CustodySnapshot, DayStatus, FailedDay, FirmHealth, ListedTransaction,
    NodeHealth, ReauditFailures, ReauditRule, Transaction,
};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId, maintenance};
use curlew_rules::SettlementDate;

use crate::index::Index;
use crate::job_summaries::{summarize_campaigns, summarize_reaudit};
use crate::listing::describe_payment;
use crate::listing::{add_reaudits, read_transactions};
use crate::summary::Summary;

/// The number of closed dates that [`list_failed_days`] reads.
const MAX_CLOSED_DATE_COUNT: usize = 31;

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

/// A summary of the ledger's status whose ages follow the reader's monotonic clock, because ledger time
/// stands still in a stall.
#[derive(Clone)]
pub struct MaintenanceReport {
    snapshot: CustodySnapshot,
    received_at: Instant,
}

impl MaintenanceReport {
    /// `snapshot` describes a block that was `block_age` old at `received_at`.
    pub fn new(
        mut snapshot: CustodySnapshot,
        received_at: Instant,
        block_age: Duration,
        previous: Option<&Self>,
    ) -> Self {
        let checkpoints = &mut snapshot.checkpoints;
        let observed_age_ms = previous
            .map(|report| report.to_snapshot(received_at).checkpoints)
            .filter(|earlier| earlier.checkpoint_count == checkpoints.checkpoint_count)
            .and_then(|earlier| earlier.latest_age_ms);
        let reported_age_ms = checkpoints.latest_age_ms.map(|it| it + block_age.as_millis() as u64);
        checkpoints.latest_age_ms = reported_age_ms.max(observed_age_ms);
        Self { snapshot, received_at }
    }

    /// Returns the summary with its ages at `now`.
    pub fn to_snapshot(&self, now: Instant) -> CustodySnapshot {
        let age_ms = now.saturating_duration_since(self.received_at).as_millis() as u64;
        let mut snapshot = CustodySnapshot { age_ms, ..self.snapshot.clone() };
        snapshot.checkpoints.latest_age_ms.iter_mut().for_each(|it| *it += age_ms);
        snapshot
    }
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
    let mut violations = Vec::new();
    for it in summary.list_violations() {
        let mut violation =
            ListedTransaction::new(it.position, it.member, it.policy_version, Some(it.outcome));
        // The summary has no finality, which changes after the verdict.
        let batch = index.get_batch(it.position)?;
        if let Some(listed) = batch.and_then(|batch| describe_payment(&batch, it.position)) {
            violation.finality = listed.finality;
        }
        violations.push(violation);
    }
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
        describe_all(add_reaudits(index, KeyEncodingStart::from_network(network), violations)?),
        reaudit_failures,
    ))
}

/// Returns the value of [`curlew_api::Overview::failed_days`].
pub fn list_failed_days(index: &Index) -> io::Result<Vec<FailedDay>> {
    let calendar = index.get_calendar()?;
    let ranges = index.list_date_ranges(SettlementDate(0), SettlementDate(u16::MAX))?;
    let dates = ranges.iter().map(|(date, _)| date).chain(calendar.phases.keys());
    let (mut days, mut closed_count) = (Vec::new(), 0);
    for &settlement_date in BTreeSet::from_iter(dates).into_iter().rev() {
        if calendar.get_status(settlement_date) == DayStatus::Closed {
            closed_count += 1;
            if closed_count > MAX_CLOSED_DATE_COUNT {
                continue;
            }
        }
        let mut day =
            FailedDay { settlement_date, exposure_failure_count: 0, conservation_failure_count: 0 };
        for indexed in index.get_day(settlement_date)?.1.values() {
            day.exposure_failure_count += u64::from(!indexed.verdict.exposure);
            day.conservation_failure_count +=
                u64::from(indexed.verdict.conservation == Some(false));
        }
        days.extend(
            (day.exposure_failure_count + day.conservation_failure_count > 0).then_some(day),
        );
    }
    Ok(days)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_snapshot(checkpoint_count: u64, latest_age_ms: u64) -> CustodySnapshot {
        let checkpoints = CheckpointSummary {
            checkpoint_count,
            end_position: 1,
            latest_age_ms: Some(latest_age_ms),
            attempt_count: 0,
            is_awaiting_repair: false,
            open_dates: Vec::new(),
            closing_dates: Vec::new(),
        };
        let (campaigns, reaudits) = Default::default();
        CustodySnapshot { source: String::new(), age_ms: 0, campaigns, checkpoints, reaudits }
    }

    #[test]
    fn age_of_a_checkpoint_includes_a_stall_during_and_after_it() {
        let (start, mut previous) = (Instant::now(), None);
        // The ledger stalls from 0 to 100 s, when checkpoint 1 is 3 s old.
        for (time_seconds, block_age_seconds, snapshot, expected_age_ms) in [
            (20, 20, create_snapshot(1, 3000), 23_000),
            (102, 0, create_snapshot(1, 5000), 105_000),
            (110, 0, create_snapshot(2, 1000), 1000),
        ] {
            let now = start + Duration::from_secs(time_seconds);
            let block_age = Duration::from_secs(block_age_seconds);
            let report = MaintenanceReport::new(snapshot, now, block_age, previous.as_ref());
            let later = report.to_snapshot(now + Duration::from_secs(2));
            assert_eq!(later.checkpoints.latest_age_ms, Some(expected_age_ms + 2000));
            assert_eq!(later.age_ms, 2000);
            previous = Some(report);
        }
    }
}
