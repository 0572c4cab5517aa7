//! Drives the mempool and the pacer with real time and the network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::distances::Distances;
use super::engine::LEADER_TIMEOUT;
use super::mempool::{Entry, Mempool};
use super::pacer::Pacer;
use super::references::References;
use crate::block::HashedBlock;
use crate::codec::deserialize_bounded;
use crate::committee::ValidatorSet;
use crate::context::PacedClock;
use crate::network::{PeerKey, Receiver};
use crate::node::Node;
use crate::{Config, ConsensusError, EntrySource, MAX_BLOCK_ENTRIES, SubmitError};

/// The time between forwards is a third of the time until the block is due, within these bounds.
/// Forwarding must not wait for that time, because a distant leader would receive every entry too late.
const MIN_FORWARD_INTERVAL: Duration = Duration::from_millis(3);
const MAX_FORWARD_INTERVAL: Duration = Duration::from_millis(50);
/// How long a proposal may be overdue before this node repeats that it wants one.
const DEMAND_DELAY: Duration = Duration::from_millis(25);

/// Entries for the leader of `view`. Without entries, it only asks for a block in that view.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    epoch: u64,
    view: u64,
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")]
    entries: Vec<Bytes>,
}

pub struct State {
    /// Every view in this state is of this committee's epoch.
    pub committee: Arc<ValidatorSet>,
    pub is_voting: bool,
    pub mempool: Mempool,
    pub references: References,
    pub pacer: Pacer,
    pub distances: Distances,
    /// A timer or this node's own proposal will take new entries, so they need not wake a task.
    is_forward_scheduled: bool,
}

impl State {
    fn get_due_time(&self) -> Instant {
        self.pacer.get_due_time(self.mempool.has_waiting_entries())
    }

    pub fn enter_epoch(&mut self, committee: Arc<ValidatorSet>) {
        self.mempool.enter_epoch();
        self.pacer.enter_epoch(committee.node_count(), Instant::now());
        (self.committee, self.is_voting) = (committee, false);
    }

    pub fn handle_execution(&mut self, block: &HashedBlock) {
        let header = block.block.header;
        // A block of an earlier epoch precedes every view of this one.
        let view = if header.epoch == self.committee.epoch { header.view } else { 0 };
        self.mempool.handle_execution(view, &block.entry_digests, Instant::now());
    }

    pub fn handle_proposal(&mut self, block: &HashedBlock) {
        self.mempool.handle_proposal(block.block.header.view, &block.entry_digests);
        // The block interval counts from the sending, so that distance does not lengthen it.
        let view = block.block.header.view;
        self.pacer.handle_proposal(view, Instant::now() - self.get_proposal_delay(view));
        self.pacer.record_block_size(block.block.count_entry_bytes());
    }

    /// Returns how long the proposal of `view` takes to reach this node.
    pub fn get_proposal_delay(&self, view: u64) -> Duration {
        self.distances.get_bounded_delay(self.committee.get_leader_index(view))
    }

    /// Records the time from the start of a block's execution to its certificate. The signature
    /// shares' way here is no sign of load.
    pub fn record_execution_time(&mut self, duration: Duration) {
        self.pacer.handle_execution(duration.saturating_sub(self.distances.quorum_delay()));
    }

    pub fn record_round_trip(&mut self, peer: PeerKey, duration: Duration) {
        self.distances.record_round_trip(&self.committee, peer, duration);
        self.pacer.round_trip = 2 * self.distances.quorum_delay();
    }

    /// Whether the leader of the current view is so much farther away than a quorum that its proposal
    /// would arrive after the timeout. That holds for at most f nodes.
    fn is_leader_too_distant(&self) -> bool {
        let delay =
            self.distances.get_delay(self.committee.get_leader_index(self.pacer.get_view()));
        delay > self.distances.quorum_delay() + LEADER_TIMEOUT * self.pacer.slowdown()
    }
}

pub struct Scheduler {
    state: Mutex<State>,
    changes: watch::Sender<()>,
    pub(super) clock: PacedClock,
}

impl Scheduler {
    pub fn new(config: &Config, committee: Arc<ValidatorSet>) -> Self {
        let pacer = Pacer::new(config.min_block_interval, committee.node_count(), Instant::now());
        Self {
            state: Mutex::new(State {
                committee,
                is_voting: false,
                mempool: Mempool::default(),
                references: References::default(),
                pacer,
                distances: Distances::default(),
                is_forward_scheduled: false,
            }),
            changes: watch::Sender::new(()),
            clock: PacedClock::new(),
        }
    }

    /// Locks the state without waking the tasks that wait for a change.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let output = change(&mut self.lock());
        self.changes.send_replace(());
        output
    }

    /// Like [`Self::update`], but does nothing once `epoch` has ended.
    pub fn update_in_epoch<T>(
        &self,
        epoch: u64,
        change: impl FnOnce(&mut State) -> T,
    ) -> Option<T> {
        self.update(|state| (state.committee.epoch == epoch).then(|| change(state)))
    }

    pub fn submit(&self, bytes: Bytes, source: Option<EntrySource>) -> Result<(), SubmitError> {
        let entry = Entry::new(bytes);
        let mut state = self.lock();
        let is_scheduled = match source.is_some_and(|source| source.is_broadcast) {
            true => state.mempool.has_waiting_entries(),
            false => state.is_forward_scheduled,
        };
        state.mempool.submit(entry, source, Instant::now())?;
        if !is_scheduled {
            self.changes.send_replace(());
        }
        Ok(())
    }

    pub async fn wait_until_due(&self) {
        let mut changes = self.changes.subscribe();
        loop {
            let due_time = self.lock().get_due_time();
            if Instant::now() >= due_time {
                return;
            }
            wait_for_change(&mut changes, Some(due_time)).await;
        }
    }
}

async fn wait_for_change(changes: &mut watch::Receiver<()>, deadline: Option<Instant>) {
    let timeout = deadline.map_or(Duration::MAX, |time| time - Instant::now());
    // The caller recomputes its state after a change and after the deadline alike.
    let _ = tokio::time::timeout(timeout, changes.changed()).await;
}

/// Forwards entries to leaders, announces overdue blocks and steers Simplex's clock.
pub async fn run_scheduler(node: Arc<Node>) -> Result<(), ConsensusError> {
    let mut changes = node.scheduler.changes.subscribe();
    let mut driver =
        Driver { next_forward_at: Instant::now(), announced: (0, 0, false), skipped: (0, 0) };
    loop {
        let wake_time = driver.run_step(&node);
        wait_for_change(&mut changes, wake_time).await;
    }
}

struct Driver {
    next_forward_at: Instant,
    /// The latest epoch and view that were announced, and whether to every node.
    announced: (u64, u64, bool),
    /// The latest epoch and view whose leader timeout was cut short.
    skipped: (u64, u64),
}

impl Driver {
    /// Does what is due now, and returns when something is due next.
    fn run_step(&mut self, node: &Node) -> Option<Instant> {
        let scheduler = &node.scheduler;
        let now = Instant::now();
        let mut state = scheduler.lock();
        let (view, due_time) = (state.pacer.get_next_view(), state.get_due_time());
        let (slowdown, clock_change_at) = state.pacer.get_clock_slowdown(due_time, now);
        scheduler.clock.set_slowdown(slowdown);

        let committee = state.committee.clone();
        let (epoch, leader_index) = (committee.epoch, committee.get_leader_index(view));
        // The entries of a node outside the committee wait for an epoch that includes it.
        let is_leader = leader_index == committee.own_index?;
        if view == state.pacer.get_view()
            && state.is_leader_too_distant()
            && self.skipped < (epoch, view)
        {
            self.skipped = (epoch, view);
            scheduler.clock.skip_time(node.config.min_block_interval + LEADER_TIMEOUT);
        }
        let announce_at = due_time + state.get_proposal_delay(view) + DEMAND_DELAY;
        let leader = &committee.keys[leader_index];
        let has_waiting_entries = state.mempool.has_waiting_entries();
        let mut forward_at = self.next_forward_at;
        let mut entries = Vec::new();
        if !is_leader && now >= forward_at {
            entries.extend(state.mempool.poll_forward(view).into_iter().map(|entry| entry.bytes));
            if !entries.is_empty() {
                let interval = due_time.saturating_duration_since(now) / 3;
                self.next_forward_at =
                    now + interval.clamp(MIN_FORWARD_INTERVAL, MAX_FORWARD_INTERVAL);
                forward_at = self.next_forward_at;
            }
        }
        state.is_forward_scheduled = has_waiting_entries && (is_leader || now < forward_at);
        drop(state);
        if !entries.is_empty() {
            node.senders.forwards.send(leader, &Forward { epoch, view, entries });
        }

        // An origin tells every node, so that their clocks run and they replace a dead leader. The
        // others tell the leader, so that a demand hidden from it cannot make it time out.
        if now >= announce_at && self.announced < (epoch, view, has_waiting_entries) {
            self.announced = (epoch, view, has_waiting_entries);
            let demand = Forward { epoch, view, entries: Vec::new() };
            if has_waiting_entries {
                node.senders.forwards.broadcast(&demand);
            } else if !is_leader {
                node.senders.forwards.send(leader, &demand);
            }
        }

        let wake_times =
            [clock_change_at, has_waiting_entries.then_some(forward_at), Some(announce_at)];
        wake_times.into_iter().flatten().filter(|&time| time > now).min()
    }
}

pub async fn receive_forwards(
    node: Arc<Node>,
    mut receiver: Receiver<Forward>,
) -> Result<(), ConsensusError> {
    loop {
        let (peer, Forward { epoch, view, entries }) = receiver.receive().await?;
        let entries: Vec<_> = entries.into_iter().map(Entry::new).collect();
        node.scheduler.update_in_epoch(epoch, |state| {
            if let Some(origin) = state.committee.find_index(&peer)
                && state.pacer.handle_demand(view)
                && Some(state.committee.get_leader_index(view)) == state.committee.own_index
            {
                state.mempool.handle_forward(origin, view, entries);
            }
        });
    }
}
