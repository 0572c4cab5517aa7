//! The one-way delay to each peer, as half the shortest recent round trip of a probe.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use crate::committee::ValidatorSet;
use crate::network::PeerKey;

/// The shortest of this many round trips is that of the path, without queueing.
const SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub struct Distances {
    round_trips: HashMap<PeerKey, VecDeque<Duration>>,
    /// By index in the committee. It is zero for this node and for one that has never answered.
    delays: Vec<Duration>,
    quorum_delay: Duration,
}

impl Distances {
    pub fn record_round_trip(
        &mut self,
        committee: &ValidatorSet,
        peer: PeerKey,
        duration: Duration,
    ) {
        let samples = self.round_trips.entry(peer).or_default();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(duration);
        self.round_trips.retain(|key, _| committee.keys.contains(key));
        let get_delay = |key| Some(*self.round_trips.get(key)?.iter().min()? / 2);
        self.delays = committee.keys.iter().map(|key| get_delay(key).unwrap_or_default()).collect();
        let mut sorted = self.delays.clone();
        sorted.sort_unstable();
        self.quorum_delay = sorted[committee.node_count() - committee.fault_tolerance() - 1];
    }

    /// The delay to the most distant node of the nearest quorum. Faulty nodes cannot raise it beyond
    /// that of an honest one.
    pub fn quorum_delay(&self) -> Duration {
        self.quorum_delay
    }

    /// Returns the delay to the node at `index`, which that node can inflate.
    pub fn get_delay(&self, index: usize) -> Duration {
        self.delays.get(index).copied().unwrap_or_default()
    }

    /// Returns the delay to the node at `index`, up to [`Self::quorum_delay`].
    pub fn get_bounded_delay(&self, index: usize) -> Duration {
        self.get_delay(index).min(self.quorum_delay)
    }
}
