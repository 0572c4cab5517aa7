//! The state of [`curlew_ordering::Scheduler`], and a signal for its changes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_ordering::Entry;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::committee::ValidatorSet;
use crate::context::PacedClock;
use crate::peer::PeerKey;
use crate::{Config, EntrySource, SubmitError};

pub type State = curlew_ordering::Scheduler<ValidatorSet>;

pub struct Scheduler {
    state: Mutex<State>,
    pub changes: watch::Sender<()>,
    pub clock: PacedClock,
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

pub async fn wait_for_change(changes: &mut watch::Receiver<()>, deadline: Option<Instant>) {
    let timeout = deadline.map_or(Duration::MAX, |time| time - Instant::now());
    // The caller recomputes its state after a change and after the deadline alike.
    let _ = tokio::time::timeout(timeout, changes.changed()).await;
}
