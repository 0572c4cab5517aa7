//! Expansion of a key into uniform words with AES-256 in counter mode.

#[cfg(target_arch = "x86_64")]
mod x86;

use aes::Aes256Enc;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipher};

use crate::vector::vectorize;
use crate::{Element, MODULUS, Secret};

/// Fills `words` with the start of the pseudorandom word sequence of `key`. A shorter expansion is
/// a prefix of a longer one, so a key serves one purpose only.
pub fn expand_key(key: &Secret, words: &mut [Element]) {
    #[cfg(target_arch = "x86_64")]
    if x86::try_expand_key(key.expose(), words) {
        return;
    }
    expand_portably(&Aes256Enc::new(key.expose().into()), 0, words);
}

/// `index` is the high half of each little-endian counter block.
fn expand_portably(cipher: &Aes256Enc, index: u64, words: &mut [Element]) {
    let first_block = (u128::from(index) << 64).to_le_bytes();
    let mut stream =
        ctr::Ctr32LE::from_core(ctr::CtrCore::inner_iv_init(cipher, &first_block.into()));
    sample_words(|bytes| stream.write_keystream(bytes), words);
}

/// An independent pseudorandom word sequence for each index, all from one key schedule.
pub struct IndexedPrg {
    #[cfg(target_arch = "x86_64")]
    round_keys: Option<x86::RoundKeys>,
    cipher: Aes256Enc,
}

impl IndexedPrg {
    /// Creates the generator of `key`, which serves no other purpose.
    pub fn new(key: &Secret) -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            round_keys: x86::RoundKeys::new(key.expose()),
            cipher: Aes256Enc::new(key.expose().into()),
        }
    }

    /// Fills `words` with the sequence of `index`.
    #[inline]
    pub fn expand(&self, index: u64, words: &mut [Element]) {
        #[cfg(target_arch = "x86_64")]
        if self.round_keys.as_ref().is_some_and(|keys| keys.try_expand(index, words)) {
            return;
        }
        expand_portably(&self.cipher, index, words);
    }
}

/// Takes 61 bits from every 8 bytes of a stream and skips those that equal the modulus.
fn sample_words(mut read_stream: impl FnMut(&mut [u8]), mut words: &mut [Element]) {
    loop {
        read_stream(bytemuck::cast_slice_mut(words));
        let carries = vectorize(
            #[inline(always)]
            || {
                words.iter_mut().fold(0, |carries, word| {
                    word.0 = u64::from_le(word.0) & MODULUS;
                    carries | (word.0 + 1)
                })
            },
        );
        if carries <= MODULUS {
            return;
        }
        let mut accepted_count = 0;
        for index in 0..words.len() {
            words[accepted_count] = words[index];
            accepted_count += usize::from(words[index].0 != MODULUS);
        }
        words = &mut words[accepted_count..];
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn sequences_of_different_indices_share_no_word() {
        let generator = IndexedPrg::new(&Secret::from([7; 32]));
        let sequences = [0, 1, 2, 1 << 32, u64::MAX].map(|index| {
            let (mut words, mut prefix) = ([Element::ZERO; 200], [Element::ZERO; 3]);
            generator.expand(index, &mut words);
            generator.expand(index, &mut prefix);
            assert_eq!(prefix, words[..3]);
            words.map(Element::value)
        });
        assert_eq!(std::collections::BTreeSet::from_iter(sequences.concat()).len(), 1000);
    }

    #[test]
    fn words_equal_to_the_modulus_are_skipped_in_order() {
        let stream = [1, MODULUS, 2, u64::MAX, MODULUS, 3, 4 | 1 << 63, 5].map(u64::to_le_bytes);
        let mut stream = stream.as_flattened();
        let mut words = [Element::ZERO; 4];
        sample_words(|bytes| stream.read_exact(bytes).unwrap(), &mut words);
        assert_eq!(words, [1, 2, 3, 4].map(Element::new));
    }

    #[test]
    fn zero_key_expands_to_the_aes_256_encryption_of_a_zero_block() {
        let mut words = [Element::ZERO; 2];
        expand_key(&Secret::from([0; 32]), &mut words);
        let block = 0xdc95c078a2408989ad48a21492842087_u128.swap_bytes();
        let expected = [block as u64, (block >> 64) as u64].map(|half| Element(half & MODULUS));
        assert_eq!(words, expected);
    }

    #[test]
    fn every_form_has_the_words_of_the_aes_crate() {
        for word_count in (0..200).chain([5_001]) {
            let key =
                Secret::from(crate::Digest::compute("test", usize::to_le_bytes(word_count)).0);
            let [mut actual, mut expected] = [(); 2].map(|()| vec![Element::ONE; word_count]);
            expand_key(&key, &mut actual);
            let generator = IndexedPrg::new(&key);
            expand_portably(&generator.cipher, 0, &mut expected);
            assert_eq!(actual, expected, "{word_count} words");
            for index in [0, 1, 1 << 32, u64::MAX] {
                expand_portably(&generator.cipher, index, &mut expected);
                actual.fill(Element::ONE);
                generator.expand(index, &mut actual);
                assert_eq!(actual, expected, "{word_count} words of index {index}");
                #[cfg(target_arch = "x86_64")]
                if let Some(keys) = &generator.round_keys {
                    actual.fill(Element::ONE);
                    assert!(keys.try_expand_without_vaes(index, &mut actual));
                    assert_eq!(
                        actual, expected,
                        "{word_count} words of index {index} without VAES"
                    );
                }
            }
        }
    }

    #[test]
    fn shorter_expansion_is_a_prefix() {
        let key = Secret::from([7; 32]);
        let (mut short, mut long) = ([Element::ZERO; 93], [Element::ZERO; 400]);
        expand_key(&key, &mut short);
        expand_key(&key, &mut long);
        assert_eq!(short, long[..93]);
    }
}
