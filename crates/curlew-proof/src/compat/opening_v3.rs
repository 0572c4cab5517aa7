//! The sharing of format version 3 and what the versions 1 and 2 have in common with it. Their openings stay valid
//! and can be created again.
//!
//! Its record repeats the padding key. Its witness has a slope for each pair of keys, and 4 octal digits
//! for each bucket.

use curlew_crypto::{
    COMMITTEE_SIZE, Digest, Element, Extension, HashDomain, Seat, Secret, SecretWords, StripeHashes,
};
use curlew_rules::{Payment, PublicTerms};

use super::opening_v1;
use crate::commitment::{DealerRandomness, check_payment, share_vector};
use crate::hidden::{SeatRandomness, write_authenticators};
use crate::layout::{FormatSizes, Layout};
use crate::opening::{OpeningVersion, SeatOpening};
use crate::witness::{write_common_words, write_one_hots};
use crate::{CommitError, CompiledPolicy};

const DIGIT_BITS: usize = 3;

/// Returns the terms of `payment`, its layout and its vector, whose hidden words are zero.
pub(crate) fn encode_payment(
    policy: &CompiledPolicy,
    payment: &Payment,
) -> Result<(PublicTerms, Layout, SecretWords), CommitError> {
    let (terms, limit) = check_payment(policy, payment)?;
    let (rules, key_count) = (policy.policy(), terms.size_class.key_count());
    let sizes = FormatSizes {
        separation: key_count * (key_count - 1),
        one_hots: 28 * key_count,
        mask_product: 0,
        masks: 42 + 8 * key_count,
        messages: 0,
    };
    let layout =
        Layout::from_sizes(key_count, rules.member_count(), rules.largest_bucket_size(), sizes);
    let mut words = SecretWords::zeroed(layout.word_count());
    let keys = rules.pad_screening_keys(payment, key_count);
    write_common_words(policy, &layout, payment, &keys, limit, &mut words);
    write_one_hots(&keys, DIGIT_BITS, &mut words[layout.one_hots.clone()]);
    write_slopes(&layout, &mut words);
    Ok((terms, layout, words))
}

/// Writes, per pair of keys, the difference of remainder + i * bucket divided by that of the fingerprints.
fn write_slopes(layout: &Layout, words: &mut [Element]) {
    let (keys, remainders) = (layout.get_keys(words), &words[layout.remainders.clone()]);
    let pairs = (1..keys.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut inverses = Vec::from_iter(pairs.clone().map(|(a, b)| keys[a][1] - keys[b][1]));
    Element::invert_all(&mut inverses);
    let get_value = |index: usize| Extension::new(remainders[index], keys[index][0]);
    let slopes =
        pairs.zip(inverses).map(|((a, b), inverse)| (get_value(a) - get_value(b)) * inverse);
    let slopes = Vec::from_iter(slopes);
    words[layout.separation.clone()].copy_from_slice(Extension::as_words(&slopes));
}

/// Returns each seat's opening that the `commit` of `version` gave for the other arguments.
pub(crate) fn create_seat_openings(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    version: OpeningVersion,
) -> Result<[SeatOpening; COMMITTEE_SIZE], CommitError> {
    let (terms, layout, mut words) = encode_payment(policy, payment)?;
    let padded_keys = policy.policy().pad_screening_keys(payment, layout.key_count);
    let randomness = DealerRandomness::new(policy, payment, &terms, &padded_keys, seed);
    write_authenticators(&layout, terms.kind, randomness.get_tag_keys(group_key), &mut words);
    if version == OpeningVersion::One {
        return Ok(opening_v1::create_seat_openings(&layout, &words, &randomness));
    }
    let keys = randomness.create_seat_keys();
    let seats = keys.each_ref().map(SeatRandomness::new);
    let shares = share_vector(&layout, &seats, &mut words);
    Ok(Seat::ALL.map(|seat| {
        let (index, start) = (seat.index(), layout.get_witness_section().get_byte_count(seat));
        let hidden_digest = hash_hidden_share(&keys[index], &shares[index][start..]);
        SeatOpening { witness_key: seats[index].get_witness_key(), hidden_digest }
    }))
}

pub(crate) fn hash_hidden_share(seat_key: &Secret, explicit_bytes: &[u8]) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/hidden");
    DOMAIN.create_hasher().absorb_parts([seat_key.expose()]).absorb(explicit_bytes).digest()
}

pub(crate) fn hash_share(opening: &SeatOpening, witness_bytes: &[u8]) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/share");
    let salt = [&opening.witness_key.expose()[..], &opening.hidden_digest.0];
    let hasher = DOMAIN.create_hasher().absorb_parts(salt);
    StripeHashes::<384>::new(&[witness_bytes]).absorb_section(hasher, witness_bytes).digest()
}
