//! The dealer's plaintext vector: the record, the flow and the values that prove the rules.

use curlew_crypto::{Element, Extension};
use curlew_rules::{Payment, ScreeningKey};

use crate::CompiledPolicy;
use crate::layout::{AMOUNT_BITS, DIGIT_COUNT, LIMB_BITS, Layout, get_digit};

/// Writes everything but the masks and the hidden words to `words`, which must be zero.
pub(crate) fn write_witness(
    policy: &CompiledPolicy,
    layout: &Layout,
    payment: &Payment,
    limit: u64,
    words: &mut [Element],
) {
    let keys = payment.screening_keys.iter().chain(std::iter::repeat(&ScreeningKey::PADDING));
    let keys = keys.take(layout.key_count);
    let record = [payment.amount, payment.counterparty.0.into()]
        .into_iter()
        .chain(keys.clone().flat_map(|key| [key.bucket.into(), key.fingerprint]));
    for (word, value) in words[layout.retained.record.clone()].iter_mut().zip(record) {
        *word = Element::new(value);
    }
    write_flow(layout, payment, words);
    write_comparison(layout, payment.amount, limit, words);
    write_screening(policy, layout, keys, words);
}

fn write_flow(layout: &Layout, payment: &Payment, words: &mut [Element]) {
    let limbs = [payment.amount % (1 << LIMB_BITS), payment.amount >> LIMB_BITS].map(Element::new);
    let flow = Extension::from_words_mut(&mut words[layout.retained.flow.clone()]);
    flow[usize::from(payment.counterparty.0)] = Extension::new(limbs[0], limbs[1]);
}

fn write_comparison(layout: &Layout, amount: u64, limit: u64, words: &mut [Element]) {
    let is_within_limit = amount <= limit;
    let distance = amount.abs_diff(limit) - u64::from(!is_within_limit);
    let bit_vectors = words[layout.bits.clone()].chunks_exact_mut(AMOUNT_BITS);
    for (bits, value) in bit_vectors.zip([amount, distance]) {
        for (index, bit) in bits.iter_mut().enumerate() {
            *bit = (value >> index & 1 == 1).into();
        }
    }
    words[layout.outcome.start] = is_within_limit.into();
    words[layout.limit] = Element::new(limit);
    words[layout.amount_inverse] = Element::new(amount).invert();
}

fn write_screening<'a>(
    policy: &CompiledPolicy,
    layout: &Layout,
    keys: impl Iterator<Item = &'a ScreeningKey>,
    words: &mut [Element],
) {
    let mut product = Element::ONE;
    for (key_index, key) in keys.enumerate() {
        let bucket = usize::from(key.bucket);
        for digit_index in 0..DIGIT_COUNT {
            for (entry, digit) in layout.get_one_hot(key_index, digit_index).zip(1..) {
                words[entry] = (digit == get_digit(bucket, digit_index)).into();
            }
        }
        let quotient = &mut words[layout.get_quotient(key_index)];
        let remainder = policy.divide_bucket(bucket, Element::new(key.fingerprint), quotient);
        words[layout.remainders.start + key_index] = remainder;
        product *= remainder;
        if key_index > 0 {
            words[layout.remainder_products.start + key_index - 1] = product;
        }
    }
    words[layout.product_inverse] = product.invert();
    words[layout.outcome.start + 1] = (product != Element::ZERO).into();
}
