//! The dealer's messages: the quotients' values, a sumcheck over the rows and the bucket lookups,
//! then masked claims.

use arrayvec::ArrayVec;
use curlew_crypto::vector::{add_scaled, dot, multiply};
use curlew_crypto::{Element, Extension};
use curlew_rules::{BUCKET_COUNT, MAX_SCREENING_KEY_COUNT};

use crate::circuit::{Circuit, KeyValues};
use crate::layout::{BIT_COUNT, CLAIMED_DIGIT_COUNT, DIGIT_BITS, RADIX, ROUND_COUNT, get_digit};
use crate::point::{Basis, RUN_LENGTH, expand_digit, expand_run, fold_runs};
use crate::query::{Messages, ProofChallenges};
use crate::transcript::Transcript;

/// Masks messages, records them and draws the challenges that follow.
pub(crate) struct MessageWriter<'a> {
    pub transcript: Transcript,
    /// The plaintext vector. Each message replaces its mask.
    pub words: &'a mut [Element],
    pub mask_start: usize,
    /// Each message less its mask, and at the end the claims.
    pub messages: Messages,
}

impl MessageWriter<'_> {
    /// The masks of the values that have not been sent.
    fn get_masks(&mut self) -> &mut [Extension] {
        &mut Extension::from_words_mut(&mut self.words[self.mask_start..])[self.messages.len()..]
    }

    fn send(&mut self, values: &[Extension]) -> Extension {
        let start = self.messages.len();
        for &value in values {
            let mask = std::mem::replace(&mut self.get_masks()[0], value);
            self.messages.push(value - mask);
        }
        self.transcript.send(&self.messages[start..])
    }
}

/// Sends every message, with `quotient_values` first, and appends the claims without sending them.
/// Returns the challenges, the basis at their point and the hint.
pub(crate) fn send_messages(
    circuit: &Circuit,
    table: &[Extension],
    quotient_values: &[Extension],
    writer: &mut MessageWriter,
) -> (ProofChallenges, Basis, [Extension; RADIX]) {
    let lookup_scale = writer.send(quotient_values);
    let mut sumcheck = Sumcheck::new(circuit, writer.words, lookup_scale);
    let first =
        sumcheck.run_digit(0, writer, |start| *table[start..].first_chunk().expect("a run"));
    let second = sumcheck.run_digit(1, writer, |start| fold_runs(&table[start..], &first));
    let run = expand_run(&first, &second);
    // The hint needs the whole table, so all keys share this pass over it.
    let folded_rows: [_; RADIX] =
        std::array::from_fn(|row| fold_runs(&table[row * RADIX * RUN_LENGTH..], &run));
    let third = sumcheck.run_digit(2, writer, |start| folded_rows[start >> ROUND_COUNT]);
    let hint = fold_runs(folded_rows.as_flattened(), &third);
    let basis = Basis { digits: [first, second, third], run };
    let mask_weight = sumcheck.send_line(&basis, writer);
    (ProofChallenges { lookup_scale, point: sumcheck.point, mask_weight }, basis, hint)
}

/// Returns the value at rho of each key's quotient but the last, from the bucket `table`.
pub(crate) fn compute_quotient_values(
    circuit: &Circuit,
    table: &[Extension],
    words: &[Element],
) -> KeyValues {
    let Circuit { challenges, layout, .. } = circuit;
    let keys = &layout.get_keys(words)[..layout.key_count - 1];
    let divisors = keys.iter().map(|&[_, fingerprint]| challenges.point - fingerprint.into());
    let mut norms: ArrayVec<_, MAX_SCREENING_KEY_COUNT> =
        divisors.clone().map(Extension::norm).collect();
    Element::invert_all(&mut norms);
    let dividends = (keys.iter().zip(&words[layout.remainders.clone()]))
        .map(|(&[bucket, _], &remainder)| table[get_bucket_index(bucket)] - remainder.into());
    (dividends.zip(divisors).zip(norms))
        .map(|((dividend, divisor), inverse_norm)| dividend * divisor.conjugate() * inverse_norm)
        .collect()
}

fn get_bucket_index(bucket: Element) -> usize {
    bucket.value() as usize % BUCKET_COUNT
}

/// Returns the coefficients of `scale` times the product of `offsets[k] + X * slopes[k]`.
fn multiply_lines(
    scale: Extension,
    offsets: &[Extension],
    slopes: &[Extension],
) -> [Extension; CLAIMED_DIGIT_COUNT + 1] {
    let mut product = [Extension::ZERO; CLAIMED_DIGIT_COUNT + 1];
    product[0] = scale;
    for (degree, (&offset, &slope)) in offsets.iter().zip(slopes).enumerate() {
        for index in (0..=degree).rev() {
            let coefficient = product[index];
            product[index + 1] += coefficient * slope;
            product[index] = coefficient * offset;
        }
    }
    product
}

/// The part of the sum that selects one key's bucket value, within the rounds of one digit.
///
/// The digit's table is one-hot, so it stays a single non-zero entry as it is folded.
struct Lookup {
    bucket: usize,
    /// The weight of the lookup's row, times its scale.
    row_weight: Extension,
    /// The non-zero entry, times `row_weight` and the tables of the earlier digits.
    weight: Extension,
    /// The bucket table along this digit: earlier digits are folded, later ones are the key's.
    values: [Extension; RADIX],
}

/// The tables of the sum, folded at the challenges so far.
struct Sumcheck {
    left: Vec<Extension>,
    right: Vec<Extension>,
    /// Scratch space for the slopes of `left` and `right` in the current round.
    slopes: [Vec<Extension>; 2],
    lookups: Vec<Lookup>,
    point: [Extension; ROUND_COUNT],
}

impl Sumcheck {
    fn new(circuit: &Circuit, words: &[Element], lookup_scale: Extension) -> Self {
        let layout = circuit.layout;
        let row_count = layout.row_count;
        let [mut left, mut right] = [Element::ZERO, Element::ONE].map(|offset| {
            let mut factors = Vec::with_capacity(row_count);
            let bits = words[layout.bits.clone()].iter();
            factors.extend(bits.map(|&bit| Extension::from(bit - offset)));
            factors.resize(row_count, Extension::ZERO);
            factors
        });
        let scales = circuit.get_lookup_scales(lookup_scale);
        let weights = scales.iter().zip(circuit.get_row_weights()).map(|(&a, &b)| a * b);
        let lookups = layout.get_keys(words).iter().zip(weights).map(|(&[bucket, _], weight)| {
            let (bucket, values) = (get_bucket_index(bucket), [Extension::ZERO; RADIX]);
            Lookup { bucket, row_weight: weight, weight, values }
        });
        let mut slopes = [(); 2].map(|()| vec![Extension::ZERO; row_count]);
        // The outputs are not needed.
        let columns = [&mut left[BIT_COUNT..], &mut right[BIT_COUNT..], &mut slopes[0]];
        circuit.write_rows(words, &scales, columns);
        multiply(&mut left, &circuit.challenges.row_weights);
        Self {
            left,
            right,
            slopes,
            lookups: lookups.collect(),
            point: [Extension::ZERO; ROUND_COUNT],
        }
    }

    /// After the last round, sends the coefficients of the final product on the line from the
    /// claimed tables' values along their masks, and appends the claims without sending them.
    /// Returns the challenge that selects the claims.
    ///
    /// The last factor of each term stays shared, because the answer is linear in it.
    fn send_line(&self, basis: &Basis, writer: &mut MessageWriter) -> Extension {
        let mut values = Messages::from_iter([self.left[0]]);
        for lookup in &self.lookups {
            let digits = basis.digits.iter().enumerate();
            values.extend(digits.map(|(index, weights)| weights[get_digit(lookup.bucket, index)]));
        }
        let masks: Messages =
            writer.get_masks()[CLAIMED_DIGIT_COUNT..][..values.len()].iter().copied().collect();
        let mut line = multiply_lines(self.right[0], &values[..1], &masks);
        let [offsets, slopes] =
            [&values, &masks].map(|values| values[1..].chunks_exact(CLAIMED_DIGIT_COUNT));
        for ((offsets, slopes), lookup) in offsets.zip(slopes).zip(&self.lookups) {
            let terms = multiply_lines(lookup.row_weight * lookup.values[0], offsets, slopes);
            line.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
        }
        let mask_weight = writer.send(&line[1..]);
        let claims = values.iter().zip(&masks).map(|(&value, &mask)| value + mask_weight * mask);
        writer.messages.extend(claims);
        mask_weight
    }

    /// Runs the rounds of one digit and returns its Lagrange basis. `get_values` maps the first bucket
    /// that shares a key's later digits to that key's [`Lookup::values`].
    fn run_digit(
        &mut self,
        digit_index: usize,
        writer: &mut MessageWriter,
        get_values: impl Fn(usize) -> [Extension; RADIX],
    ) -> [Extension; RADIX] {
        let rounds = digit_index * DIGIT_BITS..(digit_index + 1) * DIGIT_BITS;
        for lookup in &mut self.lookups {
            lookup.values = get_values(lookup.bucket >> rounds.end << rounds.end);
        }
        for round in rounds.clone() {
            self.point[round] = self.run_round(round, writer);
        }
        expand_digit(&self.point.as_chunks().0[digit_index])
    }

    /// Sends the constant and quadratic coefficients of one round, then folds the tables.
    fn run_round(&mut self, round: usize, writer: &mut MessageWriter) -> Extension {
        let Self { left, right, slopes: [left_slopes, right_slopes], lookups, .. } = self;
        split_into_lines(left, left_slopes);
        split_into_lines(right, right_slopes);
        let mut constant = dot(left, right);
        let mut quadratic = dot(left_slopes, right_slopes);
        let remaining_length = RADIX >> (round % DIGIT_BITS);
        for lookup in lookups.iter() {
            let index = (lookup.bucket >> round) % remaining_length;
            let (offset, slope) = get_line(&lookup.values[index & !1..]);
            // The one-hot table is weight * X for an odd index and weight * (1 - X) for an even one.
            if index % 2 == 1 {
                quadratic += lookup.weight * slope;
            } else {
                constant += lookup.weight * offset;
                quadratic += -lookup.weight * slope;
            }
        }
        let coordinate = writer.send(&[constant, quadratic]);

        add_scaled(left, left_slopes, coordinate);
        add_scaled(right, right_slopes, coordinate);
        for lookup in lookups {
            let is_odd = (lookup.bucket >> round) % 2 == 1;
            lookup.weight *= if is_odd { coordinate } else { Extension::ONE - coordinate };
            for index in 0..remaining_length / 2 {
                let (offset, slope) = get_line(&lookup.values[2 * index..]);
                lookup.values[index] = offset + slope * coordinate;
            }
        }
        coordinate
    }
}

/// Returns the offset and slope of the line through the first two `values`, padded with zero.
#[inline]
fn get_line(values: &[Extension]) -> (Extension, Extension) {
    (values[0], values.get(1).copied().unwrap_or_default() - values[0])
}

/// Replaces each pair of `values` with the offset of its line, and writes the lines' `slopes`.
fn split_into_lines(values: &mut Vec<Extension>, slopes: &mut Vec<Extension>) {
    slopes.resize(values.len().div_ceil(2), Extension::ZERO);
    for (index, slope) in slopes.iter_mut().enumerate() {
        (values[index], *slope) = get_line(&values[2 * index..]);
    }
    values.truncate(slopes.len());
}
