//! The ledger's count of acknowledgements and votes for one batch.

#[path = "compat/v1/batch.rs"]
pub(crate) mod version_1;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_messages::block::Acceptance;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::report::{Acknowledgement, Vote};
use curlew_messages::shards::ReplicaId;
use curlew_messages::substitution::Attestation;
use curlew_messages::witness::{ReceiptReport, get_witness_quorum};
use curlew_messages::{IndexSet, NodeId, Outcomes};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::assignment::IndexedAssignment;
use crate::maintenance::UndecidedTransaction;
use crate::result_budget::compute_batch_bytes;
use crate::tally::BatchTally;
use crate::verifications::{SPARE_SEAT_COUNT, Verifications};

/// A batch from its ordering until it is settled.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenBatch {
    pub(crate) member: MemberId,
    pub(crate) session: u64,
    /// The sequence number of its first submission, which names its answer key. No rule may read it: a
    /// snapshot omits it, as a witness's deposits do not survive a restart either.
    #[serde(skip)]
    pub(crate) first_sequence: Option<u64>,
    /// Whether another of the member's gateway processes has found that of `session` failed.
    pub(crate) is_orphaned: bool,
    pub(crate) ordered_at: Instant,
    /// The time from the ordering to the first acceptance.
    pub(crate) acceptance_delay_ms: Option<u64>,
    pub(crate) size: usize,
    policy_version: u64,
    pub(crate) verifications: Verifications,
    /// The ledger nodes that may send receipts. None may while the ledger nodes are being changed.
    pub(crate) witnesses: Vec<FirmId>,
    /// Once the batch is expiring, the witnesses that have sealed it.
    pub(crate) seals: Option<BTreeSet<FirmId>>,
    is_closed: bool,
    /// The votes of each auditor of the lane on transactions that are neither accepted nor refused. A
    /// gateway may have served their verdicts, and a holder that loses its disk cannot vote again.
    early_votes: BTreeMap<AuditorId, Vote>,
    tally: BatchTally,
    pub(crate) verdicts: Outcomes,
    /// The accepted transactions that never get a verdict.
    pub(crate) written_off: IndexSet,
    // The next four fields track what events have announced.
    false_voters: BTreeSet<AuditorId>,
    announced_accepted_count: usize,
    announced_verdicts: IndexSet,
    has_new_vote: bool,
    /// The transactions that each witness has reported in place of a seal.
    #[serde(with = "curlew_messages::codec::since_v3")]
    reported_receipts: BTreeMap<FirmId, IndexSet>,
    /// Those of `witnesses` that may send vote receipts, and have not sealed them.
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(crate) vote_witnesses: Vec<FirmId>,
    /// The transactions that the holders have archived, which only a job causes before the settlement.
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(crate) archived: IndexSet,
}

/// What the end of a batch's acknowledgements shows.
pub(crate) struct Closing {
    pub(crate) refused_count: usize,
    /// Refused transactions that suspended or lost holders do not account for.
    pub(crate) abandoned_count: usize,
    pub(crate) missing: Vec<(AuditorId, IndexSet)>,
    /// For each holder of an accepted transaction, whether it acknowledged all of those.
    pub(crate) participation: BTreeMap<AuditorId, bool>,
}

impl OpenBatch {
    pub(crate) fn new(
        member: MemberId,
        session: u64,
        size: usize,
        barred: IndexSet,
        policy_version: u64,
        now: Instant,
    ) -> Self {
        Self {
            member,
            session,
            first_sequence: None,
            is_orphaned: false,
            ordered_at: now,
            acceptance_delay_ms: None,
            size,
            policy_version,
            verifications: Verifications::new(Arc::default(), IndexSet::from_size(size) - barred),
            witnesses: Vec::new(),
            seals: None,
            is_closed: false,
            early_votes: BTreeMap::new(),
            tally: BatchTally::default(),
            verdicts: Outcomes::default(),
            written_off: IndexSet::default(),
            false_voters: BTreeSet::new(),
            announced_accepted_count: 0,
            announced_verdicts: IndexSet::default(),
            has_new_vote: false,
            reported_receipts: BTreeMap::new(),
            vote_witnesses: Vec::new(),
            archived: IndexSet::default(),
        }
    }

    pub(crate) fn assign(&mut self, assignment: IndexedAssignment, witnesses: Vec<FirmId>) {
        (self.verifications.assignment, self.witnesses) = (Arc::new(assignment), witnesses);
    }

    /// Returns the process that has submitted the batch.
    pub(crate) fn get_gateway(&self) -> NodeId {
        NodeId::from_replica(self.member, ReplicaId::from_session(self.session))
    }

    pub(crate) fn acceptance(&self) -> Option<Acceptance> {
        self.verifications.get_acceptance()
    }

    pub(crate) fn apply_acknowledgement(&mut self, holder: AuditorId, item: &Acknowledgement) {
        if !self.is_closed {
            self.verifications.add_acknowledgement(holder, item);
        }
    }

    pub(crate) fn apply_attestation(&mut self, substitute: AuditorId, item: &Attestation) {
        if !self.is_closed {
            self.verifications.add_attestation(substitute, item);
        }
    }

    pub(crate) fn apply_seal(&mut self, firm: FirmId) {
        if let Some(seals) = self.seals.as_mut().filter(|_| self.witnesses.contains(&firm)) {
            seals.insert(firm);
            self.reported_receipts.remove(&firm);
        }
    }

    /// Introduces the root of `report`, and counts the acknowledgements of lost holders for those of
    /// its transactions that had 6 holders before the losses. Returns whether any needed them.
    ///
    /// Until `has_seal_timeout_expired`, a transaction that could not be repaired waits for the other
    /// witnesses if they can still refuse it.
    pub(crate) fn apply_receipt_report(
        &mut self,
        report: &ReceiptReport,
        has_seal_timeout_expired: bool,
    ) -> bool {
        let is_unsealed = self.seals.as_ref().is_some_and(|seals| !seals.contains(&report.firm));
        if self.is_closed || !is_unsealed || !self.witnesses.contains(&report.firm) {
            return false;
        }
        self.verifications.introduce_root(report.firm, report.proof_root);
        *self.reported_receipts.entry(report.firm).or_default() |= report.indices;
        let mut indices = report.indices
            & self.verifications.get_revoked()
            & self.verifications.get_stored_before_loss();
        if !has_seal_timeout_expired {
            let spare_count = self.witnesses.len() - get_witness_quorum(self.witnesses.len());
            let irrefutable =
                IndexSet::find_common(self.reported_receipts.values().copied(), spare_count + 1);
            indices = indices - (self.verifications.get_irreparable() - irrefutable);
        }
        self.verifications.irrevocable |= indices;
        !indices.is_empty()
    }

    /// Returns the transactions that are not refused, and whose shares `auditor` must have in its intake log.
    pub(crate) fn get_held(&self, auditor: AuditorId) -> IndexSet {
        let held = self.verifications.get_held(auditor) - self.archived;
        if self.is_closed { held & self.verifications.get_accepted() } else { held }
    }

    /// Whether closing the batch would refuse a transaction that is not barred.
    pub(crate) fn has_undecided_transaction(&self) -> bool {
        !self.is_closed && self.verifications.get_accepted() != self.verifications.admitted
    }

    /// Whether a verdict that the ledger lacks can have a quorum of vote receipts, now or later.
    pub(crate) fn needs_vote_seals(&self) -> bool {
        let spare_count = self.witnesses.len() - get_witness_quorum(self.witnesses.len());
        self.vote_witnesses.len() > spare_count && !self.get_undecided().is_empty()
    }

    /// Marks the batch as expiring, which makes its witnesses stop their receipts and seal it.
    pub(crate) fn expire(&mut self) {
        self.seals.get_or_insert_default();
    }

    /// Whether the batch is expiring, and none of the transactions that closing it would refuse can
    /// have a quorum of receipts.
    pub(crate) fn is_sealed(&self) -> bool {
        self.seals.as_ref().is_some_and(|seals| {
            let missing_count =
                get_witness_quorum(self.witnesses.len()).saturating_sub(seals.len());
            let undecided = self.verifications.admitted - self.verifications.get_accepted();
            let unreceipted = self.reported_receipts.values().map(|&indices| undecided - indices);
            !self.has_undecided_transaction()
                || missing_count == 0
                || IndexSet::find_common(unreceipted, missing_count) == undecided
        })
    }

    /// Counts `vote`, and keeps the part that precedes its transactions' acceptance.
    pub(crate) fn apply_vote(&mut self, auditor: AuditorId, vote: &Vote) {
        let Verifications { assignment, admitted, .. } = &self.verifications;
        let early = (vote.outcomes.indices() & *admitted) - self.verifications.get_accepted();
        if !early.is_empty() && !self.is_closed && assignment.lane_auditors.contains(&auditor) {
            let empty = Vote { outcomes: Outcomes::default(), ..*vote };
            let kept = self.early_votes.entry(auditor).or_insert(empty);
            if (kept.proof_root, kept.policy_version) == (vote.proof_root, vote.policy_version) {
                // A `Voted` event tells gateways that its block holds parts of certificates.
                self.has_new_vote |= !kept.outcomes.merge(&vote.outcomes.select(early)).is_empty();
            }
        }
        self.count_vote(auditor, vote);
    }

    /// Counts the kept votes on the transactions that have been accepted since.
    pub(crate) fn apply_early_votes(&mut self) {
        for (auditor, vote) in std::mem::take(&mut self.early_votes) {
            self.apply_vote(auditor, &vote);
        }
    }

    fn count_vote(&mut self, auditor: AuditorId, vote: &Vote) {
        let Some(acceptance) = self.acceptance().filter(|acceptance| {
            acceptance.proof_root == vote.proof_root && self.policy_version == vote.policy_version
        }) else {
            return;
        };
        // A vote that agrees with a verdict changes nothing.
        let outcomes = vote
            .outcomes
            .select(acceptance.indices - self.written_off)
            .exclude_matches(&self.verdicts);
        let assignment = &self.verifications.assignment;
        let (counted, decided) = self.tally.add_vote(assignment, auditor, &outcomes);
        self.has_new_vote |= !(counted - self.verdicts.indices()).is_empty();
        if !decided.is_empty() {
            self.verdicts.merge(&outcomes.select(decided).to_canonical());
        }
    }

    pub(crate) fn is_fully_acknowledged(&self) -> bool {
        self.verifications.list_missing_holders(self.verifications.admitted).next().is_none()
            && self.verifications.get_revoked().is_empty()
    }

    pub(crate) fn has_missing_seat(&self) -> bool {
        self.verifications.list_missing_holders(self.verifications.get_accepted()).next().is_some()
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.is_closed && self.get_undecided().is_empty()
    }

    /// Returns the number of accepted transactions without a verdict, once the batch is closed and has a verdict.
    pub(crate) fn count_undecided(&self) -> Option<usize> {
        (self.is_closed && !self.verdicts.indices().is_empty()).then(|| self.get_undecided().len())
    }

    fn get_undecided(&self) -> IndexSet {
        self.verifications.get_accepted() - self.verdicts.indices() - self.written_off
    }

    /// Returns the transactions that keep the batch at `first_position` unsettled after its closing.
    pub(crate) fn list_undecided(&self, first_position: u64) -> Vec<UndecidedTransaction> {
        let undecided = self.get_undecided();
        if !self.is_closed || undecided.is_empty() {
            return Vec::new();
        }
        let describe = |index: usize| {
            let committee = self.verifications.assignment.committees[index];
            let is_holder = |&id: &_| self.verifications.get_acknowledged(id).contains(index);
            UndecidedTransaction {
                position: first_position + index as u64,
                generation: self.ordered_at.height,
                committee,
                holders: committee.auditors().into_iter().filter(is_holder).collect(),
            }
        };
        undecided.iter().map(describe).collect()
    }

    /// Whether a transaction is not refused and has fewer than 6 acknowledgements.
    pub(crate) fn has_unstored_transaction(&self) -> bool {
        !self.is_closed && self.verifications.get_stored() != self.verifications.admitted
    }

    /// Stops counting acknowledgements, which refuses every transaction that is not accepted.
    pub(crate) fn close(&mut self, is_suspended: impl Fn(AuditorId) -> bool) -> Closing {
        self.is_closed = true;
        let (admitted, accepted) = (self.verifications.admitted, self.verifications.get_accepted());
        let (mut excused, mut unexcused) = (IndexSet::default(), Vec::new());
        for (holder, indices) in self.verifications.list_missing_holders(admitted - accepted) {
            match is_suspended(holder) {
                true => excused |= indices,
                false => unexcused.push(indices),
            }
        }
        let excused = excused - IndexSet::find_common(unexcused, SPARE_SEAT_COUNT + 1);
        let mut closing = Closing {
            refused_count: self.size - accepted.len(),
            abandoned_count: (admitted - accepted - excused - self.verifications.get_revoked())
                .len(),
            missing: self.verifications.list_missing_holders(accepted).collect(),
            participation: self.verifications.list_backers().map(|id| (id, true)).collect(),
        };
        closing.participation.extend(closing.missing.iter().map(|&(id, _)| (id, false)));
        closing
    }

    /// Returns the acceptance and by how many transactions it grew since the last call, if it did.
    pub(crate) fn take_new_acceptance(&mut self, now: Instant) -> Option<(Acceptance, usize)> {
        let acceptance = self.acceptance()?;
        self.acceptance_delay_ms.get_or_insert(now.time_ms - self.ordered_at.time_ms);
        let new_count = acceptance.indices.len() - self.announced_accepted_count;
        self.announced_accepted_count += new_count;
        (new_count > 0).then_some((acceptance, new_count))
    }

    /// Returns the verdicts since the last call, if a vote was kept, or counted toward a verdict.
    pub(crate) fn take_new_verdicts(&mut self) -> Option<Box<Outcomes>> {
        let new_indices = self.verdicts.indices() - self.announced_verdicts;
        self.announced_verdicts |= new_indices;
        std::mem::take(&mut self.has_new_vote).then(|| Box::new(self.verdicts.select(new_indices)))
    }

    /// Whether the block in execution can have events about the batch.
    pub(crate) fn may_have_events(&self) -> bool {
        let assignment = &self.verifications.assignment;
        !self.is_closed
            || self.has_new_vote
            || (self.tally.list_dissenters(assignment, &self.verdicts))
                .any(|auditor| !self.false_voters.contains(&auditor))
    }

    pub(crate) fn get_max_event_bytes(&self) -> usize {
        compute_batch_bytes(self.size, self.verifications.assignment.holders.len())
    }

    pub(crate) fn take_new_false_voters(&mut self) -> Vec<AuditorId> {
        let dissenters = self.tally.list_dissenters(&self.verifications.assignment, &self.verdicts);
        dissenters.filter(|&auditor| self.false_voters.insert(auditor)).collect()
    }
}
