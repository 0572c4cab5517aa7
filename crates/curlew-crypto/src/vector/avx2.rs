//! Packing with AVX2, and the other portable operations compiled for AVX2 and BMI2.
//!
//! AVX2 multiplies only 32-bit operands, so products of words stay scalar. It vectorizes the other
//! loops, and BMI2 has a multiplication that needs no fixed registers.

#![allow(unsafe_code, reason = "a call after run-time feature detection")]

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::{GROUP_BYTE_COUNT, GROUP_WORD_COUNT, portable};
use crate::{Element, MODULUS};

/// Evidence that the processor has AVX2 and BMI2.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    #[inline]
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")).then_some(Self(()))
    }

    /// Runs `operation`. What is inlined into it is compiled with both features.
    #[inline]
    pub fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi2")]
        fn run<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }

        // SAFETY: only `detect` creates an `Avx2`, after it has found these features.
        unsafe { run(operation) }
    }

    #[inline]
    pub fn pack_words(self, words: &[Element], bytes: &mut [u8]) {
        // SAFETY: as in `run`.
        unsafe { pack_words(words, bytes) }
    }

    #[inline]
    pub fn unpack_words(self, bytes: &[u8], words: &mut [Element]) -> bool {
        // SAFETY: as in `run`.
        unsafe { unpack_words(bytes, words) }
    }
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
fn pack_words(mut words: &[Element], mut bytes: &mut [u8]) {
    let own_shifts: [__m256i; 2] = cast(OWN_SHIFTS);
    let next_shifts: [__m256i; 2] = cast([61u64, 58, 55, 52, 49, 46, 43, 64]);
    while let Some(group) = words.first_chunk::<{ GROUP_WORD_COUNT + 1 }>() {
        for half in 0..2 {
            let load =
                |start: usize| pod_read_unaligned(bytemuck::cast_slice(&group[start..][..4]));
            let own_bits = _mm256_srlv_epi64(load(4 * half), own_shifts[half]);
            let next_bits = _mm256_sllv_epi64(load(4 * half + 1), next_shifts[half]);
            let lanes: [u8; 32] = cast(_mm256_or_si256(own_bits, next_bits));
            bytes[32 * half..][..32].copy_from_slice(&lanes);
        }
        (words, bytes) = (&words[GROUP_WORD_COUNT..], &mut bytes[GROUP_BYTE_COUNT..]);
    }
    portable::pack_words(words, bytes);
}

#[target_feature(enable = "avx2,bmi2")]
fn unpack_words(mut bytes: &[u8], mut words: &mut [Element]) -> bool {
    let own_shifts: [__m256i; 2] = cast(OWN_SHIFTS);
    let previous_shifts: [__m256i; 2] = cast([64u64, 61, 58, 55, 52, 49, 46, 43]);
    let (modulus, mut invalid_lanes) = (cast([MODULUS; 4]), _mm256_setzero_si256());
    while words.len() > GROUP_WORD_COUNT {
        let load = |start: usize| -> __m256i { pod_read_unaligned(&bytes[start..][..32]) };
        let previous_lanes = [_mm256_permute4x64_epi64::<0b10_01_00_00>(load(0)), load(24)];
        for half in 0..2 {
            let own_bits = _mm256_sllv_epi64(load(32 * half), own_shifts[half]);
            let previous_bits = _mm256_srlv_epi64(previous_lanes[half], previous_shifts[half]);
            let values = _mm256_and_si256(_mm256_or_si256(own_bits, previous_bits), modulus);
            invalid_lanes = _mm256_or_si256(invalid_lanes, _mm256_cmpeq_epi64(values, modulus));
            words[4 * half..][..4].copy_from_slice(&cast::<_, [Element; 4]>(values));
        }
        (words, bytes) = (&mut words[GROUP_WORD_COUNT..], &bytes[GROUP_BYTE_COUNT..]);
    }
    portable::unpack_words(bytes, words) && _mm256_movemask_epi8(invalid_lanes) == 0
}
