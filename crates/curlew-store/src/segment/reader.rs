//! Reads segments, and tells corruption from a torn tail.

use std::path::PathBuf;

use curlew_disk::{BLOCK_BYTES, ReadableFile};

use super::header::{ERASED_EPOCH, FIRST_RECORD_OFFSET, Header, HeaderError, Label, decode_header};
use super::item::{Item, decode_item};
use super::record::{DESCRIPTOR_BYTES, Descriptor, Location, RecordKind};
use crate::directory::Directory;
use crate::error::{Corruption, CorruptionKind, IoContext, Result, StoreError};

/// More than the intake log writes to one segment.
const MAX_SEGMENT_BYTES: usize = 256 << 20;

pub(crate) struct SegmentReader {
    file: Box<dyn ReadableFile>,
    path: PathBuf,
    /// `None` if both copies are corrupt.
    header: Option<Header>,
    has_corrupt_header_copy: bool,
}

pub(crate) enum ScanEvent {
    Item { key: u64, location: Location, body: Vec<u8>, has_attachments: bool },
    Tombstone { key: u64 },
    Corruption(Corruption),
}

impl SegmentReader {
    pub(crate) fn open(directory: &Directory, path: PathBuf) -> Result<Self> {
        let file = directory.disk.open_for_reading(&path).context("open", &path)?;
        let blocks = file.read_range(0, FIRST_RECORD_OFFSET).context("read", &path)?;
        let [first, second] = [0, BLOCK_BYTES].map(|offset| {
            decode_header(&directory.wrapping_key, blocks.get(offset..).unwrap_or_default())
        });
        if let (Err(first @ HeaderError::UnsupportedVersion(actual)), Err(second)) =
            (&first, &second)
            && first == second
        {
            return Err(StoreError::UnsupportedVersion { path, actual: *actual });
        }
        let has_corrupt_header_copy = first.is_err() || second.is_err();
        Ok(Self { file, path, header: first.or(second).ok(), has_corrupt_header_copy })
    }

    pub(crate) fn get_label(&self) -> Option<Label> {
        self.header.as_ref().map(|header| header.label)
    }

    /// Reads the item `key`, which is known to be durable at `location`.
    pub(crate) fn read_item(
        &self,
        key: u64,
        location: Location,
    ) -> Result<std::result::Result<Vec<u8>, Corruption>> {
        let offset = u64::from(location.offset) + DESCRIPTOR_BYTES as u64;
        let body =
            self.file.read_range(offset, location.length as usize).context("read", &self.path)?;
        let item = (self.header.as_ref())
            .and_then(|header| decode_item(&header.cipher, location.offset, &body));
        Ok(item
            .map(|item| item.bytes)
            .ok_or_else(|| self.create_corruption(CorruptionKind::Item { key })))
    }

    /// Returns the segment's content in file order, without any torn tail.
    pub(crate) fn scan(&self) -> Result<Vec<ScanEvent>> {
        let report = |kind| ScanEvent::Corruption(self.create_corruption(kind));
        let Some(Header { cipher, label }) = &self.header else {
            return Ok(vec![report(CorruptionKind::Header)]);
        };
        // The key of an erased segment has encrypted nothing.
        let length = if label.0 == ERASED_EPOCH { 0 } else { MAX_SEGMENT_BYTES };
        let bytes = self.file.read_range(0, length).context("read", &self.path)?;
        let (mut descriptors, mut durable_offset) = (Vec::new(), 0);
        let mut offset = FIRST_RECORD_OFFSET;
        while offset < bytes.len() {
            let descriptor = Descriptor::decode(cipher, offset as u32, &bytes[offset..]);
            let step = descriptor.as_ref().map_or(DESCRIPTOR_BYTES, Descriptor::get_record_bytes);
            if let Some(descriptor) = descriptor {
                durable_offset = durable_offset.max(descriptor.durable_offset as usize);
                descriptors.push((offset, descriptor));
            }
            offset += step;
        }

        let report_gap = |start: usize, end: usize| {
            let offsets = start as u64..end.min(durable_offset) as u64;
            (!offsets.is_empty()).then(|| report(CorruptionKind::Bytes { offsets }))
        };
        let mut events = Vec::new();
        events.extend(self.has_corrupt_header_copy.then(|| report(CorruptionKind::HeaderCopy)));
        let mut previous_end = FIRST_RECORD_OFFSET;
        for (offset, descriptor) in descriptors {
            events.extend(report_gap(previous_end, offset));
            previous_end = offset + descriptor.get_record_bytes();
            let Descriptor { kind, key, length, .. } = descriptor;
            let location = Location { offset: offset as u32, length };
            events.extend(match kind {
                RecordKind::Item => {
                    let body = bytes[offset + DESCRIPTOR_BYTES..].get(..length as usize);
                    match body.and_then(|body| decode_item(cipher, location.offset, body)) {
                        Some(Item { bytes: body, has_attachments }) => {
                            Some(ScanEvent::Item { key, location, body, has_attachments })
                        }
                        None => {
                            (offset < durable_offset).then(|| report(CorruptionKind::Item { key }))
                        }
                    }
                }
                RecordKind::Tombstone => Some(ScanEvent::Tombstone { key }),
                RecordKind::Padding => None,
            });
        }
        events.extend(report_gap(previous_end, durable_offset));
        Ok(events)
    }

    fn create_corruption(&self, kind: CorruptionKind) -> Corruption {
        Corruption { path: self.path.clone(), kind }
    }
}
