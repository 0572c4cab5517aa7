//! Chooses the [substitutes](crate::substitution) for the late seats of one batch.
//!
//! Only the seat that the ledger names after 6 acknowledgements is ever dealt again, and only to
//! firms outside the committee. No firm therefore receives two seats of a transaction, and every
//! outside firm remains available for the seat that is really missing.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Seat;

use crate::roster::Status;
use crate::substitution::{SeatMap, is_outside_committee};
use crate::{AuditorId, Committee, FirmId, IndexSet, Network};

/// What the gateway knows about the availability of auditors.
pub(super) struct Candidates<'a> {
    pub(super) network: &'a Network,
    pub(super) connected: &'a BTreeSet<AuditorId>,
    /// In ascending order.
    pub(super) suspended: &'a [AuditorId],
    /// Rotates the choice. All gateways use the block height, so that a block has few substitutes
    /// and therefore few further signatures.
    pub(super) rotation: usize,
}

impl Candidates<'_> {
    /// Returns a connected, active auditor of each firm, the most promising first.
    fn rank_auditors(&self, late_firms: &BTreeSet<FirmId>) -> Vec<(FirmId, AuditorId)> {
        let mut auditors: Vec<_> = (self.network.auditor_records())
            .filter(|(id, _, status)| *status == Status::Active && self.connected.contains(id))
            .map(|(id, auditor, _)| (auditor.firm, id))
            .collect();
        let first = self.rotation.checked_rem(auditors.len()).unwrap_or_default();
        auditors.rotate_left(first);
        auditors.sort_by_key(|(firm, id)| {
            (self.suspended.binary_search(id).is_ok(), late_firms.contains(firm))
        });
        let mut firms = BTreeSet::new();
        auditors.retain(|&(firm, _)| firms.insert(firm));
        auditors
    }
}

struct LateSeat {
    seat: Seat,
    tried_firms: Vec<FirmId>,
    due_ms: u64,
}

#[derive(Default)]
pub(super) struct Substitutes {
    /// By transaction index.
    late_seats: BTreeMap<usize, LateSeat>,
    /// The firms of the late holders.
    late_firms: BTreeSet<FirmId>,
    /// How long the first holders took from the ordering until the ledger named a late seat. A
    /// substitute has as long before further ones are tried.
    timeout_ms: Option<u64>,
}

impl Substitutes {
    /// Adds the `seats` that the ledger has found late, `age_ms` after the batch's ordering.
    pub(super) fn add_late_seats(
        &mut self,
        network: &Network,
        committees: &[Committee],
        seats: &SeatMap,
        age_ms: u64,
    ) {
        self.timeout_ms.get_or_insert(age_ms);
        for (index, seat) in seats.iter().take_while(|&(index, _)| index < committees.len()) {
            let late_seat = LateSeat { seat, tried_firms: Vec::new(), due_ms: 0 };
            self.late_seats.entry(index).or_insert(late_seat);
            self.late_firms.extend(network.get_firm(committees[index].auditors()[seat.index()]));
        }
    }

    /// Returns the seats to deal now, by substitute. The number of firms that have a seat doubles at
    /// each of its timeouts, until its transaction is among the `accepted` ones.
    pub(super) fn poll_deals(
        &mut self,
        now_ms: u64,
        candidates: &Candidates<'_>,
        committees: &[Committee],
        accepted: IndexSet,
    ) -> BTreeMap<AuditorId, Vec<(usize, Seat)>> {
        let (mut deals, mut ranked) = (BTreeMap::<_, Vec<_>>::new(), None);
        for (&index, LateSeat { seat, tried_firms, due_ms }) in &mut self.late_seats {
            if now_ms < *due_ms || accepted.contains(index) {
                continue;
            }
            *due_ms = now_ms + self.timeout_ms.unwrap_or_default();
            let max_count = 2 * tried_firms.len() + 1;
            let ranked = ranked.get_or_insert_with(|| candidates.rank_auditors(&self.late_firms));
            for &(firm, auditor) in &*ranked {
                if tried_firms.len() < max_count
                    && !tried_firms.contains(&firm)
                    && is_outside_committee(candidates.network, &committees[index], firm)
                {
                    tried_firms.push(firm);
                    deals.entry(auditor).or_default().push((index, *seat));
                }
            }
        }
        deals
    }
}
