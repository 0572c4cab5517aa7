//! Measures an idle uplink with padding, while the congestion window holds payments back.
//!
//! A measurement by deals takes an ordering first, and cannot exceed what the window has admitted. Padding takes
//! one round trip, and also opens TCP's windows to the auditors of every lane. See journal/gateway-throughput.md.

use std::collections::BTreeSet;

use curlew_messages::genesis::AuditorId;

use super::delivery::Delivery;
use super::round_trips::RoundTrips;

/// The first round of a series has this share of the window, which the link should send in about 1 s.
const FIRST_ROUND_SHARE: f64 = 1.0 / 16.0;
/// A further round has what the link sends in this long, which bounds the delay of the deals behind it.
const ROUND_DURATION_MS: f64 = 120.0;
/// Bounds the growth from one round to the next.
const MAX_GROWTH_FACTOR: f64 = 12.0;
const MAX_ROUND_BYTES: f64 = (64 << 20) as f64;
/// Below the frame limit of every auditor.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// The time from the end of a series to the next one, and the timeout of a round.
const SERIES_INTERVAL_MS: u64 = 5000;

struct Round {
    sent_ms: u64,
    byte_count: f64,
    delivery: Delivery,
}

#[derive(Default)]
pub(super) struct PaddingProbe {
    round: Option<Round>,
    /// The size of the next round, unless a new series has begun by then.
    next_bytes: Option<f64>,
    next_series_ms: u64,
}

impl PaddingProbe {
    /// Returns the size of the round that is due.
    pub(super) fn get_due_bytes(&self, now_ms: u64, window_bytes: f64) -> Option<f64> {
        match now_ms >= self.next_series_ms {
            true => Some(FIRST_ROUND_SHARE * window_bytes),
            false => self.next_bytes,
        }
    }

    /// Records a round of about `byte_count` bytes before the ping with `sent_ms`. Returns the length of the
    /// padding for each of `auditors`.
    pub(super) fn start_round(
        &mut self,
        sent_ms: u64,
        byte_count: f64,
        auditors: &BTreeSet<AuditorId>,
    ) -> usize {
        let byte_count = byte_count.min(MAX_ROUND_BYTES);
        let length = (byte_count as usize / auditors.len()).min(MAX_FRAME_BYTES);
        let delivery = Delivery::new(auditors.iter().map(|&id| (id, length)).collect());
        self.round = Some(Round { sent_ms, byte_count, delivery });
        (self.next_bytes, self.next_series_ms) = (None, sent_ms + SERIES_INTERVAL_MS);
        length
    }

    /// Handles the reply of `auditor` to the ping with `sent_ms`. At the end of a round, returns the delivered
    /// bytes and their queueing delay.
    pub(super) fn handle_pong(
        &mut self,
        now_ms: u64,
        auditor: AuditorId,
        sent_ms: u64,
        round_trips: &RoundTrips,
    ) -> Option<(f64, f64)> {
        let round = (self.round)
            .take_if(|it| it.sent_ms == sent_ms && it.delivery.add_reply(now_ms, auditor))?;
        let queueing_ms = round_trips.subtract_round_trip(now_ms.saturating_sub(sent_ms)) as f64;
        // TCP's slow start takes further round trips, which the next round does not need again.
        let has_headroom =
            2.0 * queueing_ms <= ROUND_DURATION_MS + round_trips.get_path_delay_ms() as f64;
        let factor = (ROUND_DURATION_MS / queueing_ms).clamp(2.0, MAX_GROWTH_FACTOR);
        self.next_bytes = (has_headroom && round.byte_count < MAX_ROUND_BYTES)
            .then_some(factor * round.byte_count);
        Some((round.delivery.get_proved_bytes() as f64, queueing_ms))
    }
}
