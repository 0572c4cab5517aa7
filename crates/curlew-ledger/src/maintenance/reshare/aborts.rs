//! Decides when the aborts of a task's tag checks justify an `unverified` move.
//!
//! The mark is permanent, and an ordinary fault aborts a check just as a liar does. The aborts must therefore
//! outlast such a fault.

use serde::{Deserialize, Serialize};

/// How long the aborts must last while no auditor has an outage.
const ABORT_TIMEOUT_MS: u64 = 60_000;
/// How long they must last otherwise. The end of the outage can end them, but a liar can feign one.
const OUTAGE_TIMEOUT_MS: u64 = 600_000;
/// The most that the interval between two aborts adds to their duration. It exceeds the longest retry delay.
const MAX_INTERVAL_MS: u64 = 120_000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct AbortSeries {
    count: u32,
    duration_ms: u64,
    last_abort_ms: Option<u64>,
}

impl AbortSeries {
    fn add_abort(&mut self, now_ms: u64) {
        let previous_ms = self.last_abort_ms.replace(now_ms).unwrap_or(now_ms);
        self.duration_ms += (now_ms - previous_ms).min(MAX_INTERVAL_MS);
        self.count += 1;
    }

    fn has_reached(&self, min_count: u32, min_duration_ms: u64) -> bool {
        self.count >= min_count && self.duration_ms >= min_duration_ms
    }
}

/// The attempts in which only 7 firms could take seats, and a row without a further holder got no result
/// from its tag check.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AbortHistory {
    all: AbortSeries,
    since_last_outage: AbortSeries,
}

impl AbortHistory {
    /// Records an abort at the confirmed time `now_ms`.
    pub(super) fn record_abort(&mut self, now_ms: u64, has_outage: bool) {
        self.all.add_abort(now_ms);
        match has_outage {
            true => self.record_outage(),
            false => self.since_last_outage.add_abort(now_ms),
        }
    }

    /// Restarts [`ABORT_TIMEOUT_MS`].
    pub(super) fn record_outage(&mut self) {
        self.since_last_outage = AbortSeries::default();
    }

    /// Whether at least `abort_limit` aborts have lasted for their timeout.
    pub(super) fn has_timed_out(&self, abort_limit: u32) -> bool {
        self.since_last_outage.has_reached(abort_limit, ABORT_TIMEOUT_MS)
            || self.all.has_reached(abort_limit, OUTAGE_TIMEOUT_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time of the first of `aborts`, each a time in seconds and `has_outage`, that times out.
    fn find_timeout(aborts: impl IntoIterator<Item = (u64, bool)>) -> Option<u64> {
        let mut history = AbortHistory::default();
        aborts.into_iter().find_map(|(time_s, has_outage)| {
            history.record_abort(1000 * time_s, has_outage);
            history.has_timed_out(3).then_some(time_s)
        })
    }

    #[test]
    fn outage_restarts_the_short_timeout_and_not_the_long_one() {
        let find = |has_outage: fn(u64) -> bool| {
            find_timeout((0..1000).map(|time_s| (time_s, has_outage(time_s))))
        };
        assert_eq!(find(|_| false), Some(60));
        assert_eq!(find(|time_s| time_s < 300), Some(360));
        assert_eq!(find(|time_s| time_s % 30 == 0), Some(600));
    }

    #[test]
    fn two_short_outages_an_hour_apart_reach_no_timeout() {
        assert_eq!(find_timeout((0..15).chain(3600..3615).map(|time_s| (time_s, true))), None);
    }

    #[test]
    fn timeout_needs_the_abort_limit() {
        assert_eq!(find_timeout([0, 100, 200].map(|time_s| (time_s, false))), Some(200));
    }
}
