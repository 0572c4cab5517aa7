//! The receiving member's check of a payment against the transaction that its advice names.

use std::borrow::Cow;

use bytes::Bytes;
use curlew_beacon::BeaconVerifier;
use curlew_crypto::Digest;
use curlew_crypto::merkle::MerkleTree;
use curlew_proof::{CompiledPolicy, Opening};
use curlew_rules::{MemberId, Outcome, Payment};
use serde::{Deserialize, Serialize};

use super::{Claims, TransactionCertificate};
use crate::Network;
use crate::block::{Batch, BlockResult, Event, SignedResult, extract_records};
use crate::codec::Stored;
use crate::entry::hash_leaf;

/// The reason that an advice is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdviceError {
    /// The holders have shares of something else.
    #[error("the payment does not open the commitment at position {0}")]
    NotOpened(u64),
    /// The sender's proof was invalid.
    #[error(
        "the transaction at position {0} fails well_formed, so no rule was evaluated and no daily \
         total includes it"
    )]
    IllFormed(u64),
    /// The sender and auditors forged the verdict.
    #[error(
        "the verdicts of position {position} differ from a plaintext evaluation of the payment \
         under policy version {policy_version}"
    )]
    FalseVerdict {
        /// The transaction.
        position: u64,
        /// The policy that it was ordered with.
        policy_version: u64,
    },
}

/// What the ledger ordered at the position of an advice.
#[derive(Clone, Copy, Debug)]
pub struct AdvisedTransaction {
    /// The position.
    pub position: u64,
    /// The submitting member.
    pub member: MemberId,
    /// The policy in force when it was ordered.
    pub policy_version: u64,
    /// The hash of its terms and its commitment.
    pub leaf: Digest,
}

impl AdvisedTransaction {
    /// Returns the transaction of `certificate`, which the caller has verified.
    pub fn from_certificate(certificate: &TransactionCertificate) -> Self {
        let Claims { position, policy_version, .. } = *certificate.claims();
        let (member, terms, commitment) = certificate.get_commitment();
        Self { position, member, policy_version, leaf: hash_leaf(terms, commitment) }
    }

    /// Checks that `payment` and `opening` give the commitment under its `policy`. All 7 share hashes
    /// are recomputed from one sharing, so a match shows that the holders have shares of exactly this
    /// payment. The leaf determines the size class.
    pub fn check_opening(
        &self,
        policy: &CompiledPolicy,
        payment: &Payment,
        opening: &Opening,
    ) -> Result<(), AdviceError> {
        let is_opened = policy.policy().iter_paddings(payment).any(|payment| {
            (opening.compute_commitment(policy, &payment))
                .is_ok_and(|(terms, commitment)| hash_leaf(terms, commitment) == self.leaf)
        });
        (is_opened && payment.member == self.member)
            .then_some(())
            .ok_or(AdviceError::NotOpened(self.position))
    }

    /// Like [`Self::check_opening`], and returns `payment` with the screening keys that the transaction
    /// has. Only a transaction from before the upgrade may have those of an earlier release.
    pub fn open_payment<'a>(
        &self,
        network: &Network,
        policy: &CompiledPolicy,
        payment: &'a Payment,
        opening: &Opening,
    ) -> Result<Cow<'a, Payment>, AdviceError> {
        (payment.iter_derivations(network.get_key_encoding(self.position)))
            .find(|payment| self.check_opening(policy, payment, opening).is_ok())
            .ok_or(AdviceError::NotOpened(self.position))
    }

    /// Checks that the auditors' `verdict` is the one that `policy` gives the opened `payment`. This
    /// holds against any number of accomplices.
    pub fn check_verdict(
        &self,
        policy: &CompiledPolicy,
        payment: &Payment,
        verdict: Outcome,
    ) -> Result<(), AdviceError> {
        let &Self { position, policy_version, .. } = self;
        if verdict == Outcome::IllFormed {
            return Err(AdviceError::IllFormed(position));
        }
        (policy.policy().evaluate(payment).is_ok_and(|expected| expected == verdict))
            .then_some(())
            .ok_or(AdviceError::FalseVerdict { position, policy_version })
    }
}

/// The leaf of every transaction that one block ordered. An advice of version 1 has no certificate,
/// so its receiver needs these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockLeaves {
    /// The block.
    pub block: SignedResult,
    /// The leaves, by position.
    pub leaves: Vec<Digest>,
}

impl BlockLeaves {
    /// Computes the leaves of `block` from its `entries`.
    pub fn extract(block: SignedResult, entries: &[Bytes]) -> Option<Self> {
        let mut leaves = Vec::new();
        for batch in list_batches(&BlockResult::from_stored(&block.result).ok()?) {
            let records = extract_records(batch, entries)?;
            leaves.extend(records.iter().map(|record| hash_leaf(record.terms, record.commitment)));
        }
        Some(Self { block, leaves })
    }

    /// Returns the leaves from `first_position` on, if the block is certified, ordered that position
    /// and has exactly these leaves.
    pub fn verify(&self, verifier: &BeaconVerifier, first_position: u64) -> Option<&[Digest]> {
        let result = self.block.verify(verifier)?.result;
        let mut remaining = &self.leaves[..];
        for batch in list_batches(&result) {
            let leaves = remaining.split_off(..batch.size())?;
            (MerkleTree::new(leaves.to_vec()).root() == batch.commitment_root).then_some(())?;
        }
        let offset = first_position.checked_sub(list_batches(&result).next()?.first_position)?;
        (self.leaves.get(usize::try_from(offset).ok()?..))
            .filter(|leaves| remaining.is_empty() && !leaves.is_empty())
    }
}

fn list_batches(result: &BlockResult) -> impl Iterator<Item = &Batch> {
    result.events.iter().filter_map(|event| match event {
        Event::Ordered(batch) => Some(batch),
        _ => None,
    })
}
