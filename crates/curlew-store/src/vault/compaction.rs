//! Merges small chunks, and empties files that are mostly garbage. Erasure never waits for this.

use std::collections::BTreeMap;

use super::Layout;
use super::blob::{BlobReader, Lifetime};
use super::chunk::{Chunk, ChunkReader};
use super::partition::{MAX_CHUNK_BYTES, Manifest, Update, count_bytes};
use super::row::StoredRow;
use crate::error::{ReadError, Result};

#[derive(Default)]
struct FileUsage {
    live_bytes: u64,
    /// The file has flows or staged rows, which are about to change.
    is_volatile: bool,
}

/// What to rewrite in a partition.
pub(super) struct Compaction {
    /// For each chunk of the manifest.
    is_selected: Vec<bool>,
    has_sparse_file: bool,
}

impl Compaction {
    /// Returns the compaction that `manifest` needs, if any.
    pub(super) fn plan(manifest: &Manifest, layout: &Layout) -> Option<Self> {
        let is_small = |chunk: &&Chunk| chunk.lifetime == Lifetime::Short && chunk.job.is_none();
        let small_chunks = || manifest.chunks.iter().filter(is_small);
        let merges_all = small_chunks().count() >= 4 * layout.merged_chunk_count;
        let merges_without_flows = small_chunks().filter(|chunk| chunk.flows.is_none()).count()
            >= layout.merged_chunk_count;
        let sparse_files = list_sparse_files(manifest, layout);
        let is_selected = manifest.chunks.iter().map(|chunk| {
            is_small(&chunk) && (merges_all || merges_without_flows && chunk.flows.is_none())
                || chunk.list_blobs().any(|blob| sparse_files.contains(&blob.file_number))
        });
        let is_selected: Vec<_> = is_selected.collect();
        let has_sparse_file = !sparse_files.is_empty();
        is_selected.contains(&true).then_some(Self { is_selected, has_sparse_file })
    }

    /// Rewrites the live rows of the selected chunks, a few chunks at a time.
    pub(super) fn run(self, update: &mut Update<'_>) -> Result<()> {
        if self.has_sparse_file {
            update.writer.close_existing_files();
        }
        update.is_changed = true;
        let mut is_selected = self.is_selected.into_iter();
        let selected = update.chunks.extract_if(.., |_| is_selected.next() == Some(true));
        let mut chunks = selected.collect::<Vec<_>>().into_iter().peekable();
        let mut rows = Vec::new();
        while let Some(chunk) = chunks.next() {
            match read_live_rows(&chunk, &update.files) {
                Ok(live_rows) => rows.extend(live_rows),
                Err(error) => {
                    error.ignore_corruption()?;
                    update.corrupt_positions.push(chunk.positions);
                }
            }
            if chunks.peek().is_none()
                || rows.len() >= 4 * update.layout.chunk_rows.end
                || count_bytes(&rows) >= 4 * MAX_CHUNK_BYTES
            {
                rows.sort_by_key(StoredRow::position);
                update.append_rows(&std::mem::take(&mut rows), None)?;
            }
        }
        Ok(())
    }
}

fn list_sparse_files(manifest: &Manifest, layout: &Layout) -> Vec<u64> {
    let mut usages = BTreeMap::<u64, FileUsage>::new();
    for chunk in &manifest.chunks {
        for blob in chunk.list_blobs() {
            let usage = usages.entry(blob.file_number).or_default();
            usage.live_bytes += blob.length * chunk.live_row_count as u64 / chunk.row_count as u64;
            usage.is_volatile |= chunk.job.is_some()
                || chunk
                    .flows
                    .as_ref()
                    .is_some_and(|flows| flows.data.file_number == blob.file_number);
        }
    }
    usages.retain(|number, usage| {
        let garbage_bytes = manifest.table.files[number].length - usage.live_bytes;
        !usage.is_volatile && garbage_bytes > usage.live_bytes.max(layout.min_garbage_bytes)
    });
    usages.into_keys().collect()
}

fn read_live_rows(chunk: &Chunk, files: &BlobReader) -> Result<Vec<StoredRow>, ReadError> {
    let mut reader = ChunkReader::open(chunk, files)?;
    let mut rows = Vec::with_capacity(chunk.live_row_count);
    while reader.advance()? {
        rows.push(reader.read_stored_row()?);
    }
    Ok(rows)
}
