//! The affine function, fixed by a proof's challenges, that maps a share to an answer.
//!
//! Published values are added to the shares along the cubic that is 1 at the secret and 0 at the
//! seats 1 to 3. Those seats therefore need only the [`Query`], and none of the messages.

use arrayvec::ArrayVec;
use curlew_crypto::vector::{dot, dot_short, run_with_bmi2};
use curlew_crypto::{Digest, Element, Extension};
use curlew_rules::MAX_SCREENING_KEY_COUNT;

use crate::circuit::{Circuit, KeyValues, ONES};
use crate::layout::{
    BIT_COUNT, CLAIMED_DIGIT_COUNT, DIGIT_COUNT, RADIX, ROUND_COUNT, get_claim_count,
    get_message_count,
};
use crate::point::{Basis, FactorWeights};

const MAX_MASK_COUNT: usize =
    get_message_count(MAX_SCREENING_KEY_COUNT) + get_claim_count(MAX_SCREENING_KEY_COUNT);
/// The elements of a [`Query`] that do not belong to a key.
const FIXED_QUERY_LENGTH: usize = 3 + ROUND_COUNT + RADIX;

/// One value for each mask: the messages, then the claims.
pub(crate) type Messages = ArrayVec<Extension, MAX_MASK_COUNT>;
pub(crate) type QueryElements =
    ArrayVec<Extension, { FIXED_QUERY_LENGTH + MAX_SCREENING_KEY_COUNT }>;

/// The value of the left factors, that of the right factors, the weighted sum of the outputs, then
/// the value of each key's digits.
type TableValues = ArrayVec<Extension, { 3 + DIGIT_COUNT * MAX_SCREENING_KEY_COUNT }>;

/// The challenges that precede the claims.
#[derive(Clone, Copy)]
pub(crate) struct ProofChallenges {
    /// lambda: its powers scale the lookups.
    pub lookup_scale: Extension,
    /// r: one per sumcheck round.
    pub point: [Extension; ROUND_COUNT],
    /// tau: the weight of the masks in the claims.
    pub mask_weight: Extension,
}

/// The public values that determine the weights of an answer.
pub(crate) struct Query {
    /// The hash of the messages and the claims. It gives nu, whose powers combine the checks.
    pub digest: Digest,
    pub challenges: ProofChallenges,
    /// Each row of the bucket table at the sumcheck's final point.
    pub hint: [Extension; RADIX],
    /// The claim for the left factors.
    left_claim: Extension,
    /// Per key, the product of the claims for its digits.
    digit_products: KeyValues,
}

impl Query {
    pub fn new(
        digest: Digest,
        challenges: ProofChallenges,
        hint: [Extension; RADIX],
        claims: &[Extension],
    ) -> Self {
        let digit_claims = claims[1..].as_chunks::<CLAIMED_DIGIT_COUNT>().0.iter();
        let digit_products = digit_claims.map(|claims| claims.iter().copied().product()).collect();
        Self { digest, challenges, hint, left_claim: claims[0], digit_products }
    }

    /// The length of [`Self::to_elements`].
    pub const fn get_element_count(key_count: usize) -> usize {
        FIXED_QUERY_LENGTH + key_count
    }

    /// Returns everything but the digest.
    pub fn to_elements(&self) -> QueryElements {
        let ProofChallenges { lookup_scale, point, mask_weight } = &self.challenges;
        let scalars = [*lookup_scale, *mask_weight, self.left_claim];
        let mut elements = QueryElements::new();
        for part in [&scalars[..], point, &self.hint, &self.digit_products] {
            elements
                .try_extend_from_slice(part)
                .expect("the capacity is that of the largest class");
        }
        elements
    }

    /// The inverse of [`Self::to_elements`].
    pub fn from_elements(digest: Digest, elements: &[Extension]) -> Option<Self> {
        let (&[lookup_scale, mask_weight, left_claim], elements) = elements.split_first_chunk()?;
        let (&point, elements) = elements.split_first_chunk()?;
        let (&hint, products) = elements.split_first_chunk()?;
        let challenges = ProofChallenges { lookup_scale, point, mask_weight };
        Some(Self {
            digest,
            challenges,
            hint,
            left_claim,
            digit_products: products.try_into().ok()?,
        })
    }
}

/// The weights of an answer.
///
/// On the plaintext vector, the answer is the outcome plus a random combination of errors that are
/// all zero for an honest dealer: each claim's, and that of the sumcheck's final equation.
pub(crate) struct AnswerWeights<'a> {
    circuit: &'a Circuit<'a>,
    lookup_scales: KeyValues,
    left_weights: FactorWeights,
    right_weights: FactorWeights,
    /// Scratch space for the 3 columns of the rows.
    rows: Vec<Extension>,
    /// Per digit, its weight for 0 and then the other weights less that one. A one-hot vector's
    /// entry 0 is 1 less the other entries.
    digit_weights: [[Extension; RADIX]; DIGIT_COUNT],
    table_weights: TableValues,
    /// nu^2, nu^3 and so on, indexed by claim.
    claim_weights: ArrayVec<Extension, { get_claim_count(MAX_SCREENING_KEY_COUNT) }>,
    mask_weights: Messages,
    /// The weighted sum of the constants in the right factors of the bit rows.
    right_constant: Extension,
}

impl<'a> AnswerWeights<'a> {
    /// `basis` must be that of the point of `query`.
    pub fn new(circuit: &'a Circuit<'a>, query: &Query, basis: &Basis) -> Self {
        let key_count = circuit.layout.key_count;
        let ProofChallenges { lookup_scale, point, mask_weight } = query.challenges;
        let check_weight = Extension::from_digest(&query.digest);

        let (mut left_weights, right_weights) =
            (FactorWeights::new(basis), FactorWeights::new(basis));
        left_weights.scale(&circuit.challenges.row_weights);
        let right_constant = -right_weights.evaluate(&ONES[..BIT_COUNT], &[]);
        let [first, second, third] = basis.digits;
        let mut digit_weights = [first, second, third, query.hint];
        for [first, others @ ..] in &mut digit_weights {
            others.iter_mut().for_each(|weight| *weight = *weight - *first);
        }

        // The values of the quotients are read by the rows.
        let mut mask_weights: Messages =
            std::iter::repeat_n(Extension::ZERO, key_count - 1 + 2 * ROUND_COUNT).collect();
        // A round with coefficients c0 and c2 maps the sum K to r * K + (1 - 2r) * c0 + (r^2 - r) * c2.
        let mut sum_weight = check_weight;
        for (weights, &coordinate) in mask_weights.rchunks_exact_mut(2).zip(point.iter().rev()) {
            let next_sum_weight = sum_weight * coordinate;
            weights[0] = sum_weight - next_sum_weight - next_sum_weight;
            weights[1] = next_sum_weight * coordinate - next_sum_weight;
            sum_weight = next_sum_weight;
        }
        mask_weights.extend(scale_powers(check_weight, mask_weight).take(CLAIMED_DIGIT_COUNT));
        let claim_weights: ArrayVec<_, _> =
            scale_powers(check_weight, check_weight).take(get_claim_count(key_count)).collect();
        mask_weights.extend(claim_weights.iter().map(|&weight| weight * mask_weight));

        let lookup_scales = circuit.get_lookup_scales(lookup_scale);
        let lookups =
            lookup_scales.iter().zip(circuit.get_row_weights()).zip(&query.digit_products);
        let mut table_weights = TableValues::from_iter([
            claim_weights[0],
            -check_weight * query.left_claim,
            sum_weight,
        ]);
        for (((&scale, &weight), &product), weights) in
            lookups.zip(claim_weights[1..].chunks_exact(CLAIMED_DIGIT_COUNT))
        {
            table_weights.extend(weights.iter().copied());
            table_weights.push((scale * weight) * (-check_weight * product));
        }
        Self {
            circuit,
            lookup_scales,
            left_weights,
            right_weights,
            rows: vec![Extension::ZERO; 3 * (circuit.layout.row_count - BIT_COUNT)],
            digit_weights,
            table_weights,
            claim_weights,
            mask_weights,
            right_constant,
        }
    }

    /// Returns the weighted sum of `claims`. An answer is [`Self::evaluate`] less its share of it.
    pub fn combine_claims(&self, claims: &[Extension]) -> Extension {
        dot(claims, &self.claim_weights)
    }

    /// Applies the weights to `words`, in which the messages have replaced their masks.
    pub fn evaluate(&mut self, words: &[Element]) -> Extension {
        let (circuit, layout) = (self.circuit, self.circuit.layout);
        let mut columns = self.rows.chunks_exact_mut(layout.row_count - BIT_COUNT);
        let [left, right, output] = [(); 3].map(|()| columns.next().expect("3 columns"));
        circuit.write_rows(words, &self.lookup_scales, [left, right, output]);
        let bits = &words[layout.bits.clone()];
        let mut values = TableValues::new();
        values.push(self.left_weights.evaluate(bits, left));
        values.push(self.right_weights.evaluate(bits, right) + self.right_constant);
        values.push(dot(output, circuit.get_row_weights()));
        let one_hots = words[layout.one_hots.clone()].as_chunks().0.chunks_exact(DIGIT_COUNT);
        run_with_bmi2(
            #[inline(always)]
            || {
                for one_hots in one_hots {
                    for (one_hot, [first, others @ ..]) in one_hots.iter().zip(&self.digit_weights)
                    {
                        values.push(*first + dot_short(one_hot, others));
                    }
                }
            },
        );
        Extension::from_words(&words[layout.outcome.clone()])[0]
            + dot(&values, &self.table_weights)
            + dot(Extension::from_words(&words[layout.masks.clone()]), &self.mask_weights)
    }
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
