//! The vector operations with AVX2. Slices have matching lengths.
//!
//! A register holds 2 extension elements as they lie in memory. AVX2 multiplies 32-bit operands, so words
//! are split into limbs of 31 and 30 bits, and a product of words takes 4 instructions.
//!
//! The loops use indices. Without link-time optimization, iterator adapters stay calls inside them, which triples their time.

#![allow(clippy::needless_range_loop, reason = "see above")]
#![allow(unsafe_code, reason = "masked loads and calls after run-time feature detection")]

use std::arch::x86_64::*;
use std::ops::Range;

use bytemuck::{Pod, cast};

use super::rows::{PREFETCH_DISTANCE, WordGroup, get_group_range};
use super::{GROUP_BYTE_COUNT, GROUP_WORD_COUNT, portable};
use crate::{Element, Extension, MODULUS};

/// The values of one step of a [`Sum`], which fill 2 registers if they are extension elements.
const STEP_LENGTH: usize = 4;
/// The values of one [`Sum`], which then stays far below its capacity.
const BLOCK_LENGTH: usize = 1 << 12;

/// Evidence that the processor has AVX2 and BMI2.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    #[inline]
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")).then_some(Self(()))
    }
}

define_operations! {
    Avx2, "avx2,bmi2";

    fn dot(values: &[Extension], weights: &[Extension]) -> Extension {
        let [straight, crossed] = sum_products(values, weights, |values, weights| {
            let (values, weights) = (load_step(values), load_step(weights));
            let swapped = [swap_limbs(values[0]), swap_limbs(values[1])];
            [add_products(values, weights), add_products(swapped, weights)]
        });
        Extension::new(straight.real - straight.imaginary, crossed.real + crossed.imaginary)
    }

    fn dot_words(values: &[Element], weights: &[Extension]) -> Extension {
        let [sum] = sum_products(values, weights, |values, weights| {
            let words = load(values);
            let first = split(_mm256_permute4x64_epi64::<0b01_01_00_00>(words));
            let second = split(_mm256_permute4x64_epi64::<0b11_11_10_10>(words));
            [add_products([first, second], load_step(weights))]
        });
        sum
    }

    fn dot_rows(groups: &[WordGroup], rows: &[Range<usize>], weights: &[Extension]) -> Vec<Extension> {
        let split_group = |group: &[Extension; GROUP_WORD_COUNT]| {
            [group.map(|it| it.real), group.map(|it| it.imaginary)]
                .map(|words| cast::<_, [__m256i; 2]>(words).map(|half| to_right_limbs(split(half))))
        };
        let weights = Vec::from_iter(weights.as_chunks().0.iter().map(split_group));
        let mut totals = Vec::with_capacity(rows.len());
        for row in rows {
            let (groups, mut real, mut imaginary) = (&groups[get_group_range(row)], Sum::new(), Sum::new());
            let weights = &weights[..groups.len()];
            for index in 0..groups.len() {
                _mm_prefetch::<_MM_HINT_T1>(groups.as_ptr().wrapping_add(index + PREFETCH_DISTANCE).cast());
                let halves: [__m256i; 2] = cast(groups[index]);
                let words = [split(halves[0]), split(halves[1])];
                real.add(add_split_products(words, weights[index][0]));
                imaginary.add(add_split_products(words, weights[index][1]));
            }
            totals.push(real.interleave(imaginary).combine());
        }
        totals
    }

    fn multiply(values: &mut [Extension], factors: &[Extension]) {
        update(values, factors, |values, factors| multiply_elements(values, factors))
    }

    fn add_scaled(sums: &mut [Extension], terms: &[Extension], scalar: Extension) {
        let scalar = cast([scalar; 2]);
        update(sums, terms, |sums, terms| _mm256_add_epi64(sums, multiply_elements(terms, scalar)))
    }

    fn pack_words(words: &[Element], bytes: &mut [u8]) {
        pack_groups(words, bytes)
    }

    fn unpack_words(bytes: &[u8], words: &mut [Element]) -> bool {
        unpack_groups(bytes, words)
    }

    fn vectorize<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }
}

/// The low and the high limb of the word in each lane.
type Limbs = [__m256i; 2];

/// In each lane, a value below 3 * 2^62 with the weight 1, and one below 2^63 with the weight 2^31.
type Product = [__m256i; 2];

#[inline]
#[target_feature(enable = "avx2")]
fn split(words: __m256i) -> Limbs {
    [_mm256_and_si256(words, splat((1 << 31) - 1)), _mm256_srli_epi64::<31>(words)]
}

/// The [`Limbs`] of a right factor, then twice its high limb. The product of the high limbs has the weight 2^62,
/// which is 2.
type RightLimbs = [__m256i; 3];

#[inline]
#[target_feature(enable = "avx2")]
fn to_right_limbs([low, high]: Limbs) -> RightLimbs {
    [low, high, _mm256_add_epi64(high, high)]
}

/// Returns `left[0] * right[0] + left[1] * right[1]`.
#[inline]
#[target_feature(enable = "avx2")]
fn add_products(left: [Limbs; 2], right: [Limbs; 2]) -> Product {
    add_split_products(left, [to_right_limbs(right[0]), to_right_limbs(right[1])])
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_split_products(left: [Limbs; 2], right: [RightLimbs; 2]) -> Product {
    let (add, multiply) = (|a, b| _mm256_add_epi64(a, b), |a, b| _mm256_mul_epu32(a, b));
    let compute_product = |[left_low, left_high]: Limbs, [low, high, doubled_high]: RightLimbs| {
        let outer = add(multiply(left_low, low), multiply(left_high, doubled_high));
        [outer, add(multiply(left_low, high), multiply(left_high, low))]
    };
    let (first, second) = (compute_product(left[0], right[0]), compute_product(left[1], right[1]));
    [add(first[0], second[0]), add(first[1], second[1])]
}

/// Returns `left * right` for each element, unreduced. A word can be added without an overflow.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_elements(left: __m256i, right: __m256i) -> __m256i {
    // The complement of a word's 61 bits is its negative.
    let signs = cast([MODULUS, 0, MODULUS, 0]);
    let imaginary = _mm256_xor_si256(_mm256_unpackhi_epi64(right, right), signs);
    let (left, real) = (split(left), _mm256_unpacklo_epi64(right, right));
    let [low, high] = add_products([left, swap_limbs(left)], [split(real), split(imaginary)]);
    _mm256_add_epi64(low, rotate::<31, 30>(high))
}

/// Returns values that are congruent to `values` times 2^`LEFT`. `LEFT + RIGHT` is 61.
#[inline]
#[target_feature(enable = "avx2")]
fn rotate<const LEFT: i32, const RIGHT: i32>(values: __m256i) -> __m256i {
    let low_bits = _mm256_and_si256(_mm256_slli_epi64::<LEFT>(values), splat(MODULUS));
    _mm256_add_epi64(low_bits, _mm256_srli_epi64::<RIGHT>(values))
}

/// Reduces `values` below 2^64 - 8.
#[inline]
#[target_feature(enable = "avx2")]
fn reduce(values: __m256i) -> __m256i {
    let estimate =
        _mm256_add_epi64(_mm256_add_epi64(values, splat(1)), _mm256_srli_epi64::<61>(values));
    _mm256_and_si256(_mm256_add_epi64(values, _mm256_srli_epi64::<61>(estimate)), splat(MODULUS))
}

/// A sum of products. For each part of a [`Product`], the sum modulo 2^64 and the sum of the high 32 bits
/// together give the sum of the low 32 bits.
#[derive(Clone, Copy)]
struct Sum {
    wrapped: [__m256i; 2],
    high: [__m256i; 2],
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new() -> Self {
        Self { wrapped: [splat(0); 2], high: [splat(0); 2] }
    }

    /// Returns a sum that has all of `self` in its even lanes, and all of `other` in its odd lanes.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn interleave(self, other: Self) -> Self {
        let merge = |even: [__m256i; 2], odd: [__m256i; 2], part: usize| {
            let (even, odd) = (even[part], odd[part]);
            _mm256_add_epi64(_mm256_unpacklo_epi64(even, odd), _mm256_unpackhi_epi64(even, odd))
        };
        Self {
            wrapped: [merge(self.wrapped, other.wrapped, 0), merge(self.wrapped, other.wrapped, 1)],
            high: [merge(self.high, other.high, 0), merge(self.high, other.high, 1)],
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add(&mut self, product: Product) {
        let (Self { wrapped, high }, add) = (*self, |a, b| _mm256_add_epi64(a, b));
        self.wrapped = [add(wrapped[0], product[0]), add(wrapped[1], product[1])];
        self.high = [
            add(high[0], _mm256_srli_epi64::<32>(product[0])),
            add(high[1], _mm256_srli_epi64::<32>(product[1])),
        ];
    }

    /// Returns the sum of the even lanes and that of the odd lanes.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn combine(self) -> Extension {
        let (Self { wrapped, high }, add) = (self, |a, b| _mm256_add_epi64(a, b));
        let get_low =
            |part: usize| _mm256_sub_epi64(wrapped[part], _mm256_slli_epi64::<32>(high[part]));
        // The weights are 1, 2^63, which is 4, 2^32 and 2^31.
        let rotated = rotate::<31, 30>(add(add(high[0], high[0]), get_low(1)));
        let sums = add(add(get_low(0), _mm256_slli_epi64::<2>(high[1])), rotated);
        cast::<_, [Extension; 2]>(reduce(add(sums, _mm256_permute2x128_si256::<1>(sums, sums))))[0]
    }
}

/// Returns the `N` sums of what `multiply_step` gives for each step of `values` and `weights`.
#[inline]
#[target_feature(enable = "avx2")]
fn sum_products<T, const N: usize>(
    values: &[T],
    weights: &[Extension],
    multiply_step: impl Fn(&[T], &[Extension]) -> [Product; N],
) -> [Extension; N] {
    let mut totals = [Extension::ZERO; N];
    for block in 0..values.len().div_ceil(BLOCK_LENGTH) {
        let range = block * BLOCK_LENGTH..values.len().min((block + 1) * BLOCK_LENGTH);
        let (value_steps, last_values) = values[range.clone()].as_chunks::<STEP_LENGTH>();
        let (weight_steps, last_weights) = weights[range].as_chunks::<STEP_LENGTH>();
        let mut sums = [Sum::new(); N];
        for step in 0..value_steps.len() {
            let products = multiply_step(&value_steps[step], &weight_steps[step]);
            for index in 0..N {
                sums[index].add(products[index]);
            }
        }
        let products = multiply_step(last_values, last_weights);
        for index in 0..N {
            sums[index].add(products[index]);
            totals[index] += sums[index].combine();
        }
    }
    totals
}

/// Replaces each pair of `values` with the reduction of `compute(values, operands)`.
#[inline]
#[target_feature(enable = "avx2")]
fn update(
    values: &mut [Extension],
    operands: &[Extension],
    compute: impl Fn(__m256i, __m256i) -> __m256i,
) {
    let ((value_pairs, last_values), (operand_pairs, last_operands)) =
        (values.as_chunks_mut::<2>(), operands.as_chunks::<2>());
    for index in 0..value_pairs.len().min(operand_pairs.len()) {
        let result = compute(load(&value_pairs[index]), load(&operand_pairs[index]));
        value_pairs[index] = cast(reduce(result));
    }
    if let ([value], &[operand]) = (last_values, last_operands) {
        *value =
            cast::<_, [Extension; 2]>(reduce(compute(cast([*value; 2]), cast([operand; 2]))))[0];
    }
}

/// Exchanges the two words of each element.
#[inline]
#[target_feature(enable = "avx2")]
fn swap_limbs([low, high]: Limbs) -> Limbs {
    [_mm256_shuffle_epi32::<0b01_00_11_10>(low), _mm256_shuffle_epi32::<0b01_00_11_10>(high)]
}

#[inline]
#[target_feature(enable = "avx2")]
fn splat(value: u64) -> __m256i {
    _mm256_set1_epi64x(value as i64)
}

/// Loads up to 4 words from the start of `values`; the other lanes are zero.
#[inline]
#[target_feature(enable = "avx2")]
fn load<T: Pod>(values: &[T]) -> __m256i {
    let words: &[i64] = bytemuck::cast_slice(values);
    let mask = _mm256_cmpgt_epi64(splat(words.len() as u64), _mm256_setr_epi64x(0, 1, 2, 3));
    match words.first_chunk::<4>() {
        Some(&words) => cast(words),
        // SAFETY: the mask selects only words of `values`. Others are not read.
        None => unsafe { _mm256_maskload_epi64(words.as_ptr(), mask) },
    }
}

/// Loads up to [`STEP_LENGTH`] `elements`.
#[inline]
#[target_feature(enable = "avx2")]
fn load_step(elements: &[Extension]) -> [Limbs; 2] {
    [split(load(elements)), split(load(&elements[elements.len().min(2)..]))]
}

#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    const CACHE_LINE_LENGTH: usize = 64;
    for offset in (0..size_of_val(values)).step_by(CACHE_LINE_LENGTH) {
        // SAFETY: every x86-64 processor has SSE, and the instruction accepts any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(values.as_ptr().cast::<i8>().wrapping_add(offset)) }
    }
}

/// Lane j of a packed group has word j without its low 3j bits, then word j + 1 from bit 61 - 3j.
const OWN_SHIFTS: [u64; GROUP_WORD_COUNT] = [0, 3, 6, 9, 12, 15, 18, 21];

/// Two registers span 3 bytes more than a group, so the last group takes the portable form.
#[target_feature(enable = "avx2,bmi2")]
fn pack_groups(mut words: &[Element], mut bytes: &mut [u8]) {
    let own_shifts: [__m256i; 2] = cast(OWN_SHIFTS);
    let next_shifts: [__m256i; 2] = cast([61u64, 58, 55, 52, 49, 46, 43, 64]);
    while let Some(group) = words.first_chunk::<{ GROUP_WORD_COUNT + 1 }>() {
        for half in 0..2 {
            let own_bits = _mm256_srlv_epi64(load(&group[4 * half..]), own_shifts[half]);
            let next_bits = _mm256_sllv_epi64(load(&group[4 * half + 1..]), next_shifts[half]);
            let lanes =
                bytes[32 * half..].first_chunk_mut::<32>().expect("a further group follows");
            *lanes = cast(_mm256_or_si256(own_bits, next_bits));
        }
        (words, bytes) = (&words[GROUP_WORD_COUNT..], &mut bytes[GROUP_BYTE_COUNT..]);
    }
    portable::pack_words(words, bytes);
}

#[target_feature(enable = "avx2,bmi2")]
fn unpack_groups(mut bytes: &[u8], mut words: &mut [Element]) -> bool {
    let own_shifts: [__m256i; 2] = cast(OWN_SHIFTS);
    let previous_shifts: [__m256i; 2] = cast([64u64, 61, 58, 55, 52, 49, 46, 43]);
    let (modulus, mut invalid_lanes) = (cast([MODULUS; 4]), _mm256_setzero_si256());
    while words.len() > GROUP_WORD_COUNT {
        let group = bytes.first_chunk::<64>().expect("a further group follows");
        let load = |start: usize| -> __m256i {
            cast(*group[start..].first_chunk::<32>().expect("32 bytes"))
        };
        let previous_lanes = [_mm256_permute4x64_epi64::<0b10_01_00_00>(load(0)), load(24)];
        for half in 0..2 {
            let own_bits = _mm256_sllv_epi64(load(32 * half), own_shifts[half]);
            let previous_bits = _mm256_srlv_epi64(previous_lanes[half], previous_shifts[half]);
            let values = _mm256_and_si256(_mm256_or_si256(own_bits, previous_bits), modulus);
            invalid_lanes = _mm256_or_si256(invalid_lanes, _mm256_cmpeq_epi64(values, modulus));
            words.as_chunks_mut::<4>().0[half] = cast(values);
        }
        (words, bytes) = (&mut words[GROUP_WORD_COUNT..], &bytes[GROUP_BYTE_COUNT..]);
    }
    portable::unpack_words(bytes, words) && _mm256_movemask_epi8(invalid_lanes) == 0
}
