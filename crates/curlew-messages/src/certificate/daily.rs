//! The certificate of a daily verdict, which anyone can verify offline with the genesis alone.

use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::{Digest, THRESHOLD};
use curlew_rules::{Currency, SettlementDate};
use serde::{Deserialize, Serialize};

use super::{CERTIFICATE_VERSION, FinalVerdict, verify_claims, verify_roster};
use crate::block::{CertifiedEvent, Event};
use crate::maintenance::checkpoint::{CheckpointEvent, Completion, RuleMarks, Selection};
use crate::maintenance::day::Group;
use crate::maintenance::{JobId, MaintenanceEvent};
use crate::report::SeatSet;
use crate::roster::RosterChanges;
use crate::{CertificateError, Committee, Genesis, Network, NodeId};

/// What a daily certificate states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DailyClaims {
    /// The network.
    pub network_id: Digest,
    /// The name of the member.
    pub member: String,
    /// The currency.
    pub currency: Currency,
    /// The settlement date.
    pub settlement_date: SettlementDate,
    /// The checkpoint that gave the verdicts.
    pub checkpoint: u64,
    /// The verdicts cover the transactions at the positions from 1 to this one.
    pub last_position: u64,
    /// The source of the daily limits.
    pub policy_version: u64,
    /// Whether the total sent to every counterparty is at most the daily limit.
    pub daily_exposure: FinalVerdict,
    /// Whether the balance statement agrees with the payments and with the previous closing
    /// balance. It is present exactly when the day is closed.
    pub daily_conservation: Option<FinalVerdict>,
    /// [`DailyVerdict::unverified`](crate::maintenance::checkpoint::DailyVerdict::unverified).
    pub unverified: RuleMarks,
    /// [`DailyVerdict::unauthenticated`](crate::maintenance::checkpoint::DailyVerdict::unauthenticated).
    pub unauthenticated: RuleMarks,
    /// [`DailyVerdict::written_off`](crate::maintenance::checkpoint::DailyVerdict::written_off).
    #[serde(default, skip_serializing_if = "RuleMarks::is_empty")]
    pub written_off: RuleMarks,
    /// [`DailyVerdict::is_statement_missing`](crate::maintenance::checkpoint::DailyVerdict::is_statement_missing).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub missing_statement: bool,
    /// The names of the checkpoint's committee, by seat.
    pub committee: Vec<String>,
    /// The names of the committee members that signed the verdicts.
    pub signers: Vec<String>,
}

/// The signed material from which the claims about any subject of one checkpoint follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DailyProof {
    /// The beacon key, attested by the ledger nodes of the genesis.
    pub beacon_key: BeaconKeyCertificate,
    /// The changes that lead from the genesis to the roster of the draw.
    pub roster_changes: RosterChanges,
    /// The event whose block drew the committee.
    pub selection: CertifiedEvent,
    /// The event with the verdicts and the committee's signatures.
    pub completion: CertifiedEvent,
}

/// The daily verdicts of one member in one currency on one date, with their proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DailyCertificate {
    /// [`CERTIFICATE_VERSION`].
    pub version: u32,
    /// What the certificate states.
    pub claims: DailyClaims,
    /// Why that is true.
    pub proof: DailyProof,
}

impl Event {
    /// Returns the attempt and its auditors, if this event's block draws a checkpoint's committee.
    pub fn get_checkpoint_selection(&self) -> Option<(JobId, &Selection)> {
        match self.as_maintenance()? {
            MaintenanceEvent::Checkpoint(job, CheckpointEvent::Selected(selection)) => {
                Some((*job, selection))
            }
            _ => None,
        }
    }

    /// Returns the checkpoint that this event completes, if it completes one.
    pub fn get_checkpoint_completion(&self) -> Option<&Completion> {
        match self.as_maintenance()? {
            MaintenanceEvent::Checkpointed(completion) => Some(completion),
            _ => None,
        }
    }
}

impl DailyCertificate {
    /// Builds and verifies the certificate of `group` from a checkpoint's `completion` event and the
    /// `selection` event at its `draw_height`. `network` is at the roster of the draw, or at a later
    /// one.
    pub fn assemble(
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        selection: CertifiedEvent,
        completion: CertifiedEvent,
        group: Group,
    ) -> Result<Self, CertificateError> {
        let roster_version = selection.header.roster.version;
        let roster_changes = (network.roster_changes().get(..roster_version as usize))
            .ok_or(CertificateError::Roster(roster_version))?;
        let roster_changes = RosterChanges(roster_changes.to_vec());
        let proof =
            DailyProof { beacon_key: beacon_key.clone(), roster_changes, selection, completion };
        let claims = proof.derive_claims(network, group)?;
        Ok(Self { version: CERTIFICATE_VERSION, claims, proof })
    }

    /// Checks ledger finality, the draw and the committee's signatures, and that together they
    /// prove exactly [`Self::claims`].
    pub fn verify(&self, genesis: &Genesis) -> Result<&DailyClaims, CertificateError> {
        verify_claims(self.version, &self.claims, genesis, |network| {
            let DailyClaims { ref member, currency, settlement_date: date, .. } = self.claims;
            self.proof.derive_group_claims(network, |network| {
                Some(Group { date, currency, member: network.find_member(member)? })
            })
        })
    }
}

impl DailyProof {
    /// Verifies every part and returns what they show about `group`.
    pub fn derive_claims(
        &self,
        network: &Network,
        group: Group,
    ) -> Result<DailyClaims, CertificateError> {
        self.derive_group_claims(network, |_| Some(group))
    }

    /// `find_group` gets the roster of the draw, which has the members that joined after the genesis.
    fn derive_group_claims(
        &self,
        network: &Network,
        find_group: impl FnOnce(&Network) -> Option<Group>,
    ) -> Result<DailyClaims, CertificateError> {
        let verifier = network.verify_beacon_key(&self.beacon_key)?;
        self.selection.verify(&verifier)?;
        self.completion.verify(&verifier)?;
        let network = &verify_roster(network, &self.roster_changes, self.selection.header.roster)?;
        let ((_, selection), completion) = (self.selection.event.get_checkpoint_selection())
            .zip(self.completion.event.get_checkpoint_completion())
            .filter(|((job, _), completion)| *job == completion.job)
            .ok_or(CertificateError::NoDailyVerdict)?;
        let committee = selection.draw_committee(network, self.selection.signature.to_beacon());
        verify_votes(network, committee, completion)?;
        let report = &completion.report;
        let group = find_group(network).ok_or(CertificateError::NoDailyVerdict)?;
        let verdict = (report.verdicts.iter().find(|verdict| verdict.group == group))
            .ok_or(CertificateError::NoDailyVerdict)?;
        let get_name = |auditor| network.get_name(NodeId::Auditor(auditor));
        Ok(DailyClaims {
            network_id: network.id(),
            member: network.get_name(NodeId::Gateway(group.member)),
            currency: group.currency,
            settlement_date: group.date,
            checkpoint: report.checkpoint,
            last_position: report.positions.end.saturating_sub(1),
            policy_version: report.policy_version,
            daily_exposure: verdict.exposure.into(),
            daily_conservation: verdict.conservation.map(FinalVerdict::from),
            unverified: verdict.unverified,
            unauthenticated: verdict.unauthenticated,
            written_off: verdict.written_off,
            missing_statement: verdict.is_statement_missing,
            committee: committee.seats().map(|(_, auditor)| get_name(auditor)).collect(),
            signers: completion.votes.iter().map(|vote| get_name(vote.auditor)).collect(),
        })
    }
}

fn verify_votes(
    network: &Network,
    committee: Committee,
    completion: &Completion,
) -> Result<(), CertificateError> {
    let digest = completion.report.compute_digest(network, completion.job);
    let mut seats = SeatSet::default();
    for vote in &completion.votes {
        let seat = (committee.find_seat(vote.auditor))
            .ok_or(CertificateError::SignerOutsideCommittee(vote.auditor))?;
        let get_name = || network.get_name(NodeId::Auditor(vote.auditor));
        vote.verify(network, digest).map_err(|_| CertificateError::InvalidVote(get_name()))?;
        if !seats.insert(seat) {
            return Err(CertificateError::DuplicateSigner(get_name()));
        }
    }
    (seats.len() >= THRESHOLD).then_some(()).ok_or(CertificateError::TooFewSignatures(seats.len()))
}
