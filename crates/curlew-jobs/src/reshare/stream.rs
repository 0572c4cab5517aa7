//! The messages of a job: for each peer, a few streams of entries by ascending position.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::Extension;
use curlew_messages::genesis::AuditorId;

use crate::job::Job;

const ELEMENT_BYTES: usize = 16;
/// The usual length of the two varints before an entry.
const ENTRY_HEADER_BYTES: usize = 4;
const MAX_VARINT_BYTES: usize = 10;
const CACHE_LINE_BYTES: usize = 64;
/// A job reads more streams in turn than the processor's prefetcher follows, so a reader loads this
/// many bytes at once. Their cache misses then overlap.
const PRELOAD_BYTES: usize = 1024;

#[inline(always)]
fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline(always)]
fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let &byte = input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline(always)]
fn read_slice<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(input)?).ok()?;
    input.split_off(..length)
}

/// Fills `elements` from exactly `bytes`.
pub(super) fn decode_elements(bytes: &[u8], elements: &mut [Extension]) -> Option<()> {
    elements.fill(Extension::ZERO);
    add_elements(bytes, elements)
}

/// Adds to each of `elements` the one that is encoded at its index in `bytes`.
pub(super) fn add_elements(bytes: &[u8], elements: &mut [Extension]) -> Option<()> {
    let (chunks, []) = bytes.as_chunks::<ELEMENT_BYTES>() else { return None };
    (chunks.len() == elements.len()).then_some(())?;
    for (element, &chunk) in elements.iter_mut().zip(chunks) {
        *element += Extension::from_bytes(chunk)?;
    }
    Some(())
}

#[derive(Default)]
struct StreamWriter {
    bytes: Vec<u8>,
    position: u64,
}

/// The messages of one round, each of `N` streams.
pub(super) struct Writers<const N: usize> {
    /// By recipient.
    messages: Vec<Option<[StreamWriter; N]>>,
    /// A stream reserves this many entries, because growing would copy it.
    expected_entry_counts: [usize; N],
    /// Their mean length, unless all are like the first.
    mean_entry_lengths: [Option<usize>; N],
}

impl<const N: usize> Writers<N> {
    /// Starts a message for each of `recipients`, which is sent even if it stays empty.
    pub(super) fn new(
        recipients: impl IntoIterator<Item = AuditorId>,
        expected_entry_counts: [usize; N],
    ) -> Self {
        let mut writers =
            Self { messages: Vec::new(), expected_entry_counts, mean_entry_lengths: [None; N] };
        recipients.into_iter().for_each(|recipient| _ = writers.get_streams(recipient));
        writers
    }

    pub(super) fn set_mean_entry_length(&mut self, stream: usize, length: usize) {
        self.mean_entry_lengths[stream] = Some(length);
    }

    #[inline]
    fn get_streams(&mut self, recipient: AuditorId) -> &mut [StreamWriter; N] {
        let index = usize::from(recipient.0);
        if index >= self.messages.len() {
            self.messages.resize_with(index + 1, || None);
        }
        self.messages[index].get_or_insert_with(|| std::array::from_fn(|_| StreamWriter::default()))
    }

    /// Appends the entry of `position`, which is `prefix` and then `elements`.
    #[inline(always)]
    pub(super) fn push(
        &mut self,
        recipient: AuditorId,
        stream: usize,
        position: u64,
        prefix: &[u8],
        elements: &[Extension],
    ) {
        let length = prefix.len() + ELEMENT_BYTES * elements.len();
        let expected_count = self.expected_entry_counts[stream];
        let mean_length = self.mean_entry_lengths[stream].unwrap_or(length);
        let writer = &mut self.get_streams(recipient)[stream];
        if writer.bytes.is_empty() {
            writer.bytes.reserve(
                (expected_count + expected_count / 8) * (ENTRY_HEADER_BYTES + mean_length),
            );
        }
        write_varint(
            &mut writer.bytes,
            position - std::mem::replace(&mut writer.position, position),
        );
        write_varint(&mut writer.bytes, length as u64);
        writer.bytes.extend_from_slice(prefix);
        Extension::append_bytes(elements, &mut writer.bytes);
    }

    /// Sends the joined messages of `parts`. The positions of each part follow those of the previous one.
    pub(super) fn send_all(parts: Vec<Self>, job: &Job, round: u32) {
        let mut recipients = BTreeMap::<_, Vec<_>>::new();
        for part in parts {
            for (recipient, streams) in (0..).map(AuditorId).zip(part.messages) {
                streams
                    .into_iter()
                    .for_each(|it| recipients.entry(recipient).or_default().push(it));
            }
        }
        for (recipient, parts) in recipients {
            job.send(recipient, round, join_streams(&parts));
        }
    }
}

/// Returns the message in which each stream has the entries of all `parts`.
fn join_streams<const N: usize>(parts: &[[StreamWriter; N]]) -> Vec<u8> {
    let byte_count = parts.as_flattened().iter().map(|it| it.bytes.len() + 2 * MAX_VARINT_BYTES);
    let mut message = Vec::with_capacity(byte_count.sum());
    for stream in 0..N {
        let (mut pieces, mut previous_position) = (Vec::new(), 0);
        for StreamWriter { bytes, position } in parts.iter().map(|part| &part[stream]) {
            // A part's first entry has its absolute position, which becomes a difference.
            let (mut difference, mut remainder) = (Vec::new(), &bytes[..]);
            let Some(first_position) = read_varint(&mut remainder) else { continue };
            write_varint(
                &mut difference,
                first_position - std::mem::replace(&mut previous_position, *position),
            );
            pieces.push((difference, remainder));
        }
        let length: usize = pieces.iter().map(|(head, tail)| head.len() + tail.len()).sum();
        write_varint(&mut message, length as u64);
        for (difference, remainder) in pieces {
            message.extend_from_slice(&difference);
            message.extend_from_slice(remainder);
        }
    }
    message
}

/// A stream at its first unskipped entry. A malformed stream just lacks its later entries.
#[derive(Clone, Copy)]
struct StreamReader<'a> {
    /// `u64::MAX` after the last entry.
    position: u64,
    entry: &'a [u8],
    remainder: &'a [u8],
}

impl<'a> StreamReader<'a> {
    const END: Self = Self { position: u64::MAX, entry: &[], remainder: &[] };

    /// Reads the entry at the start of `bytes`, which follows the one of `previous_position`.
    #[inline]
    fn read(previous_position: u64, mut bytes: &'a [u8]) -> Option<Self> {
        let position = previous_position.checked_add(read_varint(&mut bytes)?)?;
        Some(Self { position, entry: read_slice(&mut bytes)?, remainder: bytes })
    }

    #[inline]
    fn find(&mut self, position: u64) -> Option<&'a [u8]> {
        while self.position < position {
            let previous_length = self.remainder.len();
            *self = Self::read(self.position, self.remainder).unwrap_or(Self::END);
            if self.remainder.len() / PRELOAD_BYTES != previous_length / PRELOAD_BYTES {
                preload_bytes(self.remainder);
            }
        }
        (self.position == position).then_some(self.entry)
    }
}

fn preload_bytes(bytes: &[u8]) {
    let lines = bytes.chunks(CACHE_LINE_BYTES).take(PRELOAD_BYTES / CACHE_LINE_BYTES + 2);
    std::hint::black_box(lines.fold(0, |sum, line| sum ^ line[0]));
}

/// Reads the messages of one round.
pub(super) struct Readers<'a, const N: usize>(Vec<[StreamReader<'a>; N]>);

impl<'a, const N: usize> Readers<'a, N> {
    pub(super) fn new(messages: &'a BTreeMap<AuditorId, Bytes>) -> Self {
        let sender_count = messages.keys().last().map_or(0, |last| usize::from(last.0) + 1);
        let mut readers = vec![[StreamReader::END; N]; sender_count];
        for (sender, message) in messages {
            let mut message = &message[..];
            for reader in &mut readers[usize::from(sender.0)] {
                let first =
                    read_slice(&mut message).and_then(|stream| StreamReader::read(0, stream));
                *reader = first.unwrap_or(StreamReader::END);
            }
        }
        Self(readers)
    }

    /// Returns the entry of `position` from `sender`. It skips the entries before it for good.
    #[inline]
    pub(super) fn find(
        &mut self,
        sender: AuditorId,
        stream: usize,
        position: u64,
    ) -> Option<&'a [u8]> {
        self.0.get_mut(usize::from(sender.0))?[stream].find(position)
    }

    /// Returns the first sender from `first_sender` on that has an entry of `position`, with the entry.
    pub(super) fn find_first(
        &mut self,
        first_sender: AuditorId,
        stream: usize,
        position: u64,
    ) -> Option<(AuditorId, &'a [u8])> {
        let mut senders = (first_sender.0..self.0.len() as u16).map(AuditorId);
        senders.find_map(|sender| Some((sender, self.find(sender, stream, position)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_message_is_independent_of_the_division_into_parts() {
        let write_part = |positions: &[u64]| {
            let mut writers = Writers::new([AuditorId(0)], [0; 2]);
            for &position in positions {
                writers.push(
                    AuditorId(0),
                    position as usize % 2,
                    position,
                    &[7],
                    &[Extension::ONE],
                );
            }
            writers.messages.remove(0).unwrap()
        };
        let positions = [2, 300, 301, 70_000, 1 << 62];
        let expected = join_streams(&[write_part(&positions)]);
        for length in 1..positions.len() {
            let parts = Vec::from_iter(positions.chunks(length).map(write_part));
            assert_eq!(join_streams(&parts), expected);
        }
        let messages = BTreeMap::from([(AuditorId(0), Bytes::from(expected))]);
        let mut readers = Readers::<2>::new(&messages);
        assert!(
            positions.iter().all(|&at| readers.find(AuditorId(0), at as usize % 2, at).is_some())
        );
    }
}
