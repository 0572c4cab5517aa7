//! The progress of the ledger's resharing campaigns, as commands show it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use curlew_client::api::CampaignSummary;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_indexer::job_summaries::summarize_campaign;
use curlew_messages::maintenance::reshare::{CampaignStatus, Purpose};
use curlew_messages::maintenance::{RemainingRows, RetirementWait, Status, TOTALS_START};
use curlew_messages::{AuditorId, Network, NodeId, roster};

use crate::operators::Operators;
use crate::{Cluster, progress};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The ledger time for which a command waits for the report of a drained leaver.
const REPORT_TIMEOUT_MS: u64 = 60_000;
/// Absent auditors in this many firms can leave a transaction with 3 of its 7 holders.
const MIN_BLOCKING_FIRM_COUNT: usize = 4;

/// Warns about the transactions that `campaign` could not move safely.
fn print_warnings(campaign: &CampaignSummary) {
    for (count, problem) in [
        (campaign.stranded_transactions, "have fewer than 4 holders and cannot move"),
        (campaign.unverified_transactions, "moved from 4 or 5 holders without a check"),
        (
            campaign.failed_repair_tags,
            "do not match their authenticators, so one of their holders lies",
        ),
    ] {
        if count > 0 {
            print_notice!("warning: campaign {}: {count} transactions {problem}", campaign.id);
        }
    }
}

/// Returns the faults that can keep a job from finishing, each with its remedy. `unavailable` are
/// the suspended and the silent auditors.
pub fn describe_job_faults(
    network: &Network,
    status: &Status,
    unavailable: &[AuditorId],
) -> Vec<String> {
    let get_name = |&auditor: &AuditorId| network.get_name(NodeId::Auditor(auditor));
    let mut faults = Vec::from_iter(status.broken_links.iter().map(|link| {
        let [first, second] = link.each_ref().map(get_name);
        format!("{first} and {second} had no connection in a recent job; repair that link")
    }));
    let firms = BTreeSet::from_iter(unavailable.iter().map(|&auditor| network.get_firm(auditor)));
    let has_retries =
        status.campaigns.iter().any(|it| it.end_time_ms.is_none() && it.exception_count > 0);
    if firms.len() >= MIN_BLOCKING_FIRM_COUNT || has_retries && !unavailable.is_empty() {
        faults.push(format!(
            "{} are suspended or silent, and a transaction can depend on them; start them, or if a \
             disk is gone, run `curlew auditor replace NAME --lost`",
            Vec::from_iter(unavailable.iter().map(get_name)).join(", ")
        ));
    }
    let active = network.auditor_records().filter(|&(.., it)| it == roster::Status::Active);
    let firm_count = BTreeSet::from_iter(active.map(|(_, auditor, _)| auditor.firm)).len();
    if has_retries && unavailable.is_empty() && firm_count <= COMMITTEE_SIZE {
        faults.push(format!(
            "transactions await a retry, and with active auditors in only {firm_count} firms one \
             faulty auditor or link can keep them from moving; add an auditor in a further firm"
        ));
    }
    faults
}

/// Says what the retirement of `leaver` waits for, with the remedy.
pub fn describe_retirement(
    network: &Network,
    (leaver, wait): (AuditorId, RetirementWait),
) -> String {
    let name = network.get_name(NodeId::Auditor(leaver));
    let remedy = format!("`curlew auditor remove {name} --lost`");
    match wait {
        RetirementWait::Drain => format!("{name} waits for the end of its drain; keep it running"),
        RetirementWait::Repair => {
            format!("{name} waits for the repair of its lost disk; keep it running")
        }
        RetirementWait::LostDisk => format!(
            "{name} has started without its disk, which may have shares of transactions that \
             cannot move; return that disk to it, or if it is gone, write off the lost positions \
             that `curlew status` lists, or run {remedy}"
        ),
        RetirementWait::Report => format!(
            "{name} has not reported that its vault is empty; start it, or if its disk is gone, \
             run {remedy}"
        ),
        RetirementWait::Rows(RemainingRows { count, first_position }) => {
            let rows = match first_position {
                TOTALS_START.. => "daily totals".to_owned(),
                _ => format!("{count} transactions or totals, from position {first_position},"),
            };
            format!(
                "{name} holds shares of {rows} that have fewer than 4 holders and cannot move; it \
                 is retired once they are repaired, erased or written off, or regardless by {remedy}"
            )
        }
    }
}

/// Returns the campaigns that `is_selected` matches. With `wait`, it first shows their progress
/// until none of them runs and the roster satisfies `is_final`.
pub async fn follow_campaigns(
    operators: &mut Operators<impl Cluster>,
    wait: bool,
    is_selected: impl Fn(&CampaignStatus) -> bool,
    is_final: impl Fn(&Network) -> bool,
) -> anyhow::Result<Vec<CampaignSummary>> {
    let bar = progress::create_message_bar("resharing");
    let mut notice_timer = progress::NoticeTimer::start();
    let mut first_report_wait_ms = None;
    loop {
        let was_final = is_final(operators.network());
        let status = operators.get_status().await?;
        let selected = || status.campaigns.iter().filter(|campaign| is_selected(campaign));
        let running: Vec<_> = selected().filter(|it| it.end_time_ms.is_none()).collect();
        let mut retirement = None;
        for &(leaver, cause) in &status.leavers {
            let is_drain = |it: &CampaignStatus| matches!(&it.purpose, Purpose::Drain(ids) if ids.contains(&leaver));
            if !selected().any(is_drain) {
                continue;
            }
            let description = describe_retirement(operators.network(), (leaver, cause));
            let needs_operator = match cause {
                RetirementWait::Drain | RetirementWait::Repair => false,
                RetirementWait::LostDisk | RetirementWait::Rows(_) => true,
                RetirementWait::Report => {
                    let since_ms = *first_report_wait_ms.get_or_insert(status.time_ms);
                    status.time_ms >= since_ms + REPORT_TIMEOUT_MS
                }
            };
            ensure!(!needs_operator, description);
            retirement = Some(description);
        }
        if !wait || was_final && running.is_empty() {
            let summarize =
                |it: &CampaignStatus| summarize_campaign(it, operators.network(), status.time_ms);
            let summaries: Vec<_> = selected().map(summarize).collect();
            summaries.iter().for_each(print_warnings);
            return Ok(summaries);
        }
        let sum =
            |get: fn(&CampaignStatus) -> u64| selected().map(get).fold(0, u64::saturating_add);
        bar.set_length(sum(|campaign| campaign.position_count));
        bar.set_position(sum(|campaign| campaign.finished_position_count));
        let message = match running.first() {
            Some(campaign) => {
                format_progress(&summarize_campaign(campaign, operators.network(), status.time_ms))
            }
            None => retirement.unwrap_or("waiting for the ledger to change the roster".to_owned()),
        };
        if notice_timer.poll_notice(&bar) {
            let unavailable = operators.session.ledger.list_unavailable_auditors().await;
            let faults = describe_job_faults(operators.network(), &status, &unavailable);
            match faults.last() {
                Some(fault) => print_notice!("{message}; {fault}"),
                None => print_notice!("{message}"),
            }
        }
        bar.set_message(message);
        operators.session.ledger.follow_ledger(POLL_INTERVAL).await;
    }
}

fn format_progress(summary: &CampaignSummary) -> String {
    let CampaignSummary { purpose, percent, moved_transactions, awaiting_retry, .. } = summary;
    let estimate =
        summary.estimated_seconds_left.map(|seconds| format!(", about {seconds} s left"));
    format!(
        "{purpose}: {percent}%{}; {moved_transactions} moved, {awaiting_retry} await a retry",
        estimate.unwrap_or_default()
    )
}
