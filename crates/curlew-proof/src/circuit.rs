//! The rules as rows `left * right = output`.
//!
//! Each of the three values is an affine function of the vector, so the rows of a share are shares
//! of the rows.

use arrayvec::ArrayVec;
use curlew_crypto::vector::{dot, dot_short, dot_words, run_with_bmi2};
use curlew_crypto::{Element, Extension};
use curlew_rules::{
    MAX_MEMBER_COUNT, MAX_SCREENING_KEY_COUNT, MemberId, PublicTerms, TransactionKind,
};

use crate::authenticator::rows::{RowVisitor, visit_rows};
use crate::challenge::RowChallenges;
use crate::layout::{
    BIT_COUNT, DIGIT_COUNT, LIMB_BITS, Layout, ONE_HOT_LENGTH, RADIX, ROUND_COUNT, list_pairs,
    split_limbs,
};

/// The tags take 5 rows, and up to 2 for each further bit of the degree of the flow's tag.
const MAX_TAG_ROW_COUNT: usize = 5 + 2 * (2 * MAX_MEMBER_COUNT + 2).ilog2() as usize;
pub(crate) const MAX_ROW_COUNT: usize =
    get_rule_row_count(MAX_SCREENING_KEY_COUNT) + MAX_TAG_ROW_COUNT;
const _: () = assert!(MAX_ROW_COUNT <= 1 << ROUND_COUNT);

/// The first rows are `bit * (bit - 1) = 0`, one for each word of [`Layout::bits`]. Each key has a
/// lookup, its digits, its bucket, a product and a part of the pair equation. The tags' rows follow.
pub(crate) const fn get_rule_row_count(key_count: usize) -> usize {
    BIT_COUNT + 8 + key_count * (DIGIT_COUNT + 4)
}

/// One value for each screening key.
pub(crate) type KeyValues = ArrayVec<Extension, MAX_SCREENING_KEY_COUNT>;

/// The rows of one vector that follow the bit rows.
struct Rows<'a> {
    /// The left factors, the right factors and the outputs.
    columns: [&'a mut [Extension]; 3],
    row_count: usize,
}

impl Rows<'_> {
    #[inline(always)]
    fn push(
        &mut self,
        left: impl Into<Extension>,
        right: impl Into<Extension>,
        output: impl Into<Extension>,
    ) {
        self.columns[0][self.row_count] = left.into();
        self.columns[1][self.row_count] = right.into();
        self.columns[2][self.row_count] = output.into();
        self.row_count += 1;
    }

    #[inline(always)]
    fn push_zero(&mut self, value: impl Into<Extension>) {
        self.push(Element::ZERO, Element::ZERO, value);
    }
}

/// Writes the rows of the authenticators' tags.
struct TagRows<'a, 'b> {
    rows: &'a mut Rows<'b>,
    intermediates: std::slice::Iter<'a, Element>,
    /// The powers of beta, which combine the equations of one row.
    weights: &'a [Extension],
}

impl RowVisitor for TagRows<'_, '_> {
    #[inline(always)]
    fn visit_word(&mut self, _: Element) -> Element {
        *self.intermediates.next().expect("the layout has counted the words")
    }

    #[inline(always)]
    fn visit_row(&mut self, point: Element, factors: &[Element], products: &[Element]) {
        match (factors, products) {
            (&[factor], &[product]) => self.rows.push(point, factor, product),
            _ => self.rows.push(
                point,
                dot_words(factors, self.weights),
                dot_words(products, self.weights),
            ),
        }
    }
}

/// The public inputs of the rows.
pub(crate) struct Circuit<'a> {
    pub challenges: &'a RowChallenges,
    pub layout: &'a Layout,
    kind: TransactionKind,
    /// The limbs of the sender's limits, indexed by counterparty.
    limits: Vec<Extension>,
    /// By member, 1 if it can receive the flow and otherwise 0.
    receiver_mask: Vec<Element>,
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
        let limits = limits.iter().copied().map(split_limbs).collect();
        let is_statement = terms.kind != TransactionKind::Payment;
        let receiver_mask = (policy.policy().eligibilities().iter())
            .map(|eligibility| {
                (is_statement || eligibility.can_receive(terms.settlement_date)).into()
            })
            .collect();
        Some(Self {
            challenges,
            layout: policy.get_layout(terms.size_class),
            kind: terms.kind,
            limits,
            receiver_mask,
        })
    }

    /// The weights of the rows that follow the bit rows.
    pub fn get_row_weights(&self) -> &'a [Extension] {
        &self.challenges.row_weights[BIT_COUNT..]
    }

    /// The index, after the bit rows, of the row that selects the counterparty's limit.
    pub fn get_limit_row(&self) -> usize {
        get_rule_row_count(self.layout.key_count) - BIT_COUNT - 4
    }

    /// Returns the output of that row: the sum of each entry of the flow times its limit.
    pub fn compute_limit_product(&self, words: &[Element]) -> Extension {
        dot(Extension::from_words(&words[self.layout.retained.flow.clone()]), &self.limits)
    }

    /// Returns the powers of lambda that scale the lookups. The dealer sends the quotients' values
    /// after it knows the row weights, so those cannot separate the lookups.
    pub fn get_lookup_scales(&self, lookup_scale: Extension) -> KeyValues {
        lookup_scale.powers().skip(1).take(self.layout.key_count).collect()
    }

    /// Writes the left factors, the right factors and the outputs of the rows that follow the bit
    /// rows to `columns`. In `words`, the messages have replaced their masks.
    ///
    /// Row q below the key count is the lookup of key q. It holds once `lookup_scales[q]` times the
    /// value of that key's bucket is added to its product. The output of [`Self::get_limit_row`] lacks
    /// [`Self::compute_limit_product`], so these rows depend on neither the sender nor the currency.
    pub fn write_rows(
        &self,
        words: &[Element],
        lookup_scales: &[Extension],
        columns: [&mut [Extension]; 3],
    ) {
        run_with_bmi2(
            #[inline(always)]
            move || {
                let rows = &mut Rows { columns, row_count: 0 };
                self.write_lookup_rows(words, lookup_scales, rows);
                self.write_bucket_rows(words, rows);
                self.write_pair_rows(words, rows);
                self.write_remainder_rows(words, rows);
                self.write_amount_rows(words, rows);
                debug_assert_eq!(
                    BIT_COUNT + rows.row_count,
                    get_rule_row_count(self.layout.key_count)
                );
                self.write_tag_rows(words, rows);
            },
        );
    }

    /// P(rho) = (rho - fingerprint) * Q(rho) + remainder for each key, with values Q(rho) that sum
    /// to the value of one polynomial.
    #[inline(always)]
    fn write_lookup_rows(&self, words: &[Element], scales: &[Extension], rows: &mut Rows) {
        let Self { challenges, layout, .. } = self;
        let sent_values = &Extension::from_words(&words[layout.masks.clone()])[..scales.len() - 1];
        let last_value = dot_words(&words[layout.quotient.clone()], &challenges.point_powers)
            - sent_values.iter().copied().sum();
        let keys = layout.get_keys(words).iter().zip(&words[layout.remainders.clone()]);
        let factors = sent_values.iter().chain([&last_value]).zip(scales);
        for ((&[_, fingerprint], &remainder), (&value, &scale)) in keys.zip(factors) {
            let pole = Extension::from(fingerprint) - challenges.point;
            rows.push(scale * pole, value, scale * remainder);
        }
    }

    #[inline(always)]
    fn write_bucket_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenges, layout, .. } = self;
        let [weights, indexed_weights] =
            [&challenges.entry_weights, &challenges.indexed_entry_weights]
                .map(|weights| weights[1..].first_chunk().expect("a weight for each digit"));
        let one_hots = words[layout.one_hots.clone()].as_chunks().0.chunks_exact(DIGIT_COUNT);
        for (one_hots, &[bucket, _]) in one_hots.zip(layout.get_keys(words)) {
            let mut composed_bucket = 0;
            for one_hot in one_hots.iter().rev() {
                // entry[k] * (k - digit) is zero for all k, so only entry[digit] can be non-zero,
                // and then it is 1 by the definition of the digit.
                let digit = get_digit_value(one_hot);
                rows.push(digit, dot_short(one_hot, weights), dot_short(one_hot, indexed_weights));
                composed_bucket = composed_bucket * RADIX as u128 + u128::from(digit.value());
            }
            rows.push_zero(Element::from_wide(composed_bucket) - bucket);
        }
    }

    /// The lookups fix only the sum of the remainders of keys with one fingerprint. The equations
    /// `(f - f') * slope = value - value'` give such keys one bucket and one remainder.
    ///
    /// A row for each pair would not fit in the hypercube. The equations are combined with powers of
    /// beta and grouped by fingerprint. Each row is scaled to the weight of the last, so only the
    /// weighted sum of these rows holds, and not each row.
    #[inline(always)]
    fn write_pair_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenges, layout, .. } = self;
        let (keys, remainders) = (layout.get_keys(words), &words[layout.remainders.clone()]);
        let get_value = |index: usize| Extension::new(remainders[index], keys[index][0]);
        let slopes = Extension::from_words(&words[layout.pair_slopes.clone()]);
        let mut factors: KeyValues = keys.iter().map(|_| Extension::ZERO).collect();
        let mut output = Extension::ZERO;
        let pairs = list_pairs(keys.len()).zip(slopes).zip(&challenges.pair_weights);
        for (([first, second], &slope), &weight) in pairs {
            let weighted_slope = weight * slope;
            factors[first] += weighted_slope;
            factors[second] = factors[second] - weighted_slope;
            output += weight * (get_value(first) - get_value(second));
        }
        // The factors sum to zero, so subtracting the last fingerprint saves its row.
        let row_count = keys.len() - 1;
        for index in 0..row_count {
            let distance = row_count - 1 - index;
            rows.push(
                keys[index][1] - keys[row_count][1],
                factors[index] * challenges.row_weights[distance],
                if distance == 0 { output } else { Extension::ZERO },
            );
        }
    }

    #[inline(always)]
    fn write_remainder_rows(&self, words: &[Element], rows: &mut Rows) {
        let layout = self.layout;
        let remainders = &words[layout.remainders.clone()];
        let mut product = remainders[0];
        let next_products = &words[layout.remainder_products.clone()];
        for (&remainder, &next_product) in remainders[1..].iter().zip(next_products) {
            rows.push(product, remainder, next_product);
            product = next_product;
        }
        let is_unlisted = words[layout.outcome.start + 1];
        rows.push(product, words[layout.product_inverse], is_unlisted);
        rows.push(product, Element::ONE - is_unlisted, Element::ZERO);
    }

    #[inline(always)]
    fn write_amount_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenges, layout, .. } = self;
        let retained = &layout.retained;
        let [amount, counterparty] = [0, 1].map(|index| words[retained.record.start + index]);
        let bits = words[layout.bits.clone()].as_chunks();
        let [low, high, distance] = std::array::from_fn(|limb| compose_bits(&bits.0[limb]));
        rows.push_zero(low + high * Element::new(1 << LIMB_BITS) - amount);
        rows.push(amount, words[layout.amount_inverse], Element::ONE);

        // The flow sums to the non-zero limbs, and flow[j] * (j - counterparty) is zero for all j.
        // The sum skips the members that are not eligible, so the counterparty is none of them.
        let flow = Extension::from_words(&words[retained.flow.clone()]);
        let limbs = Extension::new(low, high);
        rows.push_zero(dot_words(&self.receiver_mask, flow) - limbs);
        rows.push(
            counterparty,
            dot(flow, &challenges.entry_weights),
            dot(flow, &challenges.indexed_entry_weights),
        );

        let limit = Extension::from_words(&words[layout.limit.clone()])[0];
        debug_assert_eq!(rows.row_count, self.get_limit_row());
        rows.push(limbs, limit, Extension::ZERO);
        // The signed distance is the difference of the high limbs or, if that is zero, the
        // difference of the low limbs plus the outcome. It is positive exactly within the limit.
        let difference = limit - limbs;
        let (has_equal_high_limbs, is_within_limit) = (bits.1[0], words[layout.outcome.start]);
        let signed_distance = words[layout.signed_distance];
        rows.push(has_equal_high_limbs, difference.imaginary, Element::ZERO);
        rows.push(
            has_equal_high_limbs,
            difference.real + is_within_limit,
            signed_distance - difference.imaginary,
        );
        let sign = is_within_limit + is_within_limit - Element::ONE;
        rows.push(sign, signed_distance, distance + Element::ONE);
    }

    #[inline(always)]
    fn write_tag_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenges, layout, kind, .. } = *self;
        let intermediates = words[layout.tag_intermediates.clone()].iter();
        let visitor = &mut TagRows { rows, intermediates, weights: &challenges.entry_weights };
        visit_rows(visitor, &layout.retained, kind, words, layout.get_authenticators(words));
        (BIT_COUNT + rows.row_count..layout.row_count).for_each(|_| rows.push_zero(Element::ZERO));
    }
}

/// Returns the sum of each entry times its index, which starts at 1.
#[inline(always)]
fn get_digit_value(one_hot: &[Element; ONE_HOT_LENGTH]) -> Element {
    let (mut suffix_sum, mut sum) = (0, 0);
    for entry in one_hot.iter().rev() {
        suffix_sum += entry.value();
        sum += u128::from(suffix_sum);
    }
    Element::from_wide(sum)
}

fn compose_bits(bits: &[Element; LIMB_BITS]) -> Element {
    // 3 words with the weights 1, 2 and 4 fit in 64 bits.
    let groups =
        bits.as_chunks().0.iter().map(|[a, b, c]| a.value() + 2 * b.value() + 4 * c.value());
    Element::from_wide(groups.rev().fold(0, |sum, group| 8 * sum + u128::from(group)))
}
