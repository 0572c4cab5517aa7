//! Authenticates the `message_references` in an advice, by whose `TxId` a return without a UETR finds its original.
//!
//! A payment without references is a repetition of one with them, so no commitment can bind them.

use curlew_crypto::{Digest, Keystore, Signature};
use curlew_http::{AdviceProof, NewPayment};
use curlew_messages::{Network, ProtocolVersion, codec};
use curlew_rules::{Payment, is_uetr_id};

/// Returns the digest of the references of `new`, if its advice needs them. A gateway of release 0.4.0 refuses them.
pub(super) fn select_references(network: &Network, new: &NewPayment) -> Option<Digest> {
    let is_needed = new.original_payment_id.is_none() && !is_uetr_id(&new.payment_id);
    let references = new.payment.screening_keys.reference_digest();
    references.filter(|_| is_needed && network.member_version() >= ProtocolVersion::V5)
}

fn compute_digest(network: &Network, position: u64, references: Digest) -> Digest {
    codec::hash("advice/references", &(network.id(), position, references))
}

/// Adds the signature on `references` to `proof`. A member keeps its `first_key`, so no rotation invalidates it.
pub(super) fn sign_references(
    network: &Network,
    first_key: &dyn Keystore,
    references: Digest,
    proof: &mut AdviceProof,
) {
    let digest = compute_digest(network, proof.position, references);
    proof.reference_signature = Some(first_key.sign(digest.as_ref()).0);
}

/// Whether `payment` has no references, or `proof` has its member's signature on them.
pub(super) fn verify_references(network: &Network, payment: &Payment, proof: &AdviceProof) -> bool {
    let Some(references) = payment.screening_keys.reference_digest() else { return true };
    let digest = compute_digest(network, proof.position, references);
    let member = network.get_member_record(payment.member);
    member.zip(proof.reference_signature).is_some_and(|(member, signature)| {
        member.first_key.verify(digest.as_ref(), &Signature(signature)).is_ok()
    })
}
