//! Who deals and who receives each row of a job. Every participant derives the same from the plan.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use curlew_crypto::parallel::map_chunks_in_parallel;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Hasher, Seat, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Placement, Plan, Selector, Start};
use curlew_messages::{Committee, Network};
use serde::{Deserialize, Serialize};

use super::THREAD_ROW_COUNT;
use crate::auditor_set::AuditorSet;
use crate::job::Job;
use crate::vault::{Row, RowInfo};

pub(super) const FINGERPRINT_BYTES: usize = 16;

/// Some of the seats of a committee, with their auditors.
pub(super) type Seats = ArrayVec<(Seat, AuditorId), COMMITTEE_SIZE>;

/// The four old holders that deal a row. The first also sends its [`Description`].
pub(super) type Dealers = [(Seat, AuditorId); THRESHOLD];

/// Sorts with a network of 16 comparisons (Knuth, section 5.3.4). The keys of a row are random, so a sort with
/// branches would mispredict half of them.
#[inline(always)]
pub(super) fn sort_keys(keys: &mut [u64; COMMITTEE_SIZE]) {
    const LOW: [usize; 16] = [0, 2, 4, 0, 1, 3, 0, 2, 3, 1, 4, 2, 4, 1, 3, 5];
    const HIGH: [usize; 16] = [6, 3, 5, 2, 4, 6, 1, 5, 4, 2, 6, 3, 5, 2, 4, 6];
    for (low, high) in LOW.into_iter().zip(HIGH) {
        (keys[low], keys[high]) = (keys[low].min(keys[high]), keys[low].max(keys[high]));
    }
}

/// What a new holder must know about a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Description {
    pub(super) info: RowInfo,
    pub(super) record_length: u16,
    pub(super) flow_length: u16,
}

impl Description {
    pub(super) fn new(row: &Row) -> Self {
        let (record_length, flow_length) = (row.record.len() as u16, row.flow.len() as u16);
        Self { info: row.info, record_length, flow_length }
    }

    /// The number of elements that move.
    pub(super) fn len(&self) -> usize {
        usize::from(self.record_length) + usize::from(self.flow_length)
    }
}

/// A row that this auditor holds and that the plan moves.
pub(super) struct OldRow {
    pub(super) row: Row,
    /// The holders that take part.
    pub(super) holders: Seats,
    pub(super) dealers: Dealers,
}

pub(super) struct Assignment<'a> {
    pub(super) auditor: AuditorId,
    pub(super) network: &'a Network,
    pub(super) plan: &'a Plan,
    selector: &'a Selector,
    pub(super) generation: u64,
    beacon: Digest,
    placement: Placement,
    holders: AuditorSet,
    /// [`Plan::partial_claims`].
    partial_claims: BTreeMap<AuditorId, Vec<u64>>,
    suspects: AuditorSet,
    avoided: AuditorSet,
    /// Random multipliers, one for each seat, that order a row's holders.
    seat_keys: [u64; COMMITTEE_SIZE],
    /// The auditors that deal only for the tag check: [`Plan::ambiguous`], and while flows move, the other
    /// evicted ones too, whose shares can corroborate a row.
    pub(super) omitted: Vec<AuditorId>,
    /// The auditors that can have a new seat.
    pub(super) receivers: BTreeSet<AuditorId>,
}

impl<'a> Assignment<'a> {
    pub(super) fn new(
        job: &'a Job,
        start: &'a Start,
        plan: &'a Plan,
        generation: u64,
        beacon: Digest,
    ) -> Self {
        let seat_keys = Seat::ALL.map(|seat| {
            let digest =
                Hasher::new("reshare/dealers").chain(beacon).chain([u8::from(seat)]).finish();
            u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) | 1
        });
        let seed = if plan.is_redrawn(&start.selector) { beacon } else { job.network.id() };
        Self {
            auditor: job.auditor,
            network: &job.network,
            plan,
            selector: &start.selector,
            generation,
            beacon,
            placement: Placement::new(&job.network, seed, &plan.excluded),
            holders: plan.holders.iter().copied().collect(),
            partial_claims: (plan.partial_claims.iter())
                .map(|(auditor, claim)| (*auditor, claim.iter().collect()))
                .collect(),
            suspects: plan.suspects.iter().copied().collect(),
            avoided: start.selector.avoided.iter().copied().collect(),
            seat_keys,
            omitted: [&plan.ambiguous[..], if start.has_flows { &plan.evicted } else { &[] }]
                .concat(),
            receivers: job
                .network
                .auditors()
                .filter(|id| plan.excluded.binary_search(id).is_err())
                .collect(),
        }
    }

    /// The number of elements that a dealer shares to the old holders: the mask, and in a diagnostic
    /// attempt its blinding.
    pub(super) fn get_old_share_count(&self) -> usize {
        1 + usize::from(self.plan.is_diagnostic)
    }

    /// The number of new seats that one auditor can expect in `row_count` rows.
    pub(super) fn count_seats_per_receiver(&self, row_count: usize) -> usize {
        row_count * COMMITTEE_SIZE / self.receivers.len().max(COMMITTEE_SIZE)
    }

    /// Hashes an encoded [`Description`].
    pub(super) fn compute_fingerprint(&self, description: &[u8]) -> [u8; FINGERPRINT_BYTES] {
        let digest = Hasher::new("reshare/row").chain(self.beacon).chain(description).finish();
        *digest.0.first_chunk().expect("a digest has 32 bytes")
    }

    /// Returns the holders of a row that take part, and the dealers among them if there are enough.
    ///
    /// The dealers differ in every attempt, so a retry gets past a liar that no check identifies.
    pub(super) fn find_dealers(&self, info: &RowInfo) -> Option<(Seats, Dealers)> {
        let (mut holders, mut ranks) = (Seats::new(), [u64::MAX; COMMITTEE_SIZE]);
        for (seat, auditor) in info.get_live_seats(&self.selector.losses) {
            if self.holders.contains(auditor) && !self.is_corrupt(auditor, info.position) {
                let random = self.seat_keys[seat.index()].wrapping_mul(info.position);
                let penalty = 2 * u64::from(self.suspects.contains(auditor))
                    + u64::from(self.avoided.contains(auditor));
                // The low bits are the index in `holders`.
                ranks[holders.len()] = (penalty << 61 | random >> 3) & !7 | holders.len() as u64;
                holders.push((seat, auditor));
            }
        }
        sort_keys(&mut ranks);
        let dealers = (holders.len() >= THRESHOLD)
            .then(|| std::array::from_fn(|index| holders[ranks[index] as usize & 7]))?;
        Some((holders, dealers))
    }

    /// Whether `auditor` has reported corrupt rows, and has not claimed the one at `position`.
    fn is_corrupt(&self, auditor: AuditorId, position: u64) -> bool {
        let claim = self.partial_claims.get(&auditor);
        claim.is_some_and(|claim| claim.binary_search(&position).is_err())
    }

    /// Whether a row's holders are down to 4 for good. It waits for a fifth that is only away, unless
    /// the plan is urgent, because the member can give a liar the keys of the tags.
    pub(super) fn has_only_four_holders(&self, info: &RowInfo) -> bool {
        let holders = self.list_remaining_holders(info);
        holders.iter().filter(|(_, id)| !self.plan.evicted.contains(id)).count() == THRESHOLD
    }

    /// Returns the holders of a row that have no recorded loss, and have not denied having its share.
    pub(super) fn list_remaining_holders(&self, info: &RowInfo) -> Seats {
        let is_gone = |auditor| {
            self.is_corrupt(auditor, info.position)
                || self.plan.non_holders.binary_search(&auditor).is_ok()
        };
        info.get_live_seats(&self.selector.losses).filter(|&(_, id)| !is_gone(id)).collect()
    }

    /// Returns the holders of a row that are left out on evidence that 2 liars could have fabricated.
    pub(super) fn list_ambiguous_holders(&self, info: &RowInfo) -> Seats {
        let holders = info.get_live_seats(&self.selector.losses);
        holders.filter(|(_, auditor)| self.plan.ambiguous.contains(auditor)).collect()
    }

    /// Returns the holders of a row that are in [`Self::omitted`].
    pub(super) fn list_omitted_holders(&self, info: &RowInfo) -> Seats {
        let holders = info.get_live_seats(&self.selector.losses);
        holders.filter(|(_, auditor)| self.omitted.contains(auditor)).collect()
    }

    /// Whether 4 holders of a row take part, and another one is omitted without being evicted.
    pub(super) fn has_omitted_fifth_holder(&self, info: &RowInfo) -> bool {
        self.find_dealers(info).is_some_and(|(holders, _)| holders.len() == THRESHOLD)
            && self
                .list_ambiguous_holders(info)
                .iter()
                .any(|(_, id)| !self.plan.evicted.contains(id))
    }

    pub(super) fn get_new_committee(&self, position: u64) -> Committee {
        self.placement.get_committee(position)
    }

    pub(super) fn list_new_committees(&self, positions: &[u64]) -> Vec<Committee> {
        self.placement.list_committees(positions)
    }

    /// Returns a planned `row`, if this auditor is one of at least 4 holders.
    pub(super) fn assign_old_row(&self, row: Row) -> Option<OldRow> {
        let (holders, dealers) = self.find_dealers(&row.info)?;
        holders.iter().find(|&&(_, holder)| holder == self.auditor)?;
        Some(OldRow { row, holders, dealers })
    }

    /// Returns those of the plan's `positions` whose new committee includes this auditor.
    pub(super) fn list_new_seats(&self, positions: Vec<u64>) -> Vec<(u64, Committee)> {
        let list_seats = |chunk: Vec<_>| self.placement.list_committees_of(self.auditor, &chunk);
        match self.receivers.contains(&self.auditor) {
            // A draw takes a small part of the time of a row.
            true => map_chunks_in_parallel(positions, 16 * THREAD_ROW_COUNT, list_seats).concat(),
            false => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A network that sorts all sequences of zeros and ones sorts every sequence.
    #[test]
    fn network_sorts_all_binary_keys() {
        for bits in 0..1 << COMMITTEE_SIZE {
            let mut keys = std::array::from_fn(|index| bits >> index & 1);
            sort_keys(&mut keys);
            assert!(keys.is_sorted(), "{bits:b}");
        }
    }
}
