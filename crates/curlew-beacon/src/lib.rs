//! The threshold BLS signature that certifies each ledger block and gives its random beacon.
//!
//! Signatures are BLS12-381 points in G1 and keys are points in G2, with the ciphersuite
//! [`CIPHERSUITE`]. One key and message have exactly one valid signature, so no set of signers can
//! choose between beacons.

mod certificate;
mod shares;
mod signature;
#[cfg(any(test, feature = "simulation"))]
mod simulation;

pub use certificate::{BeaconKeyCertificate, KeyAttestation, get_fault_tolerance};
pub use shares::{
    BeaconShare, DividedShare, ShareCombiner, SharePoint, ShareSigner, interpolate_signature,
};
pub use signature::{
    BeaconKey, BeaconSignature, BeaconVerifier, CIPHERSUITE, compute_signed_message,
};
#[cfg(any(test, feature = "simulation"))]
pub use simulation::SimulatedBeacon;

/// A key, signature or certificate that fails verification.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BeaconError {
    /// The key is not a point of the prime-order subgroup, or is the identity.
    #[error("beacon key is not a valid BLS12-381 G2 point")]
    InvalidKey,
    /// The signature does not match the key, network, height and result digest.
    #[error("beacon signature for height {height} is invalid")]
    InvalidSignature {
        /// The height that the signature was checked for.
        height: u64,
    },
    /// Some attestations are forged, repeated or not by a ledger node.
    #[error("beacon key has {0} invalid or repeated attestations")]
    InvalidAttestations(usize),
    /// Too few distinct ledger nodes attest the key.
    #[error("beacon key has {actual} valid attestations, expected at least {expected}")]
    TooFewAttestations {
        /// The count that includes at least one honest node.
        expected: usize,
        /// The count of ledger nodes with a valid attestation.
        actual: usize,
    },
}
