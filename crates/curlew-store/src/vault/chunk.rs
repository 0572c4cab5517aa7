//! A chunk: up to 4,096 rows in position order, stored as columns.
//!
//! The public entries are one blob. Records and flows are each a blob in which every row is
//! encrypted once more under its leaf of a [`KeyTree`], and a blob with that tree. Erasing rows
//! replaces only the tree.

use std::ops::Range;

use curlew_messages::maintenance::JobId;
use serde::{Deserialize, Serialize};

use super::blob::{Blob, BlobReader, BlobWriter, Lifetime};
use super::entries::{EntryReader, encode_entries};
use super::key_tree::KeyTree;
use super::row::{Encoding, Entry, StoredRow, decode_attached_row, decode_row};
use crate::attachment::AttachmentReader;
use crate::error::{ReadError, Result};
use crate::secret_bytes::SecretBytes;
use crate::vault::{Columns, Row};

/// The records or the flows of a chunk.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Column {
    pub(super) data: Blob,
    pub(super) keys: Blob,
}

/// The manifest's description of a chunk.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// Contains the position of every live row.
    pub(super) positions: Range<u64>,
    /// Includes erased rows.
    pub(super) row_count: usize,
    pub(super) live_row_count: usize,
    /// The job that staged the rows, until it commits.
    pub(super) job: Option<JobId>,
    pub(super) lifetime: Lifetime,
    pub(super) entries: Blob,
    pub(super) records: Column,
    pub(super) flows: Option<Column>,
}

/// What [`Chunk::edit_rows`] does with a row.
pub(super) enum RowEdit {
    Keep,
    Replace(Box<Entry>),
    DropFlow,
    Erase,
}

impl Chunk {
    /// Writes `rows`, which are not empty and do not descend by position.
    pub(super) fn write(
        writer: &mut BlobWriter<'_>,
        rows: &[StoredRow],
        job: Option<JobId>,
        lifetime: Lifetime,
    ) -> Result<Self> {
        let entries = encode_entries(rows.iter().map(|row| &row.entry));
        let has_flows = rows.iter().any(|row| !row.flow.is_empty());
        Ok(Self {
            positions: rows[0].position()..rows[rows.len() - 1].position() + 1,
            row_count: rows.len(),
            live_row_count: rows.len(),
            job,
            lifetime,
            entries: writer.append_blob(lifetime, &entries)?,
            records: write_column(writer, lifetime, rows, |row| &row.record)?,
            flows: has_flows
                .then(|| write_column(writer, Lifetime::Short, rows, |row| &row.flow))
                .transpose()?,
        })
    }

    pub(super) fn overlaps(&self, range: &Range<u64>) -> bool {
        self.positions.start < range.end && range.start < self.positions.end
    }

    pub(super) fn list_blobs(&self) -> impl Iterator<Item = &Blob> {
        let columns = self.flows.iter().chain([&self.records]);
        columns.flat_map(|column| [&column.data, &column.keys]).chain([&self.entries])
    }

    /// Authenticates every blob and attachment. `handle_read` receives their lengths.
    pub(super) fn verify(
        &self,
        files: &BlobReader,
        handle_read: &mut dyn FnMut(u64),
    ) -> Result<(), ReadError> {
        self.list_blobs()
            .try_for_each(|blob| files.read_blob(blob).map(|_| handle_read(blob.length)))?;
        if self.flows.is_some() {
            let (mut reader, mut byte_count) = (ChunkReader::open(self, files)?, 0);
            while reader.advance()? {
                if reader.entries.shape().encoding == Encoding::Attached
                    && let reference = reader.read_flow()?
                    && !reference.is_empty()
                {
                    byte_count += reader.attachments.read_attachment(&reference)?.len() as u64;
                }
            }
            handle_read(byte_count);
        }
        Ok(())
    }

    /// Whether an erased row's flow still has its key.
    pub(super) fn has_stray_flow_key(&self, files: &BlobReader) -> Result<bool, ReadError> {
        let Some(flows) = &self.flows else { return Ok(false) };
        let record_keys = read_keys(files, &self.records, self.row_count)?;
        let flow_keys = read_keys(files, flows, self.row_count)?;
        let mut leaves = flow_keys.live_leaves().iter().zip(record_keys.live_leaves());
        Ok(leaves.any(|(&has_flow, &has_record)| has_flow && !has_record))
    }

    /// Applies `edit` in order to each live row whose position `select` accepts, and returns whether
    /// the chunk changed. It is left with a `live_row_count` of 0 if it must be removed.
    pub(super) fn edit_rows(
        &mut self,
        files: &BlobReader,
        writer: &mut BlobWriter<'_>,
        mut select: impl FnMut(u64) -> bool,
        mut edit: impl FnMut(&Entry) -> RowEdit,
    ) -> Result<bool, ReadError> {
        let mut reader = ChunkReader::open(self, files)?;
        let (mut erased, mut without_flow, mut replacements) = (Vec::new(), Vec::new(), Vec::new());
        while reader.advance()? {
            if !select(reader.position()) {
                continue;
            }
            match edit(&reader.decode_entry()) {
                RowEdit::Keep => {}
                RowEdit::Replace(entry) => replacements.push((reader.get_index(), entry)),
                RowEdit::DropFlow => without_flow.push(reader.get_index()),
                RowEdit::Erase => erased.push(reader.get_index()),
            }
        }
        let mut record_keys = reader.record_keys;
        let mut is_changed = !erased.is_empty() || !replacements.is_empty();
        if !erased.is_empty() {
            self.live_row_count -= erased.len();
            let Some(keys) = record_keys.puncture(&erased) else { return Ok(true) };
            self.records.keys = writer.append_blob(self.lifetime, &keys)?;
        }
        without_flow.extend(erased);
        if let Some(flows) = self.flows.as_mut().filter(|_| !without_flow.is_empty()) {
            let mut flow_keys = read_keys(files, flows, self.row_count)?;
            if without_flow.iter().any(|&index| flow_keys.live_leaves()[index]) {
                is_changed = true;
                match flow_keys.puncture(&without_flow) {
                    Some(keys) => flows.keys = writer.append_blob(Lifetime::Short, &keys)?,
                    None => self.flows = None,
                }
            }
        }
        if !replacements.is_empty() {
            let mut reader = EntryReader::new(files.read_blob(&self.entries)?, self.row_count)?;
            let entries =
                (0..self.row_count).map(|_| reader.advance().map(|_| reader.decode_entry()));
            let mut entries = entries.collect::<Option<Vec<_>>>().ok_or(ReadError::Corrupt)?;
            replacements.into_iter().for_each(|(index, entry)| entries[index] = *entry);
            self.entries = writer.append_blob(self.lifetime, &encode_entries(entries.iter()))?;
        }
        Ok(is_changed)
    }
}

fn write_column(
    writer: &mut BlobWriter<'_>,
    lifetime: Lifetime,
    rows: &[StoredRow],
    get_bytes: fn(&StoredRow) -> &[u8],
) -> Result<Column> {
    let is_live: Vec<_> = rows.iter().map(|row| !get_bytes(row).is_empty()).collect();
    let mut keys = KeyTree::generate(&is_live);
    let mut data = Vec::with_capacity(rows.iter().map(|row| get_bytes(row).len()).sum());
    for (index, row) in rows.iter().enumerate().filter(|&(index, _)| is_live[index]) {
        let start = data.len();
        data.extend_from_slice(get_bytes(row));
        keys.apply_keystream(index, &mut data[start..]);
    }
    let keys = writer.append_blob(lifetime, keys.as_bytes())?;
    Ok(Column { keys, data: writer.append_blob(lifetime, &data)? })
}

fn read_keys(files: &BlobReader, column: &Column, row_count: usize) -> Result<KeyTree, ReadError> {
    let encoding = SecretBytes(files.read_blob(&column.keys)?);
    KeyTree::decode(encoding, row_count).ok_or(ReadError::Corrupt)
}

/// A cursor over the live rows of a chunk. It reads a secret column when a row first needs it.
pub(super) struct ChunkReader<'a> {
    chunk: &'a Chunk,
    files: &'a BlobReader,
    entries: EntryReader,
    read_count: usize,
    /// The current row's bytes in the two columns.
    record_range: Range<usize>,
    flow_range: Range<usize>,
    record_keys: KeyTree,
    records: Option<Vec<u8>>,
    flows: Option<(KeyTree, Vec<u8>)>,
    attachments: AttachmentReader<'a>,
}

impl<'a> ChunkReader<'a> {
    /// Opens a cursor before the first row.
    pub(super) fn open(chunk: &'a Chunk, files: &'a BlobReader) -> Result<Self, ReadError> {
        Ok(Self {
            chunk,
            files,
            entries: EntryReader::new(files.read_blob(&chunk.entries)?, chunk.row_count)?,
            read_count: 0,
            record_range: 0..0,
            flow_range: 0..0,
            record_keys: read_keys(files, &chunk.records, chunk.row_count)?,
            records: None,
            flows: None,
            attachments: AttachmentReader::new(&files.directory),
        })
    }

    /// Moves to the next live row, and returns whether there is one.
    #[inline(always)]
    pub(super) fn advance(&mut self) -> Result<bool, ReadError> {
        while let Some(&is_live) = self.record_keys.live_leaves().get(self.read_count) {
            let Some([record_bytes, flow_bytes]) = self.entries.advance() else {
                return Err(ReadError::Corrupt);
            };
            self.read_count += 1;
            let (record_start, flow_start) = (self.record_range.end, self.flow_range.end);
            self.record_range = record_start..record_start + record_bytes;
            self.flow_range = flow_start..flow_start + flow_bytes;
            if is_live {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn position(&self) -> u64 {
        self.entries.position()
    }

    #[inline(always)]
    pub(super) fn decode_entry(&self) -> Entry {
        self.entries.decode_entry()
    }

    pub(super) fn read_row(&mut self, columns: Columns) -> Result<Row, ReadError> {
        let entry = &self.decode_entry();
        let encoding = entry.shape.encoding;
        let flow =
            if columns == Columns::Record { SecretBytes::default() } else { self.read_flow()? };
        if encoding == Encoding::Attached && !flow.is_empty() {
            let attachment = self.attachments.read_attachment(&flow)?;
            return decode_attached_row(entry, columns, &attachment);
        }
        let needs_record = columns != Columns::Flow || encoding == Encoding::Seeded;
        let record = if needs_record { self.read_record()? } else { SecretBytes::default() };
        decode_row(entry, columns, &record, &flow)
    }

    pub(super) fn read_stored_row(&mut self) -> Result<StoredRow, ReadError> {
        let (record, flow) = (self.read_record()?, self.read_flow()?);
        let mut row = StoredRow { entry: self.decode_entry(), record, flow };
        if row.flow.is_empty() {
            row.drop_flow();
        }
        Ok(row)
    }

    fn get_index(&self) -> usize {
        self.read_count - 1
    }

    fn read_record(&mut self) -> Result<SecretBytes, ReadError> {
        let index = self.get_index();
        let data = match &self.records {
            Some(data) => data,
            None => self.records.insert(self.files.read_blob(&self.chunk.records.data)?),
        };
        decrypt_row(&mut self.record_keys, index, data.get(self.record_range.clone()))
    }

    fn read_flow(&mut self) -> Result<SecretBytes, ReadError> {
        let index = self.get_index();
        let (keys, data) = match (&mut self.flows, &self.chunk.flows) {
            (Some(flows), _) => flows,
            (flows, Some(column)) => {
                let keys = read_keys(self.files, column, self.chunk.row_count)?;
                flows.insert((keys, self.files.read_blob(&column.data)?))
            }
            (None, None) => return Ok(SecretBytes::default()),
        };
        decrypt_row(keys, index, data.get(self.flow_range.clone()))
    }
}

/// Returns no bytes if the row's key is erased.
fn decrypt_row(
    keys: &mut KeyTree,
    index: usize,
    ciphertext: Option<&[u8]>,
) -> Result<SecretBytes, ReadError> {
    if !keys.live_leaves()[index] {
        return Ok(SecretBytes::default());
    }
    let mut bytes = SecretBytes(ciphertext.ok_or(ReadError::Corrupt)?.to_vec());
    keys.apply_keystream(index, &mut bytes);
    Ok(bytes)
}
