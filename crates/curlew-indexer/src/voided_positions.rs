//! A gateway's copy of every voided position, which outlives the batches of other members.
//!
//! An advice from the void window does not show whether its payment became final, and a request for its batch
//! would name its receiver. So the copy is made whether or not an advice arrives.

use std::io;
use std::ops::Range;

use curlew_messages::codec::Stored;
use curlew_rules::Finality;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// The key of [`CopiedRange`] in [`Table::VoidedPositions`]. It precedes every position.
const RANGE_KEY: &[u8] = b"";
/// The most positions that one step copies.
const STEP_LENGTH: u64 = 1 << 15;

/// The positions of which the copy has every void.
#[derive(Serialize, Deserialize)]
struct CopiedRange(Range<u64>);

impl Stored<'_> for CopiedRange {
    const FORMAT_VERSION: u8 = 1;
}

/// The voids that one step has found. Its key is the last of them, big-endian.
#[derive(Serialize, Deserialize)]
struct VoidedRow {
    first_position: u64,
    /// From `first_position`, ascending.
    offsets: Vec<u16>,
}

impl Stored<'_> for VoidedRow {
    const FORMAT_VERSION: u8 = 1;
}

impl VoidedRow {
    fn build_row(positions: &[u64]) -> Option<Row> {
        let (&first_position, last_position) = positions.first().zip(positions.last())?;
        let get_offset = |it| u16::try_from(it - first_position).expect("it is below STEP_LENGTH");
        let row = Self { first_position, offsets: positions.iter().map(get_offset).collect() };
        Some((Table::VoidedPositions, last_position.to_be_bytes().into(), row.to_stored()))
    }

    fn contains_position(&self, position: u64) -> bool {
        let offset = position.checked_sub(self.first_position).and_then(|it| it.try_into().ok());
        offset.is_some_and(|it| self.offsets.binary_search(&it).is_ok())
    }
}

impl Index {
    /// Returns the finality of the payment at `position`, which has a verdict, or `None` if the index lacks it
    /// so far. No payment below `first_voidable_position` was ever voidable. It reads no segment.
    pub fn get_finality(
        &self,
        position: u64,
        first_voidable_position: u64,
    ) -> io::Result<Option<Finality>> {
        if position < first_voidable_position {
            return Ok(Some(Finality::Final));
        }
        let finality =
            self.get_batch(position)?.and_then(|it| it.get_state(position).get_finality());
        // An import can have skipped the end of the window.
        if finality.is_some_and(|it| it != Finality::Voidable)
            || position >= self.get_coverage()?.get_first_position()
        {
            return Ok(finality);
        }
        if !self.get_copied_range()?.contains(&position) {
            return Ok(None);
        }
        let row =
            self.scan_rows::<VoidedRow>(Table::VoidedPositions, &position.to_be_bytes()).next();
        let is_voided = row.transpose()?.is_some_and(|row| row.contains_position(position));
        Ok(Some(if is_voided { Finality::Voided } else { Finality::Final }))
    }

    /// Extends the copy by one step, and returns whether it has grown. `history` is this index with its segments.
    ///
    /// It first follows the latest segment, which needs no download as long as it stays ahead of the floor. It
    /// then goes back to `first_voidable_position`.
    pub fn copy_voided_positions(
        &self,
        history: &Index,
        first_voidable_position: u64,
    ) -> io::Result<bool> {
        let Range { mut start, mut end } = self.get_copied_range()?;
        let limit = self.get_coverage()?.latest.map_or(0, |it| it.header.next_position);
        let (later_end, mut voided) = list_voided(history, end..limit.min(end + STEP_LENGTH))?;
        if later_end > end {
            end = later_end;
        } else {
            let earlier_start =
                start.saturating_sub(STEP_LENGTH).max(first_voidable_position).max(1);
            let earlier_end;
            (earlier_end, voided) = list_voided(history, earlier_start..start)?;
            if earlier_start >= start || earlier_end < start {
                return Ok(false);
            }
            start = earlier_start;
        }
        let range_row =
            (Table::VoidedPositions, RANGE_KEY.into(), CopiedRange(start..end).to_stored());
        self.write(VoidedRow::build_row(&voided).into_iter().chain([range_row]).collect())
            .map(|()| true)
    }

    /// A new copy starts at the floor, below which every batch is settled.
    fn get_copied_range(&self) -> io::Result<Range<u64>> {
        if let Some(CopiedRange(range)) = self.get_row(Table::VoidedPositions, RANGE_KEY)? {
            return Ok(range);
        }
        let position = self.get_coverage()?.get_floor().position.max(1);
        Ok(position..position)
    }
}

/// Returns the end of the settled prefix of `positions`, and the voided positions in that prefix.
fn list_voided(history: &Index, positions: Range<u64>) -> io::Result<(u64, Vec<u64>)> {
    let (mut end, mut voided) = (positions.start, Vec::new());
    // The first read of a scan can download a blob.
    let mut batches =
        (!positions.is_empty()).then(|| history.scan_batches(end)).into_iter().flatten();
    while end < positions.end
        && let Some(batch) = batches.next().transpose()?
        && batch.positions().contains(&end)
        && batch.is_settled()
    {
        let indices = batch.exclusions.voids.list_voided(&batch.verdicts);
        let candidates = indices.iter().map(|index| batch.first_position + index as u64);
        voided.extend(candidates.filter(|it| positions.contains(it)));
        end = batch.positions().end.min(positions.end);
    }
    Ok((end, voided))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use curlew_crypto::Digest;
    use curlew_messages::IndexSet;
    use curlew_messages::segment::{
        BatchResult, BlobId, CertifiedSegment, Floor, OrderingBlock, SegmentHeader, SettledBatch,
    };
    use curlew_rules::MemberId;

    use super::*;
    use crate::Coverage;
    use crate::index::BatchRecord;
    use crate::memory_store::MemoryStore;

    const DIGEST: Digest = Digest([0; 32]);
    /// No step ends at the end of a batch.
    const BATCH_SIZE: u16 = 500;

    /// Every batch has its first and its last payment voided.
    fn create_batch(first_position: u64) -> BatchRecord {
        let block = OrderingBlock {
            time: None,
            height: 1,
            policy_version: 1,
            roster_version: 0,
            suspended: Vec::new(),
            beacon: DIGEST,
        };
        let (size, result) = (BATCH_SIZE, BatchResult::create_passed(BATCH_SIZE));
        let settled =
            SettledBatch { first_position, size, member: MemberId(0), block, lane: 0, result };
        let mut batch = BatchRecord::from(settled);
        batch.exclusions.voids.voided = IndexSet::from_iter([0, usize::from(BATCH_SIZE) - 1]);
        batch
    }

    fn set_floor(index: &Index, position: u64, next_position: u64) {
        let floor = Floor { height: 1, position };
        let header = SegmentHeader {
            index: 0,
            previous: None,
            last_height: 1,
            next_position,
            max_floor: floor,
            content_digest: DIGEST,
            tree_root: BlobId { segment: 0, index: 0, digest: DIGEST },
            accumulator_root: DIGEST,
        };
        let latest = Some(CertifiedSegment { header, floor });
        index.write(vec![Coverage { latest, ..Coverage::default() }.to_row()]).unwrap();
    }

    #[test]
    fn copy_has_every_void_of_the_settled_batches_and_denies_none_that_it_lacks() {
        let [index, history] = [(); 2].map(|()| Index::new(Arc::<MemoryStore>::default()));
        let mut batches = Vec::from_iter((1..150_000).step_by(BATCH_SIZE.into()).map(create_batch));
        batches[280].exclusions.voids.terms.voidable = true;
        history.write(batches.iter().map(BatchRecord::to_row).collect()).unwrap();
        set_floor(&index, 70_001, 150_001);
        assert_eq!(index.get_finality(2000, 1001).unwrap(), None);
        while index.copy_voided_positions(&history, 1001).unwrap() {}
        set_floor(&index, 150_001, 150_001);
        for position in 1..150_001 {
            let expected = match position {
                ..1001 => Some(Finality::Final),
                140_001.. => None,
                _ if position % u64::from(BATCH_SIZE) <= 1 => Some(Finality::Voided),
                _ => Some(Finality::Final),
            };
            assert_eq!(
                index.get_finality(position, 1001).unwrap(),
                expected,
                "position {position}"
            );
        }
    }
}
