//! Adds the batches and the re-audit verdicts that an import has skipped to a gateway's index.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_messages::codec::Stored;
use curlew_messages::segment::SegmentHeader;
use curlew_segments::{BatchChunk, BlobSource, Commitments, History, Key, create_data_error};
use serde::{Deserialize, Serialize};

use crate::index::{BatchRecord, Index, Table};

/// The key of [`RecordingProgress`] in [`Table::Progress`].
pub(crate) const RECORDING_PROGRESS_KEY: &[u8] = b"reaudit-backfill";

/// The most recordings that one step copies.
const STEP_RECORDING_COUNT: usize = 64;

/// How far the re-audit recordings of an imported segment are copied.
#[derive(Serialize, Deserialize)]
struct RecordingProgress {
    segment_index: u64,
    /// The key from which they are missing, or `None` if the index has all.
    next_key: Option<Vec<u8>>,
}

impl Stored<'_> for RecordingProgress {
    const FORMAT_VERSION: u8 = 1;
}

impl Index {
    /// Returns the position from which the index itself has every re-audit verdict of the blocks that it
    /// covers. An imported segment has no verdict of a later position, so those need no download.
    pub fn get_first_reaudit_position(&self) -> io::Result<u64> {
        Ok(match self.find_missing_recordings()? {
            Some((header, _)) if !self.list_reaudits()?.is_empty() => header.next_position,
            _ => 0,
        })
    }

    /// Returns the imported segment, and the key from which the index may lack its recordings.
    fn find_missing_recordings(&self) -> io::Result<Option<(SegmentHeader, Vec<u8>)>> {
        let Some(header) = self.get_coverage()?.imported else { return Ok(None) };
        let progress =
            self.get_row::<RecordingProgress>(Table::Progress, RECORDING_PROGRESS_KEY)?;
        let progress = progress.filter(|it| it.segment_index == header.index);
        Ok(progress.map_or(Some(Vec::new()), |it| it.next_key).map(|key| (header, key)))
    }
}

/// Copies the next re-audit recordings that `index` lacks, and returns whether it lacks further ones.
pub fn copy_reaudit_recordings(index: &Index, source: Arc<dyn BlobSource>) -> io::Result<bool> {
    let Some((header, first_key)) = index.find_missing_recordings()? else { return Ok(false) };
    let range = Key::BulkRow(Table::Reaudits as u8, &first_key).to_open_range();
    let mut rows = Vec::new();
    for entry in (History { header, source }).scan_range(range).take(STEP_RECORDING_COUNT + 1) {
        let (key, value) = entry?;
        let (_, key) = Key::split_row_key(&key)
            .ok_or_else(|| create_data_error("a segment has a recording with an invalid key"))?;
        rows.push((Table::Reaudits, key.to_vec(), value.into()));
    }
    let next_key = rows.get(STEP_RECORDING_COUNT).map(|(_, key, _)| key.clone());
    let progress = RecordingProgress { segment_index: header.index, next_key };
    rows.push((Table::Progress, RECORDING_PROGRESS_KEY.to_vec(), progress.to_stored()));
    index.write(rows).map(|()| progress.next_key.is_some())
}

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
