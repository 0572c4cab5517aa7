//! How the participants of a summarized job agree on its summary, without the ledger.
//!
//! Each reports its verdicts to 4 talliers of distinct firms, and signs only a summary that all 4 return.
//! One of them is honest, so every verdict in it has the votes of 7 firms. Any fault here only makes the
//! ledger repeat the range as an itemized job.

use curlew_messages::codec;
use curlew_messages::maintenance::reaudit::{
    Endorsement, HolderReport, RuleVersion, Summary, SummaryPlan,
};

use super::computation::END_ROUND;
use crate::job::Job;

const REPORT_ROUND: u32 = END_ROUND;
const SUMMARY_ROUND: u32 = END_ROUND + 1;
/// It exceeds the evaluation time at which the ledger shrinks jobs, since a tallier may hold no row.
const REPORT_TIMEOUT_MS: u64 = 15_000;

/// Returns this auditor's signature on the job's summary, if there is one that agrees with `report`.
pub(super) async fn endorse_summary(
    job: &Job,
    rule_version: RuleVersion,
    plan: &SummaryPlan,
    report: &HolderReport,
) -> Option<Endorsement> {
    let message = codec::encode(report);
    plan.talliers.iter().for_each(|&tallier| job.send(tallier, REPORT_ROUND, message.clone()));
    if plan.talliers.contains(&job.auditor) {
        send_summary(job, rule_version, plan).await;
    }
    let messages = job.receive_messages(SUMMARY_ROUND, plan.talliers, 2 * REPORT_TIMEOUT_MS).await;
    let message = messages.get(&plan.talliers[0])?;
    if !plan.talliers.iter().all(|tallier| messages.get(tallier) == Some(message)) {
        return None;
    }
    let summary = codec::decode::<Summary>(message).ok().filter(|it| it.agrees_with(report))?;
    let signature = job.keystore.sign(summary.compute_digest(&job.network).as_ref());
    Some(Endorsement {
        signature,
        summary: (job.auditor == plan.talliers[0]).then(|| summary.into()),
    })
}

async fn send_summary(job: &Job, rule_version: RuleVersion, plan: &SummaryPlan) {
    let participants = plan.participants.iter().copied();
    let messages =
        job.receive_messages(REPORT_ROUND, participants.clone(), REPORT_TIMEOUT_MS).await;
    let reports: Vec<_> = (messages.into_iter())
        .filter_map(|(holder, message)| Some((holder, codec::decode(&message).ok()?)))
        .collect();
    let summary = Summary::tally_reports(&job.network, rule_version, plan.range.clone(), &reports);
    let message = codec::encode(&summary);
    participants.for_each(|participant| job.send(participant, SUMMARY_ROUND, message.clone()));
}
