//! The file of one segment.
//!
//! | bytes | content |
//! | --- | --- |
//! | 16 | [`PREFIX`] |
//! | 4 for each part, and 4 more | the offsets of the parts and of the checksum |
//! | part 0 | the header |
//! | part 1 | the holders' signatures, compressed; they can differ between ledger nodes |
//! | further parts | the blobs, compressed |
//! | 32 | the digest of all that precedes it |

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use curlew_crypto::{Digest, Hasher};
use curlew_messages::codec;
use curlew_messages::segment::{BlobId, SegmentHeader};
use curlew_segments::{
    BlobSource, MAX_BLOB_BYTES, create_data_error, decompress_blob, hash_blob, verify_blob,
};
use parking_lot::Mutex;

/// The largest file.
pub const MAX_FILE_BYTES: usize = 256 << 20;
/// The digit is the format version.
const PREFIX: &[u8; 16] = b"curlew-segment-1";
const OFFSET_BYTES: usize = size_of::<u32>();
const FIRST_BLOB_PART: usize = 2;

/// A ledger node's segment files by the index of the segment, or the files of its subject index.
pub trait SegmentFiles: Send + Sync {
    /// Returns the indices of the files, in any order.
    fn list_files(&self) -> io::Result<Vec<u64>>;

    /// Returns up to `max_length` bytes from `offset` on. An absent file has no bytes.
    fn read_range(&self, index: u64, offset: usize, max_length: usize) -> io::Result<Bytes>;

    /// Creates or replaces a file, atomically and durably.
    fn write_file(&self, index: u64, content: Bytes) -> io::Result<()>;

    /// Removes a file, unless it is absent.
    fn remove_file(&self, index: u64) -> io::Result<()>;
}

/// Segment files in memory.
#[derive(Default)]
pub struct MemoryFiles(pub Mutex<BTreeMap<u64, Bytes>>);

impl SegmentFiles for MemoryFiles {
    fn list_files(&self) -> io::Result<Vec<u64>> {
        Ok(self.0.lock().keys().copied().collect())
    }

    fn read_range(&self, index: u64, offset: usize, max_length: usize) -> io::Result<Bytes> {
        let content = self.0.lock().get(&index).cloned().unwrap_or_default();
        let tail = content.slice(offset.min(content.len())..);
        Ok(tail.slice(..max_length.min(tail.len())))
    }

    fn write_file(&self, index: u64, content: Bytes) -> io::Result<()> {
        self.0.lock().insert(index, content);
        Ok(())
    }

    fn remove_file(&self, index: u64) -> io::Result<()> {
        self.0.lock().remove(&index);
        Ok(())
    }
}

/// Returns the unverified, compressed blob `id`, or no bytes if the file lacks it.
pub(crate) fn read_blob(files: &dyn SegmentFiles, id: &BlobId) -> io::Result<Bytes> {
    let offset = PREFIX.len() + OFFSET_BYTES * (FIRST_BLOB_PART + id.index as usize);
    match decode_offsets(&files.read_range(id.segment, offset, 2 * OFFSET_BYTES)?)[..] {
        [start, end] if (start..=start + MAX_BLOB_BYTES).contains(&end) => {
            files.read_range(id.segment, start, end - start)
        }
        _ => Ok(Bytes::new()),
    }
}

fn decode_offsets(bytes: &[u8]) -> Vec<usize> {
    bytes.as_chunks().0.iter().map(|&offset| u32::from_le_bytes(offset) as usize).collect()
}

/// Returns [`SegmentHeader::content_digest`].
pub(crate) fn hash_content(blob_digests: impl IntoIterator<Item = Digest>) -> Digest {
    blob_digests.into_iter().fold(Hasher::new("segment/content"), Hasher::chain).finish()
}

fn compute_checksum(bytes: &[u8]) -> Digest {
    Digest::compute("segment/file", bytes)
}

/// The parts of one file.
#[derive(Clone)]
pub(crate) struct SegmentFile {
    pub(crate) header: SegmentHeader,
    pub(crate) votes: Bytes,
    pub(crate) blobs: Vec<Bytes>,
}

impl SegmentFile {
    pub(crate) fn encode(&self) -> io::Result<Bytes> {
        let header = Bytes::from(codec::encode(&self.header));
        let parts = Vec::from_iter([&header, &self.votes].into_iter().chain(&self.blobs));
        let mut offset = PREFIX.len() + OFFSET_BYTES * (parts.len() + 1);
        let length = offset + parts.iter().map(|it| it.len()).sum::<usize>() + size_of::<Digest>();
        if length > MAX_FILE_BYTES {
            return Err(create_data_error(format!(
                "the segment has {length} bytes, expected at most {MAX_FILE_BYTES}"
            )));
        }
        let mut bytes = Vec::with_capacity(length);
        bytes.extend(PREFIX);
        for part_length in parts.iter().map(|part| part.len()).chain([0]) {
            bytes.extend((offset as u32).to_le_bytes());
            offset += part_length;
        }
        parts.into_iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend(compute_checksum(&bytes).0);
        Ok(bytes.into())
    }

    /// Returns `None` if `bytes` are malformed or fail their checksum.
    pub(crate) fn decode(bytes: &Bytes) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let table =
            content.strip_prefix(PREFIX).filter(|_| compute_checksum(content).0 == *checksum)?;
        let table_end = u32::from_le_bytes(*table.first_chunk()?) as usize;
        let offsets = decode_offsets(content.get(PREFIX.len()..table_end)?);
        // No part is empty, which bounds the number of parts by the length of the file.
        let mut parts = offsets.windows(2).map(|bounds| {
            let part = content.get(bounds[0]..bounds[1]).filter(|part| part.len() > OFFSET_BYTES);
            part.map(|part| bytes.slice_ref(part))
        });
        let header = codec::decode(&parts.next()??).ok()?;
        Some(Self { header, votes: parts.next()??, blobs: parts.collect::<Option<_>>()? })
    }

    /// Whether the blobs are those that the header names.
    pub(crate) fn has_valid_blobs(&self) -> bool {
        let digests = (self.blobs.iter())
            .map(|blob| decompress_blob(blob, MAX_BLOB_BYTES).map(|content| hash_blob(&content)));
        digests.collect::<Option<Vec<_>>>().map(hash_content) == Some(self.header.content_digest)
    }
}

/// A file has the whole path to each value that its segment has set.
impl BlobSource for SegmentFile {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        let blob = self.blobs.get(ids[0].index as usize).and_then(|it| verify_blob(&ids[0], it));
        Ok(vec![blob.ok_or_else(|| create_data_error("the blob is not in this segment"))?])
    }
}
