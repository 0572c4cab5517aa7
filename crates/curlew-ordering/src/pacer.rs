//! Decides when the next block is due, and how fast Simplex's timeouts run.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::MAX_ELAPSED_MS;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(MAX_ELAPSED_MS as u64);
/// The time between blocks while only the state machine has a pending deadline.
const DEADLINE_INTERVAL: Duration = Duration::from_millis(200);
/// After a skipped view, origins need this long to forward their entries to the new leader.
const REFORWARD_DELAY: Duration = Duration::from_millis(4);
/// Blocks are at least this many execution times apart. Every block has a fixed cost on every node,
/// so busy machines gain capacity from fewer blocks, and execution never falls behind ordering.
const EXECUTION_TIME_FACTOR: u32 = 3;
/// A longer execution was a stall, which says nothing about the load.
const MAX_EXECUTION_TIME: Duration = Duration::from_millis(150);
const MAX_SLOWDOWN: u32 = 16;
/// Each multiple of this in a recent block adds 1 to the slowdown: a leader that sends it to 11 nodes
/// at 300 Mbit/s takes one leader timeout. See journal/scale.md.
const BLOCK_BYTES_PER_SLOWDOWN: usize = 512 << 10;
/// Each multiple of this in the round trip adds 1 too, which leaves a voter time to fetch a block.
const ROUND_TRIP_PER_SLOWDOWN: Duration = Duration::from_millis(75);
/// The slowdown halves after this long without a need for it.
const SLOWDOWN_HALF_LIFE: Duration = Duration::from_secs(3);

/// The current view, and the inputs of the block interval.
pub struct Pacer {
    pub(crate) min_interval: Duration,
    node_count: u64,
    view: u64,
    pub(crate) view_entered_at: Instant,
    /// The latest view with a proposal, and when its leader sent it.
    proposal: (u64, Instant),
    earliest_due_at: Instant,
    pub(crate) finalized_view: u64,
    /// The views for which some node has asked for a block.
    demanded_views: BTreeSet<u64>,
    slowdown: u32,
    slowdown_changed_at: Instant,
    /// The size of the largest recent proposal, less a quarter for each later record. A node records
    /// a proposal when it votes, and again when the proposal is notarized.
    recent_block_bytes: usize,
    /// The smoothed time that this node takes to execute and certify a block.
    execution_time: Duration,
    /// The round trip to the nearest quorum.
    pub round_trip: Duration,
    /// What the state machine asks for.
    pub requested_interval: Duration,
    /// Whether the state machine needs blocks even without entries.
    pub has_pending_deadline: bool,
    /// Key generation is in progress, or this node needs new views in order to vote.
    pub is_starting: bool,
}

impl Pacer {
    pub(crate) fn new(min_interval: Duration, node_count: usize, now: Instant) -> Self {
        Self {
            min_interval,
            node_count: node_count as u64,
            view: 1,
            view_entered_at: now,
            proposal: (0, now),
            earliest_due_at: now,
            finalized_view: 0,
            demanded_views: BTreeSet::new(),
            slowdown: 1,
            slowdown_changed_at: now,
            recent_block_bytes: 0,
            execution_time: Duration::ZERO,
            round_trip: Duration::ZERO,
            requested_interval: Duration::ZERO,
            has_pending_deadline: false,
            is_starting: true,
        }
    }

    /// Restarts the views for a committee of `node_count` nodes.
    pub(crate) fn enter_epoch(&mut self, node_count: usize, now: Instant) {
        *self = Self {
            execution_time: self.execution_time,
            requested_interval: self.requested_interval,
            has_pending_deadline: self.has_pending_deadline,
            ..Self::new(self.min_interval, node_count, now)
        };
    }

    /// Returns the current view.
    pub fn get_view(&self) -> u64 {
        self.view
    }

    /// Returns the view whose proposal comes next.
    pub fn get_next_view(&self) -> u64 {
        self.view.max(self.proposal.0 + 1)
    }

    /// Advances to `view`, unless that is past.
    pub fn enter_view(&mut self, view: u64, now: Instant) {
        if view <= self.view {
            return;
        }
        if self.proposal.0 + 1 < view {
            self.earliest_due_at = now + REFORWARD_DELAY;
        }
        (self.view, self.view_entered_at) = (view, now);
        self.demanded_views = self.demanded_views.split_off(&view);

        // Faulty leaders explain one unfinalized view each, and two more are in flight. Beyond
        // that, honest leaders are timing out, so the timeouts are too short.
        let fault_tolerance = curlew_beacon::get_fault_tolerance(self.node_count as usize) as u64;
        if view > self.finalized_view + fault_tolerance + 2 {
            (self.slowdown, self.slowdown_changed_at) =
                ((self.slowdown * 2).min(MAX_SLOWDOWN), now);
        } else if now >= self.slowdown_changed_at + SLOWDOWN_HALF_LIFE {
            (self.slowdown, self.slowdown_changed_at) = (self.slowdown.div_ceil(2), now);
        }
    }

    /// Records that the leader of `view` sent its proposal at `now`.
    pub fn handle_proposal(&mut self, view: u64, now: Instant) {
        if view > self.proposal.0 {
            self.proposal = (view, now);
        }
    }

    pub(crate) fn record_block_size(&mut self, byte_count: usize) {
        self.recent_block_bytes = byte_count.max(self.recent_block_bytes / 4 * 3);
    }

    pub(crate) fn handle_finalization(&mut self, view: u64, now: Instant) {
        self.finalized_view = self.finalized_view.max(view);
        self.enter_view(view + 1, now);
    }

    /// Records the time from the start of a block's execution to its certificate.
    pub(crate) fn handle_execution(&mut self, duration: Duration) {
        self.execution_time = (self.execution_time * 7 + duration.min(MAX_EXECUTION_TIME)) / 8;
    }

    /// Records that a node wants a block in `view`. Returns false if the view is past or too distant.
    pub fn handle_demand(&mut self, view: u64) -> bool {
        let next_view = self.get_next_view();
        let is_upcoming = (next_view..next_view + self.node_count).contains(&view);
        if is_upcoming {
            self.demanded_views.insert(view);
        }
        is_upcoming
    }

    /// Returns when the proposal of the next view is due.
    pub(crate) fn get_due_time(&self, has_waiting_entries: bool) -> Instant {
        let is_demanded = self.demanded_views.contains(&self.get_next_view());
        let busy_interval = self
            .min_interval
            .max(self.requested_interval)
            .max(self.execution_time * EXECUTION_TIME_FACTOR);
        // The application learns of an epoch from its first block.
        let is_starting = self.is_starting || self.finalized_view == 0;
        let interval = if has_waiting_entries || is_demanded || is_starting {
            busy_interval
        } else if self.has_pending_deadline {
            DEADLINE_INTERVAL.max(busy_interval)
        } else {
            HEARTBEAT_INTERVAL
        };
        (self.proposal.1 + interval).max(self.earliest_due_at)
    }

    /// Returns how many times slower than real time Simplex's clock runs at `now`, or `None` while it
    /// is paused, and when that changes. It pauses while the leader rightly waits for `due_time`
    /// beyond the minimum interval, which the leader timeout includes.
    pub(crate) fn get_clock_slowdown(
        &self,
        due_time: Instant,
        now: Instant,
    ) -> (Option<u32>, Option<Instant>) {
        let size_slowdown = 1 + (self.recent_block_bytes / BLOCK_BYTES_PER_SLOWDOWN) as u32;
        let distance_slowdown = self.round_trip.div_duration_f32(ROUND_TRIP_PER_SLOWDOWN) as u32;
        let slowdown = Some(self.slowdown.max(size_slowdown + distance_slowdown));
        let pause_time = self.view_entered_at + self.min_interval;
        if self.proposal.0 >= self.view || now >= due_time || pause_time >= due_time {
            (slowdown, None)
        } else if now < pause_time {
            (slowdown, Some(pause_time))
        } else {
            (None, Some(due_time))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_INTERVAL: Duration = Duration::from_millis(50);

    /// Returns a pacer of 12 nodes that has just finalized view 1.
    fn create_pacer(now: Instant) -> Pacer {
        let mut pacer = Pacer::new(MIN_INTERVAL, 12, now);
        pacer.is_starting = false;
        pacer.handle_proposal(1, now);
        pacer.handle_finalization(1, now);
        pacer
    }

    #[test]
    fn interval_follows_demand() {
        let now = Instant::now();
        let mut pacer = create_pacer(now);
        assert_eq!(pacer.get_due_time(false), now + HEARTBEAT_INTERVAL);
        assert_eq!(pacer.get_due_time(true), now + MIN_INTERVAL);
        pacer.has_pending_deadline = true;
        assert!(!pacer.handle_demand(1) && !pacer.handle_demand(14) && pacer.handle_demand(3));
        assert_eq!(pacer.get_due_time(false), now + DEADLINE_INTERVAL);
        assert!(pacer.handle_demand(2));
        assert_eq!(pacer.get_due_time(false), now + MIN_INTERVAL);
    }

    #[test]
    fn interval_follows_the_execution_time_within_a_bound() {
        let now = Instant::now();
        let mut pacer = create_pacer(now);
        for (execution_ms, expected_ms) in [(40, 120), (60_000, 450), (10, 50)] {
            (0..200).for_each(|_| pacer.handle_execution(Duration::from_millis(execution_ms)));
            assert!((pacer.get_due_time(true) - now).as_millis().abs_diff(expected_ms) <= 1);
        }
    }

    #[test]
    fn clock_pauses_only_while_an_idle_leader_waits() {
        let now = Instant::now();
        let mut pacer = create_pacer(now);
        let (due_time, later) = (pacer.get_due_time(false), now + DEADLINE_INTERVAL);
        assert_eq!(pacer.get_clock_slowdown(due_time, now), (Some(1), Some(now + MIN_INTERVAL)));
        assert_eq!(pacer.get_clock_slowdown(due_time, later), (None, Some(due_time)));
        assert_eq!(pacer.get_clock_slowdown(due_time, due_time), (Some(1), None));
        assert_eq!(pacer.get_clock_slowdown(pacer.get_due_time(true), later), (Some(1), None));
        pacer.handle_proposal(2, later);
        assert_eq!(pacer.get_clock_slowdown(pacer.get_due_time(false), later), (Some(1), None));
    }

    #[test]
    fn timeouts_follow_the_size_of_recent_blocks() {
        let now = Instant::now();
        let mut pacer = create_pacer(now);
        for (kibibytes, expected) in [(400, 1), (4096, 9), (0, 7), (0, 5), (3000, 6)] {
            pacer.record_block_size(kibibytes << 10);
            assert_eq!(pacer.get_clock_slowdown(now, now), (Some(expected), None));
        }
    }

    #[test]
    fn timeouts_grow_only_when_faulty_leaders_cannot_explain_the_stall() {
        let now = Instant::now();
        let mut pacer = create_pacer(now);
        (3..=6).for_each(|view| pacer.enter_view(view, now));
        assert_eq!(pacer.slowdown, 1);
        (7..=8).for_each(|view| pacer.enter_view(view, now));
        assert_eq!(pacer.slowdown, 4);
        pacer.handle_finalization(8, now + SLOWDOWN_HALF_LIFE);
        assert_eq!(pacer.slowdown, 2);
    }
}
