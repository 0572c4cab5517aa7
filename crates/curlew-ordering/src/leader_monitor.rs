//! Times the leaders' proposals and probes, to find the slow ones. See journal/slow-firms.md.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// The least time by which a proposal or a probe may exceed the usual one without being late.
const MIN_MARGIN: Duration = Duration::from_millis(25);
/// A late sample adds this to a node's score, and a timely one subtracts 1.
const LATE_INCREMENT: u32 = 2;
/// A node is slow from this score on, until its score is 0 again.
const SLOW_SCORE: u32 = 8;
const MAX_SCORE: u32 = 12;
/// The number of recent views whose median lateness is the usual one.
const VIEW_COUNT: usize = 48;

#[derive(Clone, Copy, Default)]
struct Score {
    value: u32,
    is_slow: bool,
}

#[derive(Default)]
pub(crate) struct LeaderMonitor {
    /// By node index.
    scores: Vec<Score>,
    /// How late the latest proposals were, newest first. A nullified view counts until its end.
    latenesses: VecDeque<Duration>,
    /// The clients whose entries have reached every node since the latest proposal, until there are enough.
    clients: BTreeSet<u32>,
    /// When there were enough of them for the leader to have an entry too, whatever some clients hide from it.
    pub(crate) busy_since: Option<Instant>,
    /// Whether there were enough before the latest proposal.
    pub(crate) was_busy: bool,
}

impl LeaderMonitor {
    /// Records a broadcast entry of `client`, of which `required_count` are enough.
    pub(crate) fn record_client(&mut self, client: u32, required_count: usize, now: Instant) {
        if self.busy_since.is_none() && self.clients.insert(client) {
            self.busy_since = (self.clients.len() >= required_count).then_some(now);
        }
    }

    /// Records a proposal of the node at `index`, with its `lateness` if the node owed it.
    pub(crate) fn record_proposal(&mut self, index: usize, lateness: Option<Duration>) {
        self.was_busy = self.busy_since.take().is_some();
        self.clients.clear();
        if let Some(lateness) = lateness {
            self.record_lateness(index, lateness);
        }
    }

    /// Records that a proposal of the node at `index` arrived, or its view failed, `lateness` after it was owed.
    pub(crate) fn record_lateness(&mut self, index: usize, lateness: Duration) {
        let mut sorted = Vec::from(self.latenesses.clone());
        sorted.sort_unstable();
        self.record_sample(
            index,
            lateness,
            sorted.get(sorted.len() / 2).copied().unwrap_or_default(),
        );
        self.latenesses.truncate(VIEW_COUNT - 1);
        self.latenesses.push_front(lateness);
    }

    /// Compares a `duration` of the node at `index` with the `reference` of the others.
    pub(crate) fn record_sample(&mut self, index: usize, duration: Duration, reference: Duration) {
        self.scores.resize(self.scores.len().max(index + 1), Score::default());
        let Score { value, is_slow } = &mut self.scores[index];
        *value = match duration > reference + (reference / 2).max(MIN_MARGIN) {
            true => (*value + LATE_INCREMENT).min(MAX_SCORE),
            false => value.saturating_sub(1),
        };
        *is_slow = *value >= SLOW_SCORE || *is_slow && *value > 0;
    }

    pub(crate) fn list_slow_nodes(&self) -> impl Iterator<Item = usize> {
        self.scores.iter().enumerate().filter(|(_, score)| score.is_slow).map(|(index, _)| index)
    }
}
