//! A seat's answer, and the public values that identify a wrong one.

use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, HashDomain, Seat, THRESHOLD};

use crate::codec::{DecodeError, read_array, read_extensions, write_extensions};

/// A truncated hash. It resists second preimages, which is all that its uses require.
pub(crate) type ShortHash = [u8; 16];

#[inline]
pub(crate) fn truncate_digest(digest: Digest) -> ShortHash {
    *digest.0.first_chunk().expect("a digest is longer than a short hash")
}

/// The number of bytes in an encoded answer.
pub const ANSWER_LENGTH: usize = 32;

/// A share of the outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Answer {
    pub value: Extension,
    /// Without it, 3 holders would find the outcome by trying 4 values against a fourth's hash.
    pub salt: ShortHash,
}

impl Answer {
    /// Hashes the answer with its seat's consistency value.
    pub fn hash(&self, consistency_value: Extension) -> ShortHash {
        static DOMAIN: HashDomain = HashDomain::new("proof/answer");
        let parts = [&self.to_bytes()[..], &consistency_value.to_bytes()];
        truncate_digest(DOMAIN.create_hasher().absorb_parts(parts).digest())
    }

    pub fn to_bytes(self) -> [u8; ANSWER_LENGTH] {
        [self.value.to_bytes(), self.salt].as_flattened().try_into().expect("2 halves of 16 bytes")
    }

    /// Returns `None` if the value is not a field element.
    pub fn from_bytes(bytes: &[u8; ANSWER_LENGTH]) -> Option<Self> {
        let halves = bytes.as_chunks().0;
        Some(Self { value: Extension::from_bytes(halves[0])?, salt: halves[1] })
    }
}

/// What a holder needs to check any seat's answer.
///
/// The hashes precede `answer_weight` in the transcript, so all answers that pass lie on one cubic.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct AnswerCheck {
    pub hashes: [ShortHash; COMMITTEE_SIZE],
    /// mu.
    pub answer_weight: Extension,
    /// U = V + mu * answer at the points 0 to 3, where V is the consistency value.
    pub cubic: [Extension; THRESHOLD],
}

impl AnswerCheck {
    /// Returns the only consistency value with which `answer` is on the cubic at `seat`.
    pub fn get_consistency_value(&self, seat: Seat, answer: &Answer) -> Extension {
        evaluate_at_seat(&self.cubic, seat) - self.answer_weight * answer.value
    }

    pub fn is_valid(&self, seat: Seat, answer: &Answer) -> bool {
        answer.hash(self.get_consistency_value(seat, answer)) == self.hashes[seat.index()]
    }

    /// Appends the cubic and the hashes of every seat but `own_seat`.
    pub fn write_for_seat(&self, own_seat: Seat, output: &mut Vec<u8>) {
        write_extensions(&self.cubic, output);
        output.extend_from_slice(self.hashes[..own_seat.index()].as_flattened());
        output.extend_from_slice(self.hashes[own_seat.index() + 1..].as_flattened());
    }

    /// Reads [`Self::write_for_seat`]. The caller sets `answer_weight` and the hash of `own_seat`.
    pub fn read_for_seat(own_seat: Seat, input: &mut &[u8]) -> Result<Self, DecodeError> {
        let mut cubic = [Extension::ZERO; THRESHOLD];
        read_extensions(input, &mut cubic)?;
        let mut hashes = [ShortHash::default(); COMMITTEE_SIZE];
        for seat in Seat::ALL.into_iter().filter(|&seat| seat != own_seat) {
            hashes[seat.index()] = read_array(input)?;
        }
        Ok(Self { hashes, answer_weight: Extension::ZERO, cubic })
    }
}
