//! The rules as rows `left * right = output`.
//!
//! Each of the three values is an affine function of the vector, so the rows of a share are shares
//! of the rows.

use std::ops::Range;
use std::sync::LazyLock;

use curlew_crypto::vector::{dot, run_with_bmi2};
use curlew_crypto::{Element, Extension};
use curlew_rules::{
    MAX_MEMBER_COUNT, MAX_SCREENING_KEY_COUNT, MemberId, PublicTerms, TransactionKind,
};

use crate::authenticator::rows::TagRow;
use crate::challenge::RowChallenges;
use crate::layout::{
    BIT_COUNT, DIGIT_BITS, DIGIT_COUNT, LIMB_BITS, Layout, ONE_HOT_LENGTH, RADIX, ROUND_COUNT,
    split_limbs,
};
use crate::term::Term::{self, Constant, Minus, Pair, Plus, Sparse, Weighted};
use crate::term::{IMAGINARY_UNIT, list_word_weights};

/// The tags take 5 rows, and up to 2 for each further bit of the degree of the flow's tag.
const MAX_TAG_ROW_COUNT: usize = 5 + 2 * (2 * MAX_MEMBER_COUNT + 2).ilog2() as usize;
pub(crate) const MAX_ROW_COUNT: usize =
    get_rule_row_count(MAX_SCREENING_KEY_COUNT) + MAX_TAG_ROW_COUNT;
const _: () = assert!(MAX_ROW_COUNT <= 1 << ROUND_COUNT);

/// Each key has a lookup, its digits, its bucket and a product. The tags' rows follow these.
pub(crate) const fn get_rule_row_count(key_count: usize) -> usize {
    BIT_COUNT + 10 + key_count * (DIGIT_COUNT + 3)
}

const ONE: Term = Constant(Extension::ONE);

/// The weights of words that depend on no challenge.
struct FixedWeights {
    /// 2^j for each bit of an amount, and the negatives.
    bits: [Vec<Extension>; 2],
    /// Those that turn the bits of an amount into its limbs, as one element.
    limbs: Vec<Extension>,
    /// Those that turn the one-hot vectors of a key into its bucket. The first ones give a digit.
    bucket: Vec<Extension>,
    /// Those that subtract consecutive elements.
    negated_elements: Vec<Extension>,
}

static FIXED_WEIGHTS: LazyLock<FixedWeights> = LazyLock::new(|| {
    let bits = (0..2 * LIMB_BITS).map(|bit| Extension::from(Element::new(1 << bit)));
    let limb = bits.clone().take(LIMB_BITS);
    let entries = (0..DIGIT_COUNT)
        .flat_map(|digit| (1..RADIX as u64).map(move |entry| entry << (DIGIT_BITS * digit)));
    FixedWeights {
        bits: [bits.clone().collect(), bits.map(|weight| -weight).collect()],
        limbs: limb.clone().chain(limb.map(|weight| weight * IMAGINARY_UNIT)).collect(),
        bucket: entries.map(|value| Element::new(value).into()).collect(),
        negated_elements: list_word_weights([-Extension::ONE; MAX_SCREENING_KEY_COUNT].into_iter()),
    }
});

pub(crate) type OneHotWeights = [Extension; ONE_HOT_LENGTH];

/// Receives the rows of a circuit in order. Each argument is the sum of its terms.
pub(crate) trait RowSink {
    fn push<const L: usize, const R: usize, const O: usize>(
        &mut self,
        left: [Term; L],
        right: [Term; R],
        output: [Term; O],
    );

    /// Receives one row for each one-hot vector in `words`. Its left factor, its right factor and its output have
    /// the 3 `weights`. A sink can override this to work on all those rows at once.
    fn push_one_hot_rows(&mut self, words: Range<usize>, weights: [&OneHotWeights; 3]) {
        for start in words.step_by(ONE_HOT_LENGTH) {
            let [left, right, output] = weights.map(|weights| [Weighted(start, weights)]);
            self.push(left, right, output);
        }
    }
}

/// The public inputs of the rows.
pub(crate) struct Circuit<'a> {
    pub challenges: &'a RowChallenges,
    pub layout: &'a Layout,
    tag_rows: &'a [TagRow],
    /// The limbs of the sender's limits, indexed by counterparty.
    limits: Vec<Extension>,
    /// The weights that add up the flow's entries of the members that can receive it.
    receiver_weights: Vec<Extension>,
}

impl<'a> Circuit<'a> {
    /// Returns `None` if the policy has no limits for `member` in the currency of `terms`.
    pub fn new(
        challenges: &'a RowChallenges,
        member: MemberId,
        terms: &PublicTerms,
    ) -> Option<Self> {
        let policy = &challenges.policy;
        let limits = policy.policy().get_applicable_limits(terms.kind, member, terms.currency)?;
        let is_statement = terms.kind != TransactionKind::Payment;
        let receivers = policy.policy().eligibilities().iter().map(|eligibility| {
            Element::from(is_statement || eligibility.can_receive(terms.settlement_date)).into()
        });
        Some(Self {
            challenges,
            layout: policy.get_layout(terms.size_class),
            tag_rows: policy.get_tag_rows(terms),
            limits: limits.iter().copied().map(split_limbs).collect(),
            receiver_weights: list_word_weights(receivers),
        })
    }

    /// Returns the weight of each row. The dealer sends the quotients' values after it knows alpha, so
    /// the rows that read them are also scaled with the powers of `lookup_scale`, which follows those values.
    pub fn list_row_weights(&self, lookup_scale: Extension) -> Vec<Extension> {
        let mut weights = self.challenges.row_weights[..self.layout.row_count].to_vec();
        let lookup_weights = weights[..=self.layout.key_count].iter_mut();
        lookup_weights
            .zip(lookup_scale.powers().skip(1))
            .for_each(|(weight, scale)| *weight *= scale);
        weights
    }

    /// The index of the row that selects the counterparty's limit.
    pub fn get_limit_row(&self) -> usize {
        self.layout.key_count + 1
    }

    /// Returns the output of that row: the sum of each entry of the flow times its limit.
    pub fn compute_limit_product(&self, words: &[Element]) -> Extension {
        dot(Extension::from_words(&words[self.layout.retained.flow.clone()]), &self.limits)
    }

    /// Passes the rows to `sink`. They read the committed words and the first messages.
    /// A part of a statement has fewer rows than its layout, and the others are zero.
    ///
    /// Row k below the key count is the lookup of key k. It holds once the value of that key's bucket is
    /// added to its product. The output of [`Self::get_limit_row`] lacks [`Self::compute_limit_product`],
    /// so the rows depend on neither the sender nor the currency.
    pub fn write_rows(&self, sink: &mut impl RowSink) {
        let fixed = &*FIXED_WEIGHTS;
        run_with_bmi2(
            #[inline(always)]
            move || {
                self.write_lookup_rows(fixed, sink);
                self.write_amount_rows(fixed, sink);
                self.write_bucket_rows(fixed, sink);
                self.write_remainder_rows(sink);
                // The powers of beta combine the equations of one row.
                for row in self.tag_rows {
                    let weights = &self.challenges.entry_weights;
                    let [factors, point, products] = row;
                    sink.push(
                        [Sparse(factors, weights)],
                        [Sparse(point, weights)],
                        [Sparse(products, weights)],
                    );
                }
            },
        );
    }

    /// Each key's value is q = (P(rho) - remainder + gamma * residue) / (rho - fingerprint), and the values
    /// sum to H(rho) + gamma / D(rho). The residues show that the fingerprints are distinct, so the
    /// remainders of two keys cannot cancel.
    #[inline(always)]
    fn write_lookup_rows(&self, fixed: &FixedWeights, sink: &mut impl RowSink) {
        let Self { challenges, layout, .. } = self;
        let (key_count, powers) = (layout.key_count, &challenges.point_powers);
        let residue_weight = -challenges.residue_weight;
        for index in 0..key_count {
            let residue = Weighted(layout.separation.start + index, &[residue_weight]);
            sink.push(
                [Pair(layout.messages.start + 2 * index)],
                [Plus(layout.get_key_start(index) + 1), Constant(-challenges.point)],
                [Plus(layout.remainders.start + index), residue],
            );
        }
        sink.push(
            [
                Weighted(layout.quotient.start, &powers[..layout.quotient.len()]),
                Weighted(layout.messages.start, &fixed.negated_elements[..2 * key_count]),
            ],
            [
                Weighted(layout.separation.start + key_count, &powers[..key_count]),
                Constant(powers[key_count]),
            ],
            [Constant(residue_weight)],
        );
    }

    #[inline(always)]
    fn write_amount_rows(&self, fixed: &FixedWeights, sink: &mut impl RowSink) {
        let Self { challenges, layout, .. } = self;
        let (record, flow) = (layout.retained.record.start, layout.retained.flow.start);
        let (amount, counterparty) = (record, record + 1);
        let limbs = Weighted(layout.bits.start, &fixed.limbs);
        sink.push([limbs], [Pair(layout.limit.start)], []);
        for bit in layout.bits.clone() {
            sink.push([Plus(bit)], [Plus(bit)], [Plus(bit)]);
        }
        sink.push([], [], [Weighted(layout.bits.start, &fixed.bits[0]), Minus(amount)]);
        sink.push([Plus(amount)], [Plus(layout.amount_inverse)], [ONE]);

        // The flow sums to the non-zero limbs, and flow[j] * (j - counterparty) is zero for all j.
        // The sum skips the members that are not eligible, so the counterparty is none of them.
        sink.push([limbs], [ONE], [Weighted(flow, &self.receiver_weights)]);
        let [weights, indexed_weights] = &challenges.flow_weights;
        sink.push(
            [Weighted(flow, weights)],
            [Plus(counterparty)],
            [Weighted(flow, indexed_weights)],
        );

        // The signed distance is the difference of the high limbs or, if that is zero, the
        // difference of the low limbs plus the outcome. It is positive exactly within the limit.
        let [low, high, distance, has_equal_high_limbs] =
            std::array::from_fn(|limb| layout.bits.start + limb * LIMB_BITS);
        let [limb, negated_limb] = fixed.bits.each_ref().map(|weights| &weights[..LIMB_BITS]);
        let (low_limit, high_limit) = (layout.limit.start, layout.limit.start + 1);
        let (is_within_limit, signed_distance) = (layout.outcome.start, layout.signed_distance);
        sink.push(
            [Plus(high_limit), Weighted(high, negated_limb)],
            [Plus(has_equal_high_limbs)],
            [],
        );
        sink.push(
            [Plus(low_limit), Weighted(low, negated_limb), Plus(is_within_limit)],
            [Plus(has_equal_high_limbs)],
            [Plus(signed_distance), Minus(high_limit), Weighted(high, limb)],
        );
        sink.push(
            [Plus(is_within_limit), Plus(is_within_limit), Constant(-Extension::ONE)],
            [Plus(signed_distance)],
            [Weighted(distance, limb), ONE],
        );
    }

    #[inline(always)]
    fn write_bucket_rows(&self, fixed: &FixedWeights, sink: &mut impl RowSink) {
        let Self { challenges, layout, .. } = self;
        // entry[k] * (k - digit) is zero for all k, so only entry[digit] can be non-zero,
        // and then it is 1 by the definition of the digit.
        let weights =
            [&challenges.entry_weights[1..], &fixed.bucket, &challenges.indexed_entry_weights[1..]];
        sink.push_one_hot_rows(
            layout.one_hots.clone(),
            weights.map(|it| it.first_chunk().expect("3 weights")),
        );
        for key_index in 0..layout.key_count {
            let composed_bucket = Weighted(layout.get_one_hot(key_index, 0).start, &fixed.bucket);
            sink.push([], [], [composed_bucket, Minus(layout.get_key_start(key_index))]);
        }
    }

    #[inline(always)]
    fn write_remainder_rows(&self, sink: &mut impl RowSink) {
        let layout = self.layout;
        let mut product = layout.remainders.start;
        let remainders = layout.remainders.clone().skip(1);
        for (remainder, next_product) in remainders.zip(layout.remainder_products.clone()) {
            sink.push([Plus(product)], [Plus(remainder)], [Plus(next_product)]);
            product = next_product;
        }
        let is_unlisted = layout.outcome.start + 1;
        sink.push([Plus(product)], [Plus(layout.product_inverse)], [Plus(is_unlisted)]);
        sink.push([Plus(product)], [ONE, Minus(is_unlisted)], []);
    }
}
