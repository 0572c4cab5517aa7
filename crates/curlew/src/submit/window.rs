//! The number of payments that a submission keeps in flight.
//!
//! A fixed number would either leave a large network idle or queue payments for long on a
//! small one. The window grows while payments finish promptly and
//! shrinks while they queue.

use std::time::Duration;

const MIN_SIZE: usize = 2048;
const MAX_SIZE: usize = 200_000;
/// A chunk makes a request for each member, and a request costs as much as several payments. Chunks
/// therefore grow with the window, which holds this many of them.
const CHUNK_COUNT: usize = 16;
const MIN_CHUNK_SIZE: usize = 1024;
const MAX_CHUNK_SIZE: usize = 8192;

/// The target latency is this many times the least one, so that a distant gateway has payments in its queue too.
const TARGET_LATENCY_FACTOR: u32 = 3;
const MIN_TARGET_LATENCY: Duration = Duration::from_secs(1);
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(3);

/// A congestion window, in payments.
#[derive(Debug)]
pub struct Window {
    min_size: usize,
    size: usize,
    in_flight_count: usize,
    target_latency: Duration,
}

impl Window {
    /// Creates a window that always has room for one second of payments at `rate`.
    pub fn new(rate: Option<f64>) -> Self {
        let min_size = (rate.unwrap_or(0.0) as usize).clamp(MIN_SIZE, MAX_SIZE);
        Self { min_size, size: min_size, in_flight_count: 0, target_latency: MAX_TARGET_LATENCY }
    }

    /// Whether more payments may be sent.
    pub fn has_capacity(&self) -> bool {
        self.in_flight_count < self.size
    }

    /// The most payments to send together.
    pub fn get_chunk_size(&self) -> usize {
        (self.size / CHUNK_COUNT).clamp(MIN_CHUNK_SIZE, MAX_CHUNK_SIZE)
    }

    /// Records that `payment_count` payments were sent.
    pub fn record_start(&mut self, payment_count: usize) {
        self.in_flight_count += payment_count;
    }

    /// Records that `payment_count` payments finished after `latency`. Over one round trip, the
    /// window grows or shrinks by half.
    pub fn record_finish(&mut self, payment_count: usize, latency: Duration) {
        self.target_latency =
            (TARGET_LATENCY_FACTOR * latency).clamp(MIN_TARGET_LATENCY, self.target_latency);
        if latency > self.target_latency {
            self.size = self.size.saturating_sub(payment_count / 2).max(self.min_size);
        } else if 2 * self.in_flight_count >= self.size {
            self.size = (self.size + payment_count / 2).min(MAX_SIZE);
        }
        self.in_flight_count -= payment_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after 2,000 chunks through a queue that serves `capacity` a second.
    fn simulate_queue(capacity: f64, min_latency_seconds: f64) -> usize {
        let mut window = Window::new(None);
        let mut latencies = std::collections::VecDeque::new();
        for _ in 0..2000 {
            while window.has_capacity() {
                window.record_start(1000);
                latencies
                    .push_back((window.in_flight_count as f64 / capacity).max(min_latency_seconds));
            }
            window.record_finish(1000, Duration::from_secs_f64(latencies.pop_front().unwrap()));
        }
        window.size
    }

    #[test]
    fn chunk_grows_with_the_window_within_its_bounds() {
        let sizes =
            [None, Some(32_000.0), Some(1e6)].map(|rate| Window::new(rate).get_chunk_size());
        assert_eq!(sizes, [MIN_CHUNK_SIZE, 2000, MAX_CHUNK_SIZE]);
    }

    #[test]
    fn window_fills_a_path_whose_latency_exceeds_a_second() {
        assert!((4500..=15_750).contains(&simulate_queue(3000.0, 1.2)));
    }

    #[test]
    fn window_follows_the_capacity_within_its_bounds() {
        assert_eq!(simulate_queue(500.0, 0.2), MIN_SIZE);
        assert!((10_000..=35_000).contains(&simulate_queue(20_000.0, 0.2)));
        assert_eq!(simulate_queue(1e6, 0.2), MAX_SIZE);
    }
}
