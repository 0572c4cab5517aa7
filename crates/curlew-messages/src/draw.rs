//! The committee draw: 7 distinct firms, independently for every ledger position, and one eligible
//! auditor in each.
//!
//! For a new transaction that auditor is the firm's auditor of the batch's *lane*, so that a block
//! involves few auditors however many there are. Checkpoints draw the auditors independently too. A
//! committee has the same distribution either way. See journal/lanes.md.

use curlew_crypto::{COMMITTEE_SIZE, Digest, Hasher, Seat};
use serde::{Deserialize, Serialize};

use crate::ids::MAX_FIRM_COUNT;
use crate::roster::Status;
use crate::substitution::{MIN_SUBSTITUTION_FIRM_COUNT, requires_all_seats};
use crate::{AuditorId, Network};

const DRAW_BATCH_SIZE: usize = 64;
/// A block has one lane for each so many transactions. It bounds the time that a holder needs to
/// verify a block's shares to about 12 ms.
const LANE_SIZE: u64 = 2048;

/// The holders of one transaction, by seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Committee([AuditorId; COMMITTEE_SIZE]);

impl From<[AuditorId; COMMITTEE_SIZE]> for Committee {
    #[inline]
    fn from(auditors: [AuditorId; COMMITTEE_SIZE]) -> Self {
        Self(auditors)
    }
}

impl Committee {
    /// Returns the seat of `auditor`, if it has one.
    pub fn find_seat(&self, auditor: AuditorId) -> Option<Seat> {
        // Without an early exit there is no branch to mispredict, and every acknowledgement, answer
        // and vote comes through here.
        let matches =
            self.0.iter().rev().fold(0u8, |mask, &holder| mask << 1 | u8::from(holder == auditor));
        Seat::ALL.get(matches.trailing_zeros() as usize).copied()
    }

    /// The holders, by seat index.
    pub fn auditors(&self) -> [AuditorId; COMMITTEE_SIZE] {
        self.0
    }

    /// The numbers of the holders' ids, by seat index.
    pub fn to_numbers(&self) -> [u16; COMMITTEE_SIZE] {
        self.0.map(|auditor| auditor.0)
    }

    /// Every seat with its holder.
    pub fn seats(&self) -> impl Iterator<Item = (Seat, AuditorId)> + use<> {
        Seat::ALL.into_iter().zip(self.0)
    }
}

/// The committees of the transactions that one block ordered.
#[derive(Clone, Debug)]
pub struct Draw {
    beacon: Digest,
    candidates_by_firm: Vec<Vec<AuditorId>>,
    /// One auditor of each firm that has an active one, suspended or not. Empty without a lane.
    lane_auditors: Vec<AuditorId>,
    requires_all_seats: bool,
}

/// The auditors of one batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// The holders of each transaction.
    pub committees: Vec<Committee>,
    /// The lane's auditor of each firm. Those outside a committee are its substitutes.
    pub lane_auditors: Vec<AuditorId>,
    /// [`requires_all_seats`] at the roster of the ordering block.
    #[serde(with = "crate::codec::since_v3")]
    pub requires_all_seats: bool,
}

impl Assignment {
    /// Whether a transaction needs all 7 seats verified. Suspensions do not change that, or
    /// accomplices could lower the requirement by staying silent.
    pub fn requires_seven_verifiers(&self) -> bool {
        self.requires_all_seats || self.lane_auditors.len() >= MIN_SUBSTITUTION_FIRM_COUNT
    }

    /// Returns the seat of `auditor` for transaction `index`, if it has one.
    pub fn find_seat(&self, index: usize, auditor: AuditorId) -> Option<Seat> {
        self.committees.get(index)?.find_seat(auditor)
    }

    /// Whether `auditor` is the lane's auditor of a firm that has no seat for transaction `index`.
    pub fn is_substitute(&self, index: usize, auditor: AuditorId) -> bool {
        self.committees.get(index).is_some_and(|committee| committee.find_seat(auditor).is_none())
            && self.lane_auditors.contains(&auditor)
    }
}

/// Returns the lane of the batch at `first_position`, in a block that ends before `next_position`.
pub fn get_lane(first_position: u64, next_position: u64) -> u64 {
    next_position.saturating_sub(first_position + 1) / LANE_SIZE
}

/// The draws of one block's lanes.
pub struct LaneDraws<'a> {
    network: &'a Network,
    beacon: Digest,
    suspended: Vec<AuditorId>,
    next_position: u64,
    /// The lane that was last asked for. A lane's batches are consecutive.
    latest: Option<(u64, Draw)>,
}

impl<'a> LaneDraws<'a> {
    /// Prepares the draws of one block.
    pub fn new(
        network: &'a Network,
        beacon: Digest,
        suspended: Vec<AuditorId>,
        next_position: u64,
    ) -> Self {
        Self { network, beacon, suspended, next_position, latest: None }
    }

    /// Returns the draw of the block's batch at `first_position`.
    pub fn get_draw(&mut self, first_position: u64) -> &Draw {
        let lane = get_lane(first_position, self.next_position);
        self.latest.take_if(|(latest_lane, _)| *latest_lane != lane);
        let create = || (lane, Draw::for_lane(self.network, self.beacon, &self.suspended, lane));
        &self.latest.get_or_insert_with(create).1
    }
}

/// The auditors from which a firm's holder is drawn: those that are not suspended, if there are any.
struct FirmCandidates {
    auditors: Vec<AuditorId>,
    is_suspended: bool,
}

fn list_firm_candidates(network: &Network, suspended: &[AuditorId]) -> Vec<FirmCandidates> {
    let mut firms = vec![(Vec::new(), Vec::new()); network.firm_records().len()];
    for (id, auditor, _) in network.auditor_records().filter(|it| it.2 == Status::Active) {
        let (eligible, ineligible) = &mut firms[usize::from(auditor.firm.0)];
        if suspended.binary_search(&id).is_ok() { ineligible } else { eligible }.push(id);
    }
    let firms = firms.into_iter().map(|(eligible, ineligible)| {
        let is_suspended = eligible.is_empty();
        FirmCandidates { auditors: if is_suspended { ineligible } else { eligible }, is_suspended }
    });
    firms.filter(|firm| !firm.auditors.is_empty()).collect()
}

impl Draw {
    /// Prepares an independent draw from a block's beacon and a sorted list of `suspended` auditors.
    /// `network` must be at the roster version that the block's header names.
    pub fn new(network: &Network, beacon: Digest, suspended: &[AuditorId]) -> Self {
        Self::from_firms(beacon, list_firm_candidates(network, suspended))
    }

    /// Like [`Self::new`], for the batches of one `lane`. The beacon selects each firm's auditor of
    /// lane 0, and the following lanes take the firm's following auditors.
    pub fn for_lane(network: &Network, beacon: Digest, suspended: &[AuditorId], lane: u64) -> Self {
        if !network.has_lanes() {
            return Self::new(network, beacon, suspended);
        }
        let mut firms = list_firm_candidates(network, suspended);
        for (FirmCandidates { auditors, .. }, firm_index) in firms.iter_mut().zip(0u8..) {
            let hasher = Hasher::new("draw/lane").chain(beacon).chain([firm_index]);
            let first = extract_digit(&mut split_digest(hasher.finish())[0], auditors.len());
            *auditors = vec![auditors[(first + lane as usize) % auditors.len()]];
        }
        let lane_auditors = firms.iter().map(|firm| firm.auditors[0]).collect();
        let requires_all_seats = requires_all_seats(network, firms.len());
        Self { lane_auditors, requires_all_seats, ..Self::from_firms(beacon, firms) }
    }

    fn from_firms(beacon: Digest, mut firms: Vec<FirmCandidates>) -> Self {
        // A committee always has 7 firms: wholly suspended ones fill in when too few remain.
        let mut vacancies = firms.iter().filter(|firm| !firm.is_suspended).count()..COMMITTEE_SIZE;
        firms.retain(|firm| !firm.is_suspended || vacancies.next().is_some());
        let candidates_by_firm = firms.into_iter().map(|firm| firm.auditors).collect();
        Self { beacon, candidates_by_firm, lane_auditors: Vec::new(), requires_all_seats: false }
    }

    /// The lane's auditor of each firm.
    pub fn lane_auditors(&self) -> &[AuditorId] {
        &self.lane_auditors
    }

    /// Draws the committees of the `size` transactions from `first_position` on.
    pub fn assign_batch(&self, first_position: u64, size: usize) -> Assignment {
        let positions = (first_position..).take(size);
        Assignment {
            committees: positions.map(|position| self.get_committee(position)).collect(),
            lane_auditors: self.lane_auditors.clone(),
            requires_all_seats: self.requires_all_seats,
        }
    }

    /// Returns the committee of the transaction at `position`.
    pub fn get_committee(&self, position: u64) -> Committee {
        let [firm_fraction, auditor_fraction] = self.draw_fractions(position);
        self.select_auditors(self.select_firms(firm_fraction), auditor_fraction)
    }

    /// Returns those of `positions` whose committees include `auditor`, with their committees.
    pub fn list_committees_of(
        &self,
        auditor: AuditorId,
        positions: &[u64],
    ) -> Vec<(u64, Committee)> {
        let mut committees = Vec::new();
        let firm = self.candidates_by_firm.iter().position(|firm| firm.contains(&auditor));
        let Some(firm) = firm else { return committees };
        let mut fractions = Vec::with_capacity(DRAW_BATCH_SIZE);
        for positions in positions.chunks(DRAW_BATCH_SIZE) {
            // Consecutive hashes overlap in the processor.
            fractions.extend(positions.iter().map(|&position| self.draw_fractions(position)));
            for (&position, [firm_fraction, auditor_fraction]) in
                positions.iter().zip(fractions.drain(..))
            {
                if self.includes_firm(firm_fraction, firm) {
                    let committee =
                        self.select_auditors(self.select_firms(firm_fraction), auditor_fraction);
                    committees.extend(committee.find_seat(auditor).map(|_| (position, committee)));
                }
            }
        }
        committees
    }

    /// Returns the randomness for the firms, and for their auditors.
    #[inline]
    fn draw_fractions(&self, position: u64) -> [u128; 2] {
        split_digest(Hasher::new("draw").chain(self.beacon).chain(position.to_le_bytes()).finish())
    }

    /// A partial Fisher-Yates shuffle of the firms. The first 7 are the committee's.
    #[inline]
    fn select_firms(&self, mut fraction: u128) -> [u8; MAX_FIRM_COUNT] {
        let (firm_count, mut firms) =
            (self.candidates_by_firm.len(), std::array::from_fn(|index| index as u8));
        for index in 0..COMMITTEE_SIZE {
            firms.swap(index, index + extract_digit(&mut fraction, firm_count - index));
        }
        firms
    }

    /// Whether [`Self::select_firms`] selects `firm`. It follows that one firm through the shuffle.
    #[inline]
    fn includes_firm(&self, mut fraction: u128, mut firm: usize) -> bool {
        let (firm_count, mut is_selected) = (self.candidates_by_firm.len(), false);
        for index in 0..COMMITTEE_SIZE {
            let selected = index + extract_digit(&mut fraction, firm_count - index);
            is_selected |= selected == firm;
            firm = if firm == index { selected } else { firm };
        }
        is_selected
    }

    #[inline]
    fn select_auditors(&self, firms: [u8; MAX_FIRM_COUNT], mut fraction: u128) -> Committee {
        let mut auditors = [AuditorId(0); COMMITTEE_SIZE];
        for (auditor, &firm) in auditors.iter_mut().zip(&firms) {
            let candidates = &self.candidates_by_firm[usize::from(firm)];
            *auditor = candidates[extract_digit(&mut fraction, candidates.len())];
        }
        Committee(auditors)
    }
}

#[inline]
fn split_digest(Digest(bytes): Digest) -> [u128; 2] {
    let halves = bytes.as_chunks().0;
    [halves[0], halves[1]].map(u128::from_le_bytes)
}

/// Reads `fraction` as a number in [0, 1), multiplies it by `radix`, keeps the fractional part and
/// returns the integer part. The product of a draw's radixes is below 2^65, so its digits are within
/// 2^-63 of uniform.
fn extract_digit(fraction: &mut u128, radix: usize) -> usize {
    let radix = radix as u128;
    let low = u128::from(*fraction as u64) * radix;
    let high = (*fraction >> 64) * radix + (low >> 64);
    *fraction = fraction.wrapping_mul(radix);
    (high >> 64) as usize
}
