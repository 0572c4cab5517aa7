//! A process-wide cache of valid signatures.
//!
//! A ledger node's witness, executor and archiver each verify a report. Validity is a pure function of
//! the whole claim, so a hit changes no result. The cache has no lock, because the other threads would
//! wait for the archiver, which has the lowest priority.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Digest, PublicKey, Secret, SignedDigest};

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

    /// Returns the slot and the tag of a signature of `public_key` that `context` and `content` determine.
    fn locate_signature(
        &self,
        domain: Domain,
        public_key: &PublicKey,
        context: &Digest,
        content: &[u8],
    ) -> CachedValidity<'_> {
        let mut hasher = blake3::Hasher::new_keyed(self.key.expose());
        hasher.update(content).update(&public_key.0).update(&context.0).update(&[domain as u8]);
        let [index, low, high, _]: [u64; 4] = bytemuck::cast(*hasher.finalize().as_bytes());
        CachedValidity { slot: &self.slots[index as usize % self.slots.len()], tag: [low, high] }
    }

    fn locate_claim(&self, claim: &SignedDigest) -> CachedValidity<'_> {
        self.locate_signature(Domain::Claim, &claim.public_key, &claim.digest, &claim.signature.0)
    }
}

enum Domain {
    Claim,
    Encoding,
}

/// What the cache knows about one signature.
pub struct CachedValidity<'a> {
    slot: &'a [AtomicU64; 2],
    tag: [u64; 2],
}

impl CachedValidity<'_> {
    /// Looks a signed message up without deriving its claim, which `public_key`, `context` and the public
    /// `encoding` must determine.
    pub fn from_encoding(public_key: &PublicKey, context: &Digest, encoding: &[u8]) -> Self {
        VALID_CLAIMS.locate_signature(Domain::Encoding, public_key, context, encoding)
    }

    /// Whether the signature was recently marked as valid.
    pub fn is_valid(&self) -> bool {
        self.slot.each_ref().map(|word| word.load(Relaxed)) == self.tag
    }

    /// Records that the signature is valid.
    pub fn mark_valid(&self) {
        self.slot.iter().zip(self.tag).for_each(|(word, value)| word.store(value, Relaxed));
    }
}

impl SignedDigest {
    /// Like [`Self::verify_all`], and skips the `claims` that a recent call has found valid. Its
    /// duration shows which those are, so the claims must be public.
    pub fn verify_all_cached(claims: &[Self]) -> Vec<bool> {
        let cached = Vec::from_iter(claims.iter().map(|it| VALID_CLAIMS.locate_claim(it)));
        let mut validities = Vec::from_iter(cached.iter().map(CachedValidity::is_valid));
        let indices = Vec::from_iter((0..claims.len()).filter(|&index| !validities[index]));
        let misses = Vec::from_iter(indices.iter().map(|&index| claims[index]));
        for (index, is_valid) in indices.into_iter().zip(Self::verify_all(&misses)) {
            validities[index] = is_valid;
            if is_valid {
                cached[index].mark_valid();
            }
        }
        validities
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Signature;

    #[test]
    fn slot_matches_only_the_claim_that_was_inserted_last() {
        let create_claim = |[key, digest, signature]: [u8; 3]| SignedDigest {
            public_key: PublicKey([key; 32]),
            digest: Digest([digest; 32]),
            signature: Signature([signature; 64]),
        };
        let claims = [[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]].map(create_claim);
        let cache = ClaimCache::new(1);
        assert!(!cache.locate_claim(&claims[0]).is_valid());
        for inserted in &claims {
            cache.locate_claim(inserted).mark_valid();
            assert!(claims.iter().all(|it| cache.locate_claim(it).is_valid() == (it == inserted)));
            let SignedDigest { public_key, digest, signature } = inserted;
            let encoded =
                cache.locate_signature(Domain::Encoding, public_key, digest, &signature.0);
            assert!(!encoded.is_valid());
        }
    }
}
