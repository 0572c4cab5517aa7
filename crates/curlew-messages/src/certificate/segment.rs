//! The certificate of a transaction whose blocks may be pruned. It proves the same claims as a final
//! certificate from blocks.

use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD, merkle};
use curlew_rules::{MemberId, ObjectsOnly, PublicTerms, TransactionKind};
use serde::{Deserialize, Serialize};

use super::checks::{check_claims, check_version, verify_roster};
use super::{Certificate, CertificateError, Claims, ProvenFacts};
use crate::block::{CertifiedEvent, Event};
use crate::report::{RowVerdict, SeatSet, SignedVote};
use crate::roster::RosterChanges;
use crate::segment::{CertifiedSegment, EndorsedVerdict, SettledBatch, hash_accumulator_leaf};
use crate::{AuditorId, Genesis, Network, NodeId, entry};

/// The format version of a certificate with a [`SegmentProof`].
pub const SEGMENT_CERTIFICATE_VERSION: u32 = 3;

/// A holder's signature on a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum HolderSignature {
    /// The original vote.
    Vote(Box<SignedVote>),
    /// The holder's later endorsement of that vote.
    Endorsement(EndorsedVerdict),
}

impl HolderSignature {
    /// The signer.
    pub fn auditor(&self) -> AuditorId {
        match self {
            Self::Vote(signed) => signed.auditor,
            Self::Endorsement(endorsed) => endorsed.endorsement.auditor,
        }
    }

    fn verify(&self, network: &Network, verdict: RowVerdict) -> Result<(), CertificateError> {
        let get_name = || network.get_name(NodeId::Auditor(self.auditor()));
        match self {
            Self::Vote(signed) if !signed.vote.contains(verdict) => {
                return Err(CertificateError::MismatchedVote(get_name()));
            }
            Self::Vote(signed) => signed.verify(network),
            Self::Endorsement(endorsed) => endorsed.verify(network, verdict),
        }
        .map_err(|_| CertificateError::InvalidVote(get_name()))
    }
}

/// The signed material from a segment from which a certificate's claims follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentProof {
    /// The beacon key, attested by the ledger nodes of the genesis.
    pub beacon_key: BeaconKeyCertificate,
    /// The changes that lead from the genesis to the roster of the block that certified the segment.
    pub roster_changes: RosterChanges,
    /// The transaction's batch with its draw, its acceptance and its recorded verdicts.
    pub settlement: BatchProof,
    /// The public part of the payment.
    pub terms: PublicTerms,
    /// The transaction's commitment.
    pub commitment: Digest,
    /// The Merkle proof under the batch's commitment root.
    pub siblings: Vec<Digest>,
    /// The signatures of at least 4 holders.
    #[serde(deserialize_with = "deserialize_bounded::<COMMITTEE_SIZE, _, _>")]
    pub signatures: Vec<HolderSignature>,
}

impl SegmentProof {
    /// Verifies every part, and returns the certificate of `position`.
    pub fn into_certificate(
        self,
        network: &Network,
        position: u64,
    ) -> Result<TransactionCertificate, CertificateError> {
        let claims = self.derive_claims(network, position)?;
        let certificate = Certificate { version: SEGMENT_CERTIFICATE_VERSION, claims, proof: self };
        Ok(TransactionCertificate::FromSegment(Box::new(certificate)))
    }

    fn derive_claims(&self, network: &Network, position: u64) -> Result<Claims, CertificateError> {
        let BatchProof { batch, commitment_root, certification, .. } = &self.settlement;
        self.settlement.verify(&network.verify_beacon_key(&self.beacon_key)?)?;
        let network = verify_roster(network, &self.roster_changes, certification.header.roster)?;
        let network = &(network.to_version(batch.block.roster_version))
            .ok_or(CertificateError::Roster(batch.block.roster_version))?;
        let verdict = batch.get_verdict(position).ok_or(CertificateError::NotRecorded(position))?;
        let index = (position - batch.first_position) as usize;
        let leaves = vec![(index, entry::hash_leaf(self.terms, self.commitment))];
        if merkle::compute_root(batch.size.into(), leaves, &self.siblings) != Some(*commitment_root)
        {
            return Err(CertificateError::NotOrdered(position));
        }
        if self.terms.kind != TransactionKind::Payment {
            return Err(CertificateError::NotPayment(position));
        }
        let committee = batch.create_draw(network).get_committee(position);
        let mut seats = SeatSet::default();
        for signature in &self.signatures {
            let auditor = signature.auditor();
            let seat = committee.find_seat(auditor);
            if !seats.insert(seat.ok_or(CertificateError::SignerOutsideCommittee(auditor))?) {
                let name = network.get_name(NodeId::Auditor(auditor));
                return Err(CertificateError::DuplicateSigner(name));
            }
            signature.verify(network, verdict)?;
        }
        if seats.len() < THRESHOLD {
            return Err(CertificateError::TooFewSignatures(seats.len()));
        }
        let facts = ProvenFacts {
            verdict,
            finality: batch.result.exclusions.voids.get_finality(index, Some(verdict.outcome)),
            member: batch.member,
            terms: self.terms,
            committee,
            signers: self.signatures.iter().map(HolderSignature::auditor).collect(),
            has_every_holder: batch.result.has_every_holder(index),
            is_recorded: true,
        };
        Ok(facts.into_claims(network))
    }
}

/// The certificate of a transaction in either format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum TransactionCertificate {
    /// Format version 1 or 2.
    FromBlocks(Box<Certificate>),
    /// [`SEGMENT_CERTIFICATE_VERSION`].
    FromSegment(Box<Certificate<SegmentProof>>),
}

impl From<Certificate> for TransactionCertificate {
    fn from(certificate: Certificate) -> Self {
        Self::FromBlocks(Box::new(certificate))
    }
}

/// The version selects the format, so an error names the field that is wrong.
impl<'de> Deserialize<'de> for TransactionCertificate {
    fn deserialize<D: serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let document = serde_json::Value::deserialize(source)?;
        match document["version"] == SEGMENT_CERTIFICATE_VERSION {
            true => Deserialize::deserialize(ObjectsOnly(document)).map(Self::FromSegment),
            false => Deserialize::deserialize(ObjectsOnly(document)).map(Self::FromBlocks),
        }
        .map_err(serde::de::Error::custom)
    }
}

impl TransactionCertificate {
    /// Checks that the proof shows exactly the claims, as [`Certificate::verify`] does.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Claims, CertificateError> {
        match self {
            Self::FromBlocks(certificate) => certificate.verify(genesis),
            Self::FromSegment(certificate) => {
                let Certificate { version, claims, proof } = &**certificate;
                check_version(*version, SEGMENT_CERTIFICATE_VERSION)?;
                check_claims(claims, genesis, |network| {
                    Ok(proof.derive_claims(network, claims.position)?.restrict_to(claims))
                })
            }
        }
    }

    /// What the certificate states.
    pub fn claims(&self) -> &Claims {
        match self {
            Self::FromBlocks(certificate) => &certificate.claims,
            Self::FromSegment(certificate) => &certificate.claims,
        }
    }

    /// The key under which the certificate shows the ledger's signatures.
    pub fn beacon_key(&self) -> &BeaconKeyCertificate {
        match self {
            Self::FromBlocks(certificate) => &certificate.proof.beacon_key,
            Self::FromSegment(certificate) => &certificate.proof.beacon_key,
        }
    }

    /// Returns the sender, the terms and the commitment of a verified certificate.
    pub fn get_commitment(&self) -> (MemberId, PublicTerms, Digest) {
        match self {
            Self::FromBlocks(certificate) => {
                let inclusion = &certificate.proof.inclusion;
                let Event::Ordered(batch) = &inclusion.ordering.event else {
                    unreachable!("a verified certificate has an `Ordered` event");
                };
                (batch.member, inclusion.terms, inclusion.commitment)
            }
            Self::FromSegment(certificate) => {
                let proof = &certificate.proof;
                (proof.settlement.batch.member, proof.terms, proof.commitment)
            }
        }
    }
}

/// Shows that a certified segment has a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchProof {
    /// The batch.
    pub batch: SettledBatch,
    /// The root of the tree of its commitments.
    pub commitment_root: Digest,
    /// The index of the batch in its segment.
    pub batch_index: usize,
    /// The number of batches in that segment.
    pub batch_count: usize,
    /// The Merkle proof of the batch in that segment.
    pub batch_siblings: Vec<Digest>,
    /// The index of that segment.
    pub segment_index: usize,
    /// The Merkle proof of that segment under the accumulator root of `certification`.
    pub segment_siblings: Vec<Digest>,
    /// The event that certified that segment or a later one.
    pub certification: CertifiedEvent,
}

impl BatchProof {
    /// Checks the proof, and returns the segment of its `certification`.
    pub fn verify(&self, verifier: &BeaconVerifier) -> Result<CertifiedSegment, CertificateError> {
        let segment = CertifiedSegment::from_event(&self.certification.event).filter(|segment| {
            self.compute_accumulator_root(segment.header.index)
                == Some(segment.header.accumulator_root)
        });
        let segment = segment.ok_or(CertificateError::NotOrdered(self.batch.first_position))?;
        self.certification.verify(verifier)?;
        Ok(*segment)
    }

    fn compute_accumulator_root(&self, last_index: u64) -> Option<Digest> {
        let leaves = vec![(self.batch_index, self.batch.compute_leaf(self.commitment_root))];
        let batch_root = merkle::compute_root(self.batch_count, leaves, &self.batch_siblings)?;
        let leaves = vec![(self.segment_index, hash_accumulator_leaf(batch_root))];
        let segment_count = usize::try_from(last_index).ok()?.checked_add(1)?;
        merkle::compute_root(segment_count, leaves, &self.segment_siblings)
    }
}
