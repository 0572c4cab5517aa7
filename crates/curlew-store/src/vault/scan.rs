//! Reads a partition without the vault's lock.

use std::ops::Range;

use super::blob::BlobReader;
use super::chunk::{Chunk, ChunkReader};
use crate::error::{ReadError, Result};
use crate::vault::{Columns, Row, RowInfo};

/// A partition at one moment.
pub(super) struct Snapshot {
    /// By first position.
    pub(super) chunks: Vec<Chunk>,
    pub(super) files: BlobReader,
    /// Whether a copy of the manifest is invalid, or the root names another version. If both copies
    /// are invalid, there are no chunks.
    pub(super) needs_update: bool,
}

/// Ascending positions, of which those below the last query are dropped.
pub(super) struct PositionCursor<'a>(pub(super) &'a [u64]);

impl PositionCursor<'_> {
    /// `position` is not below the previous call's.
    #[inline]
    pub(super) fn contains(&mut self, position: u64) -> bool {
        while let [first, rest @ ..] = self.0
            && *first < position
        {
            self.0 = rest;
        }
        self.0.first() == Some(&position)
    }
}

/// The arguments of a scan.
pub(super) struct Query<'a> {
    pub(super) range: Range<u64>,
    /// If present, the only positions that are offered to `select`.
    pub(super) positions: Option<PositionCursor<'a>>,
    pub(super) columns: Columns,
    pub(super) select: &'a mut dyn FnMut(&RowInfo) -> bool,
    pub(super) visit: &'a mut dyn FnMut(Row),
}

impl Query<'_> {
    /// Handles the rows of `reader` up to position `last`, and returns whether more remain.
    fn read_rows(&mut self, reader: &mut ChunkReader<'_>, last: u64) -> Result<bool, ReadError> {
        loop {
            let position = reader.position();
            if position >= self.range.end {
                return Ok(false);
            } else if position > last {
                return Ok(true);
            } else if position >= self.range.start
                && self.positions.as_mut().is_none_or(|positions| positions.contains(position))
                && let entry = reader.decode_entry()
                && !entry.is_superseded
                && (self.select)(&entry.info)
            {
                (self.visit)(reader.read_row(self.columns)?);
            }
            if !reader.advance()? {
                return Ok(false);
            }
        }
    }
}

impl Snapshot {
    /// Merges the current chunks by position, and returns the positions of the corrupt ones. A chunk
    /// is open only while the merge is within its range.
    pub(super) fn scan(&self, query: &mut Query<'_>) -> Result<Vec<Range<u64>>> {
        let range = query.range.clone();
        let chunks =
            self.chunks.iter().filter(|chunk| chunk.job.is_none() && chunk.overlaps(&range));
        let mut unopened = chunks.peekable();
        // By descending position of the next row.
        let mut readers: Vec<(u64, &Chunk, Box<ChunkReader<'_>>)> = Vec::new();
        let mut corrupt_positions = Vec::new();
        loop {
            let get_next_position =
                |readers: &[(u64, _, _)]| readers.last().map_or(u64::MAX, |at| at.0);
            let next_position = get_next_position(&readers);
            let (chunk, result) = match unopened
                .next_if(|chunk| chunk.positions.start < next_position)
            {
                Some(chunk) => {
                    let reader = ChunkReader::open(chunk, &self.files).map(Box::new);
                    (chunk, reader.and_then(|mut reader| Ok((reader.advance()?, reader))))
                }
                None => {
                    let Some((_, chunk, mut reader)) = readers.pop() else { break };
                    let next_start =
                        unopened.peek().map_or(u64::MAX, |chunk| chunk.positions.start);
                    let last = next_start.min(get_next_position(&readers));
                    (chunk, query.read_rows(&mut reader, last).map(|has_rows| (has_rows, reader)))
                }
            };
            match result {
                Ok((true, reader)) => {
                    let position = reader.position();
                    let index = readers.partition_point(|other| other.0 > position);
                    readers.insert(index, (position, chunk, reader));
                }
                Ok((false, _)) => {}
                Err(error) => {
                    error.ignore_corruption()?;
                    corrupt_positions.push(chunk.positions.clone());
                }
            }
        }
        Ok(corrupt_positions)
    }

    /// Authenticates every blob, and returns the positions of the corrupt chunks. `handle_read`
    /// receives the length of each blob.
    pub(super) fn verify(&self, handle_read: &mut dyn FnMut(u64)) -> Result<Vec<Range<u64>>> {
        let mut corrupt_positions = Vec::new();
        for chunk in &self.chunks {
            if let Err(error) = chunk.verify(&self.files, handle_read) {
                error.ignore_corruption()?;
                corrupt_positions.push(chunk.positions.clone());
            }
        }
        Ok(corrupt_positions)
    }
}
