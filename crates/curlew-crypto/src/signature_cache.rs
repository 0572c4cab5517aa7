//! A process-wide cache of valid signatures.
//!
//! A ledger node's witness and executor both verify each report. Validity is a pure
//! function of the whole claim, which is the key, so a hit changes no result.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::SignedDigest;

/// The capacity of one generation, at 128 bytes for each claim.
const MAX_CLAIM_COUNT: usize = 1 << 15;

/// The current and the previous generation. Eviction is by age: a claim has two uses and no later
/// one, so a policy that favours frequent keys would keep the wrong ones.
static VALID_CLAIMS: Mutex<[BTreeSet<SignedDigest>; 2]> =
    Mutex::new([BTreeSet::new(), BTreeSet::new()]);

fn is_cached(claim: &SignedDigest) -> bool {
    VALID_CLAIMS.lock().iter().any(|generation| generation.contains(claim))
}

fn insert_claim(claim: SignedDigest) {
    let [current, previous] = &mut *VALID_CLAIMS.lock();
    if current.len() == MAX_CLAIM_COUNT {
        *previous = std::mem::take(current);
    }
    current.insert(claim);
}

impl SignedDigest {
    /// Like [`Self::verify_all`], and skips the `claims` that a recent call has found valid. Its
    /// duration shows which those are, so the claims must be public.
    pub fn verify_all_cached(claims: &[Self]) -> Vec<bool> {
        let mut validities = Vec::from_iter(claims.iter().map(is_cached));
        let misses = claims.iter().zip(&mut validities).filter(|(_, is_cached)| !**is_cached);
        let (misses, results): (Vec<Self>, Vec<_>) = misses.unzip();
        for ((is_valid, claim), result) in
            Self::verify_all(&misses).into_iter().zip(misses).zip(results)
        {
            *result = is_valid;
            if is_valid {
                insert_claim(claim);
            }
        }
        validities
    }
}
