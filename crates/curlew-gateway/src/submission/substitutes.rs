//! Chooses the [substitutes](curlew_messages::substitution) for the late seats of one batch.
//!
//! A seat is dealt again only to firms outside the committee, and no firm receives two seats of a
//! transaction. An early deal leaves 3 outside firms for the seat that is missing after 6 acknowledgements.

use std::collections::BTreeMap;

use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::Outbox;
use curlew_messages::substitution::{MIN_SUBSTITUTION_FIRM_COUNT, SeatMap};

use super::Submissions;
use super::own_batch::{LateSeat, OwnBatch, Substitutes};
use crate::ledger::LedgerView;

impl Submissions {
    /// Deals a seat whose holder is disconnected, or was late in an earlier batch, to one substitute without waiting for
    /// notices, if the lane has an outside firm to spare.
    pub(crate) fn deal_seats_of_late_auditors(
        &mut self,
        batch: u64,
        ledger: &LedgerView,
        outbox: &mut Outbox,
    ) {
        let Some(OwnBatch { assignment, .. }) = self.own_batches.get(&batch) else {
            return;
        };
        let lane_auditors = &assignment.lane_auditors;
        let is_late =
            |id: &_| self.late_auditors.contains(id) || !ledger.connected_auditors.contains(id);
        if lane_auditors.len() <= MIN_SUBSTITUTION_FIRM_COUNT || !lane_auditors.iter().any(is_late)
        {
            return;
        }
        let seats = assignment.committees.iter().enumerate().filter_map(|(index, committee)| {
            let (seat, _) = committee.seats().find(|(_, id)| is_late(id))?;
            Some((index, seat))
        });
        self.deal_to_substitutes(batch, &seats.collect(), ledger, outbox);
    }

    /// Handles the notice of `witness`, and deals the seats that f + 1 witnesses have found late.
    /// Witnesses repeat their notices, so a seat gets further substitutes after each timeout.
    pub(crate) fn handle_late_seats(
        &mut self,
        now_ms: u64,
        witness: FirmId,
        batch: u64,
        seats: SeatMap,
        ledger: &LedgerView,
        outbox: &mut Outbox,
    ) {
        let Some(OwnBatch { dealer: Some(_), assignment, substitutes, ordered_at, .. }) =
            self.own_batches.get_mut(&batch)
        else {
            return;
        };
        let Substitutes { notices, late_seats, timeout_ms, .. } = substitutes;
        notices.insert(witness, seats);
        let seats =
            SeatMap::find_common(notices.values(), ledger.network.max_faulty_firm_count() + 1);
        let (mut due_seats, start_ms) =
            (SeatMap::default(), self.congestion.get_substitution_time(batch));
        for (index, seat) in seats.iter() {
            let Some(committee) = assignment.committees.get(index) else { continue };
            let timeout_ms = *timeout_ms.get_or_insert(now_ms - ordered_at.time_ms);
            if now_ms < start_ms {
                return;
            }
            self.late_auditors.insert(committee.auditors()[seat.index()]);
            let late = late_seats.entry(index).or_insert(LateSeat { seat, due_ms: 0 });
            if now_ms >= late.due_ms {
                late.due_ms = now_ms + timeout_ms;
                due_seats.insert(index, late.seat);
            }
        }
        self.deal_to_substitutes(batch, &due_seats, ledger, outbox);
    }

    /// Deals each of `seats` to one substitute more than its transaction has had so far.
    fn deal_to_substitutes(
        &mut self,
        batch: u64,
        seats: &SeatMap,
        ledger: &LedgerView,
        outbox: &mut Outbox,
    ) {
        let Some(OwnBatch { dealer: Some(dealer), assignment, substitutes, ordered_at, .. }) =
            self.own_batches.get_mut(&batch)
        else {
            return;
        };
        // Every gateway starts at the same auditor, so a block has few substitutes and attestations.
        let mut ranked = assignment.lane_auditors.clone();
        let start_index = (ordered_at.height as usize).checked_rem(ranked.len());
        ranked.rotate_left(start_index.unwrap_or_default());
        ranked.retain(|auditor| ledger.connected_auditors.contains(auditor));
        ranked.sort_by_key(|id| {
            (ledger.suspended.binary_search(id).is_ok(), self.late_auditors.contains(id))
        });

        let mut deals = BTreeMap::<_, Vec<_>>::new();
        for (index, seat) in seats.iter() {
            let tried = substitutes.tried.entry(index).or_default();
            let untried = ranked.iter().copied().filter(|id| !tried.contains(id));
            let chosen =
                untried.filter(|&id| assignment.is_substitute(index, id)).take(tried.len() + 1);
            for substitute in Vec::from_iter(chosen) {
                tried.push(substitute);
                deals.entry(substitute).or_default().push((index, seat));
            }
        }
        for (substitute, seats) in deals {
            outbox.send_frame(NodeId::Auditor(substitute), dealer.encode_substitute_deal(&seats));
        }
    }
}
