//! The erasure of long secret vectors, many times faster than `Zeroize`, which writes one word at a time.

use std::ops::{Deref, DerefMut};

use crate::Element;

/// A vector of a fixed length that is erased when it is dropped.
#[derive(Clone, Default)]
pub struct SecretWords(Box<[Element]>);

impl SecretWords {
    /// Returns `word_count` zeros.
    pub fn zeroed(word_count: usize) -> Self {
        Self(vec![Element::ZERO; word_count].into())
    }

    /// Erases secret `words` of another owner.
    #[inline]
    pub fn erase(words: &mut [Element]) {
        // With AVX-512, `memset` on the dangling pointer of an empty vector takes a microcode assist.
        if !words.is_empty() {
            words.fill(Element::ZERO);
            zeroize::optimization_barrier(words);
        }
    }
}

impl Deref for SecretWords {
    type Target = [Element];

    #[inline]
    fn deref(&self) -> &[Element] {
        &self.0
    }
}

impl DerefMut for SecretWords {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Element] {
        &mut self.0
    }
}

impl Drop for SecretWords {
    fn drop(&mut self) {
        Self::erase(&mut self.0);
    }
}
