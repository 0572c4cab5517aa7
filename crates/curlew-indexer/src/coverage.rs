//! Which rows a gateway's index holds itself, and which only the ledger's segments have.

use std::io;

use curlew_messages::codec::Stored;
use curlew_messages::segment::{CertifiedSegment, Floor, SegmentHeader};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::index::{BatchRecord, CURSOR_KEY, Index, Row, Table};
use crate::{days, reaudits};

/// How segments treat a row of the index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowKind {
    /// No segment has it.
    Local,
    /// A gateway that starts from a segment copies it.
    State,
    /// It never changes, and such a gateway reads it on demand.
    Bulk,
}

impl RowKind {
    /// The tables that have [`Self::State`] rows.
    pub(crate) const STATE_TABLES: [Table; 5] =
        [Table::Progress, Table::Days, Table::Reaudits, Table::Losses, Table::Policies];

    pub(crate) fn from_key(table: Table, key: &[u8]) -> Self {
        match table {
            Table::Progress
                if [
                    CURSOR_KEY,
                    Coverage::KEY,
                    crate::backfill::RECORDING_PROGRESS_KEY,
                    crate::stored_votes::KEY,
                    crate::open_totals::KEY,
                    IMPORT_PROGRESS_KEY,
                    crate::skipped_log::KEY,
                    crate::skipped_log::GAP_KEY,
                    crate::skipped_log::WINDOW_KEY,
                    crate::stored_acceptances::KEY,
                    crate::unsettled_batches::KEY,
                ]
                .contains(&key) =>
            {
                Self::Local
            }
            Table::Batches | Table::Moves | Table::Sessions => Self::Bulk,
            Table::Days if days::is_checkpoint_key(key) => Self::Bulk,
            Table::Reaudits if key.first() != Some(&reaudits::STATUS_PREFIX) => Self::Bulk,
            Table::Payments
            | Table::Statements
            | Table::Groups
            | Table::MovedRanges
            | Table::WrittenOffRanges
            | Table::SkippedPayments
            | Table::Lookups
            | Table::VoidedPositions => Self::Local,
            _ => {
                assert!(Self::STATE_TABLES.contains(&table), "{table:?} has no kind of row");
                Self::State
            }
        }
    }
}

/// The segments that complete a gateway's index.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// The latest certified segment that the gateway knows.
    pub latest: Option<CertifiedSegment>,
    /// The segment that the gateway last started from. It may lack that history's bulk rows.
    pub imported: Option<SegmentHeader>,
    /// Whether an import has written rows that are ahead of the cursor. No block may be applied then.
    pub is_importing: bool,
}

impl Stored<'_> for Coverage {
    const FORMAT_VERSION: u8 = 2;
}

impl Coverage {
    /// The key in [`Table::Progress`].
    pub const KEY: &[u8] = b"coverage";

    /// Returns the latest floor that the gateway knows.
    pub fn get_floor(&self) -> Floor {
        self.latest.map(|segment| segment.floor).unwrap_or_default()
    }

    /// Returns the position from which the index has the batches of all members. Below it, the index
    /// is certain to have only the unsettled ones and those of its own member.
    pub fn get_first_position(&self) -> u64 {
        self.get_floor().position.max(self.imported.map_or(0, |header| header.next_position))
    }

    /// Whether the index of `member` needs the row of `table` with `value`, once it has this coverage.
    pub fn needs_row(&self, member: MemberId, table: u8, value: &[u8]) -> bool {
        let first_position = self.get_floor().position;
        table != Table::Batches as u8
            || first_position == 0
            || !BatchRecord::from_stored(value)
                .is_ok_and(|batch| batch.first_position < first_position && batch.member != member)
    }

    pub(crate) fn add_segment(self, segment: CertifiedSegment) -> Self {
        let newer = self.latest.filter(|latest| latest.header.index > segment.header.index);
        Self { latest: newer.or(Some(segment)), ..self }
    }

    pub(crate) fn to_row(self) -> Row {
        (Table::Progress, Self::KEY.to_vec(), self.to_stored())
    }
}

impl Index {
    /// Returns the segments that complete the index.
    pub fn get_coverage(&self) -> io::Result<Coverage> {
        Ok(self.get_row(Table::Progress, Coverage::KEY)?.unwrap_or_default())
    }
}

/// The key of an import's progress in [`Table::Progress`].
pub(crate) const IMPORT_PROGRESS_KEY: &[u8] = b"import";
