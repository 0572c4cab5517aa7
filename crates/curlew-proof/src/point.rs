//! The multilinear Lagrange basis at the sumcheck's final point.

use curlew_crypto::Extension;
use curlew_crypto::vector::{add_scaled, dot};

use crate::layout::{CLAIMED_DIGIT_COUNT, DIGIT_BITS, RADIX, ROUND_COUNT};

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

    /// Returns the weights that evaluate a table of `length` entries at the point.
    pub fn list_weights(&self, length: usize) -> Vec<Extension> {
        let mut weights = vec![Extension::ZERO; length];
        for (run, &scalar) in weights.chunks_mut(RUN_LENGTH).zip(&self.digits[2]) {
            add_scaled(run, &self.run, scalar);
        }
        weights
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
