//! A leaving auditor's report of the rows that it still holds.

use std::io;

use curlew_messages::maintenance::{Losses, PostBody, VaultQuery, VaultReport};

use crate::job::Job;
use crate::vault::{Columns, RowInfo};

/// Answers `query`, which names this auditor. The ledger asks no auditor with a recorded loss.
pub(crate) async fn run_job(job: Job, query: VaultQuery) -> io::Result<()> {
    let (mut report, losses) = (VaultReport::default(), Losses::default());
    let mut record_row = |info: &RowInfo| {
        if info.get_live_seats(&losses).any(|(_, holder)| holder == job.auditor) {
            match report.positions.len() < VaultReport::MAX_POSITION_COUNT {
                true => report.positions.push(info.position),
                false => report.further_count += 1,
            }
        }
        false
    };
    for range in query.ranges.into_iter().filter(|range| !range.is_empty()) {
        job.vault.scan(range, Columns::Record, &mut record_row, &mut drop)?;
    }
    job.post(PostBody::VaultReport(report));
    Ok(())
}
