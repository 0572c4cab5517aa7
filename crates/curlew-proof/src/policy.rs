//! A policy in the form that the proof uses: each sanctions bucket as a polynomial.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use curlew_crypto::vector::{WordRows, add_quotients, prefetch};
use curlew_crypto::{Element, Extension, Seat};
use curlew_rules::{
    BUCKET_COUNT, MAX_SCREENING_KEY_COUNT, Policy, PublicTerms, ScreeningKey, SizeClass,
    TransactionKind,
};

use crate::authenticator::rows::{TagRow, list_tag_rows};
use crate::bundle::get_share_length;
use crate::layout::Layout;

/// One word for each screening key.
pub(crate) type KeyWords = ArrayVec<Element, MAX_SCREENING_KEY_COUNT>;

/// A policy with the polynomial of each bucket, whose roots are the bucket's listed fingerprints.
pub struct CompiledPolicy {
    policy: Arc<Policy>,
    layouts: [Layout; SizeClass::ALL.len()],
    dealt_lengths: [usize; SizeClass::ALL.len()],
    /// By size class, for a payment and for a part of a statement.
    tag_rows: [[OnceLock<Vec<TagRow>>; 2]; SizeClass::ALL.len()],
    /// By bucket, the coefficients of its polynomial, lowest degree first.
    polynomials: WordRows,
}

impl CompiledPolicy {
    /// Compiles `policy`. The time is quadratic in the bucket size.
    pub fn new(policy: Arc<Policy>) -> Self {
        let mut keys = policy.sanctions_keys().iter().peekable();
        let (mut polynomials, mut coefficients) = (WordRows::default(), Vec::new());
        for bucket in 0..BUCKET_COUNT {
            coefficients.clear();
            coefficients.push(Element::ONE);
            while let Some(key) = keys.next_if(|key| usize::from(key.bucket) == bucket) {
                coefficients.push(Element::ZERO);
                multiply_by_root(&mut coefficients, Element::new(key.fingerprint));
            }
            polynomials.push_row(&coefficients);
        }
        let layouts = SizeClass::ALL.map(|size_class| {
            Layout::new(size_class.key_count(), policy.member_count(), policy.largest_bucket_size())
        });
        let dealt_lengths = layouts
            .each_ref()
            .map(|layout| Seat::ALL.into_iter().map(|seat| get_share_length(layout, seat)).sum());
        Self { policy, layouts, dealt_lengths, tag_rows: Default::default(), polynomials }
    }

    /// The policy that was compiled.
    pub fn policy(&self) -> &Arc<Policy> {
        &self.policy
    }

    /// Returns the bytes that one transaction of `size_class` adds to the messages for its 7 holders.
    pub fn get_dealt_length(&self, size_class: SizeClass) -> usize {
        self.dealt_lengths[size_class as usize]
    }

    pub(crate) fn get_layout(&self, size_class: SizeClass) -> &Layout {
        &self.layouts[size_class as usize]
    }

    /// Returns the rows of the tags of a transaction with `terms`.
    pub(crate) fn get_tag_rows(&self, terms: &PublicTerms) -> &[TagRow] {
        let is_statement = terms.kind != TransactionKind::Payment;
        self.tag_rows[terms.size_class as usize][usize::from(is_statement)]
            .get_or_init(|| list_tag_rows(self.get_layout(terms.size_class), terms.kind))
    }

    /// Divides the polynomial of each key's bucket by X - fingerprint. Writes the sum of the
    /// quotients to `quotient`, which must be zero, and returns the remainders.
    pub(crate) fn divide_buckets(
        &self,
        keys: &[ScreeningKey],
        quotient: &mut [Element],
    ) -> KeyWords {
        keys.iter().for_each(|key| prefetch(self.get_polynomial(key.bucket.into())));
        let divide = |keys: &[ScreeningKey]| {
            let (mut polynomials, mut roots) = <([&[Element]; 4], [Element; 4])>::default();
            for ((polynomial, root), key) in polynomials.iter_mut().zip(&mut roots).zip(keys) {
                (*polynomial, *root) =
                    (self.get_polynomial(key.bucket.into()), Element::new(key.fingerprint));
            }
            add_quotients(quotient, polynomials, roots)
        };
        keys.chunks(4).flat_map(divide).take(keys.len()).collect()
    }

    /// Evaluates every bucket's polynomial at the point whose powers are `powers`.
    pub(crate) fn evaluate_buckets(&self, powers: &[Extension]) -> Vec<Extension> {
        self.polynomials.dot_rows(powers)
    }

    /// Returns the coefficients of the polynomial of `bucket`, lowest degree first.
    pub(crate) fn get_polynomial(&self, bucket: usize) -> &[Element] {
        self.polynomials.get_row(bucket)
    }
}

/// Multiplies the polynomial with `coefficients`, of which the last is zero, by X - `root`.
pub(crate) fn multiply_by_root(coefficients: &mut [Element], root: Element) {
    let (factor, mut lower) = (-root, Element::ZERO);
    for coefficient in coefficients {
        (lower, *coefficient) = (*coefficient, coefficient.multiply_add(factor, lower));
    }
}

impl fmt::Debug for CompiledPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("CompiledPolicy").field(&self.policy).finish()
    }
}
