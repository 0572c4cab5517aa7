//! The ledger's count of acknowledgements and votes for one batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_crypto::{COMMITTEE_SIZE, Digest, Seat};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use super::Instant;
use crate::block::Acceptance;
use crate::custody::UndecidedTransaction;
use crate::report::{Acknowledgement, SeatSet, Tally, Vote};
use crate::substitution::{Attestation, SeatMap};
use crate::{ACCEPTANCE_QUORUM, Assignment, AuditorId, IndexSet, Outcomes};

/// The acknowledgements that name one proof root.
#[derive(Serialize, Deserialize)]
struct Candidate {
    proof_root: Digest,
    /// Each auditor backs one candidate, which bounds their number.
    backers: BTreeSet<AuditorId>,
    seats: Vec<SeatSet>,
    /// The transactions with at least 6 acknowledgements.
    stored: IndexSet,
}

impl Candidate {
    /// Returns the one seat that the stored transaction `index` lacks, if it lacks one.
    fn find_missing_seat(&self, index: usize) -> Option<Seat> {
        Seat::ALL.into_iter().find(|&seat| !self.seats[index].contains(seat))
    }
}

/// The progress of the seventh verifiers.
#[derive(Default, Serialize, Deserialize)]
struct Verification {
    /// The transactions that are not accepted before all 7 of their seats are verified.
    incomplete: IndexSet,
    /// The transactions that were stored and incomplete at the end of the previous block.
    previously_waiting: IndexSet,
    announced: IndexSet,
}

/// A batch from its ordering until it is settled.
#[derive(Serialize, Deserialize)]
pub(super) struct OpenBatch {
    pub(super) member: MemberId,
    pub(super) ordered_at: Instant,
    /// The time from the ordering to the first acceptance.
    pub(super) acceptance_delay_ms: Option<u64>,
    pub(super) size: usize,
    barred: IndexSet,
    policy_version: u64,
    assignment: Arc<Assignment>,
    /// Once a candidate has a stored transaction, it is the only one.
    candidates: Vec<Candidate>,
    is_closed: bool,
    tallies: Vec<Tally>,
    pub(super) verdicts: Outcomes,
    /// The accepted transactions that never get a verdict.
    pub(super) written_off: IndexSet,
    false_voters: BTreeSet<AuditorId>,
    // The next 4 fields track what events have not yet announced.
    announced_accepted_count: usize,
    announced_verdicts: IndexSet,
    has_new_vote: bool,
    new_false_voters: Vec<AuditorId>,
    verification: Verification,
}

/// What the end of a batch's acknowledgements shows.
#[derive(Default)]
pub(super) struct Closing {
    pub(super) refused_count: usize,
    /// Refused transactions that suspended holders do not account for.
    pub(super) abandoned_count: usize,
    pub(super) missing: Vec<(AuditorId, IndexSet)>,
    /// For each holder of an accepted transaction, whether it acknowledged all of those.
    pub(super) participation: BTreeMap<AuditorId, bool>,
}

impl OpenBatch {
    pub(super) fn new(
        member: MemberId,
        size: usize,
        barred: IndexSet,
        policy_version: u64,
        now: Instant,
    ) -> Self {
        Self {
            member,
            ordered_at: now,
            acceptance_delay_ms: None,
            size,
            barred,
            policy_version,
            assignment: Arc::default(),
            candidates: Vec::new(),
            is_closed: false,
            tallies: vec![Tally::default(); size],
            verdicts: Outcomes::default(),
            written_off: IndexSet::default(),
            false_voters: BTreeSet::new(),
            announced_accepted_count: 0,
            announced_verdicts: IndexSet::default(),
            has_new_vote: false,
            new_false_voters: Vec::new(),
            verification: Verification::default(),
        }
    }

    pub(super) fn assign(&mut self, assignment: Assignment) {
        if assignment.requires_seven_verifiers() {
            self.verification.incomplete = (0..self.size).collect();
        }
        self.assignment = Arc::new(assignment);
    }

    pub(super) fn acceptance(&self) -> Option<Acceptance> {
        let (proof_root, indices) = (self.get_chosen_candidate()?.proof_root, self.get_accepted());
        (!indices.is_empty()).then_some(Acceptance { proof_root, indices })
    }

    fn get_chosen_candidate(&self) -> Option<&Candidate> {
        self.candidates.first().filter(|first| !first.stored.is_empty())
    }

    fn get_stored(&self) -> IndexSet {
        self.get_chosen_candidate().map(|chosen| chosen.stored).unwrap_or_default()
    }

    fn get_accepted(&self) -> IndexSet {
        self.get_stored() - self.verification.incomplete
    }

    /// The transactions that lack only their seventh verifier.
    pub(super) fn get_waiting(&self) -> IndexSet {
        self.get_stored() & self.verification.incomplete
    }

    pub(super) fn apply_acknowledgement(
        &mut self,
        auditor: AuditorId,
        &Acknowledgement { proof_root, indices, .. }: &Acknowledgement,
    ) {
        let backs_other_root =
            |other: &Candidate| other.proof_root != proof_root && other.backers.contains(&auditor);
        if self.is_closed
            || self.get_chosen_candidate().is_some_and(|chosen| chosen.proof_root != proof_root)
            || self.candidates.iter().any(backs_other_root)
        {
            return;
        }
        let known = self.candidates.iter().position(|known| known.proof_root == proof_root);
        let candidate_index = known.unwrap_or_else(|| {
            let (backers, stored) = Default::default();
            let seats = vec![SeatSet::default(); self.size];
            self.candidates.push(Candidate { proof_root, backers, seats, stored });
            self.candidates.len() - 1
        });
        let candidate = &mut self.candidates[candidate_index];
        candidate.backers.insert(auditor);
        let mut complete = IndexSet::default();
        for index in (indices - self.barred).iter() {
            let Some(seat) =
                self.assignment.committees.get(index).and_then(|drawn| drawn.find_seat(auditor))
            else {
                continue;
            };
            candidate.seats[index].insert(seat);
            if candidate.seats[index].len() >= ACCEPTANCE_QUORUM {
                candidate.stored.insert(index);
            }
            if candidate.seats[index].len() == COMMITTEE_SIZE {
                complete.insert(index);
            }
        }
        if !candidate.stored.is_empty() {
            self.candidates.retain(|candidate| candidate.proof_root == proof_root);
        }
        self.verification.incomplete = self.verification.incomplete - complete;
    }

    /// Counts `attestation` for the transactions whose 6 acknowledgements it completes to 7 distinct
    /// seats, verified by 7 distinct firms under one proof root.
    pub(super) fn apply_attestation(
        &mut self,
        substitute: AuditorId,
        Attestation { proof_root, seats, .. }: &Attestation,
    ) {
        let chosen = self.get_chosen_candidate();
        let chosen = chosen.filter(|chosen| chosen.proof_root == *proof_root && !self.is_closed);
        let Some(chosen) = chosen else { return };
        let complete = (self.get_waiting() & seats.indices()).iter().filter(|&index| {
            seats.get(index) == chosen.find_missing_seat(index)
                && self.assignment.is_substitute(index, substitute)
        });
        self.verification.incomplete = self.verification.incomplete - complete.collect();
    }

    /// Returns the seventh seats that have become late. Call it once for each block. The holders of
    /// a healthy network often acknowledge in two consecutive blocks, so a seat is late in the second.
    pub(super) fn take_late_seats(&mut self) -> Option<SeatMap> {
        let waiting = self.get_waiting();
        let Verification { previously_waiting, announced, .. } = &mut self.verification;
        let late = (std::mem::replace(previously_waiting, waiting) & waiting) - *announced;
        *announced |= late;
        let chosen = self.get_chosen_candidate().filter(|_| !late.is_empty())?;
        late.iter().map(|index| Some((index, chosen.find_missing_seat(index)?))).collect()
    }

    pub(super) fn apply_vote(&mut self, auditor: AuditorId, vote: &Vote) {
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
        for (index, outcome) in outcomes.iter() {
            let (committee, tally) = (&self.assignment.committees[index], &mut self.tallies[index]);
            if !committee.find_seat(auditor).is_some_and(|seat| tally.insert(seat, outcome)) {
                continue;
            }
            let known_verdict = self.verdicts.get(index);
            self.has_new_vote |= known_verdict.is_none();
            let new_verdict = tally.is_verdict(outcome).then_some(outcome);
            let Some(verdict) = known_verdict.or(new_verdict) else { continue };
            self.verdicts.insert(index, verdict);
            let dissenters = tally.get_dissenters(verdict);
            if dissenters.is_empty() {
                continue;
            }
            for (_, voter) in committee.seats().filter(|&(seat, _)| dissenters.contains(seat)) {
                if self.false_voters.insert(voter) {
                    self.new_false_voters.push(voter);
                }
            }
        }
    }

    pub(super) fn is_fully_acknowledged(&self) -> bool {
        let mut indices = (0..self.size).filter(|&index| !self.barred.contains(index));
        let first = self.candidates.first();
        indices.all(|index| first.is_some_and(|first| first.seats[index].len() == COMMITTEE_SIZE))
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_closed && self.get_undecided().is_empty()
    }

    fn get_undecided(&self) -> IndexSet {
        self.get_accepted() - self.verdicts.indices() - self.written_off
    }

    /// Returns the transactions that keep the batch at `first_position` unsettled after its closing.
    pub(super) fn list_undecided(&self, first_position: u64) -> Vec<UndecidedTransaction> {
        let Some(chosen) = self.get_chosen_candidate().filter(|_| self.is_closed) else {
            return Vec::new();
        };
        let describe = |index: usize| {
            let seats = self.committees[index].seats();
            let holders = seats.filter(|&(seat, _)| chosen.seats[index].contains(seat));
            UndecidedTransaction {
                position: first_position + index as u64,
                generation: self.ordered_at.height,
                holders: holders.map(|(_, auditor)| auditor).collect(),
            }
        };
        self.get_undecided().iter().map(describe).collect()
    }

    /// Whether a transaction is not refused and has fewer than 6 acknowledgements.
    pub(super) fn has_unstored_transaction(&self) -> bool {
        !self.is_closed && self.get_stored().len() < self.size
    }

    /// Returns the holder of each seat that lacks an acknowledgement, and whether the seat's
    /// transaction has the other 6.
    pub(super) fn list_missing_holders(&self) -> impl Iterator<Item = (AuditorId, bool)> {
        let best = self.find_best_candidate();
        self.assignment.committees.iter().enumerate().flat_map(move |(index, committee)| {
            let seats = best.map(|candidate| candidate.seats[index]).unwrap_or_default();
            let missing = committee.seats().filter(move |&(seat, _)| !seats.contains(seat));
            missing.map(move |(_, auditor)| (auditor, seats.len() >= ACCEPTANCE_QUORUM))
        })
    }

    fn find_best_candidate(&self) -> Option<&Candidate> {
        self.candidates.iter().max_by_key(|candidate| candidate.backers.len())
    }

    /// Stops counting acknowledgements, which refuses every transaction that is not accepted.
    pub(super) fn close(&mut self, is_suspended: impl Fn(AuditorId) -> bool) -> Closing {
        self.is_closed = true;
        let (best, accepted) = (self.find_best_candidate(), self.get_accepted());
        let mut closing = Closing::default();
        let mut missing = BTreeMap::<AuditorId, IndexSet>::new();
        for (index, committee) in self.assignment.committees.iter().enumerate() {
            let seats = best.map(|candidate| candidate.seats[index]).unwrap_or_default();
            let absent = committee.seats().filter(|&(seat, _)| !seats.contains(seat));
            if seats.len() == COMMITTEE_SIZE {
                continue;
            } else if accepted.contains(index) {
                absent.for_each(|(_, auditor)| missing.entry(auditor).or_default().insert(index));
            } else {
                let excused_count = absent.filter(|&(_, auditor)| is_suspended(auditor)).count();
                closing.refused_count += 1;
                let is_excused =
                    excused_count > 0 && seats.len() + excused_count >= ACCEPTANCE_QUORUM;
                closing.abandoned_count += usize::from(!is_excused && !self.barred.contains(index));
            }
        }
        let backers = best.iter().flat_map(|candidate| &candidate.backers);
        closing.participation.extend(backers.map(|&auditor| (auditor, true)));
        closing.participation.extend(missing.keys().map(|&auditor| (auditor, false)));
        closing.missing = missing.into_iter().collect();
        closing
    }

    /// Returns the acceptance and by how many transactions it grew since the last call, if it did.
    pub(super) fn take_new_acceptance(&mut self, now: Instant) -> Option<(Acceptance, usize)> {
        let acceptance = self.acceptance()?;
        self.acceptance_delay_ms.get_or_insert(now.time_ms - self.ordered_at.time_ms);
        let new_count = acceptance.indices.len() - self.announced_accepted_count;
        self.announced_accepted_count += new_count;
        (new_count > 0).then_some((acceptance, new_count))
    }

    /// Returns the verdicts since the last call, if a vote counted toward any verdict since then.
    pub(super) fn take_new_verdicts(&mut self) -> Option<Box<Outcomes>> {
        let new_indices = self.verdicts.indices() - self.announced_verdicts;
        self.announced_verdicts |= new_indices;
        std::mem::take(&mut self.has_new_vote).then(|| Box::new(self.verdicts.select(new_indices)))
    }

    pub(super) fn take_new_false_voters(&mut self) -> Vec<AuditorId> {
        std::mem::take(&mut self.new_false_voters)
    }
}
