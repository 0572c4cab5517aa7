//! The vault: the rows that an auditor keeps after their verdicts.
//!
//! The root lists partitions, a partition's manifest lists chunks, and a chunk's key trees give the
//! keys of its rows. Nothing of a partition stays in memory. `docs/internals/storage.md` has the formats.

mod blob;
mod changes;
mod chunk;
mod compaction;
#[path = "compat/mod.rs"]
mod compat;
mod entries;
mod inspection;
mod interface;
mod key_tree;
mod layout;
mod mirror;
mod partition;
mod root;
mod row;
mod scan;
mod versions;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_messages::MAX_BATCH_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, ShareDigest, TOTALS_START};
use foldhash::HashMap;
use parking_lot::Mutex;

#[cfg(test)]
pub(crate) use self::inspection::inspect_rows;
pub use self::inspection::{RowStatus, inspect_vault, list_vault_ranges};
pub use self::interface::{
    Change, Columns, HoldingsCheck, MAX_RECORD_WORD_COUNT, MemoryVault, Provenance, Row, RowInfo,
    SettledRows, Vault, get_covering_range, read_settled_rows,
};
pub(crate) use self::layout::Layout;
use self::root::{Root, cover_corrupt_positions};
use self::row::StoredRow;
use self::scan::{PositionCursor, Query, Snapshot};
use self::writer::Writer;
use crate::attachment::BatchReferences;
use crate::counter::COUNTER_KEY;
use crate::directory::Directory;
use crate::error::{Corruption, CorruptionKind, Result, StoreError};

/// The part of the vault that never waits for the disk.
#[derive(Default)]
struct Memory {
    /// Inserted rows that are not durable, in the order of insertion, each with what the ledger counts for it.
    rows: Vec<(StoredRow, ShareDigest)>,
    row_bytes: usize,
    /// The batches that the intake log holds. Each may be inserted again.
    open_batches: BTreeSet<u64>,
    /// By batch, the durable attachments that its rows will refer to.
    references: HashMap<u64, BatchReferences>,
    /// The values in the durable root.
    height: u64,
    flow_start: u64,
    /// The number of jobs that this process has staged, plus 1 after its first comparison with the ledger.
    stage_count: u64,
    corruption: Vec<Corruption>,
    corrupt_positions: Option<Range<u64>>,
    /// The root's, until [`Vault::take_replay_height`].
    replay_height: Option<u64>,
}

/// The [`Vault`] of a [`ShareStore`](crate::ShareStore). After an I/O error in a write, every call
/// that needs the disk fails until the store is opened again.
///
/// Only the insertion of a batch is not durable on return: it becomes durable in the round that
/// follows [`ShareStore::archive`](crate::ShareStore::archive).
pub struct DiskVault {
    /// The writer, or the failure that stopped it. It is locked before `memory`.
    writer: Mutex<Result<Writer, String>>,
    memory: Mutex<Memory>,
    layout: Layout,
    owner: AuditorId,
    /// Whether the vault was neither new nor from release 0.2.0 or earlier when it was opened.
    pub(crate) had_tally: bool,
}

impl DiskVault {
    /// Opens the vault of `owner`, whose intake log holds `open_batches`.
    pub(crate) fn open(
        directory: Arc<Directory>,
        layout: Layout,
        owner: AuditorId,
        open_batches: BTreeSet<u64>,
    ) -> Result<Self> {
        let writer = Writer::open(directory, layout.clone(), owner)?;
        let Root { height, flow_start, .. } = writer.root;
        let memory = Memory { open_batches, height, flow_start, ..Memory::default() };
        let vault = Self {
            had_tally: writer.had_tally,
            writer: Mutex::new(Ok(writer)),
            memory: Mutex::new(memory),
            layout,
            owner,
        };
        vault.run_operation(|_| Ok(()))?;
        Ok(vault)
    }

    /// Declares that `batch` is in the intake log. Until it is erased there, the vault
    /// remembers the changes to its positions, so that its insertion cannot revive an erased row.
    pub(crate) fn register_open_batch(&self, batch: u64) {
        self.memory.lock().open_batches.insert(batch);
    }

    /// Declares that the intake log no longer holds `batches`.
    pub(crate) fn release_batches(&self, batches: &[u64]) {
        let open_batches = &mut self.memory.lock().open_batches;
        batches.iter().for_each(|batch| _ = open_batches.remove(batch));
    }

    /// Lets the insertion of each batch refer to its durable attachments.
    pub(crate) fn register_references(
        &self,
        batches: impl Iterator<Item = (u64, BatchReferences)>,
    ) {
        self.memory.lock().references.extend(batches);
    }

    pub(crate) fn take_references(&self, batch: u64) -> BatchReferences {
        self.memory.lock().references.remove(&batch).unwrap_or_default()
    }

    /// No row below this position has or gets a flow, even after a crash.
    pub(crate) fn get_flow_start(&self) -> u64 {
        self.memory.lock().flow_start
    }

    pub(crate) fn get_unsynced_bytes(&self) -> usize {
        self.memory.lock().row_bytes
    }

    /// Makes the inserted rows durable.
    pub(crate) fn sync_rows(&self) -> Result<()> {
        self.run_operation(|writer| self.write_inserted_rows(writer))
    }

    /// Returns the corruption that was found since the last call.
    pub(crate) fn take_corruption(&self) -> Vec<Corruption> {
        std::mem::take(&mut self.memory.lock().corruption)
    }

    /// Returns the first range of positions that covers corrupt rows, until [`Self::clear_corruption`] clears it.
    /// It survives a restart.
    pub fn get_corrupt_positions(&self) -> Option<Range<u64>> {
        self.memory.lock().corrupt_positions.clone()
    }

    /// Forgets the corruption at `positions`, which the ledger has recorded.
    pub fn clear_corruption(&self, positions: Range<u64>) -> Result<()> {
        self.run_operation(|writer| {
            if !positions.is_empty() {
                writer.root.corrupt_positions.remove(positions);
            }
            writer.write_root()
        })
    }

    /// Adds the positions of the open items that `damage` may have destroyed.
    pub(crate) fn record_intake_corruption(&self, corruption: &[Corruption]) -> Result<()> {
        let mut ranges = corruption.iter().filter_map(|corruption| match corruption.kind {
            CorruptionKind::Item { key: COUNTER_KEY } | CorruptionKind::HeaderCopy => None,
            CorruptionKind::Item { key } => Some(key..key.saturating_add(MAX_BATCH_SIZE as u64)),
            _ => Some(0..TOTALS_START),
        });
        ranges.try_for_each(|range| {
            self.run_operation(|writer| {
                writer.root.corrupt_positions.insert(range);
                writer.write_root()
            })
        })
    }

    pub(crate) fn get_stage_count(&self) -> u64 {
        self.memory.lock().stage_count
    }

    /// Authenticates all of the next partition, removes its corrupt chunks and repairs its manifest.
    /// `handle_read` receives the length of each read, without any lock held, and may sleep.
    /// Returns `false`, and starts over, after the last partition.
    pub fn scrub_next_partition(&self, mut handle_read: impl FnMut(u64)) -> Result<bool> {
        let next = self.run_operation(|writer| {
            let index = writer.root.find_partition(writer.root.scrub_partition..u64::MAX);
            writer.root.scrub_partition = index.map_or(0, |index| index + 1);
            index.map(|index| Ok((index, writer.open_snapshot(index)?))).transpose()
        })?;
        let Some((index, snapshot)) = next else { return Ok(false) };
        snapshot.files.evict_cached_files();
        self.repair_partition(index, &snapshot, &snapshot.verify(&mut handle_read)?)?;
        Ok(true)
    }

    fn run_operation<T>(&self, operation: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        let mut state = self.writer.lock();
        let writer = state.as_mut().map_err(|cause| StoreError::Failed { cause: cause.clone() })?;
        let result = operation(writer);
        let mut memory = self.memory.lock();
        memory.corruption.append(&mut writer.corruption);
        memory.corrupt_positions = cover_corrupt_positions(&writer.root.corrupt_positions);
        if std::mem::take(&mut writer.has_new_replay_height) {
            memory.replay_height = writer.root.replay_height;
        }
        result.inspect_err(|error| *state = Err(error.to_string()))
    }

    fn write_inserted_rows(&self, writer: &mut Writer) -> Result<()> {
        let rows = {
            let mut memory = self.memory.lock();
            memory.row_bytes = 0;
            // The next round has about as many rows, and growing would copy them.
            let capacity = memory.rows.len() + memory.rows.len() / 4;
            std::mem::replace(&mut memory.rows, Vec::with_capacity(capacity))
        };
        writer.insert_rows(rows)
    }

    /// Removes the chunks at `corrupt_positions` that are still corrupt.
    fn repair_partition(
        &self,
        index: u64,
        snapshot: &Snapshot,
        corrupt_positions: &[Range<u64>],
    ) -> Result<()> {
        if corrupt_positions.is_empty() && !snapshot.needs_update {
            return Ok(());
        }
        self.run_operation(|writer| {
            writer.update_partition(index, |update| {
                update.edit_chunks(
                    |chunk| corrupt_positions.contains(&chunk.positions),
                    |chunk, files, _| chunk.verify(files, &mut |_| {}).map(|()| false),
                )
            })
        })
    }

    fn run_query(&self, query: &mut Query<'_>) -> Result<()> {
        let mut partitions = self.layout.get_partitions(&query.range);
        let is_queried = |(row, _): &(StoredRow, _)| query.range.contains(&row.position());
        if self.memory.lock().rows.iter().any(is_queried) {
            self.sync_rows()?;
        }
        while let Some((index, snapshot)) = self.run_operation(|writer| {
            let index = writer.root.find_partition(partitions.clone());
            index.map(|index| Ok((index, writer.open_snapshot(index)?))).transpose()
        })? {
            self.repair_partition(index, &snapshot, &snapshot.scan(query)?)?;
            partitions.start = index + 1;
        }
        Ok(())
    }

    /// Every position that an open batch can have, in ascending order.
    fn list_open_positions(&self) -> Vec<u64> {
        let mut positions = Vec::new();
        for &batch in &self.memory.lock().open_batches {
            let start = positions.last().map_or(batch, |last| batch.max(last + 1));
            positions.extend(start..batch.saturating_add(MAX_BATCH_SIZE as u64));
        }
        positions
    }

    fn apply_changes(&self, writer: &mut Writer, height: u64, changes: &[Change]) -> Result<()> {
        let had_checked_holdings = writer.has_checked_manifests;
        if height > writer.root.height {
            writer.root.tally.record_commits(changes);
        }
        if !changes.is_empty() {
            let open_positions = self.list_open_positions();
            self.write_inserted_rows(writer)?;
            writer.root.deferred_changes.retain(|at, _| open_positions.binary_search(at).is_ok());
            changes.iter().try_for_each(|change| writer.apply_change(change, &open_positions))?;
        }
        if changes.iter().any(|change| matches!(change, Change::CheckHoldings(_)))
            && !writer.has_new_replay_height
            && self.memory.lock().replay_height.is_none()
        {
            writer.root.replay_height = None;
        }
        writer.root.height = writer.root.height.max(height);
        writer.write_root()?;
        let memory = &mut *self.memory.lock();
        (memory.height, memory.flow_start) = (writer.root.height, writer.root.flow_start);
        // No count covers the shares from before an upgrade, so the counter must record this height.
        memory.stage_count += u64::from(writer.has_checked_manifests && !had_checked_holdings);
        Ok(())
    }
}

impl Vault for DiskVault {
    fn insert_batch(&self, batch: u64, record: &[u8]) -> io::Result<()> {
        let settled = read_settled_rows(batch, record)?;
        let references = self.take_references(batch);
        let create_row = |(info, share): &(RowInfo, _)| {
            let index = references.binary_search_by_key(&info.position, |entry| entry.0);
            StoredRow::from_share(*info, share, index.ok().map(|index| &references[index].1))
        };
        let rows: Vec<_> = settled.rows.iter().map(create_row).collect();
        let digests = Vec::from_iter(
            rows.iter().map(|it| settled.compute_digest(self.owner, &it.entry.info)),
        );
        let mut memory = self.memory.lock();
        memory.row_bytes += partition::count_bytes(&rows) + size_of_val(&*rows);
        memory.rows.extend(rows.into_iter().zip(digests));
        Ok(())
    }

    fn scan(
        &self,
        range: Range<u64>,
        columns: Columns,
        select: &mut dyn FnMut(&RowInfo) -> bool,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()> {
        let query = &mut Query { range, positions: None, columns, select, visit };
        self.run_query(query).map_err(io::Error::other)
    }

    fn read_rows(
        &self,
        positions: &[u64],
        columns: Columns,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()> {
        let (range, positions) = (get_covering_range(positions), Some(PositionCursor(positions)));
        let query = &mut Query { range, positions, columns, select: &mut |_| true, visit };
        self.run_query(query).map_err(io::Error::other)
    }

    fn stage(&self, job: JobId, rows: Vec<Row>) -> io::Result<()> {
        if !rows.is_sorted_by(|left, right| left.info.position < right.info.position) {
            return Err(io::Error::other(format!(
                "the rows of job {job} do not ascend by position"
            )));
        }
        let rows = rows.into_iter().map(|row| StoredRow::from_row(&row)).collect();
        self.run_operation(|writer| writer.stage_rows(job, rows)).map_err(io::Error::other)?;
        self.memory.lock().stage_count += 1;
        Ok(())
    }

    fn apply(&self, height: u64, changes: &[Change]) -> io::Result<()> {
        let result = self.run_operation(|writer| self.apply_changes(writer, height, changes));
        result.map_err(io::Error::other)
    }

    fn get_height(&self) -> u64 {
        self.memory.lock().height
    }

    fn take_replay_height(&self) -> Option<u64> {
        self.memory.lock().replay_height.take()
    }
}
