//! The affine functions, fixed by a bundle's challenges, that map a share to an answer.
//!
//! Published values are added to the shares along the cubic that is 1 at the secret and 0 at the
//! seats 1 to 3. Those seats therefore need only a [`ProofSummary`], and none of the messages.

use curlew_crypto::vector::{add_scaled, dot, dot_words, multiply};
use curlew_crypto::{Digest, Element, Extension};

use crate::challenge::Hint;
use crate::circuit::{Circuit, RowSink};
use crate::layout::{
    CLAIM_COUNT, DIGIT_BITS, DIGIT_COUNT, Layout, ONE_HOT_LENGTH, RADIX, ROUND_COUNT,
    get_message_count, get_slot_round_count,
};
use crate::point::list_point_weights;
use crate::term::{AffineFunction, Term};

/// The public values that determine the weights of a bundle's answers.
pub(crate) struct Query {
    /// One for each step: lambda, the coordinates of the first sumcheck's point, those of the second's, and nu.
    pub challenges: Vec<Extension>,
    pub hint: Hint,
}

/// By digit and its value, the factor that it adds to its key's term after the first sumcheck. That of the
/// lowest digit is an entry of the folded bucket table.
pub(crate) type DigitValues = [[Extension; RADIX]; DIGIT_COUNT];

impl Query {
    /// The point of the first sumcheck.
    pub fn get_point(&self) -> &[Extension; ROUND_COUNT] {
        self.challenges[1..].first_chunk().expect("a challenge for each round")
    }

    pub fn compute_digit_values(&self) -> DigitValues {
        let point = self.get_point();
        let mut values = DigitValues::default();
        for (entry, value) in values[0].iter_mut().enumerate() {
            let (low, high) = (self.hint[entry], self.hint[RADIX + entry]);
            *value = low + (high - low) * point[ROUND_COUNT - 1];
        }
        for (values, &[high, low]) in values.iter_mut().rev().zip(point.as_chunks::<DIGIT_BITS>().0)
        {
            let both = high * low;
            *values = [Extension::ONE - high - low + both, low - both, high - both, both];
        }
        values
    }
}

/// What the answers of the seats 1 to 3 take from one proof.
#[derive(Clone)]
pub(crate) struct ProofSummary {
    /// The hash of the messages and the claims.
    pub digest: Digest,
    /// The product of the claims.
    pub multiplier: Extension,
}

impl ProofSummary {
    pub fn new(digest: Digest, claims: &[Extension]) -> Self {
        Self { digest, multiplier: claims.iter().copied().product() }
    }
}

/// The weights of the answers of a bundle's transactions whose circuits are of one class.
///
/// On the plaintext vector, the answer is the outcome plus a random combination of errors that are
/// all zero for an honest dealer: each claim's, and that of the second sumcheck's final equation.
pub(crate) struct AnswerWeights {
    /// The terms without a claim or a limit.
    plain: AffineFunction,
    /// The term of the product of the claims.
    multiplied: AffineFunction,
    limit_weight: Extension,
    /// nu^2, nu^3 and so on, indexed by claim.
    claim_weights: [Extension; CLAIM_COUNT],
}

impl AnswerWeights {
    pub fn new(circuit: &Circuit, query: &Query) -> Self {
        let (layout, key_count) = (circuit.layout, circuit.layout.key_count);
        let check_weight = *query.challenges.last().expect("a challenge for each step");
        let coordinates = &query.challenges[1..][..ROUND_COUNT + get_slot_round_count(key_count)];
        let mut powers = check_weight.powers().skip(2);
        let mut weights = Self {
            plain: AffineFunction::new(layout.word_count()),
            multiplied: AffineFunction::new(layout.masks.start),
            limit_weight: Extension::ZERO,
            claim_weights: std::array::from_fn(|_| powers.next().expect("powers do not end")),
        };
        weights.plain.add_term(Term::Pair(layout.outcome.start), Extension::ONE);
        let sum_weight = weights.add_rounds(layout, coordinates, check_weight);

        let slot_weights = list_point_weights(key_count + 2, &coordinates[ROUND_COUNT..]);
        let (key_slots, &[row_slot, mask_slot]) = slot_weights.split_last_chunk().expect("2 slots");
        let claim_masks = layout.masks.start + 2 * get_message_count(key_count);
        for (index, &claim_weight) in weights.claim_weights.iter().enumerate() {
            weights.plain.add_term(Term::Pair(claim_masks + 2 * index), claim_weight * mask_slot);
            // The other factors of the rows' slot are 1.
            if index > 0 {
                weights.plain.constant += claim_weight * row_slot;
            }
        }
        let row_weights = circuit.list_row_weights(query.challenges[0]);
        weights.add_key_slots(layout, query, key_slots, &row_weights, check_weight);

        let point_weights = list_point_weights(layout.row_count, query.get_point());
        let mut left_weights = scale_all(&point_weights, weights.claim_weights[0] * row_slot);
        multiply(&mut left_weights, &row_weights);
        let right_weights = scale_all(&point_weights, -check_weight * row_slot);
        let output_weights = scale_all(&row_weights, sum_weight);
        weights.limit_weight = output_weights[circuit.get_limit_row()];
        let columns = [left_weights, right_weights, output_weights];
        circuit.write_rows(&mut RowTransposer { weights: &mut weights, columns, row_index: 0 });
        weights
    }

    /// Adds the messages of the rounds at `coordinates`, given the weight of the sum after the last round.
    /// Returns the weight of the sum before the first.
    fn add_rounds(
        &mut self,
        layout: &Layout,
        coordinates: &[Extension],
        mut sum_weight: Extension,
    ) -> Extension {
        let mut end = layout.masks.start + 2 * get_message_count(layout.key_count);
        // A round with the coefficients c maps the sum K to r * K + (1 - 2r) * c[0] + the sum of (r^j - r) * c[j].
        for (round, &coordinate) in coordinates.iter().enumerate().rev() {
            let degree = if round < ROUND_COUNT { 2 } else { DIGIT_COUNT };
            let (start, linear_weight) = (end - 2 * degree, sum_weight * coordinate);
            self.plain.add_term(Term::Pair(start), sum_weight - linear_weight - linear_weight);
            let mut power = linear_weight;
            for index in (start..end).step_by(2).skip(1) {
                power *= coordinate;
                self.plain.add_term(Term::Pair(index), power - linear_weight);
            }
            (end, sum_weight) = (start, linear_weight);
        }
        sum_weight
    }

    /// Adds the factors of the keys' slots, which have the weights `key_slots`.
    fn add_key_slots(
        &mut self,
        layout: &Layout,
        query: &Query,
        key_slots: &[Extension],
        row_weights: &[Extension],
        check_weight: Extension,
    ) {
        // Entry 0 of a one-hot vector is 1 less the other entries, so its value is a constant.
        let mut constants = [Extension::ZERO; DIGIT_COUNT];
        let mut entry_weights = [[Extension::ZERO; ONE_HOT_LENGTH]; DIGIT_COUNT];
        for (digit, [first, others @ ..]) in query.compute_digit_values().into_iter().enumerate() {
            let scale =
                digit.checked_sub(1).map_or(-check_weight, |claim| self.claim_weights[claim]);
            constants[digit] = scale * first;
            entry_weights[digit] = others.map(|value| scale * (value - first));
        }
        let (lowest, claimed) = entry_weights.as_flattened().split_at(ONE_HOT_LENGTH);
        let claimed_constant = constants[1..].iter().copied().sum();
        for (key_index, (&slot_weight, &row_weight)) in
            key_slots.iter().zip(row_weights).enumerate()
        {
            let one_hot = layout.get_one_hot(key_index, 0);
            self.plain.add_term(Term::Weighted(one_hot.end, claimed), slot_weight);
            self.plain.add_term(Term::Constant(claimed_constant), slot_weight);
            let scale = slot_weight * row_weight;
            self.multiplied.add_term(Term::Weighted(one_hot.start, lowest), scale);
            self.multiplied.add_term(Term::Constant(constants[0]), scale);
        }
    }

    /// Returns the weighted sum of `claims`. An answer is [`Self::combine_words`] less its share of it.
    pub fn combine_claims(&self, claims: &[Extension]) -> Extension {
        dot(claims, &self.claim_weights)
    }

    /// Applies the weights to `words`, in which the messages have replaced their masks.
    pub fn combine_words(
        &self,
        circuit: &Circuit,
        words: &[Element],
        summary: &ProofSummary,
    ) -> Extension {
        let Self { plain, multiplied, limit_weight, .. } = self;
        let [first, second] = (circuit.get_right_ranges())
            .map(|range| dot_words(&words[range.clone()], &multiplied.weights[range]));
        dot_words(words, &plain.weights)
            + plain.constant
            + *limit_weight * circuit.compute_limit_product(words)
            + summary.multiplier * (first + second + multiplied.constant)
    }
}

/// Adds the terms of each row to the weights of an answer.
struct RowTransposer<'a> {
    weights: &'a mut AnswerWeights,
    /// By row, the weights of the left factors, of the right factors and of the outputs.
    columns: [Vec<Extension>; 3],
    row_index: usize,
}

impl RowSink for RowTransposer<'_> {
    #[inline(always)]
    fn push<const L: usize, const R: usize, const O: usize>(
        &mut self,
        left: [Term; L],
        right: [Term; R],
        output: [Term; O],
    ) {
        let (AnswerWeights { plain, multiplied, .. }, index) = (&mut *self.weights, self.row_index);
        for term in left {
            plain.add_term(term, self.columns[0][index]);
        }
        for term in right {
            multiplied.add_term(term, self.columns[1][index]);
        }
        for term in output {
            plain.add_term(term, self.columns[2][index]);
        }
        self.row_index += 1;
    }
}

fn scale_all(values: &[Extension], scale: Extension) -> Vec<Extension> {
    let mut products = vec![Extension::ZERO; values.len()];
    add_scaled(&mut products, values, scale);
    products
}

/// V: a blinded random combination of all `words`. Shares that are not on one cubic have values
/// that are not on one cubic.
pub(crate) fn compute_consistency_value(circuit: &Circuit, words: &[Element]) -> Extension {
    let (blinding, others) = Extension::from_words(words).split_last().expect("words is not empty");
    *blinding + dot(others, &circuit.challenges.consistency_weights[1..])
}
