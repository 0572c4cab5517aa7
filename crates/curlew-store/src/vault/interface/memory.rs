//! A vault in memory: the simulator's disk, and the model that the disk vault is tested against.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, ShareDigest};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{Change, Columns, Row, RowInfo, ShareTally, Vault, read_settled_rows};
use crate::vault::root::cover_corrupt_positions;

#[derive(Clone, Default)]
struct State {
    current: BTreeMap<u64, Row>,
    superseded: Vec<Row>,
    staged: BTreeMap<JobId, BTreeMap<u64, Row>>,
    /// The positions that [`Vault::insert_batch`] has been given.
    inserted_positions: BTreeSet<u64>,
    /// The counted shares that this process has given it.
    inserted_shares: ShareDigest,
    tally: ShareTally,
    corrupt_positions: RangeSet<u64>,
    stage_count: u64,
    flow_start: u64,
    height: u64,
}

/// The rows of one auditor.
pub struct MemoryVault {
    owner: AuditorId,
    state: Mutex<State>,
}

/// The copy is the vault as a new process opens it.
impl Clone for MemoryVault {
    fn clone(&self) -> Self {
        let state = State { inserted_shares: ShareDigest::default(), ..self.state.lock().clone() };
        Self { owner: self.owner, state: Mutex::new(state) }
    }
}

impl MemoryVault {
    /// Creates the empty vault of `owner`.
    pub fn new(owner: AuditorId) -> Self {
        Self { owner, state: Mutex::default() }
    }

    /// Adds `row`, unless its position has one of the same or a later generation.
    pub fn insert_row(&self, row: Row) {
        self.state.lock().insert_row(row);
    }

    /// Passes the current row at `position`, if there is one, to `edit`.
    pub fn edit_row(&self, position: u64, edit: impl FnOnce(&mut Row)) {
        self.state.lock().current.get_mut(&position).map(edit);
    }

    /// Returns the number of calls of [`Vault::stage`].
    pub fn get_stage_count(&self) -> u64 {
        self.state.lock().stage_count
    }

    /// Like [`DiskVault::get_corrupt_positions`](crate::DiskVault::get_corrupt_positions).
    pub fn get_corrupt_positions(&self) -> Option<Range<u64>> {
        cover_corrupt_positions(&self.state.lock().corrupt_positions)
    }

    /// Like [`DiskVault::clear_corruption`](crate::DiskVault::clear_corruption).
    pub fn clear_corruption(&self, positions: Range<u64>) {
        if !positions.is_empty() {
            self.state.lock().corrupt_positions.remove(positions);
        }
    }

    #[cfg(test)]
    pub(crate) fn get_share_digest(&self) -> ShareDigest {
        self.state.lock().tally.shares
    }

    /// Returns everything that is stored: current, superseded and staged rows.
    pub fn list_all_rows(&self) -> Vec<Row> {
        let State { current, superseded, staged, .. } = &*self.state.lock();
        let staged = staged.values().flat_map(BTreeMap::values);
        current.values().chain(superseded).chain(staged).cloned().collect()
    }
}

fn drop_flow(row: &mut Row, flow_start: u64) {
    if row.info.position < flow_start {
        row.flow = Vec::new();
    }
}

impl State {
    /// Returns whether `row` is new.
    fn insert_row(&mut self, mut row: Row) -> bool {
        let RowInfo { position, generation, .. } = row.info;
        let is_new = self.current.get(&position).is_none_or(|it| it.info.generation < generation);
        if is_new {
            drop_flow(&mut row, self.flow_start);
            self.current.insert(position, row);
        }
        is_new
    }

    fn apply_change(&mut self, owner: AuditorId, change: &Change) {
        match change {
            Change::Commit { job, generation, positions, missing, unverified, corroborated } => {
                let is_old = |row: &Row| row.info.generation < *generation;
                let verified = Vec::from_iter(positions.subtract(unverified).iter());
                self.superseded.retain(|row| {
                    !is_old(row) || verified.binary_search(&row.info.position).is_err()
                });
                for position in unverified.iter() {
                    self.superseded
                        .extend(self.current.get(&position).filter(|row| is_old(row)).cloned());
                }
                let mut staged = self.staged.remove(job).unwrap_or_default();
                for (auditor, position) in missing
                    .iter()
                    .flat_map(|(auditor, at)| at.iter().map(|position| (*auditor, position)))
                {
                    if auditor == owner {
                        staged.remove(&position);
                    } else if let Some(Row { info, .. }) = staged.get_mut(&position)
                        && let Some(seat) = info.committee.find_seat(auditor)
                    {
                        info.holders.remove(seat);
                    }
                }
                for position in unverified.iter() {
                    staged.entry(position).and_modify(|row| row.info.is_unverified = true);
                }
                let mut is_corroborated = corroborated.to_cursor();
                for Row { info, .. } in staged.values_mut() {
                    info.provenance = info.provenance.to_committed(is_corroborated(info.position));
                }
                for position in positions.iter() {
                    if self.current.get(&position).is_some_and(is_old) {
                        self.current.remove(&position);
                    }
                    if staged.remove(&position).is_some_and(|row| self.insert_row(row)) {
                        self.tally.shares += ShareDigest::from_share(position, *generation);
                    }
                }
            }
            Change::CheckHoldings(check) => {
                let missing = self.tally.compare_holdings(check, self.inserted_shares);
                self.corrupt_positions.extend(missing);
            }
            Change::Discard(job) => drop(self.staged.remove(job)),
            Change::DropFlows(position) => {
                self.flow_start = self.flow_start.max(*position);
                let rows = self.current.values_mut().chain(&mut self.superseded);
                rows.for_each(|row| drop_flow(row, self.flow_start));
            }
            Change::Erase(range) => {
                self.current.retain(|position, _| !range.contains(position));
                self.superseded.retain(|row| !range.contains(&row.info.position));
            }
        }
    }
}

impl Vault for MemoryVault {
    fn insert_batch(&self, batch: u64, record: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        let settled = read_settled_rows(batch, record)?;
        for (info, share) in &settled.rows {
            let digest = settled.compute_digest(self.owner, info);
            if state.inserted_positions.insert(info.position)
                && state.insert_row(Row::expand(*info, share))
                && state.tally.counts_insertion(info.position)
            {
                state.tally.shares += digest;
            }
            state.inserted_shares += digest;
        }
        Ok(())
    }

    fn scan(
        &self,
        range: Range<u64>,
        columns: Columns,
        select: &mut dyn FnMut(&RowInfo) -> bool,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()> {
        let state = self.state.lock();
        for Row { info, record, flow } in state.current.range(range).map(|(_, row)| row) {
            if select(info) {
                let copy_unless = |skipped, vector: &Vec<_>| match columns == skipped {
                    true => Vec::new(),
                    false => vector.clone(),
                };
                let record = copy_unless(Columns::Flow, record);
                visit(Row { info: *info, record, flow: copy_unless(Columns::Record, flow) });
            }
        }
        Ok(())
    }

    fn stage(&self, job: JobId, rows: Vec<Row>) -> io::Result<()> {
        let rows = rows.into_iter().map(|row| (row.info.position, row)).collect();
        let mut state = self.state.lock();
        state.staged.insert(job, rows);
        state.stage_count += 1;
        Ok(())
    }

    fn apply(&self, height: u64, changes: &[Change]) -> io::Result<()> {
        let mut state = self.state.lock();
        if height > state.height {
            state.tally.record_commits(changes);
        }
        changes.iter().for_each(|change| state.apply_change(self.owner, change));
        state.height = state.height.max(height);
        Ok(())
    }

    fn get_height(&self) -> u64 {
        self.state.lock().height
    }
}
