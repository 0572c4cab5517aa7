//! The quorums with which a checkpoint adds up rows. There is one *run* for each pair of firms, and
//! in it each row is reconstructed by its first 4 participating holders outside that pair. Whichever
//! two firms lie, one run is therefore right.

use curlew_crypto::sharing::get_quorum_weights;
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, THRESHOLD};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::Losses;
use curlew_messages::{ACCEPTANCE_QUORUM, Network};
use zeroize::Zeroizing;

use crate::vault::RowInfo;

/// The run whose quorums also give the sums that are dealt in full.
pub(super) const MAIN_RUN: usize = 0;

const ALL_SEATS: usize = (1 << COMMITTEE_SIZE) - 1;

/// The participating holders of one row.
#[derive(Clone, Copy)]
pub(super) struct Holders {
    /// Bit `i` stands for the seat with index `i`.
    seats: usize,
    firm_indices: [usize; COMMITTEE_SIZE],
    /// The seat index of this auditor, if it is among them.
    own_index: Option<usize>,
    /// Whether every holder has the row's value itself. A run takes it from its first holder.
    pub(super) is_public: bool,
}

impl Holders {
    /// Whether every pair of firms leaves a quorum. Otherwise a firm would be in every run, and
    /// could cancel any error there. A public value needs only the holders that its claims need.
    pub(super) fn can_avoid_any_pair(&self) -> bool {
        self.seats.count_ones() as usize
            >= if self.is_public { THRESHOLD } else { ACCEPTANCE_QUORUM }
    }

    pub(super) fn has_own_seat(&self) -> bool {
        self.own_index.is_some()
    }

    /// Whether this auditor is in the quorum of some run. The last of 7 holders is in none.
    pub(super) fn has_own_term(&self) -> bool {
        self.own_index.is_some_and(|index| index < ACCEPTANCE_QUORUM || self.seats != ALL_SEATS)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Participant {
    firm_index: usize,
    /// Its shares of earlier generations are lost.
    first_generation: u64,
}

impl Participant {
    /// An auditor that does not take part.
    const ABSENT: Self = Self { firm_index: usize::MAX, first_generation: u64::MAX };
}

pub(super) struct Quorums {
    auditor: AuditorId,
    /// The firms of the participants, in ascending order.
    pub(super) firms: Vec<FirmId>,
    /// The two indices into `firms` that each run avoids.
    pub(super) runs: Vec<[usize; 2]>,
    /// By auditor.
    participants: Vec<Participant>,
}

/// What avoiding the holders at two seat indices, or at one that is given twice, adds to a weight.
struct Correction {
    seat_indices: [usize; 2],
    weight: Element,
}

impl Quorums {
    pub(super) fn new(
        network: &Network,
        auditor: AuditorId,
        participants: &[AuditorId],
        losses: &Losses,
    ) -> Self {
        let mut firms: Vec<_> =
            participants.iter().filter_map(|&id| network.get_firm(id)).collect();
        firms.sort_unstable();
        firms.dedup();
        let participants = Vec::from_iter(network.auditor_records().map(|(id, record, _)| {
            let firm_index =
                participants.binary_search(&id).and_then(|_| firms.binary_search(&record.firm));
            let first_generation = losses.get_first_generation(id);
            firm_index.map_or(Participant::ABSENT, |firm_index| Participant {
                firm_index,
                first_generation,
            })
        }));
        let runs =
            (0..firms.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
        Self { auditor, runs: runs.collect(), participants, firms }
    }

    /// Whether `dealer` is outside the two firms that `run` avoids.
    pub(super) fn is_in_run(&self, dealer: AuditorId, run: usize) -> bool {
        let participant = self.get_participant(dealer);
        participant != Participant::ABSENT && !self.runs[run].contains(&participant.firm_index)
    }

    /// Every scan calls this for every row, so it has no branch that depends on the row.
    pub(super) fn find_holders(&self, info: &RowInfo) -> Holders {
        let (mut seats, mut own_seats, mut firm_indices) = (0, 0, [0; COMMITTEE_SIZE]);
        for (seat, auditor) in info.committee.seats() {
            let participant = self.get_participant(auditor);
            let is_live =
                info.holders.contains(seat) & (info.generation >= participant.first_generation);
            seats |= usize::from(is_live) << seat.index();
            own_seats |= usize::from(is_live & (auditor == self.auditor)) << seat.index();
            firm_indices[seat.index()] = participant.firm_index;
        }
        let own_index = (own_seats != 0).then_some(own_seats.trailing_zeros() as usize);
        Holders { seats, firm_indices, own_index, is_public: false }
    }

    /// Returns the weight of this auditor's share of a row in `run`.
    pub(super) fn get_weight(&self, holders: &Holders, run: usize) -> Element {
        let [first, second] = self.runs[run];
        let avoided = (holders.firm_indices.iter().enumerate())
            .map(|(index, &firm)| usize::from((firm == first) | (firm == second)) << index);
        let seats = holders.seats & !avoided.sum::<usize>();
        holders.own_index.map_or(Element::ZERO, |index| match holders.is_public {
            true => (seats.trailing_zeros() as usize == index).into(),
            false => get_quorum_weights(seats)[index],
        })
    }

    /// Returns the corrections that are not zero for the seat `own_index` among the holders `seats`.
    fn list_corrections(seats: usize, own_index: usize) -> Vec<Correction> {
        let get_weight =
            |avoided_seats: usize| get_quorum_weights(seats & !avoided_seats)[own_index];
        let others =
            || (0..COMMITTEE_SIZE).filter(|&index| index != own_index && seats >> index & 1 == 1);
        let mut corrections = Vec::new();
        for first in others() {
            let single = get_weight(1 << first) - get_weight(0);
            corrections.push(Correction { seat_indices: [first; 2], weight: single });
            corrections.extend(others().take_while(|&second| second < first).map(|second| {
                let joint = get_weight(1 << first | 1 << second) - get_weight(1 << second);
                Correction { seat_indices: [first, second], weight: joint - single }
            }));
        }
        corrections.retain(|correction| correction.weight != Element::ZERO);
        corrections
    }

    fn get_participant(&self, auditor: AuditorId) -> Participant {
        self.participants.get(usize::from(auditor.0)).copied().unwrap_or(Participant::ABSENT)
    }
}

/// One auditor's terms of all runs. A row's weight depends only on which of its holders a run
/// avoids, so it is the weight without avoidance, plus a correction for each avoided holder, plus one
/// for the two together. A row thus costs at most 16 products, whatever the number of firms.
pub(super) struct RunSums<'a> {
    quorums: &'a Quorums,
    /// By set of holders' seats and own seat index.
    corrections: Vec<[Vec<Correction>; COMMITTEE_SIZE]>,
    /// A matrix of corrections by pair of firms, with those of single firms on its diagonal. The
    /// uncorrected sum follows.
    words: Zeroizing<Vec<Element>>,
}

impl<'a> RunSums<'a> {
    pub(super) fn new(quorums: &'a Quorums) -> Self {
        let word_count = 2 * (quorums.firms.len().pow(2) + 1);
        let corrections = (0..=ALL_SEATS)
            .map(|seats| std::array::from_fn(|index| Quorums::list_corrections(seats, index)));
        Self {
            quorums,
            corrections: corrections.collect(),
            words: vec![Element::ZERO; word_count].into(),
        }
    }

    /// Adds this auditor's `share` of a row's value to every run.
    pub(super) fn add_share(&mut self, holders: &Holders, share: Extension) {
        let Some(own_index) = holders.own_index else { return };
        let firm_count = self.quorums.firms.len();
        let sums = Extension::from_words_mut(&mut self.words);
        if holders.is_public {
            for (run, [first, second]) in self.quorums.runs.iter().enumerate() {
                sums[first * firm_count + second] += share * self.quorums.get_weight(holders, run);
            }
            return;
        }
        sums[firm_count * firm_count] += share * get_quorum_weights(holders.seats)[own_index];
        for correction in &self.corrections[holders.seats][own_index] {
            let [row, column] = correction.seat_indices.map(|index| holders.firm_indices[index]);
            sums[row * firm_count + column] += share * correction.weight;
        }
    }

    /// Returns this auditor's term of each run.
    pub(super) fn list_terms(&self) -> impl Iterator<Item = Extension> {
        let (sums, firm_count) = (Extension::from_words(&self.words), self.quorums.firms.len());
        self.quorums.runs.iter().enumerate().map(move |(run, &[first, second])| {
            let cells = [
                (firm_count, 0),
                (first, first),
                (second, second),
                (first, second),
                (second, first),
            ];
            let term = cells.into_iter().map(|(row, column)| sums[row * firm_count + column]).sum();
            if self.quorums.is_in_run(self.quorums.auditor, run) { term } else { Extension::ZERO }
        })
    }
}
