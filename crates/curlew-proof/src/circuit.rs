//! The rules as rows `left * right = output`.
//!
//! Each of the three values is an affine function of the vector, so the rows of a share are shares
//! of the rows.

use curlew_crypto::vector::{dot, dot_words};
use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_MEMBER_COUNT, MAX_SCREENING_KEY_COUNT, MemberId, PublicTerms};

use crate::BlockChallenge;
use crate::layout::{AMOUNT_BITS, DIGIT_COUNT, LIMB_BITS, Layout, ONE_HOT_LENGTH, RADIX};

/// The first rows are `bit * (bit - 1) = 0`, one for each word of [`Layout::bits`].
pub(crate) const BIT_ROW_COUNT: usize = 2 * AMOUNT_BITS;
pub(crate) const MAX_ROW_COUNT: usize = get_row_count(MAX_SCREENING_KEY_COUNT);

/// The weights of a plain sum.
pub(crate) static ONES: [Element; MAX_MEMBER_COUNT] = [Element::ONE; MAX_MEMBER_COUNT];

/// Per key: a lookup, the digits, the bucket and a product.
pub(crate) const fn get_row_count(key_count: usize) -> usize {
    BIT_ROW_COUNT + 7 + key_count * (DIGIT_COUNT + 3)
}

/// The public inputs of the rows.
#[derive(Clone, Copy)]
pub(crate) struct Circuit<'a> {
    pub challenge: &'a BlockChallenge,
    pub layout: &'a Layout,
    /// The sender's limits, indexed by counterparty.
    pub limits: &'a [Element],
}

/// The rows of one vector that follow the bit rows. Row q below the key count is the lookup of
/// key q, and holds once the value of that key's bucket is added to its product.
pub(crate) struct Rows {
    pub left: Vec<Extension>,
    pub right: Vec<Extension>,
    pub output: Vec<Extension>,
}

impl Rows {
    #[inline]
    fn push(
        &mut self,
        left: impl Into<Extension>,
        right: impl Into<Extension>,
        output: impl Into<Extension>,
    ) {
        self.left.push(left.into());
        self.right.push(right.into());
        self.output.push(output.into());
    }

    #[inline]
    fn push_equality(&mut self, value: impl Into<Extension>, expected: impl Into<Extension>) {
        self.push(value, Element::ONE, expected);
    }
}

impl<'a> Circuit<'a> {
    /// Returns `None` if the policy has no limits for `member` in the currency of `terms`.
    pub fn new(
        challenge: &'a BlockChallenge,
        member: MemberId,
        terms: &PublicTerms,
    ) -> Option<Self> {
        let limits =
            challenge.policy.policy().get_applicable_limits(terms.kind, member, terms.currency)?;
        let limits = Element::from_canonical_slice(limits).expect("limits have 48 bits");
        Some(Self { challenge, layout: challenge.policy.get_layout(terms.size_class), limits })
    }

    /// The weights of [`Rows`], which start with those of the lookups.
    pub fn get_row_weights(&self) -> &'a [Extension] {
        &self.challenge.row_weights[BIT_ROW_COUNT..]
    }

    pub fn compute_rows(&self, words: &[Element]) -> Rows {
        let row_count = get_row_count(self.layout.key_count) - BIT_ROW_COUNT;
        let [left, right, output] = [(); 3].map(|()| Vec::with_capacity(row_count));
        let mut rows = Rows { left, right, output };
        self.write_screening_rows(words, &mut rows);
        self.write_amount_rows(words, &mut rows);
        debug_assert_eq!(rows.left.len(), row_count);
        rows
    }

    fn write_screening_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenge, layout, .. } = self;
        let keys = &words[layout.retained.record.clone()].as_chunks().0[1..];
        let remainders = &words[layout.remainders.clone()];
        // P(rho) = (rho - fingerprint) * Q(rho) + remainder makes the remainder P(fingerprint).
        for (key_index, &[_, fingerprint]) in keys.iter().enumerate() {
            let quotient =
                dot_words(&words[layout.get_quotient(key_index)], &challenge.point_powers);
            rows.push(
                Extension::from(fingerprint) - challenge.point,
                quotient,
                remainders[key_index],
            );
        }
        let one_hots = words[layout.one_hots.clone()].as_chunks().0.chunks_exact(DIGIT_COUNT);
        for (one_hots, &[bucket, _]) in one_hots.zip(keys) {
            let mut composed_bucket = Element::ZERO;
            for one_hot in one_hots.iter().rev() {
                // entry[k] * (k - digit) is zero for all k, so only entry[digit] can be non-zero,
                // and then it is 1 by the definition of the digit.
                let digit = get_digit_value(one_hot);
                rows.push(
                    digit,
                    dot_words(one_hot, &challenge.entry_weights[1..]),
                    dot_words(one_hot, &challenge.indexed_entry_weights[1..]),
                );
                composed_bucket = composed_bucket * Element::new(RADIX as u64) + digit;
            }
            rows.push_equality(composed_bucket, bucket);
        }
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

    fn write_amount_rows(&self, words: &[Element], rows: &mut Rows) {
        let Self { challenge, layout, limits } = self;
        let retained = &layout.retained;
        let [amount, counterparty] = [0, 1].map(|index| words[retained.record.start + index]);
        let bits = &words[layout.bits.clone()];
        let [low, high, distance_low, distance_high] =
            std::array::from_fn(|limb| compose_bits(&bits[limb * LIMB_BITS..][..LIMB_BITS]));
        let limb_radix = Element::new(1 << LIMB_BITS);
        rows.push_equality(low + high * limb_radix, amount);
        rows.push(amount, words[layout.amount_inverse], Element::ONE);

        // The flow sums to the non-zero limbs, and flow[j] * (j - counterparty) is zero for all j.
        let flow = Extension::from_words(&words[retained.flow.clone()]);
        let limbs = Extension::new(low, high);
        rows.push_equality(dot_words(&ONES[..flow.len()], flow), limbs);
        rows.push(
            counterparty,
            dot(flow, &challenge.entry_weights),
            dot(flow, &challenge.indexed_entry_weights),
        );

        let limit = words[layout.limit];
        rows.push(limbs, limit, dot_words(limits, flow));
        // The distance is limit - amount within the limit, and amount - limit - 1 above it.
        let is_within_limit = words[layout.outcome.start];
        rows.push(
            is_within_limit + is_within_limit - Element::ONE,
            limit - amount,
            distance_low + distance_high * limb_radix + Element::ONE - is_within_limit,
        );
    }
}

/// Returns the sum of each entry times its index, which starts at 1.
fn get_digit_value(one_hot: &[Element; ONE_HOT_LENGTH]) -> Element {
    let terms = one_hot.iter().zip(1..).map(|(entry, index)| u128::from(entry.value()) * index);
    Element::from_wide(terms.sum())
}

fn compose_bits(bits: &[Element]) -> Element {
    Element::from_wide(bits.iter().rev().fold(0, |sum, bit| 2 * sum + u128::from(bit.value())))
}
