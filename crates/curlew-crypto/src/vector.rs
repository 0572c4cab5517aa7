//! Operations on field vectors. Each has a portable form and, on x86-64, forms for AVX-512 IFMA and
//! for AVX2 that are selected at run time.

/// Defines each function with the target `$features`, and a safe method of `$evidence` that calls it.
#[cfg(target_arch = "x86_64")]
macro_rules! define_operations {
    ($evidence:ident, $features:literal;
        $(fn $name:ident $(<$generic:ident>)? ($($parameter:ident: $type:ty),*) $(-> $output:ty)?
        $body:block)*) => {$(
        impl $evidence {
            #[inline]
            pub fn $name $(<$generic>)? (self, $($parameter: $type),*) $(-> $output)? {
                #[target_feature(enable = $features)]
                fn run $(<$generic>)? ($($parameter: $type),*) $(-> $output)? $body

                // SAFETY: only `detect` creates the evidence, after it has found these features.
                unsafe { run($($parameter),*) }
            }
        }
    )*};
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;
mod rows;

use std::ops::Range;

use self::rows::WordGroup;
pub use self::rows::WordRows;
use crate::field::MODULUS_BITS;
use crate::{Element, Extension, MODULUS};

/// Calls the best form of `$function` that the processor supports.
macro_rules! dispatch {
    ($function:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if let Some(ifma) = ifma::Ifma::detect() {
            return ifma.$function($($argument),*);
        } else if let Some(avx2) = avx2::Avx2::detect() {
            return avx2.$function($($argument),*);
        }
        portable::$function($($argument),*)
    }};
}

/// Returns the sum of `values[j] * weights[j]`.
///
/// # Panics
/// If `weights` is shorter than `values`.
#[inline]
pub fn dot(values: &[Extension], weights: &[Extension]) -> Extension {
    dispatch!(dot(values, &weights[..values.len()]))
}

/// [`dot`] for `values` in the prime field.
#[inline]
pub fn dot_words(values: &[Element], weights: &[Extension]) -> Extension {
    dispatch!(dot_words(values, &weights[..values.len()]))
}

/// [`dot_words`] for each of the `rows` in `groups`. `weights` covers their padding.
fn dot_rows(groups: &[WordGroup], rows: &[Range<usize>], weights: &[Extension]) -> Vec<Extension> {
    dispatch!(dot_rows(groups, rows, weights))
}

/// [`dot_words`] for at most 7 values. It is inlined, which is faster than any call.
#[inline(always)]
pub fn dot_short<const N: usize>(values: &[Element; N], weights: &[Extension; N]) -> Extension {
    const { assert!(N <= 7) };
    let (mut real, mut imaginary) = (0, 0);
    for (&value, weight) in values.iter().zip(weights) {
        real += value.multiply_wide(weight.real);
        imaginary += value.multiply_wide(weight.imaginary);
    }
    Extension::new(Element::reduce_product(real), Element::reduce_product(imaginary))
}

/// Multiplies each `values[j]` by `factors[j]`.
///
/// # Panics
/// If `factors` is shorter than `values`.
#[inline]
pub fn multiply(values: &mut [Extension], factors: &[Extension]) {
    let factors = &factors[..values.len()];
    dispatch!(multiply(values, factors))
}

/// Adds `scalar * terms[j]` to each `sums[j]`.
///
/// # Panics
/// If `terms` is shorter than `sums`.
#[inline]
pub fn add_scaled(sums: &mut [Extension], terms: &[Extension], scalar: Extension) {
    let terms = &terms[..sums.len()];
    dispatch!(add_scaled(sums, terms, scalar))
}

/// Subtracts `terms[j]` from each `values[j]`.
///
/// # Panics
/// If `terms` is shorter than `values`.
#[inline]
pub fn subtract(values: &mut [Extension], terms: &[Extension]) {
    let terms = Extension::as_words(&terms[..values.len()]);
    let pairs = Extension::as_words_mut(values).iter_mut().zip(terms);
    vectorize(
        #[inline(always)]
        move || pairs.for_each(|(value, &term)| *value = *value - term),
    );
}

/// Divides each of `polynomials`, lowest degree first, by X less its entry of `roots`. Adds the quotients to `sum`,
/// and returns the remainders. The divisions advance together, so that their multiplications overlap.
///
/// # Panics
/// If `sum` is shorter than a quotient.
pub fn add_quotients(
    sum: &mut [Element],
    polynomials: [&[Element]; 4],
    roots: [Element; 4],
) -> [Element; 4] {
    // With 8 times a factor, the high half of a product has its bits from 61 on.
    let (factors, mut carries) = (roots.map(|root| u128::from(root.0 << 3)), [0u64; 4]);
    let length = polynomials.iter().map(|it| it.len()).max().unwrap_or(0);
    run_with_bmi2(
        #[inline(always)]
        move || {
            for degree in (0..length).rev() {
                for index in 0..4 {
                    let product = u128::from(carries[index]) * factors[index];
                    let coefficient = polynomials[index].get(degree).map_or(0, |it| it.0);
                    let value = (product >> 64) as u64 + (product as u64 >> 3) + coefficient;
                    carries[index] = (value & MODULUS) + (value >> MODULUS_BITS);
                }
                if let Some(index) = degree.checked_sub(1) {
                    sum[index] = Element::new(
                        sum[index].0 + carries[0] + carries[1] + carries[2] + carries[3],
                    );
                }
            }
            carries.map(Element::new)
        },
    )
}

/// Asks the processor to load `values` into its cache. It has no other effect.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    avx2::prefetch(values);
    #[cfg(not(target_arch = "x86_64"))]
    let _ = values;
}

/// The number of words that fill a whole number of bytes when packed.
const GROUP_WORD_COUNT: usize = 8;
const GROUP_BYTE_COUNT: usize = MODULUS_BITS;

/// Packs `words` into `bytes`, which has their packed length.
pub(crate) fn pack_words(words: &[Element], bytes: &mut [u8]) {
    dispatch!(pack_words(words, bytes))
}

/// The inverse of [`pack_words`], ignoring the padding. Returns whether all words are below the
/// modulus.
pub(crate) fn unpack_words(bytes: &[u8], words: &mut [Element]) -> bool {
    dispatch!(unpack_words(bytes, words))
}

/// Runs `operation`, with BMI2's multiplication for the scalar arithmetic that is inlined into it.
#[inline]
pub fn run_with_bmi2<T>(operation: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = avx2::Avx2::detect() {
        return avx2.vectorize(operation);
    }
    operation()
}

/// Runs `operation`. Loops that are inlined into it are compiled for AVX-512 and AVX2 as well.
#[inline]
pub(crate) fn vectorize<T>(operation: impl FnOnce() -> T) -> T {
    dispatch!(vectorize(operation))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::packing::get_packed_length;

    fn generate_extension() -> impl Strategy<Value = Extension> {
        let word = || prop_oneof![0..MODULUS, 0..2u64, Just(MODULUS - 1)].prop_map(Element::new);
        (word(), word()).prop_map(|(real, imaginary)| Extension::new(real, imaginary))
    }

    fn check_operations(values: &[Extension], weights: &[Extension], scalar: Extension) {
        let pairs = || values.iter().copied().zip(weights.iter().copied());
        let products: Vec<_> = pairs().map(|(value, weight)| value * weight).collect();
        let sum: Extension = products.iter().copied().sum();
        assert_eq!([dot(values, weights), portable::dot(values, weights)], [sum; 2]);

        let words: Vec<_> = values.iter().map(|value| value.real).collect();
        let sum: Extension = pairs().map(|(value, weight)| weight * value.real).sum();
        assert_eq!([dot_words(&words, weights), portable::dot_words(&words, weights)], [sum; 2]);

        let [mut bytes, mut portable_bytes] =
            [(); 2].map(|()| vec![0xff; get_packed_length(words.len())]);
        pack_words(&words, &mut bytes);
        portable::pack_words(&words, &mut portable_bytes);
        assert_eq!(bytes, portable_bytes);
        for unpack_words in [unpack_words, portable::unpack_words] {
            let mut actual = vec![Element::ONE; words.len()];
            assert!(unpack_words(&bytes, &mut actual));
            assert_eq!(actual, words);
            assert_eq!(unpack_words(&vec![0xff; bytes.len()], &mut actual), words.is_empty());
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(avx2) = avx2::Avx2::detect() {
            assert_eq!(avx2.dot(values, weights), portable::dot(values, weights));
            assert_eq!(avx2.dot_words(&words, weights), sum);
            let [mut actual, mut sums] = [(); 2].map(|()| values.to_vec());
            avx2.multiply(&mut actual, weights);
            assert_eq!(actual, products);
            avx2.add_scaled(&mut sums, weights, scalar);
            assert!(pairs().map(|(value, weight)| value + weight * scalar).eq(sums));
            bytes.fill(0xff);
            avx2.pack_words(&words, &mut bytes);
            assert_eq!(bytes, portable_bytes);
            let mut actual = vec![Element::ONE; words.len()];
            assert!(avx2.unpack_words(&bytes, &mut actual));
            assert_eq!(actual, words);
            for index in 0..words.len().min(20) {
                actual[index] = Element(MODULUS);
                portable::pack_words(&actual, &mut bytes);
                assert!(!avx2.unpack_words(&bytes, &mut actual), "word {index}");
                actual[index] = words[index];
            }
        }

        for multiply in [multiply, portable::multiply] {
            let mut actual = values.to_vec();
            multiply(&mut actual, weights);
            assert_eq!(actual, products);
        }
        let mut actual = values.to_vec();
        subtract(&mut actual, weights);
        assert!(pairs().map(|(value, weight)| value - weight).eq(actual));
        for add_scaled in [add_scaled, portable::add_scaled] {
            let mut actual = values.to_vec();
            add_scaled(&mut actual, weights, scalar);
            assert!(pairs().map(|(value, weight)| value + weight * scalar).eq(actual));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_form_matches_scalar_arithmetic(
            pairs in prop::collection::vec((generate_extension(), generate_extension()), 0..80),
            scalar in generate_extension(),
        ) {
            let (values, weights): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
            check_operations(&values, &weights, scalar);
        }
    }

    #[test]
    fn quotients_and_remainders_are_those_of_scalar_divisions() {
        let mut words = [Element::ZERO; 44];
        crate::expand_key(&[1; 32].into(), &mut words);
        for words in [words, [Element(MODULUS - 1); 44]] {
            let polynomials = [&words[..40], &words[3..4], &[], &words[5..22]];
            let roots = *words.last_chunk().unwrap();
            let [mut actual, mut expected] = [(); 2].map(|()| words[..39].to_vec());
            let remainders = std::array::from_fn(|index| {
                let coefficients = polynomials[index].iter().enumerate();
                coefficients.rfold(Element::ZERO, |carry, (degree, &coefficient)| {
                    expected.get_mut(degree).into_iter().for_each(|it| *it += carry);
                    carry * roots[index] + coefficient
                })
            });
            assert_eq!(add_quotients(&mut actual, polynomials, roots), remainders);
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn long_vectors_of_extreme_words_do_not_overflow() {
        let words = [0, 1, (1 << 52) - 1, MODULUS - (1 << 31), MODULUS - 1].map(Element::new);
        let extremes = words.map(|real| words.map(|imaginary| Extension::new(real, imaginary)));
        for &value in extremes.as_flattened() {
            for &weight in extremes.as_flattened() {
                check_operations(&[value; 4_099], &[weight; 4_099], weight);
            }
        }
    }
}
