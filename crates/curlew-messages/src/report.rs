//! What auditors sign: acknowledgements and votes.
//!
//! An auditor signs once for everything that it has to report. The votes sit under a Merkle root,
//! so that one batch's vote can be shown with the signature and without the others.

use curlew_crypto::bounded::{deserialize_bounded, deserialize_nested};
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, InvalidSignature, Seat, Signature, SignedDigest, THRESHOLD, merkle};
use curlew_rules::Outcome;
use serde::{Deserialize, Serialize};

use crate::maintenance::DiskCounter;
use crate::{AuditorId, IndexSet, Network, NodeId, Outcomes, codec};

/// States that the auditor verified its shares of some transactions and stored them durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The first position of the batch.
    pub batch: u64,
    /// The root of the proofs that the shares were verified with.
    pub proof_root: Digest,
    /// The transactions.
    pub indices: IndexSet,
}

/// States the outcomes that the auditor evaluated for accepted transactions of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// The first position of the batch.
    pub batch: u64,
    /// The accepted proof root. One commitment can carry two proofs with opposite outcomes.
    pub proof_root: Digest,
    /// The policy that the rules were evaluated under.
    pub policy_version: u64,
    /// The outcome of each rule for each transaction.
    pub outcomes: Outcomes,
}

impl Vote {
    /// Whether the vote states `verdict`.
    pub fn contains(&self, verdict: RowVerdict) -> bool {
        let index = verdict.position.checked_sub(self.batch).and_then(|it| it.try_into().ok());
        self.policy_version == verdict.policy_version
            && index.and_then(|index| self.outcomes.get(index)) == Some(verdict.outcome)
    }

    /// Returns the proof root and the policy version. Only votes that agree on both count together.
    pub fn get_subject(&self) -> (Digest, u64) {
        (self.proof_root, self.policy_version)
    }

    fn compute_leaf(&self) -> Digest {
        codec::hash("report/vote", self)
    }
}

/// An auditor's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The author.
    pub auditor: AuditorId,
    /// The last block that the auditor has processed.
    pub height: u64,
    /// The durable counter of the auditor's store.
    pub disk_counter: DiskCounter,
    /// Shares that became durable.
    pub acknowledgements: Vec<Acknowledgement>,
    /// Outcomes that were evaluated.
    pub votes: Vec<Vote>,
}

impl Report {
    /// Returns each vote with what it needs to be verified alone, given the report's `signature`.
    pub fn detach_votes(&self, signature: Signature) -> impl Iterator<Item = SignedVote> {
        self.detach_votes_at(0..self.votes.len(), signature)
    }

    /// Like [`Self::detach_votes`], for the votes at `indices`.
    pub fn detach_votes_at(
        &self,
        indices: impl Iterator<Item = usize>,
        signature: Signature,
    ) -> impl Iterator<Item = SignedVote> {
        let (tree, remainder_digest) = (self.build_vote_tree(), self.hash_remainder());
        indices.map(move |vote_index| SignedVote {
            auditor: self.auditor,
            vote: self.votes[vote_index],
            vote_index,
            vote_count: self.votes.len(),
            siblings: tree.prove([vote_index]),
            remainder_digest,
            signature,
        })
    }

    /// Returns the votes at the ascending `indices`, which are not empty, given the report's `signature`.
    pub fn select_votes(&self, indices: &[usize], signature: Signature) -> SignedVotes {
        SignedVotes {
            auditor: self.auditor,
            votes: indices.iter().map(|&index| (index, self.votes[index])).collect(),
            vote_count: self.votes.len(),
            siblings: self.build_vote_tree().prove(indices.iter().copied()),
            remainder_digest: self.hash_remainder(),
            signature,
        }
    }

    pub(crate) fn compute_digest(&self, network: &Network) -> Digest {
        hash_report(network, self.auditor, self.build_vote_tree().root(), self.hash_remainder())
    }

    fn build_vote_tree(&self) -> MerkleTree {
        MerkleTree::new(self.votes.iter().map(Vote::compute_leaf).collect())
    }

    fn hash_remainder(&self) -> Digest {
        codec::hash("report/remainder", &(self.height, self.disk_counter, &self.acknowledgements))
    }
}

fn hash_report(network: &Network, auditor: AuditorId, votes: Digest, remainder: Digest) -> Digest {
    codec::hash("report", &(network.id(), auditor, votes, remainder))
}

/// One vote of a signed report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedVote {
    /// The signer.
    pub auditor: AuditorId,
    /// The vote.
    pub vote: Vote,
    /// The index of the vote in the report.
    pub vote_index: usize,
    /// The number of votes in the report.
    pub vote_count: usize,
    /// The Merkle proof of the vote.
    pub siblings: Vec<Digest>,
    /// The digest of the report's other content.
    pub remainder_digest: Digest,
    /// The signature of the report.
    pub signature: Signature,
}

impl SignedVote {
    /// Checks that the auditor signed the vote.
    pub fn verify(&self, network: &Network) -> Result<(), InvalidSignature> {
        self.to_claim(network).ok_or(InvalidSignature)?.verify()
    }

    /// Returns what the signature must cover, or `None` if the signer or the proof is invalid.
    pub fn to_claim(&self, network: &Network) -> Option<SignedDigest> {
        let leaves = vec![(self.vote_index, self.vote.compute_leaf())];
        let root = merkle::compute_root(self.vote_count, leaves, &self.siblings)?;
        create_claim(network, self.auditor, [root, self.remainder_digest], self.signature)
    }
}

impl From<SignedVote> for SignedVotes {
    fn from(signed: SignedVote) -> Self {
        let SignedVote { auditor, vote_count, siblings, remainder_digest, signature, .. } = signed;
        let votes = vec![(signed.vote_index, signed.vote)];
        Self { auditor, votes, vote_count, siblings, remainder_digest, signature }
    }
}

fn create_claim(
    network: &Network,
    auditor: AuditorId,
    [vote_root, remainder_digest]: [Digest; 2],
    signature: Signature,
) -> Option<SignedDigest> {
    let public_key = network.get_public_key(NodeId::Auditor(auditor))?;
    let digest = hash_report(network, auditor, vote_root, remainder_digest);
    Some(SignedDigest { public_key, digest, signature })
}

/// More votes than fit into an entry of consensus, where each has a proof root.
const MAX_VOTE_COUNT: usize = 1 << 15;

/// Some votes of a signed report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedVotes {
    /// The signer.
    pub auditor: AuditorId,
    /// The votes, with their indices in the report.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_VOTE_COUNT, _, _>")]
    votes: Vec<(usize, Vote)>,
    vote_count: usize,
    siblings: Vec<Digest>,
    remainder_digest: Digest,
    signature: Signature,
}

impl SignedVotes {
    /// Deserializes at most `MAX_COUNT` reports and votes together.
    pub fn deserialize_list<'de, const MAX_COUNT: usize, D: serde::Deserializer<'de>>(
        source: D,
    ) -> Result<Vec<Self>, D::Error> {
        deserialize_nested(source, MAX_COUNT, |signed: &Self| signed.votes.len())
    }

    /// The votes.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.votes.iter().map(|(_, vote)| vote)
    }

    /// Returns what the signature must cover, or `None` if the signer or the proof is invalid.
    pub fn to_claim(&self, network: &Network) -> Option<SignedDigest> {
        let root = merkle::compute_root(self.vote_count, self.list_leaves(), &self.siblings)?;
        create_claim(network, self.auditor, [root, self.remainder_digest], self.signature)
    }

    /// Returns the vote that states `verdict`, with what it needs to be verified alone.
    pub fn detach_vote(&self, verdict: RowVerdict) -> Option<SignedVote> {
        let &(vote_index, vote) = self.votes.iter().find(|(_, vote)| vote.contains(verdict))?;
        let Self { auditor, vote_count, remainder_digest, signature, .. } = *self;
        let siblings =
            merkle::extract_proof(vote_count, self.list_leaves(), &self.siblings, vote_index)?;
        Some(SignedVote {
            auditor,
            vote,
            vote_index,
            vote_count,
            siblings,
            remainder_digest,
            signature,
        })
    }

    fn list_leaves(&self) -> Vec<(usize, Digest)> {
        self.votes.iter().map(|(index, vote)| (*index, vote.compute_leaf())).collect()
    }
}

/// A set of committee seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeatSet(u8);

impl SeatSet {
    /// Adds `seat` and returns whether it is new.
    pub fn insert(&mut self, seat: Seat) -> bool {
        let is_new = !self.contains(seat);
        self.0 |= 1 << seat.index();
        is_new
    }

    /// Removes `seat`.
    pub fn remove(&mut self, seat: Seat) {
        self.0 &= !(1 << seat.index());
    }

    /// Whether `seat` is in the set.
    pub fn contains(self, seat: Seat) -> bool {
        self.0 >> seat.index() & 1 == 1
    }

    /// The number of seats.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there is no seat.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Seat> for SeatSet {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |mask, seat| mask | 1 << seat.index()))
    }
}

/// The votes on one transaction. A seat that equivocates counts for each of its outcomes, which is
/// safe because three seats never make a verdict.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally([SeatSet; Tally::OUTCOMES.len()]);

impl Tally {
    const OUTCOMES: [Outcome; 5] = [
        Outcome::PASS,
        Outcome::WellFormed { counterparty_limit: false, sanctions: true },
        Outcome::WellFormed { counterparty_limit: true, sanctions: false },
        Outcome::WellFormed { counterparty_limit: false, sanctions: false },
        Outcome::IllFormed,
    ];

    /// The index of `outcome` in [`Self::OUTCOMES`].
    fn get_index(outcome: Outcome) -> usize {
        match outcome {
            Outcome::WellFormed { counterparty_limit, sanctions } => {
                usize::from(!counterparty_limit) + 2 * usize::from(!sanctions)
            }
            Outcome::IllFormed => 4,
        }
    }

    /// Counts a vote and returns whether it is new.
    pub fn insert(&mut self, seat: Seat, outcome: Outcome) -> bool {
        self.0[Self::get_index(outcome)].insert(seat)
    }

    /// Whether 4 seats voted for `outcome`.
    pub fn is_verdict(&self, outcome: Outcome) -> bool {
        self.0[Self::get_index(outcome)].len() >= THRESHOLD
    }

    /// Returns the outcome that 4 seats voted for.
    pub(crate) fn get_verdict(&self) -> Option<Outcome> {
        Self::OUTCOMES.into_iter().find(|&outcome| self.is_verdict(outcome))
    }

    /// Returns the seats that voted for another outcome than `verdict`.
    pub fn get_dissenters(&self, verdict: Outcome) -> SeatSet {
        let mut others = self.0;
        others[Self::get_index(verdict)] = SeatSet::default();
        SeatSet(others.iter().fold(0, |mask, seats| mask | seats.0))
    }
}

/// The outcome of one position. An honest holder votes on a position under one proof root only, the
/// accepted one, so the position identifies what it evaluated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowVerdict {
    /// The transaction.
    pub position: u64,
    /// The policy that the rules were evaluated under.
    pub policy_version: u64,
    /// The outcome of each rule.
    pub outcome: Outcome,
}

impl RowVerdict {
    pub(crate) fn compute_leaf(&self) -> Digest {
        codec::hash("endorsement/verdict", self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fourth_matching_seat_gives_the_verdict_and_exposes_the_others() {
        for verdict in Tally::OUTCOMES {
            for lie in Tally::OUTCOMES.into_iter().filter(|&lie| lie != verdict) {
                let (mut tally, (liars, honest)) = (Tally::default(), Seat::ALL.split_at(3));
                liars.iter().for_each(|&seat| assert!(tally.insert(seat, lie)));
                for &seat in honest {
                    assert_eq!(tally.get_verdict(), None);
                    assert!(tally.insert(seat, verdict) && !tally.insert(seat, verdict));
                }
                assert_eq!(tally.get_verdict(), Some(verdict));
                assert_eq!(tally.get_dissenters(verdict), liars.iter().copied().collect());
            }
        }
    }
}
