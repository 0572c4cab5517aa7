//! The part of an acceptance's delay that is due to distance.

use std::collections::BTreeMap;

use curlew_messages::genesis::AuditorId;
use curlew_timers::Backoff;
use itertools::Itertools;

/// The bounds of the interval between pings. Only the least round trip counts, so later ones add little.
const MIN_PING_INTERVAL_MS: u64 = 100;
const MAX_PING_INTERVAL_MS: u64 = 60_000;
/// Bounds the error of a gateway that has only measured a congested link.
const MAX_PATH_DELAY_MS: u64 = 500;

#[derive(Default)]
pub(super) struct RoundTrips {
    least_times_ms: BTreeMap<AuditorId, u64>,
    least_acceptance_ms: Option<u64>,
    ping_due_ms: u64,
    backoff: Backoff<MIN_PING_INTERVAL_MS, MAX_PING_INTERVAL_MS>,
}

impl RoundTrips {
    /// Returns whether to ping the auditors now.
    pub(super) fn poll_ping(&mut self, now_ms: u64) -> bool {
        let is_due = now_ms >= self.ping_due_ms;
        if is_due {
            self.ping_due_ms = now_ms + self.backoff.next_delay_ms();
        }
        is_due
    }

    pub(super) fn record_round_trip(&mut self, auditor: AuditorId, time_ms: u64) {
        let least_ms = self.least_times_ms.entry(auditor).or_insert(time_ms);
        *least_ms = time_ms.min(*least_ms);
    }

    /// Records that a batch was decided `delay_ms` after its ordering, and returns how much of that
    /// was not distance. A deal, an acknowledgement, a receipt and a vote make two round trips.
    pub(super) fn record_decision(&mut self, delay_ms: u64, is_accepted: bool) -> u64 {
        // The ledger can refuse a batch without any round trip.
        if is_accepted {
            self.least_acceptance_ms =
                Some(self.least_acceptance_ms.map_or(delay_ms, |it| it.min(delay_ms)));
        }
        delay_ms.saturating_sub(self.get_path_delay_ms())
    }

    /// Returns how much of the `delay_ms` of a ping's reply was not distance.
    pub(super) fn subtract_round_trip(&self, delay_ms: u64) -> u64 {
        delay_ms.saturating_sub(self.get_path_delay_ms() / 2)
    }

    /// Returns two round trips to the median auditor.
    pub(super) fn get_path_delay_ms(&self) -> u64 {
        // No minority of auditors can move the median outside the others' range.
        let median_ms = self.least_times_ms.values().sorted().nth(self.least_times_ms.len() / 2);
        let max_ms = self.least_acceptance_ms.unwrap_or(u64::MAX).min(MAX_PATH_DELAY_MS);
        median_ms.map_or(0, |it| 2 * it).min(max_ms)
    }
}
