//! Adds the batches that an import has skipped to a gateway's index.

use std::io;
use std::ops::Range;

use curlew_segments::{BatchChunk, Commitments, History, Key};

use crate::index::{BatchRecord, Index};

/// Writes each settled batch of `positions` that `index` lacks, or has without its result or its root.
pub fn complete_range(
    index: &Index,
    history: &History,
    mut positions: Range<u64>,
) -> io::Result<()> {
    let is_complete = |batch: &BatchRecord| batch.is_settled() && batch.commitment_root.is_some();
    for batch in index.scan_batches(positions.start) {
        let batch = batch?;
        if positions.is_empty() || batch.first_position > positions.start || !is_complete(&batch) {
            break;
        }
        positions.start = batch.positions().end;
    }
    if positions.is_empty() {
        return Ok(());
    }
    for chunk in history.scan_values::<BatchChunk>(Key::Batches(positions.start)) {
        let chunk = chunk?;
        let Range { start, end } = chunk.positions();
        if start >= positions.end {
            break;
        }
        let commitments: Commitments = history.require_value(Key::Commitments(end - 1))?;
        for settled in chunk.into_batches() {
            let local = index.get_batch(settled.first_position)?.filter(BatchRecord::is_settled);
            if !local.as_ref().is_some_and(is_complete) {
                let commitment_root = Some(commitments.build_tree(&settled).root());
                let batch = BatchRecord { commitment_root, ..local.unwrap_or(settled.into()) };
                index.write(vec![batch.to_row()])?;
            }
        }
    }
    Ok(())
}
