//! Chooses the [substitutes](crate::substitution) for the late seats of one batch.
//!
//! Only the seat that is missing after 6 acknowledgements is ever dealt again, and only to firms
//! outside the committee. No firm therefore receives two seats of a transaction, and every outside
//! firm remains available for the seat that is really missing.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Seat;

use super::Gateway;
use super::own_batch::OwnBatch;
use crate::substitution::SeatMap;
use crate::{AuditorId, FirmId, NodeId};

struct LateSeat {
    seat: Seat,
    tried: Vec<AuditorId>,
    due_ms: u64,
}

#[derive(Default)]
pub(super) struct Substitutes {
    /// Each witness's latest notice.
    notices: BTreeMap<FirmId, SeatMap>,
    /// By transaction index.
    late_seats: BTreeMap<usize, LateSeat>,
    /// How long the first holders took from the ordering until a seat was late. A substitute has as
    /// long before further ones are tried.
    timeout_ms: Option<u64>,
}

impl Gateway {
    /// Handles the notice of `witness`, and deals the seats that f + 1 witnesses have found late.
    /// Witnesses repeat their notices, and each timeout doubles the number of a seat's substitutes.
    pub(super) fn handle_late_seats(
        &mut self,
        now_ms: u64,
        witness: FirmId,
        batch: u64,
        seats: SeatMap,
    ) {
        let Some(OwnBatch { dealer: Some(dealer), assignment, substitutes, ordered_at, .. }) =
            self.own_batches.get_mut(&batch)
        else {
            return;
        };
        let Substitutes { notices, late_seats, timeout_ms } = substitutes;
        notices.insert(witness, seats);
        let seats =
            SeatMap::find_common(notices.values(), self.network.max_faulty_firm_count() + 1);
        let get_holder = |(index, seat): (usize, Seat)| {
            Some(assignment.committees.get(index)?.auditors()[seat.index()])
        };
        let late_holders: BTreeSet<_> = seats.iter().filter_map(get_holder).collect();

        // Every gateway starts at the same auditor, so a block has few substitutes and attestations.
        let mut ranked = assignment.lane_auditors.clone();
        ranked.rotate_left(
            (ordered_at.height as usize)
                .checked_rem(assignment.lane_auditors.len())
                .unwrap_or_default(),
        );
        ranked.retain(|auditor| self.connected_auditors.contains(auditor));
        ranked.sort_by_key(|id| {
            (self.suspended.binary_search(id).is_ok(), late_holders.contains(id))
        });

        let mut deals = BTreeMap::<_, Vec<_>>::new();
        for (index, seat) in seats.iter() {
            let LateSeat { seat, tried, due_ms } =
                late_seats.entry(index).or_insert(LateSeat { seat, tried: Vec::new(), due_ms: 0 });
            if now_ms < *due_ms {
                continue;
            }
            *due_ms = now_ms + *timeout_ms.get_or_insert(now_ms - ordered_at.time_ms);
            let untried = ranked.iter().copied().filter(|id| !tried.contains(id));
            let chosen =
                untried.filter(|&id| assignment.is_substitute(index, id)).take(tried.len() + 1);
            for substitute in Vec::from_iter(chosen) {
                tried.push(substitute);
                deals.entry(substitute).or_default().push((index, *seat));
            }
        }
        for (substitute, seats) in deals {
            self.outbox
                .send_frame(NodeId::Auditor(substitute), dealer.encode_substitute_deal(&seats));
        }
    }
}
