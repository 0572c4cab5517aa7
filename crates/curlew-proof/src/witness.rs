//! The dealer's plaintext vector: the record, the flow and the values that prove the rules.

use arrayvec::ArrayVec;
use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_AMOUNT, MAX_SCREENING_KEY_COUNT, Payment};

use crate::CompiledPolicy;
use crate::layout::{
    BIT_COUNT, DIGIT_COUNT, LIMB_BITS, Layout, get_digit, get_pair_count, list_pairs, split_limbs,
};

/// Writes everything but the masks and the hidden words to `words`, which must be zero.
pub(crate) fn write_witness(
    policy: &CompiledPolicy,
    layout: &Layout,
    payment: &Payment,
    limit: u64,
    words: &mut [Element],
) {
    let keys = policy.policy().pad_screening_keys(payment, layout.key_count);
    let record = [payment.amount, payment.counterparty.0.into()]
        .into_iter()
        .chain(keys.iter().flat_map(|key| [key.bucket.into(), key.fingerprint]));
    for (word, value) in words[layout.retained.record.clone()].iter_mut().zip(record) {
        *word = Element::new(value);
    }
    let flow = Extension::from_words_mut(&mut words[layout.retained.flow.clone()]);
    flow[usize::from(payment.counterparty.0)] = split_limbs(payment.amount);
    write_comparison(layout, payment.amount, limit, words);
    for (key_index, key) in keys.iter().enumerate() {
        let bucket = usize::from(key.bucket);
        for digit_index in 0..DIGIT_COUNT {
            for (entry, digit) in layout.get_one_hot(key_index, digit_index).zip(1..) {
                words[entry] = (digit == get_digit(bucket, digit_index)).into();
            }
        }
        let quotient = &mut words[layout.quotient.clone()];
        words[layout.remainders.start + key_index] =
            policy.divide_bucket(bucket, Element::new(key.fingerprint), quotient);
    }
    write_derived_words(layout, words);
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

/// Writes what follows from the record and the remainders: their products, the sanctions outcome,
/// the inverses and the slopes.
pub(crate) fn write_derived_words(layout: &Layout, words: &mut [Element]) {
    const MAX_INVERSE_COUNT: usize = 2 + get_pair_count(MAX_SCREENING_KEY_COUNT);
    let mut product = words[layout.remainders.start];
    for (source, target) in layout.remainders.clone().skip(1).zip(layout.remainder_products.clone())
    {
        product *= words[source];
        words[target] = product;
    }
    words[layout.outcome.start + 1] = (product != Element::ZERO).into();

    let mut inverses = ArrayVec::<_, MAX_INVERSE_COUNT>::new();
    inverses.extend([words[layout.retained.record.start], product]);
    let keys = layout.get_keys(words);
    inverses.extend(list_pairs(keys.len()).map(|[first, second]| keys[first][1] - keys[second][1]));
    Element::invert_all(&mut inverses);
    [words[layout.amount_inverse], words[layout.product_inverse]] = [inverses[0], inverses[1]];
    for (index, (pair, &inverse)) in list_pairs(layout.key_count).zip(&inverses[2..]).enumerate() {
        let [first, second] = pair.map(|key_index| {
            let bucket = layout.get_keys(words)[key_index][0];
            Extension::new(words[layout.remainders.start + key_index], bucket)
        });
        Extension::from_words_mut(&mut words[layout.pair_slopes.clone()])[index] =
            (first - second) * inverse;
    }
}
