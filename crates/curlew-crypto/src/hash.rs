//! SHA-256 with a domain tag for each use.

use sha2::block_api::compress256;
use sha2::{Digest as _, Sha256};

const BLOCK_BYTES: usize = 64;
/// The padding of SHA-256 is the byte 0x80, zeros, and the input's length in bits in this many bytes.
const LENGTH_BYTES: usize = 8;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09_e667,
    0xbb67_ae85,
    0x3c6e_f372,
    0xa54f_f53a,
    0x510e_527f,
    0x9b05_688c,
    0x1f83_d9ab,
    0x5be0_cd19,
];

crate::byte_array!(
    /// A SHA-256 output.
    Digest,
    32
);

impl Digest {
    /// Hashes `message` in `domain`.
    #[inline]
    pub fn compute(domain: &'static str, message: impl AsRef<[u8]>) -> Self {
        let (message, message_offset) = (message.as_ref(), 1 + domain.len());
        let length = message_offset + message.len();
        if length >= BLOCK_BYTES - LENGTH_BYTES {
            return Hasher::new(domain).chain(message).finish();
        }
        // For an input of one block, the buffering of `Sha256` takes a third of the time.
        let (mut block, mut state) = ([0; BLOCK_BYTES], INITIAL_STATE);
        block[0] = domain.len() as u8;
        block[1..message_offset].copy_from_slice(domain.as_bytes());
        block[message_offset..length].copy_from_slice(message);
        block[length] = 0x80;
        block[BLOCK_BYTES - LENGTH_BYTES..].copy_from_slice(&(8 * length as u64).to_be_bytes());
        compress256(&mut state, std::slice::from_ref(&block));
        state.iter_mut().for_each(|word| *word = word.to_be());
        Self(bytemuck::cast(state))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_of_any_length_equals_the_incremental_hash() {
        for (domain, length) in
            ["", "test"].into_iter().flat_map(|it| [it; 130].into_iter().zip(0..))
        {
            let message = Vec::from_iter(1..=length);
            let expected = Hasher::new(domain).chain(&message).finish();
            assert_eq!(Digest::compute(domain, message), expected, "{domain:?}, {length} bytes");
        }
    }
}
