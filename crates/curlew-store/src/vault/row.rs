//! The stored form of a row's secret part.
//!
//! A record or a flow is stored as its packed words. The words of a *seeded* row are the expansion
//! of a key, which is stored in place of the record's words. The flow of an *attached* row is a
//! [`Reference`] to the whole share in the intake log's files.

use curlew_crypto::{Element, Extension, Secret, packing};
use curlew_proof::{RetainedShare, ShareContent, expand_seeded_share};
use serde::{Deserialize, Serialize};

use crate::attachment::Reference;
use crate::error::ReadError;
use crate::secret_bytes::SecretBytes;
use crate::vault::{Columns, Row, RowInfo};

/// In format version 1 a hash precedes each vector, and a repair key and tag end it. A reader skips
/// them.
const VERSION_1_HASH_BYTES: usize = 16;
const VERSION_1_REPAIR_LENGTH: usize = 2;
const SEED_BYTES: usize = 32;

/// The lengths of a row's vectors, in extension elements.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Shape {
    pub(super) record_length: u32,
    pub(super) flow_length: u32,
    pub(super) encoding: Encoding,
    pub(super) is_version_1: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Encoding {
    Words,
    Seeded,
    Attached,
}

impl Shape {
    fn get_prefix_bytes(self) -> usize {
        usize::from(self.is_version_1) * VERSION_1_HASH_BYTES
    }

    /// Returns the lengths of the record and of the flow in a [`Row`].
    fn get_row_lengths(self) -> [usize; 2] {
        let skipped_length = usize::from(self.is_version_1) * VERSION_1_REPAIR_LENGTH;
        [self.record_length, self.flow_length]
            .map(|length| (length as usize).saturating_sub(skipped_length))
    }

    /// A record or a flow without bytes counts as erased, so one that needs none has a zero byte.
    pub(super) fn get_record_bytes(self) -> usize {
        let content_bytes = match self.encoding {
            Encoding::Seeded => SEED_BYTES,
            _ => get_packed_bytes(self.record_length),
        };
        (self.get_prefix_bytes() + content_bytes).max(1)
    }

    pub(super) fn get_flow_bytes(self) -> usize {
        match self.encoding {
            _ if self.flow_length == 0 => 0,
            Encoding::Words => self.get_prefix_bytes() + get_packed_bytes(self.flow_length),
            Encoding::Seeded => self.get_prefix_bytes().max(1),
            Encoding::Attached => Reference::ENCODED_BYTES,
        }
    }
}

fn get_packed_bytes(length: u32) -> usize {
    packing::get_packed_length(2 * length as usize)
}

/// The public part of a stored row.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) info: RowInfo,
    pub(super) is_superseded: bool,
    pub(super) shape: Shape,
}

/// A row that is about to be written.
pub(super) struct StoredRow {
    pub(super) entry: Entry,
    pub(super) record: SecretBytes,
    pub(super) flow: SecretBytes,
}

impl StoredRow {
    pub(super) fn from_share(
        info: RowInfo,
        share: &RetainedShare,
        reference: Option<&Reference>,
    ) -> Self {
        let word_counts = share.get_word_counts();
        match (share.content(), reference) {
            (ShareContent::Words(words), None) => {
                Self::from_words(info, words.split_at(word_counts[0]).into())
            }
            (ShareContent::Words(words), Some(reference)) => {
                let mut row = Self::allocate(info, word_counts, Encoding::Attached);
                packing::pack(&words[..word_counts[0]], &mut row.record);
                reference.write(&mut row.flow);
                row
            }
            (ShareContent::Key(seed), _) => {
                let mut row = Self::allocate(info, word_counts, Encoding::Seeded);
                row.record.extend(seed.expose());
                row.flow.push(0);
                row
            }
        }
    }

    pub(super) fn from_row(row: &Row) -> Self {
        Self::from_words(
            row.info,
            [Extension::as_words(&row.record), Extension::as_words(&row.flow)],
        )
    }

    fn from_words(info: RowInfo, [record, flow]: [&[Element]; 2]) -> Self {
        let mut row = Self::allocate(info, [record.len(), flow.len()], Encoding::Words);
        packing::pack(record, &mut row.record);
        row.record.resize(row.entry.shape.get_record_bytes(), 0);
        if !flow.is_empty() {
            packing::pack(flow, &mut row.flow);
        }
        row
    }

    /// Returns a row that lacks its words or its seed.
    fn allocate(info: RowInfo, word_counts: [usize; 2], encoding: Encoding) -> Self {
        let [record_length, flow_length] = word_counts.map(|count| count as u32 / 2);
        let shape = Shape { record_length, flow_length, encoding, is_version_1: false };
        let [record, flow] = [shape.get_record_bytes(), shape.get_flow_bytes()]
            .map(|length| SecretBytes(Vec::with_capacity(length)));
        Self { entry: Entry { info, is_superseded: false, shape }, record, flow }
    }

    pub(super) fn position(&self) -> u64 {
        self.entry.info.position
    }

    pub(super) fn drop_flow(&mut self) {
        (self.flow, self.entry.shape.flow_length) = Default::default();
    }
}

/// Decodes `columns` of an attached row from its attachment.
pub(super) fn decode_attached_row(
    entry: &Entry,
    columns: Columns,
    mut attachment: &[u8],
) -> Result<Row, ReadError> {
    let share = RetainedShare::read(&mut attachment).map_err(|_| ReadError::Corrupt)?;
    let ShareContent::Words(words) = share.content() else { return Err(ReadError::Corrupt) };
    let (record, flow) = words.split_at(share.get_word_counts()[0]);
    let record = if columns == Columns::Flow { &[] } else { record };
    let [record, flow] = [record, flow].map(|words| Extension::from_words(words).to_vec());
    Ok(Row { info: entry.info, record, flow })
}

/// Decodes `columns` of a row. `flow` is empty if it is dropped or not in `columns`, and `record`
/// may be empty if the row is not seeded.
pub(super) fn decode_row(
    entry: &Entry,
    columns: Columns,
    record: &[u8],
    flow: &[u8],
) -> Result<Row, ReadError> {
    let shape = entry.shape;
    let lengths = shape.get_row_lengths();
    let is_read = [columns != Columns::Flow, !flow.is_empty()];
    let [record, flow] =
        [record, flow].map(|bytes| bytes.get(shape.get_prefix_bytes()..).unwrap_or_default());
    let allocate_row = |lengths: [usize; 2]| {
        let [record, flow] =
            [0, 1].map(|index| vec![Extension::ZERO; usize::from(is_read[index]) * lengths[index]]);
        Row { info: entry.info, record, flow }
    };
    if shape.encoding == Encoding::Seeded {
        let seed = Secret::from(*record.first_chunk().ok_or(ReadError::Corrupt)?);
        let mut row = allocate_row(lengths);
        let [record, flow] = [&mut row.record, &mut row.flow].map(|it| Extension::as_words_mut(it));
        expand_seeded_share(&seed, 2 * lengths[0], record, flow);
        return Ok(row);
    }
    let mut row = allocate_row([shape.record_length, shape.flow_length].map(|it| it as usize));
    let vectors = [(&mut row.record, record), (&mut row.flow, flow)];
    for ((vector, bytes), length) in vectors.into_iter().zip(lengths) {
        if !vector.is_empty() {
            packing::unpack(bytes, Extension::as_words_mut(vector))
                .map_err(|_| ReadError::Corrupt)?;
            vector.truncate(length);
        }
    }
    Ok(row)
}
