//! Overload control: whether the queue in front of the congestion window takes further requests.
//!
//! The queue's delay is estimated from its length and its departure rate. The age of its oldest payment
//! would show an overload only after too many were admitted. See docs/internals/protocol.md#overload and
//! journal/overload.md.

/// While the gateway is overloaded, it admits a request only if the queue's delay is at most this.
const TARGET_DELAY_MS: f64 = 250.0;
/// An overload begins once the delay has exceeded the target for this long. A fast link opens its
/// congestion window within that time, so a burst causes no rejection.
const BURST_DURATION_MS: u64 = 1000;
/// It ends once the delay has met the target for this long. That exceeds a client's retry delay, or the
/// rejected requests would return as a burst.
const RECOVERY_DURATION_MS: u64 = 3000;
/// The time constant of the departure rate's exponential average.
const RATE_TIME_CONSTANT_MS: f64 = 1000.0;

#[derive(Default)]
pub(super) struct QueueDelay {
    /// Payments per millisecond, as of `updated_ms`.
    departure_rate: f64,
    updated_ms: u64,
    is_above_target: bool,
    /// When the delay last crossed the target, plus the stalls since then.
    crossed_ms: u64,
    is_overloaded: bool,
}

impl QueueDelay {
    /// Records that `departure_count` payments have left the queue, and that `queue_length` remain. A ledger
    /// stall postpones an overload: the time from half of the burst duration after `block_time_ms` does not count.
    pub(super) fn record_queue(
        &mut self,
        now_ms: u64,
        block_time_ms: u64,
        departure_count: usize,
        queue_length: usize,
    ) {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.updated_ms, now_ms));
        self.departure_rate *= (-(elapsed_ms as f64) / RATE_TIME_CONSTANT_MS).exp();
        self.departure_rate += departure_count as f64 / RATE_TIME_CONSTANT_MS;
        if !self.is_overloaded {
            self.crossed_ms +=
                elapsed_ms.min(now_ms.saturating_sub(block_time_ms + BURST_DURATION_MS / 2));
        }
        let is_above_target = self.estimate_excess_ms(queue_length) > 0;
        if std::mem::replace(&mut self.is_above_target, is_above_target) != is_above_target {
            self.crossed_ms = now_ms;
        }
        let required_ms = if is_above_target { BURST_DURATION_MS } else { RECOVERY_DURATION_MS };
        if now_ms >= self.crossed_ms + required_ms {
            self.is_overloaded = is_above_target;
        }
    }

    /// During an overload, returns by how much the delay of `queue_length` payments exceeds the target.
    pub(super) fn get_excess_ms(&self, queue_length: usize) -> Option<u64> {
        self.is_overloaded.then(|| self.estimate_excess_ms(queue_length))
    }

    fn estimate_excess_ms(&self, queue_length: usize) -> u64 {
        // The conversion saturates: a negative excess, and the NaN of an unused queue, become 0.
        (queue_length as f64 / self.departure_rate - TARGET_DELAY_MS) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Records one departure per millisecond and a constant `queue_length`, on a ledger that makes blocks.
    fn record_period(delay: &mut QueueDelay, times_ms: Range<u64>, queue_length: usize) {
        times_ms.for_each(|now_ms| delay.record_queue(now_ms, now_ms, 1, queue_length));
    }

    #[test]
    fn bursts_of_any_size_cause_no_overload() {
        let mut delay = QueueDelay::default();
        for start_ms in [0, 1000, 2000] {
            record_period(&mut delay, start_ms..start_ms + 990, 40_000);
            assert_eq!(delay.get_excess_ms(40_000), None);
            record_period(&mut delay, start_ms + 990..start_ms + 1000, 0);
        }
    }

    #[test]
    fn overload_outlasts_an_empty_queue_until_the_retries_have_arrived() {
        let mut delay = QueueDelay::default();
        record_period(&mut delay, 0..10_000, 1000);
        assert_eq!(delay.get_excess_ms(1000), Some(749));
        record_period(&mut delay, 10_000..12_900, 0);
        assert_eq!([240, 1000].map(|it| delay.get_excess_ms(it)), [Some(0), Some(749)]);
        record_period(&mut delay, 12_900..13_100, 0);
        assert_eq!(delay.get_excess_ms(1000), None);
    }

    #[test]
    fn slow_blocks_only_postpone_an_overload() {
        let mut delay = QueueDelay::default();
        let start_ms = (0..10_000).find(|&now_ms| {
            delay.record_queue(now_ms, now_ms / 800 * 800, 1, 5000);
            delay.get_excess_ms(5000).is_some()
        });
        assert_eq!(start_ms, Some(1299));
    }

    #[test]
    fn ledger_stall_begins_no_overload() {
        let mut delay = QueueDelay::default();
        (0..10_000).for_each(|now_ms| delay.record_queue(now_ms, 0, 0, 1000));
        assert_eq!(delay.get_excess_ms(1000), None);
    }
}
