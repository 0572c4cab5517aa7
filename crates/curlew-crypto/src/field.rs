//! The prime field GF(2^61 - 1).

use std::ops::{Add, Mul, Neg, Sub};

use bytemuck::{Pod, Zeroable};

/// The Mersenne prime 2^61 - 1.
pub const MODULUS: u64 = (1 << MODULUS_BITS) - 1;

pub(crate) const MODULUS_BITS: usize = 61;

/// An element of GF([`MODULUS`]), also called a word. Its value is always below the modulus.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Element(pub(crate) u64);

impl zeroize::DefaultIsZeroes for Element {}

impl Element {
    /// The additive identity.
    pub const ZERO: Self = Self(0);
    /// The multiplicative identity.
    pub const ONE: Self = Self(1);

    /// Reduces `value` modulo [`MODULUS`].
    #[inline]
    pub const fn new(value: u64) -> Self {
        Self::reduce_once((value & MODULUS) + (value >> MODULUS_BITS))
    }

    /// Reduces `value` modulo [`MODULUS`].
    #[inline]
    pub const fn from_wide(value: u128) -> Self {
        let (low, high) = (value as u64, (value >> 64) as u64);
        // 2^64 is 8 modulo 2^61 - 1.
        Self::new((low & MODULUS) + (low >> MODULUS_BITS) + ((high << 3) & MODULUS) + (high >> 58))
    }

    /// Returns the element whose value is `value`, or `None` if `value` is not below the modulus.
    pub fn from_canonical(value: u64) -> Option<Self> {
        (value < MODULUS).then_some(Self(value))
    }

    /// Reduces a `value` that is at most the sum of 7 products of words.
    #[inline]
    pub(crate) const fn reduce_product(value: u128) -> Self {
        Self::new((value as u64 & MODULUS) + (value >> MODULUS_BITS) as u64)
    }

    /// Reduces a `value` below twice the modulus, without a branch on it.
    #[inline]
    const fn reduce_once(value: u64) -> Self {
        Self((value + ((value + 1) >> MODULUS_BITS)) & MODULUS)
    }

    /// The value, below [`MODULUS`].
    #[inline]
    pub const fn value(self) -> u64 {
        self.0
    }

    /// The unreduced product, below 2^122.
    #[inline]
    pub(crate) const fn multiply_wide(self, other: Self) -> u128 {
        self.0 as u128 * other.0 as u128
    }

    #[inline]
    const fn multiply(self, other: Self) -> Self {
        let product = self.multiply_wide(other);
        Self::reduce_once((product as u64 & MODULUS) + (product >> MODULUS_BITS) as u64)
    }

    /// Returns `self * factor + term`, with one reduction.
    #[inline]
    pub const fn multiply_add(self, factor: Self, term: Self) -> Self {
        let sum = self.multiply_wide(factor) + term.0 as u128;
        Self::reduce_once((sum as u64 & MODULUS) + (sum >> MODULUS_BITS) as u64)
    }

    /// Returns the multiplicative inverse, or zero for zero.
    pub const fn invert(self) -> Self {
        // The exponent p - 2 is 59 one bits followed by 01. `ones_n` is self^(2^n - 1).
        let ones_2 = self.square_and_multiply(1, self);
        let ones_3 = ones_2.square_and_multiply(1, self);
        let ones_4 = ones_3.square_and_multiply(1, self);
        let ones_7 = ones_4.square_and_multiply(3, ones_3);
        let ones_14 = ones_7.square_and_multiply(7, ones_7);
        let ones_28 = ones_14.square_and_multiply(14, ones_14);
        let ones_56 = ones_28.square_and_multiply(28, ones_28);
        ones_56.square_and_multiply(3, ones_3).square_and_multiply(2, self)
    }

    /// Replaces each of `values` with its [`Self::invert`], at the cost of one inversion.
    pub fn invert_all(values: &mut [Self]) {
        let get_factor = |value: Self| value + Self::from(value == Self::ZERO);
        let mut product = Self::ONE;
        let prefixes: Vec<_> = (values.iter())
            .map(|&value| {
                let prefix = product;
                product *= get_factor(value);
                prefix
            })
            .collect();
        let mut inverse = product.invert();
        for (value, prefix) in values.iter_mut().zip(prefixes).rev() {
            let factor = get_factor(*value);
            *value = inverse * prefix * Self::from(*value != Self::ZERO);
            inverse *= factor;
        }
    }

    /// Returns `self^(2^squaring_count) * factor`.
    const fn square_and_multiply(mut self, mut squaring_count: u32, factor: Self) -> Self {
        while squaring_count > 0 {
            self = self.multiply(self);
            squaring_count -= 1;
        }
        self.multiply(factor)
    }
}

impl From<bool> for Element {
    #[inline]
    fn from(bit: bool) -> Self {
        Self(bit.into())
    }
}

impl Add for Element {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self::reduce_once(self.0 + other.0)
    }
}

impl Sub for Element {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::reduce_once(self.0 + (MODULUS - other.0))
    }
}

impl Mul for Element {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        self.multiply(other)
    }
}

/// Derives negation, compound assignment, `Sum` and `Product` from `+`, `-`, `*`, `ZERO` and `ONE`.
macro_rules! derive_field_operators {
    ($field:ty) => {
        impl Neg for $field {
            type Output = Self;

            #[inline]
            fn neg(self) -> Self {
                Self::ZERO - self
            }
        }

        impl std::ops::AddAssign for $field {
            #[inline]
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl std::ops::MulAssign for $field {
            #[inline]
            fn mul_assign(&mut self, other: Self) {
                *self = *self * other;
            }
        }

        impl std::iter::Sum for $field {
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.fold(Self::ZERO, Add::add)
            }
        }

        impl std::iter::Product for $field {
            fn product<I: Iterator<Item = Self>>(factors: I) -> Self {
                factors.reduce(Mul::mul).unwrap_or(Self::ONE)
            }
        }
    };
}
pub(crate) use derive_field_operators;

derive_field_operators!(Element);
