//! The dealer's plaintext vector: the record, the flow and the values that prove the rules.

use arrayvec::ArrayVec;
use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_AMOUNT, MAX_SCREENING_KEY_COUNT, Payment, Policy, ScreeningKey};

use crate::CompiledPolicy;
use crate::layout::{BIT_COUNT, DIGIT_BITS, LIMB_BITS, Layout, split_limbs};
use crate::policy::{KeyWords, multiply_by_root};

/// The result of [`Policy::pad_screening_keys`].
pub(crate) type PaddedKeys = ArrayVec<ScreeningKey, MAX_SCREENING_KEY_COUNT>;

/// Returns the screening keys of a record.
///
/// The proof needs distinct fingerprints. A key that repeats an earlier one, as padding does, is therefore replaced
/// with an unlisted key in the bucket of [`ScreeningKey::PADDING`], with the least unused fingerprint.
fn list_record_keys(policy: &Policy, padded_keys: &[ScreeningKey]) -> PaddedKeys {
    let mut replacements = (1..)
        .map(|fingerprint| ScreeningKey { fingerprint, ..ScreeningKey::PADDING })
        .filter(|&key| padded_keys.iter().all(|it| it.fingerprint != key.fingerprint))
        .filter(|&key| !policy.is_listed(key));
    let select_key = |(index, key)| match padded_keys[..index].contains(key) {
        true => replacements.next().expect("a list is shorter than the range of fingerprints"),
        false => *key,
    };
    padded_keys.iter().enumerate().map(select_key).collect()
}

/// Writes everything but the hidden words to `words`, which must be zero.
pub(crate) fn write_witness(
    policy: &CompiledPolicy,
    layout: &Layout,
    payment: &Payment,
    padded_keys: &[ScreeningKey],
    limit: u64,
    words: &mut [Element],
) {
    let keys = list_record_keys(policy.policy(), padded_keys);
    write_common_words(policy, layout, payment, &keys, limit, words);
    write_one_hots(&keys, DIGIT_BITS, &mut words[layout.one_hots.clone()]);
    write_separation(layout, words);
}

/// Writes the words that every version of an opening has.
pub(crate) fn write_common_words(
    policy: &CompiledPolicy,
    layout: &Layout,
    payment: &Payment,
    keys: &[ScreeningKey],
    limit: u64,
    words: &mut [Element],
) {
    let record = [payment.amount, payment.counterparty.0.into()]
        .into_iter()
        .chain(keys.iter().flat_map(|key| [key.bucket.into(), key.fingerprint]));
    for (word, value) in words[layout.retained.record.clone()].iter_mut().zip(record) {
        *word = Element::new(value);
    }
    let flow = Extension::from_words_mut(&mut words[layout.retained.flow.clone()]);
    flow[usize::from(payment.counterparty.0)] = split_limbs(payment.amount);
    write_comparison(layout, payment.amount, limit, words);
    let remainders = policy.divide_buckets(keys, &mut words[layout.quotient.clone()]);
    words[layout.remainders.clone()].copy_from_slice(&remainders);
    write_derived_words(layout, words);
}

/// Writes the digits of `digit_bits` bits of each key's bucket, lowest first.
#[inline]
pub(crate) fn write_one_hots(keys: &[ScreeningKey], digit_bits: usize, words: &mut [Element]) {
    for (key, words) in keys.iter().zip(words.chunks_exact_mut(words.len() / keys.len())) {
        for (digit_index, one_hot) in words.chunks_exact_mut((1 << digit_bits) - 1).enumerate() {
            let digit = (key.bucket >> (digit_bits * digit_index)) % (1 << digit_bits);
            one_hot.iter_mut().zip(1..).for_each(|(entry, index)| *entry = (index == digit).into());
        }
    }
}

/// Writes [`Layout::separation`] for the fingerprints of the record.
pub(crate) fn write_separation(layout: &Layout, words: &mut [Element]) {
    let fingerprints: KeyWords = layout.get_keys(words).iter().map(|key| key[1]).collect();
    let (residues, coefficients) = words[layout.separation.clone()].split_at_mut(layout.key_count);
    let mut polynomial = [Element::ZERO; MAX_SCREENING_KEY_COUNT + 1];
    polynomial[0] = Element::ONE;
    residues.fill(Element::ONE);
    for (index, &root) in fingerprints.iter().enumerate() {
        multiply_by_root(&mut polynomial[..index + 2], root);
        let own_product = residues[index];
        for (product, &fingerprint) in residues.iter_mut().zip(&fingerprints) {
            *product *= fingerprint - root;
        }
        residues[index] = own_product;
    }
    Element::invert_all(residues);
    coefficients.copy_from_slice(&polynomial[..layout.key_count]);
}

/// The highest limb in which the amount and the limit differ decides, so the distance has one limb.
pub(crate) fn write_comparison(layout: &Layout, amount: u64, limit: u64, words: &mut [Element]) {
    let amount = amount & MAX_AMOUNT;
    let is_within_limit = amount <= limit;
    let has_equal_high_limbs = amount >> LIMB_BITS == limit >> LIMB_BITS;
    let shift = LIMB_BITS * usize::from(!has_equal_high_limbs);
    let distance = (amount >> shift).abs_diff(limit >> shift)
        - u64::from(!(is_within_limit & has_equal_high_limbs));
    let bits = u128::from(amount)
        | u128::from(distance) << (2 * LIMB_BITS)
        | u128::from(has_equal_high_limbs) << (BIT_COUNT - 1);
    for (index, bit) in words[layout.bits.clone()].iter_mut().enumerate() {
        *bit = (bits >> index & 1 == 1).into();
    }
    let outcome = Element::from(is_within_limit);
    words[layout.outcome.start] = outcome;
    words[layout.signed_distance] = (outcome + outcome - Element::ONE) * Element::new(distance + 1);
    words[layout.limit.clone()].copy_from_slice(Extension::as_words(&[split_limbs(limit)]));
}

/// Writes what follows from the record and the remainders: their products, the sanctions outcome
/// and the inverses.
pub(crate) fn write_derived_words(layout: &Layout, words: &mut [Element]) {
    let mut product = words[layout.remainders.start];
    for (source, target) in layout.remainders.clone().skip(1).zip(layout.remainder_products.clone())
    {
        product *= words[source];
        words[target] = product;
    }
    words[layout.outcome.start + 1] = (product != Element::ZERO).into();
    let mut inverses = [words[layout.retained.record.start], product];
    Element::invert_all(&mut inverses);
    [words[layout.amount_inverse], words[layout.product_inverse]] = inverses;
}
