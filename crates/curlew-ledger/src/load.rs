//! Lengthens the block interval under load.
//!
//! A block costs every node a fixed amount of CPU. Where nodes share processors, that competes with
//! the work on payments, so longer blocks give a lower latency at high rates. See
//! journal/congestion.md.

use std::time::Duration;

use curlew_messages::block::Event;

/// The time constant of the rate's moving average.
const SMOOTHING_MS: f64 = 500.0;
/// A longer block saves little CPU, and makes each gateway send its shares in bursts that overflow
/// the path's buffers. See journal/throughput.md.
const MAX_RATE_INTERVAL_MS: f64 = 80.0;

#[derive(Default)]
pub(super) struct LoadEstimate {
    growth_ms: f64,
    /// Ordered transactions per millisecond, which is thousands per second.
    rate: f64,
}

impl LoadEstimate {
    /// `growth_ms` is the interval for each 1,000 transactions per second.
    pub(super) fn new(growth_ms: u32) -> Self {
        Self { growth_ms: growth_ms.into(), ..Self::default() }
    }

    pub(super) fn record_block(&mut self, elapsed_ms: u32, events: &[Event]) {
        let count_ordered =
            |event: &Event| if let Event::Ordered(batch) = event { batch.size() } else { 0 };
        let transaction_count: usize = events.iter().map(count_ordered).sum();
        self.rate = (self.rate * SMOOTHING_MS + transaction_count as f64)
            / (SMOOTHING_MS + f64::from(elapsed_ms));
    }

    pub(super) fn get_block_interval(&self) -> Duration {
        Duration::from_secs_f64((self.rate * self.growth_ms).min(MAX_RATE_INTERVAL_MS) / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;
    use curlew_messages::block::{Batch, BatchPart};
    use curlew_rules::MemberId;

    use super::*;

    fn create_ordering(member: u8, size: u16) -> Event {
        Event::Ordered(Batch {
            barred: Default::default(),
            statements: Default::default(),
            first_position: member.into(),
            member: MemberId(member),
            session: 1,
            parts: vec![BatchPart::new(0, size, 0)],
            commitment_root: Digest([0; 32]),
            tags_digest: Digest([0; 32]),
        })
    }

    #[test]
    fn interval_grows_with_the_rate_up_to_a_bound() {
        let mut load = LoadEstimate::new(4);
        for (size, expected_ms) in [(1000, 40), (1500, 60), (50_000, 80), (0, 0)] {
            (0..200).for_each(|_| load.record_block(100, &[create_ordering(0, size)]));
            assert!(load.get_block_interval().as_millis().abs_diff(expected_ms) <= 1);
        }
    }
}
