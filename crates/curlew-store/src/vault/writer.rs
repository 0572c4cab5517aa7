//! The state behind the vault's lock, and the durable update of a partition.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::ShareDigest;

use super::blob::{BlobReader, BlobWriter};
use super::compaction::Compaction;
use super::mirror::Mirror;
use super::partition::{Manifest, ManifestVersion, Partition, Update};
use super::root::Root;
use super::scan::Snapshot;
use super::{HoldingsCheck, Layout};
use crate::directory::{Directory, VAULT};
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
    /// The counted shares that this process has inserted, new or not.
    pub(super) inserted_shares: ShareDigest,
    pub(super) has_checked_manifests: bool,
    /// [`Root::has_tally`] before this process opened the vault.
    pub(super) had_tally: bool,
    /// Whether [`Root::replay_height`] is new since the last call took this flag.
    pub(super) has_new_replay_height: bool,
}

impl Writer {
    pub(super) fn open(
        directory: Arc<Directory>,
        layout: Layout,
        owner: AuditorId,
    ) -> Result<Self> {
        let mut corruption = Vec::new();
        let (root_mirror, mut root) = Root::open(&directory, &mut corruption)?;
        if !root.manifest_versions.load_table(&directory, &root.partitions)? {
            root = Root::rebuild(&directory, &mut corruption)?;
        }
        let had_tally = std::mem::replace(&mut root.has_tally, true);
        let process_id = u64::from_le_bytes(generate_random_bytes());
        let mut writer = Self {
            directory,
            layout,
            owner,
            has_new_replay_height: root.replay_height.is_some(),
            root,
            root_mirror,
            process_id,
            corruption,
            inserted_shares: ShareDigest::default(),
            has_checked_manifests: false,
            had_tally,
        };
        writer.write_root()?;
        Ok(writer)
    }

    pub(super) fn write_root(&mut self) -> Result<()> {
        self.root_mirror.write(&self.directory, &self.root)?;
        if self.root.manifest_versions.count_recent() > self.layout.max_recent_version_count {
            self.root.manifest_versions.write_table(&self.directory)?;
            self.root_mirror.write(&self.directory, &self.root)?;
        }
        Ok(())
    }

    /// Records the shares that `check` shows to be missing. The first call of a process reads every
    /// manifest, so that the root's digest is that of the files. The scrub repeats that.
    pub(super) fn check_holdings(&mut self, check: &HoldingsCheck) -> Result<()> {
        if !std::mem::replace(&mut self.has_checked_manifests, true) {
            for index in self.root.partitions.clone().into_iter().flatten() {
                if self.open_snapshot(index)?.needs_update {
                    self.update_partition(index, |_| Ok(()))?;
                }
            }
        }
        for positions in self.root.tally.compare_holdings(check, self.inserted_shares) {
            self.record_corruption(self.directory.get_path(VAULT), positions);
        }
        Ok(())
    }

    fn record_corruption(&mut self, path: PathBuf, positions: Range<u64>) {
        self.root.corrupt_positions.insert(positions.clone());
        self.corruption.push(Corruption { path, kind: CorruptionKind::Rows { positions } });
    }

    /// Creates partition `index` if it does not exist.
    pub(super) fn create_partition(&mut self, index: u64) -> Result<()> {
        if self.root.partitions.contains(&index) {
            return Ok(());
        }
        Partition::create(&self.directory, index, self.process_id)?;
        self.root.partitions.insert(index..index + 1);
        self.root.manifest_versions.set(index, ManifestVersion::default());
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
        let needs_update = mirror.has_invalid_copy()
            || manifest.version == ManifestVersion::default()
            || manifest.version != self.root.manifest_versions.get(index);
        Ok(Snapshot { chunks: manifest.chunks, files, needs_update })
    }

    /// Requests the changes that `manifest`, an old copy, has missed. They erase the rows of partition
    /// `index` that have moved since. Its other rows stay, because a repair may need them.
    fn request_replay(&mut self, index: u64, manifest: &Manifest) {
        let (root, height) = (&mut self.root, manifest.version.height + 1);
        root.replay_height = Some(root.replay_height.map_or(height, |known| known.min(height)));
        self.has_new_replay_height = true;
        for job in manifest.chunks.iter().filter_map(|chunk| chunk.job) {
            root.staged_partitions.entry(job).or_default().insert(index);
        }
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
        let counted = self.root.manifest_versions.get(index);
        if previous.as_ref().is_none_or(|manifest| manifest.version < counted) {
            corrupt_positions.push(self.layout.get_positions(index));
            match &previous {
                Some(manifest) => self.request_replay(index, manifest),
                None => directory.disk.create_directory(&path).context("create", &path)?,
            }
        }
        let Manifest { process_id, table, chunks, version } = previous.unwrap_or_default();
        let mut update = Update {
            layout: &self.layout,
            chunks,
            files: BlobReader::open(directory, &path, &table)?,
            writer: BlobWriter::new(directory, &self.layout, path.clone(), table),
            is_changed: process_id != self.process_id
                || partition.mirror.has_invalid_copy()
                || version != counted,
            added_shares: ShareDigest::default(),
            corrupt_positions,
        };
        edit(&mut update)?;
        if !update.is_changed && !update.chunks.is_empty() {
            return Ok(None);
        }
        let corrupt_positions = std::mem::take(&mut update.corrupt_positions);
        let version = ManifestVersion {
            height: version.height.max(counted.height).max(self.root.height),
            update_count: version.update_count.max(counted.update_count) + 1,
            shares: version.shares.max(counted.shares) + update.added_shares,
        };
        let manifest = update.finish(self.process_id, version)?;
        // The loss is durable before the manifest that removes its evidence.
        if !corrupt_positions.is_empty() {
            for positions in corrupt_positions {
                self.record_corruption(path.clone(), positions);
            }
            self.write_root()?;
        }
        partition.mirror.write(directory, &manifest)?;
        self.root.tally.shares += version.shares - counted.shares;
        self.root.manifest_versions.set(index, version);
        partition.remove_unused_files(directory, &manifest.table)?;
        if !manifest.chunks.is_empty() {
            return Ok(Some(manifest));
        }
        self.root.partitions.remove(index..index + 1);
        self.root.manifest_versions.remove(index);
        self.write_root()?;
        partition.remove(directory).map(|()| None)
    }
}
