//! The congestion controller: how many bytes of deals a gateway has between commitment and decision.
//!
//! An ordered transaction that waits in a queue runs into the ledger's deadline, and its work is
//! lost. The window therefore follows the queueing delay of acceptance, and excess load waits
//! uncommitted. A pause, a lost packet or a slow holder delays acceptances too, and a smaller window
//! would not help, so the window stays above what the measured rate of the link needs.
//! See docs/internals/protocol.md#congestion-control and journal/congestion-control.md.

use std::collections::{BTreeMap, BTreeSet};

use curlew_follower::pacing::Now;
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;

use super::delivery::Delivery;
use super::padding::PaddingProbe;
use super::round_trips::RoundTrips;

/// The window shrinks when queueing in the uplink takes longer than both of these. Like the deadline, the target
/// stretches with slow blocks, which a smaller window would not speed up.
const TARGET_DELAY_MS: f64 = 700.0;
const TARGET_DELAY_BLOCKS: f64 = 4.0;
/// It also shrinks beyond this delay anywhere, since load can be what makes the holders or the blocks slow.
const MAX_DELAY_MS: f64 = 1500.0;
/// Takes 2.1 s at 1 Mbit/s. While the window is larger, the uplink is not suspected of delaying less than this.
const MIN_PROBED_BYTES: f64 = (256 << 10) as f64;
/// Takes 1.7 s at 20 Mbit/s. A member's processes divide it, since they may share an uplink.
const INITIAL_WINDOW_BYTES: f64 = (4 << 20) as f64;
/// Bounds the memory for shares.
const MAX_WINDOW_BYTES: f64 = (1 << 30) as f64;
/// A batch that is accepted in time opens the window to what the link sends in this long.
const JUMP_DURATION_MS: f64 = 1000.0;
/// The floor of the window is what the link sends in this long, and in this many path delays. That covers
/// an ordering and an acceptance, with a queue below the target delay.
const FLOOR_DURATION_MS: f64 = 600.0;
const FLOOR_PATH_DELAY_COUNT: f64 = 2.5;
/// Without a new measurement, the floor halves in this time.
const FLOOR_HALF_LIFE_MS: f64 = 10_000.0;
/// The link has no standing queue if it holds at most this share of the window.
const MAX_IDLE_LINK_SHARE: f64 = 0.25;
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
    /// The bytes of the earlier batches that are accepted since then. Only those have shown that they pass the link.
    passed_bytes: f64,
    /// The least slack of the batches that were decided since its ordering. A small batch that follows a
    /// large one has a short delay, although the load is high.
    least_slack: f64,
    is_sampled: bool,
    probe: Option<Probe>,
    /// Set if the probe directly followed the deals.
    delivery: Option<Delivery>,
}

impl Flight {
    fn count_undecided_bytes(&self) -> f64 {
        self.undecided_count as f64 * self.transaction_bytes
    }

    fn get_delivery_time(&self) -> Option<u64> {
        self.delivery.as_ref()?.end_ms
    }

    /// Returns how long the deals waited in the uplink, once their delivery is measured.
    fn get_uplink_delay_ms(&self, round_trips: &RoundTrips) -> Option<u64> {
        let delay_ms = self.get_delivery_time()?.saturating_sub(self.probe.as_ref()?.sent_ms);
        Some(round_trips.subtract_round_trip(delay_ms))
    }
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
    /// No delay up to [`MAX_DELAY_MS`] shrinks the window below this size.
    floor_bytes: f64,
    /// After a longer delay, the floor stays within the loads that were accepted in time. The holders may be
    /// slower than the link.
    max_floor_bytes: f64,
    padding: PaddingProbe,
    /// By first position.
    flights: BTreeMap<u64, Flight>,
    round_trips: RoundTrips,
    /// The delay of the latest sample, or 0.
    pacing_delay_ms: f64,
    paced_until_ms: f64,
    /// Whether the latest sample exceeded the target delay, in the uplink or elsewhere.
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
            floor_bytes: 0.0,
            max_floor_bytes: MAX_WINDOW_BYTES,
            padding: PaddingProbe::default(),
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
        let ordered = self.flights.values().map(Flight::count_undecided_bytes);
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
            passed_bytes: 0.0,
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
            let uplink_ms = (flight.get_uplink_delay_ms(&self.round_trips))
                .map_or(queueing_ms, |it| queueing_ms.min(it as f64));
            let compute_slack = |uplink_ms: f64| {
                let relative_delay = (uplink_ms / TARGET_DELAY_MS
                    + (queueing_ms - uplink_ms) / MAX_DELAY_MS)
                    .min(block_count / TARGET_DELAY_BLOCKS)
                    .max(queueing_ms / MAX_DELAY_MS);
                (1.0 - relative_delay).max(-1.0)
            };
            let slack = compute_slack(uplink_ms);
            if is_accepted && queueing_ms <= MAX_DELAY_MS {
                self.max_floor_bytes = self.max_floor_bytes.max(flight.load_bytes);
            }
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
                if queueing_ms > MAX_DELAY_MS {
                    self.max_floor_bytes = self.window_bytes.min(bound);
                    self.floor_bytes = self.floor_bytes.min(self.max_floor_bytes);
                }
                self.window_bytes = self.window_bytes.min(bound.max(self.floor_bytes));
            } else if is_accepted {
                let accepted_bytes = accepted_count as f64 * flight.transaction_bytes;
                let batch_bytes = flight.transaction_count as f64 * flight.transaction_bytes;
                let bound = flight.load_bytes
                    + slack.min(flight.least_slack) * (flight.passed_bytes + batch_bytes);
                self.flights.range_mut(batch..).for_each(|(_, it)| it.passed_bytes += batch_bytes);
                self.window_bytes = self.window_bytes.max(bound).min(MAX_WINDOW_BYTES);
                self.is_congested = compute_slack(queueing_ms) < 0.0;
                self.record_rate(accepted_bytes, queueing_ms);
            }
            self.flights.values_mut().for_each(|it| it.least_slack = it.least_slack.min(slack));
            self.pacing_delay_ms = (delay_ms as f64).min(MAX_PACING_DELAY_MS);
            self.is_congested = compute_slack(queueing_ms) < 0.0;
        }
        is_finished.then(|| self.finish_flight(batch))?
    }

    /// Records that the link has sent `byte_count` bytes within `queueing_ms`, so it is at least that fast.
    fn record_rate(&mut self, byte_count: f64, queueing_ms: f64) {
        let rate = byte_count / queueing_ms.max(MIN_QUEUEING_DELAY_MS);
        let path_ms = self.round_trips.get_path_delay_ms() as f64;
        let floor_bytes = (rate * (FLOOR_DURATION_MS + FLOOR_PATH_DELAY_COUNT * path_ms))
            .min(self.max_floor_bytes);
        self.floor_bytes = self.floor_bytes.max(floor_bytes);
        let jump_bytes = if self.is_congested { 0.0 } else { rate * JUMP_DURATION_MS };
        self.window_bytes =
            self.window_bytes.max(floor_bytes.max(jump_bytes)).min(MAX_WINDOW_BYTES);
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

    /// Returns the length of the padding for each of the connected `auditors`, and the time in the ping behind it.
    pub(super) fn poll_padding(
        &mut self,
        now_ms: u64,
        unordered_bytes: usize,
        auditors: &BTreeSet<AuditorId>,
    ) -> Option<(usize, u64)> {
        let byte_count = self.padding.get_due_bytes(now_ms, self.window_bytes)?;
        let undelivered = self.flights.values().filter(|it| it.get_delivery_time().is_none());
        let undelivered_bytes: f64 = undelivered.map(Flight::count_undecided_bytes).sum();
        if auditors.len() < ACCEPTANCE_QUORUM
            || !self.is_window_in_use(unordered_bytes)
            || undelivered_bytes > MAX_IDLE_LINK_SHARE * self.window_bytes
            || self.window_bytes >= MAX_WINDOW_BYTES
        {
            return None;
        }
        let sent_ms = self.create_ping_time(now_ms);
        Some((self.padding.start_round(sent_ms, byte_count, auditors), sent_ms))
    }

    /// Returns from when a late seat of `batch` is worth a substitute. The second deal would wait in the uplink as
    /// long as the first ones did and delay all later ones, so the holder gets that time too.
    pub(super) fn get_substitution_time(&self, batch: u64) -> u64 {
        let Some(flight) = self.flights.get(&batch).filter(|it| it.delivery.is_some()) else {
            return 0;
        };
        // The first substitute may be faulty, so two further rounds must precede the deadline.
        let max_ms = flight.ordered_at.time_ms + self.acceptance_timeout_ms / 4;
        (flight.get_delivery_time().zip(flight.get_uplink_delay_ms(&self.round_trips)))
            .map_or(max_ms, |(end_ms, delay_ms)| max_ms.min(end_ms + delay_ms))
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
        if deal_lengths.len() < ACCEPTANCE_QUORUM || !self.is_window_in_use(unordered_bytes) {
            return None;
        }
        let sent_ms = self.create_ping_time(now_ms);
        let holders = BTreeSet::from_iter(deal_lengths.keys().copied());
        let flight = self.flights.get_mut(&batch)?;
        flight.probe = Some(Probe::new(sent_ms, holders.clone()));
        flight.delivery = Some(Delivery::new(deal_lengths));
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
        self.floor_bytes *= (-(elapsed_ms as f64) / FLOOR_HALF_LIFE_MS).exp2();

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
                    (self.floor_bytes, self.max_floor_bytes) = (0.0, self.window_bytes);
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
            has_sample |= flight.delivery.as_mut().is_some_and(|it| it.add_reply(now_ms, auditor));
        }
        if has_sample {
            self.open_window_to_deliveries(now_ms);
        }
        // A token bucket would pass a smaller round at any rate.
        if let Some((byte_count, queueing_ms)) =
            self.padding.handle_pong(now_ms, auditor, sent_ms, &self.round_trips)
            && byte_count >= self.initial_bytes / 2.0
        {
            self.record_rate(byte_count, queueing_ms);
        }
    }

    /// Batches that were sent together share the link, so each counts with those that followed it.
    fn open_window_to_deliveries(&mut self, now_ms: u64) {
        let (mut byte_count, mut start_ms, mut samples) = (0, now_ms, Vec::new());
        let flights = self.flights.values().rev();
        for (probe, delivery) in
            flights.filter_map(|it| it.probe.as_ref().zip(it.delivery.as_ref()))
        {
            byte_count += delivery.get_proved_bytes();
            start_ms = start_ms.min(probe.sent_ms);
            let queueing_ms = self.round_trips.subtract_round_trip(now_ms - start_ms);
            samples.push((byte_count as f64, queueing_ms as f64));
        }
        for (byte_count, queueing_ms) in samples {
            self.record_rate(byte_count, queueing_ms);
        }
    }

    /// Stops waiting for `auditor`, whose queue has ended with its connection.
    pub(super) fn handle_disconnection(&mut self, auditor: AuditorId) {
        for probe in self.flights.values_mut().filter_map(|flight| flight.probe.as_mut()) {
            probe.awaited.remove(&auditor);
        }
    }
}

#[cfg(test)]
mod tests;
