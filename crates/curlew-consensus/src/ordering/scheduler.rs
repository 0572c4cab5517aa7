//! Drives [`curlew_ordering::Scheduler`] with real time and the network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_ordering::{Entry, Forward, Recipient, ViewTimeouts};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc, watch};

use crate::committee::ValidatorSet;
use crate::context::PacedClock;
use crate::network::{PeerKey, Receiver};
use crate::node::Node;
use crate::{Config, ConsensusError, EntrySource, SubmitError};

pub type State = curlew_ordering::Scheduler<ValidatorSet>;

pub struct Scheduler {
    state: Mutex<State>,
    changes: watch::Sender<()>,
    pub(super) clock: PacedClock,
}

impl Scheduler {
    pub fn new(config: &Config, committee: Arc<ValidatorSet>) -> Self {
        let mut state = State::new(committee, config.min_block_interval, Instant::now());
        state.mempool.quotas.burst_bytes = config.quota_burst_bytes;
        Self { state: Mutex::new(state), changes: watch::Sender::new(()), clock: PacedClock::new() }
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
        if self.lock().submit_entry(entry, source, Instant::now())? {
            self.changes.send_replace(());
        }
        Ok(())
    }

    pub fn record_round_trip(&self, peer: &PeerKey, duration: Duration) {
        let mut state = self.lock();
        if let Some(index) = state.committee.find_index(peer) {
            state.record_round_trip(index, duration);
        }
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

/// Performs the actions of the state after each change and at each of its deadlines.
pub async fn run_scheduler(node: Arc<Node>) -> Result<(), ConsensusError> {
    let scheduler = &node.scheduler;
    let mut changes = scheduler.changes.subscribe();
    loop {
        let (actions, committee) = {
            let mut state = scheduler.lock();
            (state.poll_actions(Instant::now()), state.committee.clone())
        };
        scheduler.clock.set_slowdown(actions.clock_slowdown);
        if actions.skips_leader {
            scheduler.clock.skip_time(ViewTimeouts::new(node.config.min_block_interval).leader);
        }
        for (recipient, forward) in actions.forwards {
            match recipient {
                Recipient::Node(index) => {
                    node.senders.forwards.send(&committee.keys[index], &forward)
                }
                Recipient::All => node.senders.forwards.broadcast(&forward),
            }
        }
        wait_for_change(&mut changes, actions.wake_time).await;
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
            if let Some(origin) = state.committee.find_index(&peer) {
                state.handle_forward(origin, view, entries);
            }
        });
    }
}

pub async fn receive_disconnections(
    node: Arc<Node>,
    mut peers: mpsc::Receiver<PeerKey>,
) -> Result<(), ConsensusError> {
    while let Some(peer) = peers.recv().await {
        node.scheduler.update(|state| {
            if let Some(index) = state.committee.find_index(&peer) {
                state.handle_disconnection(index, Instant::now());
            }
        });
    }
    Err(ConsensusError::TaskStopped("network"))
}
