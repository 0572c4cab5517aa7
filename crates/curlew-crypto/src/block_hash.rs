//! Hashes for inputs of a fixed layout, where SHA-256's padding and buffering cost most of the time.

use std::sync::OnceLock;

use blake3::IncrementCounter;
use blake3::platform::Platform;
use sha2::block_api::compress256;

use crate::Digest;

const BLOCK_LENGTH: usize = 64;
/// The initial state of SHA-256 (FIPS 180-4, section 5.3.3), which BLAKE3 shares.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

// The flags of the BLAKE3 specification, table 3.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// The name of one use of [`BlockHasher`]. It is the first block, and is compressed only once.
pub struct HashDomain {
    name: &'static str,
    hasher: OnceLock<BlockHasher>,
}

impl HashDomain {
    /// Creates the domain `name`, which has at most 63 bytes and no other use.
    pub const fn new(name: &'static str) -> Self {
        assert!(name.len() < BLOCK_LENGTH, "name exceeds 63 bytes");
        Self { name, hasher: OnceLock::new() }
    }

    /// Starts a hash in this domain.
    #[inline]
    pub fn create_hasher(&self) -> BlockHasher {
        // The input of a `Hasher` starts with the length of its domain, which is not 0.
        let create = || BlockHasher(INITIAL_STATE).absorb_parts([&[0], self.name.as_bytes()]);
        *self.hasher.get_or_init(create)
    }
}

/// The state of SHA-256 after whole blocks, without the final padding.
///
/// Two inputs of one length with the same digest are a collision of SHA-256. The domain and the
/// earlier inputs must therefore determine the length of each input. Whoever knows a digest can
/// continue the hash, so it is not a message authentication code.
#[derive(Clone, Copy)]
pub struct BlockHasher([u32; 8]);

impl BlockHasher {
    /// Compresses `bytes`, padded with zeros to whole blocks.
    #[inline]
    #[must_use]
    pub fn absorb(mut self, bytes: &[u8]) -> Self {
        let (blocks, rest) = bytes.as_chunks();
        if !blocks.is_empty() {
            compress256(&mut self.0, blocks);
        }
        if rest.is_empty() { self } else { self.absorb_parts([rest]) }
    }

    /// Compresses one block: the concatenation of `parts`, padded with zeros.
    ///
    /// # Panics
    /// If `parts` have more than 64 bytes together.
    #[inline(always)]
    #[must_use]
    pub fn absorb_parts<const N: usize>(mut self, parts: [&[u8]; N]) -> Self {
        let (mut block, mut start) = ([0; BLOCK_LENGTH], 0);
        for part in parts {
            block[start..][..part.len()].copy_from_slice(part);
            start += part.len();
        }
        compress256(&mut self.0, &[block]);
        self
    }

    /// Returns the state.
    #[inline]
    pub fn digest(self) -> Digest {
        let mut words = self.0;
        for word in &mut words {
            *word = word.to_be();
        }
        Digest(bytemuck::cast(words))
    }
}

/// Writes the BLAKE3 hash of each of `inputs` to `hashes`, in parallel vector lanes.
///
/// `hash_many` is outside the stable interface of `blake3`, so the manifest pins its version and
/// tests compare the results with those of the stable one.
fn hash_in_lanes<const LENGTH: usize>(
    inputs: &[&[u8; LENGTH]],
    key: Option<&Digest>,
    hashes: &mut [[u8; 32]],
) {
    const { assert!(LENGTH.is_multiple_of(BLOCK_LENGTH) && LENGTH <= blake3::CHUNK_LEN) };
    let (state, flags) = match key {
        Some(key) => (bytemuck::cast::<_, [u32; 8]>(key.0).map(u32::from_le), KEYED_HASH),
        None => (INITIAL_STATE, 0),
    };
    let (counter, output) = (IncrementCounter::No, hashes.as_flattened_mut());
    let [start, end] = [CHUNK_START, CHUNK_END | ROOT];
    Platform::detect().hash_many(inputs, &state, 0, counter, flags, start, end, output);
}

/// Returns the keyed BLAKE3 hash of each `length` bytes of `inputs`. A block takes a third of the time of one of
/// SHA-256, if there are 8 inputs or more.
///
/// # Panics
/// If `length` is not a multiple of 64 from 64 to 1,024.
pub fn hash_records(key: &Digest, inputs: &[u8], length: usize) -> Vec<[u8; 32]> {
    let mut hashes = vec![[0; 32]; inputs.len() / length];
    macro_rules! match_length {
        ($($block_count:literal)*) => {
            match (length / BLOCK_LENGTH, length % BLOCK_LENGTH) {
                $(($block_count, 0) => {
                    let records = inputs.as_chunks::<{ $block_count * BLOCK_LENGTH }>().0;
                    hash_in_lanes(&Vec::from_iter(records), Some(key), &mut hashes);
                })*
                _ => panic!("length is {length}, expected a multiple of 64 up to 1024"),
            }
        };
    }
    match_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    hashes
}

/// The BLAKE3 hash of each `LENGTH` bytes of several sections. The last stripe of a section is padded with zeros.
///
/// The stripes are hashed in parallel vector lanes. BLAKE3 by itself fills 8 lanes only from 8 KiB onwards,
/// and a share has about 5 KiB.
pub struct StripeHashes<const LENGTH: usize> {
    hashes: Vec<[u8; 32]>,
    absorbed_count: usize,
}

impl<const LENGTH: usize> StripeHashes<LENGTH> {
    /// Hashes the stripes of `sections`.
    pub fn new(sections: &[&[u8]]) -> Self {
        const MIN_LANE_COUNT: usize = 8;
        let rests = sections.iter().map(|section| section.as_chunks::<LENGTH>().1);
        let rests = rests.filter(|rest| !rest.is_empty());
        let mut last_stripes = vec![[0; LENGTH]; rests.clone().count()];
        for (stripe, rest) in last_stripes.iter_mut().zip(rests) {
            stripe[..rest.len()].copy_from_slice(rest);
        }
        // Unused lanes are free, while a partial group would be hashed in several passes.
        let count: usize = sections.iter().map(|section| section.len().div_ceil(LENGTH)).sum();
        let lane_count = count.next_multiple_of(MIN_LANE_COUNT);
        let (mut inputs, mut last_stripes) = (Vec::with_capacity(lane_count), last_stripes.iter());
        for (stripes, rest) in sections.iter().map(|section| section.as_chunks()) {
            inputs.extend(stripes);
            inputs.extend(rest.first().and_then(|_| last_stripes.next()));
        }
        inputs.resize(lane_count, const { &[0; LENGTH] });
        let mut hashes = vec![[0; 32]; lane_count];
        hash_in_lanes(&inputs, None, &mut hashes);
        Self { hashes, absorbed_count: 0 }
    }

    /// Returns `hasher` after the hashes of the next section, which must be `section`.
    pub fn absorb_section(&mut self, hasher: BlockHasher, section: &[u8]) -> BlockHasher {
        let hashes = &self.hashes[self.absorbed_count..][..section.len().div_ceil(LENGTH)];
        self.absorbed_count += hashes.len();
        hasher.absorb(hashes.as_flattened())
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;

    static DOMAIN: HashDomain = HashDomain::new("test");

    fn create_bytes(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index % 251) as u8).collect()
    }

    #[test]
    fn digest_after_the_standard_padding_is_that_of_sha_256() {
        for length in [0, 1, 63, 64, 65, 200] {
            let bytes = create_bytes(length);
            let mut message = b"\0test".to_vec();
            message.resize(BLOCK_LENGTH, 0);
            message.extend(&bytes);
            message.resize(message.len().next_multiple_of(BLOCK_LENGTH), 0);
            let bit_count = (8 * message.len() as u64).to_be_bytes();
            let hasher = DOMAIN.create_hasher().absorb(&bytes);
            let digest = hasher.absorb_parts([&[0x80], &[0; 55], &bit_count]).digest();
            assert_eq!(digest.0, *Sha256::digest(&message), "{length} bytes");
        }
    }

    #[test]
    fn records_have_the_keyed_hashes_of_the_public_blake3_interface() {
        let key = Digest::compute("test", []);
        for length in (BLOCK_LENGTH..=blake3::CHUNK_LEN).step_by(BLOCK_LENGTH) {
            for record_count in [0, 1, 7, 8, 19] {
                let inputs = create_bytes(length * record_count);
                let expected = inputs.chunks(length).map(|it| blake3::keyed_hash(&key.0, it));
                assert!(expected.eq(hash_records(&key, &inputs, length)), "{length} bytes");
            }
        }
    }

    #[test]
    fn stripes_have_the_hashes_of_the_public_blake3_interface() {
        const STRIPE_LENGTH: usize = 384;
        let contents =
            [0, 1, 384, 385, 2_570, 3_072, 3_073, 6_144, 6_145, 13_000].map(create_bytes);
        let all_sections = contents.each_ref().map(Vec::as_slice);
        for sections in all_sections.chunks(1).chain([&all_sections[..]]) {
            let mut hashes = StripeHashes::<STRIPE_LENGTH>::new(sections);
            for bytes in sections {
                let digests = bytes.chunks(STRIPE_LENGTH).flat_map(|stripe| {
                    let padded = [stripe, &vec![0; STRIPE_LENGTH - stripe.len()]].concat();
                    *blake3::hash(&padded).as_bytes()
                });
                let expected = DOMAIN.create_hasher().absorb(&digests.collect::<Vec<_>>()).digest();
                let actual = hashes.absorb_section(DOMAIN.create_hasher(), bytes).digest();
                assert_eq!(actual, expected, "{} bytes", bytes.len());
            }
        }
    }
}
