//! The dealer's plaintext vector in memory.

use std::ops::{Deref, DerefMut};

use curlew_crypto::Element;

/// A vector that is erased when it is dropped. `Zeroizing` would take a volatile write for each word.
#[derive(Clone, Default)]
pub(crate) struct SecretWords(Box<[Element]>);

impl SecretWords {
    /// Returns `word_count` zeros.
    pub fn new(word_count: usize) -> Self {
        Self(vec![Element::ZERO; word_count].into())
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
        self.0.fill(Element::ZERO);
        zeroize::optimization_barrier(&*self.0);
    }
}
