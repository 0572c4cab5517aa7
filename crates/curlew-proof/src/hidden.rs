//! The hidden words: the end of the vector, which the opening of a commitment does not reveal.
//!
//! The receiving member gets the opening and may collude with 3 holders, so whatever protects the
//! sender's other payments must be shared with other randomness. That includes the blinding: the
//! published consistency value is linear in the vector, and would otherwise give the group's key.

use std::ops::Range;

use curlew_crypto::{Digest, Element, Extension, HashDomain, Secret, expand_key};
use curlew_rules::TransactionKind;
use zeroize::Zeroizing;

use crate::authenticator::create_authenticator;
use crate::layout::{Layout, Section};
use crate::repair_tag::{ShortHash, TaggedVector, compute_repair_tag};

/// The number of elements that follow a record or a flow: its authenticator, its repair key and
/// its repair tag.
pub const VECTOR_TRAILER_LENGTH: usize = 3;
pub(crate) const TRAILER_WORD_COUNT: usize = 2 * VECTOR_TRAILER_LENGTH;

/// The record's trailer, the flow's trailer, then the blinding.
pub(crate) const HIDDEN_SECTION: Section =
    Section { random_start: 2 * TRAILER_WORD_COUNT, word_count: 2 * TRAILER_WORD_COUNT + 2 };

pub(crate) const KEY_WORD_COUNT: usize = 4;
const SALT_START: usize = KEY_WORD_COUNT + HIDDEN_SECTION.word_count;

/// Returns the key that consists of the first pseudorandom `words`.
pub(crate) fn create_key(words: &[Element]) -> Secret {
    let words: [_; KEY_WORD_COUNT] =
        std::array::from_fn(|index| words[index].value().to_le_bytes());
    Secret::from(<[u8; 32]>::try_from(words.as_flattened()).expect("4 words of 8 bytes"))
}

/// Returns the indices of the trailer of `vector` among the hidden words.
pub(crate) fn get_trailer_range(vector: TaggedVector) -> Range<usize> {
    let start = vector as usize * TRAILER_WORD_COUNT;
    start..start + TRAILER_WORD_COUNT
}

/// The expansion of a seat's key.
pub(crate) struct SeatRandomness(Zeroizing<[Element; SALT_START + 2]>);

impl SeatRandomness {
    pub fn new(seat_key: &Secret) -> Self {
        let mut words = Zeroizing::new([Element::ZERO; _]);
        expand_key(seat_key, &mut words[..]);
        Self(words)
    }

    /// Returns the key that expands to the seat's other pseudorandom words. The opening reveals it.
    pub fn get_witness_key(&self) -> Secret {
        create_key(&self.0[..])
    }

    /// Returns the salt of the seat's answer.
    pub fn get_answer_salt(&self) -> ShortHash {
        Extension::from_words(&self.0[SALT_START..])[0].to_bytes()
    }

    /// The seat's shares of the hidden words that it does not receive explicitly, at their indices.
    pub fn hidden_words(&self) -> &[Element] {
        &self.0[KEY_WORD_COUNT..SALT_START]
    }

    /// Writes the whole share of a seeded seat to `words`.
    pub fn expand_share(&self, words: &mut [Element]) {
        let (opened, hidden) = words.split_at_mut(words.len() - HIDDEN_SECTION.word_count);
        expand_key(&self.get_witness_key(), opened);
        hidden.copy_from_slice(self.hidden_words());
    }
}

/// Hashes a seat's hidden share. The opening reveals the digest, so the key is its salt.
pub(crate) fn hash_hidden_share(seat_key: &Secret, explicit_bytes: &[u8]) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/hidden");
    DOMAIN.create_hasher().absorb_parts([seat_key.expose()]).absorb(explicit_bytes).digest()
}

/// Writes the authenticators of the record and of the flow in `words` under their `keys`.
pub(crate) fn write_authenticators(
    layout: &Layout,
    kind: TransactionKind,
    [record_key, flow_key]: [Element; 2],
    words: &mut [Element],
) {
    let flow = &words[layout.retained.flow.clone()];
    let authenticators = [
        create_authenticator(&words[layout.retained.record.clone()], record_key),
        match kind {
            TransactionKind::Payment => create_authenticator(flow, flow_key),
            // A checkpoint keeps only the sum of the entries of a statement's part.
            TransactionKind::Statement { .. } => {
                let sum = Extension::from_words(flow).iter().copied().sum();
                create_authenticator(Extension::as_words(&[sum]), flow_key)
            }
        },
    ];
    for (vector, authenticator) in TaggedVector::ALL.into_iter().zip(authenticators) {
        Extension::from_words_mut(&mut words[layout.get_trailer(vector)])[0] = authenticator;
    }
}

/// Writes the repair `keys` of the record and of the flow in `words`, and their tags.
pub(crate) fn write_repair_tags(layout: &Layout, keys: [Extension; 2], words: &mut [Element]) {
    for (vector, key) in TaggedVector::ALL.into_iter().zip(keys) {
        let elements = Extension::from_words(&words[layout.retained.get_vector(vector)]);
        let authenticator = Extension::from_words(&words[layout.get_trailer(vector)])[0];
        let tag = compute_repair_tag(elements, authenticator, key);
        Extension::from_words_mut(&mut words[layout.get_trailer(vector)])[1..]
            .copy_from_slice(&[key, tag]);
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Seat;

    use super::*;

    #[test]
    fn hidden_digest_depends_on_each_byte_of_the_key_and_of_the_share() {
        for seat in Seat::ALL {
            let length = size_of::<Digest>() + HIDDEN_SECTION.get_byte_count(seat);
            let compute_digest = |changed_index: Option<usize>| {
                let bytes =
                    Vec::from_iter((0..length).map(|at| u8::from(Some(at) == changed_index)));
                let (&key, explicit_bytes) = bytes.split_first_chunk().unwrap();
                hash_hidden_share(&Secret::from(key), explicit_bytes)
            };
            for index in 0..length {
                assert_ne!(compute_digest(Some(index)), compute_digest(None), "{seat:?}, {index}");
            }
        }
    }
}
