//! An auditor's part of a checkpoint, which `docs/reference/daily-rules.md` specifies.
//!
//! Every participant adds up its weighted shares of the new flows and of the previous totals, and
//! deals the sums to a freshly drawn committee. After the freeze it deals its terms of the runs, with
//! which the committee checks the sums before it evaluates the daily rules on them.

mod authentication;
mod claims;
mod committee;
mod dealing;
mod delays;
mod fold;
mod layout;
mod member_vectors;
mod quorums;
mod rows;
mod rules;
mod verification;

use std::io;

use curlew_crypto::{COMMITTEE_SIZE, Extension, expand_key};
use curlew_messages::maintenance::checkpoint::{
    CheckpointEvent, CheckpointPost, Completion, Start,
};
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet, PostBody, TOTALS_START};
use curlew_messages::{Committee, codec};

use self::committee::Member;
use self::dealing::{create_zeros, deal_sums, deal_words};
use self::fold::{Accumulator, derive_challenges};
use self::layout::Layout;
pub(crate) use self::member_vectors::TotalsServer;
use self::quorums::Quorums;
use crate::job::{Job, JobEvent};
use crate::pacing::Pacer;
use crate::vault::Change;

const SUM_ROUND: u32 = 0;
const RUN_ROUND: u32 = 1;

/// Returns what a stored checkpoint changes in every vault.
pub(crate) fn get_changes(completion: &Completion) -> Vec<Change> {
    let positions: PositionSet = completion.totals.clone().collect();
    let commit = Change::Commit {
        job: completion.job,
        generation: completion.draw_height,
        missing: Vec::from_iter(completion.missing.map(|auditor| (auditor, positions.clone()))),
        positions,
        unverified: PositionSet::default(),
        corroborated: PositionSet::default(),
    };
    let old_totals = TOTALS_START..completion.kept_totals_start;
    vec![commit, Change::Erase(old_totals), Change::DropFlows(completion.kept_flow_start)]
}

/// Takes part in one attempt, as a participant and, if drawn, as a committee member. The `disputed`
/// positions ascend. `row_counts` are those of [`CheckpointEvent::StartedPartial`].
pub(crate) async fn run_job(
    job: Job,
    start: Start,
    disputed: Vec<u64>,
    row_counts: Option<Vec<u64>>,
) -> io::Result<()> {
    let post = |post| job.post(PostBody::Checkpoint(post));
    let layout = &Layout::new(&start, row_counts);
    // Unlike other jobs, a checkpoint cannot be divided to fit a fixed budget.
    let dealing_bytes = layout.element_count() * size_of::<Extension>();
    job.shared.borrow_mut().mailbox.reserve_bytes(job.id, dealing_bytes);
    post(CheckpointPost::Ready);
    let JobEvent { event, height, beacon } = job.next_event().await;
    let MaintenanceEvent::Checkpoint(_, CheckpointEvent::Selected(selection)) = event else {
        return Ok(());
    };
    let participants = &selection.participants[..];
    if participants.binary_search(&job.auditor).is_err() {
        return Ok(());
    }
    let committee = selection.draw_committee(&job.network, beacon);
    let start = &start;
    let quorums = &Quorums::new(&job.network, job.auditor, participants, &start.losses);
    let pacer = Pacer::new(&job, start.scan_duration_ms);
    let accumulator =
        Accumulator { vault: &*job.vault, pacer, start, layout, quorums, disputed: &disputed };
    let member = committee.find_seat(job.auditor).map(|seat| Member {
        job: &job,
        pacer,
        start,
        layout,
        quorums,
        participants,
        committee,
        seat,
        generation: height,
    });

    post(send_sums(&job, &accumulator, committee).await?);
    job.next_event().await;
    let mut sums = None;
    if let Some(member) = &member {
        match member.freeze_sums().await {
            Ok(frozen) => sums = Some(frozen),
            Err(failure) => {
                post(CheckpointPost::Abort(failure));
                return Ok(());
            }
        }
        post(CheckpointPost::Frozen);
    }
    let challenges = derive_challenges(layout, job.next_event().await.beacon);
    send_runs(&job, &accumulator, committee, &challenges).await?;
    if let Some((member, sums)) = member.zip(sums) {
        post(member.decide(sums, &challenges).await?);
    }
    Ok(())
}

async fn send_sums(
    job: &Job,
    accumulator: &Accumulator<'_>,
    committee: Committee,
) -> io::Result<CheckpointPost> {
    let sums = accumulator.compute_sums().await?;
    let seeds = std::array::from_fn(|_| job.generate_secret());
    let messages =
        deal_sums(accumulator.layout, Extension::from_words(&sums.words), &sums.is_used, seeds);
    send_messages(job, committee, SUM_ROUND, messages);
    Ok(CheckpointPost::Dealt(sums.missing_holders))
}

async fn send_runs(
    job: &Job,
    accumulator: &Accumulator<'_>,
    committee: Committee,
    challenges: &[Extension],
) -> io::Result<()> {
    // The last element stays random. It masks the value that the degree check opens.
    let mut words = create_zeros(accumulator.quorums.runs.len() + 1);
    expand_key(&job.generate_secret(), &mut words);
    let (runs, claim) = accumulator.compute_runs(challenges).await?;
    for (element, term) in Extension::from_words_mut(&mut words).iter_mut().zip(runs.list_terms()) {
        *element = term;
    }
    let seeds = std::array::from_fn(|_| job.generate_secret());
    let messages = deal_words(&codec::encode(&claim), &words, seeds);
    send_messages(job, committee, RUN_ROUND, messages);
    Ok(())
}

fn send_messages(job: &Job, committee: Committee, round: u32, messages: [Vec<u8>; COMMITTEE_SIZE]) {
    for ((_, member), message) in committee.seats().zip(messages) {
        job.send(member, round, message);
    }
}
