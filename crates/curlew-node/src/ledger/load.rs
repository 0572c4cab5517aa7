//! Lengthens the block interval under load.
//!
//! A block costs every node a fixed amount of CPU. Where nodes share processors, that competes with
//! the work on payments, so longer blocks give a lower latency at high rates. See
//! journal/congestion.md.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::block::Event;
use curlew_rules::MemberId;

/// The time constant of the rate's moving average.
const SMOOTHING_MS: f64 = 500.0;
/// How long a member's latest delay counts.
const DELAY_LIFETIME_MS: u64 = 1000;
/// A batch without an acceptance after this long was refused.
const MAX_DELAY_MS: u64 = 5000;
/// Acceptance follows ordering by 1 to 3 blocks, unless gateways or auditors are saturated.
const SATURATED_DELAY_BLOCKS: f64 = 3.5;
/// Beyond this, a longer interval saves little CPU, and is chosen only for a saturated network.
const MAX_RATE_INTERVAL_MS: f64 = 200.0;
/// Every auditor receives each block and reports on it. See journal/scale.md.
const INTERVAL_PER_AUDITOR_MS: f64 = 0.15;
const MAX_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct LoadEstimate {
    growth_ms: f64,
    time_ms: u64,
    /// Ordered transactions per millisecond, which is thousands per second.
    rate: f64,
    /// The member and the time of ordering of recent batches without an accepted transaction.
    undecided_batches: BTreeMap<u64, (MemberId, u64)>,
    /// Each member's latest delay from ordering to acceptance, and when it ended.
    delays_ms: BTreeMap<MemberId, (u64, u64)>,
}

impl LoadEstimate {
    /// `growth_ms` is the interval for each 1,000 transactions per second.
    pub(super) fn new(growth_ms: u32) -> Self {
        Self { growth_ms: growth_ms.into(), ..Self::default() }
    }

    pub(super) fn record_block(&mut self, elapsed_ms: u32, events: &[Event]) {
        self.time_ms += u64::from(elapsed_ms);
        let mut transaction_count = 0;
        for event in events {
            if let Event::Ordered(batch) = event {
                transaction_count += batch.size();
                self.undecided_batches.insert(batch.first_position, (batch.member, self.time_ms));
            } else if let Some((batch, _)) = event.get_acceptance()
                && let Some((member, ordered_ms)) = self.undecided_batches.remove(&batch)
            {
                self.delays_ms.insert(member, (self.time_ms - ordered_ms, self.time_ms));
            }
        }
        self.rate = (self.rate * SMOOTHING_MS + transaction_count as f64)
            / (SMOOTHING_MS + f64::from(elapsed_ms));
        self.delays_ms.retain(|_, (_, end_ms)| self.time_ms - *end_ms <= DELAY_LIFETIME_MS);
        self.undecided_batches
            .retain(|_, (_, ordered_ms)| self.time_ms - *ordered_ms <= MAX_DELAY_MS);
    }

    pub(super) fn get_block_interval(&self, auditor_count: usize) -> Duration {
        let mut delays_ms: Vec<_> =
            self.delays_ms.values().map(|&(delay_ms, _)| delay_ms).collect();
        delays_ms.sort_unstable();
        // The lower median, so that a member that deals late does not slow the others.
        let delay_ms =
            delays_ms.get(delays_ms.len().saturating_sub(1) / 2).map_or(0, |&delay| delay);
        let rate_interval_ms = (self.rate * self.growth_ms).min(MAX_RATE_INTERVAL_MS);
        let interval_ms = rate_interval_ms
            .max(delay_ms as f64 / SATURATED_DELAY_BLOCKS)
            .max(auditor_count as f64 * INTERVAL_PER_AUDITOR_MS);
        Duration::from_secs_f64(interval_ms / 1000.0).min(MAX_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;
    use curlew_protocol::block::{Acceptance, Batch, BatchPart};

    use super::*;

    fn create_ordering(member: u8, size: u16) -> Event {
        Event::Ordered(Batch {
            barred: Default::default(),
            statements: Default::default(),
            first_position: member.into(),
            member: MemberId(member),
            session: 1,
            parts: vec![BatchPart { sequence: 0, size, entry_index: 0 }],
            commitment_root: Digest([0; 32]),
            tags_digest: Digest([0; 32]),
        })
    }

    fn create_acceptance(member: u8) -> Event {
        let acceptance =
            Acceptance { proof_root: Digest([0; 32]), indices: [0].into_iter().collect() };
        Event::Accepted { batch: member.into(), acceptance }
    }

    #[test]
    fn interval_is_proportional_to_the_rate_up_to_a_bound() {
        let mut load = LoadEstimate::new(4);
        for (size, expected_ms) in [(2000, 80), (50_000, 200), (0, 0)] {
            (0..200).for_each(|_| load.record_block(100, &[create_ordering(0, size)]));
            assert!(load.get_block_interval(0).as_millis().abs_diff(expected_ms) <= 1);
        }
    }

    #[test]
    fn interval_grows_with_the_number_of_auditors() {
        assert_eq!(LoadEstimate::new(4).get_block_interval(1000).as_millis(), 150);
    }

    #[test]
    fn interval_follows_the_delay_of_most_members() {
        for (prompt_count, expected_ms) in [(1, 200), (2, 20)] {
            let mut load = LoadEstimate::new(0);
            let accept =
                |members: std::ops::Range<u8>| members.map(create_acceptance).collect::<Vec<_>>();
            load.record_block(50, &[0, 1, 2].map(|member| create_ordering(member, 1)));
            load.record_block(70, &accept(0..prompt_count));
            load.record_block(630, &accept(prompt_count..3));
            assert_eq!(load.get_block_interval(0).as_millis(), expected_ms);
            load.record_block(1001, &[]);
            assert_eq!(load.get_block_interval(0), Duration::ZERO);
        }
    }
}
