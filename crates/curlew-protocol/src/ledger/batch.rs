//! The ledger's count of acknowledgements and votes for one batch.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, Digest};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use super::Instant;
use crate::block::Acceptance;
use crate::report::{Acknowledgement, SeatSet, Tally, Vote};
use crate::{ACCEPTANCE_QUORUM, AuditorId, Committee, Draw, IndexSet, Outcomes};

/// The acknowledgements that name one proof root.
#[derive(Serialize, Deserialize)]
struct Candidate {
    proof_root: Digest,
    /// Each auditor backs one candidate, which bounds their number.
    backers: BTreeSet<AuditorId>,
    seats: Vec<SeatSet>,
    accepted: IndexSet,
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
    committees: Vec<Committee>,
    /// Once a candidate has an accepted transaction, it is the only one.
    candidates: Vec<Candidate>,
    is_closed: bool,
    tallies: Vec<Tally>,
    pub(super) verdicts: Outcomes,
    false_voters: BTreeSet<AuditorId>,
    // The remaining fields track what events have not yet announced.
    announced_accepted_count: usize,
    announced_verdicts: IndexSet,
    has_new_vote: bool,
    new_false_voters: Vec<AuditorId>,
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
            committees: Vec::new(),
            candidates: Vec::new(),
            is_closed: false,
            tallies: vec![Tally::default(); size],
            verdicts: Outcomes::default(),
            false_voters: BTreeSet::new(),
            announced_accepted_count: 0,
            announced_verdicts: IndexSet::default(),
            has_new_vote: false,
            new_false_voters: Vec::new(),
        }
    }

    pub(super) fn draw_committees(&mut self, draw: &Draw, first_position: u64) {
        let positions = (first_position..).take(self.size);
        self.committees = positions.map(|position| draw.get_committee(position)).collect();
    }

    pub(super) fn acceptance(&self) -> Option<Acceptance> {
        let candidate = self.candidates.first().filter(|first| !first.accepted.is_empty())?;
        Some(Acceptance { proof_root: candidate.proof_root, indices: candidate.accepted })
    }

    pub(super) fn apply_acknowledgement(
        &mut self,
        auditor: AuditorId,
        &Acknowledgement { proof_root, indices, .. }: &Acknowledgement,
    ) {
        let backs_other_root =
            |other: &Candidate| other.proof_root != proof_root && other.backers.contains(&auditor);
        if self.is_closed
            || self.acceptance().is_some_and(|acceptance| acceptance.proof_root != proof_root)
            || self.candidates.iter().any(backs_other_root)
        {
            return;
        }
        let known = self.candidates.iter().position(|known| known.proof_root == proof_root);
        let candidate_index = known.unwrap_or_else(|| {
            let (backers, accepted) = Default::default();
            let seats = vec![SeatSet::default(); self.size];
            self.candidates.push(Candidate { proof_root, backers, seats, accepted });
            self.candidates.len() - 1
        });
        let candidate = &mut self.candidates[candidate_index];
        candidate.backers.insert(auditor);
        for index in (indices - self.barred).iter() {
            let Some(seat) = self.committees.get(index).and_then(|drawn| drawn.find_seat(auditor))
            else {
                continue;
            };
            candidate.seats[index].insert(seat);
            if candidate.seats[index].len() >= ACCEPTANCE_QUORUM {
                candidate.accepted.insert(index);
            }
        }
        if !candidate.accepted.is_empty() {
            self.candidates.retain(|candidate| candidate.proof_root == proof_root);
        }
    }

    pub(super) fn apply_vote(&mut self, auditor: AuditorId, vote: &Vote) {
        let Some(acceptance) = self.acceptance().filter(|acceptance| {
            acceptance.proof_root == vote.proof_root && self.policy_version == vote.policy_version
        }) else {
            return;
        };
        // A vote that agrees with a verdict changes nothing.
        let outcomes = vote.outcomes.select(acceptance.indices).exclude_matches(&self.verdicts);
        for (index, outcome) in outcomes.iter() {
            let (committee, tally) = (&self.committees[index], &mut self.tallies[index]);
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
        let accepted = self.acceptance().map(|acceptance| acceptance.indices).unwrap_or_default();
        self.is_closed && accepted == self.verdicts.indices()
    }

    /// Whether a transaction is neither accepted nor refused.
    pub(super) fn has_undecided_transaction(&self) -> bool {
        !self.is_closed && self.acceptance().map_or(0, |known| known.indices.len()) < self.size
    }

    /// Returns the holder of each seat that lacks an acknowledgement, and whether the seat's
    /// transaction is accepted.
    pub(super) fn list_missing_holders(&self) -> impl Iterator<Item = (AuditorId, bool)> {
        let best = self.find_best_candidate();
        self.committees.iter().enumerate().flat_map(move |(index, committee)| {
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
        let best = self.find_best_candidate();
        let mut closing = Closing::default();
        let mut missing = BTreeMap::<AuditorId, IndexSet>::new();
        for (index, committee) in self.committees.iter().enumerate() {
            let seats = best.map(|candidate| candidate.seats[index]).unwrap_or_default();
            let absent = committee.seats().filter(|&(seat, _)| !seats.contains(seat));
            if seats.len() == COMMITTEE_SIZE {
                continue;
            } else if seats.len() >= ACCEPTANCE_QUORUM {
                absent.for_each(|(_, auditor)| missing.entry(auditor).or_default().insert(index));
            } else {
                let excused_count = absent.filter(|&(_, auditor)| is_suspended(auditor)).count();
                closing.refused_count += 1;
                closing.abandoned_count += usize::from(
                    seats.len() + excused_count < ACCEPTANCE_QUORUM && !self.barred.contains(index),
                );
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
