//! The vault's operations, as updates of partitions. Each is idempotent, so one that a crash
//! interrupts between two partitions is completed by its repetition.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, ShareDigest};
use foldhash::HashMap;

use super::chunk::{Chunk, RowEdit};
use super::partition::Update;
use super::root::DeferredChange;
use super::row::{Entry, StoredRow};
use super::scan::PositionCursor;
use super::writer::Writer;
use crate::error::Result;
use crate::vault::Change;

/// The rows of a job get files of their own from this many chunks on, because the rows that they
/// replace are about to die.
const OWN_FILE_CHUNK_COUNT: usize = 4;

/// The decoded fields of a [`Change::Commit`]. All positions ascend.
struct Commit {
    job: JobId,
    generation: u64,
    positions: Vec<u64>,
    /// Sorted by position.
    missing: Vec<(u64, AuditorId)>,
    unverified: Vec<u64>,
    corroborated: Vec<u64>,
}

impl Writer {
    /// Adds the rows of settled batches, unless their positions have rows or were erased.
    pub(super) fn insert_rows(&mut self, rows: Vec<(StoredRow, ShareDigest)>) -> Result<()> {
        self.inserted_shares += rows.iter().map(|&(_, digest)| digest).sum();
        let digests = rows.iter().map(|(row, digest)| (row.position(), *digest));
        let digests: HashMap<_, _> =
            digests.filter(|&(position, _)| self.root.tally.counts_insertion(position)).collect();
        let mut rows = Vec::from_iter(rows.into_iter().map(|(row, _)| row));
        rows.sort_by_cached_key(StoredRow::position);
        rows.dedup_by_key(|row| row.position());
        let changes = &self.root.deferred_changes;
        rows.retain(|row| changes.get(&row.position()) != Some(&DeferredChange::Erase));
        for (index, mut rows) in self.split_by_partition(rows) {
            self.create_partition(index)?;
            self.update_partition(index, |update| {
                let positions: Vec<_> = rows.iter().map(StoredRow::position).collect();
                let mut existing = BTreeSet::new();
                edit_rows_at(update, &positions, is_current, |entry| {
                    existing.insert(entry.info.position);
                    RowEdit::Keep
                })?;
                rows.retain(|row| !existing.contains(&row.position()));
                update.added_shares +=
                    rows.iter().filter_map(|row| digests.get(&row.position()).copied()).sum();
                update.append_rows(&rows, None)
            })?;
        }
        Ok(())
    }

    /// Adds `rows`, which ascend by position, as the staged rows of `job`.
    pub(super) fn stage_rows(&mut self, job: JobId, rows: Vec<StoredRow>) -> Result<()> {
        let groups = self.split_by_partition(rows);
        if groups.is_empty() {
            return Ok(());
        }
        self.root
            .staged_partitions
            .entry(job)
            .or_default()
            .extend(groups.iter().map(|group| group.0));
        self.write_root()?;
        for (index, rows) in groups {
            self.create_partition(index)?;
            self.update_partition(index, |update| {
                if rows.len() >= OWN_FILE_CHUNK_COUNT * update.layout.chunk_rows.end {
                    update.writer.close_existing_files();
                }
                update.append_rows(&rows, Some(job))
            })?;
        }
        Ok(())
    }

    /// Applies `change` to the partitions, and to the root in memory. The rows at `open_positions`
    /// may still be inserted, and then receive the change.
    pub(super) fn apply_change(&mut self, change: &Change, open_positions: &[u64]) -> Result<()> {
        match change {
            Change::Commit { job, generation, positions, missing, unverified, corroborated } => {
                let missing = (missing.iter())
                    .flat_map(|(auditor, positions)| positions.iter().map(|at| (at, *auditor)));
                let mut commit = Commit {
                    job: *job,
                    generation: *generation,
                    positions: positions.iter().collect(),
                    missing: missing.collect(),
                    unverified: unverified.iter().collect(),
                    corroborated: corroborated.iter().collect(),
                };
                commit.missing.sort_unstable();
                self.defer_erasure(open_positions, create_cursor(&commit.positions))?;
                self.commit_job(&commit)?;
            }
            Change::Discard(job) => {
                for index in self.root.staged_partitions.get(job).cloned().unwrap_or_default() {
                    self.update_partition(index, |update| {
                        update.remove_chunks(|chunk| chunk.job == Some(*job));
                        Ok(())
                    })?;
                }
                self.root.staged_partitions.remove(job);
            }
            Change::DropFlows(position) => self.drop_flows(*position)?,
            Change::CheckHoldings(check) => self.check_holdings(check)?,
            Change::Erase(range) => {
                self.defer_erasure(open_positions, |at| range.contains(&at))?;
                self.erase_range(range)?;
            }
        }
        Ok(())
    }

    /// The deferral is durable before the erasure, so that no restart inserts and counts a row twice.
    fn defer_erasure(
        &mut self,
        open_positions: &[u64],
        mut is_erased: impl FnMut(u64) -> bool,
    ) -> Result<()> {
        let erased = open_positions.iter().filter(|&&position| is_erased(position));
        let (changes, erasure) = (&mut self.root.deferred_changes, DeferredChange::Erase);
        let new_count = erased.filter(|&&it| changes.insert(it, erasure) != Some(erasure)).count();
        if new_count > 0 { self.write_root() } else { Ok(()) }
    }

    fn commit_job(&mut self, commit: &Commit) -> Result<()> {
        let mut partitions = self.list_partitions(&commit.positions);
        partitions.extend(self.root.staged_partitions.get(&commit.job).into_iter().flatten());
        let owner = self.owner;
        for index in partitions {
            self.update_partition(index, |update| commit.apply(update, owner))?;
        }
        self.root.staged_partitions.remove(&commit.job);
        Ok(())
    }

    fn drop_flows(&mut self, end: u64) -> Result<()> {
        self.update_partitions(&(self.root.flow_start..end), |update| {
            update.edit_chunks(
                |chunk| chunk.flows.is_some() && chunk.positions.start < end,
                |chunk, files, writer| match chunk.positions.end <= end {
                    true => Ok(chunk.flows.take().is_some()),
                    false => chunk.edit_rows(files, writer, |at| at < end, |_| RowEdit::DropFlow),
                },
            )
        })?;
        self.root.flow_start = self.root.flow_start.max(end);
        Ok(())
    }

    fn erase_range(&mut self, range: &Range<u64>) -> Result<()> {
        self.update_partitions(range, |update| {
            update.remove_chunks(|chunk| {
                is_current(chunk)
                    && range.start <= chunk.positions.start
                    && chunk.positions.end <= range.end
            });
            update.edit_chunks(
                |chunk| is_current(chunk) && chunk.overlaps(range),
                |chunk, files, writer| {
                    chunk.edit_rows(files, writer, |at| range.contains(&at), |_| RowEdit::Erase)
                },
            )
        })
    }

    /// Groups ascending `rows`, and drops the flows that are no longer needed.
    fn split_by_partition(&self, mut rows: Vec<StoredRow>) -> Vec<(u64, Vec<StoredRow>)> {
        let dropped = rows.iter_mut().take_while(|row| row.position() < self.root.flow_start);
        dropped.for_each(StoredRow::drop_flow);
        let get_partition = |row: &StoredRow| self.layout.get_partition(row.position());
        let mut groups = Vec::new();
        while let Some(index) = rows.last().map(get_partition) {
            let group = match rows.partition_point(|row| get_partition(row) < index) {
                0 => std::mem::take(&mut rows),
                start => rows.split_off(start),
            };
            groups.push((index, group));
        }
        groups.reverse();
        groups
    }

    fn list_partitions(&self, positions: &[u64]) -> BTreeSet<u64> {
        let get_partition = |position: &u64| self.layout.get_partition(*position);
        let groups = positions.chunk_by(|left, right| get_partition(left) == get_partition(right));
        groups.map(|group| get_partition(&group[0])).collect()
    }
}

impl Commit {
    /// Erases the old generations and activates the new one in one manifest.
    fn apply(&self, update: &mut Update<'_>, owner: AuditorId) -> Result<()> {
        let mut up_to_date = BTreeSet::new();
        edit_rows_at(update, &self.positions, is_current, |entry| {
            if entry.info.generation >= self.generation {
                up_to_date.extend((!entry.is_superseded).then_some(entry.info.position));
                RowEdit::Keep
            } else if self.is_unverified(entry) {
                RowEdit::Replace(Entry { is_superseded: true, ..*entry }.into())
            } else {
                RowEdit::Erase
            }
        })?;
        let mut activated = ShareDigest::default();
        update.edit_chunks(
            |chunk| chunk.job == Some(self.job),
            |chunk, files, writer| {
                let mut is_committed =
                    create_cursor(select_range(&self.positions, &chunk.positions));
                chunk.job = None;
                let mut positions = Vec::new();
                chunk.edit_rows(
                    files,
                    writer,
                    |_| true,
                    |entry| {
                        let position = entry.info.position;
                        let edit = match is_committed(position) && !up_to_date.contains(&position) {
                            true => self.activate_row(entry, owner),
                            false => RowEdit::Erase,
                        };
                        positions.extend((!matches!(edit, RowEdit::Erase)).then_some(position));
                        edit
                    },
                )?;
                activated += ShareDigest::from_shares(positions, self.generation);
                Ok(true)
            },
        )?;
        update.added_shares += activated;
        Ok(())
    }

    fn activate_row(&self, entry: &Entry, owner: AuditorId) -> RowEdit {
        let mut info = entry.info;
        info.is_unverified |= self.is_unverified(entry);
        let is_corroborated = self.corroborated.binary_search(&info.position).is_ok();
        info.provenance = info.provenance.to_committed(is_corroborated);
        let start = self.missing.partition_point(|&(position, _)| position < info.position);
        for &(_, auditor) in self.missing[start..].iter().take_while(|at| at.0 == info.position) {
            if auditor == owner {
                return RowEdit::Erase;
            } else if let Some(seat) = info.committee.find_seat(auditor) {
                info.holders.remove(seat);
            }
        }
        if info == entry.info {
            RowEdit::Keep
        } else {
            RowEdit::Replace(Entry { info, ..*entry }.into())
        }
    }

    fn is_unverified(&self, entry: &Entry) -> bool {
        self.unverified.binary_search(&entry.info.position).is_ok()
    }
}

fn is_current(chunk: &Chunk) -> bool {
    chunk.job.is_none()
}

/// Applies `edit` to the live rows at `positions` in the chunks that `select` accepts.
fn edit_rows_at(
    update: &mut Update<'_>,
    positions: &[u64],
    select: fn(&Chunk) -> bool,
    mut edit: impl FnMut(&Entry) -> RowEdit,
) -> Result<()> {
    update.edit_chunks(
        |chunk| select(chunk) && !select_range(positions, &chunk.positions).is_empty(),
        |chunk, files, writer| {
            let is_listed = create_cursor(select_range(positions, &chunk.positions));
            chunk.edit_rows(files, writer, is_listed, &mut edit)
        },
    )
}

fn select_range<'a>(positions: &'a [u64], range: &Range<u64>) -> &'a [u64] {
    let [start, end] =
        [range.start, range.end].map(|bound| positions.partition_point(|&at| at < bound));
    &positions[start..end]
}

/// Returns a membership test of ascending `positions`, for queries that do not descend.
fn create_cursor(positions: &[u64]) -> impl FnMut(u64) -> bool {
    let mut cursor = PositionCursor(positions);
    move |position| cursor.contains(position)
}
