//! Creates, appends to and erases segments.

use std::ops::Range;
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::LessSafeKey;
use curlew_disk::{BLOCK_BYTES, WritableFile};

use super::header::{ERASED_EPOCH, FIRST_RECORD_OFFSET, Label, generate_header};
use super::item::{AttachmentAddress, encode_item};
use super::record::{DESCRIPTOR_BYTES, Descriptor, Location, RecordKind};
use crate::directory::Directory;
use crate::error::{IoContext, Result};

/// Buffered records are written once they reach this size, which bounds memory and the time for
/// which one write occupies the disk.
const WRITE_BYTES: usize = 256 << 10;

/// Must be dropped after an error.
pub(crate) struct SegmentWriter {
    file: Box<dyn WritableFile>,
    path: PathBuf,
    cipher: LessSafeKey,
    /// The ciphertext that belongs at `written_offset`.
    buffer: Vec<u8>,
    written_offset: usize,
    durable_offset: usize,
}

impl SegmentWriter {
    /// Durably creates an empty segment. No crash leaves a file without a header at `path`.
    pub(crate) fn create(directory: &Directory, path: PathBuf, label: Label) -> Result<Self> {
        // A leftover of this name has at most a header, and is overwritten.
        let temporary_path = path.with_file_name("segment.tmp");
        let writer = Self::recycle(directory, temporary_path, label)?;
        directory.rename_durably(&writer.path, &path)?;
        Ok(Self { path, ..writer })
    }

    /// Durably turns a file into an empty segment with a new key, which destroys the old key.
    /// The file keeps its blocks, so syncing the records that overwrite them updates no metadata.
    pub(crate) fn recycle(directory: &Directory, path: PathBuf, label: Label) -> Result<Self> {
        let file = directory.disk.open_for_writing(&path).context("open", &path)?;
        let (cipher, mut header) = generate_header(&directory.wrapping_key, label);
        header.resize(BLOCK_BYTES, 0);
        let buffer = header.repeat(2);
        let mut writer = Self { file, path, cipher, buffer, written_offset: 0, durable_offset: 0 };
        writer.sync()?;
        Ok(writer)
    }

    /// Evicts the previous segment's pages. Linux would otherwise process, and charge to this process,
    /// a whole large folio for each commit that overwrites a part of one.
    pub(crate) fn evict_cached_pages(&mut self) {
        self.file.evict_cached_pages();
    }

    /// The end of the last record.
    pub(crate) fn get_length(&self) -> usize {
        self.written_offset + self.buffer.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.get_length() == FIRST_RECORD_OFFSET
    }

    /// `attachments` are disjoint ascending ranges of `bytes`.
    pub(crate) fn append_item(
        &mut self,
        key: u64,
        bytes: &[u8],
        attachments: &[Range<usize>],
    ) -> Result<(Location, Vec<AttachmentAddress>)> {
        let (start, offset) = self.begin_record();
        let addresses = encode_item(&self.cipher, offset, bytes, attachments, &mut self.buffer);
        let length = self.finish_record(start, RecordKind::Item, key)?;
        Ok((Location { offset, length }, addresses))
    }

    pub(crate) fn append_tombstone(&mut self, key: u64) -> Result<()> {
        let (start, _) = self.begin_record();
        self.finish_record(start, RecordKind::Tombstone, key).map(drop)
    }

    /// Makes all records durable.
    pub(crate) fn sync(&mut self) -> Result<()> {
        if self.get_length() > self.durable_offset {
            if !self.buffer.len().is_multiple_of(BLOCK_BYTES) {
                self.append_padding()?;
            }
            self.write_full_blocks()?;
            self.file.sync_data().context("sync", &self.path)?;
            self.durable_offset = self.written_offset;
        }
        Ok(())
    }

    /// Syncs, then writes an unsynced block that says so. Without a later record, corruption of
    /// the last synced records would look like a torn tail.
    pub(crate) fn sync_and_confirm(&mut self) -> Result<()> {
        self.sync()?;
        self.append_padding()?;
        self.write_full_blocks()
    }

    fn append_padding(&mut self) -> Result<()> {
        let (start, _) = self.begin_record();
        self.buffer.resize(self.buffer.len().next_multiple_of(BLOCK_BYTES), 0);
        self.finish_record(start, RecordKind::Padding, 0).map(drop)
    }

    /// Reserves a descriptor. Returns its index in the buffer and its file position.
    fn begin_record(&mut self) -> (usize, u32) {
        let start = self.buffer.len();
        self.buffer.resize(start + DESCRIPTOR_BYTES, 0);
        (start, self.get_offset(start))
    }

    /// Completes the record at `start`, whose body ends the buffer. Returns the body's length.
    fn finish_record(&mut self, start: usize, kind: RecordKind, key: u64) -> Result<u32> {
        let length = (self.buffer.len() - start - DESCRIPTOR_BYTES) as u32;
        let descriptor =
            Descriptor { kind, key, length, durable_offset: self.durable_offset as u32 };
        let encoding = descriptor.encode(&self.cipher, self.get_offset(start));
        self.buffer[start..][..DESCRIPTOR_BYTES].copy_from_slice(&encoding);
        self.buffer.resize(start + descriptor.get_record_bytes(), 0);
        if self.buffer.len() >= WRITE_BYTES {
            self.write_full_blocks()?;
        }
        Ok(length)
    }

    fn get_offset(&self, buffer_index: usize) -> u32 {
        let offset = self.written_offset + buffer_index;
        offset.try_into().expect("segments are rotated long before 4 GiB")
    }

    fn write_full_blocks(&mut self) -> Result<()> {
        let length = self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES;
        if length > 0 {
            let (offset, blocks) = (self.written_offset as u64, &self.buffer[..length]);
            self.file.write_blocks(offset, blocks).context("write", &self.path)?;
            self.buffer.drain(..length);
            self.written_offset += length;
        }
        Ok(())
    }
}

/// Durably destroys a segment's key, which leaves an empty segment whose label precedes those in use
/// and has `attachment_end`.
pub(crate) fn erase_segment(directory: &Directory, path: &Path, attachment_end: u64) -> Result<()> {
    SegmentWriter::recycle(directory, path.into(), Label(ERASED_EPOCH, attachment_end)).map(drop)
}
