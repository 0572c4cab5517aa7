//! An auditor's part in a resharing job, as an old holder, a dealer and a new holder.
//!
//! Four dealers share their weighted shares to the new committee, and a random mask to both
//! committees. Once these inputs are frozen, the ledger's beacon gives a challenge. Every holder
//! then publishes a masked inner product with it, and a new holder keeps its share only if the old
//! and the new values each lie on a cubic and the two cubics hide the same secret. A large job
//! first tries to show that for all rows at once, with [`sums`].

mod assignment;
mod blame;
mod candidates;
mod check;
mod dealing;
mod stream;
mod sums;
mod tags;
mod values;

use std::io;

use curlew_messages::maintenance::reshare::{
    Inconsistency, ReshareEvent, ResharePost, Selector, Start,
};
use curlew_messages::maintenance::{DiskCounter, JobId, MaintenanceEvent, PositionSet, PostBody};
use tracing::error;

use self::assignment::Assignment;
use self::blame::Evidence;
use self::dealing::Inputs;
use self::values::Challenge;
use crate::auditor_set::AuditorSet;
use crate::job::{Job, JobEvent};
use crate::vault::{Change, Columns, Row, RowInfo};

const DEALING_ROUND: u32 = 0;
const CHECK_ROUND: u32 = 1;
const FIRST_TAG_ROUND: u32 = 2;
/// It precedes [`CHECK_ROUND`], and its number is above those of the tag check.
const SUM_ROUND: u32 = 1 << 16;
/// A thread of the pool takes a multiple of this many rows, which is a few milliseconds of work.
const THREAD_ROW_COUNT: usize = 1024;

/// Returns what `event`, one of `block_events`, changes in the vault.
pub(crate) fn get_changes<'a>(
    job: JobId,
    event: &ReshareEvent,
    mut block_events: impl Iterator<Item = &'a MaintenanceEvent>,
) -> Vec<Change> {
    match event {
        ReshareEvent::Committed(commit) => {
            let (unverified_count, failed_tag_count) =
                (commit.unverified.len(), commit.failed_tags.len());
            if unverified_count + failed_tag_count > 0 {
                error!(%job, unverified_count, failed_tag_count, "transactions with too few holders could not be verified");
            }
            let corroborated = block_events.find_map(|event| match event {
                MaintenanceEvent::Reshare(id, ReshareEvent::Corroborated(positions))
                    if *id == job =>
                {
                    Some(positions.clone())
                }
                _ => None,
            });
            vec![Change::Commit {
                job,
                generation: commit.generation,
                positions: commit.positions.clone(),
                missing: commit.missing.clone(),
                unverified: commit.unverified.clone(),
                corroborated: corroborated.unwrap_or_default(),
            }]
        }
        _ => Vec::new(),
    }
}

/// Takes part in the job that `start` begins.
pub(crate) async fn run_job(job: Job, start: Start) -> io::Result<()> {
    let post = |post| job.post(PostBody::Reshare(post));
    post(ResharePost::Claim(list_selected_positions(&job, &start)?));

    let JobEvent { event, height, beacon } = job.next_event().await;
    let MaintenanceEvent::Reshare(_, ReshareEvent::Planned(plan)) = event else { return Ok(()) };
    let assignment = Assignment::new(&job, &start, &plan, height, beacon);
    let positions: Vec<_> = plan.positions.iter().collect();
    let columns = if start.has_flows { Columns::All } else { Columns::Record };
    let old_rows = dealing::deal_rows(&job, &assignment, &positions, columns)?;
    candidates::deal_shares(&job, &assignment, &positions, columns)?;
    let new_seats = assignment.list_new_seats(positions);
    let is_involved = !old_rows.is_empty() || !new_seats.is_empty();
    let inputs = Inputs::receive(&job, &plan, is_involved).await;
    post(ResharePost::Frozen);

    let JobEvent { event, beacon, .. } = job.next_event().await;
    let (participants, has_sum_check) = match event {
        MaintenanceEvent::Reshare(_, ReshareEvent::Challenged { participants }) => {
            (participants, false)
        }
        MaintenanceEvent::Reshare(_, ReshareEvent::SumCheckStarted { participants }) => {
            (participants, true)
        }
        _ => return Ok(()),
    };
    // An auditor whose post came too late could have taken inputs that depend on the challenge.
    if participants.binary_search(&job.auditor).is_err() {
        return Ok(());
    }
    let challenge = Challenge::new(beacon, participants.clone());
    let mut evidence = Evidence::default();
    if is_involved {
        let holders = plan.holders.iter().copied().filter(|&id| challenge.is_participant(id));
        let silent = holders.filter(|holder| !inputs.0.contains_key(holder));
        evidence.record_silent_holders(&job.network, silent.collect());
    }
    let mut parts = values::compute_values(&assignment, &challenge, inputs, old_rows, new_seats);
    let mut disk_counter = None;
    if has_sum_check {
        if let Some(rows) =
            sums::check_sums(&job, &assignment, beacon, &participants, &mut parts).await
        {
            disk_counter = Some(stage_rows(&job, rows).await?);
        }
        post(ResharePost::SumsChecked(disk_counter));
        // `challenge` stays, because a mask hides only one value.
        let JobEvent { event, .. } = job.next_event().await;
        if !matches!(event, MaintenanceEvent::Reshare(_, ReshareEvent::Challenged { .. })) {
            return Ok(());
        }
    }
    values::send_values(&job, &assignment, &challenge, &parts);
    let new_seats = parts.into_iter().map(|part| part.new_seats).collect();
    let (rows, mut tagged_rows, mut stored, inconsistent) =
        check::check_rows(&job, &assignment, &challenge, new_seats, evidence).await;
    // After a passed sum check, all rows are staged. The commit erases those that have failed now.
    stored.disk_counter = match disk_counter {
        Some(counter) => counter,
        None => stage_rows(&job, rows).await?,
    };
    post(match inconsistent == Inconsistency::default() {
        true => ResharePost::Stored(Box::new(stored)),
        false => ResharePost::StoredWithInconsistency(Box::new(stored), inconsistent),
    });

    let JobEvent { event, .. } = job.next_event().await;
    if let MaintenanceEvent::Reshare(_, ReshareEvent::TagCheckStarted { positions, .. }) = event {
        let mut is_listed = positions.to_cursor();
        tagged_rows.retain(|tagged| is_listed(tagged.row.info.position));
        let results = tags::check_tags(&job, &assignment, &challenge, &tagged_rows).await;
        post(ResharePost::TagsChecked(results));
    }
    Ok(())
}

async fn stage_rows(job: &Job, rows: Vec<Row>) -> io::Result<DiskCounter> {
    if rows.is_empty() { Ok(DiskCounter::default()) } else { job.stage_rows(rows).await }
}

fn list_selected_positions(job: &Job, start: &Start) -> io::Result<PositionSet> {
    let Selector { max_holder_count, max_generation, losses, avoided, positions } = &start.selector;
    let mut is_listed = positions.as_ref().map(PositionSet::to_cursor);
    // Most rows are rejected, so the common case is a few table lookups.
    let lost = losses.iter().map(|(auditor, _)| auditor);
    let doubtful: AuditorSet = lost.chain(avoided.iter().copied()).collect();
    let mut is_selected = |info: &RowInfo| {
        let has_doubtful_holder = info.committee.seats().any(|(_, id)| doubtful.contains(id));
        let holder_count = match has_doubtful_holder {
            true => info.get_live_seats(losses).filter(|(_, id)| !avoided.contains(id)).count(),
            false => info.holders.len(),
        };
        holder_count <= usize::from(*max_holder_count)
            && info.generation <= *max_generation
            && info.get_live_seats(losses).any(|(_, auditor)| auditor == job.auditor)
            && is_listed.as_mut().is_none_or(|is_listed| is_listed(info.position))
    };
    let mut claim = Vec::new();
    let mut select = |info: &RowInfo| {
        claim.extend(is_selected(info).then_some(info.position));
        false
    };
    job.vault.scan(start.range.clone(), Columns::Record, &mut select, &mut drop)?;
    Ok(PositionSet::from_ascending(&claim))
}
