//! The steps of a summarized job, whose posts list no position that passes.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{Endorsement, RuleVersion, SignedSummary, SummaryPlan};
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet};

use super::attempt::Progress;
use crate::maintenance::Context;
use crate::maintenance::driver::JobHeader;
use crate::maintenance::round::{Round, count_firms};

/// Returns `None` if the signatures of all `participants` would not suffice.
pub(super) fn plan_summary(
    network: &Network,
    job: &JobHeader,
    range: Range<u64>,
    participants: Vec<AuditorId>,
) -> Option<SummaryPlan> {
    let absent = network.auditors().filter(|auditor| !participants.contains(auditor));
    if count_firms(network, absent) >= THRESHOLD {
        return None;
    }
    // The talliers rotate, so that the auditors share their work.
    let (earlier, later) = participants.split_at((job.id.0 % participants.len() as u64) as usize);
    let mut firms = BTreeSet::new();
    let candidates = later.iter().chain(earlier).copied();
    let talliers = Vec::from_iter(candidates.filter(|&id| firms.insert(network.get_firm(id))));
    Some(SummaryPlan { range, participants, talliers: *talliers.first_chunk()? })
}

/// Records the summary that the participants of `plan` endorsed in `round`, if enough of them did.
pub(super) fn record_summary(
    context: &mut Context<'_>,
    job: &JobHeader,
    rule_version: RuleVersion,
    round: &Round<Option<Endorsement>>,
    plan: &SummaryPlan,
) -> Option<Progress> {
    let summary = round.posts.get(&plan.talliers[0])?.as_ref()?.summary.as_deref();
    let summary =
        summary.filter(|it| (it.rule_version, &it.range) == (rule_version, &plan.range))?;
    let signatures =
        round.posts.iter().filter_map(|(&auditor, post)| Some((auditor, post.as_ref()?.signature)));
    let signed = SignedSummary::verify_signatures(
        context.network,
        summary.clone(),
        signatures.collect(),
        &plan.participants,
    )?;
    // Like an itemized verdict, a summary needs 7 firms. That follows from the above only among 10.
    let signers = signed.signatures.iter().map(|&(auditor, _)| auditor);
    if context.network.protocol().requires_seven_summary_signers
        && count_firms(context.network, signers) < COMMITTEE_SIZE
    {
        return None;
    }
    let verdict_count = plan.range.end - plan.range.start - summary.skipped.len() as u64;
    if verdict_count > 0 {
        context.emit(MaintenanceEvent::ReauditSummarized(Box::new(signed)));
    }
    let unclaimed = summary.skipped.subtract(&summary.undecided);
    Some(Progress {
        held: PositionSet::from_iter(plan.range.clone()).subtract(&unclaimed),
        verdict_count,
        failure_count: summary.failed.len() as u64,
        undecided: Some(summary.undecided.clone()),
        duration_ms: Some(context.now.time_ms - job.step_start_ms),
        ..Progress::default()
    })
}
