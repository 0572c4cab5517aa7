//! Times the leaders' proposals and probes. It finds the slow leaders, and how long a proposal is worth
//! waiting for. See journal/slow-firms.md.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// The least time by which a proposal or a probe may exceed the usual one without being late.
const MIN_MARGIN: Duration = Duration::from_millis(25);
/// A late sample adds this to a node's score, and a timely one subtracts 1.
const LATE_INCREMENT: u32 = 2;
/// A node is slow from this score on, until its score is 0 again.
const SLOW_SCORE: u32 = 8;
const MAX_SCORE: u32 = 12;
/// The number of recent views whose lateness is kept. Half of them suffice for a timeout.
const VIEW_COUNT: usize = 48;
/// A proposal may be this late, plus `TIMEOUT_FACTOR` times the lateness at `TIMEOUT_PERCENTILE`. Where many
/// proposals are late, the next leader is no better, and a nullified view only adds its delay.
const MIN_TIMEOUT: Duration = Duration::from_millis(30);
const TIMEOUT_FACTOR: u32 = 3;
const TIMEOUT_PERCENTILE: usize = 88;
/// After this many failed views in a row, only Simplex's own timeouts apply until a view succeeds.
const MAX_FAILED_VIEW_COUNT: u32 = 2;
/// A node that notices a deadline this late was paused itself, and may have the proposal in its sockets.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);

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
    failed_view_count: u32,
    /// The view in which this node last noticed its own pause, and when.
    resumption: Option<(u64, Instant)>,
}

impl LeaderMonitor {
    /// Records a broadcast entry of `client`. Returns whether it is the one that makes `required_count` clients.
    pub(crate) fn record_client(
        &mut self,
        client: u32,
        required_count: usize,
        now: Instant,
    ) -> bool {
        let is_enough = self.busy_since.is_none()
            && self.clients.insert(client)
            && self.clients.len() >= required_count;
        self.busy_since = self.busy_since.or(is_enough.then_some(now));
        is_enough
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
        self.record_sample(index, lateness, self.get_lateness_at(50));
        self.latenesses.truncate(VIEW_COUNT - 1);
        self.latenesses.push_front(lateness);
    }

    /// Records how a view ended whose leader was not skipped.
    pub(crate) fn record_outcome(&mut self, is_finalized: bool) {
        self.failed_view_count = if is_finalized { 0 } else { self.failed_view_count + 1 };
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

    /// Returns when a step of `view` that is `expected` at some time expires, unless only Simplex's timeouts apply.
    pub(crate) fn poll_deadline(
        &mut self,
        view: u64,
        expected: Instant,
        now: Instant,
    ) -> Option<Instant> {
        if self.latenesses.len() < VIEW_COUNT / 2 || self.failed_view_count >= MAX_FAILED_VIEW_COUNT
        {
            return None;
        }
        let timeout = MIN_TIMEOUT + TIMEOUT_FACTOR * self.get_lateness_at(TIMEOUT_PERCENTILE);
        self.resumption.take_if(|(earlier_view, _)| *earlier_view != view);
        if now > expected + timeout + MAX_TIMER_DELAY {
            self.resumption.get_or_insert((view, now));
        }
        Some(self.resumption.map_or(expected, |(_, time)| time.max(expected)) + timeout)
    }

    fn get_lateness_at(&self, percentile: usize) -> Duration {
        let mut sorted = Vec::from(self.latenesses.clone());
        sorted.sort_unstable();
        sorted.get(sorted.len() * percentile / 100).copied().unwrap_or_default()
    }
}
