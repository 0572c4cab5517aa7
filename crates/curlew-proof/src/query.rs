//! The affine functions, fixed by a bundle's challenges, that map a share to an answer.
//!
//! The claims are added to the shares along the cubic that is 1 at the secret and 0 at the seats 1 to 3.
//! Those seats therefore need no part of a proof for their answers.

use std::ops::Range;

use curlew_crypto::vector::{add_scaled, dot, dot_words, multiply};
use curlew_crypto::{Element, Extension};

use crate::challenge::Hint;
use crate::circuit::{Circuit, OneHotWeights, RowSink};
use crate::layout::{
    DIGIT_BITS, DIGIT_COUNT, Layout, ONE_HOT_LENGTH, RADIX, ROUND_COUNT, get_slot_round_count,
};
use crate::point::list_point_weights;
use crate::term::{AffineFunction, Term};
use crate::transcript::Claims;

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

/// The weights of the answers of a bundle's transactions whose circuits are of one class.
///
/// On the plaintext vector, the answer is the outcome plus a random combination of errors that are
/// all zero for an honest dealer: each claim's, and that of the second sumcheck's final equation.
pub(crate) struct AnswerWeights {
    /// The terms without a claim or a limit.
    function: AffineFunction,
    limit_weight: Extension,
    /// nu, the weight of the final equation.
    check_weight: Extension,
    /// nu^2, nu^3 and so on, indexed by claim.
    claim_weights: Claims,
}

impl AnswerWeights {
    pub fn new(circuit: &Circuit, query: &Query) -> Self {
        let (layout, key_count) = (circuit.layout, circuit.layout.key_count);
        let check_weight = *query.challenges.last().expect("a challenge for each step");
        let slot_point = &query.challenges[1 + ROUND_COUNT..][..get_slot_round_count(key_count)];
        let mut powers = check_weight.powers().skip(2);
        let mut weights = Self {
            function: AffineFunction::new(layout.word_count()),
            limit_weight: Extension::ZERO,
            check_weight,
            claim_weights: std::array::from_fn(|_| powers.next().expect("powers do not end")),
        };
        weights.function.add_term(Term::Pair(layout.outcome.start), Extension::ONE);
        let slot_start = layout.messages.end - 2 * DIGIT_COUNT * slot_point.len();
        let sum_weight = weights.add_rounds(slot_start, DIGIT_COUNT, slot_point, check_weight);
        weights.function.add_term(Term::Pair(layout.mask_product.start), sum_weight);
        let row_start = layout.messages.start + 2 * key_count;
        let sum_weight = weights.add_rounds(row_start, 2, query.get_point(), sum_weight);

        let slot_weights = list_point_weights(key_count + 2, slot_point, Extension::ONE);
        let (key_slots, &[row_slot, mask_slot]) = slot_weights.split_last_chunk().expect("2 slots");
        for (index, claim_weight) in layout.masks.clone().step_by(2).zip(weights.claim_weights) {
            weights.function.add_term(Term::Pair(index), claim_weight * mask_slot);
        }
        // The first 2 factors of the rows' slot are the right and the left one, and the others are 1.
        weights.function.constant +=
            row_slot * weights.claim_weights[2..].iter().copied().sum::<Extension>();
        let row_weights = circuit.list_row_weights(query.challenges[0]);
        weights.add_key_slots(layout, query, key_slots, &row_weights);

        let right_scale = weights.claim_weights[0] * row_slot;
        let right_weights = list_point_weights(layout.row_count, query.get_point(), right_scale);
        let mut left_weights = scale_all(&right_weights, check_weight);
        multiply(&mut left_weights, &row_weights);
        let output_weights = scale_all(&row_weights, sum_weight);
        weights.limit_weight = output_weights[circuit.get_limit_row()];
        let columns = [left_weights, right_weights, output_weights];
        circuit.write_rows(&mut RowTransposer {
            function: &mut weights.function,
            columns,
            row_index: 0,
        });
        weights
    }

    /// Adds the messages of a sumcheck of `degree`, which start at the word index `start`, given its `point` and the
    /// weight of the sum after its last round. Returns the weight of the sum before the first.
    fn add_rounds(
        &mut self,
        start: usize,
        degree: usize,
        point: &[Extension],
        mut sum_weight: Extension,
    ) -> Extension {
        // A round with the coefficients c maps the sum K to r * K + (1 - 2r) * c[0] + the sum of (r^j - r) * c[j].
        for (round, &coordinate) in point.iter().enumerate().rev() {
            let (start, linear_weight) = (start + 2 * degree * round, sum_weight * coordinate);
            self.function.add_term(Term::Pair(start), sum_weight - linear_weight - linear_weight);
            let mut power = linear_weight;
            for index in 1..degree {
                power *= coordinate;
                self.function.add_term(Term::Pair(start + 2 * index), power - linear_weight);
            }
            sum_weight = linear_weight;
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
    ) {
        // Entry 0 of a one-hot vector is 1 less the other entries, so its value is a constant.
        let mut constants = [Extension::ZERO; DIGIT_COUNT];
        let mut entry_weights = [[Extension::ZERO; ONE_HOT_LENGTH]; DIGIT_COUNT];
        for (digit, [first, others @ ..]) in query.compute_digit_values().into_iter().enumerate() {
            let scale = self.claim_weights[digit];
            constants[digit] = scale * first;
            entry_weights[digit] = others.map(|value| scale * (value - first));
        }
        let (lowest, higher) = entry_weights.as_flattened().split_at(ONE_HOT_LENGTH);
        let higher_constant = constants[1..].iter().copied().sum();
        for (key_index, (&slot_weight, &row_weight)) in
            key_slots.iter().zip(row_weights).enumerate()
        {
            let one_hot = layout.get_one_hot(key_index, 0);
            self.function.add_term(Term::Weighted(one_hot.end, higher), slot_weight);
            self.function.add_term(Term::Constant(higher_constant), slot_weight);
            let scale = slot_weight * row_weight;
            self.function.add_term(Term::Weighted(one_hot.start, lowest), scale);
            self.function.add_term(Term::Constant(constants[0]), scale);
        }
    }

    /// Returns the terms of `claims`. An answer is [`Self::combine_words`] less its share of them.
    pub fn combine_claims(&self, claims: &Claims) -> Extension {
        self.check_weight * claims.iter().copied().product::<Extension>()
            + dot(claims, &self.claim_weights)
    }

    /// Applies the weights to `words`, which include the messages.
    pub fn combine_words(&self, circuit: &Circuit, words: &[Element]) -> Extension {
        dot_words(words, &self.function.weights)
            + self.function.constant
            + self.limit_weight * circuit.compute_limit_product(words)
    }
}

/// Adds the terms of each row to the weights of an answer.
struct RowTransposer<'a> {
    function: &'a mut AffineFunction,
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
        let (function, index) = (&mut *self.function, self.row_index);
        for term in left {
            function.add_term(term, self.columns[0][index]);
        }
        for term in right {
            function.add_term(term, self.columns[1][index]);
        }
        for term in output {
            function.add_term(term, self.columns[2][index]);
        }
        self.row_index += 1;
    }

    fn push_one_hot_rows(&mut self, words: Range<usize>, weights: [&OneHotWeights; 3]) {
        let one_hots = self.function.weights[words].as_chunks_mut::<ONE_HOT_LENGTH>().0;
        let mut sums = Vec::with_capacity(one_hots.len());
        for index in 0..ONE_HOT_LENGTH {
            sums.clear();
            sums.extend(one_hots.iter().map(|one_hot| one_hot[index]));
            for (column, weights) in self.columns.iter().zip(weights) {
                add_scaled(&mut sums, &column[self.row_index..], weights[index]);
            }
            one_hots.iter_mut().zip(&sums).for_each(|(one_hot, &sum)| one_hot[index] = sum);
        }
        self.row_index += one_hots.len();
    }
}

fn scale_all(values: &[Extension], scale: Extension) -> Vec<Extension> {
    let mut products = vec![Extension::ZERO; values.len()];
    add_scaled(&mut products, values, scale);
    products
}

/// V: a blinded random combination of the retained `words`. Retained shares that are not on one cubic have
/// values that are not on one cubic.
pub(crate) fn compute_consistency_value(circuit: &Circuit, words: &[Element]) -> Extension {
    let (layout, weights) = (circuit.layout, &circuit.challenges.consistency_weights[1..]);
    let vectors = Extension::from_words(&words[..layout.retained.flow.end]);
    Extension::from_words(&words[layout.masks.end..layout.hidden.end])[0]
        + dot(vectors, weights)
        + dot(layout.get_authenticators(words), &weights[vectors.len()..])
}
