//! The framing inside TLS: a big-endian `u32` length, then that many bytes. The length
//! `u32::MAX` is a heartbeat and has no body.

use bytes::Bytes;

use crate::MAX_FRAME_BYTES;
use crate::downloads::LongMessage;
use crate::error::ConnectionError;

pub(crate) type Header = [u8; 4];

pub(crate) const HEARTBEAT: Header = [0xff; 4];

/// A connection that has received this much of one frame needs a permit of its peer's key to read on.
const LONG_FRAME_BYTES: usize = 1 << 20;
/// The most that is allocated for a frame that has not exceeded it. It covers the read that reaches
/// [`LONG_FRAME_BYTES`].
const MAX_INITIAL_CAPACITY: usize = 2 * LONG_FRAME_BYTES;

pub(crate) fn encode_header(length: usize) -> Header {
    assert!(length <= MAX_FRAME_BYTES);
    (length as u32).to_be_bytes()
}

/// Splits a byte stream into messages. Each message has an allocation of its exact size, so a
/// retained message pins no other and an idle decoder holds no buffer.
pub(crate) struct Decoder {
    limit: usize,
    header: Header,
    header_length: usize,
    body: Vec<u8>,
}

impl Decoder {
    pub(crate) fn new(max_frame_bytes: usize) -> Self {
        let limit = max_frame_bytes.min(MAX_FRAME_BYTES);
        Self { limit, header: [0; 4], header_length: 0, body: Vec::new() }
    }

    /// Whether the incomplete frame has reached [`LONG_FRAME_BYTES`].
    pub(crate) fn has_long_frame(&self) -> bool {
        self.body.len() >= LONG_FRAME_BYTES
    }

    pub(crate) fn get_incomplete_message(&self) -> Option<LongMessage> {
        LongMessage::new(&self.body, u32::from_be_bytes(self.header) as usize)
    }

    /// Appends the messages that `input` completes to `messages`. Returns whether `input` held
    /// any part of a message, as opposed to heartbeats only.
    pub(crate) fn decode(
        &mut self,
        mut input: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<bool, ConnectionError> {
        let mut has_message_bytes = false;
        while !input.is_empty() {
            let part = take_prefix(&mut input, size_of::<Header>() - self.header_length);
            self.header[self.header_length..][..part.len()].copy_from_slice(part);
            self.header_length += part.len();
            if self.header_length < size_of::<Header>() {
                break;
            }
            if self.header == HEARTBEAT {
                self.header_length = 0;
                continue;
            }
            let length = u32::from_be_bytes(self.header) as usize;
            if length > self.limit {
                return Err(ConnectionError::FrameTooLarge { length, limit: self.limit });
            }
            has_message_bytes = true;
            let part = take_prefix(&mut input, length - self.body.len());
            let is_initial = self.body.len() + part.len() <= MAX_INITIAL_CAPACITY;
            let capacity = if is_initial { length.min(MAX_INITIAL_CAPACITY) } else { length };
            self.body.reserve_exact(capacity - self.body.len());
            self.body.extend_from_slice(part);
            if self.body.len() == length {
                messages.push(std::mem::take(&mut self.body).into());
                self.header_length = 0;
            }
        }
        Ok(has_message_bytes)
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_length: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_length.min(input.len()));
    *input = rest;
    prefix
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..Default::default() })]

        #[test]
        fn any_split_of_the_stream_gives_the_same_messages(
            frames in vec(proptest::option::of(vec(any::<u8>(), 0..=20)), 0..20),
            chunk_length in 1..50_usize,
        ) {
            let encode_frame = |frame: &Option<Vec<u8>>| match frame {
                Some(body) => [&encode_header(body.len())[..], body].concat(),
                None => HEARTBEAT.to_vec(),
            };
            let stream: Vec<u8> = frames.iter().flat_map(encode_frame).collect();
            let (mut decoder, mut messages) = (Decoder::new(20), Vec::new());
            let mut has_message_bytes = false;
            for chunk in stream.chunks(chunk_length) {
                has_message_bytes |= decoder.decode(chunk, &mut messages).unwrap();
            }
            prop_assert_eq!(has_message_bytes, !messages.is_empty());
            prop_assert_eq!(messages, frames.into_iter().flatten().collect::<Vec<_>>());
        }

        #[test]
        fn excessive_length_is_refused_before_any_allocation(length in 1001..u32::MAX) {
            let mut decoder = Decoder::new(1000);
            let result = decoder.decode(&length.to_be_bytes(), &mut Vec::new());
            let is_refused = matches!(result, Err(ConnectionError::FrameTooLarge { .. }));
            prop_assert!(is_refused);
            prop_assert_eq!(decoder.body.capacity(), 0);
        }
    }
}
