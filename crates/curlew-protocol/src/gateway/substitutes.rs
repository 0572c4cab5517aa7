//! Chooses the [substitutes](crate::substitution) for the late seats of one batch.
//!
//! Only the seat that is missing after 6 acknowledgements is ever dealt again, and only to firms
//! outside the committee. No firm therefore receives two seats of a transaction, and every outside
//! firm remains available for the seat that is really missing.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Seat;

use crate::substitution::SeatMap;
use crate::{Assignment, AuditorId, IndexSet};

/// What the gateway knows about the availability of auditors.
pub(super) struct Availability<'a> {
    pub(super) connected: &'a BTreeSet<AuditorId>,
    /// In ascending order.
    pub(super) suspended: &'a [AuditorId],
}

struct LateSeat {
    seat: Seat,
    tried: Vec<AuditorId>,
    due_ms: u64,
}

#[derive(Default)]
pub(super) struct Substitutes {
    /// By transaction index.
    late_seats: BTreeMap<usize, LateSeat>,
    late_holders: BTreeSet<AuditorId>,
    /// How long the first holders took from the ordering until a seat was late. A substitute has as
    /// long before further ones are tried.
    timeout_ms: Option<u64>,
}

impl Substitutes {
    /// Adds the `seats` that were found late, `age_ms` after the batch's ordering.
    pub(super) fn add_late_seats(&mut self, assignment: &Assignment, seats: &SeatMap, age_ms: u64) {
        self.timeout_ms.get_or_insert(age_ms);
        for (index, seat) in seats.iter() {
            let Some(committee) = assignment.committees.get(index) else { break };
            self.late_seats.entry(index).or_insert(LateSeat { seat, tried: Vec::new(), due_ms: 0 });
            self.late_holders.insert(committee.auditors()[seat.index()]);
        }
    }

    /// Returns the lane's connected auditors, the most promising first. The order starts at the
    /// ordering block's `height`, so that a block has few substitutes and thus few further entries.
    fn rank_auditors(
        &self,
        assignment: &Assignment,
        availability: &Availability<'_>,
        height: u64,
    ) -> Vec<AuditorId> {
        let mut auditors = assignment.lane_auditors.clone();
        auditors.rotate_left(
            (height as usize).checked_rem(assignment.lane_auditors.len()).unwrap_or_default(),
        );
        auditors.retain(|auditor| availability.connected.contains(auditor));
        auditors.sort_by_key(|id| {
            (availability.suspended.binary_search(id).is_ok(), self.late_holders.contains(id))
        });
        auditors
    }

    /// Returns the seats to deal now, by substitute. The number of firms that have a seat doubles at
    /// each of its timeouts, until its transaction is among the `accepted` ones.
    pub(super) fn poll_deals(
        &mut self,
        now_ms: u64,
        (assignment, height): (&Assignment, u64),
        availability: &Availability<'_>,
        accepted: IndexSet,
    ) -> BTreeMap<AuditorId, Vec<(usize, Seat)>> {
        let mut deals = BTreeMap::<_, Vec<_>>::new();
        if self.late_seats.is_empty() {
            return deals;
        }
        let ranked = self.rank_auditors(assignment, availability, height);
        for (&index, LateSeat { seat, tried, due_ms }) in &mut self.late_seats {
            if now_ms < *due_ms || accepted.contains(index) {
                continue;
            }
            *due_ms = now_ms + self.timeout_ms.unwrap_or_default();
            let max_count = 2 * tried.len() + 1;
            for &auditor in &ranked {
                if tried.len() < max_count
                    && !tried.contains(&auditor)
                    && assignment.is_substitute(index, auditor)
                {
                    tried.push(auditor);
                    deals.entry(auditor).or_default().push((index, *seat));
                }
            }
        }
        deals
    }
}
