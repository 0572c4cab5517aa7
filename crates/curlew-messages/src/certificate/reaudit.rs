//! The certificate of a re-audit verdict, which anyone can verify offline with the genesis alone.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::{COMMITTEE_SIZE, Digest};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use super::{CERTIFICATE_VERSION, CertificateError, FinalVerdict, verify_claims, verify_roster};
use crate::block::{CertifiedEvent, Event};
use crate::entry::{Entry, EntryBody};
use crate::ids::MAX_AUDITOR_COUNT;
use crate::maintenance::reaudit::{
    KeyEncodingStart, ReauditPost, Recorded, Recording, Rule, SignedSummary, SignedVerdicts,
    Verdict,
};
use crate::maintenance::{MaintenanceEvent, Post, PostBody};
use crate::roster::RosterChanges;
use crate::{AuditorId, Genesis, Network, NodeId, codec};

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
    /// Whether the record was reshared from 4 or 5 holders without a check.
    pub unverified: bool,
    /// [`Verdict::is_unauthenticated`].
    pub unauthenticated: bool,
    /// [`KeyEncodingStart::is_marked`]. Only the certificates that earlier releases wrote lack it.
    #[serde(default)]
    pub earlier_key_encoding: Option<bool>,
    /// [`Rule::covers_stored_keys_only`]. Those certificates lack it too.
    #[serde(default)]
    pub stored_keys_only: Option<bool>,
    /// What the signers vouch for.
    #[serde(default)]
    pub scope: ReauditScope,
    /// The names of the auditors that signed the verdict. At least 4 of them hold the transaction.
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
    /// For an itemized recording, the votes of auditors of 7 firms.
    pub votes: Vec<SignedVerdicts>,
    /// For a summary, the senders of the positions with verdicts in the chunk of the position.
    #[serde(default, with = "codec::hex_bytes")]
    pub senders: Bytes,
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
    pub fn decode_vote(
        entry: &[u8],
    ) -> Option<(crate::AuditorId, crate::maintenance::reaudit::Vote)> {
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
        Self::from_parts(network, beacon_key, recording, (votes, Bytes::new()), position)
    }

    /// Like [`Self::assemble`], for the `recording` of a summary. `senders` has the member of each
    /// position in [`Summary::get_sender_chunk`](crate::maintenance::reaudit::Summary::get_sender_chunk).
    pub fn from_summary(
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        recording: &CertifiedEvent,
        senders: &[MemberId],
        position: u64,
    ) -> Option<Self> {
        let results = Recording::from_event(&recording.event).filter(|it| it.contains(position))?;
        let Recording::Summarized(signed) = results else { return None };
        let chunk = signed.summary.get_sender_chunk(position);
        let senders = (results.iter_results(chunk.clone()))
            .map(|result| Some(senders.get((result.position - chunk.start) as usize)?.0))
            .collect::<Option<_>>()?;
        Self::from_parts(network, beacon_key, recording, (Vec::new(), senders), position)
    }

    fn from_parts(
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        recording: &CertifiedEvent,
        (votes, senders): (Vec<SignedVerdicts>, Bytes),
        position: u64,
    ) -> Option<Self> {
        let changes = network.roster_changes().get(..recording.header.roster.version as usize)?;
        let proof = ReauditProof {
            beacon_key: beacon_key.clone(),
            roster_changes: RosterChanges(changes.to_vec()),
            recording: recording.clone(),
            votes,
            senders,
        };
        let claims = proof.derive_claims(network, position).ok()?;
        Some(Self { version: CERTIFICATE_VERSION, claims, proof })
    }

    /// Checks ledger finality and the auditors' signatures, and that together they prove exactly
    /// [`Self::claims`]. Returns those, with the marks that an earlier release omitted.
    pub fn verify(&self, genesis: &Genesis) -> Result<ReauditClaims, CertificateError> {
        let (mut earlier_key_encoding, mut stored_keys_only) = (None, None);
        let claims = verify_claims(self.version, &self.claims, genesis, |network| {
            let mut proven = self.proof.derive_claims(network, self.claims.position)?;
            earlier_key_encoding = proven.earlier_key_encoding;
            proven.earlier_key_encoding =
                self.claims.earlier_key_encoding.and(earlier_key_encoding);
            stored_keys_only = proven.stored_keys_only;
            proven.stored_keys_only = self.claims.stored_keys_only.and(stored_keys_only);
            Ok(proven)
        })?;
        Ok(ReauditClaims { earlier_key_encoding, stored_keys_only, ..claims.clone() })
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
        let recording = Recording::from_event(&self.recording.event)
            .ok_or(CertificateError::NotReaudited(position))?;
        let (verdict, signers) = match recording {
            Recording::Itemized(recorded) => self.verify_votes(network, recorded, position)?,
            Recording::Summarized(signed) => self.verify_summary(network, signed, position)?,
        };
        let rule_version = recording.rule_version();
        Ok(ReauditClaims {
            network_id: network.id(),
            position,
            member: network.get_name(NodeId::Gateway(verdict.member)),
            rule: rule_version.rule,
            policy_version: rule_version.policy.version,
            verdict: verdict.passes.into(),
            unverified: verdict.is_unverified,
            unauthenticated: verdict.is_unauthenticated,
            earlier_key_encoding: Some(
                KeyEncodingStart::from_network(network).is_marked(rule_version.rule, position),
            ),
            stored_keys_only: Some(rule_version.rule.covers_stored_keys_only(verdict.passes)),
            scope: ReauditScope::ChangesSinceFirstVerdict,
            signers: signers.into_iter().map(|id| network.get_name(NodeId::Auditor(id))).collect(),
        })
    }

    /// Returns the verdict of `position` and its signers.
    fn verify_votes(
        &self,
        network: &Network,
        recorded: &Recorded,
        position: u64,
    ) -> Result<(Verdict, Vec<AuditorId>), CertificateError> {
        let verdict = recorded.verdicts.find_verdict(position).filter(|_| self.senders.is_empty());
        let verdict = verdict.ok_or(CertificateError::NotReaudited(position))?;
        let mut firms = BTreeSet::new();
        for signed in &self.votes {
            let firm = network
                .get_firm(signed.auditor)
                .ok_or(CertificateError::SignerOutsideCommittee(signed.auditor))?;
            let name = network.get_name(NodeId::Auditor(signed.auditor));
            if signed.verify(network, recorded.rule_version).is_err() {
                return Err(CertificateError::InvalidVote(name));
            }
            if !signed.verdicts.contains(verdict) {
                return Err(CertificateError::MismatchedVote(name));
            }
            firms.insert(firm);
        }
        if firms.len() < COMMITTEE_SIZE {
            return Err(CertificateError::TooFewFirms(firms.len()));
        }
        Ok((verdict, self.votes.iter().map(|signed| signed.auditor).collect()))
    }

    /// Returns the verdict of `position` and its signers.
    fn verify_summary(
        &self,
        network: &Network,
        signed: &SignedSummary,
        position: u64,
    ) -> Result<(Verdict, Vec<AuditorId>), CertificateError> {
        let verdict = signed.summary.find_verdict(position, &self.senders);
        let verdict = verdict.filter(|_| self.votes.is_empty());
        let verdict = verdict.ok_or(CertificateError::NotReaudited(position))?;
        let SignedSummary { summary, signatures } = signed.clone();
        let verified = SignedSummary::verify_signatures(network, summary, signatures, &[]);
        let verified = verified.ok_or(CertificateError::TooManyAbsentFirms)?;
        Ok((verdict, verified.signatures.into_iter().map(|(auditor, _)| auditor).collect()))
    }
}
