//! A linear combination of word vectors, in a form that compiles to 32-bit vector multiplications.

use super::vectorize;
use crate::field::MODULUS_BITS;
use crate::{Element, MODULUS};

const LIMB_BITS: usize = 21;
const LIMB_COUNT: usize = 3;
/// Each row adds less than 2^53 + 2^50 to a 64-bit sum.
const MAX_ROW_COUNT: usize = 1024;

/// Writes the sum of `weights[k]` times row k to `output`. `rows` has the rows one after another,
/// each of the length of `output`.
///
/// # Panics
/// If `output` is empty, or if there is not one row for each of at most 1,024 `weights`.
pub fn combine_rows(rows: &[Element], weights: &[Element], output: &mut [Element]) {
    assert!(weights.len() <= MAX_ROW_COUNT);
    assert_eq!(rows.len(), weights.len() * output.len());
    let mut sums = vec![0u64; LIMB_COUNT * output.len()];
    let (low_sums, sums) = sums.split_at_mut(output.len());
    let (middle_sums, high_sums) = sums.split_at_mut(output.len());
    vectorize(
        #[inline(always)]
        move || {
            for (row, &weight) in rows.chunks_exact(output.len()).zip(weights) {
                // The weights of a word's low and high 32 bits.
                let (first, second) = (split_limbs(weight), split_limbs(weight * Element(1 << 32)));
                let sums = low_sums.iter_mut().zip(&mut *middle_sums).zip(&mut *high_sums);
                for (((low, middle), high), &Element(word)) in sums.zip(row) {
                    let halves = [u64::from(word as u32), word >> 32];
                    *low += halves[0] * first[0] + halves[1] * second[0];
                    *middle += halves[0] * first[1] + halves[1] * second[1];
                    *high += halves[0] * first[2] + halves[1] * second[2];
                }
            }
            let sums = low_sums.iter().zip(&*middle_sums).zip(&*high_sums);
            for (((&low, &middle), &high), word) in sums.zip(output) {
                let sum = shift_left(middle, LIMB_BITS) + shift_left(high, 2 * LIMB_BITS);
                *word = Element::new(shift_left(low, 0) + sum);
            }
        },
    );
}

#[inline(always)]
fn split_limbs(Element(word): Element) -> [u64; LIMB_COUNT] {
    [word % (1 << LIMB_BITS), (word >> LIMB_BITS) % (1 << LIMB_BITS), word >> (2 * LIMB_BITS)]
}

/// Returns a value below 2^62 that is congruent to `value * 2^bit_count`.
#[inline(always)]
fn shift_left(value: u64, bit_count: usize) -> u64 {
    (value << bit_count & MODULUS) + (value >> (MODULUS_BITS - bit_count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Secret, expand_key};

    #[test]
    fn combination_matches_scalar_arithmetic_for_random_and_extreme_words() {
        for row_count in [0, 1, 37, MAX_ROW_COUNT] {
            for is_random in [false, true] {
                let mut words = vec![Element(MODULUS - 1); 25 * row_count];
                if is_random {
                    expand_key(&Secret::from([1; 32]), &mut words);
                }
                let (weights, rows) = words.split_at(row_count);
                let mut actual = [Element::ONE; 24];
                combine_rows(rows, weights, &mut actual);
                let expected: [Element; 24] = std::array::from_fn(|column| {
                    rows.chunks(24).zip(weights).map(|(row, &weight)| row[column] * weight).sum()
                });
                assert_eq!(actual, expected, "{row_count} rows");
            }
        }
    }
}
