//! A beacon whose whole secret key is in one process, for tests without a ledger.

use std::cell::RefCell;
use std::collections::HashMap;

use blst::blst_p2_affine;
use blst::min_sig::SecretKey;
use curlew_crypto::{Digest, Keystore};
use num_bigint::BigInt;

use crate::shares::{compress_point, sum_multiples};
use crate::{
    BeaconKey, BeaconKeyCertificate, BeaconSignature, CIPHERSUITE, KeyAttestation, SharePoint,
    ShareSigner, compute_signed_message, get_fault_tolerance,
};

/// Messages by signature, with the key that signed them.
type Memo = (blst_p2_affine, HashMap<BeaconSignature, Digest>);

thread_local! {
    static MEMO: RefCell<Memo> = RefCell::default();
}

/// Returns whether `signature` is valid, if [`SimulatedBeacon::sign_and_memoize`] produced it on
/// this thread with `key`. A signature that is valid for two messages is a hash collision.
pub(crate) fn verify_memoized(
    key: &blst_p2_affine,
    message: &Digest,
    signature: &BeaconSignature,
) -> Option<bool> {
    MEMO.with_borrow(|(memoized_key, messages)| {
        messages.get(signature).filter(|_| memoized_key == key).map(|signed| signed == message)
    })
}

/// Produces the signatures of a ledger from a single key.
#[derive(Clone)]
pub struct SimulatedBeacon {
    network_id: Digest,
    secret_key: SecretKey,
    public_key: blst_p2_affine,
    certificate: BeaconKeyCertificate,
}

impl SimulatedBeacon {
    /// Derives a key from `seed`, and attests it with each of `ledger_keystores`.
    pub fn new(seed: u64, network_id: Digest, ledger_keystores: &[&dyn Keystore]) -> Self {
        let key_material = Digest::compute("beacon/simulation", seed.to_be_bytes());
        let secret_key = SecretKey::key_gen(&key_material.0, &[]).expect("32 bytes suffice");
        let public_key = secret_key.sk_to_pk();
        let key = BeaconKey(public_key.compress());
        let attestations = ledger_keystores
            .iter()
            .map(|keystore| KeyAttestation::sign(*keystore, network_id, &key))
            .collect();
        let certificate = BeaconKeyCertificate { key, attestations };
        Self { network_id, secret_key, public_key: public_key.into(), certificate }
    }

    /// Returns the attested key.
    pub fn certificate(&self) -> BeaconKeyCertificate {
        self.certificate.clone()
    }

    /// Certifies `result_digest` as the result of the block at `height`.
    pub fn sign(&self, height: u64, result_digest: &Digest) -> BeaconSignature {
        let message = compute_signed_message(&self.network_id, height, result_digest);
        BeaconSignature(self.secret_key.sign(&message.0, CIPHERSUITE, &[]).compress())
    }

    /// Returns the share of `signer` on the polynomial `signature * (x + 1)^f`. It costs a tenth of
    /// a signature, and unlike a real share it does not hide `signature`.
    pub fn derive_share(signature: &BeaconSignature, signer: ShareSigner) -> BeaconSignature {
        let SharePoint(point) = SharePoint::decompress(signature).expect("a signature is a point");
        let degree = get_fault_tolerance(signer.node_count) as u32;
        compress_point(sum_multiples(&[(BigInt::from(signer.index + 2).pow(degree), point)]))
    }

    /// [`Self::sign`], after which this thread verifies the signature without a pairing until it
    /// memoizes a signature of another key.
    pub fn sign_and_memoize(&self, height: u64, result_digest: &Digest) -> BeaconSignature {
        let signature = self.sign(height, result_digest);
        MEMO.with_borrow_mut(|memo| {
            if memo.0 != self.public_key {
                *memo = (self.public_key, HashMap::new());
            }
            memo.1
                .insert(signature, compute_signed_message(&self.network_id, height, result_digest));
        });
        signature
    }
}
