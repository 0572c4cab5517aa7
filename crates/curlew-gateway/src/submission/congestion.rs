//! The congestion controller: how many bytes of deals a gateway has between commitment and decision.
//!
//! An ordered transaction that waits in a queue runs into the ledger's deadline, and its work is
//! lost. The window therefore follows the queueing delay of acceptance, and excess load waits
//! uncommitted. See docs/internals/protocol.md#congestion-control and journal/congestion-control.md.

use std::collections::{BTreeMap, BTreeSet};

use curlew_follower::pacing::Now;
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;

use super::round_trips::RoundTrips;

/// The window shrinks when queueing takes longer than both of these. Like the deadline, the target
/// stretches with slow blocks, which a smaller window would not speed up.
const TARGET_DELAY_MS: f64 = 700.0;
const TARGET_DELAY_BLOCKS: f64 = 4.0;
/// It also shrinks beyond this delay, since load can be what makes the blocks slow.
const MAX_DELAY_MS: f64 = 1500.0;
/// Takes 2.1 s at 1 Mbit/s. While the window is larger, the uplink is not suspected of delaying less than this.
const MIN_PROBED_BYTES: f64 = (256 << 10) as f64;
/// Takes 1.7 s at 20 Mbit/s. A member's processes divide it, since they may share an uplink.
const INITIAL_WINDOW_BYTES: f64 = (4 << 20) as f64;
/// Bounds the memory for shares.
const MAX_WINDOW_BYTES: f64 = (1 << 30) as f64;
/// A batch that is accepted in time opens the window to what the link sends in this long.
const JUMP_DURATION_MS: f64 = 1000.0;
/// A shorter queueing delay is mostly the error of the round trips.
const MIN_QUEUEING_DELAY_MS: f64 = 30.0;
/// The unused part of the window halves in this time, since the link may have changed. A shorter time makes
/// each burst after a pause wait for a new measurement.
const IDLE_HALF_LIFE_MS: f64 = 60_000.0;
/// The windows that may be submitted in one acceptance delay. Without pacing, a slow link would get
/// each window as one batch, and be idle while the next is ordered.
const PACING_GAIN: f64 = 1.25;
/// Keeps one late acceptance from holding back the next submissions.
const MAX_PACING_DELAY_MS: f64 = 1000.0;
/// The share of the pace that one submission can take.
const PACING_QUANTUM_MS: f64 = 150.0;
/// How much of a late wake-up the pace makes up for.
const PACING_CREDIT_MS: f64 = 50.0;

/// An ordered batch that is undecided.
struct Flight {
    ordered_at: Now,
    transaction_count: usize,
    undecided_count: usize,
    transaction_bytes: f64,
    /// The bytes in flight at its ordering.
    load_bytes: f64,
    /// The most bytes in flight since then.
    peak_bytes: f64,
    /// The least slack of the batches that were decided since its ordering. A small batch that follows a
    /// large one has a short delay, although the load is high.
    least_slack: f64,
    is_sampled: bool,
    probe: Option<Probe>,
    /// Set if the probe directly followed the deals.
    delivery: Option<Delivery>,
}

/// The pings behind the deals of a batch that is overdue, or that was dealt while the window was in use.
struct Probe {
    sent_ms: u64,
    holder_count: usize,
    /// The holders that have neither replied nor disconnected.
    awaited: BTreeSet<AuditorId>,
    /// Whether the deals were still queued a third of the acceptance timeout after the pings.
    has_timed_out: bool,
}

impl Probe {
    fn new(sent_ms: u64, awaited: BTreeSet<AuditorId>) -> Self {
        Self { sent_ms, holder_count: awaited.len(), awaited, has_timed_out: false }
    }

    /// Whether most holders lack their deals, which no minority of faulty ones can feign.
    fn is_queued(&self) -> bool {
        2 * self.awaited.len() > self.holder_count
    }

    /// Whether the deals left in time, but too few holders were connected for any acceptance.
    fn shows_outage(&self) -> bool {
        self.holder_count < ACCEPTANCE_QUORUM && !self.has_timed_out && !self.is_queued()
    }
}

/// The deals that the replies to a probe have shown to be delivered.
struct Delivery {
    /// The length of each deal without a reply.
    undelivered: BTreeMap<AuditorId, usize>,
    /// How many of those may remain at the end. Their holders may be slow or faulty.
    spare_count: usize,
    byte_count: usize,
}

impl Delivery {
    /// Returns whether the reply of `holder` completes the measurement.
    fn add_reply(&mut self, holder: AuditorId) -> bool {
        let Some(length) = self.undelivered.remove(&holder) else { return false };
        self.byte_count += length;
        self.undelivered.len() == self.spare_count
    }

    /// Returns 0 until so many have replied that faulty holders can feign only a third of the bytes.
    fn get_proved_bytes(&self) -> usize {
        if self.undelivered.len() <= self.spare_count { self.byte_count } else { 0 }
    }
}

/// The closing of a batch whose deals waited too long in this gateway's uplink.
pub(super) struct UplinkTimeout {
    /// Whether it was the only payment in flight, so that no smaller window can help it.
    pub(super) is_single_payment: bool,
    /// The holders that still lack their deals, if they are the majority.
    pub(super) queued_holders: BTreeSet<AuditorId>,
}

/// The time in a ping, and its recipients.
pub(super) type Pings = (u64, BTreeSet<AuditorId>);

pub(super) struct CongestionController {
    acceptance_timeout_ms: u64,
    initial_bytes: f64,
    /// An unused window decays to this size.
    idle_bytes: f64,
    window_bytes: f64,
    /// By first position.
    flights: BTreeMap<u64, Flight>,
    round_trips: RoundTrips,
    /// The delay of the latest sample, or 0.
    pacing_delay_ms: f64,
    paced_until_ms: f64,
    /// Whether the latest sample exceeded the target delay.
    is_congested: bool,
    last_ping_ms: u64,
    last_tick_ms: u64,
}

impl CongestionController {
    pub(super) fn new(acceptance_timeout_ms: u64, replica_count: usize) -> Self {
        let initial_bytes = INITIAL_WINDOW_BYTES / replica_count as f64;
        Self {
            acceptance_timeout_ms,
            initial_bytes,
            idle_bytes: initial_bytes,
            window_bytes: initial_bytes,
            flights: BTreeMap::new(),
            round_trips: RoundTrips::default(),
            pacing_delay_ms: 0.0,
            paced_until_ms: 0.0,
            is_congested: false,
            last_ping_ms: 0,
            last_tick_ms: 0,
        }
    }

    /// Opens the window as a batch would that has proved this rate. Delays still shrink it as far as without that.
    pub(super) fn set_uplink_rate(&mut self, megabits_per_second: u32) {
        let bytes_per_ms = f64::from(megabits_per_second) * 125.0;
        self.idle_bytes = (bytes_per_ms * JUMP_DURATION_MS).min(MAX_WINDOW_BYTES);
        self.initial_bytes = self.initial_bytes.min(self.idle_bytes);
        self.window_bytes = self.idle_bytes;
    }

    pub(super) fn window_bytes(&self) -> usize {
        self.window_bytes as usize
    }

    /// Here and below, `unordered_bytes` are those of the submissions that the ledger has yet to order.
    fn count_bytes_in_flight(&self, unordered_bytes: usize) -> f64 {
        let ordered =
            self.flights.values().map(|it| it.undecided_count as f64 * it.transaction_bytes);
        unordered_bytes as f64 + ordered.sum::<f64>()
    }

    /// Returns the earliest time of the next submission and its size, which its last payment may exceed.
    /// Returns `None` while the window is full.
    pub(super) fn get_allowance(&self, unordered_bytes: usize) -> Option<(u64, usize)> {
        let free_bytes = self.window_bytes - self.count_bytes_in_flight(unordered_bytes);
        let byte_count = free_bytes.min(PACING_QUANTUM_MS * self.get_pacing_rate()) as usize;
        (free_bytes > 0.0).then_some((self.paced_until_ms as u64, byte_count))
    }

    /// In bytes per millisecond; infinite before the first sample.
    fn get_pacing_rate(&self) -> f64 {
        PACING_GAIN * self.window_bytes / self.pacing_delay_ms
    }

    /// Records a submission of `byte_count` bytes, which `unordered_bytes` does not include.
    pub(super) fn record_submission(
        &mut self,
        now_ms: u64,
        byte_count: usize,
        unordered_bytes: usize,
    ) {
        let load_bytes = self.count_bytes_in_flight(unordered_bytes + byte_count);
        self.flights.values_mut().for_each(|it| it.peak_bytes = it.peak_bytes.max(load_bytes));
        self.paced_until_ms = self.paced_until_ms.max(now_ms as f64 - PACING_CREDIT_MS)
            + byte_count as f64 / self.get_pacing_rate();
    }

    /// Records that `batch` is ordered, with `transaction_count` transactions and `byte_count` bytes of deals.
    pub(super) fn record_ordering(
        &mut self,
        now: Now,
        batch: u64,
        transaction_count: usize,
        byte_count: usize,
        unordered_bytes: usize,
    ) {
        let load_bytes = self.count_bytes_in_flight(unordered_bytes) + byte_count as f64;
        let flight = Flight {
            ordered_at: now,
            transaction_count,
            undecided_count: transaction_count,
            transaction_bytes: byte_count as f64 / transaction_count as f64,
            load_bytes,
            peak_bytes: load_bytes,
            least_slack: 1.0,
            is_sampled: false,
            probe: None,
            delivery: None,
        };
        self.flights.insert(batch, flight);
    }

    /// Records that `accepted_count` transactions of `batch` are accepted so far. If it `is_closed`, the
    /// others are refused.
    pub(super) fn record_decisions(
        &mut self,
        now: Now,
        batch: u64,
        accepted_count: usize,
        is_closed: bool,
    ) -> Option<UplinkTimeout> {
        let flight = self.flights.get_mut(&batch)?;
        flight.undecided_count = flight.transaction_count - accepted_count;
        let is_finished = is_closed || flight.undecided_count == 0;
        // A slow holder delays a part of each batch, which says nothing about the load.
        let is_accepted = 2 * accepted_count >= flight.transaction_count;
        if (is_accepted || is_closed) && !std::mem::replace(&mut flight.is_sampled, true) {
            let delay_ms = now.time_ms - flight.ordered_at.time_ms;
            let queueing_ms = self.round_trips.record_decision(delay_ms, is_accepted) as f64;
            let block_count = now.height.saturating_sub(flight.ordered_at.height) as f64;
            let relative_delay = (queueing_ms / TARGET_DELAY_MS)
                .min(block_count / TARGET_DELAY_BLOCKS)
                .max(queueing_ms / MAX_DELAY_MS);
            let slack = (1.0 - relative_delay).max(-1.0);
            // No bound follows from the window, so the batches of one round do not compound.
            if !is_accepted && flight.probe.as_ref().is_some_and(Probe::shows_outage) {
                // The delay says nothing about the load, and a small window would delay the refusals.
                let bound = 2.0 * flight.peak_bytes;
                self.window_bytes = self.window_bytes.max(bound).min(MAX_WINDOW_BYTES);
                self.pacing_delay_ms = 0.0;
                return self.finish_flight(batch);
            } else if slack < 0.0 {
                // The delay may be that of a stalled process, so only a timeout of the uplink goes lower.
                let bound = (flight.peak_bytes * (1.0 + slack / 2.0)).max(self.initial_bytes / 2.0);
                self.window_bytes = self.window_bytes.min(bound);
            } else if is_accepted {
                let accepted_bytes = accepted_count as f64 * flight.transaction_bytes;
                let bound = (flight.load_bytes * (1.0 + slack.min(flight.least_slack)))
                    .max(compute_proved_window(accepted_bytes, queueing_ms));
                self.window_bytes = self.window_bytes.max(bound).min(MAX_WINDOW_BYTES);
            }
            self.flights.values_mut().for_each(|it| it.least_slack = it.least_slack.min(slack));
            self.pacing_delay_ms = (delay_ms as f64).min(MAX_PACING_DELAY_MS);
            self.is_congested = slack < 0.0;
        }
        is_finished.then(|| self.finish_flight(batch))?
    }

    fn finish_flight(&mut self, batch: u64) -> Option<UplinkTimeout> {
        let flight = self.flights.remove(&batch)?;
        let probe =
            flight.probe.filter(|probe| probe.has_timed_out && flight.undecided_count > 0)?;
        Some(UplinkTimeout {
            is_single_payment: flight.peak_bytes <= flight.transaction_bytes,
            queued_holders: if probe.is_queued() { probe.awaited } else { BTreeSet::new() },
        })
    }

    fn is_window_in_use(&self, unordered_bytes: usize) -> bool {
        2.0 * self.count_bytes_in_flight(unordered_bytes) >= self.window_bytes
    }

    /// Returns the time in a further ping. It exceeds that of every earlier one, so a reply shows that all
    /// frames before this ping have arrived.
    fn create_ping_time(&mut self, now_ms: u64) -> u64 {
        self.last_ping_ms = now_ms.max(self.last_ping_ms + 1);
        self.last_ping_ms
    }

    /// Returns the time in a ping to every auditor for its round trip, which matters only to a window in use.
    pub(super) fn poll_round_trip_ping(
        &mut self,
        now_ms: u64,
        unordered_bytes: usize,
    ) -> Option<u64> {
        (self.is_window_in_use(unordered_bytes) && self.round_trips.poll_ping(now_ms))
            .then(|| self.create_ping_time(now_ms))
    }

    /// Records that the deals of `batch` are sent, with each of the `deal_lengths` to a connected holder. Returns
    /// the pings that must follow them.
    pub(super) fn record_deals(
        &mut self,
        now_ms: u64,
        batch: u64,
        unordered_bytes: usize,
        deal_lengths: BTreeMap<AuditorId, usize>,
    ) -> Option<Pings> {
        if self.is_congested
            || deal_lengths.len() < ACCEPTANCE_QUORUM
            || !self.is_window_in_use(unordered_bytes)
        {
            return None;
        }
        let sent_ms = self.create_ping_time(now_ms);
        let holders = BTreeSet::from_iter(deal_lengths.keys().copied());
        let flight = self.flights.get_mut(&batch)?;
        flight.probe = Some(Probe::new(sent_ms, holders.clone()));
        let spare_count = holders.len() / 4;
        flight.delivery = Some(Delivery { undelivered: deal_lengths, spare_count, byte_count: 0 });
        Some((sent_ms, holders))
    }

    /// Advances the timeouts, and returns the pings for overdue batches. `list_holders` returns the connected
    /// holders of a batch, or `None` until its deals are sent.
    pub(super) fn handle_tick(
        &mut self,
        now_ms: u64,
        unordered_bytes: usize,
        list_holders: impl Fn(u64) -> Option<BTreeSet<AuditorId>>,
    ) -> Pings {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.last_tick_ms, now_ms);
        let used_bytes = self.idle_bytes.max(2.0 * self.count_bytes_in_flight(unordered_bytes));
        let unused_bytes = (self.window_bytes - used_bytes).max(0.0);
        self.window_bytes -=
            unused_bytes * (1.0 - (-(elapsed_ms as f64) / IDLE_HALF_LIFE_MS).exp2());

        let (step_ms, mut recipients) = (self.acceptance_timeout_ms / 3, BTreeSet::new());
        let sent_ms = self.create_ping_time(now_ms);
        for (&batch, flight) in &mut self.flights {
            let overdue_ms = flight.ordered_at.time_ms + step_ms;
            let is_large = flight.load_bytes >= MIN_PROBED_BYTES.min(self.window_bytes);
            match &mut flight.probe {
                None if now_ms >= overdue_ms && is_large => {
                    let Some(awaited) = list_holders(batch) else { continue };
                    recipients.extend(&awaited);
                    flight.probe = Some(Probe::new(sent_ms, awaited));
                }
                Some(probe)
                    if probe.is_queued()
                        && !probe.has_timed_out
                        && now_ms >= probe.sent_ms.max(overdue_ms) + step_ms =>
                {
                    probe.has_timed_out = true;
                    let bound = flight.load_bytes.min(self.initial_bytes) / 2.0;
                    (self.window_bytes, self.is_congested) = (self.window_bytes.min(bound), true);
                }
                _ => {}
            }
        }
        (sent_ms, recipients)
    }

    /// Handles the reply of `auditor` to the ping that was sent at `sent_ms`. A delivery shows the link's rate
    /// sooner than a decision does, and without the delays of disks and witnesses.
    pub(super) fn handle_pong(&mut self, now_ms: u64, auditor: AuditorId, sent_ms: u64) {
        if sent_ms > self.last_ping_ms {
            return;
        }
        self.round_trips.record_round_trip(auditor, now_ms.saturating_sub(sent_ms));
        let mut has_sample = false;
        for flight in self.flights.values_mut() {
            let Some(probe) = flight.probe.as_mut().filter(|it| it.sent_ms <= sent_ms) else {
                continue;
            };
            probe.awaited.remove(&auditor);
            has_sample |= flight.delivery.as_mut().is_some_and(|it| it.add_reply(auditor));
        }
        if has_sample && !self.is_congested {
            self.open_window_to_deliveries(now_ms);
        }
    }

    /// Batches that were sent together share the link, so each counts with those that followed it.
    fn open_window_to_deliveries(&mut self, now_ms: u64) {
        let (mut byte_count, mut start_ms) = (0, now_ms);
        let flights = self.flights.values().rev();
        for (probe, delivery) in
            flights.filter_map(|it| it.probe.as_ref().zip(it.delivery.as_ref()))
        {
            byte_count += delivery.get_proved_bytes();
            start_ms = start_ms.min(probe.sent_ms);
            let queueing_ms = self.round_trips.subtract_round_trip(now_ms - start_ms);
            let bound = compute_proved_window(byte_count as f64, queueing_ms as f64);
            self.window_bytes = self.window_bytes.max(bound).min(MAX_WINDOW_BYTES);
        }
    }

    /// Stops waiting for `auditor`, whose queue has ended with its connection.
    pub(super) fn handle_disconnection(&mut self, auditor: AuditorId) {
        for probe in self.flights.values_mut().filter_map(|flight| flight.probe.as_mut()) {
            probe.awaited.remove(&auditor);
        }
    }
}

/// The link has sent `byte_count` bytes within `queueing_ms`, so it is at least that fast.
fn compute_proved_window(byte_count: f64, queueing_ms: f64) -> f64 {
    byte_count / queueing_ms.max(MIN_QUEUEING_DELAY_MS) * JUMP_DURATION_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYMENT_BYTES: usize = 32 << 10;

    /// A controller with a clock.
    struct Harness {
        controller: CongestionController,
        now: Now,
        /// The connected holders of each batch.
        holder_count: u16,
    }

    impl Harness {
        fn new(round_trip_ms: u64) -> Self {
            let mut controller = CongestionController::new(3000, 1);
            (0..12).for_each(|id| controller.handle_pong(round_trip_ms, AuditorId(id), 0));
            Self { controller, now: Now::default(), holder_count: 10 }
        }

        fn advance(&mut self, duration_ms: u64, block_count: u64) {
            self.now.time_ms += duration_ms;
            self.now.height += block_count;
        }

        /// Orders `byte_count` bytes as `batch_count` batches, and accepts them after `delay_ms` and `block_count` blocks.
        fn run_round(
            &mut self,
            byte_count: usize,
            batch_count: u64,
            delay_ms: u64,
            block_count: u64,
        ) {
            let batch_bytes = byte_count / batch_count as usize;
            for batch in 0..batch_count {
                self.controller.record_submission(self.now.time_ms, batch_bytes, 0);
                self.controller.record_ordering(self.now, batch, 100, batch_bytes, 0);
            }
            self.advance(delay_ms, block_count);
            for batch in 0..batch_count {
                self.controller.record_decisions(self.now, batch, 100, false);
            }
        }

        /// Orders a full window for the holders, of which `reply_count` answer the probe, and refuses it.
        fn refuse_window(&mut self, reply_count: u16) -> Option<UplinkTimeout> {
            let holder_count = self.holder_count;
            let list_holders = |_| Some((0..holder_count).map(AuditorId).collect());
            self.controller.record_ordering(self.now, 0, 100, self.get_window(), 0);
            for _ in 0..30 {
                self.advance(100, 1);
                let now_ms = self.now.time_ms;
                let (sent_ms, holders) = self.controller.handle_tick(now_ms, 0, list_holders);
                for holder in holders.into_iter().take(reply_count.into()) {
                    self.controller.handle_pong(now_ms, holder, sent_ms);
                }
            }
            self.controller.record_decisions(self.now, 0, 0, true)
        }

        /// Orders a batch and deals it to 12 holders. Returns the time in the pings behind the deals.
        fn deal_batch(&mut self, byte_count: usize) -> Option<u64> {
            let batch = self.controller.flights.len() as u64;
            self.controller.record_ordering(self.now, batch, 128, byte_count, 0);
            // The last 4 deals are twice as long as the others.
            let deal_lengths =
                (0..12).map(|id| (AuditorId(id), byte_count / if id < 8 { 16 } else { 8 }));
            Some(
                self.controller.record_deals(self.now.time_ms, batch, 0, deal_lengths.collect())?.0,
            )
        }

        fn reply_to_ping(&mut self, sent_ms: u64, delay_ms: u64, reply_count: u16) {
            for holder in (0..reply_count).map(AuditorId) {
                self.controller.handle_pong(sent_ms + delay_ms, holder, sent_ms);
            }
        }

        fn get_window(&self) -> usize {
            self.controller.window_bytes()
        }
    }

    #[test]
    fn distance_does_not_shrink_the_window() {
        let mut harness = Harness::new(500);
        (0..10).for_each(|_| harness.run_round(harness.get_window(), 1, 1000, 10));
        assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
    }

    #[test]
    fn batch_that_is_refused_at_its_ordering_does_not_hide_the_distance() {
        let mut harness = Harness::new(500);
        harness.controller.record_ordering(harness.now, 0, 1, PAYMENT_BYTES, 0);
        harness.controller.record_decisions(harness.now, 0, 0, true);
        (0..10).for_each(|_| harness.run_round(harness.get_window(), 1, 1000, 10));
        assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
    }

    #[test]
    fn slow_blocks_do_not_shrink_the_window() {
        let mut harness = Harness::new(0);
        harness.run_round(100 * PAYMENT_BYTES, 1, 1500, 3);
        assert_eq!(harness.get_window(), 4 << 20);
    }

    #[test]
    fn delay_near_the_deadline_halves_the_window_once_however_few_blocks_it_took() {
        let mut harness = Harness::new(0);
        harness.controller.window_bytes = (128 << 20) as f64;
        harness.run_round(128 << 20, 16, 3000, 3);
        assert_eq!(harness.get_window(), 64 << 20);
    }

    #[test]
    fn window_converges_to_the_capacity_times_the_target_delay() {
        for bytes_per_ms in [1, 5, 15].map(|count| count * PAYMENT_BYTES) {
            let mut harness = Harness::new(0);
            for _ in 0..30 {
                let window = harness.get_window();
                harness.run_round(window, 8, (window / bytes_per_ms) as u64, 20);
            }
            let window = harness.get_window();
            assert!(window.abs_diff(700 * bytes_per_ms) <= 20 * PAYMENT_BYTES, "{window}");
        }
    }

    #[test]
    fn fast_link_opens_the_window_in_two_rounds_at_any_distance() {
        for round_trip_ms in [0, 30, 100] {
            let mut harness = Harness::new(round_trip_ms);
            (0..2).for_each(|_| {
                harness.run_round(harness.get_window(), 1, 2 * round_trip_ms + 50, 2)
            });
            assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
        }
    }

    #[test]
    fn full_window_reaches_its_bound_within_a_few_slow_blocks() {
        let mut harness = Harness::new(0);
        harness.controller.window_bytes = MAX_WINDOW_BYTES / 8.0;
        (0..6).for_each(|_| harness.run_round(harness.get_window(), 1, 500, 2));
        assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
    }

    #[test]
    fn unused_window_does_not_grow() {
        let mut harness = Harness::new(0);
        (0..10_000).for_each(|_| harness.run_round(20 * PAYMENT_BYTES, 2, 100, 2));
        assert_eq!(harness.get_window(), 4 << 20);
    }

    #[test]
    fn idle_window_outlasts_a_pause_and_returns_to_its_initial_size() {
        let mut harness = Harness::new(0);
        harness.run_round(4 << 20, 1, 50, 1);
        assert_eq!(harness.get_window(), 80 << 20);
        for (now_ms, expected_mib) in [(60_000, 42), (1_800_000, 4)] {
            harness.controller.handle_tick(now_ms, 0, |_| None);
            assert_eq!(harness.get_window(), expected_mib << 20);
        }
    }

    #[test]
    fn delivery_to_three_quarters_of_the_holders_opens_the_window_before_the_decision() {
        for (reply_count, expected_mib) in [(8, 4), (9, 50), (12, 50)] {
            let mut harness = Harness::new(30);
            let sent_ms = harness.deal_batch(4 << 20).unwrap();
            harness.reply_to_ping(sent_ms, 80, reply_count);
            assert_eq!(harness.get_window(), expected_mib << 20, "{reply_count} replies");
        }
    }

    #[test]
    fn batches_that_were_sent_together_prove_the_sum_of_their_rates() {
        let mut harness = Harness::new(30);
        let sent_times_ms = [(); 2].map(|()| harness.deal_batch(2 << 20).unwrap());
        harness.reply_to_ping(sent_times_ms[1], 80 + sent_times_ms[0] - sent_times_ms[1], 9);
        assert_eq!(harness.get_window(), 50 << 20);
    }

    #[test]
    fn reply_to_a_ping_before_the_deals_shows_no_delivery() {
        let mut harness = Harness::new(30);
        let sent_ms = harness.controller.poll_round_trip_ping(0, 4 << 20).unwrap();
        harness.deal_batch(4 << 20).unwrap();
        harness.reply_to_ping(sent_ms, 30, 12);
        assert_eq!(harness.get_window(), 4 << 20);
    }

    #[test]
    fn disconnections_show_no_delivery() {
        let mut harness = Harness::new(30);
        let sent_ms = harness.deal_batch(4 << 20).unwrap();
        (1..12).for_each(|id| harness.controller.handle_disconnection(AuditorId(id)));
        harness.reply_to_ping(sent_ms, 30, 1);
        assert_eq!(harness.get_window(), 4 << 20);
    }

    #[test]
    fn delivery_is_not_measured_for_an_unused_window_or_after_a_late_decision() {
        assert_eq!(Harness::new(30).deal_batch(1 << 20), None);
        let mut harness = Harness::new(30);
        harness.run_round(4 << 20, 1, 1000, 20);
        assert_eq!(harness.deal_batch(4 << 20), None);
    }

    #[test]
    fn late_ping_of_a_stalled_gateway_gets_its_whole_timeout() {
        let (mut harness, list_holders) = (Harness::new(0), |_| Some([AuditorId(0)].into()));
        harness.controller.record_ordering(harness.now, 0, 100, 4 << 20, 0);
        assert_eq!(harness.controller.handle_tick(2500, 0, list_holders).1.len(), 1);
        for (now_ms, expected_bytes) in [(3400, 4 << 20), (3500, 2 << 20)] {
            harness.controller.handle_tick(now_ms, 0, list_holders);
            assert_eq!(harness.get_window(), expected_bytes);
        }
    }

    #[test]
    fn outage_of_the_auditors_opens_the_window_unless_the_uplink_times_out() {
        let mut harness = Harness { holder_count: 5, ..Harness::new(0) };
        for expected_mib in [8, 16, 32] {
            assert!(harness.refuse_window(5).is_none());
            assert_eq!(harness.get_window(), expected_mib << 20);
        }
        assert!(harness.refuse_window(2).is_some());
        assert_eq!(harness.get_window(), 2 << 20);
    }

    #[test]
    fn only_a_timeout_of_the_uplink_shrinks_the_window_below_half_of_its_initial_size() {
        let mut harness = Harness::new(0);
        for _ in 0..3 {
            assert!(harness.refuse_window(5).is_none());
            assert_eq!(harness.get_window(), 2 << 20);
        }
        let timeout = harness.refuse_window(4).unwrap();
        assert_eq!(timeout.queued_holders, (4..10).map(AuditorId).collect());
        assert_eq!(harness.get_window(), 1 << 20);
    }
}
