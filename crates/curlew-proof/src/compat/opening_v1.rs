//! The sharing of format version 1, whose openings stay valid and can be created again.
//!
//! Its masks follow the witness, and the opening reveals them. Its hidden section has the
//! authenticator, a repair key and a repair tag of the record and of the flow, then the blinding.

use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat};

use super::opening_v3::hash_hidden_share;
use crate::authenticator::TaggedVector;
use crate::commitment::{DealerRandomness, share_section};
use crate::hidden::{FIXED_WORD_COUNT, SeatRandomness};
use crate::layout::{Layout, Section};
use crate::opening::SeatOpening;

const HIDDEN_SECTION: Section =
    Section { random_start: FIXED_WORD_COUNT - 2, word_count: FIXED_WORD_COUNT };

pub(crate) fn get_witness_section(layout: &Layout) -> Section {
    let random_start = layout.hidden.start;
    Section { random_start, word_count: random_start + layout.masks.len() }
}

/// Returns each seat's opening of the plaintext vector `words`, which has its authenticators.
pub(crate) fn create_seat_openings(
    layout: &Layout,
    words: &[Element],
    randomness: &DealerRandomness,
) -> [SeatOpening; COMMITTEE_SIZE] {
    let mut hidden = zeroize::Zeroizing::new([Element::ZERO; FIXED_WORD_COUNT]);
    let trailers = Extension::from_words_mut(&mut hidden[..]).as_chunks_mut().0;
    for (vector, trailer) in TaggedVector::ALL.into_iter().zip(trailers) {
        let key = randomness.get_other_keys()[vector as usize];
        let authenticator = layout.get_authenticators(words)[vector as usize];
        let elements = Extension::from_words(&words[layout.retained.get_vector(vector)]).iter();
        let tag =
            elements.rfold(authenticator * key, |partial, &element| (partial + element) * key);
        *trailer = [authenticator, key, tag];
    }
    let keys = randomness.create_seat_keys();
    let seats = keys.each_ref().map(SeatRandomness::new);
    let expand = |seat: Seat, output: &mut [Element]| {
        let start = HIDDEN_SECTION.get_explicit_word_count(seat);
        output.copy_from_slice(&seats[seat.index()].get_fixed_words()[start..]);
    };
    let mut bytes = Default::default();
    share_section(HIDDEN_SECTION, &mut hidden[..], expand, |_| (), &mut bytes);
    std::array::from_fn(|index| SeatOpening {
        witness_key: seats[index].get_witness_key(),
        hidden_digest: hash_hidden_share(&keys[index], &bytes[index]),
    })
}
