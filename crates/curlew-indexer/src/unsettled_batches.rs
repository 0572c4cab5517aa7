//! The row that lets a starting gateway load the batches without all verdicts, and scan no other.

use std::io;

use curlew_messages::codec::Stored;
use serde::{Deserialize, Serialize};

use crate::index::{BatchRecord, Index, Row, Table};

/// The key of [`UnsettledBatches`] in [`Table::Progress`].
pub(crate) const KEY: &[u8] = b"unsettled-batches";

/// It stays true while the index advances, so a missing or an outdated row only lengthens the scan.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnsettledBatches {
    /// They include the first position of each batch below `end_position` that lacks a verdict.
    first_positions: Vec<u64>,
    end_position: u64,
}

impl Stored<'_> for UnsettledBatches {
    const FORMAT_VERSION: u8 = 1;
}

impl UnsettledBatches {
    pub(crate) fn new<'a>(
        batches: impl IntoIterator<Item = &'a BatchRecord>,
        end_position: u64,
    ) -> Self {
        let first_positions = batches.into_iter().map(|batch| batch.first_position).collect();
        Self { first_positions, end_position }
    }

    pub(crate) fn to_row(&self) -> Row {
        (Table::Progress, KEY.to_vec(), self.to_stored())
    }

    /// Returns the batches of `index` that are open or lack a verdict.
    pub(crate) fn read_records(index: &Index) -> io::Result<Vec<BatchRecord>> {
        let row: Self = index.get_row(Table::Progress, KEY)?.unwrap_or_default();
        // Every batch below a segment's highest possible floor is settled.
        let start = index.get_coverage()?.latest.map_or(0, |it| it.header.max_floor.position);
        let end = index.get_cursor()?.next_position;
        let listed = row.first_positions.into_iter().filter(|&position| position >= start);
        let listed = listed.filter_map(|position| index.get_batch(position).transpose());
        let later = (index.scan_batches(row.end_position.max(start)))
            .take_while(|it| !it.as_ref().is_ok_and(|batch| batch.first_position >= end));
        listed
            .chain(later)
            .filter(|it| !it.as_ref().is_ok_and(BatchRecord::has_all_verdicts))
            .collect()
    }
}
