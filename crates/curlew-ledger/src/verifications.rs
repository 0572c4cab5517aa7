//! The acknowledgements and attestations of one batch, as the ledger and each witness count them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::report::Acknowledgement;
use curlew_messages::substitution::{Attestation, SeatMap};
use curlew_messages::{ACCEPTANCE_QUORUM, IndexSet};
use serde::{Deserialize, Serialize};

use crate::assignment::{HolderSets, IndexedAssignment};

/// The seats of a stored transaction that may lack an acknowledgement.
pub(crate) const SPARE_SEAT_COUNT: usize = COMMITTEE_SIZE - ACCEPTANCE_QUORUM;
/// With this many acknowledgements of one proof root, another root cannot get 6 for the transaction:
/// only the remaining holders and 3 liars acknowledge it.
const EXCLUSIVE_SEAT_COUNT: usize = COMMITTEE_SIZE + THRESHOLD - ACCEPTANCE_QUORUM;
/// The [`Candidate::starter`] of a root that a witness has introduced. No auditor has this identifier.
const WITNESS_STARTER: (AuditorId, bool) = (AuditorId(u16::MAX), false);

/// What was verified under one proof root.
#[derive(Serialize, Deserialize)]
struct Candidate {
    proof_root: Digest,
    /// The first auditor that named the root, and whether it did so as a holder.
    starter: (AuditorId, bool),
    backers: BTreeSet<AuditorId>,
    /// The seats that their holders acknowledged.
    acknowledged: HolderSets,
    /// The seats that their holders or substitutes verified.
    verified: HolderSets,
    /// The transactions with at least 6 acknowledgements.
    stored: IndexSet,
    /// The stored transactions that lack no verifier, whether or not their holders are lost.
    accepted: IndexSet,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Verifications {
    pub(crate) assignment: Arc<IndexedAssignment>,
    /// The transactions that are not barred.
    pub(crate) admitted: IndexSet,
    /// Once a candidate has a stored transaction, it is the only one.
    candidates: Vec<Candidate>,
    /// By holder, the block that recorded the loss of its shares. It still counts as a verifier.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(crate) lost_holders: BTreeMap<AuditorId, u64>,
    /// The transactions for which those holders' acknowledgements count, because they were accepted or
    /// receipted before the loss was known.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(crate) irrevocable: IndexSet,
    /// The witnesses that have introduced a root.
    #[serde(with = "curlew_messages::codec::since_v3")]
    reporting_witnesses: BTreeSet<FirmId>,
    /// By holder, the lowest height in its reports that acknowledge the batch.
    #[serde(with = "curlew_messages::codec::since_v3")]
    acknowledgement_heights: BTreeMap<AuditorId, u64>,
}

impl Verifications {
    pub(crate) fn new(assignment: Arc<IndexedAssignment>, admitted: IndexSet) -> Self {
        Self { assignment, admitted, ..Self::default() }
    }

    /// Stops counting the acknowledgements of `auditor` toward acceptances from the block at `height` on.
    pub(crate) fn record_loss(&mut self, auditor: AuditorId, height: u64) {
        if self.assignment.find_holder(auditor).is_some() {
            self.irrevocable |= self.get_accepted();
            self.lost_holders.entry(auditor).or_insert(height);
        }
    }

    /// Records that `holder` has acknowledged the batch when its latest block was at `height`.
    pub(crate) fn record_acknowledgement_height(&mut self, holder: AuditorId, height: u64) {
        if self.assignment.find_holder(holder).is_some() {
            let lowest = self.acknowledgement_heights.entry(holder).or_insert(height);
            *lowest = height.min(*lowest);
        }
    }

    /// Returns the transactions that 6 holders had acknowledged by a block that precedes the losses of all 6.
    /// An honest witness receipts no other revoked transaction, because it counts an acknowledgement only once
    /// it has the holder's latest block.
    pub(crate) fn get_stored_before_loss(&self) -> IndexSet {
        let mut stored = IndexSet::default();
        for &loss_height in self.lost_holders.values() {
            let intact = self.acknowledgement_heights.iter().filter(|&(holder, &height)| {
                height < loss_height
                    && self.lost_holders.get(holder).is_none_or(|&it| it >= loss_height)
            });
            let held = intact.map(|(&holder, _)| self.get_acknowledged(holder));
            stored |= IndexSet::find_common(held, ACCEPTANCE_QUORUM);
        }
        stored
    }

    /// Returns the transactions that `holder` has acknowledged under the root that most auditors back.
    pub(crate) fn get_acknowledged(&self, holder: AuditorId) -> IndexSet {
        let found = self.find_best_candidate().zip(self.assignment.find_holder(holder));
        found.map(|(best, (holder_index, _))| best.acknowledged[holder_index]).unwrap_or_default()
    }

    /// Like [`Self::get_acknowledged`], but empty if the ledger has recorded a loss of `holder`.
    pub(crate) fn get_held(&self, holder: AuditorId) -> IndexSet {
        match self.lost_holders.contains_key(&holder) {
            true => IndexSet::default(),
            false => self.get_acknowledged(holder),
        }
    }

    /// Returns the transactions that have 6 acknowledgements only with some that no longer count.
    pub(crate) fn get_revoked(&self) -> IndexSet {
        self.select_revoked(ACCEPTANCE_QUORUM)
    }

    /// Returns the revoked transactions that have too few holders for a verdict or a repair.
    pub(crate) fn get_irreparable(&self) -> IndexSet {
        self.select_revoked(THRESHOLD)
    }

    /// Returns the revoked transactions with fewer than `min_holder_count` holders.
    fn select_revoked(&self, min_holder_count: usize) -> IndexSet {
        if self.lost_holders.is_empty() {
            return IndexSet::default();
        }
        let missing = self.assignment.holders.iter().map(|&(id, seats)| seats - self.get_held(id));
        (self.get_stored() & IndexSet::find_common(missing, COMMITTEE_SIZE - min_holder_count + 1))
            - self.irrevocable
    }

    /// Counts the seats of `holder`, and returns whether any was new.
    pub(crate) fn add_acknowledgement(
        &mut self,
        holder: AuditorId,
        item: &Acknowledgement,
    ) -> bool {
        let Some((holder_index, held)) = self.assignment.find_holder(holder) else { return false };
        self.add_seats(holder, item.proof_root, true, [(holder_index, item.indices & held)])
    }

    /// Counts the seats that `substitute` verified for committees without its firm, and returns
    /// whether any was new. Seven verified seats, 6 of them acknowledged, are thus of 7 firms.
    pub(crate) fn add_attestation(&mut self, substitute: AuditorId, item: &Attestation) -> bool {
        let assignment = &self.assignment;
        if !assignment.lane_auditors.contains(&substitute) {
            return false;
        }
        let mut sets = assignment.create_holder_sets();
        let (_, held) = assignment.find_holder(substitute).unwrap_or_default();
        for (index, seat) in item.seats.iter() {
            if let Some(committee) =
                assignment.committees.get(index).filter(|_| !held.contains(index))
            {
                let holder = committee.auditors()[seat.index()];
                sets[assignment.find_holder(holder).expect("it has a seat").0].insert(index);
            }
        }
        self.add_seats(substitute, item.proof_root, false, sets.into_iter().enumerate())
    }

    /// Counts `seats`, each of which is a holder's index with some of its transactions.
    fn add_seats(
        &mut self,
        auditor: AuditorId,
        proof_root: Digest,
        is_holder: bool,
        seats: impl IntoIterator<Item = (usize, IndexSet)>,
    ) -> bool {
        let (admitted, assignment) = (self.admitted, self.assignment.clone());
        let seats = seats.into_iter().map(|(holder_index, set)| (holder_index, set & admitted));
        let mut seats = seats.filter(|(_, indices)| !indices.is_empty()).peekable();
        let Some(Candidate { backers, acknowledged, verified, stored, accepted, .. }) =
            seats.peek().and_then(|_| self.find_candidate(auditor, proof_root, is_holder))
        else {
            return false;
        };
        backers.insert(auditor);
        let mut is_new = false;
        for (holder_index, indices) in seats {
            let counted = if is_holder { &mut *acknowledged } else { &mut *verified };
            is_new |= !(indices - counted[holder_index]).is_empty();
            counted[holder_index] |= indices;
            verified[holder_index] |= indices;
        }
        if is_new && backers.len() >= ACCEPTANCE_QUORUM {
            *stored = admitted - assignment.find_incomplete::<SPARE_SEAT_COUNT>(acknowledged);
            *accepted = match assignment.requires_seven_verifiers() {
                true if !stored.is_empty() => *stored - assignment.find_incomplete::<0>(verified),
                _ => *stored,
            };
        }
        if !stored.is_empty() {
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
        if self.candidates.iter().all(|other| other.starter != (auditor, is_holder)) {
            self.start_candidate(proof_root, (auditor, is_holder));
        }
        self.candidates.iter_mut().find(|candidate| candidate.proof_root == proof_root)
    }

    /// Lets each witness start one candidate, so that its evidence counts although every auditor in it has
    /// started another.
    pub(crate) fn introduce_root(&mut self, witness: FirmId, proof_root: Digest) {
        if self.reporting_witnesses.insert(witness) {
            self.start_candidate(proof_root, WITNESS_STARTER);
        }
    }

    /// Adds a candidate for `proof_root`, unless it has one or another root is chosen.
    fn start_candidate(&mut self, proof_root: Digest, starter: (AuditorId, bool)) {
        if self.candidates.iter().all(|it| it.proof_root != proof_root && it.stored.is_empty()) {
            let seats = self.assignment.create_holder_sets();
            let (backers, stored, accepted) = Default::default();
            let (acknowledged, verified) = (seats.clone(), seats);
            self.candidates.push(Candidate {
                proof_root,
                starter,
                backers,
                acknowledged,
                verified,
                stored,
                accepted,
            });
        }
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
            - self.get_revoked()
    }

    pub(crate) fn get_acceptance(&self) -> Option<Acceptance> {
        let (proof_root, indices) = (self.get_proof_root()?, self.get_accepted());
        (!indices.is_empty()).then_some(Acceptance { proof_root, indices })
    }

    /// Whether the chosen root is the only one that any order of acknowledgements can choose.
    pub(crate) fn is_root_exclusive(&self) -> bool {
        self.get_chosen_candidate().is_some_and(|chosen| {
            const SPARE_COUNT: usize = COMMITTEE_SIZE - EXCLUSIVE_SEAT_COUNT;
            let incomplete = self.assignment.find_incomplete::<SPARE_COUNT>(&chosen.acknowledged);
            (incomplete & self.admitted).is_empty()
        })
    }

    /// Returns the unverified seat of each stored transaction among `indices` that has one.
    pub(crate) fn list_unverified_seats(&self, indices: IndexSet) -> SeatMap {
        let Some(chosen) = self.get_chosen_candidate() else { return SeatMap::default() };
        let waiting = (chosen.stored - chosen.accepted) & indices;
        let mut seats = BTreeMap::new();
        for (holder, missing) in self.assignment.list_missing(&chosen.verified) {
            let find_seat = |index| Some((index, self.assignment.find_seat(index, holder)?));
            seats.extend((missing & waiting).iter().filter_map(find_seat));
        }
        seats.into_iter().collect()
    }

    /// Returns, in ascending order, the holders that have not acknowledged some of `indices` under the
    /// root that most auditors back, each with those transactions.
    pub(crate) fn list_missing_holders(
        &self,
        indices: IndexSet,
    ) -> impl Iterator<Item = (AuditorId, IndexSet)> {
        let acknowledged = self.find_best_candidate().map_or(&[][..], |best| &best.acknowledged);
        (self.assignment.list_missing(acknowledged))
            .map(move |(holder, missing)| (holder, missing & indices))
            .filter(|(_, missing)| !missing.is_empty())
    }

    /// The auditors behind the root that most auditors back.
    pub(crate) fn list_backers(&self) -> impl Iterator<Item = AuditorId> {
        self.find_best_candidate().into_iter().flat_map(|best| &best.backers).copied()
    }
}
