//! A partition: the rows of one aligned range of positions, in a directory of their own.
//!
//! Its manifest lists the chunks and holds their keys. An update appends blobs, syncs them, and
//! then replaces the manifest, which commits the new blobs and erases the omitted ones at once.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use curlew_messages::maintenance::{JobId, ShareDigest};
use serde::{Deserialize, Serialize};

use super::Layout;
use super::blob::{BlobReader, BlobWriter, FileTable, Lifetime, parse_data_file_name};
use super::chunk::Chunk;
use super::layout::get_partition_path;
use super::mirror::Mirror;
use super::row::StoredRow;
use crate::directory::Directory;
use crate::error::{IoContext, ReadError, Result};

/// Bounds a chunk of long rows, such as totals.
pub(super) const MAX_CHUNK_BYTES: usize = 4 << 20;
const MANIFEST_NAME: &str = "manifest";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Drawn by the process that wrote the manifest. An earlier process may have stopped before the
    /// second copy was durable, or before it deleted unused files.
    pub(super) process_id: u64,
    pub(super) table: FileTable,
    /// By first position.
    pub(super) chunks: Vec<Chunk>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) version: ManifestVersion,
}

/// Increases with each update of a partition.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ManifestVersion {
    /// The manifest has every change up to this height.
    pub(super) height: u64,
    pub(super) update_count: u64,
    /// The shares that the partition has received, erased ones included.
    pub(super) shares: ShareDigest,
}

pub(super) struct Partition {
    pub(super) path: PathBuf,
    pub(super) mirror: Mirror,
    /// The valid copies of the manifest, of which the first counts.
    pub(super) manifests: Vec<Manifest>,
}

impl Partition {
    pub(super) fn open(directory: &Directory, index: u64) -> Result<Self> {
        let path = get_partition_path(directory, index);
        let (mirror, manifests) = Mirror::open(directory, path.join(MANIFEST_NAME), index)?;
        Ok(Self { path, mirror, manifests })
    }

    /// Durably creates partition `index` with an empty manifest.
    pub(super) fn create(directory: &Directory, index: u64, process_id: u64) -> Result<()> {
        let path = get_partition_path(directory, index);
        let create_directory = || directory.disk.create_directory(&path);
        let result = match create_directory() {
            // A power loss can restore the name of a removed directory as a hard link to a file.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                directory.disk.remove_file(&path).and_then(|()| create_directory())
            }
            result => result,
        };
        result.context("create", &path)?;
        let manifest = Manifest { process_id, ..Manifest::default() };
        Self::open(directory, index)?.mirror.write(directory, &manifest)?;
        // An earlier process may have created the files and directories without syncing them.
        path.ancestors().take(3).try_for_each(|path| directory.sync_directory(path))
    }

    /// Deletes the files whose names `is_unused` accepts.
    fn remove_files(&self, directory: &Directory, is_unused: impl Fn(&str) -> bool) -> Result<()> {
        let names = directory.disk.list_file_names(&self.path).context("list", &self.path)?;
        names.iter().filter(|name| is_unused(name)).try_for_each(|name| {
            let path = self.path.join(name);
            directory.disk.remove_file(&path).context("remove", &path)
        })
    }

    pub(super) fn remove_unused_files(
        &self,
        directory: &Directory,
        table: &FileTable,
    ) -> Result<()> {
        self.remove_files(directory, |name| {
            parse_data_file_name(name).is_some_and(|number| !table.files.contains_key(&number))
        })
    }

    /// Deletes the partition, whose manifest is empty and whose data files are deleted.
    pub(super) fn remove(self, directory: &Directory) -> Result<()> {
        self.remove_files(directory, |_| true)?;
        directory.disk.remove_directory(&self.path).context("remove", &self.path)
    }
}

/// The next state of a partition.
pub(super) struct Update<'a> {
    pub(super) layout: &'a Layout,
    pub(super) chunks: Vec<Chunk>,
    pub(super) files: BlobReader,
    pub(super) writer: BlobWriter<'a>,
    pub(super) is_changed: bool,
    /// What the update adds to [`ManifestVersion::shares`].
    pub(super) added_shares: ShareDigest,
    /// The positions of the chunks that were removed because they are corrupt.
    pub(super) corrupt_positions: Vec<Range<u64>>,
}

impl Update<'_> {
    /// Calls `edit`, which returns whether it changed the chunk, on each chunk that `select`
    /// accepts. Removes the chunks that are corrupt or left without a live row.
    pub(super) fn edit_chunks(
        &mut self,
        mut select: impl FnMut(&Chunk) -> bool,
        mut edit: impl FnMut(&mut Chunk, &BlobReader, &mut BlobWriter<'_>) -> Result<bool, ReadError>,
    ) -> Result<()> {
        for chunk in self.chunks.iter_mut().filter(|chunk| select(chunk)) {
            match edit(chunk, &self.files, &mut self.writer) {
                Ok(is_changed) => self.is_changed |= is_changed,
                Err(error) => {
                    error.ignore_corruption()?;
                    self.corrupt_positions.push(chunk.positions.clone());
                    chunk.live_row_count = 0;
                }
            }
        }
        self.remove_chunks(|chunk| chunk.live_row_count == 0);
        Ok(())
    }

    pub(super) fn remove_chunks(&mut self, select: impl Fn(&Chunk) -> bool) {
        self.is_changed |= self.chunks.extract_if(.., |chunk| select(chunk)).count() > 0;
    }

    /// Adds `rows`, which do not descend by position, as chunks of equal size.
    pub(super) fn append_rows(&mut self, rows: &[StoredRow], job: Option<JobId>) -> Result<()> {
        let Range { start: min_rows, end: max_rows } = self.layout.chunk_rows;
        let byte_count = count_bytes(rows);
        let chunk_count = rows.len().div_ceil(max_rows).max(byte_count.div_ceil(MAX_CHUNK_BYTES));
        for rows in rows.chunks(rows.len().div_ceil(chunk_count.max(1)).max(1)) {
            let is_small = rows.len() < min_rows && count_bytes(rows) < MAX_CHUNK_BYTES / 4;
            let lifetime = if is_small { Lifetime::Short } else { Lifetime::Long };
            self.chunks.push(Chunk::write(&mut self.writer, rows, job, lifetime)?);
            self.is_changed = true;
        }
        Ok(())
    }

    /// Syncs the new blobs, and returns the manifest that commits them.
    pub(super) fn finish(mut self, process_id: u64, version: ManifestVersion) -> Result<Manifest> {
        let mut table = self.writer.finish()?;
        let blobs = self.chunks.iter().flat_map(Chunk::list_blobs);
        let used_files: BTreeSet<_> = blobs.map(|blob| blob.file_number).collect();
        table.files.retain(|number, _| used_files.contains(number));
        self.chunks.sort_by_key(|chunk| chunk.positions.start);
        Ok(Manifest { process_id, table, chunks: self.chunks, version })
    }
}

pub(super) fn count_bytes(rows: &[StoredRow]) -> usize {
    rows.iter().map(|row| row.record.len() + row.flow.len()).sum()
}
