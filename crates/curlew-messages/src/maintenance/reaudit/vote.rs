//! Verdicts in compressed segments, and an auditor's signature on them.
//!
//! An auditor signs the Merkle root of its segments, so a certificate holds one segment of each
//! signer and not a whole job.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{
    COMMITTEE_SIZE, Digest, InvalidSignature, Keystore, Signature, THRESHOLD, merkle,
};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use super::RuleVersion;
use crate::maintenance::PositionSet;
use crate::{AuditorId, FirmId, Network, NodeId, codec};

/// The positions of one [`Verdicts`] have the same quotient by this length.
pub const SEGMENT_LENGTH: u64 = 1024;

/// The result of a re-audit for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Verdict {
    /// The transaction.
    pub position: u64,
    /// The member that submitted it.
    pub member: MemberId,
    /// Whether the rule passes.
    pub passes: bool,
    /// Whether the record was reshared from 4 or 5 holders without a check.
    pub is_unverified: bool,
    /// Whether the reshared record does not match its authenticator, so that the rule fails without an
    /// evaluation. The member has cheated, or auditors have changed the record.
    pub is_unauthenticated: bool,
}

/// The verdicts of one segment of positions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Verdicts {
    pub(super) positions: PositionSet,
    /// One member index for each position.
    #[serde(with = "codec::hex_bytes")]
    members: Bytes,
    pub(super) failed: PositionSet,
    pub(super) unverified: PositionSet,
    pub(super) unauthenticated: PositionSet,
}

impl Verdicts {
    /// Compresses each segment of `verdicts`, which are of distinct positions in ascending order.
    pub fn from_ascending(verdicts: &[Verdict]) -> Vec<Self> {
        let get_segment = |verdict: &Verdict| verdict.position / SEGMENT_LENGTH;
        verdicts
            .chunk_by(|left, right| get_segment(left) == get_segment(right))
            .map(Self::compress)
            .collect()
    }

    pub(super) fn compress(verdicts: &[Verdict]) -> Self {
        let select = |is_included: fn(&&Verdict) -> bool| {
            verdicts.iter().filter(is_included).map(|verdict| verdict.position).collect()
        };
        Self {
            positions: select(|_| true),
            members: verdicts.iter().map(|verdict| verdict.member.0).collect(),
            failed: select(|verdict| !verdict.passes),
            unverified: select(|verdict| verdict.is_unverified),
            unauthenticated: select(|verdict| verdict.is_unauthenticated),
        }
    }

    /// The verdicts, by ascending position.
    pub fn iter(&self) -> impl Iterator<Item = Verdict> {
        let (mut has_failed, mut is_unverified) =
            (self.failed.to_cursor(), self.unverified.to_cursor());
        let mut is_unauthenticated = self.unauthenticated.to_cursor();
        self.positions.iter().zip(&self.members).map(move |(position, &member)| Verdict {
            position,
            member: MemberId(member),
            passes: !has_failed(position),
            is_unverified: is_unverified(position),
            is_unauthenticated: is_unauthenticated(position),
        })
    }

    /// Returns the verdict of `position`.
    pub fn find_verdict(&self, position: u64) -> Option<Verdict> {
        self.iter()
            .find(|verdict| verdict.position >= position)
            .filter(|verdict| verdict.position == position)
    }

    pub(crate) fn contains(&self, verdict: Verdict) -> bool {
        self.find_verdict(verdict.position) == Some(verdict)
    }

    fn compute_leaf(&self) -> Digest {
        codec::hash("reaudit/verdicts", self)
    }
}

/// One auditor's verdicts in one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    segments: Vec<Verdicts>,
    signature: Signature,
}

impl Vote {
    /// Signs `verdicts`, which are of distinct positions in ascending order.
    pub fn sign(
        network: &Network,
        keystore: &dyn Keystore,
        rule_version: RuleVersion,
        verdicts: &[Verdict],
    ) -> Self {
        let segments = Verdicts::from_ascending(verdicts);
        let digest = hash_vote(network, rule_version, build_tree(&segments).root());
        Self { segments, signature: keystore.sign(digest.as_ref()) }
    }

    /// Verifies the signature and the path of the verdicts.
    pub fn verify(
        &self,
        network: &Network,
        auditor: AuditorId,
        rule_version: RuleVersion,
    ) -> Result<(), InvalidSignature> {
        verify_root(
            network,
            auditor,
            rule_version,
            build_tree(&self.segments).root(),
            &self.signature,
        )
    }

    /// Returns the first segment that has `verdict`, as signed by `auditor`.
    pub(crate) fn detach_segment(
        &self,
        auditor: AuditorId,
        verdict: Verdict,
    ) -> Option<SignedVerdicts> {
        let segment_index = self.segments.iter().position(|verdicts| verdicts.contains(verdict))?;
        Some(SignedVerdicts {
            auditor,
            verdicts: self.segments[segment_index].clone(),
            segment_index,
            segment_count: self.segments.len(),
            siblings: build_tree(&self.segments).prove([segment_index]),
            signature: self.signature,
        })
    }
}

/// One segment of a [`Vote`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedVerdicts {
    /// The signer.
    pub auditor: AuditorId,
    /// The segment.
    pub verdicts: Verdicts,
    /// The index of the segment in the vote.
    pub segment_index: usize,
    /// The number of segments in the vote.
    pub segment_count: usize,
    /// The Merkle proof of the segment.
    pub siblings: Vec<Digest>,
    /// The signature of the vote.
    pub signature: Signature,
}

impl SignedVerdicts {
    pub(crate) fn verify(
        &self,
        network: &Network,
        rule_version: RuleVersion,
    ) -> Result<(), InvalidSignature> {
        let leaves = vec![(self.segment_index, self.verdicts.compute_leaf())];
        let root = merkle::compute_root(self.segment_count, leaves, &self.siblings);
        verify_root(
            network,
            self.auditor,
            rule_version,
            root.ok_or(InvalidSignature)?,
            &self.signature,
        )
    }
}

/// What the votes of one job show.
#[derive(Default)]
pub struct Tally {
    /// Those on which 7 firms agree, in ascending order. At least 4 of those firms are honest, and an
    /// honest auditor votes only on rows that it holds.
    pub verdicts: Vec<Verdict>,
    /// The firms that signed a position outside the plan, or contradict 4 firms and so an honest one.
    pub false_voters: BTreeSet<FirmId>,
}

/// Counts the `votes` on the planned `positions`.
pub fn tally_votes<'a>(
    votes: impl Iterator<Item = (FirmId, &'a Vote)>,
    positions: &PositionSet,
) -> Tally {
    let mut ballots: Vec<_> = votes
        .flat_map(|(firm, vote)| {
            vote.segments.iter().flat_map(Verdicts::iter).map(move |verdict| (verdict, firm))
        })
        .collect();
    // Each vote is an ascending run, which the stable sort merges.
    ballots.sort();
    ballots.dedup();
    let (mut tally, mut is_planned) = (Tally::default(), positions.to_cursor());
    for ballots in ballots.chunk_by(|left, right| left.0.position == right.0.position) {
        if !is_planned(ballots[0].0.position) {
            tally.false_voters.extend(ballots.iter().map(|&(_, firm)| firm));
            continue;
        }
        let majority = ballots.chunk_by(|left, right| left.0 == right.0).max_by_key(|it| it.len());
        let Some(majority) = majority.filter(|it| it.len() >= THRESHOLD) else { continue };
        let (verdict, _) = majority[0];
        tally.verdicts.extend((majority.len() >= COMMITTEE_SIZE).then_some(verdict));
        let dissenting = ballots.iter().filter(|ballot| ballot.0 != verdict);
        tally.false_voters.extend(dissenting.map(|&(_, firm)| firm));
    }
    tally
}

fn build_tree(segments: &[Verdicts]) -> MerkleTree {
    MerkleTree::new(segments.iter().map(Verdicts::compute_leaf).collect())
}

fn hash_vote(network: &Network, rule_version: RuleVersion, root: Digest) -> Digest {
    codec::hash("reaudit/vote", &(network.id(), rule_version, root))
}

fn verify_root(
    network: &Network,
    auditor: AuditorId,
    rule_version: RuleVersion,
    root: Digest,
    signature: &Signature,
) -> Result<(), InvalidSignature> {
    let public_key = network.get_public_key(NodeId::Auditor(auditor)).ok_or(InvalidSignature)?;
    public_key.verify(hash_vote(network, rule_version, root).as_ref(), signature)
}

/// A [`Verdict`] without its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleResult {
    /// The transaction.
    pub position: u64,
    /// Whether the rule passes.
    pub passes: bool,
    /// [`Verdict::is_unverified`].
    pub is_unverified: bool,
    /// [`Verdict::is_unauthenticated`].
    pub is_unauthenticated: bool,
}

impl RuleResult {
    /// Adds the `member` that submitted the transaction.
    pub fn to_verdict(self, member: MemberId) -> Verdict {
        let Self { position, passes, is_unverified, is_unauthenticated } = self;
        Verdict { position, member, passes, is_unverified, is_unauthenticated }
    }
}

impl From<Verdict> for RuleResult {
    fn from(Verdict { position, passes, is_unverified, is_unauthenticated, .. }: Verdict) -> Self {
        Self { position, passes, is_unverified, is_unauthenticated }
    }
}
