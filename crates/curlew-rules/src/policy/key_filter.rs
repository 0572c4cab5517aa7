//! A blocked Bloom filter of the listed keys.
//!
//! Nearly every key of a payment is unlisted. A search of its bucket takes about 5 cache misses in series, and the
//! filter one, which overlaps with those of the payment's other keys.

use crate::ScreeningKey;

/// With this many keys in a word, about 1 in 80 unlisted keys passes.
const MAX_KEYS_PER_WORD: usize = 6;
const BITS_PER_KEY: u32 = 4;
const BIT_INDEX_BITS: u32 = u64::BITS.ilog2();

/// A fingerprint is a hash, so its bits select the word and the bits within it.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct KeyFilter(Vec<u64>);

impl KeyFilter {
    pub(super) fn new(keys: &[ScreeningKey]) -> Self {
        let mut filter = Self(vec![0; keys.len().div_ceil(MAX_KEYS_PER_WORD).next_power_of_two()]);
        for &key in keys {
            let (index, mask) = filter.locate_key(key);
            filter.0[index] |= mask;
        }
        filter
    }

    /// Is `true` for every key of the filter.
    #[inline]
    pub(super) fn may_contain(&self, key: ScreeningKey) -> bool {
        let (index, mask) = self.locate_key(key);
        self.0[index] & mask == mask
    }

    /// Returns the index of the word of `key`, and its bits in that word.
    #[inline]
    fn locate_key(&self, ScreeningKey { fingerprint, .. }: ScreeningKey) -> (usize, u64) {
        let get_bit = |index: u32| {
            1_u64 << ((fingerprint >> (BIT_INDEX_BITS * index)) % u64::from(u64::BITS))
        };
        let index = (fingerprint >> (BIT_INDEX_BITS * BITS_PER_KEY)) as usize & (self.0.len() - 1);
        (index, (0..BITS_PER_KEY).fold(0, |mask, index| mask | get_bit(index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_every_listed_key_and_few_others() {
        let keys = Vec::from_iter((0..12_000).map(|it| ScreeningKey::from_name(&format!("N{it}"))));
        for listed_count in [0, 1, 7, 6 * 1024] {
            let (listed, unlisted) = keys.split_at(listed_count);
            let filter = KeyFilter::new(listed);
            assert!(listed.iter().all(|&key| filter.may_contain(key)));
            let false_count = unlisted.iter().filter(|&&key| filter.may_contain(key)).count();
            assert!(false_count < unlisted.len() / 25, "{false_count} with {listed_count} keys");
        }
    }
}
