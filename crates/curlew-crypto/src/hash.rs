//! SHA-256 with a domain tag for each use.

use sha2::{Digest as _, Sha256};

crate::byte_array!(
    /// A SHA-256 output.
    Digest,
    32
);

impl Digest {
    /// Hashes `message` in `domain`.
    #[inline]
    pub fn compute(domain: &'static str, message: impl AsRef<[u8]>) -> Self {
        Hasher::new(domain).chain(message).finish()
    }
}

/// An incremental hash. The caller keeps the concatenation of its inputs unambiguous.
#[derive(Clone)]
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash in `domain`, a name of at most 255 bytes that no other use shares.
    #[inline]
    pub fn new(domain: &'static str) -> Self {
        let domain_length = u8::try_from(domain.len()).expect("domain exceeds 255 bytes");
        Self(Sha256::new()).chain([domain_length]).chain(domain)
    }

    /// Appends `bytes`.
    #[inline]
    pub fn update(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.update(bytes);
    }

    /// Appends `bytes` and returns the hasher.
    #[must_use]
    #[inline]
    pub fn chain(mut self, bytes: impl AsRef<[u8]>) -> Self {
        self.update(bytes);
        self
    }

    /// Returns the digest of everything appended.
    #[inline]
    pub fn finish(self) -> Digest {
        Digest(self.0.finalize().into())
    }
}
