//! The certificate of a re-audit verdict, which anyone can verify offline with the genesis alone.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::{COMMITTEE_SIZE, Digest};
use serde::{Deserialize, Serialize};

use super::{ReauditPost, Recorded, Rule, SignedVerdicts, Verdict};
use crate::block::{CertifiedBlock, CertifiedEvent, Event};
use crate::certificate::{
    CERTIFICATE_VERSION, CertificateError, FinalVerdict, verify_claims, verify_roster,
};
use crate::entry::{Entry, EntryBody};
use crate::genesis::MAX_AUDITOR_COUNT;
use crate::maintenance::{MaintenanceEvent, Post, PostBody};
use crate::roster::RosterChanges;
use crate::{Genesis, Network, NodeId, codec};

/// What a re-audit certificate states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReauditClaims {
    /// The network.
    pub network_id: Digest,
    /// The transaction's ledger position.
    pub position: u64,
    /// The name of the submitting member.
    pub member: String,
    /// The rule.
    pub rule: Rule,
    /// The policy that the rule was evaluated under.
    pub policy_version: u64,
    /// The result.
    pub verdict: FinalVerdict,
    /// Whether the record was reshared from 4 holders without a check.
    pub unverified: bool,
    /// [`super::Verdict::is_unauthenticated`].
    pub unauthenticated: bool,
    /// What the signers vouch for.
    #[serde(default)]
    pub scope: ReauditScope,
    /// The names of the auditors that signed the verdict.
    pub signers: Vec<String>,
}

/// What a re-audit has evaluated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReauditScope {
    /// The verdict is right if the transaction's first verdict is, which the signers did not check.
    #[default]
    ChangesSinceFirstVerdict,
}

/// The signed material from which [`ReauditClaims`] follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReauditProof {
    /// The beacon key, attested by the ledger nodes of the genesis.
    pub beacon_key: BeaconKeyCertificate,
    /// The changes that lead from the genesis to the roster of the recording block.
    pub roster_changes: RosterChanges,
    /// The event that recorded the verdict.
    pub recording: CertifiedEvent,
    /// The votes of auditors of 7 firms.
    pub votes: Vec<SignedVerdicts>,
}

/// A re-audit verdict with its proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReauditCertificate {
    /// [`CERTIFICATE_VERSION`].
    pub version: u32,
    /// What the certificate states.
    pub claims: ReauditClaims,
    /// Why that is true.
    pub proof: ReauditProof,
}

/// A request to a ledger node for the votes on a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    /// Repeated in the reply.
    pub request_id: u64,
    /// The verdict.
    pub verdict: Verdict,
    /// [`Recorded::vote_heights`].
    pub heights: Vec<u64>,
}

impl VoteRequest {
    /// The most blocks that a ledger node searches, and the most votes that it returns. It is at
    /// least the number of votes in a job.
    pub const MAX_VOTE_COUNT: usize = MAX_AUDITOR_COUNT;

    /// Returns the request for `position`, if it has a verdict in `recorded`.
    pub fn new(request_id: u64, recorded: &Recorded, position: u64) -> Option<Self> {
        let verdict = recorded.verdicts.find_verdict(position)?;
        Some(Self { request_id, verdict, heights: recorded.vote_heights.clone() })
    }

    /// Returns the unverified votes for the verdict among a block's `entries`.
    pub fn extract_votes(&self, entries: &[Bytes]) -> impl Iterator<Item = SignedVerdicts> {
        let votes = entries.iter().filter_map(|entry| Self::decode_vote(entry));
        votes.filter_map(|(auditor, vote)| vote.detach_segment(auditor, self.verdict))
    }

    /// Returns the unverified vote of a re-audit that `entry` holds, with its author.
    pub fn decode_vote(entry: &[u8]) -> Option<(crate::AuditorId, super::Vote)> {
        match codec::decode::<Entry>(entry).ok()?.body {
            EntryBody::Post(Post {
                auditor,
                body: PostBody::Reaudit(ReauditPost::Vote { vote, .. }),
                ..
            }) => Some((auditor, vote)),
            _ => None,
        }
    }
}

impl Recorded {
    /// Returns the verdicts that `block` records, with the indices of their events.
    pub fn list_in_block(block: &CertifiedBlock) -> impl Iterator<Item = (usize, &Self)> {
        let events = block.result.events.iter().enumerate();
        events.filter_map(|(index, event)| Some((index, Self::from_event(event)?)))
    }

    /// Returns the verdicts that `event` records, if it records any.
    pub fn from_event(event: &Event) -> Option<&Self> {
        let MaintenanceEvent::Reaudited(recorded) = event.as_maintenance()? else { return None };
        Some(recorded)
    }
}

impl ReauditCertificate {
    /// Returns a verified certificate for `position` from the event that recorded its verdict and
    /// from unverified `votes`, or `None` if they do not make one.
    pub fn assemble(
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        recording: &CertifiedEvent,
        mut votes: Vec<SignedVerdicts>,
        position: u64,
    ) -> Option<Self> {
        let recorded = Recorded::from_event(&recording.event)?;
        let verdict = recorded.verdicts.find_verdict(position)?;
        let signing_network = network.to_version(recording.header.roster.version)?;
        let mut firms = BTreeSet::new();
        votes.retain(|signed| {
            signed.verdicts.contains(verdict)
                && signed.verify(&signing_network, recorded.rule_version).is_ok()
                && firms.insert(signing_network.get_firm(signed.auditor))
        });
        let roster_changes = RosterChanges(signing_network.roster_changes().to_vec());
        let proof = ReauditProof {
            beacon_key: beacon_key.clone(),
            roster_changes,
            recording: recording.clone(),
            votes,
        };
        let claims = proof.derive_claims(network, position).ok()?;
        Some(Self { version: CERTIFICATE_VERSION, claims, proof })
    }

    /// Checks ledger finality and the auditors' signatures, and that together they prove exactly
    /// [`Self::claims`].
    pub fn verify(&self, genesis: &Genesis) -> Result<&ReauditClaims, CertificateError> {
        verify_claims(self.version, &self.claims, genesis, |network| {
            self.proof.derive_claims(network, self.claims.position)
        })
    }
}

impl ReauditProof {
    fn derive_claims(
        &self,
        network: &Network,
        position: u64,
    ) -> Result<ReauditClaims, CertificateError> {
        self.recording.verify(&network.verify_beacon_key(&self.beacon_key)?)?;
        let network = &verify_roster(network, &self.roster_changes, self.recording.header.roster)?;
        let (rule_version, verdict) = Recorded::from_event(&self.recording.event)
            .and_then(|recorded| {
                Some((recorded.rule_version, recorded.verdicts.find_verdict(position)?))
            })
            .ok_or(CertificateError::NotReaudited(position))?;
        let (mut signers, mut firms) = (Vec::new(), BTreeSet::new());
        for signed in &self.votes {
            let firm = network
                .get_firm(signed.auditor)
                .ok_or(CertificateError::SignerOutsideCommittee(signed.auditor))?;
            let name = network.get_name(NodeId::Auditor(signed.auditor));
            if signed.verify(network, rule_version).is_err() {
                return Err(CertificateError::InvalidVote(name));
            }
            if !signed.verdicts.contains(verdict) {
                return Err(CertificateError::MismatchedVote(name));
            }
            signers.push(name);
            firms.insert(firm);
        }
        if firms.len() < COMMITTEE_SIZE {
            return Err(CertificateError::TooFewFirms(firms.len()));
        }
        Ok(ReauditClaims {
            network_id: network.id(),
            position,
            member: network.get_name(NodeId::Gateway(verdict.member)),
            rule: rule_version.rule,
            policy_version: rule_version.policy.version,
            verdict: verdict.passes.into(),
            unverified: verdict.is_unverified,
            unauthenticated: verdict.is_unauthenticated,
            scope: ReauditScope::ChangesSinceFirstVerdict,
            signers,
        })
    }
}
