//! The affine functions, fixed by a bundle's challenges, that map a share to an answer.
//!
//! Published values are added to the shares along the cubic that is 1 at the secret and 0 at the
//! seats 1 to 3. Those seats therefore need only a [`ProofSummary`], and none of the messages.

use curlew_crypto::vector::{dot, dot_short, dot_words, multiply};
use curlew_crypto::{Digest, Element, Extension};

use crate::circuit::{Circuit, KeyValues};
use crate::layout::{
    BIT_COUNT, CLAIMED_DIGIT_COUNT, ONE_HOT_LENGTH, OneHot, RADIX, ROUND_COUNT, get_claim_count,
};
use crate::point::Basis;

/// The challenges that the proofs of one bundle share.
#[derive(Clone, Copy)]
pub(crate) struct ProofChallenges {
    /// lambda: its powers scale the lookups.
    pub lookup_scale: Extension,
    /// r: one per sumcheck round.
    pub point: [Extension; ROUND_COUNT],
    /// tau: the weight of the masks in the claims.
    pub mask_weight: Extension,
    /// nu: its powers combine the checks.
    pub check_weight: Extension,
}

/// The public values that determine the weights of a bundle's answers.
pub(crate) struct Query {
    pub challenges: ProofChallenges,
    /// The basis at the point of `challenges`.
    pub basis: Basis,
    /// Each row of the bucket table at that point.
    pub hint: [Extension; RADIX],
}

/// What the answers of the seats 1 to 3 take from one proof.
#[derive(Clone)]
pub(crate) struct ProofSummary {
    /// The hash of the messages and the claims.
    pub digest: Digest,
    /// The claim for the left factors, then per key the product of the claims for its digits.
    pub multipliers: Vec<Extension>,
}

impl ProofSummary {
    pub fn new(digest: Digest, claims: &[Extension]) -> Self {
        let digit_claims = claims[1..].as_chunks::<CLAIMED_DIGIT_COUNT>().0.iter();
        let products = digit_claims.map(|&[first, second, third]| first * second * third);
        Self { digest, multipliers: [claims[0]].into_iter().chain(products).collect() }
    }
}

/// The long affine functions of a share: its consistency value, the terms of its answer that have no
/// multiplier and no limit, and the term of the first multiplier.
pub(crate) type ShareValues = [Extension; 3];

/// The weights of the answers of a bundle's transactions whose circuits are of one class.
///
/// On the plaintext vector, the answer is the outcome plus a random combination of errors that are
/// all zero for an honest dealer: each claim's, and that of the sumcheck's final equation.
pub(crate) struct AnswerWeights<'a> {
    circuit: &'a Circuit<'a>,
    lookup_scales: KeyValues,
    /// By row, the weights of the left factors and those of the right factors.
    factor_weights: [Vec<Extension>; 2],
    /// The weighted sum of the constants in the right factors of the bit rows.
    right_constant: Extension,
    /// The weights of the sums of the left factors, of the right factors and of the outputs.
    column_weights: [Extension; 3],
    limit_weight: Extension,
    /// Scratch space for the 3 columns of the rows.
    rows: Vec<Extension>,
    /// The weight of each word of the one-hot vectors. That of a key's last digit is zero.
    one_hot_weights: Vec<Extension>,
    one_hot_constant: Extension,
    /// Per key, the term of its multiplier: a constant, then the weights of its last digit.
    last_digit_weights: Vec<[Extension; RADIX]>,
    /// nu^2, nu^3 and so on, indexed by claim.
    claim_weights: Vec<Extension>,
    mask_weights: Vec<Extension>,
}

impl<'a> AnswerWeights<'a> {
    pub fn new(circuit: &'a Circuit<'a>, Query { challenges, basis, hint }: &Query) -> Self {
        let (layout, key_count) = (circuit.layout, circuit.layout.key_count);
        let ProofChallenges { lookup_scale, point, mask_weight, check_weight } = *challenges;

        let right_weights = basis.list_weights(layout.row_count);
        let mut left_weights = right_weights.clone();
        multiply(&mut left_weights, &circuit.challenges.row_weights);

        // The values of the quotients are read by the rows.
        let mut mask_weights = Vec::with_capacity(layout.masks.len() / 2);
        mask_weights.resize(key_count - 1 + 2 * ROUND_COUNT, Extension::ZERO);
        // A round with coefficients c0 and c2 maps the sum K to r * K + (1 - 2r) * c0 + (r^2 - r) * c2.
        let mut sum_weight = check_weight;
        for (weights, &coordinate) in mask_weights.rchunks_exact_mut(2).zip(point.iter().rev()) {
            let next_sum_weight = sum_weight * coordinate;
            weights[0] = sum_weight - next_sum_weight - next_sum_weight;
            weights[1] = next_sum_weight * coordinate - next_sum_weight;
            sum_weight = next_sum_weight;
        }
        mask_weights.extend(scale_powers(check_weight, mask_weight).take(CLAIMED_DIGIT_COUNT));
        let claim_weights: Vec<_> =
            scale_powers(check_weight, check_weight).take(get_claim_count(key_count)).collect();
        mask_weights.extend(claim_weights.iter().map(|&weight| weight * mask_weight));

        let mut one_hot_weights = Vec::with_capacity(layout.one_hots.len());
        let mut one_hot_constant = Extension::ZERO;
        for scales in claim_weights[1..].chunks_exact(CLAIMED_DIGIT_COUNT) {
            for (digit, &scale) in basis.digits.iter().zip(scales) {
                let [constant, weights @ ..] = get_one_hot_weights(digit, scale);
                one_hot_constant += constant;
                one_hot_weights.extend(weights);
            }
            one_hot_weights.extend([Extension::ZERO; ONE_HOT_LENGTH]);
        }
        let lookup_scales = circuit.get_lookup_scales(lookup_scale);
        let last_digit_weights = (lookup_scales.iter().zip(circuit.get_row_weights()))
            .map(|(&scale, &weight)| get_one_hot_weights(hint, -check_weight * scale * weight))
            .collect();
        Self {
            circuit,
            lookup_scales,
            right_constant: -right_weights[..BIT_COUNT].iter().copied().sum::<Extension>(),
            factor_weights: [left_weights, right_weights],
            column_weights: [claim_weights[0], -check_weight, sum_weight],
            limit_weight: sum_weight * circuit.get_row_weights()[circuit.get_limit_row()],
            rows: vec![Extension::ZERO; 3 * (layout.row_count - BIT_COUNT)],
            one_hot_weights,
            one_hot_constant,
            last_digit_weights,
            claim_weights,
            mask_weights,
        }
    }

    /// Returns the weighted sum of `claims`. An answer is [`Self::combine_values`] less its share of it.
    pub fn combine_claims(&self, claims: &[Extension]) -> Extension {
        dot(claims, &self.claim_weights)
    }

    /// Applies the weights to `words`, in which the messages have replaced their masks.
    pub fn compute_values(&mut self, words: &[Element]) -> ShareValues {
        let (circuit, layout) = (self.circuit, self.circuit.layout);
        let (left, others) = self.rows.split_at_mut(layout.row_count - BIT_COUNT);
        let (right, output) = others.split_at_mut(left.len());
        circuit.write_rows(words, &self.lookup_scales, [left, right, output]);
        let evaluate_factors = |factors: &[Extension], weights: &[Extension]| {
            dot_words(&words[layout.bits.clone()], weights) + dot(factors, &weights[BIT_COUNT..])
        };
        let [left_weight, right_weight, output_weight] = self.column_weights;
        let plain_terms = Extension::from_words(&words[layout.outcome.clone()])[0]
            + left_weight * evaluate_factors(left, &self.factor_weights[0])
            + output_weight * dot(output, circuit.get_row_weights())
            + self.one_hot_constant
            + dot_words(&words[layout.one_hots.clone()], &self.one_hot_weights)
            + dot(Extension::from_words(&words[layout.masks.clone()]), &self.mask_weights);
        let right_value = evaluate_factors(right, &self.factor_weights[1]) + self.right_constant;
        [compute_consistency_value(circuit, words), plain_terms, right_weight * right_value]
    }

    /// Adds up the terms of the answer of a share with these values, `limit_product` and `last_digits`.
    pub fn combine_values<'b>(
        &self,
        limit_product: Extension,
        last_digits: impl Iterator<Item = &'b OneHot>,
        &[_, plain_terms, first_term]: &ShareValues,
        ProofSummary { multipliers, .. }: &ProofSummary,
    ) -> Extension {
        let mut sum = plain_terms + self.limit_weight * limit_product + multipliers[0] * first_term;
        let keys = last_digits.zip(&self.last_digit_weights).zip(&multipliers[1..]);
        for ((one_hot, [constant, weights @ ..]), &multiplier) in keys {
            sum += multiplier * (*constant + dot_short(one_hot, weights));
        }
        sum
    }
}

/// Returns the constant and the weights of the affine function that maps the one-hot vector of digit k
/// to `scale * values[k]`. Entry 0 of such a vector is 1 less the other entries.
fn get_one_hot_weights(values: &[Extension; RADIX], scale: Extension) -> [Extension; RADIX] {
    let mut weights = *values;
    weights[1..].iter_mut().for_each(|weight| *weight = *weight - values[0]);
    multiply(&mut weights, &[scale; RADIX]);
    weights
}

/// Returns `scale * base`, `scale * base^2` and so on.
fn scale_powers(scale: Extension, base: Extension) -> impl Iterator<Item = Extension> {
    let mut power = scale;
    std::iter::repeat_with(move || {
        power *= base;
        power
    })
}

/// V: a blinded random combination of all `words`. Shares that are not on one cubic have values
/// that are not on one cubic.
pub(crate) fn compute_consistency_value(circuit: &Circuit, words: &[Element]) -> Extension {
    let (blinding, others) = Extension::from_words(words).split_last().expect("words is not empty");
    *blinding + dot(others, &circuit.challenges.consistency_weights[1..])
}
