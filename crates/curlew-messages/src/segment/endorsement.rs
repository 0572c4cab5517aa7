//! An endorsement: one signature with which an auditor repeats many of its own votes.
//!
//! At a low rate, the signatures of the original votes take more space than the transactions. An
//! auditor endorses a verdict only when it is shown its own signature on it, so it needs no state,
//! and an endorsement proves exactly what the votes did.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, InvalidSignature, Keystore, Signature, SignedDigest, merkle};
use serde::{Deserialize, Serialize};

use crate::report::{RowVerdict, SignedVotes};
use crate::{AuditorId, MAX_BATCH_SIZE, Network, NodeId, codec};

fn build_tree(verdicts: &[RowVerdict]) -> MerkleTree {
    MerkleTree::new(verdicts.iter().map(RowVerdict::compute_leaf).collect())
}

fn hash_endorsement(network: &Network, auditor: AuditorId, root: Digest) -> Digest {
    codec::hash("endorsement", &(network.id(), auditor, root))
}

/// An auditor's signature on the Merkle root of a list of verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// The signer.
    pub auditor: AuditorId,
    /// The signature.
    pub signature: Signature,
}

impl Endorsement {
    /// Checks that the signature covers exactly `verdicts`.
    pub fn verify(
        &self,
        network: &Network,
        verdicts: &[RowVerdict],
    ) -> Result<(), InvalidSignature> {
        self.verify_root(network, build_tree(verdicts).root())
    }

    /// Returns what the verdict at `index` of the endorsed `verdicts` needs to be verified alone. `tree`
    /// caches the Merkle tree of `verdicts`.
    pub fn detach_verdict(
        self,
        verdicts: &[RowVerdict],
        index: usize,
        tree: &mut Option<MerkleTree>,
    ) -> EndorsedVerdict {
        let siblings = tree.get_or_insert_with(|| build_tree(verdicts)).prove([index]);
        EndorsedVerdict { endorsement: self, index, count: verdicts.len(), siblings }
    }

    fn verify_root(&self, network: &Network, root: Digest) -> Result<(), InvalidSignature> {
        let key = network.get_public_key(NodeId::Auditor(self.auditor)).ok_or(InvalidSignature)?;
        key.verify(hash_endorsement(network, self.auditor, root).as_ref(), &self.signature)
    }
}

/// One verdict's part of an endorsement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndorsedVerdict {
    /// The signer and the signature.
    pub endorsement: Endorsement,
    /// The index of the verdict in the endorsed list.
    pub index: usize,
    /// The length of that list.
    pub count: usize,
    /// The Merkle proof of the verdict.
    pub siblings: Vec<Digest>,
}

impl EndorsedVerdict {
    /// Checks that the auditor endorsed `verdict`.
    pub fn verify(&self, network: &Network, verdict: RowVerdict) -> Result<(), InvalidSignature> {
        let leaves = vec![(self.index, verdict.compute_leaf())];
        let root = merkle::compute_root(self.count, leaves, &self.siblings);
        self.endorsement.verify_root(network, root.ok_or(InvalidSignature)?)
    }
}

/// A ledger node's request for an auditor's endorsement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EndorsementRequest {
    /// The verdicts to endorse, by ascending position.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_VERDICT_COUNT, _, _>")]
    pub verdicts: Vec<RowVerdict>,
    /// The auditor's votes on them.
    #[serde(deserialize_with = "SignedVotes::deserialize_list::<MAX_VOTE_COUNT, _>")]
    pub reports: Vec<SignedVotes>,
}

/// The most verdicts in a request. An auditor with more in one segment keeps its original votes.
const MAX_VERDICT_COUNT: usize = 1 << 18;
/// The most reports and votes in a request.
const MAX_VOTE_COUNT: usize = 1 << 16;

impl EndorsementRequest {
    /// Whether `auditor` has signed a vote for each of the verdicts.
    pub fn is_valid(&self, network: &Network, auditor: AuditorId) -> bool {
        let mut are_voted = vec![false; self.verdicts.len()];
        for vote in self.reports.iter().flat_map(SignedVotes::votes) {
            let start = self.verdicts.partition_point(|verdict| verdict.position < vote.batch);
            let end_position = vote.batch.saturating_add(vote.outcomes.indices().end() as u64);
            let candidates = self.verdicts[start..].iter().take(MAX_BATCH_SIZE);
            for (&verdict, is_voted) in
                candidates.take_while(|it| it.position < end_position).zip(&mut are_voted[start..])
            {
                *is_voted |= vote.contains(verdict);
            }
        }
        let to_claim = |it: &SignedVotes| it.to_claim(network).filter(|_| it.auditor == auditor);
        !are_voted.contains(&false)
            && (self.reports.iter().map(to_claim).collect::<Option<Vec<_>>>())
                .is_some_and(|claims| !SignedDigest::verify_all(&claims).contains(&false))
    }

    /// Returns the endorsement of `auditor`, if the request [is valid](Self::is_valid).
    pub fn sign(
        &self,
        network: &Network,
        auditor: AuditorId,
        keystore: &dyn Keystore,
    ) -> Option<Endorsement> {
        self.is_valid(network, auditor).then(|| {
            let digest = hash_endorsement(network, auditor, build_tree(&self.verdicts).root());
            Endorsement { auditor, signature: keystore.sign(digest.as_ref()) }
        })
    }
}
