//! The key stream of AES-256 (FIPS 197) with the AES-NI or the VAES instructions.
//!
//! A payment expands about 40 keys, most of them to under 1 KB. The `aes` crate encrypts fewer than 30 blocks
//! one at a time, and takes about 3 times as long for them all.

#![allow(unsafe_code, reason = "a call after run-time feature detection")]

use std::arch::x86_64::*;

use bytemuck::cast;
use zeroize::Zeroizing;

use crate::{Element, MODULUS};

const ROUND_KEY_COUNT: usize = 15;
/// The registers that are encrypted together.
const REGISTER_COUNT: usize = 8;
/// Fewer words fit in one group of 256-bit registers.
const MIN_AVX512_WORD_COUNT: usize = 4 * REGISTER_COUNT + 1;

/// [`RoundKeys::try_expand`] with index 0, or `false` if the processor lacks AES-NI or AVX2.
pub fn try_expand_key(key: &[u8; 32], words: &mut [Element]) -> bool {
    // A move of the round keys could leave a copy on the stack.
    let mut round_keys = RoundKeys(Zeroizing::new(cast([0u128; ROUND_KEY_COUNT])));
    round_keys.try_write(key) && round_keys.try_expand(0, words)
}

/// The key schedule of AES-256. It is used only after [`Self::try_write`] has succeeded.
pub struct RoundKeys(Zeroizing<[__m128i; ROUND_KEY_COUNT]>);

impl RoundKeys {
    /// Returns `None` if the processor lacks AES-NI or AVX2.
    pub fn new(key: &[u8; 32]) -> Option<Self> {
        let mut round_keys = Self(Zeroizing::new(cast([0u128; ROUND_KEY_COUNT])));
        round_keys.try_write(key).then_some(round_keys)
    }

    #[inline]
    fn try_write(&mut self, key: &[u8; 32]) -> bool {
        let is_supported = is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx2");
        if is_supported {
            // SAFETY: the processor has these features.
            unsafe { write_round_keys(key, &mut self.0) };
        }
        is_supported
    }

    /// Writes the low 61 bits of each 8 bytes of the key stream to `words`. `index` is the high half of each
    /// counter block. Returns `false`, and leaves `words` unspecified, if one of them is the modulus.
    #[inline]
    pub fn try_expand(&self, index: u64, words: &mut [Element]) -> bool {
        if is_x86_feature_detected!("vaes") {
            if words.len() >= MIN_AVX512_WORD_COUNT && is_x86_feature_detected!("avx512f") {
                // SAFETY: the processor has VAES and AVX-512, and `try_write` has found the other features.
                return unsafe { write_words_with_avx512(self, index, words) };
            }
            // SAFETY: the processor has VAES, and `try_write` has found the other features.
            return unsafe { write_words_with_vaes(self, index, words) };
        }
        self.try_expand_without_vaes(index, words)
    }

    /// [`Self::try_expand`] for processors before Ice Lake and Zen 3.
    pub fn try_expand_without_vaes(&self, index: u64, words: &mut [Element]) -> bool {
        // SAFETY: `try_write` has found these features.
        unsafe { write_words_with_aes_ni(self, index, words) }
    }
}

/// Defines the function `$name` for registers with the blocks of the counters `$counter`.
macro_rules! define_writer {
    ($name:ident, $features:literal, [$($counter:literal),*], $broadcast:expr,
        $xor:ident, $and:ident, $or:ident, $add:ident, $add_words:ident, $round:ident, $last_round:ident) => {
        #[target_feature(enable = $features)]
        fn $name(RoundKeys(round_keys): &RoundKeys, index: u64, words: &mut [Element]) -> bool {
            const BLOCK_COUNT: usize = [$($counter),*].len();
            const GROUP_WORD_COUNT: usize = 2 * BLOCK_COUNT * REGISTER_COUNT;
            let (mut counters, mut carries) =
                (cast([$([$counter, index]),*]), cast([0u128; BLOCK_COUNT]));
            let (groups, last_words) = words.as_chunks_mut::<GROUP_WORD_COUNT>();
            let mut last_group = [Element::ZERO; GROUP_WORD_COUNT];
            for group in groups.iter_mut().chain((!last_words.is_empty()).then_some(&mut last_group)) {
                let get_key = |round: usize| $broadcast(round_keys[round]);
                let mut registers = [get_key(0); REGISTER_COUNT];
                for blocks in &mut registers {
                    *blocks = $xor(*blocks, counters);
                    counters = $add(counters, cast([BLOCK_COUNT as u128; BLOCK_COUNT]));
                }
                for round in 1..ROUND_KEY_COUNT - 1 {
                    for blocks in &mut registers {
                        *blocks = $round(*blocks, get_key(round));
                    }
                }
                for blocks in &mut registers {
                    let modulus = cast([[MODULUS; 2]; BLOCK_COUNT]);
                    *blocks = $and($last_round(*blocks, get_key(ROUND_KEY_COUNT - 1)), modulus);
                    // Only the modulus carries into bit 61.
                    carries = $or(carries, $add_words(*blocks, cast([[1u64; 2]; BLOCK_COUNT])));
                }
                *group = cast(registers);
            }
            last_words.copy_from_slice(&last_group[..last_words.len()]);
            cast::<_, [u64; 2 * BLOCK_COUNT]>(carries).iter().all(|&word| word <= MODULUS)
        }
    };
}

define_writer! {
    write_words_with_avx512, "vaes,aes,avx512f", [0, 1, 2, 3], _mm512_broadcast_i32x4,
    _mm512_xor_si512, _mm512_and_si512, _mm512_or_si512, _mm512_add_epi32, _mm512_add_epi64,
    _mm512_aesenc_epi128, _mm512_aesenclast_epi128
}

define_writer! {
    write_words_with_vaes, "vaes,aes,avx2", [0, 1], _mm256_broadcastsi128_si256,
    _mm256_xor_si256, _mm256_and_si256, _mm256_or_si256, _mm256_add_epi32, _mm256_add_epi64,
    _mm256_aesenc_epi128, _mm256_aesenclast_epi128
}

define_writer! {
    write_words_with_aes_ni, "aes,avx2", [0], std::convert::identity,
    _mm_xor_si128, _mm_and_si128, _mm_or_si128, _mm_add_epi32, _mm_add_epi64,
    _mm_aesenc_si128, _mm_aesenclast_si128
}

/// The key expansion of FIPS 197, section 5.2, for 4 of its words at a time.
#[inline]
#[target_feature(enable = "aes,avx2")]
fn write_round_keys(key: &[u8; 32], round_keys: &mut [__m128i; ROUND_KEY_COUNT]) {
    [round_keys[0], round_keys[1]] = cast::<_, [__m128i; 2]>(*key);
    for index in 2..ROUND_KEY_COUNT {
        // With the last word in every column, the final round of the cipher is SubWord and an addition.
        let (byte_order, constant) = match index % 2 {
            0 => (0x0c0f_0e0d, 1 << (index / 2 - 1)),
            _ => (0x0f0e_0d0c, 0),
        };
        let last_word = _mm_shuffle_epi8(round_keys[index - 1], _mm_set1_epi32(byte_order));
        let substituted = _mm_aesenclast_si128(last_word, _mm_set1_epi32(constant));
        let sums = _mm_xor_si128(round_keys[index - 2], _mm_slli_si128::<4>(round_keys[index - 2]));
        round_keys[index] =
            _mm_xor_si128(_mm_xor_si128(sums, _mm_slli_si128::<8>(sums)), substituted);
    }
}
