//! A policy in the form that the proof uses: each sanctions bucket as a polynomial.

use std::fmt;
use std::sync::Arc;

use curlew_crypto::vector::dot_words;
use curlew_crypto::{Element, Extension, Seat};
use curlew_rules::{BUCKET_COUNT, Policy, SizeClass};

use crate::bundle::get_message_length;
use crate::layout::Layout;

/// A policy with the polynomial of each bucket, whose roots are the bucket's listed fingerprints.
pub struct CompiledPolicy {
    policy: Arc<Policy>,
    layouts: [Layout; SizeClass::ALL.len()],
    dealt_lengths: [usize; SizeClass::ALL.len()],
    /// The coefficients of all polynomials, lowest degree first.
    coefficients: Vec<Element>,
    /// The index in `coefficients` at which each bucket starts, then their total length.
    offsets: Vec<usize>,
}

impl CompiledPolicy {
    /// Compiles `policy`. The time is quadratic in the bucket size.
    pub fn new(policy: Arc<Policy>) -> Self {
        let mut keys = policy.sanctions_keys().iter().peekable();
        let mut coefficients = Vec::with_capacity(keys.len() + BUCKET_COUNT);
        let mut offsets = vec![0];
        for bucket in 0..BUCKET_COUNT {
            let start = coefficients.len();
            coefficients.push(Element::ONE);
            while let Some(key) = keys.next_if(|key| usize::from(key.bucket) == bucket) {
                let root = Element::new(key.fingerprint);
                // Multiplies the polynomial by X - root.
                let mut lower = Element::ZERO;
                for coefficient in &mut coefficients[start..] {
                    (lower, *coefficient) = (*coefficient, lower - root * *coefficient);
                }
                coefficients.push(lower);
            }
            offsets.push(coefficients.len());
        }
        let layouts = SizeClass::ALL.map(|size_class| {
            Layout::new(size_class.key_count(), policy.member_count(), policy.largest_bucket_size())
        });
        let dealt_lengths = layouts.each_ref().map(|layout| {
            Seat::ALL
                .map(|seat| {
                    get_message_length(1, [(layout, seat)].into_iter())
                        - get_message_length(0, [].into_iter())
                })
                .iter()
                .sum()
        });
        Self { policy, layouts, dealt_lengths, coefficients, offsets }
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

    /// Divides the polynomial of `bucket` by X - `fingerprint`. Adds the quotient to
    /// `quotient` and returns the remainder.
    pub(crate) fn divide_bucket(
        &self,
        bucket: usize,
        fingerprint: Element,
        quotient: &mut [Element],
    ) -> Element {
        let polynomial = self.get_polynomial(bucket);
        let mut carry = Element::ONE;
        for degree in (0..polynomial.len() - 1).rev() {
            quotient[degree] += carry;
            carry = polynomial[degree] + carry * fingerprint;
        }
        carry
    }

    /// Evaluates every bucket's polynomial at the point whose powers are `powers`.
    pub(crate) fn evaluate_buckets(&self, powers: &[Extension]) -> Vec<Extension> {
        (0..BUCKET_COUNT).map(|bucket| dot_words(self.get_polynomial(bucket), powers)).collect()
    }

    /// Returns the coefficients of the polynomial of `bucket`, lowest degree first.
    pub(crate) fn get_polynomial(&self, bucket: usize) -> &[Element] {
        &self.coefficients[self.offsets[bucket]..self.offsets[bucket + 1]]
    }
}

impl fmt::Debug for CompiledPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("CompiledPolicy").field(&self.policy).finish()
    }
}
