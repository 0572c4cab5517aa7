//! The opening of a commitment, with which the receiving member checks its payment.

use curlew_crypto::{COMMITTEE_SIZE, Digest, Secret};
use curlew_rules::{Payment, PublicTerms};

use crate::commitment::{encode_payment, share_witness};
use crate::share_tree::{ShareTree, compute_commitment, hash_share};
use crate::{CommitError, CompiledPolicy};

/// The number of bytes in an encoded [`Opening`].
pub const OPENING_LENGTH: usize = COMMITTEE_SIZE * 2 * size_of::<Digest>();

/// What the hash of one seat's share depends on, besides the payment.
#[derive(Clone, Debug)]
pub(crate) struct SeatOpening {
    pub witness_key: Secret,
    pub hidden_digest: Digest,
}

/// With the payment, it determines every share of the record, the flow and the witness. It reveals
/// nothing about the authenticators and the repair keys.
#[derive(Clone, Debug)]
pub struct Opening(pub(crate) [SeatOpening; COMMITTEE_SIZE]);

impl Opening {
    /// Returns each seat's witness key, followed by the digest of its hidden share.
    pub fn to_bytes(&self) -> [u8; OPENING_LENGTH] {
        let seats =
            self.0.each_ref().map(|seat| [*seat.witness_key.expose(), seat.hidden_digest.0]);
        seats.as_flattened().as_flattened().try_into().expect("64 bytes for each seat")
    }

    /// Reads [`Self::to_bytes`]. Returns `None` if `bytes` has another length.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let fields = <&[u8; OPENING_LENGTH]>::try_from(bytes).ok()?.as_chunks().0;
        Some(Self(std::array::from_fn(|index| SeatOpening {
            witness_key: Secret::from(fields[2 * index]),
            hidden_digest: Digest(fields[2 * index + 1]),
        })))
    }

    /// Returns the terms and the commitment that `payment` has with this opening. All 7 shares of
    /// each word are computed from one cubic.
    pub fn compute_commitment(
        &self,
        policy: &CompiledPolicy,
        payment: &Payment,
    ) -> Result<(PublicTerms, Digest), CommitError> {
        let (terms, mut words) = encode_payment(policy, payment)?;
        let witness_keys = self.0.each_ref().map(|seat| seat.witness_key.clone());
        let shares = share_witness(policy.get_layout(terms.size_class), &witness_keys, &mut words);
        let share_hashes = std::array::from_fn(|index| hash_share(&self.0[index], &shares[index]));
        let share_root = ShareTree::new(share_hashes).root();
        let policy_digest = policy.policy().digest();
        Ok((terms, compute_commitment(&policy_digest, payment.member, &terms, &share_root)))
    }
}
