//! Campaigns and re-audits as commands and the web page show them.

use std::ops::Range;

use curlew_api::{CampaignSummary, ReauditSummary};
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reaudit::ReauditStatus;
use curlew_messages::maintenance::reshare::{CampaignId, CampaignStatus, Purpose};
use curlew_messages::{AuditorId, Network, NodeId};

/// Returns the name of the purpose, and the auditors that it is about.
fn describe_purpose(purpose: &Purpose) -> (&'static str, &[AuditorId]) {
    match purpose {
        Purpose::Request => ("request", &[]),
        Purpose::Loss(auditors) => ("loss", auditors),
        Purpose::Corruption(auditor) => ("damage", std::slice::from_ref(auditor)),
        Purpose::MissingSeats => ("missing_seats", &[]),
        Purpose::Drain(auditors) => ("drain", auditors),
        Purpose::Refresh => ("refresh", &[]),
    }
}

/// Summarizes `campaign` at the ledger time `now_ms`.
pub fn summarize_campaign(
    campaign: &CampaignStatus,
    network: &Network,
    now_ms: u64,
) -> CampaignSummary {
    let (purpose, auditors) = describe_purpose(&campaign.purpose);
    let elapsed_ms = campaign.end_time_ms.unwrap_or(now_ms).saturating_sub(campaign.start_time_ms);
    let (done, total) = (campaign.finished_position_count, campaign.position_count);
    CampaignSummary {
        id: campaign.id.0,
        purpose: purpose.to_owned(),
        auditors: auditors.iter().map(|&id| network.get_name(NodeId::Auditor(id))).collect(),
        finished: campaign.end_time_ms.is_some(),
        percent: compute_percent(done, total),
        moved_transactions: campaign.count_moved_transactions(),
        awaiting_retry: campaign.exception_count,
        stranded_transactions: campaign.count_stranded_transactions(),
        unverified_transactions: campaign.unverified_count,
        failed_repair_tags: campaign.failed_tag_count,
        elapsed_seconds: elapsed_ms as f64 / 1000.0,
        estimated_seconds_left: estimate_seconds_left(done, total, elapsed_ms),
    }
}

/// Summarizes the deferred repairs of `status` as unfinished campaigns with id 0, then its campaigns.
pub fn summarize_campaigns(status: &Status, network: &Network) -> Vec<CampaignSummary> {
    // The scope is fixed at the start, and an empty one would count as 100% done.
    let deferred = (status.deferred_repairs.iter())
        .map(|purpose| CampaignStatus::new(CampaignId(0), purpose.clone(), 1, status.time_ms));
    let campaigns = deferred.chain(status.campaigns.iter().cloned());
    campaigns.map(|campaign| summarize_campaign(&campaign, network, status.time_ms)).collect()
}

/// Returns `status` as the API and the command line show it.
pub fn summarize_reaudit(status: &ReauditStatus) -> ReauditSummary {
    let &ReauditStatus {
        rule_version,
        verdict_count,
        failure_count,
        retry_count,
        stranded_count,
        ..
    } = status;
    let to_pairs = |ranges: &[Range<u64>]| {
        ranges.iter().map(|range| [range.start, range.end.saturating_sub(1)]).collect()
    };
    let count_positions = |ranges: &[Range<u64>]| {
        ranges
            .iter()
            .map(|range| range.end.saturating_sub(range.start))
            .fold(0, u64::saturating_add)
    };
    ReauditSummary {
        rule: rule_version.rule,
        policy_version: rule_version.policy.version,
        requested: to_pairs(&status.requested),
        pending: to_pairs(&status.pending),
        position_count: count_positions(&status.requested),
        pending_count: count_positions(&status.pending),
        verdict_count,
        failure_count,
        retry_count: retry_count - status.count_cancelled(),
        cancelled_count: status.count_cancelled(),
        stranded_count,
    }
}

fn compute_percent(done: u64, total: u64) -> u64 {
    (100 * u128::from(done.min(total))).checked_div(total.into()).unwrap_or(100) as u64
}

/// Assumes that the remaining positions take as long as the finished ones, if there are any.
fn estimate_seconds_left(done: u64, total: u64, elapsed_ms: u64) -> Option<u64> {
    match total.saturating_sub(done) {
        0 => Some(0),
        left => (done > 0)
            .then(|| (elapsed_ms as f64 * left as f64 / done as f64 / 1000.0).ceil() as u64),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_progress_and_an_empty_campaign_is_complete() {
        let actual = [(0, 0), (0, 400), (100, 400), (400, 400)].map(|(done, total)| {
            (compute_percent(done, total), estimate_seconds_left(done, total, 2000))
        });
        assert_eq!(actual, [(100, Some(0)), (0, None), (25, Some(6)), (100, Some(0))]);
    }
}
