//! The encoding of a chunk's public column: a header, then for each row a fixed number of bits.
//!
//! The fields that differ between most rows are numbers, each stored as its excess over the chunk's
//! minimum in as few bits as the chunk needs. The other fields are an index into a dictionary.

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_rules::MemberId;
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};

use super::row::{Entry, Shape};
use crate::error::ReadError;
use crate::segment::get_field;
use crate::vault::RowInfo;

/// The class, the step from the previous position, the low half of the generation, the member, then
/// the seats. A chunk lies within a partition, so a step fits.
type Numbers = [u32; FIELD_COUNT];
const CLASS_FIELD: usize = 0;
const STEP_FIELD: usize = 1;
const GENERATION_FIELD: usize = 2;
const MEMBER_FIELD: usize = 3;
const FIRST_SEAT_FIELD: usize = 4;
const FIELD_COUNT: usize = FIRST_SEAT_FIELD + COMMITTEE_SIZE;
/// Every 8-byte read of a row's fields is within this many bytes from the row's start.
const WINDOW_BYTES: usize = MAX_FIELD_OFFSET + 1 + size_of::<u64>();
const MAX_FIELD_OFFSET: usize = 63;
/// The format version. Version 1 starts with its number of classes instead, which is not zero.
const VERSION_PREFIX: [u8; 2] = [0, 2];

#[derive(Serialize, Deserialize)]
pub(super) struct Header<Class = Entry> {
    /// Entries with the position of the chunk's first row, and zero in the other numeric fields.
    pub(super) classes: Vec<Class>,
    pub(super) minima: Numbers,
    pub(super) widths: [u8; FIELD_COUNT],
}

/// Encodes `entries`, which are not empty and do not descend by position.
pub(super) fn encode_entries<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<u8> {
    let mut entries = entries.peekable();
    let position = entries.peek().expect("a chunk has a row").info.position;
    let (mut classes, mut class_indices, mut previous) = (Vec::new(), HashMap::new(), position);
    let to_numbers = |entry @ Entry { info, .. }: &Entry| {
        let (member, committee) = (MemberId(0), [AuditorId(0); COMMITTEE_SIZE].into());
        let generation = info.generation & !u64::from(u32::MAX);
        let class =
            Entry { info: RowInfo { position, generation, member, committee, ..*info }, ..*entry };
        let class_index = *class_indices.entry(class).or_insert_with(|| {
            classes.push(class);
            classes.len() as u32 - 1
        });
        let step = info.position - std::mem::replace(&mut previous, info.position);
        let step = step.try_into().expect("a partition has at most 2^32 positions");
        let mut numbers = Numbers::default();
        numbers[..FIRST_SEAT_FIELD].copy_from_slice(&[
            class_index,
            step,
            info.generation as u32,
            info.member.0.into(),
        ]);
        for (seat, auditor) in info.committee.seats() {
            numbers[FIRST_SEAT_FIELD + seat.index()] = auditor.0.into();
        }
        numbers
    };
    let rows: Vec<_> = entries.map(to_numbers).collect();
    let list_field = |field: usize| rows.iter().map(move |numbers| numbers[field]);
    let minima: Numbers = std::array::from_fn(|field| list_field(field).min().unwrap_or(0));
    let widths = std::array::from_fn(|field| {
        let excess = list_field(field).max().unwrap_or(0) - minima[field];
        (u32::BITS - excess.leading_zeros()) as u8
    });
    let mut bytes = codec::append(&Header { classes, minima, widths }, VERSION_PREFIX.to_vec());
    let (mut pending, mut pending_bits) = (0u128, 0);
    for numbers in &rows {
        for ((number, minimum), width) in numbers.iter().zip(minima).zip(widths) {
            pending |= u128::from(number - minimum) << pending_bits;
            pending_bits += width;
            if pending_bits >= 64 {
                bytes.extend((pending as u64).to_le_bytes());
                (pending, pending_bits) = (pending >> 64, pending_bits - 64);
            }
        }
    }
    bytes.extend((pending as u64).to_le_bytes());
    bytes
}

/// A cursor over the entries. Moving it decodes only a row's position and class.
pub(super) struct EntryReader {
    header: Header,
    /// By class, the bytes of a record and of a flow.
    lengths: Vec<[usize; 2]>,
    masks: Numbers,
    /// The bit offset of each field in a row, and the length of a row.
    field_offsets: [usize; FIELD_COUNT],
    row_bits: usize,
    bytes: Vec<u8>,
    /// The bit offsets of the current row and of the next.
    row_offset: usize,
    next_offset: usize,
    position: u64,
    class_index: usize,
}

impl EntryReader {
    /// Opens a cursor before the first of `row_count` rows.
    pub(super) fn new(mut bytes: Vec<u8>, row_count: usize) -> Result<Self, ReadError> {
        let (header, rest): (Header, _) = (bytes.strip_prefix(&VERSION_PREFIX))
            .map_or_else(
                || super::compat::column_v1::read_header(&bytes),
                postcard::take_from_bytes,
            )
            .map_err(|_| ReadError::Corrupt)?;
        let position = header.classes.first().ok_or(ReadError::Corrupt)?.info.position;
        let mut row_bits = 0;
        let field_offsets = header.widths.map(|width| {
            row_bits += usize::from(width);
            row_bits - usize::from(width)
        });
        if row_bits > 8 * MAX_FIELD_OFFSET || row_bits * row_count > 8 * rest.len() {
            return Err(ReadError::Corrupt);
        }
        let row_offset = 8 * (bytes.len() - rest.len());
        let masks = header.widths.map(|width| !u32::MAX.unbounded_shl(width.into()));
        let shapes = header.classes.iter().map(|class| class.shape);
        let lengths =
            shapes.map(|shape| [shape.get_record_bytes(), shape.get_flow_bytes()]).collect();
        bytes.extend([0; WINDOW_BYTES]);
        let (next_offset, class_index) = (row_offset, 0);
        Ok(Self {
            header,
            lengths,
            masks,
            field_offsets,
            row_bits,
            bytes,
            row_offset,
            next_offset,
            position,
            class_index,
        })
    }

    /// Moves to the next row, which must exist. Returns the bytes of its record and of its flow, or
    /// `None` if it is malformed.
    #[inline(always)]
    pub(super) fn advance(&mut self) -> Option<[usize; 2]> {
        self.row_offset = self.next_offset;
        self.next_offset += self.row_bits;
        self.class_index = self.read_field(CLASS_FIELD) as usize;
        self.position += u64::from(self.read_field(STEP_FIELD));
        self.lengths.get(self.class_index).copied()
    }

    pub(super) fn position(&self) -> u64 {
        self.position
    }

    pub(super) fn shape(&self) -> Shape {
        self.header.classes[self.class_index].shape
    }

    #[inline(always)]
    pub(super) fn decode_entry(&self) -> Entry {
        let mut auditors = [AuditorId(0); COMMITTEE_SIZE];
        for (auditor, field) in auditors.iter_mut().zip(FIRST_SEAT_FIELD..) {
            auditor.0 = self.read_field(field) as u16;
        }
        let mut entry = self.header.classes[self.class_index];
        let info = &mut entry.info;
        (info.position, info.committee) = (self.position, auditors.into());
        info.generation |= u64::from(self.read_field(GENERATION_FIELD));
        info.member = MemberId(self.read_field(MEMBER_FIELD) as u8);
        entry
    }

    #[inline(always)]
    fn read_field(&self, field: usize) -> u32 {
        let window = &self.bytes[self.row_offset / 8..][..WINDOW_BYTES];
        let offset = self.row_offset % 8 + self.field_offsets[field];
        let word = u64::from_le_bytes(get_field(window, (offset / 8) & MAX_FIELD_OFFSET));
        self.header.minima[field].wrapping_add((word >> (offset % 8)) as u32 & self.masks[field])
    }
}
