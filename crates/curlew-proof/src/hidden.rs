//! The hidden words: the end of the vector, which the opening of a commitment does not reveal.
//!
//! The receiving member gets the opening and may collude with 3 holders, so whatever protects the
//! sender's other payments must be shared with other randomness. That includes the masks and the
//! blinding: the proof's public values depend on the authenticators, and would give the group's key.

use curlew_crypto::{Element, Extension, Secret, expand_key};
use curlew_rules::TransactionKind;
use zeroize::Zeroizing;

use crate::answer::ShortHash;
use crate::authenticator::rows::visit_rows;
use crate::authenticator::{TaggedVector, create_authenticator, get_tagged_flow};
use crate::layout::Layout;

/// An authenticator's key and tag.
pub(crate) const AUTHENTICATOR_WORD_COUNT: usize = 2;
/// The words of a seat key's expansion between its witness key and its salt. Stored keys stand for
/// shares of the authenticators, so their indices among these words never change.
pub(crate) const FIXED_WORD_COUNT: usize = 14;
const AUTHENTICATOR_STARTS: [usize; 2] = [0, 6];
const HIDDEN_KEY_START: usize = 2;
const MESSAGE_KEY_START: usize = 8;

pub(crate) const KEY_WORD_COUNT: usize = 4;
const SALT_START: usize = KEY_WORD_COUNT + FIXED_WORD_COUNT;

/// Returns the key that consists of the first pseudorandom `words`.
pub(crate) fn create_key(words: &[Element]) -> Secret {
    let words: [_; KEY_WORD_COUNT] =
        std::array::from_fn(|index| words[index].value().to_le_bytes());
    Secret::from(<[u8; 32]>::try_from(words.as_flattened()).expect("4 words of 8 bytes"))
}

/// The expansion of a seat's key.
#[derive(Clone)]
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

    pub fn get_fixed_words(&self) -> &[Element] {
        &self.0[KEY_WORD_COUNT..SALT_START]
    }

    /// Returns a seeded seat's share of the authenticator of `vector`.
    pub fn get_authenticator(&self, vector: TaggedVector) -> &[Element] {
        &self.get_fixed_words()[AUTHENTICATOR_STARTS[vector as usize]..][..AUTHENTICATOR_WORD_COUNT]
    }

    /// Writes the seat's pseudorandom shares of the hidden words after the authenticators.
    pub fn expand_hidden_words(&self, words: &mut [Element]) {
        expand_key(&create_key(&self.get_fixed_words()[HIDDEN_KEY_START..]), words);
    }

    /// Writes a seeded seat's shares of all hidden words.
    pub fn expand_hidden_section(&self, words: &mut [Element]) {
        let (authenticators, others) = words.split_at_mut(2 * AUTHENTICATOR_WORD_COUNT);
        let outputs = authenticators.chunks_exact_mut(AUTHENTICATOR_WORD_COUNT);
        for (output, vector) in outputs.zip(TaggedVector::ALL) {
            output.copy_from_slice(self.get_authenticator(vector));
        }
        self.expand_hidden_words(others);
    }

    /// Writes a seeded seat's shares of the messages.
    pub fn expand_messages(&self, words: &mut [Element]) {
        expand_key(&create_key(&self.get_fixed_words()[MESSAGE_KEY_START..]), words);
    }

    /// Writes a seeded seat's shares of all `words` before the messages.
    pub fn expand_share(&self, layout: &Layout, words: &mut [Element]) {
        let (witness, hidden) = words[..layout.hidden.end].split_at_mut(layout.hidden.start);
        expand_key(&self.get_witness_key(), witness);
        self.expand_hidden_section(hidden);
    }
}

/// Writes the authenticators of the record and of the flow in `words` under their keys, and the
/// words that prove their tags.
pub(crate) fn write_authenticators(
    layout: &Layout,
    kind: TransactionKind,
    [record_key, flow_key]: [Element; 2],
    words: &mut [Element],
) {
    let (words, intermediates) = words.split_at_mut(layout.tag_intermediates.start);
    let retained = &layout.retained;
    let authenticators = [
        create_authenticator(&words[retained.record.clone()], record_key),
        create_authenticator(&get_tagged_flow(kind, &words[retained.flow.clone()]), flow_key),
    ];
    words[layout.authenticators.clone()].copy_from_slice(Extension::as_words(&authenticators));
    visit_rows(&mut intermediates.iter_mut(), retained, kind, words, &authenticators);
}

#[cfg(test)]
mod tests {
    use curlew_crypto::{Digest, Seat};

    use super::*;
    use crate::share_tree::{ShareSections, hash_shares};

    #[test]
    fn hidden_digest_depends_on_each_byte_of_the_key_and_of_the_share() {
        for seat in Seat::ALL {
            let length = size_of::<Digest>()
                + Layout::new(2, 40, 0).get_hidden_section().get_byte_count(seat);
            let compute_digest = |changed_index: Option<usize>| {
                let bytes =
                    Vec::from_iter((0..length).map(|at| u8::from(Some(at) == changed_index)));
                let (&key, explicit_bytes) = bytes.split_first_chunk().unwrap();
                let (key, witness_key) = (&Secret::from(key), Secret::from([0; 32]));
                let share = ShareSections { key, witness_key, sections: [&[], explicit_bytes] };
                hash_shares(vec![share]).next().unwrap().0.hidden_digest
            };
            for index in 0..length {
                assert_ne!(compute_digest(Some(index)), compute_digest(None), "{seat:?}, {index}");
            }
        }
    }
}
