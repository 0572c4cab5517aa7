//! The one-way delay to each peer, as half the shortest recent round trip of a probe.

use std::collections::VecDeque;
use std::time::Duration;

use crate::LeaderSchedule;

/// The shortest of this many round trips is that of the path, without queueing.
const SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub struct Distances {
    /// By node index.
    round_trips: Vec<VecDeque<Duration>>,
    /// By node index. It is zero for this node and for one that has never answered.
    delays: Vec<Duration>,
    quorum_delay: Duration,
}

impl Distances {
    pub fn record_round_trip(
        &mut self,
        leaders: &LeaderSchedule,
        index: usize,
        duration: Duration,
    ) {
        self.round_trips.resize(leaders.node_count(), VecDeque::new());
        self.round_trips[index].truncate(SAMPLE_COUNT - 1);
        self.round_trips[index].push_front(duration);
        let shortest = self.round_trips.iter().map(|samples| samples.iter().min().copied());
        self.delays = shortest.map(|round_trip| round_trip.unwrap_or_default() / 2).collect();
        let mut sorted = self.delays.clone();
        sorted.sort_unstable();
        self.quorum_delay = sorted[leaders.quorum() - 1];
    }

    /// The delay to the most distant node of the nearest quorum. Faulty nodes cannot raise it beyond
    /// that of an honest one.
    pub fn quorum_delay(&self) -> Duration {
        self.quorum_delay
    }

    /// Returns the round trip that a quorum's latest probes have not exceeded, with any queueing.
    pub fn get_latest_quorum_round_trip(&self, leaders: &LeaderSchedule) -> Duration {
        let latest = self.round_trips.iter().map(|it| it.front().copied().unwrap_or_default());
        let mut sorted = Vec::from_iter(latest);
        sorted.sort_unstable();
        sorted.get(leaders.quorum() - 1).copied().unwrap_or_default().max(2 * self.quorum_delay)
    }

    /// Returns the delay to the node at `index`, up to [`Self::quorum_delay`], since that node can inflate it.
    pub fn get_bounded_delay(&self, index: usize) -> Duration {
        self.delays.get(index).copied().unwrap_or_default().min(self.quorum_delay)
    }
}
