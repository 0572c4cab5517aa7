//! The records of a history, grouped by payment and by position.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_api::{Finality, PaymentState, PaymentStatus, Transaction, VerdictPage};
use curlew_messages::certificate::{Claims, FinalVerdict, TransactionCertificate};
use curlew_messages::genesis::{Auditor, Genesis};
use curlew_rules::{
    DirectoryError, MemberDirectory, Outcome, Payment, PaymentRecord, Policy, PolicyError,
    StatementRecord,
};

use crate::{AdvicePresentation, Event, Fault, Record};

/// A history that cannot be checked.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// No record is an [`Event::Genesis`].
    #[error("history has no genesis record")]
    MissingGenesis,
    /// The genesis has invalid member names.
    #[error(transparent)]
    Members(#[from] DirectoryError),
    /// An [`Event::Policy`] does not decode.
    #[error("content of policy version {0} is invalid: {1}")]
    Policy(u64, PolicyError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Interval {
    pub start_ms: u64,
    pub end_ms: u64,
}

impl Interval {
    pub fn precedes(self, other: Self) -> bool {
        self.end_ms < other.start_ms
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.precedes(other) && !other.precedes(self)
    }
}

#[derive(Default)]
pub(crate) struct PaymentHistory<'a> {
    pub submissions: Vec<(Interval, &'a PaymentRecord)>,
    pub states: Vec<(Interval, Option<PaymentState>)>,
    pub has_void_request: bool,
    pub void_results: Vec<PaymentState>,
}

impl PaymentHistory<'_> {
    pub fn list_positions(&self) -> impl Iterator<Item = (Interval, u64)> {
        self.states.iter().filter_map(|&(time, state)| Some((time, state?.get_position()?)))
    }
}

/// By position, with `None` for a payment that was seen to be ill-formed.
pub(crate) type AcceptedPayments = BTreeMap<u64, Option<Payment>>;

/// One gateway's statement about an accepted transaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation<'a> {
    pub time: Interval,
    pub gateway: &'a str,
    pub member: &'a str,
    pub policy_version: u64,
    pub outcome: Option<Outcome>,
}

pub(crate) struct Listing<'a> {
    pub time: Interval,
    pub gateway: &'a str,
    pub from: u64,
    pub page: &'a VerdictPage,
}

/// What the gateways of Byzantine members say is left out, apart from their certificates.
pub(crate) struct Facts<'a> {
    pub genesis: &'a Genesis,
    /// Those of the genesis, and those that joined.
    pub auditors: Vec<&'a Auditor>,
    pub members: MemberDirectory,
    pub policies: BTreeMap<u64, Policy>,
    /// By member and payment id.
    pub payments: BTreeMap<(&'a str, &'a str), PaymentHistory<'a>>,
    /// By position; no list is empty.
    pub observations: BTreeMap<u64, Vec<Observation<'a>>>,
    pub listings: Vec<Listing<'a>>,
    /// By position, each finality that an honest gateway or a certificate has stated.
    pub finalities: BTreeMap<u64, Vec<Finality>>,
    /// With the gateway and the requested position.
    pub certificates: Vec<(&'a str, u64, &'a TransactionCertificate)>,
    /// With the revision.
    pub accepted_statements: Vec<(&'a StatementRecord, u16)>,
    /// The records of days, re-audits and repairs.
    pub maintenance_events: Vec<(Interval, &'a Event)>,
    /// By gateway and position, when a stream first delivered the final state.
    pub delivery_times_ms: BTreeMap<(&'a str, u64), u64>,
    /// The positions that a gateway's stream has passed.
    pub stream_ranges: Vec<(Interval, &'a str, Range<u64>)>,
    /// By position.
    pub presentations: BTreeMap<u64, Vec<(Interval, &'a AdvicePresentation)>>,
    pub faults: Vec<(Interval, &'a Fault)>,
    /// When the last request was sent.
    pub end_ms: u64,
}

impl<'a> Facts<'a> {
    pub fn collect(records: &'a [Record]) -> Result<Self, HistoryError> {
        let genesis = records.iter().find_map(|record| match &record.event {
            Event::Genesis(genesis) => Some(&**genesis),
            _ => None,
        });
        let genesis = genesis.ok_or(HistoryError::MissingGenesis)?;
        let joiners = records.iter().filter_map(|record| match &record.event {
            Event::Admission(auditor) => Some(&**auditor),
            _ => None,
        });
        let faults = records.iter().filter_map(|record| match &record.event {
            Event::Fault(fault) => Some((get_interval(record), fault)),
            _ => None,
        });
        let new_members =
            BTreeMap::from_iter(records.iter().filter_map(|record| match &record.event {
                Event::MemberAdmission { member, name } => Some((member, name)),
                _ => None,
            }));
        let names =
            genesis.members.iter().map(|member| &member.name).chain(new_members.into_values());
        let mut facts = Self {
            genesis,
            auditors: genesis.auditors.iter().chain(joiners).collect(),
            members: MemberDirectory::new(names)?,
            policies: BTreeMap::new(),
            payments: BTreeMap::new(),
            observations: BTreeMap::new(),
            listings: Vec::new(),
            finalities: BTreeMap::new(),
            certificates: Vec::new(),
            accepted_statements: Vec::new(),
            maintenance_events: Vec::new(),
            delivery_times_ms: BTreeMap::new(),
            stream_ranges: Vec::new(),
            presentations: BTreeMap::new(),
            faults: faults.collect(),
            end_ms: 0,
        };
        records.iter().try_for_each(|record| facts.add_record(record))?;
        Ok(facts)
    }

    pub fn is_byzantine(&self, name: &str) -> bool {
        self.faults.iter().any(|(_, fault)| matches!(fault, Fault::Byzantine(node) if node == name))
    }

    /// Returns the number of firms that have an auditor for which `is_selected` holds.
    pub fn count_firms(&self, is_selected: impl Fn(&str) -> bool) -> usize {
        let auditors = self.auditors.iter().filter(|auditor| is_selected(&auditor.name));
        auditors.map(|auditor| auditor.firm).collect::<BTreeSet<_>>().len()
    }

    /// Whether a verdict with this mark must equal the plaintext evaluation. One liar can change a
    /// record that is reshared without a check, which only [`Event::UnchangedRecords`] rules out.
    pub fn is_guaranteed(&self, is_unverified: bool) -> bool {
        !is_unverified
            || self.count_firms(|name| self.is_byzantine(name)) == 0
            || self.maintenance_events.iter().any(|(_, it)| matches!(it, Event::UnchangedRecords))
    }

    pub fn list_accepted_payments(&self) -> AcceptedPayments {
        let payments = self.payments.values().filter_map(|history| {
            let (_, position) = history.list_positions().next()?;
            let mut observations = self.observations.get(&position).into_iter().flatten();
            let is_ill_formed = observations.any(|seen| seen.outcome == Some(Outcome::IllFormed));
            // A payment id that was refused for its date can be used again.
            let (_, record) = history.submissions.iter().max_by_key(|(time, _)| time.start_ms)?;
            let payment = record.to_payment(&self.members).ok()?;
            Some((position, (!is_ill_formed).then_some(payment)))
        });
        payments.collect()
    }

    /// Returns those of `payments` that count toward the totals.
    pub fn remove_voided_payments(&self, mut payments: AcceptedPayments) -> AcceptedPayments {
        let is_voided = |position: &u64| {
            self.finalities.get(position).is_some_and(|it| it.contains(&Finality::Voided))
        };
        payments.retain(|position, _| !is_voided(position));
        payments
    }

    fn add_record(&mut self, record: &'a Record) -> Result<(), HistoryError> {
        let time = get_interval(record);
        match &record.event {
            Event::Genesis(_)
            | Event::Admission(_)
            | Event::MemberAdmission { .. }
            | Event::Fault(_) => return Ok(()),
            &Event::Policy { version, ref content } => {
                let policy = Policy::decode(content);
                self.policies
                    .insert(version, policy.map_err(|e| HistoryError::Policy(version, e))?);
            }
            Event::Submission(payment) => {
                let history = self.payments.entry((&payment.member, &payment.payment_id));
                history.or_default().submissions.push((time, payment));
            }
            Event::State { member, payment_id, state } => {
                self.payments.entry((member, payment_id)).or_default().states.push((time, *state));
                if let Some(
                    state @ (PaymentState::Accepted { position, policy_version, .. }
                    | PaymentState::WrittenOff { position, policy_version, .. }
                    | PaymentState::VerdictUnknown { position, policy_version, .. }),
                ) = *state
                {
                    let outcome = state.get_outcome();
                    let observation =
                        Observation { time, gateway: member, member, policy_version, outcome };
                    self.add_observation(position, observation);
                    self.add_finality(member, position, state.get_finality());
                }
            }
            Event::VoidRequest { member, payment_id } => {
                self.payments.entry((member, payment_id)).or_default().has_void_request = true;
            }
            Event::Void { member, payment_id, state } => {
                self.payments.entry((member, payment_id)).or_default().void_results.push(*state);
                if let Some(position) = state.get_position() {
                    self.add_finality(member, position, state.get_finality());
                }
            }
            Event::Listing { gateway, .. } if self.is_byzantine(gateway) => {}
            &Event::Listing { ref gateway, from, ref page } => {
                self.listings.push(Listing { time, gateway, from, page });
                for transaction in &page.transactions {
                    self.add_transaction(time, gateway, transaction);
                }
            }
            Event::Transaction { gateway, transaction } => {
                self.add_transaction(time, gateway, transaction);
                if !transaction.is_pending() {
                    let entry = self.delivery_times_ms.entry((gateway, transaction.position));
                    entry.and_modify(|it| *it = time.end_ms.min(*it)).or_insert(time.end_ms);
                }
            }
            Event::StreamProgress { gateway, .. }
            | Event::AdvicePresentation(AdvicePresentation { gateway, .. })
                if self.is_byzantine(gateway) => {}
            Event::StreamProgress { gateway, positions } => {
                self.stream_ranges.push((time, gateway, positions.clone()));
            }
            Event::AdvicePresentation(presentation) => {
                let position = presentation.position;
                self.presentations.entry(position).or_default().push((time, presentation));
                if let Some(Ok(receipt)) = &presentation.result {
                    let (member, policy_version) = (&receipt.member, receipt.policy_version);
                    let outcome = receipt.verdicts.to_outcome();
                    // The verdict may be from the advice's certificate, and says nothing about a listing.
                    let observation =
                        Observation { time, gateway: "", member, policy_version, outcome };
                    self.add_observation(position, observation);
                }
            }
            Event::Statement { record, revision, status } => {
                let is_accepted = *status == PaymentStatus::Accepted;
                self.accepted_statements.extend(is_accepted.then_some((&**record, *revision)));
            }
            Event::DayReport { gateway, .. }
            | Event::DailyVerdicts { gateway, .. }
            | Event::DayTotals { member: gateway, .. }
                if self.is_byzantine(gateway) => {}
            Event::DailyCertificate(_)
            | Event::DayClose(_)
            | Event::DayReport { .. }
            | Event::DailyVerdicts { .. }
            | Event::DayTotals { .. }
            | Event::Holders(_)
            | Event::Reaudit { .. }
            | Event::ReauditCertificate(_)
            | Event::UnchangedRecords
            | Event::HoldersAfterRepair(_) => self.maintenance_events.push((time, &record.event)),
            Event::Certificate { gateway, position, certificate } => {
                self.certificates.push((gateway, *position, certificate));
                let claims @ &Claims { position, policy_version, ref member, .. } =
                    certificate.claims();
                let outcome = Some(get_claimed_outcome(claims));
                // A certificate counts whoever serves it, and says nothing about a listing.
                let observation =
                    Observation { time, gateway: "", member, policy_version, outcome };
                self.add_observation(position, observation);
                self.add_finality("", position, claims.finality);
            }
        }
        self.end_ms = self.end_ms.max(time.start_ms);
        Ok(())
    }

    fn add_transaction(&mut self, time: Interval, gateway: &'a str, transaction: &'a Transaction) {
        let &Transaction { position, ref member, policy_version, verdicts, .. } = transaction;
        let outcome = verdicts.to_outcome();
        self.add_finality(gateway, position, Some(transaction.finality));
        self.add_observation(
            position,
            Observation { time, gateway, member, policy_version, outcome },
        );
    }

    fn add_finality(&mut self, gateway: &str, position: u64, finality: Option<Finality>) {
        if !self.is_byzantine(gateway) {
            let known = self.finalities.entry(position).or_default();
            known.extend(finality.filter(|it| !known.contains(it)));
        }
    }

    fn add_observation(&mut self, position: u64, observation: Observation<'a>) {
        if !self.is_byzantine(observation.gateway) {
            self.observations.entry(position).or_default().push(observation);
        }
    }
}

fn get_interval(record: &Record) -> Interval {
    Interval { start_ms: record.start_ms, end_ms: record.end_ms }
}

fn get_claimed_outcome(claims: &Claims) -> Outcome {
    match claims.well_formed {
        FinalVerdict::Fail => Outcome::IllFormed,
        FinalVerdict::Pass => Outcome::WellFormed {
            counterparty_limit: claims.counterparty_limit == FinalVerdict::Pass,
            sanctions: claims.sanctions == FinalVerdict::Pass,
        },
    }
}
