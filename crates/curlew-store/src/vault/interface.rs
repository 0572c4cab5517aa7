//! The interface to an auditor's long-term storage, which holds one row for each of its shares.

mod memory;
mod row;
mod tally;

use std::io;
use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, PositionSet};

pub use self::memory::MemoryVault;
pub use self::row::{
    MAX_RECORD_WORD_COUNT, Provenance, Row, RowInfo, SettledRows, read_settled_rows,
};
pub use self::tally::HoldingsCheck;
pub(super) use self::tally::ShareTally;

/// A durable change. Applying a change of rows again, even after later ones, has no further effect.
#[derive(Clone, Debug)]
pub enum Change {
    /// Makes `generation` the current one of the `positions`. It erases their rows of lower
    /// generations, activates the rows that `job` staged for them, and erases its other staged rows.
    Commit {
        /// The job.
        job: JobId,
        /// The generation of the job's staged rows.
        generation: u64,
        /// The positions that the ledger committed.
        positions: PositionSet,
        /// The new holders that did not store their rows. They are removed from the `holders` of
        /// the activated rows, and an auditor that is listed here erases its own staged row.
        missing: Vec<(AuditorId, PositionSet)>,
        /// Positions whose activated rows get `is_unverified`. Their previous rows are not erased
        /// but *superseded*: scans skip them, and the next commit without that mark erases them.
        unverified: PositionSet,
        /// Positions whose activated rows get [`Provenance::Reshared`], if they were staged as
        /// [`Provenance::Uncorroborated`].
        corroborated: PositionSet,
    },
    /// Erases the rows that the job staged, if it did not commit.
    Discard(JobId),
    /// Erases the flows of all rows below this position, those stored or activated later included.
    /// The position is below `TOTALS_START`, so totals are not affected.
    DropFlows(u64),
    /// Erases every row in the range.
    Erase(Range<u64>),
    /// Records as corrupt the shares that the ledger attributes to the owner, and that the store lacks.
    CheckHoldings(HoldingsCheck),
}

/// Which words a scan reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Columns {
    /// [`Row::flow`] is left empty.
    Record,
    /// [`Row::record`] is left empty.
    Flow,
    /// Both.
    All,
}

/// Returns the least range that contains `positions`, which ascend.
pub fn get_covering_range(positions: &[u64]) -> Range<u64> {
    positions.first().zip(positions.last()).map_or(0..0, |(&first, last)| first..last + 1)
}

/// The storage of one auditor. One thread inserts while another scans, stages and applies.
pub trait Vault: Send + Sync {
    /// Adds the rows of a settled batch from its archive record; see [`read_settled_rows`]. Later
    /// scans see them. A row is ignored if its position already has one. A restart inserts the
    /// batches of the intake log again, which revives no erased row and undoes no [`Change`].
    fn insert_batch(&self, batch: u64, record: &[u8]) -> io::Result<()>;

    /// Calls `visit` on each current row in `range` that `select` accepts, by ascending position.
    /// A corrupt row is skipped.
    fn scan(
        &self,
        range: Range<u64>,
        columns: Columns,
        select: &mut dyn FnMut(&RowInfo) -> bool,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()>;

    /// Calls `visit` on the current rows at `positions`, which ascend, like [`Self::scan`].
    fn read_rows(
        &self,
        positions: &[u64],
        columns: Columns,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()> {
        let mut select = |info: &RowInfo| positions.binary_search(&info.position).is_ok();
        self.scan(get_covering_range(positions), columns, &mut select, visit)
    }

    /// Durably stores the new rows of `job`, which are of one generation and ascend by position.
    /// Scans skip them until a [`Change::Commit`]. A job stages at most once.
    fn stage(&self, job: JobId, rows: Vec<Row>) -> io::Result<()>;

    /// Durably applies `changes` in order, and then raises the height to `height`.
    fn apply(&self, height: u64, changes: &[Change]) -> io::Result<()>;

    /// The greatest height that was passed to [`Self::apply`], or 0 for a new vault.
    fn get_height(&self) -> u64;

    /// Returns the height from which all changes must be applied again, because a file is an old copy.
    /// The caller does so before its next [`Change::CheckHoldings`].
    fn take_replay_height(&self) -> Option<u64> {
        None
    }
}
