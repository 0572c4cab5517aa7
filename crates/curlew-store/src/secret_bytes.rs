//! A buffer that is cleared when it is dropped, many times faster than `Zeroizing<Vec<u8>>`, which
//! writes one byte at a time.

use std::ops::{Deref, DerefMut};

/// Must not grow beyond its capacity, because a reallocation would leave a copy.
#[derive(Clone, Default)]
pub(crate) struct SecretBytes(pub(crate) Vec<u8>);

impl Deref for SecretBytes {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for SecretBytes {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl Drop for SecretBytes {
    fn drop(&mut self) {
        // With AVX-512, `memset` on the dangling pointer of an empty vector takes a microcode assist.
        if !self.0.is_empty() {
            self.0.fill(0);
            zeroize::optimization_barrier(self.0.as_slice());
        }
    }
}
