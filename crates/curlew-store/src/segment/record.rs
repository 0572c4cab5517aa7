//! A record: a descriptor and a body, encrypted separately. A reader that meets corruption finds
//! the next record by trying to authenticate a descriptor at each aligned offset.

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};

use super::{TAG_BYTES, get_field, seal_bytes};

/// The size of an encrypted descriptor, and the alignment of records.
pub(super) const DESCRIPTOR_BYTES: usize = 16 + TAG_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Item = 1,
    /// Cancels the earlier items with its key. It has no body.
    Tombstone = 2,
    /// Fills a block. Its body is zeros.
    Padding = 3,
}

/// Where an item is in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub(crate) offset: u32,
    /// The length of the record's body.
    pub(crate) length: u32,
}

pub(super) struct Descriptor {
    pub(super) kind: RecordKind,
    pub(super) key: u64,
    /// Below 2^24.
    pub(super) length: u32,
    /// The file was durable up to here when the record was written. Unreadable bytes before it
    /// are corruption; later ones may be a torn tail.
    pub(super) durable_offset: u32,
}

#[derive(Clone, Copy)]
pub(super) enum Part {
    Descriptor = 0,
    Item = 1,
    AttachmentKeys = 2,
}

impl Descriptor {
    pub(super) fn get_record_bytes(&self) -> usize {
        DESCRIPTOR_BYTES + (self.length as usize).next_multiple_of(DESCRIPTOR_BYTES)
    }

    /// Encrypts the descriptor for file position `offset`.
    pub(super) fn encode(&self, cipher: &LessSafeKey, offset: u32) -> [u8; DESCRIPTOR_BYTES] {
        assert!(self.length < 1 << 24);
        let mut bytes = [0; DESCRIPTOR_BYTES];
        bytes[..8].copy_from_slice(&self.key.to_le_bytes());
        bytes[8..12].copy_from_slice(&(self.length << 8 | self.kind as u32).to_le_bytes());
        bytes[12..16].copy_from_slice(&self.durable_offset.to_le_bytes());
        let tag = seal_bytes(cipher, create_nonce(offset, Part::Descriptor), &mut bytes[..16]);
        bytes[16..].copy_from_slice(tag.as_ref());
        bytes
    }

    /// Decodes the descriptor at the start of `bytes`, which are from file position `offset`.
    pub(super) fn decode(cipher: &LessSafeKey, offset: u32, bytes: &[u8]) -> Option<Self> {
        let mut descriptor = *bytes.first_chunk::<DESCRIPTOR_BYTES>()?;
        let nonce = create_nonce(offset, Part::Descriptor);
        let descriptor = cipher.open_in_place(nonce, Aad::empty(), &mut descriptor).ok()?;
        let kinds = [RecordKind::Item, RecordKind::Tombstone, RecordKind::Padding];
        Some(Self {
            kind: kinds.into_iter().find(|&kind| kind as u8 == descriptor[8])?,
            key: u64::from_le_bytes(get_field(descriptor, 0)),
            length: u32::from_le_bytes(get_field(descriptor, 8)) >> 8,
            durable_offset: u32::from_le_bytes(get_field(descriptor, 12)),
        })
    }
}

pub(super) fn create_nonce(offset: u32, part: Part) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&offset.to_le_bytes());
    nonce[4] = part as u8;
    Nonce::assume_unique_for_key(nonce)
}
