//! Flows that are written only once.
//!
//! An explicit share is an attachment of its batch's item in the intake log. The vault stores a
//! [`Reference`] in place of the flow, so erasing the flow is erasing that reference. The intake
//! file is not recycled until a checkpoint has dropped the flows of all its attachments.

use std::collections::hash_map::Entry;
use std::ops::Range;

use curlew_disk::ReadableFile;
use curlew_messages::codec::Stored;
use curlew_proof::Holding;
use foldhash::HashMap;

use crate::StoredShares;
use crate::address::FileNumber;
use crate::directory::{Directory, INTAKE};
use crate::error::ReadError;
use crate::secret_bytes::SecretBytes;
use crate::segment::{AttachmentAddress, get_field};

/// The attachments of a batch are adjacent, so one read serves several rows.
const READ_BYTES: usize = 8 << 10;
const MAX_OPEN_FILES: usize = 4;

/// The byte ranges of an item that the vault will refer to, with their ledger positions.
#[derive(Default)]
pub(crate) struct Attachments {
    pub(crate) positions: Vec<u64>,
    pub(crate) ranges: Vec<Range<usize>>,
}

impl Attachments {
    /// Finds the explicit shares in `item`, if it is the open record of the batch at `batch`.
    pub(crate) fn find(batch: u64, item: &[u8]) -> Option<Self> {
        let StoredShares { header, mut shares, .. } = StoredShares::from_stored(item).ok()?;
        let mut attachments = Self::default();
        for index in header.indices.iter() {
            if let Some(share) = Holding::skip(&mut shares).ok()? {
                let start = share.as_ptr().addr() - item.as_ptr().addr();
                attachments.positions.push(batch.checked_add(index as u64)?);
                attachments.ranges.push(start..start + share.len());
            }
        }
        Some(attachments)
    }
}

/// The references to the attachments of one item, by ascending position.
pub(crate) type BatchReferences = Vec<(u64, Reference)>;

/// What it takes to read an attachment.
#[derive(Clone)]
pub(crate) struct Reference {
    pub(crate) file_number: FileNumber,
    pub(crate) address: AttachmentAddress,
}

impl Reference {
    pub(crate) const ENCODED_BYTES: usize = 48;

    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        output.extend(self.file_number.to_le_bytes());
        output.extend(self.address.offset.to_le_bytes());
        output.extend(self.address.length.to_le_bytes());
        output.extend(self.address.key);
    }

    fn read(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        let [offset, length] = [8, 12].map(|offset| u32::from_le_bytes(get_field(bytes, offset)));
        let address = AttachmentAddress { offset, length, key: get_field(bytes, 16) };
        Self { file_number: u64::from_le_bytes(get_field(bytes, 0)), address }
    }
}

/// Follows references. A file that was deleted or recycled reads as corrupt.
pub(crate) struct AttachmentReader<'a> {
    directory: &'a Directory,
    files: HashMap<FileNumber, Box<dyn ReadableFile>>,
    /// The bytes of the last read, and its file and offset.
    buffer: Vec<u8>,
    buffer_start: (FileNumber, u32),
}

impl<'a> AttachmentReader<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self { directory, files: HashMap::default(), buffer: Vec::new(), buffer_start: (0, 0) }
    }

    /// Returns the attachment that the encoded `reference` refers to.
    pub(crate) fn read_attachment(&mut self, reference: &[u8]) -> Result<SecretBytes, ReadError> {
        let reference = Reference::read(reference.try_into().map_err(|_| ReadError::Corrupt)?);
        if self.find_ciphertext(&reference).is_none() {
            self.fill_buffer(&reference)?;
        }
        let ciphertext = self.find_ciphertext(&reference);
        ciphertext.and_then(|bytes| reference.address.decrypt(bytes)).ok_or(ReadError::Corrupt)
    }

    fn find_ciphertext(&self, Reference { file_number, address }: &Reference) -> Option<&[u8]> {
        let start = address.offset.checked_sub(self.buffer_start.1)? as usize;
        let range = start..start + address.length as usize;
        self.buffer.get(range).filter(|_| *file_number == self.buffer_start.0)
    }

    fn fill_buffer(
        &mut self,
        Reference { file_number, address }: &Reference,
    ) -> Result<(), ReadError> {
        let get_path = || self.directory.get_numbered_path(INTAKE, *file_number);
        let classify = |error| ReadError::from_io(error, &get_path());
        // A merged chunk of a quiet period can refer to hundreds of files.
        if self.files.len() >= MAX_OPEN_FILES {
            self.files.clear();
        }
        let file = match self.files.entry(*file_number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.directory.disk.open_for_reading(&get_path()).map_err(classify)?)
            }
        };
        let length = READ_BYTES.max(address.length as usize);
        self.buffer = file.read_range(address.offset.into(), length).map_err(classify)?;
        self.buffer_start = (*file_number, address.offset);
        Ok(())
    }
}
