//! Decides which payments are voided, before any checkpoint adds them.
//!
//! The totals learn of a settled batch only once its void window has ended. They then treat a voided payment
//! like an ill-formed one, so nothing is ever subtracted.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::block::{Batch, Event};
use curlew_messages::timers::Timer;
use curlew_messages::void::{BatchVoids, VoidRequest, VoidTerms};
use curlew_messages::{IndexSet, Network, Outcomes};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::timers::Timers;
use crate::{Instant, State};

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

/// The window of the voidable batches of one block.
#[derive(Serialize, Deserialize)]
struct BlockWindow {
    timer: Timer,
    /// In ledger time.
    end_ms: u64,
    /// Ascending, and never empty.
    first_positions: VecDeque<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Voids {
    /// By first position.
    batches: BTreeMap<u64, UncountedBatch>,
    /// The voidable ones from before protocol version 5 in ledger order, each with the confirmed time at
    /// which its window ends.
    windows: VecDeque<(u64, u64)>,
    /// The later ones, in ledger order.
    #[serde(with = "curlew_messages::codec::since_v5")]
    block_windows: Vec<BlockWindow>,
}

/// The number of each member's `Voided` events in the block in execution.
pub(crate) type VoidEventCounts = BTreeMap<MemberId, usize>;

impl Voids {
    /// Returns the first position that its member can still void.
    pub(crate) fn get_first_voidable_position(&self) -> Option<u64> {
        let earliest = self.windows.front().map(|&(first_position, _)| first_position);
        earliest.or(self.block_windows.first().map(|window| window.first_positions[0]))
    }

    pub(crate) fn list_timers(&self) -> impl Iterator<Item = Timer> {
        self.block_windows.iter().map(|window| window.timer)
    }

    fn open_window(
        &mut self,
        network: &Network,
        first_position: u64,
        now: Instant,
        duration_ms: u64,
    ) {
        if !network.protocol().has_window_timers {
            return self.windows.push_back((first_position, now.confirmed_ms + duration_ms));
        }
        let timer = Timer { start_height: now.height, duration_ms };
        match self.block_windows.last_mut() {
            Some(last) if last.timer == timer => last.first_positions.push_back(first_position),
            _ => self.block_windows.push(BlockWindow {
                timer,
                end_ms: now.time_ms + duration_ms,
                first_positions: [first_position].into(),
            }),
        }
    }

    /// Removes the windows that are due, and returns their batches.
    fn take_ended_batches(&mut self, network: &Network, timers: &Timers, now: Instant) -> Vec<u64> {
        let is_due = |&mut (_, end_ms): &mut (u64, u64)| end_ms <= now.confirmed_ms;
        let due = std::iter::from_fn(|| Some(self.windows.pop_front_if(is_due)?.0));
        let mut ended = Vec::from_iter(due.take(MAX_ENDED_COUNT));
        self.block_windows.retain_mut(|BlockWindow { timer, end_ms, first_positions }| {
            if *end_ms <= now.time_ms && timers.has_expired(network, *timer) {
                let count = first_positions.len().min(MAX_ENDED_COUNT - ended.len());
                ended.extend(first_positions.drain(..count));
            }
            !first_positions.is_empty()
        });
        ended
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
    pub(crate) fn apply_void_terms(
        &mut self,
        network: &Network,
        batch: Batch,
        terms: VoidTerms,
    ) -> Batch {
        let (Batch { first_position, member, .. }, size) = (&batch, batch.size());
        let payments = IndexSet::from_size(size) - batch.statements - batch.barred;
        if terms == VoidTerms::default() || payments.is_empty() {
            return batch;
        }
        if terms.voidable {
            self.voids.open_window(
                network,
                *first_position,
                self.now,
                self.maintenance.void_window().0,
            );
        }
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
    pub(crate) fn end_void_windows(&mut self, network: &Network, events: &mut Vec<Event>) {
        for first_position in self.voids.take_ended_batches(network, &self.timers, self.now) {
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
