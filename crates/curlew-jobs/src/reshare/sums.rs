//! The check of all rows of a job at once, which replaces the 98 values of each row if it passes.
//!
//! A liar could cancel any error in a sum that it contributes to. There is therefore one sum for each
//! triple of firms, to which those firms add nothing. It is zero only if, in every row, the other
//! firms' old values lie on a cubic, their new values do, and the two cubics have one secret.
//!
//! With the Lagrange weights `L` of all 7 seats and a set `X` of at most 3 omitted seats, the value of
//! seat `s` has the weight `L(s) (1 - s z)^(3 - |X|)`, times `1 - s/x` for each `x` in `X`. The weighted
//! values add up to a polynomial in `z`. Its constant term is the secret, and its other coefficients are
//! the parity checks of the remaining seats. A sum is a random combination, over all rows, of that
//! polynomial at a random point for the old seats, minus the same for the new ones.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use curlew_crypto::parallel::map_in_parallel;
use curlew_crypto::vector::run_with_bmi2;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Extension, IndexedPrg, Seat, Secret};
use curlew_messages::genesis::AuditorId;
use curlew_messages::{ACCEPTANCE_QUORUM, Network};

use super::SUM_ROUND;
use super::assignment::{Assignment, Seats, sort_keys};
use super::stream::decode_elements;
use super::values::Part;
use crate::job::Job;
use crate::vault::Row;

/// Bit `k` stands for the seat with index `k`.
type SeatMask = usize;
const ALL_SEATS: SeatMask = (1 << COMMITTEE_SIZE) - 1;
/// The firms that one sum omits.
const OMITTED_COUNT: u32 = 3;

/// A set of up to 3 firms, as ascending numbers from 1 on, after a 0 for each that it lacks.
type FirmSet = [usize; OMITTED_COUNT as usize];

/// Exchanges the sums of `parts`. If all are zero, it takes the new rows from `parts` and returns them.
pub(super) async fn check_sums(
    job: &Job,
    assignment: &Assignment<'_>,
    beacon: Digest,
    participants: &[AuditorId],
    parts: &mut [Part],
) -> Option<Vec<Row>> {
    let firms = Firms::new(&job.network, participants);
    let sums = compute_sums(&firms, &Weights::new(beacon), job.auditor, parts);
    // An empty message fails the check without a timeout.
    let message = Vec::from_iter(sums.iter().flatten().flat_map(|sum| sum.to_bytes()));
    assignment.receivers.iter().for_each(|&id| job.send(id, SUM_ROUND, message.clone()));
    let mut shares = sums?;
    if !assignment.receivers.contains(&job.auditor) {
        return Some(Vec::new());
    }
    let (senders, timeout_ms) = (participants.iter().copied(), assignment.plan.receive_timeout_ms);
    let messages = job.receive_messages(SUM_ROUND, senders, timeout_ms).await;
    let mut totals = vec![Extension::ZERO; shares.len()];
    for sender in participants {
        decode_elements(messages.get(sender)?, &mut shares)?;
        firms.add_shares(*sender, &shares, &mut totals)?;
    }
    totals.iter().all(|&total| total == Extension::ZERO).then_some(())?;
    let seats = parts.iter_mut().flat_map(|part| &mut part.new_seats);
    let generation = assignment.generation;
    seats.map(|it| Some(it.row.as_mut().ok()?.take_row(generation, it.committee, false))).collect()
}

/// Returns the share of `auditor` in the sum of each triple, unless it lacks a value or a row has fewer
/// than 6 old holders.
fn compute_sums(
    firms: &Firms,
    weights: &Weights,
    auditor: AuditorId,
    parts: &[Part],
) -> Option<Vec<Extension>> {
    let sum_part = |part: &Part| {
        let mut terms = Terms::new(firms, weights, auditor);
        for old in &part.old_seats {
            terms.add_old_value(old.position, &old.holders, old.values.as_ref().ok()?[0])?;
        }
        for new in &part.new_seats {
            let (row, seats) = (new.row.as_ref().ok()?, new.committee.seats().collect());
            terms.add_new_value(new.position, &row.old_holders, &seats, row.check_value)?;
        }
        Some(terms.list_sums())
    };
    let mut sums = vec![Extension::ZERO; firms.list_triples().count()];
    for part in map_in_parallel(parts.iter().collect(), 1, sum_part) {
        sums.iter_mut().zip(part?).for_each(|(sum, term)| *sum += term);
    }
    Some(sums)
}

/// Numbers the firms of a job's participants from 1 on.
struct Firms {
    /// By auditor.
    numbers: Vec<Option<usize>>,
    count: usize,
}

impl Firms {
    fn new(network: &Network, participants: &[AuditorId]) -> Self {
        let mut firms = Vec::from_iter(participants.iter().map(|&id| network.get_firm(id)));
        firms.sort_unstable();
        firms.dedup();
        let mut numbers = vec![None; participants.last().map_or(0, |id| usize::from(id.0) + 1)];
        for &id in participants {
            let index = firms.binary_search(&network.get_firm(id));
            numbers[usize::from(id.0)] = index.ok().map(|index| index + 1);
        }
        Self { numbers, count: firms.len() }
    }

    /// Returns `None` if `auditor` is no participant.
    fn get_number(&self, auditor: AuditorId) -> Option<usize> {
        *self.numbers.get(usize::from(auditor.0))?
    }

    fn list_triples(&self) -> impl Iterator<Item = FirmSet> {
        (1..=self.count).flat_map(|third| {
            (1..third).flat_map(move |second| (1..second).map(move |first| [first, second, third]))
        })
    }

    /// Adds the `shares` of `sender` to the `totals` of the triples that do not omit its firm.
    fn add_shares(
        &self,
        sender: AuditorId,
        shares: &[Extension],
        totals: &mut [Extension],
    ) -> Option<()> {
        let firm = self.get_number(sender)?;
        for ((total, &share), triple) in totals.iter_mut().zip(shares).zip(self.list_triples()) {
            if !triple.contains(&firm) {
                *total += share;
            }
        }
        Some(())
    }

    /// Returns the firm and the mask of each of `seats` but that of `skipped`, by ascending firm.
    fn sort_seats(
        &self,
        seats: &Seats,
        skipped: Option<AuditorId>,
    ) -> Option<ArrayVec<(usize, SeatMask), COMMITTEE_SIZE>> {
        let mut keys = [u64::MAX; COMMITTEE_SIZE];
        for (key, &(seat, holder)) in keys.iter_mut().zip(seats) {
            let number = (self.get_number(holder)? << COMMITTEE_SIZE | 1 << seat.index()) as u64;
            *key = select_unpredictable(Some(holder) == skipped, u64::MAX, number);
        }
        sort_keys(&mut keys);
        let keys = keys.into_iter().take_while(|&key| key < u64::MAX).map(|key| key as usize);
        Some(keys.map(|key| (key >> COMMITTEE_SIZE, key & ALL_SEATS)).collect())
    }
}

/// For one seat, a weight for each set of omitted seats.
type WeightTable = [Extension; ALL_SEATS + 1];

/// What follows from the beacon after the freeze.
struct Weights {
    /// Gives the factor of each position.
    row_factors: IndexedPrg,
    /// By the index of the absent seat, or 7 for none, and by seat. See [`compute_increments`].
    old_increments: Vec<[WeightTable; COMMITTEE_SIZE]>,
    new_increments: [WeightTable; COMMITTEE_SIZE],
    /// By seat, the weights at `z = 0`, which give only the secret.
    secret_weights: [WeightTable; COMMITTEE_SIZE],
}

impl Weights {
    fn new(beacon: Digest) -> Self {
        let [old, new] = ["reshare/old-point", "reshare/new-point"].map(|domain| {
            compute_weights(Extension::from_digest(&Digest::compute(domain, beacon)))
        });
        let compute_old = |absent_index: usize| {
            old.each_ref().map(|table| compute_increments(table, 1 << absent_index & ALL_SEATS))
        };
        let key = Secret::from(Digest::compute("reshare/row-factors", beacon).0);
        Self {
            row_factors: IndexedPrg::new(&key),
            old_increments: (0..=COMMITTEE_SIZE).map(compute_old).collect(),
            new_increments: new.each_ref().map(|table| compute_increments(table, 0)),
            secret_weights: compute_weights(Extension::ZERO),
        }
    }

    fn get_row_factor(&self, position: u64) -> Extension {
        let mut words = [Element::ZERO; 2];
        self.row_factors.expand(position, &mut words);
        Extension::new(words[0], words[1])
    }
}

/// Returns the weights at the point `z`. They are zero if more than 3 seats are omitted.
fn compute_weights(z: Extension) -> [WeightTable; COMMITTEE_SIZE] {
    let points = Seat::ALL.map(|seat| Element::new(u8::from(seat).into()));
    let inverses = points.map(Element::invert);
    std::array::from_fn(|index| {
        let factors = inverses.map(|inverse| Element::ONE - points[index] * inverse);
        let others = (0..COMMITTEE_SIZE).filter(|&other| other != index);
        let lagrange_weight = others.map(|other| factors[other]).product::<Element>().invert();
        let free_factor = Extension::ONE - z * points[index];
        std::array::from_fn(|mask| {
            let Some(free_count) = OMITTED_COUNT.checked_sub(mask.count_ones()) else {
                return Extension::ZERO;
            };
            let omitted = (0..COMMITTEE_SIZE).filter(|other| mask >> other & 1 == 1);
            let weight = omitted.fold(lagrange_weight, |product, other| product * factors[other]);
            (0..free_count).fold(weight.into(), |product, _| product * free_factor)
        })
    })
}

/// Returns the values whose sum over the subsets of a set is the weight that omits it and `absent`. A row
/// then adds only to the 42 sets of its own firms, however many triples there are.
fn compute_increments(weights: &WeightTable, absent: SeatMask) -> WeightTable {
    let mut increments: WeightTable = std::array::from_fn(|mask| weights[mask | absent]);
    for bit in (0..COMMITTEE_SIZE).map(|index| 1 << index) {
        for mask in (0..=ALL_SEATS).filter(|mask| mask & bit != 0) {
            increments[mask] = increments[mask] - increments[mask ^ bit];
        }
    }
    increments
}

/// For each set of up to 3 firms, what one auditor adds to the sum of every triple that includes the set.
struct Terms<'a> {
    firms: &'a Firms,
    weights: &'a Weights,
    auditor: AuditorId,
    terms: Vec<Extension>,
}

impl<'a> Terms<'a> {
    fn new(firms: &'a Firms, weights: &'a Weights, auditor: AuditorId) -> Self {
        let terms = vec![Extension::ZERO; (firms.count + 1).pow(OMITTED_COUNT)];
        Self { firms, weights, auditor, terms }
    }

    #[inline(always)]
    fn get_term(&mut self, [first, second, third]: FirmSet) -> &mut Extension {
        let base = self.firms.count + 1;
        &mut self.terms[(third * base + second) * base + first]
    }

    fn find_seat_index(&self, seats: &Seats) -> Option<usize> {
        seats.iter().find(|&&(_, holder)| holder == self.auditor).map(|(seat, _)| seat.index())
    }

    fn add_old_value(&mut self, position: u64, holders: &Seats, value: Extension) -> Option<()> {
        (holders.len() >= ACCEPTANCE_QUORUM).then_some(())?;
        let present: SeatMask = holders.iter().map(|(seat, _)| 1 << seat.index()).sum();
        let tables = &self.weights.old_increments[present.trailing_ones() as usize];
        let value = value * self.weights.get_row_factor(position);
        self.add_value(holders, &tables[self.find_seat_index(holders)?], value)
    }

    fn add_new_value(
        &mut self,
        position: u64,
        old_holders: &Seats,
        holders: &Seats,
        value: Extension,
    ) -> Option<()> {
        (old_holders.len() >= ACCEPTANCE_QUORUM).then_some(())?;
        let (weights, index) = (self.weights, self.find_seat_index(holders)?);
        let value = value * weights.get_row_factor(position);
        self.add_value(holders, &weights.new_increments[index], -value)?;
        if old_holders.len() == COMMITTEE_SIZE {
            return Some(());
        }
        // Without 3 of only 6 holders, the old values give no secret, so that of the new values is removed.
        let new_firms = self.firms.sort_seats(holders, None)?;
        let mut old_firms = self.firms.sort_seats(old_holders, None)?;
        for (firm, mask) in &mut old_firms {
            *mask = new_firms.iter().find(|new| new.0 == *firm).map_or(0, |new| new.1);
        }
        visit_subsets(&old_firms, |set, mask| {
            if set[0] != 0 {
                *self.get_term(set) += value * weights.secret_weights[index][mask];
            }
        });
        Some(())
    }

    fn add_value(&mut self, seats: &Seats, table: &WeightTable, value: Extension) -> Option<()> {
        // Nobody reads this auditor's share of a triple with its own firm.
        let firms = self.firms.sort_seats(seats, Some(self.auditor))?;
        run_with_bmi2(
            #[inline(always)]
            || {
                visit_subsets(
                    &firms,
                    #[inline(always)]
                    |set, mask| {
                        let term = self.get_term(set);
                        *term = value.multiply_add(table[mask & ALL_SEATS], *term);
                    },
                )
            },
        );
        Some(())
    }

    fn list_sums(mut self) -> Vec<Extension> {
        let firms = self.firms;
        let sum_triple = |triple: FirmSet| {
            let mut sum = Extension::ZERO;
            visit_subsets(&triple.map(|firm| (firm, 0)), |set, _| sum += *self.get_term(set));
            sum
        };
        firms.list_triples().map(sum_triple).collect()
    }
}

/// Calls `visit` with each set of up to 3 of `firms`, which ascend, and with the union of their masks.
#[inline(always)]
fn visit_subsets(firms: &[(usize, SeatMask)], mut visit: impl FnMut(FirmSet, SeatMask)) {
    visit([0; _], 0);
    for (third_index, &(third, third_mask)) in firms.iter().enumerate() {
        visit([0, 0, third], third_mask);
        for (second_index, &(second, second_mask)) in firms[..third_index].iter().enumerate() {
            visit([0, second, third], second_mask | third_mask);
            for &(first, first_mask) in &firms[..second_index] {
                visit([first, second, third], first_mask | second_mask | third_mask);
            }
        }
    }
}

#[cfg(test)]
mod tests;
