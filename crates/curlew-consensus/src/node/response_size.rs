//! Fits the requests for blocks to this node's link.
//!
//! A response cannot be cancelled. One that takes longer than its hedge delay is therefore sent several times, and its
//! copies delay the next one further.

use std::time::{Duration, Instant};

use crate::messages::{MAX_RESPONSE_ITEMS, TARGET_RESPONSE_BYTES};

/// It takes half a second at 1 Mbit/s. Shorter responses would leave a link with a long queue idle.
const MIN_RESPONSE_BYTES: usize = 64 << 10;
/// How long a response should take.
const TARGET_LATENCY: Duration = Duration::from_millis(750);
/// A response that wins against its hedges and still takes this long shows a slow link.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(500);
/// How long such a response lengthens the hedge delay.
const SLOW_LATENCY_LIFETIME: Duration = Duration::from_secs(5);
const INITIAL_BLOCK_BYTES: usize = 8 << 10;

pub struct ResponseSize {
    response_bytes: usize,
    /// The average of the last response with blocks.
    block_bytes: usize,
    /// The arrival and the latency of the last response, if that was slow.
    slow_response: Option<(Instant, Duration)>,
    /// Whether the last long response was slow, and came at under about 2.5 Mbit/s.
    pub is_link_slow: bool,
    /// The number of responses with several blocks, which only a node that lacks a run of them asks for.
    pub run_count: u64,
}

impl Default for ResponseSize {
    fn default() -> Self {
        Self {
            response_bytes: MIN_RESPONSE_BYTES,
            block_bytes: INITIAL_BLOCK_BYTES,
            slow_response: None,
            is_link_slow: false,
            run_count: 0,
        }
    }
}

impl ResponseSize {
    /// Records the first valid response to a request, which has blocks of `record_bytes` and took `latency` until `now`.
    pub fn record_response(&mut self, now: Instant, latency: Duration, record_bytes: &[usize]) {
        self.slow_response = (latency >= MIN_SLOW_LATENCY).then_some((now, latency));
        self.run_count += u64::from(record_bytes.len() > 1);
        let byte_count: usize = record_bytes.iter().sum();
        let Some(block_bytes) = byte_count.checked_div(record_bytes.len()) else { return };
        // A run of empty blocks says little about the blocks below it.
        self.block_bytes = block_bytes.max(self.block_bytes / 2).max(1);
        // The latency of a short response says nothing about the link's rate.
        if byte_count >= MIN_RESPONSE_BYTES / 2 {
            let fitting_bytes = byte_count as f64 * TARGET_LATENCY.div_duration_f64(latency);
            self.response_bytes =
                (fitting_bytes as usize).clamp(MIN_RESPONSE_BYTES, TARGET_RESPONSE_BYTES);
            self.is_link_slow =
                self.slow_response.is_some() && self.response_bytes < TARGET_RESPONSE_BYTES / 4;
        }
    }

    /// Returns the most blocks to ask for in one request.
    pub fn get_block_count(&self) -> u64 {
        self.response_bytes.div_ceil(self.block_bytes).min(MAX_RESPONSE_ITEMS) as u64
    }

    /// Returns how long a response may take before its request is repeated, if the last one was slow.
    pub fn get_min_hedge_delay(&self, now: Instant) -> Option<Duration> {
        let (time, latency) = self.slow_response?;
        (now < time + SLOW_LATENCY_LIFETIME).then_some(3 * latency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the latency and the hedge delay of each of 10 requests for blocks of 10 KB.
    fn simulate_requests(
        size: &mut ResponseSize,
        bytes_per_ms: u64,
    ) -> Vec<(Duration, Option<Duration>)> {
        let now = Instant::now();
        Vec::from_iter((0..10).map(|_| {
            let (count, hedge_delay) = (size.get_block_count(), size.get_min_hedge_delay(now));
            let latency = Duration::from_millis(30 + count * 10_000 / bytes_per_ms);
            size.record_response(now, latency, &vec![10_000; count as usize]);
            (latency, hedge_delay)
        }))
    }

    #[test]
    fn only_the_first_response_on_a_slow_link_outlasts_its_hedge_delay() {
        let requests = simulate_requests(&mut ResponseSize::default(), 125);
        assert!(requests.iter().all(|it| it.0 < Duration::from_secs(1)), "{requests:?}");
        assert!(requests[1..].iter().all(|it| Some(it.0) < it.1), "{requests:?}");
    }

    #[test]
    fn responses_reach_their_full_size_and_shrink_when_the_link_slows() {
        let mut size = ResponseSize::default();
        assert!(simulate_requests(&mut size, 100_000).iter().all(|it| it.1.is_none()));
        assert_eq!((size.response_bytes, size.is_link_slow), (TARGET_RESPONSE_BYTES, false));
        let requests = simulate_requests(&mut size, 125);
        assert!(size.is_link_slow);
        assert!(requests[1..].iter().all(|it| it.0 < Duration::from_secs(1)), "{requests:?}");
        assert_eq!(size.get_min_hedge_delay(Instant::now() + SLOW_LATENCY_LIFETIME), None);
    }
}
