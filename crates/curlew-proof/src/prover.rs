//! The dealer's messages: the quotients' values, a sumcheck over the rows and the bucket table, a sumcheck
//! over the keys, then the claims. The proofs of a bundle take each step together.

use std::ops::Range;

use arrayvec::ArrayVec;
use curlew_crypto::vector::{add_scaled, dot, multiply, run_with_bmi2};
use curlew_crypto::{Element, Extension};
use curlew_rules::{BUCKET_COUNT, MAX_SCREENING_KEY_COUNT, SizeClass};

use crate::challenge::{HINT_LENGTH, Hint};
use crate::circuit::{Circuit, OneHotWeights, RowSink};
use crate::dealing::Alterations;
use crate::layout::{DIGIT_COUNT, ONE_HOT_LENGTH, ROUND_COUNT, get_digit};
use crate::messages::MessageWriter;
use crate::point::Lines;
use crate::policy::KeyWords;
use crate::query::{DigitValues, Query};
use crate::term::Term;
use crate::transcript::{BundleTranscript, Claims};

/// One value for each screening key.
type KeyValues = ArrayVec<Extension, MAX_SCREENING_KEY_COUNT>;

/// Sends every message and claim of the `writers` of a bundle, and returns its query.
/// `table` has the value of each bucket.
pub(crate) fn send_messages(
    table: &[Extension],
    transcript: &mut BundleTranscript,
    writers: &mut [MessageWriter],
    alterations: &impl Alterations,
) -> Query {
    let step_count = transcript.step_count();
    let mut query = Query { challenges: Vec::with_capacity(step_count), hint: Hint::default() };
    for writer in &mut *writers {
        let mut values = compute_quotient_values(writer.circuit, table, &writer.payment.words);
        alterations.alter_quotient_values(&mut values);
        writer.send_values(transcript, 0, &values, alterations);
    }
    let lookup_scale = transcript.draw_challenge();
    query.challenges.push(lookup_scale);

    let mut row_weights = [const { None }; SizeClass::ALL.len()];
    let mut sumchecks = Vec::from_iter(writers.iter().map(|writer| {
        let row_weights = row_weights[writer.payment.terms.size_class as usize]
            .get_or_insert_with(|| writer.circuit.list_row_weights(lookup_scale));
        RowSumcheck::new(writer, row_weights)
    }));
    let mut table = table.to_vec();
    for step in 1..=ROUND_COUNT {
        if table.len() == HINT_LENGTH {
            query.hint.copy_from_slice(&table);
        }
        let mut lines = Lines::new(table, 1);
        for (writer, sumcheck) in writers.iter_mut().zip(&sumchecks) {
            let mut coefficients = sumcheck.compute_round(&lines);
            alterations.alter_coefficients(step, &mut coefficients);
            writer.send_values(transcript, step, &coefficients, alterations);
        }
        let coordinate = transcript.draw_challenge();
        table = lines.fold(coordinate);
        sumchecks.iter_mut().for_each(|sumcheck| sumcheck.fold_tables(table.len(), coordinate));
        query.challenges.push(coordinate);
    }

    let digit_values = query.compute_digit_values();
    let pairs = sumchecks.into_iter().zip(&*writers);
    let mut slots = Vec::from_iter(pairs.map(|(it, writer)| it.list_slots(&digit_values, writer)));
    slots.iter_mut().for_each(|factors| alterations.alter_slots(factors));
    for step in ROUND_COUNT + 1..step_count {
        let mut rounds = Vec::with_capacity(slots.len());
        for (index, (writer, slots)) in writers.iter_mut().zip(&mut slots).enumerate() {
            match Claims::try_from(std::mem::take(slots)) {
                Ok(mut claims) => {
                    alterations.alter_claims(index, &mut claims);
                    writer.send_claims(transcript, step, claims);
                }
                // A proof with fewer steps than its bundle has ended.
                Err(slots) if slots.is_empty() => {}
                Err(slots) => {
                    let lines = Lines::new(slots, DIGIT_COUNT);
                    let mut coefficients = compute_slot_round(&lines);
                    alterations.alter_coefficients(step, &mut coefficients);
                    rounds.push((index, lines));
                    writer.send_values(transcript, step, &coefficients, alterations);
                }
            }
        }
        let coordinate = transcript.draw_challenge();
        rounds.into_iter().for_each(|(index, mut lines)| slots[index] = lines.fold(coordinate));
        query.challenges.push(coordinate);
    }
    query
}

/// Returns the value q of each key's lookup, from the bucket `table`.
pub(crate) fn compute_quotient_values(
    circuit: &Circuit,
    table: &[Extension],
    words: &[Element],
) -> KeyValues {
    let Circuit { challenges, layout, .. } = circuit;
    let keys = layout.get_keys(words);
    let divisors = keys.iter().map(|&[_, fingerprint]| challenges.point - fingerprint.into());
    let mut norms: KeyWords = divisors.clone().map(Extension::norm).collect();
    Element::invert_all(&mut norms);
    let dividends = keys.iter().enumerate().map(|(index, &[bucket, _])| {
        table[get_bucket_index(bucket)] - words[layout.remainders.start + index].into()
            + challenges.residue_weight * words[layout.separation.start + index]
    });
    (dividends.zip(divisors).zip(norms))
        .map(|((dividend, divisor), inverse_norm)| dividend * divisor.conjugate() * inverse_norm)
        .collect()
}

fn get_bucket_index(bucket: Element) -> usize {
    bucket.value() as usize % BUCKET_COUNT
}

/// Evaluates the factors of each row on the plaintext vector.
struct FactorWriter<'a> {
    words: &'a [Element],
    factors: [Vec<Extension>; 2],
}

impl RowSink for FactorWriter<'_> {
    #[inline(always)]
    fn push<const L: usize, const R: usize, const O: usize>(
        &mut self,
        left: [Term; L],
        right: [Term; R],
        _: [Term; O],
    ) {
        self.factors[0].push(Term::evaluate_sum(left, self.words));
        self.factors[1].push(Term::evaluate_sum(right, self.words));
    }

    fn push_one_hot_rows(&mut self, words: Range<usize>, weights: [&OneHotWeights; 3]) {
        let (one_hots, start) =
            (self.words[words].as_chunks::<ONE_HOT_LENGTH>().0, self.factors[0].len());
        self.factors.iter_mut().for_each(|it| it.resize(start + one_hots.len(), Extension::ZERO));
        let mut entries = Vec::with_capacity(one_hots.len());
        for index in 0..ONE_HOT_LENGTH {
            entries.clear();
            entries.extend(one_hots.iter().map(|one_hot| Extension::from(one_hot[index])));
            for (factors, weights) in self.factors.iter_mut().zip(weights) {
                add_scaled(&mut factors[start..], &entries, weights[index]);
            }
        }
    }
}

/// The tables of one transaction's first sumcheck, folded at the challenges so far.
///
/// A key selects one entry of the bucket table, so its own table stays a single non-zero entry as it is folded.
struct RowSumcheck {
    /// The weighted left factors and the right factors.
    factors: [Lines; 2],
    buckets: Vec<usize>,
    /// Per key, the weight of its lookup's row.
    row_weights: Vec<Extension>,
    /// Per key, its non-zero entry times that weight.
    entries: Vec<Extension>,
}

impl RowSumcheck {
    fn new(writer: &MessageWriter, row_weights: &[Extension]) -> Self {
        let (circuit, layout, words) =
            (writer.circuit, writer.circuit.layout, &*writer.payment.words);
        let factors = [(); 2].map(|()| Vec::with_capacity(layout.row_count + 1));
        let mut sink = FactorWriter { words, factors };
        circuit.write_rows(&mut sink);
        multiply(&mut sink.factors[0], row_weights);
        let factors = sink.factors.map(|mut factors| {
            factors.resize(layout.row_count, Extension::ZERO);
            Lines::new(factors, 1)
        });
        let buckets = layout.get_keys(words).iter().map(|key| get_bucket_index(key[0])).collect();
        let entries = row_weights[..layout.key_count].to_vec();
        Self { factors, buckets, row_weights: entries.clone(), entries }
    }

    /// Returns the constant and the quadratic coefficient of the round in which the bucket table has `lines`.
    #[inline]
    fn compute_round(&self, lines: &Lines) -> [Extension; 2] {
        let (offsets, slopes) = lines.split();
        let (mut constants, mut quadratics) = (KeyValues::new(), KeyValues::new());
        for &bucket in &self.buckets {
            // A key's table is entry * (1 - X) in the first half, and entry * X in the second.
            let (index, half) =
                (bucket & (offsets.len() - 1), usize::from(bucket & offsets.len() != 0));
            constants.push([offsets[index], Extension::ZERO][half]);
            quadratics.push([-slopes[index], slopes[index]][half]);
        }
        let [left, right] = self.factors.each_ref().map(Lines::split);
        [
            dot(left.0, right.0) + dot(&self.entries, &constants),
            dot(left.1, right.1) + dot(&self.entries, &quadratics),
        ]
    }

    /// Folds the tables at the `coordinate` at which the bucket table has been folded to `table_length` entries.
    #[inline]
    fn fold_tables(&mut self, table_length: usize, coordinate: Extension) {
        for lines in &mut self.factors {
            *lines = Lines::new(lines.fold(coordinate), 1);
        }
        let (values, mut factors) = ([Extension::ONE - coordinate, coordinate], KeyValues::new());
        for &bucket in &self.buckets {
            factors.push(values[usize::from(bucket & table_length != 0)]);
        }
        multiply(&mut self.entries, &factors);
    }

    /// After the last round, returns the [`DIGIT_COUNT`] factors of each slot of the second sumcheck.
    fn list_slots(self, digit_values: &DigitValues, writer: &MessageWriter) -> Vec<Extension> {
        let mut slots = Vec::with_capacity(self.buckets.len() + 3);
        for (&bucket, &row_weight) in self.buckets.iter().zip(&self.row_weights) {
            let mut factors: [_; DIGIT_COUNT] =
                std::array::from_fn(|index| digit_values[index][get_digit(bucket, index)]);
            factors[0] *= row_weight;
            slots.push(factors);
        }
        let [left, right] = self.factors.map(|lines| lines.split().0[0]);
        let mut rows = [Extension::ONE; DIGIT_COUNT];
        [rows[0], rows[1]] = [right, left];
        let masks = writer.circuit.layout.get_masks(&writer.payment.words);
        let masks = masks.try_into().expect("a mask for each factor");
        slots.extend([rows, masks]);
        slots.into_flattened()
    }
}

/// Returns the coefficients, without the linear one, of the sum over the slots of the product of their `lines`.
fn compute_slot_round(lines: &Lines) -> [Extension; DIGIT_COUNT] {
    let (offsets, slopes) = lines.split();
    let mut sums = [Extension::ZERO; DIGIT_COUNT];
    run_with_bmi2(
        #[inline(always)]
        || {
            let slots = offsets.as_chunks::<DIGIT_COUNT>().0.iter();
            for (offsets, slopes) in slots.zip(slopes.as_chunks::<DIGIT_COUNT>().0) {
                let coefficients = multiply_lines(offsets, slopes);
                sums.iter_mut().zip(coefficients).for_each(|(sum, term)| *sum += term);
            }
        },
    );
    sums
}

/// Returns the coefficients, without the linear one, of the product of the lines with `offsets` and `slopes`.
#[inline(always)]
fn multiply_lines(
    offsets: &[Extension; DIGIT_COUNT],
    slopes: &[Extension; DIGIT_COUNT],
) -> [Extension; DIGIT_COUNT] {
    let [a0, a1, a2] = multiply_line_pair(offsets, slopes, 0);
    let [b0, b1, b2] = multiply_line_pair(offsets, slopes, 2);
    let [c0, c1, c2] = multiply_line_pair(offsets, slopes, 4);
    let [d0, d1, d2, d3, d4] = [
        a0 * b0,
        Extension::sum_products([(a0, b1), (a1, b0)]),
        Extension::sum_products([(a0, b2), (a1, b1), (a2, b0)]),
        Extension::sum_products([(a1, b2), (a2, b1)]),
        a2 * b2,
    ];
    [
        c0 * d0,
        Extension::sum_products([(c0, d2), (c1, d1), (c2, d0)]),
        Extension::sum_products([(c0, d3), (c1, d2), (c2, d1)]),
        Extension::sum_products([(c0, d4), (c1, d3), (c2, d2)]),
        Extension::sum_products([(c1, d4), (c2, d3)]),
        c2 * d4,
    ]
}

/// Returns the coefficients of the product of the lines at `index` and `index + 1`.
#[inline(always)]
fn multiply_line_pair(offsets: &[Extension], slopes: &[Extension], index: usize) -> [Extension; 3] {
    let (left, right) = (index, index + 1);
    let linear = [(offsets[left], slopes[right]), (slopes[left], offsets[right])];
    [offsets[left] * offsets[right], Extension::sum_products(linear), slopes[left] * slopes[right]]
}
