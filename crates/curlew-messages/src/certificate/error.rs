//! The reasons for which a certificate of any type is invalid.

use curlew_beacon::BeaconError;
use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};

use crate::AuditorId;
use crate::block::UncertifiedError;
use crate::genesis::GenesisError;

/// The reason that a certificate is invalid.
#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    /// The certificate is of another release.
    #[error("certificate version is {actual}, expected {expected}")]
    Version {
        /// The version that has the certificate's parts.
        expected: u32,
        /// The version that the certificate states.
        actual: u32,
    },
    /// The genesis is invalid.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The beacon key is not this network's.
    #[error("the ledger nodes of this genesis do not attest the beacon key: {0}")]
    BeaconKey(#[from] BeaconError),
    /// An event is not in a finalized block.
    #[error(transparent)]
    Uncertified(#[from] UncertifiedError),
    /// The roster changes are not the ones that the ordering block names.
    #[error("the roster changes do not lead from the genesis to roster version {0}")]
    Roster(u32),
    /// The inclusion proof is of something else.
    #[error("the commitment is not shown to be ordered at position {0}")]
    NotOrdered(u64),
    /// The acceptance event is of something else.
    #[error("position {0} is not shown to be accepted")]
    NotAccepted(u64),
    /// The ledger's event is of something else, or has another verdict than the votes.
    #[error("the ledger is not shown to have recorded the signed verdicts for position {0}")]
    NotRecorded(u64),
    /// The transaction has no verdicts of its own to certify.
    #[error("position {0} holds a part of a balance statement, expected a payment")]
    NotPayment(u64),
    /// The events of a daily certificate are of something else.
    #[error("the events show no checkpoint with a verdict for this member, currency and date")]
    NoDailyVerdict,
    /// A signer was not drawn for the transaction.
    #[error("the signer with auditor index {} is not on the committee", .0.0)]
    SignerOutsideCommittee(AuditorId),
    /// A holder appears more than once.
    #[error("auditor {0} signs twice")]
    DuplicateSigner(String),
    /// A vote's signature is wrong.
    #[error("the signature of auditor {0} is invalid")]
    InvalidVote(String),
    /// A vote is on something else, or differs from the others.
    #[error("auditor {0} votes on another position, proof root, policy version or outcome")]
    MismatchedVote(String),
    /// Too few holders signed.
    #[error("certificate has {0} signatures, expected at least {THRESHOLD}")]
    TooFewSignatures(usize),
    /// The event of a re-audit certificate is of something else.
    #[error("position {0} is not shown to have a re-audit verdict")]
    NotReaudited(u64),
    /// Too few firms signed a re-audit verdict.
    #[error("certificate has signatures of {0} firms, expected at least {COMMITTEE_SIZE}")]
    TooFewFirms(usize),
    /// The signers of a summary of re-audit verdicts need not include 4 holders.
    #[error("auditors of {THRESHOLD} or more firms have not signed the summary, expected fewer")]
    TooManyAbsentFirms,
    /// The claims are not what the proof shows.
    #[error("the claims differ from what the signatures prove")]
    ClaimsMismatch,
}
