//! One immutable file of the subject index: sorted entries in buckets, each with a checksum.
//!
//! | bytes | content |
//! | --- | --- |
//! | 1 | the binary logarithm of the bucket count |
//! | 12 for each bucket | the number of entries up to its end, and its checksum |
//! | 12 for each entry | a key of 56 bits and a height of 40, big-endian |

use std::io;
use std::ops::Range;

use bytes::Bytes;
use curlew_crypto::{Digest, Hasher};
use curlew_segments::create_data_error;

use crate::SegmentFiles;

pub(super) const KEY_BITS: u32 = 56;
const HEIGHT_BITS: u32 = 40;
const ENTRY_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;
const SLOT_BYTES: usize = size_of::<u32>() + CHECKSUM_BYTES;
/// A file has the fewest buckets that have at most so many entries on average.
const MAX_BUCKET_LENGTH: usize = 512;
/// Each file of the next level takes whole buckets.
const BUCKET_BIT_COUNTS: Range<u32> = super::FAN_OUT_BITS..24;

/// The hash of a subject with the height of a chunk that has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(u128);

impl Entry {
    pub(super) fn new(key: u64, height: u64) -> Self {
        assert!(height >> HEIGHT_BITS == 0, "height {height} has over {HEIGHT_BITS} bits");
        Self(u128::from(key) << HEIGHT_BITS | u128::from(height))
    }

    pub(super) fn key(self) -> u64 {
        (self.0 >> HEIGHT_BITS) as u64
    }

    pub(super) fn height(self) -> u64 {
        self.0 as u64 & ((1 << HEIGHT_BITS) - 1)
    }

    fn to_bytes(self) -> [u8; ENTRY_BYTES] {
        *self.0.to_be_bytes().last_chunk().expect("an entry is shorter than 16 bytes")
    }

    fn from_bytes(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let mut padded = [0; 16];
        padded[16 - ENTRY_BYTES..].copy_from_slice(bytes);
        Self(u128::from_be_bytes(padded))
    }
}

/// A file whose keys agree in their first `prefix_bit_count` bits.
pub(super) struct SubjectFile<'a> {
    pub(super) files: &'a dyn SegmentFiles,
    pub(super) salt: Digest,
    pub(super) id: u64,
    pub(super) prefix_bit_count: u32,
}

impl SubjectFile<'_> {
    /// Writes the ascending `entries` durably, and returns the file's length.
    pub(super) fn write_entries(&self, mut entries: &[Entry]) -> io::Result<usize> {
        let bit_count = (entries.len() / MAX_BUCKET_LENGTH + 1).next_power_of_two().ilog2();
        let bit_count = bit_count.clamp(BUCKET_BIT_COUNTS.start, BUCKET_BIT_COUNTS.end - 1);
        let first_offset = 1 + (SLOT_BYTES << bit_count);
        let mut bytes = Vec::with_capacity(first_offset + ENTRY_BYTES * entries.len());
        bytes.resize(first_offset, bit_count as u8);
        for bucket in 0..1 << bit_count {
            let length =
                entries.partition_point(|it| self.get_bucket(it.key(), bit_count) <= bucket);
            let (start, content) = (bytes.len(), entries.split_off(..length).unwrap_or_default());
            content.iter().for_each(|entry| bytes.extend_from_slice(&entry.to_bytes()));
            let end = u32::try_from((bytes.len() - first_offset) / ENTRY_BYTES)
                .map_err(io::Error::other)?;
            let checksum = self.compute_checksum(bit_count, bucket, &bytes[start..]);
            bytes[1 + SLOT_BYTES * bucket..][..SLOT_BYTES]
                .copy_from_slice(&[&end.to_be_bytes()[..], &checksum].concat());
        }
        let length = bytes.len();
        self.files.write_file(self.id, bytes.into()).map(|()| length)
    }

    /// Appends the entries whose keys agree with `key` in `bit_count` bits after the file's prefix, and possibly
    /// others of their bucket. A missing or corrupt file gives [`io::ErrorKind::InvalidData`].
    pub(super) fn read_entries(
        &self,
        key: u64,
        bit_count: u32,
        output: &mut Vec<Entry>,
    ) -> io::Result<()> {
        let bucket_bit_count = u32::from(self.read_exactly(0..1)?[0]);
        if !BUCKET_BIT_COUNTS.contains(&bucket_bit_count) {
            return Err(self.create_error());
        }
        let bucket_count = 1 << bucket_bit_count.saturating_sub(bit_count);
        let first_bucket = self.get_bucket(key, bucket_bit_count) / bucket_count * bucket_count;
        let get_offset = |bucket: usize| 1 + SLOT_BYTES * bucket;
        let slots = self.read_exactly(
            get_offset(first_bucket.saturating_sub(1))..get_offset(first_bucket + bucket_count),
        )?;
        let mut slots = slots.as_chunks::<SLOT_BYTES>().0.iter().map(|slot| {
            let (end, checksum) = slot.split_first_chunk().expect("a slot starts with a count");
            (ENTRY_BYTES * u32::from_be_bytes(*end) as usize, checksum)
        });
        let start = if first_bucket == 0 { 0 } else { slots.next().map_or(0, |slot| slot.0) };
        let end = slots.clone().next_back().map_or(0, |slot| slot.0).max(start);
        let first_offset = get_offset(1 << bucket_bit_count);
        let (bytes, mut offset) = (self.read_exactly(first_offset + start..first_offset + end)?, 0);
        for (bucket, (end, checksum)) in (first_bucket..).zip(slots) {
            let content = (bytes.get(offset..end.saturating_sub(start)))
                .filter(|it| self.compute_checksum(bucket_bit_count, bucket, it) == checksum)
                .ok_or_else(|| self.create_error())?;
            output.extend(content.as_chunks().0.iter().map(Entry::from_bytes));
            offset += content.len();
        }
        Ok(())
    }

    fn get_bucket(&self, key: u64, bit_count: u32) -> usize {
        (key << (u64::BITS - KEY_BITS + self.prefix_bit_count) >> (u64::BITS - bit_count)) as usize
    }

    fn compute_checksum(
        &self,
        bit_count: u32,
        bucket: usize,
        content: &[u8],
    ) -> [u8; CHECKSUM_BYTES] {
        let address = [self.id, bit_count.into(), bucket as u64].map(u64::to_be_bytes);
        let hasher =
            Hasher::new("archiver/subjects").chain(self.salt).chain(address.as_flattened());
        *hasher.chain(content).finish().0.first_chunk().expect("a digest has 32 bytes")
    }

    fn read_exactly(&self, range: Range<usize>) -> io::Result<Bytes> {
        let bytes = self.files.read_range(self.id, range.start, range.len())?;
        if bytes.len() == range.len() { Ok(bytes) } else { Err(self.create_error()) }
    }

    fn create_error(&self) -> io::Error {
        create_data_error(format!("file {} of the subject index is missing or corrupt", self.id))
    }
}
