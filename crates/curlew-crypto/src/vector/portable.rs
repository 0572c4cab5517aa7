//! The vector operations in scalar arithmetic. Slices have matching lengths.

use std::ops::Range;

use super::rows::{WordGroup, get_group_range};
use super::{GROUP_BYTE_COUNT, GROUP_WORD_COUNT};
use crate::field::MODULUS_BITS;
use crate::{Element, Extension, MODULUS};

/// The most products below 2^123 whose sum fits in 128 bits.
const BLOCK_LENGTH: usize = 32;

#[inline(always)]
pub fn dot(values: &[Extension], weights: &[Extension]) -> Extension {
    sum_products(values, weights, Extension::multiply_wide)
}

#[inline(always)]
pub fn dot_words(values: &[Element], weights: &[Extension]) -> Extension {
    sum_products(values, weights, |value, weight| {
        [value.multiply_wide(weight.real), value.multiply_wide(weight.imaginary)]
    })
}

pub fn dot_rows(
    groups: &[WordGroup],
    rows: &[Range<usize>],
    weights: &[Extension],
) -> Vec<Extension> {
    let get_words = |row| bytemuck::cast_slice(&groups[get_group_range(row)]);
    rows.iter().map(|row| dot_words(get_words(row), weights)).collect()
}

#[inline(always)]
pub fn multiply(values: &mut [Extension], factors: &[Extension]) {
    for (value, &factor) in values.iter_mut().zip(factors) {
        *value *= factor;
    }
}

#[inline(always)]
pub fn add_scaled(sums: &mut [Extension], terms: &[Extension], scalar: Extension) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum = scalar.multiply_add(term, *sum);
    }
}

#[inline(always)]
pub fn pack_words(words: &[Element], bytes: &mut [u8]) {
    #[inline(always)]
    fn pack_group(words: &[Element], bytes: &mut [u8]) {
        let get_word = |index: usize| words.get(index).map_or(0, |word| word.0);
        for (index, bytes) in bytes.chunks_mut(8).enumerate() {
            let next_bits = get_word(index + 1) << (MODULUS_BITS - 3 * index);
            let lane = (get_word(index) >> (3 * index) | next_bits).to_le_bytes();
            bytes.copy_from_slice(&lane[..bytes.len()]);
        }
    }

    // Whole groups have constant lengths, which compiles to plain loads and stores.
    let (groups, last_words) = words.as_chunks::<GROUP_WORD_COUNT>();
    let (group_bytes, last_bytes) = bytes.split_at_mut(groups.len() * GROUP_BYTE_COUNT);
    for (words, bytes) in groups.iter().zip(group_bytes.as_chunks_mut::<GROUP_BYTE_COUNT>().0) {
        pack_group(words, bytes);
    }
    pack_group(last_words, last_bytes);
}

#[inline(always)]
pub fn unpack_words(bytes: &[u8], words: &mut [Element]) -> bool {
    #[inline(always)]
    fn unpack_group(bytes: &[u8], words: &mut [Element]) {
        let mut previous_bits = 0;
        for (index, word) in words.iter_mut().enumerate() {
            let (mut lane, bytes) = ([0; 8], &bytes[8 * index..bytes.len().min(8 * index + 8)]);
            lane[..bytes.len()].copy_from_slice(bytes);
            let lane = u64::from_le_bytes(lane);
            word.0 = (lane << (3 * index) | previous_bits) & MODULUS;
            previous_bits = lane >> (MODULUS_BITS - 3 * index);
        }
    }

    let (groups, last_words) = words.as_chunks_mut::<GROUP_WORD_COUNT>();
    let (group_bytes, last_bytes) = bytes.split_at(groups.len() * GROUP_BYTE_COUNT);
    for (words, bytes) in groups.iter_mut().zip(group_bytes.as_chunks::<GROUP_BYTE_COUNT>().0) {
        unpack_group(bytes, words);
    }
    unpack_group(last_bytes, last_words);
    words.iter().fold(0, |carries, word| carries | (word.0 + 1)) <= MODULUS
}

#[inline(always)]
pub fn vectorize<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}

#[inline(always)]
fn sum_products<T: Copy>(
    values: &[T],
    weights: &[Extension],
    multiply: impl Fn(T, Extension) -> [u128; 2],
) -> Extension {
    let mut sum = Extension::ZERO;
    for (values, weights) in values.chunks(BLOCK_LENGTH).zip(weights.chunks(BLOCK_LENGTH)) {
        let (mut real, mut imaginary) = (0, 0);
        for (&value, &weight) in values.iter().zip(weights) {
            let product = multiply(value, weight);
            real += product[0];
            imaginary += product[1];
        }
        sum += Extension::new(Element::from_wide(real), Element::from_wide(imaginary));
    }
    sum
}
