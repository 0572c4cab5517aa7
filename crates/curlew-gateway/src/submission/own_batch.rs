//! A batch that this gateway dealt: its deals, the holders' votes and its certificate parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_crypto::{Digest, Seat};
use curlew_follower::pacing::Now;
use curlew_messages::block::{CertifiedBlock, CertifiedEvent, Event};
use curlew_messages::certificate::Inclusion;
use curlew_messages::entry::TransactionRecord;
use curlew_messages::evidence::Evidence;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Outbox;
use curlew_messages::report::{SignedVote, Tally, Vote};
use curlew_messages::substitution::SeatMap;
use curlew_messages::{Assignment, Committee, IndexSet, NodeId, Outcomes};

use super::dealer::{Dealer, group_seats_by_holder};
use super::jobs::Dealt;
use crate::ledger::LedgerView;

/// An event, by its block and its index there.
#[derive(Clone)]
pub(crate) struct EventReference(pub(crate) Arc<CertifiedBlock>, pub(crate) usize);

impl EventReference {
    pub(crate) fn event(&self) -> &Event {
        &self.0.result.events[self.1]
    }

    pub(crate) fn prove(&self) -> CertifiedEvent {
        self.0.prove_event(self.1)
    }
}

/// The votes on each transaction of a batch.
#[derive(Clone, Default)]
pub(crate) struct VoteCount {
    tallies: Vec<Tally>,
    pub(crate) verdicts: Outcomes,
}

impl VoteCount {
    /// Counts the verified `votes` of the batch with `committees`.
    pub(crate) fn from_votes(committees: &[Committee], votes: &[SignedVote]) -> Self {
        let mut count =
            Self { tallies: vec![Tally::default(); committees.len()], ..Self::default() };
        votes.iter().for_each(|signed| _ = count.add_vote(committees, signed));
        count
    }

    fn add_vote(&mut self, committees: &[Committee], signed: &SignedVote) -> bool {
        let outcomes = &signed.vote.outcomes;
        let mut is_useful = false;
        for (index, outcome) in outcomes.select(outcomes.indices() - self.verdicts.indices()).iter()
        {
            let seat = committees.get(index).and_then(|drawn| drawn.find_seat(signed.auditor));
            let Some(seat) = seat else { continue };
            is_useful |= self.tallies[index].insert(seat, outcome);
            if self.tallies[index].is_verdict(outcome) {
                self.verdicts.insert(index, outcome);
            }
        }
        is_useful
    }
}

/// A seat that witnesses have found late.
pub(super) struct LateSeat {
    pub(super) seat: Seat,
    pub(super) due_ms: u64,
}

#[derive(Default)]
pub(super) struct Substitutes {
    /// Each witness's latest notice.
    pub(super) notices: BTreeMap<FirmId, SeatMap>,
    /// By transaction index.
    pub(super) late_seats: BTreeMap<usize, LateSeat>,
    /// By transaction index, the substitutes that have received a seat.
    pub(super) tried: BTreeMap<usize, Vec<AuditorId>>,
    /// How long the first holders took from the ordering until a seat was late. A substitute has as
    /// long before further ones are tried.
    pub(super) timeout_ms: Option<u64>,
}

pub(crate) struct OwnBatch {
    pub(crate) records: Vec<TransactionRecord>,
    /// By index.
    pub(super) admission_times_ms: Vec<u64>,
    /// No ledger node had a part of the batch before this time.
    pub(crate) submitted_ms: u64,
    pub(crate) ordered_at: Now,
    /// The ledger nodes whose vote receipts count.
    pub(crate) witnesses: Vec<FirmId>,
    pub(super) dealt_ms: u64,
    /// Whether its deals waited too long in this gateway's uplink. A refusal then costs no attempt.
    pub(super) is_uplink_late: bool,
    policy_version: u64,
    ordering: EventReference,
    acceptance: Option<(EventReference, IndexSet)>,
    /// Known once the deal job has finished.
    proof_root: Option<Digest>,
    pub(crate) assignment: Assignment,
    /// Kept while a transaction is undecided, for substitutes and for holders that reconnect.
    pub(super) dealer: Option<Box<Dealer>>,
    pub(super) substitutes: Substitutes,
    pub(crate) votes: Vec<SignedVote>,
    /// The events that recorded verdicts, with their transactions.
    recordings: Vec<(EventReference, IndexSet)>,
    /// The event that ended the void window.
    pub(crate) window_end: Option<EventReference>,
    /// The count of `votes`, with the ledger's verdicts. Votes can arrive before the acceptance does.
    pub(crate) count: VoteCount,
}

impl OwnBatch {
    pub(crate) fn new(
        records: Vec<TransactionRecord>,
        admission_times_ms: Vec<u64>,
        policy_version: u64,
        ordering: EventReference,
        submitted_ms: u64,
        ordered_at: Now,
        witnesses: Vec<FirmId>,
    ) -> Self {
        let tallies = vec![Tally::default(); records.len()];
        Self {
            records,
            admission_times_ms,
            submitted_ms,
            ordered_at,
            witnesses,
            dealt_ms: ordered_at.time_ms,
            is_uplink_late: false,
            policy_version,
            ordering,
            acceptance: None,
            proof_root: None,
            assignment: Assignment::default(),
            dealer: None,
            substitutes: Substitutes::default(),
            votes: Vec::new(),
            recordings: Vec::new(),
            window_end: None,
            count: VoteCount { tallies, verdicts: Outcomes::default() },
        }
    }

    pub(crate) fn send_deals(&mut self, dealt: Dealt, outbox: &mut Outbox) {
        (self.proof_root, self.assignment) = (Some(dealt.dealer.proof_root()), dealt.assignment);
        self.dealer = Some(dealt.dealer);
        for (holder, frame) in dealt.frames {
            outbox.send_frame(NodeId::Auditor(holder), frame);
        }
    }

    /// Returns `None` until the deals are sent.
    pub(super) fn list_connected_holders(
        &self,
        ledger: &LedgerView,
    ) -> Option<BTreeSet<AuditorId>> {
        let holders = self.assignment.committees.iter().flat_map(Committee::auditors);
        self.proof_root
            .map(|_| holders.filter(|it| ledger.connected_auditors.contains(it)).collect())
    }

    pub(crate) fn resend_deal(&self, auditor: AuditorId, outbox: &mut Outbox) {
        if let Some(dealer) = &self.dealer
            && let Some(seats) = group_seats_by_holder(&self.assignment.committees).get(&auditor)
        {
            outbox.send_frame(NodeId::Auditor(auditor), dealer.encode_holder_deal(auditor, seats));
        }
    }

    pub(crate) fn record_acceptance(&mut self, event: EventReference, accepted: IndexSet) {
        self.acceptance = Some((event, accepted));
        self.discard_deals_if_complete(accepted);
    }

    pub(crate) fn discard_deals_if_complete(&mut self, accepted: IndexSet) {
        if accepted.len() == self.records.len() {
            self.discard_deals();
        }
    }

    pub(crate) fn discard_deals(&mut self) {
        (self.dealer, self.substitutes) = Default::default();
    }

    /// Whether `vote` is on this batch's proofs and policy, and on a transaction without a verdict.
    pub(crate) fn is_relevant(&self, vote: &Vote) -> bool {
        (Some(vote.proof_root), vote.policy_version) == (self.proof_root, self.policy_version)
            && !(vote.outcomes.indices() - self.count.verdicts.indices()).is_empty()
    }

    /// Whether `vote` precedes its verdict or the ledger's acceptance. The latter covers the 3 of 7 timely
    /// holders that are not needed for a verdict, and are often the same ones.
    pub(super) fn is_timely(&self, vote: &Vote) -> bool {
        self.acceptance.is_none() || self.is_relevant(vote)
    }

    /// Whether `count` has a verdict for every transaction that is known to be accepted, or for all
    /// of them while none is.
    pub(crate) fn is_decided_by(&self, count: &VoteCount) -> bool {
        let decided = count.verdicts.indices();
        match self.acceptance {
            Some((_, accepted)) => (accepted - decided).is_empty(),
            None => decided.len() == self.records.len(),
        }
    }

    /// Adds `signed` to `count` for the transactions without a verdict, and returns whether that
    /// changed any.
    pub(crate) fn tally_vote(&self, signed: &SignedVote, count: &mut VoteCount) -> bool {
        self.is_relevant(&signed.vote) && count.add_vote(&self.assignment.committees, signed)
    }

    /// Counts `signed`, which is relevant and whose signature the caller has checked.
    pub(crate) fn add_verified_vote(&mut self, signed: SignedVote) {
        self.count.add_vote(&self.assignment.committees, &signed);
        self.votes.push(signed);
    }

    pub(crate) fn add_recording(&mut self, event: EventReference, recorded: IndexSet) {
        self.recordings.extend((!recorded.is_empty()).then_some((event, recorded)));
    }

    /// The transactions that have a verdict by `votes`, and none on the ledger.
    pub(crate) fn get_unrecorded(&self) -> IndexSet {
        let counted = self.count.verdicts.indices();
        self.recordings.iter().fold(counted, |indices, &(_, recorded)| indices - recorded)
    }

    pub(crate) fn collect_evidence(&self, index: usize) -> Evidence {
        let votes = self.votes.iter().filter(|signed| signed.vote.outcomes.get(index).is_some());
        let recording = self.recordings.iter().find(|(_, recorded)| recorded.contains(index));
        Evidence {
            inclusion: Some(Inclusion::new(self.ordering.prove(), &self.records, index)),
            acceptance: self.acceptance.as_ref().map(|(event, _)| event.prove()),
            votes: votes.cloned().collect(),
            recording: recording.map(|(event, _)| event.prove()),
            window_end: self.window_end.as_ref().map(EventReference::prove),
        }
    }
}
