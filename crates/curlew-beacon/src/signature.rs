//! Keys, signatures and their verification.

use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{BLST_ERROR, MultiPoint, Pairing, blst_p1_affine, blst_p2_affine};
use curlew_crypto::{Digest, Hasher};

use crate::BeaconError;

/// The domain separation tag with which messages are hashed to G1.
pub const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The bit of a compressed point's first byte that selects the sign of its y coordinate.
const SIGN_FLAG: u8 = 0x20;
/// The length of a coefficient of a batch verification.
const COEFFICIENT_BYTES: usize = 16;

curlew_crypto::byte_array!(
    /// The ledger's group public key: a compressed G2 point.
    BeaconKey,
    96
);

curlew_crypto::byte_array!(
    /// The ledger's signature over one block's result: a compressed G1 point.
    BeaconSignature,
    48
);

impl BeaconSignature {
    /// Returns the block's random beacon. It is unique once the signature has been verified.
    pub fn to_beacon(&self) -> Digest {
        Digest::compute("beacon/value", self)
    }
}

/// Returns the message that the ledger signs for the block at `height`.
pub fn compute_signed_message(network_id: &Digest, height: u64, result_digest: &Digest) -> Digest {
    Hasher::new("beacon/result")
        .chain(network_id)
        .chain(height.to_be_bytes())
        .chain(result_digest)
        .finish()
}

/// Verifies the signatures of one network's ledger.
#[derive(Clone, Debug)]
pub struct BeaconVerifier {
    network_id: Digest,
    key: blst_p2_affine,
    negated_generator: blst_p2_affine,
}

impl BeaconVerifier {
    /// Decompresses and validates `key`.
    pub fn new(network_id: Digest, key: &BeaconKey) -> Result<Self, BeaconError> {
        let key = PublicKey::key_validate(&key.0).map_err(|_| BeaconError::InvalidKey)?;
        Ok(Self { network_id, key: key.into(), negated_generator: compute_negated_generator() })
    }

    /// Checks that the ledger certified `result_digest` as the result of the block at `height`.
    pub fn verify(
        &self,
        height: u64,
        result_digest: &Digest,
        signature: &BeaconSignature,
    ) -> Result<(), BeaconError> {
        let message = compute_signed_message(&self.network_id, height, result_digest);
        #[cfg(any(test, feature = "simulation"))]
        if let Some(is_valid) = crate::simulation::verify_memoized(&self.key, &message, signature) {
            return is_valid.then_some(()).ok_or(BeaconError::InvalidSignature { height });
        }
        // Decompression rejects an unreduced coordinate, and the subgroup check rejects a valid
        // signature plus a point of small order. Either would be a second beacon for the block.
        let point: blst_p1_affine = Signature::sig_validate(&signature.0, true)
            .map_err(|_| BeaconError::InvalidSignature { height })?
            .into();
        // e(H(message), key) * e(signature, -generator) = 1 runs both pairs in one Miller loop.
        let mut pairing = Pairing::new(true, CIPHERSUITE);
        let status = pairing.aggregate(&self.key, false, &(), false, &message.0, &[]);
        pairing.raw_aggregate(&self.negated_generator, &point);
        pairing.commit();
        if status == BLST_ERROR::BLST_SUCCESS && pairing.finalverify(None) {
            Ok(())
        } else {
            Err(BeaconError::InvalidSignature { height })
        }
    }

    /// Whether [`Self::verify`] succeeds for each height, result digest and signature of `claims`.
    /// It checks a random linear combination, which takes one pairing.
    pub fn verify_all(&self, claims: &[(u64, Digest, BeaconSignature)]) -> bool {
        // The coefficients depend on every claim, so no two errors can be made to cancel.
        let seed = claims.iter().fold(Hasher::new("beacon/batch"), |hasher, claim| {
            hasher.chain(claim.0.to_be_bytes()).chain(claim.1).chain(claim.2)
        });
        let (mut hashes, mut signatures, mut coefficients) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (height, result_digest, signature)) in (0u64..).zip(claims) {
            let mut scalar = seed.clone().chain(index.to_be_bytes()).finish().0;
            scalar[..size_of::<Digest>() - COEFFICIENT_BYTES].fill(0);
            let (Ok(coefficient), Ok(signature)) =
                (SecretKey::from_bytes(&scalar), Signature::sig_validate(&signature.0, true))
            else {
                return false;
            };
            // A signature under the coefficient is that multiple of the message's hash.
            let message = compute_signed_message(&self.network_id, *height, result_digest);
            hashes.push(coefficient.sign(&message.0, CIPHERSUITE, &[]));
            signatures.push(signature);
            coefficients.extend(scalar.iter().rev().take(COEFFICIENT_BYTES));
        }
        claims.is_empty() || {
            let signature = signatures.mult(&coefficients, 8 * COEFFICIENT_BYTES).to_signature();
            let mut pairing = Pairing::new(true, CIPHERSUITE);
            pairing.raw_aggregate(&self.key, &hashes.add().to_signature().into());
            pairing.raw_aggregate(&self.negated_generator, &signature.into());
            pairing.commit();
            pairing.finalverify(None)
        }
    }
}

fn compute_negated_generator() -> blst_p2_affine {
    let mut one = [0; 32];
    one[31] = 1;
    let mut encoding = SecretKey::from_bytes(&one).expect("1 is a scalar").sk_to_pk().compress();
    encoding[0] ^= SIGN_FLAG;
    PublicKey::uncompress(&encoding).expect("the negation of a point is a point").into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedBeacon;

    const NETWORK_ID: Digest = Digest([1; 32]);
    const RESULT: Digest = Digest([2; 32]);

    fn create_fixture() -> (BeaconKey, BeaconVerifier, BeaconSignature) {
        let beacon = SimulatedBeacon::new(7, NETWORK_ID, &[]);
        let key = beacon.certificate().key;
        (key, BeaconVerifier::new(NETWORK_ID, &key).unwrap(), beacon.sign(5, &RESULT))
    }

    #[test]
    fn signature_binds_key_network_height_and_result() {
        let (key, verifier, signature) = create_fixture();
        assert_eq!(verifier.verify(5, &RESULT, &signature), Ok(()));
        assert!(verifier.verify(6, &RESULT, &signature).is_err());
        assert!(verifier.verify(5, &Digest([3; 32]), &signature).is_err());
        let other_network = BeaconVerifier::new(Digest([9; 32]), &key).unwrap();
        assert!(other_network.verify(5, &RESULT, &signature).is_err());
        let other_signature = SimulatedBeacon::new(8, NETWORK_ID, &[]).sign(5, &RESULT);
        assert!(verifier.verify(5, &RESULT, &other_signature).is_err());
    }

    #[test]
    fn batch_is_valid_only_if_every_claim_is() {
        let (_, verifier, _) = create_fixture();
        let beacon = SimulatedBeacon::new(7, NETWORK_ID, &[]);
        for count in [2, 3, 40] {
            let mut claims =
                Vec::from_iter((0..count).map(|at| (at, RESULT, beacon.sign(at, &RESULT))));
            assert!(verifier.verify_all(&claims) && verifier.verify_all(&claims[..1]));
            // The sum of the signatures stays the same.
            (claims[0].2, claims[1].2) = (claims[1].2, claims[0].2);
            assert!(!verifier.verify_all(&claims) && !verifier.verify_all(&claims[..1]));
        }
    }

    #[test]
    fn memoized_signature_binds_key_height_and_result() {
        let (_, verifier, signature) = create_fixture();
        let beacon = SimulatedBeacon::new(7, NETWORK_ID, &[]);
        assert_eq!(beacon.sign_and_memoize(5, &RESULT), signature);
        assert_eq!(verifier.verify(5, &RESULT, &signature), Ok(()));
        assert!(verifier.verify(6, &RESULT, &signature).is_err());
        assert!(verifier.verify(5, &Digest([3; 32]), &signature).is_err());
        let other_signature = SimulatedBeacon::new(8, NETWORK_ID, &[]).sign_and_memoize(5, &RESULT);
        assert!(verifier.verify(5, &RESULT, &other_signature).is_err());
    }

    #[test]
    fn every_single_bit_change_invalidates_the_signature() {
        let (_, verifier, signature) = create_fixture();
        for bit_index in 0..48 * 8 {
            let mut changed = signature;
            changed.0[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(verifier.verify(5, &RESULT, &changed).is_err(), "bit {bit_index}");
        }
    }

    #[test]
    fn identity_points_are_rejected() {
        let (_, verifier, _) = create_fixture();
        let (mut key, mut signature) = (BeaconKey([0; 96]), BeaconSignature([0; 48]));
        (key.0[0], signature.0[0]) = (0xc0, 0xc0);
        assert_eq!(BeaconVerifier::new(NETWORK_ID, &key).unwrap_err(), BeaconError::InvalidKey);
        assert!(verifier.verify(5, &RESULT, &signature).is_err());
    }

    #[test]
    fn signature_is_hexadecimal_in_json() {
        let (_, _, signature) = create_fixture();
        let json = serde_json::to_string(&signature).unwrap();
        assert_eq!(json, format!("\"{signature}\""));
        assert_eq!(serde_json::from_str::<BeaconSignature>(&json).unwrap(), signature);
    }
}
