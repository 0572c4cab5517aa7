//! Ed25519 identities (RFC 8032), verified by the rules of ZIP 215, under which a signature is valid
//! alone exactly if it is valid in a batch.
//!
//! Protocol messages are signed as 32-byte domain-tagged digests. The same key authenticates TLS 1.3
//! handshakes, whose signed content is longer than 64 bytes (RFC 8446, section 4.4.3), so neither
//! kind of signature can stand in for the other.

use std::collections::BTreeSet;

use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::{Digest, Hasher};

crate::byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);

crate::byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// A signature that does not match its key and message.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("signature is invalid")]
pub struct InvalidSignature;

impl PublicKey {
    /// Whether the bytes encode a point of the curve.
    pub fn is_valid(&self) -> bool {
        VerificationKey::try_from(self.0).is_ok()
    }

    /// Whether the point has a small order, so that anyone can sign for it.
    pub fn is_weak(&self) -> bool {
        // The neutral point and a scalar of zero.
        let forgery = Signature(std::array::from_fn(|index| u8::from(index == 0)));
        self.verify(&[], &forgery).is_ok()
    }

    /// Checks `signature` over `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), InvalidSignature> {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| InvalidSignature)
    }
}

/// A claim that `public_key` signed `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SignedDigest {
    /// The signer.
    pub public_key: PublicKey,
    /// The message.
    pub digest: Digest,
    /// The signature.
    pub signature: Signature,
}

impl SignedDigest {
    /// Checks the claim.
    pub fn verify(&self) -> Result<(), InvalidSignature> {
        self.public_key.verify(self.digest.as_ref(), &self.signature)
    }

    /// Returns whether each claim is valid. If all are, some hundred take a third of the time of
    /// [`Self::verify`] each; otherwise each is checked again alone. Equal claims are checked once.
    pub fn verify_all(claims: &[Self]) -> Vec<bool> {
        let distinct: BTreeSet<_> = claims.iter().collect();
        let (mut verifier, mut hasher) = (batch::Verifier::new(), Hasher::new("signature/batch"));
        for Self { public_key, digest, signature } in &distinct {
            verifier.queue((VerificationKeyBytes::from(public_key.0), signature.0.into(), digest));
            hasher = hasher.chain(public_key).chain(digest).chain(signature);
        }
        // The coefficients depend on every claim, so no signer can make two errors cancel.
        let coefficients = ChaCha20Rng::from_seed(hasher.finish().0);
        if distinct.len() > 1 && verifier.verify(coefficients).is_ok() {
            return vec![true; claims.len()];
        }
        let valid: BTreeSet<_> = distinct.into_iter().filter(|it| it.verify().is_ok()).collect();
        claims.iter().map(|claim| valid.contains(claim)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Keystore, SoftwareKeystore};

    #[test]
    fn batch_identifies_exactly_the_invalid_claims() {
        check_verifier(SignedDigest::verify_all);
    }

    #[test]
    fn cached_claim_validates_no_claim_with_another_field() {
        (0..2).for_each(|_| check_verifier(SignedDigest::verify_all_cached));
    }

    fn check_verifier(verify_all: fn(&[SignedDigest]) -> Vec<bool>) {
        let create_claim = |index: u8| {
            let keystore = SoftwareKeystore::from_seed(&[index % 3; 32].into());
            let digest = Digest::compute("test", [index]);
            SignedDigest {
                public_key: keystore.public_key(),
                digest,
                signature: keystore.sign(&digest.0),
            }
        };
        let mut claims = [0, 1, 2, 3, 4].map(create_claim);
        assert_eq!(verify_all(&claims), [true; 5]);
        claims[1].signature = claims[4].signature;
        claims[3].public_key = claims[2].public_key;
        assert_eq!(verify_all(&claims), [true, false, true, false, true]);
        let repeated = [1, 0, 1, 0].map(|index| claims[index]);
        assert_eq!(verify_all(&repeated), [false, true, false, true]);
        assert_eq!(verify_all(&[SignedDigest { digest: claims[2].digest, ..claims[0] }]), [false]);
        assert!(verify_all(&[]).is_empty());
    }
}
