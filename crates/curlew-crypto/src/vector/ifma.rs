//! The vector operations with AVX-512 IFMA. Slices have matching lengths.
//!
//! A register holds 4 extension elements as they lie in memory. IFMA multiplies 52-bit operands,
//! so words are split into limbs, and a product of words takes 5 instructions.

#![allow(unsafe_code, reason = "masked loads and calls after run-time feature detection")]

use std::arch::x86_64::*;
use std::ops::Range;
use std::sync::LazyLock;

use bytemuck::Pod;

use super::rows::{PREFETCH_DISTANCE, WordGroup, get_group_range};
use super::{GROUP_BYTE_COUNT, GROUP_WORD_COUNT};
use crate::{Element, Extension, MODULUS};

/// The extension elements in a register.
const WIDTH: usize = 4;
/// A [`Sum`] holds 512 products of words per lane.
const BLOCK_LENGTH: usize = 512 * WIDTH;
const REGISTER_BYTE_COUNT: usize = size_of::<__m512i>();
const REAL_LANES: __mmask8 = 0b0101_0101;

/// Evidence that the processor has AVX-512 F, BW and IFMA.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    #[inline]
    pub fn detect() -> Option<Self> {
        static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512ifma")
        });
        IS_SUPPORTED.then_some(Self(()))
    }
}

define_operations! {
    Ifma, "avx512f,avx512bw,avx512ifma";

    fn dot(values: &[Extension], weights: &[Extension]) -> Extension {
        let [straight, crossed] = sum_products(values, weights, |[straight, crossed], values, weights| {
            let (values, weights) = (load(values), load(weights));
            [straight.add_products(values, weights), crossed.add_products(swap_words(values), weights)]
        });
        let real = _mm512_sub_epi64(_mm512_add_epi64(straight, splat(2 * MODULUS)), swap_words(straight));
        let imaginary = _mm512_add_epi64(crossed, swap_words(crossed));
        add_elements(fold(_mm512_mask_blend_epi64(REAL_LANES, imaginary, real)))
    }

    fn dot_words(values: &[Element], weights: &[Extension]) -> Extension {
        let duplicate_words = _mm512_set_epi64(3, 3, 2, 2, 1, 1, 0, 0);
        let [sum] = sum_products(values, weights, |[sum], values, weights| {
            [sum.add_products(_mm512_permutexvar_epi64(duplicate_words, load(values)), load(weights))]
        });
        add_elements(sum)
    }

    fn dot_rows(groups: &[WordGroup], rows: &[Range<usize>], weights: &[Extension]) -> Vec<Extension> {
        let split_group = |group: &[Extension; GROUP_WORD_COUNT]| {
            [group.map(|it| it.real), group.map(|it| it.imaginary)].map(|words| split_left(load(&words)))
        };
        let weights = Vec::from_iter(weights.as_chunks().0.iter().map(split_group));
        let mut totals = Vec::with_capacity(rows.len());
        for row in rows {
            let (groups, mut real, mut imaginary) = (&groups[get_group_range(row)], Sum::new(), Sum::new());
            let weights = &weights[..groups.len()];
            for index in 0..groups.len() {
                _mm_prefetch::<_MM_HINT_T1>(groups.as_ptr().wrapping_add(index + PREFETCH_DISTANCE).cast());
                let words = load(&groups[index..=index]);
                real = real.add_split_products(weights[index][0], words);
                imaginary = imaginary.add_split_products(weights[index][1], words);
            }
            let (real, imaginary) = (fold(real.combine()), fold(imaginary.combine()));
            let (even, odd) = (_mm512_unpacklo_epi64(real, imaginary), _mm512_unpackhi_epi64(real, imaginary));
            totals.push(add_elements(fold(_mm512_add_epi64(even, odd))));
        }
        totals
    }

    fn multiply(values: &mut [Extension], factors: &[Extension]) {
        update(values, factors, |values, factors| {
            multiply_elements(values, factors)
        })
    }

    fn add_scaled(sums: &mut [Extension], terms: &[Extension], scalar: Extension) {
        let scalar = load(&[scalar; WIDTH]);
        update(sums, terms, |sums, terms| {
            _mm512_add_epi64(sums, multiply_elements(terms, scalar))
        })
    }

    fn pack_words(words: &[Element], bytes: &mut [u8]) {
        let (own_shifts, neighbor_shifts) = get_packing_shifts();
        let pack_group = |words: &[Element], bytes: &mut [u8]| {
            let words = load(words);
            let next_bits = _mm512_sllv_epi64(_mm512_alignr_epi64::<1>(splat(0), words), neighbor_shifts);
            store(bytes, _mm512_or_si512(_mm512_srlv_epi64(words, own_shifts), next_bits));
        };
        // A group that has a successor takes a whole register, and so no mask.
        let (mut words, mut bytes) = (words, bytes);
        while words.len() > GROUP_WORD_COUNT {
            pack_group(&words[..GROUP_WORD_COUNT], &mut bytes[..REGISTER_BYTE_COUNT]);
            (words, bytes) = (&words[GROUP_WORD_COUNT..], &mut bytes[GROUP_BYTE_COUNT..]);
        }
        pack_group(words, bytes);
    }

    fn unpack_words(bytes: &[u8], words: &mut [Element]) -> bool {
        let (own_shifts, neighbor_shifts) = get_packing_shifts();
        let unpack_group = |bytes: &[u8], words: &mut [Element]| {
            let lanes = load(bytes);
            let previous_bits = _mm512_alignr_epi64::<7>(_mm512_srlv_epi64(lanes, neighbor_shifts), splat(0));
            let bits = _mm512_or_si512(_mm512_sllv_epi64(lanes, own_shifts), previous_bits);
            let values = _mm512_and_si512(bits, splat(MODULUS));
            store(words, values);
            _mm512_cmpeq_epu64_mask(values, splat(MODULUS))
        };
        let (mut bytes, mut words, mut invalid_lanes) = (bytes, words, 0);
        while words.len() > GROUP_WORD_COUNT {
            invalid_lanes |= unpack_group(&bytes[..REGISTER_BYTE_COUNT], &mut words[..GROUP_WORD_COUNT]);
            (words, bytes) = (&mut words[GROUP_WORD_COUNT..], &bytes[GROUP_BYTE_COUNT..]);
        }
        invalid_lanes | unpack_group(bytes, words) == 0
    }

    fn vectorize<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }
}

/// Unreduced sums of products, one per lane. Separate registers keep the instructions independent.
#[derive(Clone, Copy)]
struct Sum {
    weight_0: __m512i,
    weight_43: __m512i,
    weight_52: [__m512i; 2],
    weight_77: __m512i,
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn new() -> Self {
        let zero = splat(0);
        Self { weight_0: zero, weight_43: zero, weight_52: [zero; 2], weight_77: zero }
    }

    /// Adds the product of the words in each lane. `left` has limbs of 43 and 18 bits. The first
    /// multiplies limbs of `right` of 52 and 9 bits, and the second limbs of 34 and 27 bits, so
    /// only one of the 4 products has more than 52 bits.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_products(self, left: __m512i, right: __m512i) -> Self {
        self.add_split_products(split_left(left), right)
    }

    /// [`Self::add_products`] for the result of [`split_left`].
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_split_products(self, [low, high]: [__m512i; 2], right: __m512i) -> Self {
        let right_low = _mm512_and_si512(right, splat((1 << 34) - 1));
        Self {
            weight_0: _mm512_madd52lo_epu64(self.weight_0, low, right),
            weight_43: _mm512_madd52lo_epu64(self.weight_43, high, right_low),
            weight_52: [
                _mm512_madd52hi_epu64(self.weight_52[0], low, right),
                _mm512_madd52lo_epu64(self.weight_52[1], low, _mm512_srli_epi64::<52>(right)),
            ],
            weight_77: _mm512_madd52lo_epu64(self.weight_77, high, _mm512_srli_epi64::<34>(right)),
        }
    }

    /// Returns congruent values below 2^63 + 2^54.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn combine(self) -> __m512i {
        let add = |a, b| _mm512_add_epi64(a, b);
        let weight_52 = add(self.weight_52[0], self.weight_52[1]);
        // Modulo 2^61 - 1 a multiplication by 2^k is a rotation, and 2^77 is 2^16.
        let rotations = [
            (_mm512_slli_epi64::<43>(self.weight_43), _mm512_srli_epi64::<18>(self.weight_43)),
            (_mm512_slli_epi64::<52>(weight_52), _mm512_srli_epi64::<9>(weight_52)),
            (_mm512_slli_epi64::<16>(self.weight_77), _mm512_srli_epi64::<45>(self.weight_77)),
        ];
        let mut sum = self.weight_0;
        for (low_bits, high_bits) in rotations {
            sum = add(sum, add(_mm512_and_si512(low_bits, splat(MODULUS)), high_bits));
        }
        sum
    }
}

/// Returns the low 43 bits and the high 18 bits of `words`.
#[inline]
#[target_feature(enable = "avx512f")]
fn split_left(words: __m512i) -> [__m512i; 2] {
    [_mm512_and_si512(words, splat((1 << 43) - 1)), _mm512_srli_epi64::<43>(words)]
}

/// Exchanges the two words of each element.
#[inline]
#[target_feature(enable = "avx512f")]
fn swap_words(elements: __m512i) -> __m512i {
    _mm512_shuffle_epi32::<_MM_PERM_BADC>(elements)
}

/// Returns `left.real * right + left.imaginary * (i * right)` for each element, unreduced.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_elements(left: __m512i, right: __m512i) -> __m512i {
    let swapped = swap_words(right);
    let rotated = _mm512_mask_sub_epi64(swapped, REAL_LANES, splat(MODULUS), swapped);
    let sum = Sum::new().add_products(_mm512_unpacklo_epi64(left, left), right);
    sum.add_products(_mm512_unpackhi_epi64(left, left), rotated).combine()
}

/// Returns `N` folded sums of what `add_group` adds for each group of at most `WIDTH` values and
/// weights.
#[inline]
#[target_feature(enable = "avx512f")]
fn sum_products<T, const N: usize>(
    values: &[T],
    weights: &[Extension],
    add_group: impl Fn([Sum; N], &[T], &[Extension]) -> [Sum; N],
) -> [__m512i; N] {
    let mut totals = [splat(0); N];
    for (values, weights) in values.chunks(BLOCK_LENGTH).zip(weights.chunks(BLOCK_LENGTH)) {
        let (value_groups, last_values) = values.as_chunks::<WIDTH>();
        let (weight_groups, last_weights) = weights.as_chunks::<WIDTH>();
        let mut sums = [Sum::new(); N];
        for (values, weights) in value_groups.iter().zip(weight_groups) {
            sums = add_group(sums, values, weights);
        }
        if !last_values.is_empty() {
            sums = add_group(sums, last_values, last_weights);
        }
        for (total, sum) in totals.iter_mut().zip(sums) {
            *total = fold(_mm512_add_epi64(*total, sum.combine()));
        }
    }
    totals
}

/// Returns the sum of 4 folded `elements`.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_elements(elements: __m512i) -> Extension {
    let sums =
        _mm512_add_epi64(elements, _mm512_shuffle_i64x2::<0b01_00_11_10>(elements, elements));
    let sums = _mm512_add_epi64(sums, _mm512_shuffle_i64x2::<0b10_11_00_01>(sums, sums));
    bytemuck::cast(_mm512_castsi512_si128(reduce(sums)))
}

/// Replaces each group of `values` with the reduction of `compute(values, operands)`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn update(
    values: &mut [Extension],
    operands: &[Extension],
    compute: impl Fn(__m512i, __m512i) -> __m512i,
) {
    // Whole groups have a constant mask, which compiles to plain loads and stores.
    let (value_groups, last_values) = values.as_chunks_mut::<WIDTH>();
    let (operand_groups, last_operands) = operands.as_chunks::<WIDTH>();
    for (values, operands) in value_groups.iter_mut().zip(operand_groups) {
        let result = compute(load(values), load(operands));
        store(values, reduce(result));
    }
    if !last_values.is_empty() {
        store(last_values, reduce(compute(load(last_values), load(last_operands))));
    }
}

/// Returns congruent values below 2^61 + 8.
#[inline]
#[target_feature(enable = "avx512f")]
fn fold(values: __m512i) -> __m512i {
    _mm512_add_epi64(_mm512_and_si512(values, splat(MODULUS)), _mm512_srli_epi64::<61>(values))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn reduce(values: __m512i) -> __m512i {
    let folded = fold(values);
    _mm512_min_epu64(folded, _mm512_sub_epi64(folded, splat(MODULUS)))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

/// Lane j of a packed group has word j without its low 3j bits, then word j + 1 from bit 61 - 3j.
#[inline]
#[target_feature(enable = "avx512f")]
fn get_packing_shifts() -> (__m512i, __m512i) {
    let own_shifts = _mm512_setr_epi64(0, 3, 6, 9, 12, 15, 18, 21);
    (own_shifts, _mm512_sub_epi64(splat(61), own_shifts))
}

/// The bytes of a register that are inside `values`.
#[inline]
fn get_byte_mask<T>(values: &[T]) -> __mmask64 {
    !u64::MAX.unbounded_shl(size_of_val(values).min(64) as u32)
}

/// Loads up to 64 bytes from the start of `values`; the other bytes are zero.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load<T: Pod>(values: &[T]) -> __m512i {
    // SAFETY: the mask selects only bytes of `values`, which has no padding. Others are not read.
    unsafe { _mm512_maskz_loadu_epi8(get_byte_mask(values), values.as_ptr().cast()) }
}

/// Stores up to 64 bytes to the start of `values`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn store<T: Pod>(values: &mut [T], register: __m512i) {
    // SAFETY: the mask selects only bytes of `values`, for which any bit pattern is valid.
    unsafe { _mm512_mask_storeu_epi8(values.as_mut_ptr().cast(), get_byte_mask(values), register) }
}
