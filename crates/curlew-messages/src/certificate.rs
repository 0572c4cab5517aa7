//! The verdict certificate, which anyone can verify offline with the genesis alone.
//!
//! An auditor's key verifies its votes for ever, so 4 keys of one committee, taken one at a time
//! after their retirement, could sign another verdict. A final certificate therefore also shows the
//! one verdict that the ledger recorded. A certificate without it is provisional.

pub mod advice;
mod checks;
mod daily;
mod error;
mod reaudit;
mod segment;

use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
use curlew_crypto::{COMMITTEE_SIZE, Digest, Seat, THRESHOLD, merkle};
use curlew_rules::{
    Currency, Finality, MemberId, Outcome, PublicTerms, SettlementDate, TransactionKind,
};
use serde::{Deserialize, Serialize};

use self::checks::{check_claims, check_version};
pub(crate) use self::checks::{verify_claims, verify_roster};
pub use self::daily::{DailyCertificate, DailyClaims, DailyProof};
pub use self::error::CertificateError;
pub use self::reaudit::{
    ReauditCertificate, ReauditClaims, ReauditProof, ReauditScope, VoteRequest,
};
pub use self::segment::{
    BatchProof, HolderSignature, SEGMENT_CERTIFICATE_VERSION, SegmentProof, TransactionCertificate,
};
use crate::block::{Batch, CertifiedEvent, Event};
use crate::ids::PolicyId;
use crate::report::{RowVerdict, SeatSet, SignedVote};
use crate::roster::RosterChanges;
use crate::void::BatchVoids;
use crate::{ACCEPTANCE_QUORUM, AuditorId, Committee, Genesis, LaneDraws, Network, NodeId, entry};

/// The format version of a transaction's certificate. Version 1 has no [`Proof::recording`].
pub const TRANSACTION_CERTIFICATE_VERSION: u32 = 2;
/// The format version of daily and re-audit certificates.
pub const CERTIFICATE_VERSION: u32 = 1;

/// The result of one rule. Unlike the API's `Verdict` it has no pending value, so a certificate
/// that claims one does not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FinalVerdict {
    /// The transaction satisfies the rule.
    Pass,
    /// It does not.
    Fail,
}

impl From<bool> for FinalVerdict {
    fn from(passes: bool) -> Self {
        if passes { Self::Pass } else { Self::Fail }
    }
}

/// What a certificate states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    /// The network.
    pub network_id: Digest,
    /// The transaction's ledger position.
    pub position: u64,
    /// The name of the submitting member.
    pub member: String,
    /// The payment's settlement date. A certificate of release 0.3.0 or earlier has it only in its proof.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_date: Option<SettlementDate>,
    /// The payment's currency, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    /// The policy that the rules were evaluated under.
    pub policy_version: u64,
    /// Whether the shares encode one amount in range and one counterparty.
    pub well_formed: FinalVerdict,
    /// Whether the amount is within the transaction limit.
    pub counterparty_limit: FinalVerdict,
    /// Whether no named party is listed.
    pub sanctions: FinalVerdict,
    /// Whether the payment counts toward the daily totals. A certificate from within its void window says
    /// `voidable` for ever. One of release 0.3.0 or earlier has no value, and is of a final payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finality: Option<Finality>,
    /// The names of the holders, by seat.
    pub committee: Vec<String>,
    /// The names of the holders that signed the verdicts.
    pub signers: Vec<String>,
    /// The number of holders that the certificate shows to have stored their shares: 6 or 7.
    pub acknowledgement_count: usize,
    /// Whether the verdicts rest on the holders' keys alone, without the ledger's record of them.
    /// Version 1 lacks this field, and is always provisional.
    #[serde(default = "is_provisional_by_default")]
    pub provisional: bool,
}

fn is_provisional_by_default() -> bool {
    true
}

impl Claims {
    /// Returns these claims without the terms that `stated` omits.
    fn restrict_to(self, stated: &Self) -> Self {
        Self {
            settlement_date: stated.settlement_date.and(self.settlement_date),
            currency: stated.currency.and(self.currency),
            finality: self
                .finality
                .filter(|&it| stated.finality.is_some() || it != Finality::Final),
            ..self
        }
    }

    /// Returns the verdicts as an outcome.
    pub fn get_outcome(&self) -> Outcome {
        match self.well_formed {
            FinalVerdict::Fail => Outcome::IllFormed,
            FinalVerdict::Pass => Outcome::WellFormed {
                counterparty_limit: self.counterparty_limit == FinalVerdict::Pass,
                sanctions: self.sanctions == FinalVerdict::Pass,
            },
        }
    }
}

/// What a verified proof of either format shows.
struct ProvenFacts {
    verdict: RowVerdict,
    finality: Finality,
    member: MemberId,
    terms: PublicTerms,
    committee: Committee,
    signers: Vec<AuditorId>,
    has_every_holder: bool,
    is_recorded: bool,
}

impl ProvenFacts {
    fn into_claims(self, network: &Network) -> Claims {
        let RowVerdict { position, policy_version, outcome } = self.verdict;
        let [well_formed, counterparty_limit, sanctions] =
            outcome.to_bits().map(FinalVerdict::from);
        let get_name = |auditor| network.get_name(NodeId::Auditor(auditor));
        Claims {
            network_id: network.id(),
            position,
            member: network.get_name(NodeId::Gateway(self.member)),
            settlement_date: Some(self.terms.settlement_date),
            currency: Some(self.terms.currency),
            policy_version,
            well_formed,
            counterparty_limit,
            sanctions,
            finality: Some(self.finality),
            committee: self.committee.auditors().map(get_name).into(),
            signers: self.signers.into_iter().map(get_name).collect(),
            acknowledgement_count: match self.has_every_holder {
                true => COMMITTEE_SIZE,
                false => ACCEPTANCE_QUORUM,
            },
            provisional: !self.is_recorded,
        }
    }
}

impl Event {
    /// Returns the verdict that this event records for transaction `index` of `batch`.
    pub(crate) fn get_verdict(&self, batch: u64, index: usize) -> Option<Outcome> {
        match self {
            Self::Voted { batch: voted, verdicts } if *voted == batch => verdicts.get(index),
            _ => None,
        }
    }
}

/// Shows that the ledger ordered a commitment at a position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inclusion {
    /// The `Ordered` event of the transaction's batch.
    pub ordering: CertifiedEvent,
    /// The public part of the payment.
    pub terms: PublicTerms,
    /// The transaction's commitment.
    pub commitment: Digest,
    /// The Merkle proof under the batch's commitment root.
    pub siblings: Vec<Digest>,
}

/// What a verified [`Inclusion`] establishes.
pub struct OrderedTransaction<'a> {
    /// The transaction's batch.
    pub batch: &'a Batch,
    /// Its index in the batch.
    pub index: usize,
    /// The policy in force when it was ordered.
    pub policy: PolicyId,
    /// Its holders.
    pub committee: Committee,
}

impl OrderedTransaction<'_> {
    /// Checks that `signed` is a holder's vote on this transaction under the accepted `proof_root`.
    pub(crate) fn verify_vote(
        &self,
        network: &Network,
        proof_root: Digest,
        signed: &SignedVote,
    ) -> Result<(Seat, Outcome), CertificateError> {
        let seat = (self.committee.find_seat(signed.auditor))
            .ok_or(CertificateError::SignerOutsideCommittee(signed.auditor))?;
        let get_name = || network.get_name(NodeId::Auditor(signed.auditor));
        signed.verify(network).map_err(|_| CertificateError::InvalidVote(get_name()))?;
        let vote = &signed.vote;
        let is_on_batch = (vote.batch, vote.proof_root, vote.policy_version)
            == (self.batch.first_position, proof_root, self.policy.version);
        let outcome = vote.outcomes.get(self.index).filter(|_| is_on_batch);
        Ok((seat, outcome.ok_or_else(|| CertificateError::MismatchedVote(get_name()))?))
    }
}

impl Inclusion {
    /// Checks that the commitment is at `position`, and repeats the committee draw. `network` is at
    /// the roster of the ordering block, or at a later one.
    pub fn verify(
        &self,
        network: &Network,
        verifier: &BeaconVerifier,
        position: u64,
    ) -> Result<OrderedTransaction<'_>, CertificateError> {
        self.ordering.verify(verifier)?;
        let CertifiedEvent { header, event, signature, .. } = &self.ordering;
        let (Event::Ordered(batch), Some(policy)) = (event, header.policy) else {
            return Err(CertificateError::NotOrdered(position));
        };
        let index = batch.find_index(position).ok_or(CertificateError::NotOrdered(position))?;
        let leaves = vec![(index, entry::hash_leaf(self.terms, self.commitment))];
        if merkle::compute_root(batch.size(), leaves, &self.siblings) != Some(batch.commitment_root)
        {
            return Err(CertificateError::NotOrdered(position));
        }
        let network = (network.to_version(header.roster.version))
            .filter(|network| network.roster_id() == header.roster)
            .ok_or(CertificateError::Roster(header.roster.version))?;
        let mut draws = LaneDraws::from_header(&network, header, signature.to_beacon());
        let draw = draws.get_draw(batch.first_position);
        Ok(OrderedTransaction { batch, index, policy, committee: draw.get_committee(position) })
    }
}

/// The signed material from which a certificate's claims follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    /// The beacon key, attested by the ledger nodes of the genesis.
    pub beacon_key: BeaconKeyCertificate,
    /// The changes that lead from the genesis to the roster of the ordering block.
    pub roster_changes: RosterChanges,
    /// The commitment's position, and the beacon that drew its committee.
    pub inclusion: Inclusion,
    /// An `Accepted` or `Closed` event that names the transaction and the accepted proof root. A
    /// provisional certificate lacks it if the holders voted on receipts and no block has followed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acceptance: Option<CertifiedEvent>,
    /// The matching votes of at least 4 holders.
    pub votes: Vec<SignedVote>,
    /// The `Voted` event in which the ledger recorded the verdicts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording: Option<CertifiedEvent>,
    /// The `VoidWindowEnded` event of a voidable batch or, from member version 5 on, the payment's `Voided` event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window_end: Option<CertifiedEvent>,
}

/// The verdicts of one transaction with their proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate<P = Proof> {
    /// [`TRANSACTION_CERTIFICATE_VERSION`] or [`SEGMENT_CERTIFICATE_VERSION`].
    pub version: u32,
    /// What the certificate states.
    pub claims: Claims,
    /// Why that is true.
    pub proof: P,
}

impl Certificate {
    /// Checks ledger finality, the draw, acceptance and the holders' signatures, and that together
    /// they prove exactly [`Self::claims`]. The caller decides what [`Claims::provisional`] means
    /// for it.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Claims, CertificateError> {
        let is_version_1 = self.version == 1 && self.proof.recording.is_none();
        check_version(
            self.version,
            if is_version_1 { 1 } else { TRANSACTION_CERTIFICATE_VERSION },
        )?;
        check_claims(&self.claims, genesis, |network| {
            Ok(self.proof.derive_claims(network, self.claims.position)?.restrict_to(&self.claims))
        })
    }
}

impl Proof {
    /// Verifies every part and returns what they show about `position`.
    pub fn derive_claims(
        &self,
        network: &Network,
        position: u64,
    ) -> Result<Claims, CertificateError> {
        let verifier = network.verify_beacon_key(&self.beacon_key)?;
        let network =
            &verify_roster(network, &self.roster_changes, self.inclusion.ordering.header.roster)?;
        let transaction = self.inclusion.verify(network, &verifier, position)?;
        let OrderedTransaction { batch, index, policy, committee } = transaction;
        if self.inclusion.terms.kind != TransactionKind::Payment {
            return Err(CertificateError::NotPayment(position));
        }
        let proof_root = match &self.acceptance {
            Some(certified) => {
                certified.verify(&verifier)?;
                let acceptance = certified.event.get_acceptance().filter(|(id, accepted)| {
                    *id == batch.first_position && accepted.indices.contains(index)
                });
                acceptance.map(|(_, acceptance)| acceptance.proof_root)
            }
            None => {
                self.votes.first().filter(|_| self.recording.is_none()).map(|it| it.vote.proof_root)
            }
        };
        let proof_root = proof_root.ok_or(CertificateError::NotAccepted(position))?;
        let outcome = self.verify_votes(network, &transaction, proof_root)?;
        if let Some(recording) = &self.recording {
            recording.verify(&verifier)?;
            if recording.event.get_verdict(batch.first_position, index) != Some(outcome) {
                return Err(CertificateError::NotRecorded(position));
            }
        }
        let mut voids = BatchVoids::from(batch.void_terms());
        if let Some(certified) = &self.window_end {
            certified.verify(&verifier)?;
            match certified.event {
                Event::VoidWindowEnded { batch: ended, voided }
                    if ended == batch.first_position =>
                {
                    voids.end_window(voided);
                }
                Event::Voided { batch: voided, indices }
                    if voided == batch.first_position && indices.contains(index) =>
                {
                    voids.voided = indices;
                }
                _ => return Err(CertificateError::NotRecorded(position)),
            }
        }
        let has_every_holder = matches!(self.acceptance.as_ref().map(|it| &it.event), Some(Event::Closed { missing, .. })
            if missing.iter().all(|(_, indices)| !indices.contains(index)));
        let facts = ProvenFacts {
            verdict: RowVerdict { position, policy_version: policy.version, outcome },
            finality: voids.get_finality(index, Some(outcome)),
            member: batch.member,
            terms: self.inclusion.terms,
            committee,
            signers: self.votes.iter().map(|signed| signed.auditor).collect(),
            has_every_holder,
            is_recorded: self.recording.is_some(),
        };
        Ok(facts.into_claims(network))
    }

    fn verify_votes(
        &self,
        network: &Network,
        transaction: &OrderedTransaction<'_>,
        proof_root: Digest,
    ) -> Result<Outcome, CertificateError> {
        let mut seats = SeatSet::default();
        let mut verdict = None;
        for signed in &self.votes {
            let (seat, outcome) = transaction.verify_vote(network, proof_root, signed)?;
            let name = network.get_name(NodeId::Auditor(signed.auditor));
            if !seats.insert(seat) {
                return Err(CertificateError::DuplicateSigner(name));
            }
            if *verdict.get_or_insert(outcome) != outcome {
                return Err(CertificateError::MismatchedVote(name));
            }
        }
        verdict
            .filter(|_| seats.len() >= THRESHOLD)
            .ok_or(CertificateError::TooFewSignatures(seats.len()))
    }
}
