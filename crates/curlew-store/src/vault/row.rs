//! The stored form of a row's secret part.
//!
//! A record or a flow is stored as the hash of its repair key and its packed words. The words of a
//! *seeded* row are the expansion of a key, which is stored in place of the record's words. The
//! flow of an *attached* row is a [`Reference`] to the whole share in the intake log's files.

use curlew_crypto::{Element, Extension, Secret, packing};
use curlew_custody::vault::{Columns, Row, RowInfo};
use curlew_proof::repair_tag::{ShortHash, TaggedVector};
use curlew_proof::{RetainedShare, ShareContent, expand_seeded_share};
use serde::{Deserialize, Serialize};

use crate::attachment::Reference;
use crate::error::ReadError;
use crate::secret_bytes::SecretBytes;

const HASH_BYTES: usize = size_of::<ShortHash>();
const SEED_BYTES: usize = 32;

/// The lengths of a row's vectors, in extension elements.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Shape {
    record_length: u32,
    flow_length: u32,
    pub(super) encoding: Encoding,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Encoding {
    Words,
    Seeded,
    Attached,
}

impl Shape {
    pub(super) fn get_record_bytes(self) -> usize {
        HASH_BYTES
            + if self.encoding == Encoding::Seeded {
                SEED_BYTES
            } else {
                get_packed_bytes(self.record_length)
            }
    }

    pub(super) fn get_flow_bytes(self) -> usize {
        match self.encoding {
            _ if self.flow_length == 0 => 0,
            Encoding::Words => HASH_BYTES + get_packed_bytes(self.flow_length),
            Encoding::Seeded => HASH_BYTES,
            Encoding::Attached => Reference::ENCODED_BYTES,
        }
    }
}

fn get_packed_bytes(length: u32) -> usize {
    packing::get_packed_length(2 * length as usize)
}

/// The public part of a stored row. The hashes in `info` are zero.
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
                let mut row = Self::from_hashes(info, word_counts, Encoding::Attached);
                packing::pack(&words[..word_counts[0]], &mut row.record);
                reference.write(&mut row.flow);
                row
            }
            (ShareContent::Key(seed), _) => {
                let mut row = Self::from_hashes(info, word_counts, Encoding::Seeded);
                row.record.extend(seed.expose());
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
        let mut row = Self::from_hashes(info, [record.len(), flow.len()], Encoding::Words);
        packing::pack(record, &mut row.record);
        if !flow.is_empty() {
            packing::pack(flow, &mut row.flow);
        }
        row
    }

    /// Returns a row that lacks its words or its seed.
    fn from_hashes(mut info: RowInfo, word_counts: [usize; 2], encoding: Encoding) -> Self {
        let [record_length, flow_length] = word_counts.map(|count| count as u32 / 2);
        let shape = Shape { record_length, flow_length, encoding };
        let [mut record, mut flow] = [shape.get_record_bytes(), shape.get_flow_bytes()]
            .map(|length| SecretBytes(Vec::with_capacity(length)));
        let [record_hash, flow_hash] = std::mem::take(&mut info.repair_key_hashes);
        record.extend(record_hash);
        if flow_length > 0 && encoding != Encoding::Attached {
            flow.extend(flow_hash);
        }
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
    let (mut record, flow) = words.split_at(share.get_word_counts()[0]);
    let mut repair_key_hashes = TaggedVector::ALL.map(|vector| share.get_repair_key_hash(vector));
    if columns == Columns::Flow {
        (record, repair_key_hashes[0]) = Default::default();
    }
    let [record, flow] = [record, flow].map(|words| Extension::from_words(words).to_vec());
    Ok(Row { info: RowInfo { repair_key_hashes, ..entry.info }, record, flow })
}

/// Decodes `columns` of a row. `flow` is empty if it is dropped or not in `columns`, and `record`
/// may be empty if the row is not seeded.
pub(super) fn decode_row(
    entry: &Entry,
    columns: Columns,
    record: &[u8],
    flow: &[u8],
) -> Result<Row, ReadError> {
    let Shape { record_length, flow_length, encoding } = entry.shape;
    let (record_length, has_record) = (record_length as usize, columns != Columns::Flow);
    let flow_length = if flow.is_empty() { 0 } else { flow_length as usize };
    let (record_hash, record) = record.split_first_chunk().unwrap_or((&[0; HASH_BYTES], &[]));
    let (flow_hash, flow) = flow.split_first_chunk().unwrap_or((&[0; HASH_BYTES], &[]));
    let repair_key_hashes = [if has_record { *record_hash } else { [0; HASH_BYTES] }, *flow_hash];
    let mut row = Row {
        info: RowInfo { repair_key_hashes, ..entry.info },
        record: vec![Extension::ZERO; if has_record { record_length } else { 0 }],
        flow: vec![Extension::ZERO; flow_length],
    };
    let vectors = [&mut row.record, &mut row.flow].map(|vector| Extension::as_words_mut(vector));
    if encoding == Encoding::Seeded {
        let seed = Secret::from(*record.first_chunk().ok_or(ReadError::Corrupt)?);
        let [record, flow] = vectors;
        expand_seeded_share(&seed, 2 * record_length, record, flow);
    } else {
        for (words, bytes) in vectors.into_iter().zip([record, flow]) {
            if !words.is_empty() {
                packing::unpack(bytes, words).map_err(|_| ReadError::Corrupt)?;
            }
        }
    }
    Ok(row)
}
