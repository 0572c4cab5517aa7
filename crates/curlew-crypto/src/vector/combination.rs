//! A linear combination of word vectors, in a form that compiles to 32-bit vector multiplications.

use super::vectorize;
use crate::field::MODULUS_BITS;
use crate::{Element, MODULUS};

const LIMB_BITS: usize = 21;
const LIMB_COUNT: usize = 3;
/// Each term adds less than 2^53 + 2^50 to a 64-bit sum.
const MAX_TERM_COUNT: usize = 1024;

/// A weighted sum of word vectors that is reduced only at the end.
pub struct Combination {
    /// For each limb of the weights, the sum of its products with each word.
    sums: [Vec<u64>; LIMB_COUNT],
    term_count: usize,
}

impl Combination {
    /// Returns the zero vector of `word_count` words.
    pub fn new(word_count: usize) -> Self {
        Self { sums: std::array::from_fn(|_| vec![0; word_count]), term_count: 0 }
    }

    /// Adds `weight` times `words`.
    ///
    /// # Panics
    /// If `words` has another length than the sum, or the sum already has 1,024 terms.
    pub fn add_term(&mut self, words: &[Element], weight: Element) {
        let [low_sums, middle_sums, high_sums] = self.sums.each_mut().map(Vec::as_mut_slice);
        assert!(words.len() == low_sums.len() && self.term_count < MAX_TERM_COUNT);
        self.term_count += 1;
        vectorize(
            #[inline(always)]
            move || {
                // The weights of a word's low and high 32 bits.
                let (first, second) = (split_limbs(weight), split_limbs(weight * Element(1 << 32)));
                let sums = low_sums.iter_mut().zip(middle_sums).zip(high_sums);
                for (((low, middle), high), &Element(word)) in sums.zip(words) {
                    let halves = [u64::from(word as u32), word >> 32];
                    *low += halves[0] * first[0] + halves[1] * second[0];
                    *middle += halves[0] * first[1] + halves[1] * second[1];
                    *high += halves[0] * first[2] + halves[1] * second[2];
                }
            },
        );
    }

    /// Writes the sum to `words`.
    pub fn write_sum(&self, words: &mut [Element]) {
        let [low_sums, middle_sums, high_sums] = self.sums.each_ref().map(Vec::as_slice);
        vectorize(
            #[inline(always)]
            move || {
                let sums = low_sums.iter().zip(middle_sums).zip(high_sums);
                for (((&low, &middle), &high), word) in sums.zip(words) {
                    let sum = shift_left(middle, LIMB_BITS) + shift_left(high, 2 * LIMB_BITS);
                    *word = Element::new(shift_left(low, 0) + sum);
                }
            },
        );
    }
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
        for row_count in [0, 1, 37, MAX_TERM_COUNT] {
            for is_random in [false, true] {
                let mut words = vec![Element(MODULUS - 1); 25 * row_count];
                if is_random {
                    expand_key(&Secret::from([1; 32]), &mut words);
                }
                let (weights, rows) = words.split_at(row_count);
                let mut actual = [Element::ONE; 24];
                let mut combination = Combination::new(24);
                rows.chunks(24)
                    .zip(weights)
                    .for_each(|(row, &weight)| combination.add_term(row, weight));
                combination.write_sum(&mut actual);
                let expected: [Element; 24] = std::array::from_fn(|column| {
                    rows.chunks(24).zip(weights).map(|(row, &weight)| row[column] * weight).sum()
                });
                assert_eq!(actual, expected, "{row_count} rows");
            }
        }
    }
}
