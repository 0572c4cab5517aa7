//! The quadratic extension GF(p)\[i\] / (i^2 + 1) of the prime field, which has about 2^122
//! elements. Every challenge is drawn from it.

use std::ops::{Add, Mul, Neg, Sub};

use bytemuck::{Pod, Zeroable};

use crate::field::derive_field_operators;
use crate::{Digest, Element, MODULUS};

/// The element `real + i * imaginary`. In memory it is those two words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Extension {
    /// The coefficient of 1.
    pub real: Element,
    /// The coefficient of i.
    pub imaginary: Element,
}

impl Extension {
    /// The additive identity.
    pub const ZERO: Self = Self::new(Element::ZERO, Element::ZERO);
    /// The multiplicative identity.
    pub const ONE: Self = Self::new(Element::ONE, Element::ZERO);

    /// Returns `real + i * imaginary`.
    #[inline]
    pub const fn new(real: Element, imaginary: Element) -> Self {
        Self { real, imaginary }
    }

    /// Reduces the two halves of `digest`. The result is within 2^-120 of uniform.
    #[inline]
    pub fn from_digest(digest: &Digest) -> Self {
        let halves = digest.0.as_chunks().0;
        let [real, imaginary] =
            [halves[0], halves[1]].map(|half| Element::from_wide(u128::from_le_bytes(half)));
        Self { real, imaginary }
    }

    /// Reads consecutive pairs of `words` as elements.
    ///
    /// # Panics
    /// If the length of `words` is odd.
    #[inline]
    pub fn from_words(words: &[Element]) -> &[Self] {
        bytemuck::cast_slice(words)
    }

    /// The mutable form of [`Self::from_words`].
    #[inline]
    pub fn from_words_mut(words: &mut [Element]) -> &mut [Self] {
        bytemuck::cast_slice_mut(words)
    }

    /// The inverse of [`Self::from_words`].
    #[inline]
    pub fn as_words(elements: &[Self]) -> &[Element] {
        bytemuck::cast_slice(elements)
    }

    /// The mutable form of [`Self::as_words`].
    #[inline]
    pub fn as_words_mut(elements: &mut [Self]) -> &mut [Element] {
        bytemuck::cast_slice_mut(elements)
    }

    /// Returns both words as 8 little-endian bytes each.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.imaginary.0) << 64 | u128::from(self.real.0)).to_le_bytes()
    }

    /// Appends [`Self::to_bytes`] of each of `elements` to `output`.
    #[inline]
    pub fn append_bytes(elements: &[Self], output: &mut Vec<u8>) {
        match cfg!(target_endian = "little") {
            true => output.extend_from_slice(bytemuck::cast_slice(elements)),
            false => output.extend(elements.iter().flat_map(|element| element.to_bytes())),
        }
    }

    /// Decodes [`Self::to_bytes`], or returns `None` if a word is not below the modulus.
    pub fn from_bytes(bytes: [u8; 16]) -> Option<Self> {
        let value = u128::from_le_bytes(bytes);
        let imaginary = Element::from_canonical((value >> 64) as u64)?;
        Some(Self::new(Element::from_canonical(value as u64)?, imaginary))
    }

    /// Returns the multiplicative inverse, or zero for zero.
    pub fn invert(self) -> Self {
        self.conjugate() * self.norm().invert()
    }

    /// Returns `real - i * imaginary`.
    #[inline]
    pub fn conjugate(self) -> Self {
        Self::new(self.real, -self.imaginary)
    }

    /// Returns the product with the conjugate.
    #[inline]
    pub fn norm(self) -> Element {
        self.real * self.real + self.imaginary * self.imaginary
    }

    /// Returns 1, `self`, `self^2` and so on.
    pub fn powers(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::ONE), move |&power| Some(power * self))
    }

    /// Returns the sum of the products of at most 3 `pairs`, with one reduction for each word.
    #[inline(always)]
    pub fn sum_products<const N: usize>(pairs: [(Self, Self); N]) -> Self {
        const { assert!(N <= 3) };
        let (mut real, mut imaginary) = (0, 0);
        for (left, right) in pairs {
            let product = left.multiply_wide(right);
            (real, imaginary) = (real + product[0], imaginary + product[1]);
        }
        Self::new(Element::reduce_product(real), Element::reduce_product(imaginary))
    }

    /// Returns `self * factor + term`, with one reduction for each word.
    #[inline(always)]
    pub fn multiply_add(self, factor: Self, term: Self) -> Self {
        let [real, imaginary] = self.multiply_wide(factor);
        Self::new(
            Element::reduce_product(real + u128::from(term.real.0)),
            Element::reduce_product(imaginary + u128::from(term.imaginary.0)),
        )
    }

    /// The unreduced words of the product, each below 2^123.
    #[inline]
    pub(crate) fn multiply_wide(self, other: Self) -> [u128; 2] {
        let negated_product =
            u128::from(MODULUS - self.imaginary.0) * u128::from(other.imaginary.0);
        [
            self.real.multiply_wide(other.real) + negated_product,
            self.real.multiply_wide(other.imaginary) + self.imaginary.multiply_wide(other.real),
        ]
    }
}

impl From<Element> for Extension {
    #[inline]
    fn from(real: Element) -> Self {
        Self::new(real, Element::ZERO)
    }
}

impl Add for Extension {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self::new(self.real + other.real, self.imaginary + other.imaginary)
    }
}

impl Sub for Extension {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::new(self.real - other.real, self.imaginary - other.imaginary)
    }
}

impl Mul for Extension {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        let [real, imaginary] = self.multiply_wide(other);
        Self::new(Element::reduce_product(real), Element::reduce_product(imaginary))
    }
}

impl Mul<Element> for Extension {
    type Output = Self;

    #[inline]
    fn mul(self, scalar: Element) -> Self {
        Self::new(self.real * scalar, self.imaginary * scalar)
    }
}

derive_field_operators!(Extension);
