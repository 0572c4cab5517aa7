//! Blocking reads of the tree.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::segment::{SegmentHeader, SettledBatch};
use curlew_messages::segment_requests::MAX_BLOB_COUNT;

use crate::value::{create_data_error, parse_value};
use crate::{BatchChunk, BlobSource, Commitments, Key, TreeCursor};

/// All history up to the last block of one segment.
#[derive(Clone)]
pub struct History {
    /// That segment, which the caller trusts.
    pub header: SegmentHeader,
    /// Supplies its blobs and those of the earlier segments.
    pub source: Arc<dyn BlobSource>,
}

impl History {
    /// Returns the encoded keys and the values in `range`. It ends after an error.
    pub fn scan_range(
        &self,
        range: Range<Vec<u8>>,
    ) -> impl Iterator<Item = io::Result<(Vec<u8>, Bytes)>> + use<> {
        drive_cursor(TreeCursor::new(self.header.tree_root, range), self.source.clone())
    }

    /// Returns the decoded values from `key` to the last key of its variant.
    pub fn scan_values<T: for<'a> Stored<'a>>(
        &self,
        key: Key<'_>,
    ) -> impl Iterator<Item = io::Result<T>> + use<T> {
        self.scan_range(key.to_open_range()).map(|entry| parse_value(&entry?.1))
    }

    /// Returns the value of `key`.
    pub fn get_bytes(&self, key: Key<'_>) -> io::Result<Option<Bytes>> {
        self.scan_range(key.to_exact_range()).next().map(|entry| Ok(entry?.1)).transpose()
    }

    /// Returns the decoded value of `key`.
    pub fn get_value<T: for<'a> Stored<'a>>(&self, key: Key<'_>) -> io::Result<Option<T>> {
        self.get_bytes(key)?.map(|value| parse_value(&value)).transpose()
    }

    /// Like [`Self::get_value`], for a `key` that must have a value.
    pub fn require_value<T: for<'a> Stored<'a>>(&self, key: Key<'_>) -> io::Result<T> {
        self.get_value(key)?.ok_or_else(|| create_data_error(format!("no segment has {key:?}")))
    }

    /// Returns the chunk with the batch of `position`, if that batch is settled.
    pub fn find_chunk(&self, position: u64) -> io::Result<Option<BatchChunk>> {
        let chunk = self.scan_values::<BatchChunk>(Key::Batches(position)).next().transpose()?;
        Ok(chunk.filter(|chunk| chunk.positions().contains(&position)))
    }

    /// Returns the batches and the commitments of the chunk of `position`, if its batch is settled.
    pub fn read_commitments(
        &self,
        position: u64,
    ) -> io::Result<Option<(Vec<SettledBatch>, Commitments)>> {
        let Some(chunk) = self.find_chunk(position)? else { return Ok(None) };
        let commitments = self.require_value(Key::Commitments(chunk.positions().end - 1))?;
        Ok(Some((chunk.into_batches().collect(), commitments)))
    }
}

/// Reads ahead by as many blobs as it has returned values, so a lookup fetches no surplus and a long
/// scan needs few round trips.
pub(crate) fn drive_cursor(
    cursor: TreeCursor,
    source: Arc<dyn BlobSource>,
) -> impl Iterator<Item = io::Result<(Vec<u8>, Bytes)>> {
    let (mut state, mut value_count) = (Some(cursor), 0);
    std::iter::from_fn(move || {
        loop {
            let cursor = state.as_mut().filter(|cursor| !cursor.is_finished())?;
            if let Some(entry) = cursor.poll_value() {
                value_count += 1;
                return Some(Ok(entry));
            }
            let ids = cursor.list_missing_blobs(MAX_BLOB_COUNT.min(value_count).max(1));
            if let Err(error) = source.read_blobs(&ids).and_then(|it| cursor.add_blobs(it)) {
                state = None;
                return Some(Err(error));
            }
        }
    })
}
