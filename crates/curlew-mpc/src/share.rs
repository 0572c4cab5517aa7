//! Authenticated shares and their local arithmetic.

use std::iter::Sum;
use std::ops::{Add, Mul, Neg, Sub};

use bytemuck::{Pod, Zeroable};
use curlew_crypto::{Element, Extension};

/// The prime field or its quadratic extension.
pub trait Field:
    Pod
    + From<Element>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Mul<Element, Output = Self>
{
    /// The number of words in an element.
    const WORD_COUNT: usize = size_of::<Self>() / size_of::<Element>();

    /// The words of the element.
    #[inline]
    fn as_words(&self) -> &[Element] {
        bytemuck::cast_slice(std::slice::from_ref(self))
    }
}

impl Field for Element {}
impl Field for Extension {}

/// Degree-3 shares of a value and of its MAC, which is the value times the lane's secret key.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Share<F = Element>(pub(crate) [F; 2]);

/// Degree-6 shares of a sum of products and of its MAC. It cannot be opened or multiplied;
/// [`Session::multiply`](crate::Session::multiply) turns it into a [`Share`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Product<F = Element>(pub(crate) [F; 2]);

impl<F: Field> Share<F> {
    #[inline]
    pub(crate) fn value(self) -> F {
        self.0[0]
    }

    #[inline]
    pub(crate) fn mac(self) -> F {
        self.0[1]
    }

    /// Multiplies by a degree-3 share without a MAC, such as that of a joint random value.
    #[inline]
    pub fn multiply_unauthenticated(self, factor: F) -> Product<F> {
        Product([self.value() * factor, self.mac() * factor])
    }
}

impl Share {
    /// Multiplies by a public element of either field.
    #[inline]
    pub(crate) fn scale<F: Field>(self, factor: F) -> Share<F> {
        Share([factor * self.value(), factor * self.mac()])
    }
}

impl Share<Extension> {
    /// Returns the shares of the real and the imaginary word.
    #[inline]
    pub(crate) fn split_words(self) -> [Share; 2] {
        let [value, mac] = self.0;
        [Share([value.real, mac.real]), Share([value.imaginary, mac.imaginary])]
    }
}

impl<F: Field> Mul for Share<F> {
    type Output = Product<F>;

    #[inline]
    fn mul(self, other: Self) -> Product<F> {
        self.multiply_unauthenticated(other.value())
    }
}

/// Implements the operators that act on value and MAC alike.
macro_rules! derive_linear_operators {
    ($type:ident) => {
        impl<F: Field> Add for $type<F> {
            type Output = Self;

            #[inline]
            fn add(self, other: Self) -> Self {
                Self([self.0[0] + other.0[0], self.0[1] + other.0[1]])
            }
        }

        impl<F: Field> Sub for $type<F> {
            type Output = Self;

            #[inline]
            fn sub(self, other: Self) -> Self {
                Self([self.0[0] - other.0[0], self.0[1] - other.0[1]])
            }
        }

        impl<F: Field> Neg for $type<F> {
            type Output = Self;

            #[inline]
            fn neg(self) -> Self {
                Self::zeroed() - self
            }
        }

        impl<F: Field> Sum for $type<F> {
            #[inline]
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.fold(Self::zeroed(), Add::add)
            }
        }
    };
}

derive_linear_operators!(Share);
derive_linear_operators!(Product);
