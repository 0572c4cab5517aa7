//! The dealer's messages: the quotients' values, a sumcheck over the rows and the bucket lookups,
//! then masked claims. The proofs of a bundle take each step together.

use arrayvec::ArrayVec;
use curlew_crypto::vector::{add_scaled, dot, multiply};
use curlew_crypto::{Element, Extension};
use curlew_rules::{BUCKET_COUNT, MAX_SCREENING_KEY_COUNT};

use crate::answer::ShortHash;
use crate::circuit::Circuit;
use crate::layout::{BIT_COUNT, CLAIMED_DIGIT_COUNT, DIGIT_BITS, RADIX, ROUND_COUNT, get_digit};
use crate::point::{Basis, RUN_LENGTH, expand_digit, expand_run, fold_runs};
use crate::query::{ProofChallenges, Query};
use crate::transcript::{BundleTranscript, Transcript};

/// The proof of one transaction so far.
pub(crate) struct MessageWriter<'a> {
    pub circuit: &'a Circuit<'a>,
    pub transcript: Transcript,
    /// The plaintext vector. Each message replaces its mask.
    pub words: &'a mut [Element],
    /// The values of the first step.
    pub quotient_values: Vec<Extension>,
    /// Each message less its mask, and at the end the claims.
    pub messages: Vec<Extension>,
}

impl<'a> MessageWriter<'a> {
    /// `table` has the value of each bucket.
    pub fn new(
        circuit: &'a Circuit<'a>,
        table: &[Extension],
        transcript: Transcript,
        words: &'a mut [Element],
    ) -> Self {
        let quotient_values = compute_quotient_values(circuit, table, words);
        let messages = Vec::with_capacity(circuit.layout.masks.len() / 2);
        Self { circuit, transcript, words, quotient_values, messages }
    }

    /// The masks of the values that have not been sent.
    fn get_masks(&mut self) -> &mut [Extension] {
        let masks = Extension::from_words_mut(&mut self.words[self.circuit.layout.masks.clone()]);
        &mut masks[self.messages.len()..]
    }

    #[inline]
    fn send_values(&mut self, values: &[Extension]) -> ShortHash {
        let start = self.messages.len();
        for &value in values {
            let mask = std::mem::replace(&mut self.get_masks()[0], value);
            self.messages.push(value - mask);
        }
        self.transcript.append_step(&self.messages[start..])
    }
}

/// Sends every message and claim of the `writers` of a bundle, and returns its query. `alter_claims`
/// receives each writer's index and claims before they are sent.
pub(crate) fn send_messages(
    table: &[Extension],
    transcript: &mut BundleTranscript,
    writers: &mut [MessageWriter],
    alter_claims: impl Fn(usize, &mut [Extension]),
) -> Query {
    let lookup_scale = transcript.draw_challenge(writers.iter_mut().map(|writer| {
        let values = std::mem::take(&mut writer.quotient_values);
        writer.send_values(&values)
    }));
    let sumchecks = writers.iter_mut().map(|writer| Sumcheck::new(writer, lookup_scale));
    let mut bundle = BundleSumcheck {
        transcript,
        sumchecks: sumchecks.collect(),
        point: [Extension::ZERO; ROUND_COUNT],
    };
    let first = bundle.run_digit(0, |start| *table[start..].first_chunk().expect("a run"));
    let second = bundle.run_digit(1, |start| fold_runs(&table[start..], &first));
    let run = expand_run(&first, &second);
    // The hint needs the whole table, so all keys of the bundle share this pass over it.
    let folded_rows: [_; RADIX] =
        std::array::from_fn(|row| fold_runs(&table[row * RADIX * RUN_LENGTH..], &run));
    let third = bundle.run_digit(2, |start| folded_rows[start >> ROUND_COUNT]);
    let hint = fold_runs(folded_rows.as_flattened(), &third);
    let basis = Basis { digits: [first, second, third], run };

    let BundleSumcheck { transcript, mut sumchecks, point } = bundle;
    let mask_weight =
        transcript.draw_challenge(sumchecks.iter_mut().map(|sumcheck| sumcheck.send_line(&basis)));
    let send_claims = |(index, sumcheck): (usize, Sumcheck)| {
        sumcheck.send_claims(&basis, mask_weight, |claims| alter_claims(index, claims))
    };
    let check_weight =
        transcript.draw_challenge(sumchecks.into_iter().enumerate().map(send_claims));
    let challenges = ProofChallenges { lookup_scale, point, mask_weight, check_weight };
    Query { challenges, basis, hint }
}

/// Returns the value at rho of each key's quotient but the last, from the bucket `table`.
pub(crate) fn compute_quotient_values(
    circuit: &Circuit,
    table: &[Extension],
    words: &[Element],
) -> Vec<Extension> {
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

impl Lookup {
    /// Returns the values of the tables of the claimed digits at the point of `basis`.
    fn get_digit_values(&self, basis: &Basis) -> [Extension; CLAIMED_DIGIT_COUNT] {
        std::array::from_fn(|index| basis.digits[index][get_digit(self.bucket, index)])
    }
}

/// The sumchecks of a bundle, and their challenges so far.
struct BundleSumcheck<'a, 'b> {
    transcript: &'a mut BundleTranscript,
    sumchecks: Vec<Sumcheck<'a, 'b>>,
    point: [Extension; ROUND_COUNT],
}

impl BundleSumcheck<'_, '_> {
    /// Runs the rounds of one digit and returns its Lagrange basis. `get_values` maps the first bucket
    /// that shares a key's later digits to that key's [`Lookup::values`].
    fn run_digit(
        &mut self,
        digit_index: usize,
        get_values: impl Fn(usize) -> [Extension; RADIX],
    ) -> [Extension; RADIX] {
        let Self { transcript, sumchecks, point } = self;
        let rounds = digit_index * DIGIT_BITS..(digit_index + 1) * DIGIT_BITS;
        for lookup in sumchecks.iter_mut().flat_map(|sumcheck| &mut sumcheck.lookups) {
            lookup.values = get_values(lookup.bucket >> rounds.end << rounds.end);
        }
        for round in rounds {
            let hashes = sumchecks.iter_mut().map(|sumcheck| sumcheck.send_round(round));
            point[round] = transcript.draw_challenge(hashes);
            sumchecks.iter_mut().for_each(|sumcheck| sumcheck.fold_tables(round, point[round]));
        }
        expand_digit(&point.as_chunks().0[digit_index])
    }
}

/// The tables of one transaction's sum, folded at the challenges so far.
struct Sumcheck<'a, 'b> {
    writer: &'a mut MessageWriter<'b>,
    left: Vec<Extension>,
    right: Vec<Extension>,
    /// The slopes of `left` and `right` in the current round.
    slopes: [Vec<Extension>; 2],
    lookups: Vec<Lookup>,
}

impl<'a, 'b> Sumcheck<'a, 'b> {
    fn new(writer: &'a mut MessageWriter<'b>, lookup_scale: Extension) -> Self {
        let (circuit, words) = (writer.circuit, &*writer.words);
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
        let lookups = lookups.collect();
        let mut slopes = [(); 2].map(|()| Vec::with_capacity(row_count.div_ceil(2)));
        // The outputs are not needed.
        slopes[0].resize(row_count - BIT_COUNT, Extension::ZERO);
        let columns = [&mut left[BIT_COUNT..], &mut right[BIT_COUNT..], &mut slopes[0]];
        circuit.write_rows(words, &scales, columns);
        multiply(&mut left, &circuit.challenges.row_weights);
        Self { writer, left, right, slopes, lookups }
    }

    /// After the last round, sends the coefficients of the final product on the line from the
    /// claimed tables' values along their masks.
    ///
    /// The last factor of each term stays shared, because the answer is linear in it.
    fn send_line(&mut self, basis: &Basis) -> ShortHash {
        let masks = &self.writer.get_masks()[CLAIMED_DIGIT_COUNT..];
        let mut line = multiply_lines(self.right[0], &self.left[..1], masks);
        for (slopes, lookup) in masks[1..].chunks_exact(CLAIMED_DIGIT_COUNT).zip(&self.lookups) {
            let scale = lookup.row_weight * lookup.values[0];
            let terms = multiply_lines(scale, &lookup.get_digit_values(basis), slopes);
            line.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
        }
        self.writer.send_values(&line[1..])
    }

    /// Sends the point of that line at `mask_weight`, after `alter_claims` has received it.
    fn send_claims(
        self,
        basis: &Basis,
        mask_weight: Extension,
        alter_claims: impl FnOnce(&mut [Extension]),
    ) -> ShortHash {
        let (start, writer) = (self.writer.messages.len(), self.writer);
        let digit_values = self.lookups.iter().flat_map(|lookup| lookup.get_digit_values(basis));
        for value in [self.left[0]].into_iter().chain(digit_values) {
            let claim = value + mask_weight * writer.get_masks()[0];
            writer.messages.push(claim);
        }
        alter_claims(&mut writer.messages[start..]);
        writer.transcript.append_step(&writer.messages[start..])
    }

    /// Sends the constant and quadratic coefficients of one round.
    fn send_round(&mut self, round: usize) -> ShortHash {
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
        self.writer.send_values(&[constant, quadratic])
    }

    /// Folds the tables at the challenge `coordinate` that followed [`Self::send_round`].
    fn fold_tables(&mut self, round: usize, coordinate: Extension) {
        let Self { left, right, slopes: [left_slopes, right_slopes], lookups, .. } = self;
        let remaining_length = RADIX >> (round % DIGIT_BITS);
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
