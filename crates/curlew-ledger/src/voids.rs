//! Decides which payments are voided, before any checkpoint adds them.
//!
//! The totals learn of a settled batch only once its void window has ended. They then treat a voided payment
//! like an ill-formed one, so nothing is ever subtracted.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::block::{Batch, Event};
use curlew_messages::void::{BatchVoids, VoidRequest, VoidTerms};
use curlew_messages::{IndexSet, Outcomes};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::State;

/// The most `Voided` events of one member in a block. Further voids are ignored, and the member repeats them.
const MAX_MEMBER_EVENT_COUNT: usize = 128;
/// The most windows that end in a block, which orders no more batches than that.
const MAX_ENDED_COUNT: usize = 8192;

/// A batch with terms, until it is settled and its window has ended.
#[derive(Serialize, Deserialize)]
struct UncountedBatch {
    member: MemberId,
    size: usize,
    /// Those that are not barred.
    payments: IndexSet,
    voids: BatchVoids,
    /// Known once the batch is settled.
    verdicts: Option<Box<Outcomes>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Voids {
    /// By first position.
    batches: BTreeMap<u64, UncountedBatch>,
    /// The voidable ones in ledger order, each with the confirmed time at which its window ends.
    windows: VecDeque<(u64, u64)>,
}

/// The number of each member's `Voided` events in the block in execution.
pub(crate) type VoidEventCounts = BTreeMap<MemberId, usize>;

impl Voids {
    /// Returns the first position that its member can still void.
    pub(crate) fn get_first_voidable_position(&self) -> Option<u64> {
        self.windows.front().map(|&(first_position, _)| first_position)
    }

    pub(crate) fn apply_request(
        &mut self,
        request: VoidRequest,
        event_counts: &mut VoidEventCounts,
        events: &mut Vec<Event>,
    ) {
        let event_count = event_counts.entry(request.member).or_default();
        for (first_position, indices) in request.batches {
            let Some(batch) = self.batches.get_mut(&first_position) else { continue };
            let indices = (indices & batch.payments) - batch.voids.voided;
            if batch.member == request.member
                && batch.voids.terms.voidable
                && !indices.is_empty()
                && *event_count < MAX_MEMBER_EVENT_COUNT
            {
                *event_count += 1;
                batch.voids.voided |= indices;
                events.push(Event::Voided { batch: first_position, indices });
            }
        }
    }
}

impl State {
    /// Returns the new `batch` with `terms`, unless it has no payment that they could apply to.
    pub(crate) fn apply_void_terms(&mut self, batch: Batch, terms: VoidTerms) -> Batch {
        let (Batch { first_position, member, .. }, size) = (&batch, batch.size());
        let payments = IndexSet::from_size(size) - batch.statements - batch.barred;
        if terms == VoidTerms::default() || payments.is_empty() {
            return batch;
        }
        // Byzantine proposers can rush the sum of the claims, and so cut every window short.
        let end_ms = self.now.confirmed_ms + self.maintenance.void_window().0;
        self.voids.windows.extend(terms.voidable.then_some((*first_position, end_ms)));
        let uncounted =
            UncountedBatch { member: *member, size, payments, voids: terms.into(), verdicts: None };
        self.voids.batches.insert(*first_position, uncounted);
        batch.with_void_terms(terms)
    }

    /// Passes the `verdicts` of a settled batch on to the totals, now or at the end of its window.
    pub(crate) fn count_batch(&mut self, first_position: u64, size: usize, verdicts: Outcomes) {
        match self.voids.batches.get_mut(&first_position) {
            None => self.maintenance.settle_batch(first_position, size, &verdicts),
            Some(batch) => {
                batch.verdicts = Some(verdicts.into());
                self.count_final_batch(first_position);
            }
        }
    }

    /// Ends the windows that are due.
    pub(crate) fn end_void_windows(&mut self, events: &mut Vec<Event>) {
        for _ in 0..MAX_ENDED_COUNT {
            let is_due = |&mut (_, end_ms): &mut (u64, u64)| end_ms <= self.now.confirmed_ms;
            let Some((first_position, _)) = self.voids.windows.pop_front_if(is_due) else { break };
            let batch = self.voids.batches.get_mut(&first_position).expect("a window has a batch");
            let voided = batch.voids.voided;
            batch.voids.end_window(voided);
            events.push(Event::VoidWindowEnded { batch: first_position, voided });
            self.count_final_batch(first_position);
        }
    }

    fn count_final_batch(&mut self, first_position: u64) {
        let UncountedBatch { size, payments, voids, verdicts, .. } =
            &self.voids.batches[&first_position];
        let Some(verdicts) = verdicts.as_deref().filter(|_| !voids.terms.voidable) else { return };
        let counted = verdicts.indices() - (voids.list_voided(verdicts) & *payments);
        self.maintenance.settle_batch(first_position, *size, &verdicts.select(counted));
        self.voids.batches.remove(&first_position);
    }
}
