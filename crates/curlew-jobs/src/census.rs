//! An auditor's part in a census: it posts the positions of the shares that it holds.

use std::io;

use curlew_messages::maintenance::{CensusStart, PostBody};

use crate::job::Job;
use crate::vault::{Columns, RowInfo};

/// Answers the census that `start` begins. `positions` are the shares that are not in the vault yet.
pub(crate) async fn run_job(job: Job, start: CensusStart, positions: Vec<u64>) -> io::Result<()> {
    job.post(create_post(&job, &start, positions)?);
    Ok(())
}

/// Returns the post with `positions` and the rows in the range of `start`.
pub(crate) fn create_post(
    job: &Job,
    start: &CensusStart,
    mut positions: Vec<u64>,
) -> io::Result<PostBody> {
    let mut record_position = |info: &RowInfo| {
        let is_held = info.get_live_seats(&start.losses).any(|(_, holder)| holder == job.auditor);
        positions.extend(is_held.then_some(info.position));
        false
    };
    job.vault.scan(start.range.clone(), Columns::Flow, &mut record_position, &mut drop)?;
    Ok(PostBody::Census(positions.into_iter().collect()))
}
