//! The state machine that combines the mempool and the pacer.

mod slow_leaders;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::distances::Distances;
use crate::leader_monitor::LeaderMonitor;
use crate::{
    Entry, EntrySource, LeaderSchedule, MAX_BLOCK_ENTRIES, MAX_ELAPSED_MS, Mempool, Pacer,
    References, SelectedEntry, SubmitError,
};

/// The time between forwards is a third of the time until the block is due, within these bounds.
/// Forwarding must not wait for that time, because a distant leader would receive every entry too late.
const MIN_FORWARD_INTERVAL: Duration = Duration::from_millis(3);
const MAX_FORWARD_INTERVAL: Duration = Duration::from_millis(50);
/// The largest entry that is sent to two leaders. It covers the seals and reports that a retry waits for.
const MAX_EARLY_FORWARD_BYTES: usize = 4096;
/// How long a proposal may be overdue before this node repeats its demand for one.
const DEMAND_DELAY: Duration = Duration::from_millis(25);
/// How much more time a proposer may claim than a voter has seen pass.
pub const ELAPSED_TOLERANCE: Duration = Duration::from_millis(250);

/// Entries for the leader of a view. Without entries, it only asks for a block in that view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Forward {
    /// The epoch of `view`.
    pub epoch: u64,
    /// The view.
    pub view: u64,
    /// The entries.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")]
    pub entries: Vec<Bytes>,
}

/// The destination of a [`Forward`].
#[derive(Clone, Copy)]
pub enum Recipient {
    /// The node with this index.
    Node(usize),
    /// Every other node.
    All,
}

/// What the driver must do after [`Scheduler::poll_actions`].
#[derive(Default)]
pub struct Actions {
    /// How many times slower than real time Simplex's clock runs from now on; `None` pauses it.
    pub clock_slowdown: Option<u32>,
    /// Whether to expire the leader timeout of the current view.
    pub skips_leader: bool,
    /// The messages to send.
    pub forwards: Vec<(Recipient, Forward)>,
    /// When to poll again if no input arrives.
    pub wake_time: Option<Instant>,
}

/// One node's state. `C` describes the nodes of an epoch.
pub struct Scheduler<C> {
    /// Every view in this state is of this committee's epoch.
    pub committee: Arc<C>,
    /// Whether this node votes in that epoch.
    pub is_voting: bool,
    /// The entries that wait for a block.
    pub mempool: Mempool,
    /// Which entries this node's proposals replace with digests.
    pub references: References,
    /// The views and their due times.
    pub pacer: Pacer,
    distances: Distances,
    /// A timer or this node's own proposal will take new entries, so they need no poll.
    is_forward_scheduled: bool,
    next_forward_at: Instant,
    /// The latest epoch and view for which a demand was sent, and whether to every node.
    announced: (u64, u64, bool),
    monitor: LeaderMonitor,
    /// The node indices of the leaders that the ledger skips.
    skipped_leaders: BTreeSet<usize>,
    /// By node index, until when the end of its connection makes this node skip its views.
    disconnected_until: BTreeMap<usize, Instant>,
    /// The latest view whose leader timeout was expired early.
    skipped_view: u64,
}

impl<C: AsRef<LeaderSchedule>> Scheduler<C> {
    /// Creates the state in view 1 of the epoch of `committee`.
    pub fn new(committee: Arc<C>, min_block_interval: Duration, now: Instant) -> Self {
        let mut mempool = Mempool::default();
        mempool.quotas.enter_epoch(C::as_ref(&committee).node_count());
        Self {
            pacer: Pacer::new(min_block_interval, C::as_ref(&committee).node_count(), now),
            committee,
            is_voting: false,
            mempool,
            references: References::default(),
            distances: Distances::default(),
            is_forward_scheduled: false,
            next_forward_at: now,
            announced: (0, 0, false),
            monitor: LeaderMonitor::default(),
            skipped_leaders: BTreeSet::new(),
            disconnected_until: BTreeMap::new(),
            skipped_view: 0,
        }
    }

    fn leaders(&self) -> &LeaderSchedule {
        C::as_ref(&self.committee)
    }

    /// Restarts the views for the epoch of `committee`.
    pub fn enter_epoch(&mut self, committee: Arc<C>, now: Instant) {
        (self.committee, self.is_voting) = (committee, false);
        (self.distances, self.monitor, self.skipped_leaders, self.skipped_view) =
            Default::default();
        self.disconnected_until.clear();
        self.mempool.enter_epoch();
        self.mempool.quotas.enter_epoch(self.leaders().node_count());
        self.pacer.enter_epoch(self.leaders().node_count(), now);
    }

    /// Queues `entry`, which is this node's own unless it has a `source`. Returns whether the driver
    /// must poll.
    pub fn submit_entry(
        &mut self,
        entry: Entry,
        source: Option<EntrySource>,
        now: Instant,
    ) -> Result<bool, SubmitError> {
        let broadcaster = source.filter(|source| source.is_broadcast).map(|source| source.client);
        let is_scheduled = match broadcaster {
            Some(_) => self.mempool.has_waiting_entries(),
            None => self.is_forward_scheduled,
        };
        self.mempool.submit(entry, source, now)?;
        // A member and the auditors of f firms are one too few.
        let required_count = self.leaders().fault_tolerance() + 2;
        if let Some(client) = broadcaster {
            self.monitor.record_client(client, required_count, now);
        }
        Ok(!is_scheduled)
    }

    /// Handles a [`Forward`] of this epoch from the node with the index `origin`.
    pub fn handle_forward(&mut self, origin: usize, view: u64, entries: Vec<Entry>) {
        if self.pacer.handle_demand(view) && self.is_leader(view) {
            self.mempool.handle_forward(origin, view, entries);
        }
    }

    /// Whether this node leads `view`.
    pub fn is_leader(&self, view: u64) -> bool {
        Some(self.leaders().get_leader_index(view)) == self.leaders().own_index
    }

    /// Returns when the next proposal is due.
    pub fn get_due_time(&self) -> Instant {
        self.pacer.get_due_time(self.mempool.has_waiting_entries())
    }

    /// Removes and returns the entries for this node's proposal in `view`.
    pub fn select_entries(&mut self, view: u64, now: Instant) -> Vec<SelectedEntry> {
        self.mempool.remove_expired_entries(now);
        let own_entries = self.mempool.poll_forward(view);
        self.mempool.handle_forward(self.leaders().get_leader_index(view), view, own_entries);
        self.mempool.take_entries(view, now, |client| self.references.may_reference(client))
    }

    /// Returns the `elapsed_ms` of a proposal whose parent, of `parent_view`, arrived `parent_age` ago.
    pub fn compute_elapsed_ms(&self, parent_view: u64, parent_age: Duration) -> u32 {
        let elapsed = parent_age + self.get_proposal_delay(parent_view);
        elapsed.as_millis().min(MAX_ELAPSED_MS.into()) as u32
    }

    /// Handles a valid or notarized block of `view`, whose entries have `byte_count` bytes.
    pub fn handle_proposal(
        &mut self,
        view: u64,
        entry_digests: &[Digest],
        byte_count: usize,
        now: Instant,
    ) {
        if view >= self.pacer.get_next_view() {
            let index = self.leaders().get_leader_index(view);
            self.monitor.record_proposal(index, self.compute_lateness(view, now));
        }
        self.mempool.handle_proposal(view, entry_digests);
        // The block interval counts from the sending, so that distance does not lengthen it.
        self.pacer.handle_proposal(view, now - self.get_proposal_delay(view));
        self.pacer.record_block_size(byte_count);
    }

    /// Handles the certificate that skips `view`.
    pub fn handle_nullification(&mut self, view: u64, now: Instant) {
        if let Some(lateness) = self.compute_lateness(view, now) {
            self.monitor.record_lateness(self.leaders().get_leader_index(view), lateness);
        }
        self.mempool.handle_nullification(view);
        self.pacer.enter_view(view + 1, now);
    }

    /// Handles the certificate that finalizes the block of `view`.
    pub fn handle_finalization(&mut self, view: u64, now: Instant) {
        self.pacer.handle_proposal(view, now);
        self.pacer.handle_finalization(view, now);
    }

    /// Handles the start of the execution of the block of `epoch` and `view`.
    pub fn handle_execution(
        &mut self,
        epoch: u64,
        view: u64,
        entry_digests: &[Digest],
        now: Instant,
    ) {
        // A block of an earlier epoch precedes every view of this one.
        let view = if epoch == self.leaders().epoch { view } else { 0 };
        self.mempool.handle_execution(view, entry_digests, now);
    }

    /// Records the `duration` from the start of a block's execution to its certificate. The one-way delay
    /// of the signature shares is subtracted, because it does not indicate load.
    pub fn record_execution_time(&mut self, duration: Duration) {
        self.pacer.handle_execution(duration.saturating_sub(self.distances.quorum_delay()));
    }

    /// Records the `duration` of a probe of the node at `index`.
    pub fn record_round_trip(&mut self, index: usize, duration: Duration) {
        self.distances.record_round_trip(C::as_ref(&self.committee), index, duration);
        self.pacer.round_trip = 2 * self.distances.quorum_delay();
        let reference = self.distances.get_latest_quorum_round_trip(self.leaders());
        self.monitor.record_sample(index, duration, reference);
    }

    /// Returns how long the proposal of `view` takes to reach this node.
    fn get_proposal_delay(&self, view: u64) -> Duration {
        self.distances.get_bounded_delay(self.leaders().get_leader_index(view))
    }

    /// Copies the small ones of the `entries` for `view` to the following leader. If `view` fails, a forward
    /// would reach that leader after its proposal. On an idle ledger, the copy would demand a further block.
    fn create_early_forward(&self, view: u64, entries: &[Bytes]) -> Option<(Recipient, Forward)> {
        let view = (view + 1..).find(|&later| !self.is_skipped(later))?;
        let small = entries.iter().filter(|entry| entry.len() <= MAX_EARLY_FORWARD_BYTES);
        let (epoch, entries) = (self.leaders().epoch, Vec::from_iter(small.cloned()));
        let leader = Recipient::Node(self.leaders().get_leader_index(view));
        (self.monitor.was_busy && !self.is_leader(view) && !entries.is_empty())
            .then_some((leader, Forward { epoch, view, entries }))
    }

    /// Forwards entries to the next leader, demands an overdue block, and sets the rate of Simplex's
    /// clock. Call it after each input, and at [`Actions::wake_time`].
    pub fn poll_actions(&mut self, now: Instant) -> Actions {
        let (view, due_time) = (self.pacer.get_next_view(), self.get_due_time());
        let (clock_slowdown, clock_change_at) = self.pacer.get_clock_slowdown(due_time, now);
        let mut actions = Actions { clock_slowdown, ..Actions::default() };
        // The entries of a node outside the committee wait for an epoch that includes it.
        if self.leaders().own_index.is_none() {
            return actions;
        }
        self.disconnected_until.retain(|_, end_time| now < *end_time);
        let (epoch, is_leader) = (self.leaders().epoch, self.is_leader(view));
        if view == self.pacer.get_view() && self.is_skipped(view) && self.skipped_view < view {
            (self.skipped_view, actions.skips_leader) = (view, true);
        }

        let leader = Recipient::Node(self.leaders().get_leader_index(view));
        let has_waiting_entries = self.mempool.has_waiting_entries();
        if !is_leader && now >= self.next_forward_at {
            self.mempool.remove_expired_entries(now);
            let entries =
                Vec::from_iter(self.mempool.poll_forward(view).into_iter().map(|it| it.bytes));
            if !entries.is_empty() {
                let interval = due_time.saturating_duration_since(now) / 3;
                self.next_forward_at =
                    now + interval.clamp(MIN_FORWARD_INTERVAL, MAX_FORWARD_INTERVAL);
                actions.forwards.extend(self.create_early_forward(view, &entries));
                actions.forwards.push((leader, Forward { epoch, view, entries }));
            }
        }
        self.is_forward_scheduled =
            has_waiting_entries && (is_leader || now < self.next_forward_at);

        // An origin tells every node, so that their clocks run and they replace a dead leader. The
        // others tell the leader, so that a demand hidden from it cannot make it time out.
        let announce_at = due_time + self.get_proposal_delay(view) + DEMAND_DELAY;
        if now >= announce_at && self.announced < (epoch, view, has_waiting_entries) {
            self.announced = (epoch, view, has_waiting_entries);
            let demand = Forward { epoch, view, entries: Vec::new() };
            if has_waiting_entries {
                actions.forwards.push((Recipient::All, demand));
            } else if !is_leader {
                actions.forwards.push((leader, demand));
            }
        }

        let forward_at = has_waiting_entries.then_some(self.next_forward_at);
        let wake_times = [clock_change_at, forward_at, Some(announce_at)];
        actions.wake_time = wake_times.into_iter().flatten().filter(|&time| time > now).min();
        actions
    }
}
