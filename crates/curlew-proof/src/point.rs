//! The multilinear Lagrange basis at the sumcheck's final point.

use curlew_crypto::vector::{add_scaled, dot, dot_words, multiply};
use curlew_crypto::{Element, Extension};

use crate::circuit::MAX_ROW_COUNT;
use crate::layout::{BIT_COUNT, CLAIMED_DIGIT_COUNT, DIGIT_BITS, RADIX, ROUND_COUNT};

/// The number of buckets that differ only in their first two digits.
pub(crate) const RUN_LENGTH: usize = RADIX * RADIX;

/// The factors of the basis.
pub(crate) struct Basis {
    /// The basis of each digit.
    pub digits: [[Extension; RADIX]; CLAIMED_DIGIT_COUNT],
    /// The basis of the first two digits together.
    pub run: [Extension; RUN_LENGTH],
}

impl Basis {
    pub fn new(point: &[Extension; ROUND_COUNT]) -> Self {
        let digits = std::array::from_fn(|index| expand_digit(&point.as_chunks().0[index]));
        Self { run: expand_run(&digits[0], &digits[1]), digits }
    }
}

/// A weight for each row, as the product of one within its run and one for the run. The products
/// are never computed, because that costs more than using them.
pub(crate) struct FactorWeights {
    within_run: [Extension; RUN_LENGTH],
    by_run: [Extension; MAX_ROW_COUNT.div_ceil(RUN_LENGTH)],
}

impl FactorWeights {
    /// The weights that evaluate a table at the point of `basis`.
    #[inline]
    pub fn new(basis: &Basis) -> Self {
        let by_run = *basis.digits[2].first_chunk().expect("the rows fit in the hypercube");
        Self { within_run: basis.run, by_run }
    }

    /// Multiplies the weight of row j by `powers[j]`, which is the j-th power of one element.
    pub fn scale(&mut self, powers: &[Extension]) {
        multiply(&mut self.within_run, powers);
        for (weight, &power) in
            self.by_run.iter_mut().zip(powers.iter().step_by(RUN_LENGTH)).skip(1)
        {
            *weight *= power;
        }
    }

    /// Returns the weighted sum of the factors of the bit rows and of the `others` after them.
    pub fn evaluate(&self, bits: &[Element], others: &[Extension]) -> Extension {
        const { assert!(BIT_COUNT / RUN_LENGTH == 1) };
        let weights = &self.within_run;
        let (first_bits, second_bits) = bits.split_at(RUN_LENGTH);
        let (second, later) = others.split_at(others.len().min(2 * RUN_LENGTH - BIT_COUNT));
        let second_sum =
            dot_words(second_bits, weights) + dot(second, &weights[second_bits.len()..]);
        let later_sums = later.chunks(RUN_LENGTH).map(|run| dot(run, weights));
        let sums = [dot_words(first_bits, weights), second_sum].into_iter().chain(later_sums);
        sums.zip(self.by_run).map(|(sum, weight)| sum * weight).sum()
    }
}

/// Returns the basis of one digit at its `coordinates`.
#[inline]
pub(crate) fn expand_digit(coordinates: &[Extension; DIGIT_BITS]) -> [Extension; RADIX] {
    let mut weights = [Extension::ZERO; RADIX];
    [weights[0], weights[1]] = [Extension::ONE - coordinates[0], coordinates[0]];
    for (bit_index, &coordinate) in coordinates.iter().enumerate().skip(1) {
        for low in 0..1 << bit_index {
            let high_weight = weights[low] * coordinate;
            weights[low + (1 << bit_index)] = high_weight;
            weights[low] = weights[low] - high_weight;
        }
    }
    weights
}

/// Returns the basis of the first two digits from the basis of each.
pub(crate) fn expand_run(
    first: &[Extension; RADIX],
    second: &[Extension; RADIX],
) -> [Extension; RUN_LENGTH] {
    let mut weights = [Extension::ZERO; RUN_LENGTH];
    for (output, &scalar) in weights.chunks_exact_mut(RADIX).zip(second) {
        add_scaled(output, first, scalar);
    }
    weights
}

/// Returns the inner products of the first `RADIX` consecutive runs of `values` with `weights`.
pub(crate) fn fold_runs(values: &[Extension], weights: &[Extension]) -> [Extension; RADIX] {
    std::array::from_fn(|run| dot(weights, &values[run * weights.len()..]))
}
