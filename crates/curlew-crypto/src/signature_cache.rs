//! A process-wide cache of valid signatures.
//!
//! A ledger node's witness, executor and archiver each verify a report. Validity is a pure function of
//! the whole claim, so a hit changes no result. The cache has no lock, because the other threads would
//! wait for the archiver, which has the lowest priority.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Secret, SignedDigest};

/// A slot has 16 bytes. A claim is lost to one of the next 1,000 with a probability of 1.5%.
const SLOT_COUNT: usize = 1 << 16;

static VALID_CLAIMS: LazyLock<ClaimCache> = LazyLock::new(|| ClaimCache::new(SLOT_COUNT));

/// A direct-mapped set of 128-bit tags. Its key is secret, so whatever a slot holds, even the halves of
/// two tags, equals the tag of a claim that was not inserted with a probability of 2^-128.
struct ClaimCache {
    key: Secret,
    slots: Vec<[AtomicU64; 2]>,
}

impl ClaimCache {
    fn new(slot_count: usize) -> Self {
        let slots = std::iter::repeat_with(Default::default).take(slot_count).collect();
        Self { key: Secret::generate(), slots }
    }

    /// Returns the slot and the tag of `claim`.
    fn locate_claim(&self, claim: &SignedDigest) -> (&[AtomicU64; 2], [u64; 2]) {
        let SignedDigest { public_key, digest, signature } = claim;
        let mut hasher = blake3::Hasher::new_keyed(self.key.expose());
        let hash = hasher.update(&public_key.0).update(&digest.0).update(&signature.0).finalize();
        let [index, low, high, _]: [u64; 4] = bytemuck::cast(*hash.as_bytes());
        (&self.slots[index as usize % self.slots.len()], [low, high])
    }

    fn contains_claim(&self, claim: &SignedDigest) -> bool {
        let (slot, tag) = self.locate_claim(claim);
        slot.each_ref().map(|word| word.load(Relaxed)) == tag
    }

    fn insert_claim(&self, claim: &SignedDigest) {
        let (slot, tag) = self.locate_claim(claim);
        slot.iter().zip(tag).for_each(|(word, value)| word.store(value, Relaxed));
    }
}

impl SignedDigest {
    /// Like [`Self::verify_all`], and skips the `claims` that a recent call has found valid. Its
    /// duration shows which those are, so the claims must be public.
    pub fn verify_all_cached(claims: &[Self]) -> Vec<bool> {
        let mut validities =
            Vec::from_iter(claims.iter().map(|it| VALID_CLAIMS.contains_claim(it)));
        let misses = claims.iter().zip(&mut validities).filter(|(_, is_cached)| !**is_cached);
        let (misses, results): (Vec<Self>, Vec<_>) = misses.unzip();
        for ((is_valid, claim), result) in
            Self::verify_all(&misses).into_iter().zip(misses).zip(results)
        {
            *result = is_valid;
            if is_valid {
                VALID_CLAIMS.insert_claim(&claim);
            }
        }
        validities
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, PublicKey, Signature};

    #[test]
    fn slot_matches_only_the_claim_that_was_inserted_last() {
        let create_claim = |[key, digest, signature]: [u8; 3]| SignedDigest {
            public_key: PublicKey([key; 32]),
            digest: Digest([digest; 32]),
            signature: Signature([signature; 64]),
        };
        let claims = [[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]].map(create_claim);
        let cache = ClaimCache::new(1);
        assert!(!cache.contains_claim(&claims[0]));
        for inserted in &claims {
            cache.insert_claim(inserted);
            assert!(claims.iter().all(|it| cache.contains_claim(it) == (it == inserted)));
        }
    }
}
