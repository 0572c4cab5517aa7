//! The state behind the vault's lock, and the durable update of a partition.

use std::ops::Range;
use std::sync::Arc;

use curlew_messages::genesis::AuditorId;

use super::Layout;
use super::blob::{BlobReader, BlobWriter};
use super::compaction::Compaction;
use super::mirror::Mirror;
use super::partition::{Manifest, Partition, Update};
use super::root::Root;
use super::scan::Snapshot;
use crate::directory::Directory;
use crate::error::{Corruption, CorruptionKind, IoContext, Result};
use crate::segment::generate_random_bytes;

/// Must be dropped after an error. A field of `root` changes only after the partitions that it
/// describes, so the root can be written at any time.
pub(super) struct Writer {
    directory: Arc<Directory>,
    pub(super) layout: Layout,
    pub(super) owner: AuditorId,
    pub(super) root: Root,
    root_mirror: Mirror,
    process_id: u64,
    /// The corruption that was found since the last call took it.
    pub(super) corruption: Vec<Corruption>,
}

impl Writer {
    pub(super) fn open(
        directory: Arc<Directory>,
        layout: Layout,
        owner: AuditorId,
    ) -> Result<Self> {
        let mut corruption = Vec::new();
        let (root_mirror, root) = Root::open(&directory, &mut corruption)?;
        let process_id = u64::from_le_bytes(generate_random_bytes());
        let mut writer =
            Self { directory, layout, owner, root, root_mirror, process_id, corruption };
        writer.write_root()?;
        Ok(writer)
    }

    pub(super) fn write_root(&mut self) -> Result<()> {
        self.root_mirror.write(&self.directory, &self.root)
    }

    /// Creates partition `index` if it does not exist.
    pub(super) fn create_partition(&mut self, index: u64) -> Result<()> {
        if self.root.partitions.contains(&index) {
            return Ok(());
        }
        Partition::create(&self.directory, index, self.process_id)?;
        self.root.partitions.insert(index..index + 1);
        self.write_root()
    }

    /// Applies `edit` to each existing partition that has a position in `positions`.
    pub(super) fn update_partitions(
        &mut self,
        positions: &Range<u64>,
        mut edit: impl FnMut(&mut Update<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut partitions = self.layout.get_partitions(positions);
        while let Some(index) = self.root.find_partition(partitions.clone()) {
            self.update_partition(index, &mut edit)?;
            partitions.start = index + 1;
        }
        Ok(())
    }

    /// Durably applies `edit` to partition `index` if it exists, and compacts it if necessary.
    pub(super) fn update_partition(
        &mut self,
        index: u64,
        edit: impl FnOnce(&mut Update<'_>) -> Result<()>,
    ) -> Result<()> {
        if let Some(manifest) = self.commit_update(index, edit)?
            && let Some(compaction) = Compaction::plan(&manifest, &self.layout)
        {
            self.commit_update(index, |update| compaction.run(update))?;
        }
        Ok(())
    }

    /// Returns a view of the existing partition `index` that later updates do not affect.
    pub(super) fn open_snapshot(&self, index: u64) -> Result<Snapshot> {
        let Partition { path, mirror, manifests } = Partition::open(&self.directory, index)?;
        let manifest = manifests.into_iter().next().unwrap_or_default();
        let files = BlobReader::open(&self.directory, &path, &manifest.table)?;
        Ok(Snapshot { chunks: manifest.chunks, files, has_invalid_copy: mirror.has_invalid_copy() })
    }

    /// Returns the manifest if it was written and has chunks.
    fn commit_update(
        &mut self,
        index: u64,
        edit: impl FnOnce(&mut Update<'_>) -> Result<()>,
    ) -> Result<Option<Manifest>> {
        if !self.root.partitions.contains(&index) {
            return Ok(None);
        }
        let directory = &self.directory.clone();
        let mut partition = Partition::open(directory, index)?;
        let path = partition.path.clone();
        let mut corrupt_positions = Vec::new();
        let previous = std::mem::take(&mut partition.manifests).into_iter().next();
        if previous.is_none() {
            corrupt_positions.push(self.layout.get_positions(index));
            directory.disk.create_directory(&path).context("create", &path)?;
        }
        let Manifest { process_id, table, chunks } = previous.unwrap_or_default();
        let mut update = Update {
            layout: &self.layout,
            chunks,
            files: BlobReader::open(directory, &path, &table)?,
            writer: BlobWriter::new(directory, &self.layout, path.clone(), table),
            is_changed: process_id != self.process_id || partition.mirror.has_invalid_copy(),
            corrupt_positions,
        };
        edit(&mut update)?;
        if !update.is_changed && !update.chunks.is_empty() {
            return Ok(None);
        }
        let corrupt_positions = std::mem::take(&mut update.corrupt_positions);
        let manifest = update.finish(self.process_id)?;
        // The loss is durable before the manifest that removes its evidence.
        if !corrupt_positions.is_empty() {
            for positions in corrupt_positions {
                self.root.corrupt_positions.insert(positions.clone());
                self.corruption.push(Corruption {
                    path: path.clone(),
                    kind: CorruptionKind::Rows { positions },
                });
            }
            self.write_root()?;
        }
        partition.mirror.write(directory, &manifest)?;
        partition.remove_unused_files(directory, &manifest.table)?;
        if !manifest.chunks.is_empty() {
            return Ok(Some(manifest));
        }
        self.root.partitions.remove(index..index + 1);
        self.write_root()?;
        partition.remove(directory).map(|()| None)
    }
}
