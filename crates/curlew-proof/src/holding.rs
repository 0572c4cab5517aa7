//! What a holder stores before it acknowledges a share.

use std::fmt;

use curlew_crypto::packing::{self, PackingError};
use curlew_crypto::{COMMITTEE_SIZE, Extension, Seat, THRESHOLD};

use crate::answer::{Answer, AnswerCheck, ShortHash};
use crate::codec::{DecodeError, read_array, read_slice};
use crate::{ANSWER_LENGTH, RetainedShare};

/// A verified share without its witness: enough to reach the verdict after a restart.
#[derive(Clone)]
pub struct Holding {
    pub(crate) retained: RetainedShare,
    pub(crate) answer: Answer,
    pub(crate) answer_check: AnswerCheck,
}

impl Holding {
    /// The number of bytes that [`Self::write`] appends after the retained part.
    pub const PENDING_LENGTH: usize = ANSWER_LENGTH
        + 16
        + packing::get_packed_length(2 * THRESHOLD)
        + (COMMITTEE_SIZE - 1) * size_of::<ShortHash>();

    /// The holder's seat.
    pub fn seat(&self) -> Seat {
        self.retained.seat()
    }

    /// The bytes to send to the other holders. Any 4 answers reveal the outcome and nothing else.
    pub fn answer(&self) -> [u8; ANSWER_LENGTH] {
        self.answer.to_bytes()
    }

    /// What stays after the verdict.
    pub fn retained(&self) -> &RetainedShare {
        &self.retained
    }

    /// Appends the encoding of [`Self::retained`], which is a prefix of [`Self::write`].
    pub fn write_retained(&self, output: &mut Vec<u8>) {
        self.retained.write(output);
    }

    /// Appends the encoding, which is self-delimiting and has no checksum.
    pub fn write(&self, output: &mut Vec<u8>) {
        self.write_retained(output);
        output.extend_from_slice(&self.answer());
        output.extend_from_slice(&self.answer_check.answer_weight.to_bytes());
        self.answer_check.write_for_seat(self.seat(), output);
    }

    /// Like [`RetainedShare::skip`], for the output of [`Self::write`].
    pub fn skip<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
        let retained = RetainedShare::skip(input)?;
        read_slice(input, Self::PENDING_LENGTH).map(|_| retained)
    }

    /// Reads [`Self::write`] from the start of `input` and advances `input` past it.
    pub fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let retained = RetainedShare::read(input)?;
        let seat = retained.seat();
        let answer = Answer::from_bytes(&read_array(input)?).ok_or(PackingError)?;
        let answer_weight = Extension::from_bytes(read_array(input)?).ok_or(PackingError)?;
        let mut answer_check = AnswerCheck::read_for_seat(seat, input)?;
        answer_check.answer_weight = answer_weight;
        answer_check.hashes[seat.index()] =
            answer.hash(answer_check.get_consistency_value(seat, &answer));
        Ok(Self { retained, answer, answer_check })
    }
}

impl fmt::Debug for Holding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Holding").field("seat", &self.seat()).finish_non_exhaustive()
    }
}
