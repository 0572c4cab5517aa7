//! The committee draw: 7 distinct firms, then one eligible auditor in each, independently for
//! every ledger position.

use curlew_crypto::{COMMITTEE_SIZE, Digest, Hasher, Seat};
use serde::{Deserialize, Serialize};

use crate::genesis::MAX_FIRM_COUNT;
use crate::roster::Status;
use crate::substitution::MIN_SUBSTITUTION_FIRM_COUNT;
use crate::{AuditorId, Network};

const DRAW_BATCH_SIZE: usize = 64;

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
    /// The firms with an active auditor, suspended or not.
    firm_count: usize,
}

impl Draw {
    /// Prepares the draw of a block from its beacon and its sorted list of suspended auditors.
    /// `network` must be at the roster version that the block's header names.
    pub fn new(network: &Network, beacon: Digest, suspended: &[AuditorId]) -> Self {
        let mut firms = vec![(Vec::new(), Vec::new()); network.firm_records().len()];
        for (id, auditor, _) in network.auditor_records().filter(|it| it.2 == Status::Active) {
            let (eligible, ineligible) = &mut firms[usize::from(auditor.firm.0)];
            if suspended.binary_search(&id).is_ok() { ineligible } else { eligible }.push(id);
        }
        firms.retain(|(eligible, ineligible)| !eligible.is_empty() || !ineligible.is_empty());
        let firm_count = firms.len();
        // A committee always has 7 firms: wholly suspended ones fill in when too few remain.
        let eligible_firm_count = firms.iter().filter(|firm| !firm.0.is_empty()).count();
        let mut vacancies = eligible_firm_count..COMMITTEE_SIZE;
        let candidates_by_firm = firms.into_iter().filter_map(|(eligible, ineligible)| {
            if eligible.is_empty() { vacancies.next().map(|_| ineligible) } else { Some(eligible) }
        });
        Self { beacon, candidates_by_firm: candidates_by_firm.collect(), firm_count }
    }

    /// Whether a transaction needs all 7 seats verified. Suspensions do not change that, or
    /// accomplices could lower the requirement by staying silent.
    pub(crate) fn requires_seven_verifiers(&self) -> bool {
        self.firm_count >= MIN_SUBSTITUTION_FIRM_COUNT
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
        let Digest(bytes) =
            Hasher::new("draw").chain(self.beacon).chain(position.to_le_bytes()).finish();
        let halves = bytes.as_chunks().0;
        [halves[0], halves[1]].map(u128::from_le_bytes)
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
