//! Lists everything that can be decrypted from a vault's files, for tests of erasure.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use curlew_crypto::Keystore;
use curlew_disk::SystemDisk;
use curlew_messages::maintenance::JobId;

use super::Layout;
use super::blob::BlobReader;
use super::chunk::{Chunk, ChunkReader};
use super::partition::Partition;
use super::root::Root;
use crate::directory::Directory;
use crate::error::{Corruption, CorruptionKind, ReadError, Result};
use crate::vault::{Columns, Row};

/// The role of a stored row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowStatus {
    /// Scans return the row.
    Current,
    /// The row is kept beside an unverified successor.
    Superseded,
    /// The job has not committed.
    Staged(JobId),
    /// Only the copy of the manifest that an unfinished update wrote has the row's chunk.
    Uncommitted,
}

/// Calls `visit`, in no particular order, on every row in `positions` whose key is in the store at
/// `directory`, and returns the corruption. It takes no lock and writes nothing, so it reports corruption
/// if a running store deletes a file meanwhile.
pub fn inspect_vault(
    directory: impl AsRef<Path>,
    keystore: &dyn Keystore,
    positions: Range<u64>,
    mut visit: impl FnMut(RowStatus, Row),
) -> Result<Vec<Corruption>> {
    let directory = Directory::new(Arc::new(SystemDisk), directory.as_ref(), keystore);
    directory.check_keystore()?;
    inspect_rows(&directory, &Layout::DEFAULT, positions, &mut visit)
}

/// Returns the ranges of positions in which [`inspect_vault`] can find rows.
pub fn list_vault_ranges(
    directory: impl AsRef<Path>,
    keystore: &dyn Keystore,
) -> Result<Vec<Range<u64>>> {
    let directory = Directory::new(Arc::new(SystemDisk), directory.as_ref(), keystore);
    let (_, root) = Root::open(&directory, &mut Vec::new())?;
    Ok(root
        .partitions
        .into_iter()
        .flatten()
        .map(|index| Layout::DEFAULT.get_positions(index))
        .collect())
}

pub(crate) fn inspect_rows(
    directory: &Arc<Directory>,
    layout: &Layout,
    positions: Range<u64>,
    visit: &mut dyn FnMut(RowStatus, Row),
) -> Result<Vec<Corruption>> {
    let (mut partitions, mut corruption) = (layout.get_partitions(&positions), Vec::new());
    let (_, root) = Root::open(directory, &mut corruption)?;
    while let Some(index) = root.find_partition(partitions.clone()) {
        partitions.start = index + 1;
        let Partition { path, manifests, .. } = Partition::open(directory, index)?;
        let mut report = |positions| {
            corruption
                .push(Corruption { path: path.clone(), kind: CorruptionKind::Rows { positions } });
        };
        if manifests.is_empty() {
            report(layout.get_positions(index));
        }
        for (copy_index, manifest) in manifests.iter().enumerate() {
            let files = BlobReader::open(directory, &path, &manifest.table)?;
            let is_committed = copy_index == 0;
            let chunks = manifest.chunks.iter().filter(|chunk| {
                chunk.overlaps(&positions) && (is_committed || !manifests[0].chunks.contains(chunk))
            });
            for chunk in chunks {
                let result = visit_chunk(chunk, &files, &positions, &mut |status, row| {
                    visit(if is_committed { status } else { RowStatus::Uncommitted }, row);
                });
                if let Err(error) = result {
                    error.ignore_corruption()?;
                    is_committed.then(|| report(chunk.positions.clone()));
                }
            }
        }
    }
    Ok(corruption)
}

fn visit_chunk(
    chunk: &Chunk,
    files: &BlobReader,
    positions: &Range<u64>,
    visit: &mut dyn FnMut(RowStatus, Row),
) -> Result<(), ReadError> {
    // The reader would skip such a flow, although it can be decrypted.
    if chunk.has_stray_flow_key(files)? {
        return Err(ReadError::Corrupt);
    }
    let mut reader = ChunkReader::open(chunk, files)?;
    while reader.advance()? {
        let status = match chunk.job {
            Some(job) => RowStatus::Staged(job),
            None if reader.decode_entry().is_superseded => RowStatus::Superseded,
            None => RowStatus::Current,
        };
        if positions.contains(&reader.position()) {
            visit(status, reader.read_row(Columns::All)?);
        }
    }
    Ok(())
}
