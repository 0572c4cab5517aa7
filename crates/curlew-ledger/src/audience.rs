//! Which auditors a block concerns. The others do not receive it.
//!
//! Every honest ledger node derives the same audience from the ledger's state, so an auditor can skip
//! the blocks that `f + 1` nodes have omitted. See journal/auditors-on-demand.md.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_messages::block::{BlockResult, Header};
use curlew_messages::genesis::AuditorId;
use curlew_messages::timers::{ExpiredTimers, Timer};
use curlew_messages::{LaneDraws, Network};
use parking_lot::RwLock;

use crate::Ledger;
use crate::suspension::{Observers, Slowness};

/// An auditor without work receives one block in each such interval of ledger time.
const IDLE_INTERVAL_MS: u64 = 1000;
/// An older block is sent to every subscriber.
const RETAINED_BLOCK_COUNT: usize = 256;

/// The auditors that one block concerns, and the state that their heartbeats are judged by.
pub(crate) struct Audience {
    pub(crate) height: u64,
    pub(crate) network: Arc<Network>,
    pub(crate) observers: Arc<Observers>,
    pub(crate) slowness: Arc<Slowness>,
    /// The timers of the open windows.
    pub(crate) timers: Vec<Timer>,
    pub(crate) timer_observers: Arc<Observers<ExpiredTimers>>,
    /// The auditors of the block's lanes.
    drawn: BTreeSet<AuditorId>,
    /// By auditor, the latest earlier block that concerns it.
    previous_heights: Vec<u64>,
    /// The same, including this block.
    latest_heights: Vec<u64>,
}

impl Audience {
    /// Returns the latest block up to this one that concerns `auditor`.
    pub(crate) fn get_latest_height(&self, auditor: AuditorId) -> u64 {
        self.latest_heights.get(usize::from(auditor.0)).copied().unwrap_or(self.height)
    }

    /// If the block concerns `auditor`, returns how many directly preceding blocks do not.
    pub(crate) fn count_omitted_blocks(&self, auditor: AuditorId) -> Option<u64> {
        let previous_height = self.previous_heights.get(usize::from(auditor.0));
        (self.get_latest_height(auditor) == self.height)
            .then(|| previous_height.map_or(0, |previous| self.height - previous - 1))
    }

    pub(crate) fn is_drawn(&self, auditor: AuditorId) -> bool {
        self.drawn.contains(&auditor)
    }
}

/// The audiences of the latest blocks, which a [`Replica`](crate::Replica) shares with its server.
#[derive(Clone, Default)]
pub struct Audiences(Arc<RwLock<VecDeque<Arc<Audience>>>>);

impl Audiences {
    pub(crate) fn get_audience(&self, height: u64) -> Option<Arc<Audience>> {
        self.0.read().iter().find(|audience| audience.height == height).cloned()
    }

    fn add_audience(&self, audience: Audience) {
        let mut newest_first = self.0.write();
        newest_first.truncate(RETAINED_BLOCK_COUNT - 1);
        newest_first.push_front(audience.into());
    }
}

/// Derives each block's audience in three steps: before its execution, after it, and with its beacon.
#[derive(Default)]
pub(crate) struct AudienceBuilder {
    pub(crate) audiences: Audiences,
    /// By auditor.
    is_concerned: Vec<bool>,
    /// The ledger's time and header before the block.
    previous: Option<(u64, Header)>,
}

impl AudienceBuilder {
    /// The auditors of a batch receive every block until it is settled.
    pub(crate) fn start_block(&mut self, ledger: &Ledger) {
        self.is_concerned = vec![false; ledger.network.auditor_records().len()];
        for batch in ledger.state.batches.values() {
            let assignment = &batch.verifications.assignment;
            let holders = assignment.holders.iter().map(|(holder, _)| holder);
            for auditor in holders.chain(&assignment.lane_auditors) {
                self.is_concerned[usize::from(auditor.0)] = true;
            }
        }
        self.previous = Some((ledger.state.now.time_ms, ledger.create_header(0)));
    }

    pub(crate) fn add_result(&mut self, ledger: &Ledger, result: &BlockResult) {
        let (previous_ms, previous) =
            self.previous.take().expect("start_block precedes add_result");
        let (now_ms, header) = (ledger.state.now.time_ms, &result.header);
        let concerns_all = (previous.policy, previous.roster) != (header.policy, header.roster)
            || result.list_maintenance_events().next().is_some();
        self.is_concerned.resize(ledger.network.auditor_records().len(), true);
        let auditor_count = self.is_concerned.len() as u64;
        for (auditor, is_concerned) in (0..).map(AuditorId).zip(&mut self.is_concerned) {
            // The offsets spread the idle auditors evenly over the blocks.
            let offset_ms = u64::from(auditor.0) * IDLE_INTERVAL_MS / auditor_count;
            let get_interval = |time_ms| (time_ms + offset_ms) / IDLE_INTERVAL_MS;
            let is_suspended = |header: &Header| header.suspended.binary_search(&auditor).is_ok();
            *is_concerned |= concerns_all
                || get_interval(previous_ms) != get_interval(now_ms)
                || is_suspended(&previous) != is_suspended(header);
        }
    }

    /// Adds the auditors that `beacon` draws, and publishes the audience.
    pub(crate) fn finish_block(&mut self, Ledger { network, state, .. }: &Ledger, beacon: Digest) {
        let (height, suspended) = (state.now.height, state.suspensions.list_suspended(network));
        let mut draws = LaneDraws::new(network, beacon, suspended, state.next_position);
        let mut drawn = BTreeSet::<AuditorId>::new();
        for (first_position, _) in state.list_new_batches() {
            drawn.extend(draws.get_draw(first_position).lane_auditors());
        }
        drawn.iter().for_each(|auditor| self.is_concerned[usize::from(auditor.0)] = true);
        // After a start or a snapshot, the previous block counts as everyone's.
        let previous = self.audiences.get_audience(height - 1);
        let get_previous_height = |(auditor, _, _)| {
            previous.as_ref().map_or(height - 1, |previous| previous.get_latest_height(auditor))
        };
        let previous_heights = Vec::from_iter(network.auditor_records().map(get_previous_height));
        let latest_heights = (previous_heights.iter().zip(&self.is_concerned))
            .map(|(&previous, &is_concerned)| if is_concerned { height } else { previous })
            .collect();
        let (network, observers) = (network.clone(), state.suspensions.observers.clone());
        let slowness = state.suspensions.slowness.clone();
        let audience = Audience {
            height,
            network,
            observers,
            slowness,
            timers: state.list_timers(),
            timer_observers: state.timers.observers.clone(),
            drawn,
            previous_heights,
            latest_heights,
        };
        self.audiences.add_audience(audience);
    }
}
