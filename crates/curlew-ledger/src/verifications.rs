//! The acknowledgements and attestations of one batch, as the ledger and each witness count them.

use std::collections::BTreeSet;
use std::sync::Arc;

use curlew_crypto::{COMMITTEE_SIZE, Digest, Seat, THRESHOLD};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::AuditorId;
use curlew_messages::report::{Acknowledgement, SeatSet};
use curlew_messages::substitution::{Attestation, SeatMap};
use curlew_messages::{ACCEPTANCE_QUORUM, Assignment, IndexSet};
use serde::{Deserialize, Serialize};

/// With this many acknowledgements of one proof root, another root cannot get 6 for the transaction:
/// only the remaining holders and 3 liars acknowledge it.
const EXCLUSIVE_SEAT_COUNT: usize = COMMITTEE_SIZE + THRESHOLD - ACCEPTANCE_QUORUM;

/// What was verified under one proof root.
#[derive(Serialize, Deserialize)]
struct Candidate {
    proof_root: Digest,
    /// The first auditor that named the root, and whether it did so as a holder.
    starter: (AuditorId, bool),
    backers: BTreeSet<AuditorId>,
    /// By transaction, the seats that their holders acknowledged.
    acknowledged: Vec<SeatSet>,
    /// By transaction, the seats that their holders or substitutes verified.
    verified: Vec<SeatSet>,
    /// The transactions with at least 6 acknowledgements.
    stored: IndexSet,
    /// The stored transactions that lack no verifier.
    accepted: IndexSet,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Verifications {
    pub(crate) assignment: Arc<Assignment>,
    /// The transactions that are not barred.
    pub(crate) admitted: IndexSet,
    /// Once a candidate has a stored transaction, it is the only one.
    candidates: Vec<Candidate>,
}

impl Verifications {
    pub(crate) fn new(assignment: Arc<Assignment>, admitted: IndexSet) -> Self {
        Self { assignment, admitted, candidates: Vec::new() }
    }

    /// Counts the seats of `holder`, and returns whether any was new.
    pub(crate) fn add_acknowledgement(
        &mut self,
        holder: AuditorId,
        item: &Acknowledgement,
    ) -> bool {
        let assignment = self.assignment.clone();
        let find_seat = |index| Some((index, assignment.find_seat(index, holder)?));
        self.add_seats(holder, item.proof_root, true, item.indices.iter().filter_map(find_seat))
    }

    /// Counts the seats that `substitute` verified for committees without its firm, and returns
    /// whether any was new. Seven verified seats, 6 of them acknowledged, are thus of 7 firms.
    pub(crate) fn add_attestation(&mut self, substitute: AuditorId, item: &Attestation) -> bool {
        let assignment = self.assignment.clone();
        let seats =
            item.seats.iter().filter(|&(index, _)| assignment.is_substitute(index, substitute));
        self.add_seats(substitute, item.proof_root, false, seats)
    }

    fn add_seats(
        &mut self,
        auditor: AuditorId,
        proof_root: Digest,
        is_holder: bool,
        seats: impl Iterator<Item = (usize, Seat)>,
    ) -> bool {
        let (admitted, needs_all) = (self.admitted, self.assignment.requires_seven_verifiers());
        let mut seats = seats.filter(|&(index, _)| admitted.contains(index)).peekable();
        let Some(candidate) =
            seats.peek().and_then(|_| self.find_candidate(auditor, proof_root, is_holder))
        else {
            return false;
        };
        candidate.backers.insert(auditor);
        let mut is_new = false;
        for (index, seat) in seats {
            is_new |= candidate.verified[index].insert(seat);
            is_new |= is_holder && candidate.acknowledged[index].insert(seat);
            if candidate.acknowledged[index].len() >= ACCEPTANCE_QUORUM {
                candidate.stored.insert(index);
                if !needs_all || candidate.verified[index].len() == COMMITTEE_SIZE {
                    candidate.accepted.insert(index);
                }
            }
        }
        if !candidate.stored.is_empty() {
            self.candidates.retain(|candidate| candidate.proof_root == proof_root);
        }
        is_new
    }

    /// Each auditor starts at most one candidate as a holder and one as a substitute, which bounds their
    /// number. The two are separate because a member can have honest auditors attest any root. It counts
    /// for every existing one, so a liar cannot void a witness's evidence with another root either.
    fn find_candidate(
        &mut self,
        auditor: AuditorId,
        proof_root: Digest,
        is_holder: bool,
    ) -> Option<&mut Candidate> {
        let can_start = self.candidates.iter().all(|other| {
            other.proof_root != proof_root
                && other.stored.is_empty()
                && other.starter != (auditor, is_holder)
        });
        if can_start {
            let seats = vec![SeatSet::default(); self.assignment.committees.len()];
            let (backers, stored, accepted) = Default::default();
            let (acknowledged, verified) = (seats.clone(), seats);
            self.candidates.push(Candidate {
                proof_root,
                starter: (auditor, is_holder),
                backers,
                acknowledged,
                verified,
                stored,
                accepted,
            });
        }
        self.candidates.iter_mut().find(|candidate| candidate.proof_root == proof_root)
    }

    fn get_chosen_candidate(&self) -> Option<&Candidate> {
        self.candidates.first().filter(|first| !first.stored.is_empty())
    }

    fn find_best_candidate(&self) -> Option<&Candidate> {
        self.candidates.iter().max_by_key(|candidate| candidate.backers.len())
    }

    /// The only root that counts, once a transaction has 6 acknowledgements.
    pub(crate) fn get_proof_root(&self) -> Option<Digest> {
        Some(self.get_chosen_candidate()?.proof_root)
    }

    pub(crate) fn get_stored(&self) -> IndexSet {
        self.get_chosen_candidate().map(|chosen| chosen.stored).unwrap_or_default()
    }

    pub(crate) fn get_accepted(&self) -> IndexSet {
        self.get_chosen_candidate().map(|chosen| chosen.accepted).unwrap_or_default()
    }

    pub(crate) fn get_acceptance(&self) -> Option<Acceptance> {
        let (proof_root, indices) = (self.get_proof_root()?, self.get_accepted());
        (!indices.is_empty()).then_some(Acceptance { proof_root, indices })
    }

    /// Whether the chosen root is the only one that any order of acknowledgements can choose.
    pub(crate) fn is_root_exclusive(&self) -> bool {
        self.get_chosen_candidate().is_some_and(|chosen| {
            self.admitted
                .iter()
                .all(|index| chosen.acknowledged[index].len() >= EXCLUSIVE_SEAT_COUNT)
        })
    }

    /// Returns the unverified seat of each stored transaction among `indices` that has one.
    pub(crate) fn list_unverified_seats(&self, indices: IndexSet) -> SeatMap {
        let Some(chosen) = self.get_chosen_candidate() else { return SeatMap::default() };
        let find_seat = |index: usize| {
            Some((
                index,
                Seat::ALL.into_iter().find(|&seat| !chosen.verified[index].contains(seat))?,
            ))
        };
        ((chosen.stored - chosen.accepted) & indices).iter().filter_map(find_seat).collect()
    }

    /// Returns each transaction's acknowledged seats under the root that most auditors back.
    pub(crate) fn list_acknowledged_seats(&self) -> impl Iterator<Item = SeatSet> {
        let best = self.find_best_candidate();
        let get_seats = move |index| best.map(|best| best.acknowledged[index]).unwrap_or_default();
        (0..self.assignment.committees.len()).map(get_seats)
    }

    /// The auditors behind [`Self::list_acknowledged_seats`].
    pub(crate) fn list_backers(&self) -> impl Iterator<Item = AuditorId> {
        self.find_best_candidate().into_iter().flat_map(|best| &best.backers).copied()
    }
}
