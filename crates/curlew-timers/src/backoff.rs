//! The delay between attempts.

use std::time::Duration;

/// Returns `min` after `doubling_count` doublings, and at most `max`. It serves a caller that stores a count
/// of failures. The ledger's state depends on the result, so a change needs a protocol version.
pub fn compute_backoff(min: Duration, max: Duration, doubling_count: u32) -> Duration {
    min.saturating_mul(2u32.saturating_pow(doubling_count)).min(max)
}

/// Like [`compute_backoff`].
pub fn compute_backoff_ms(min_ms: u64, max_ms: u64, doubling_count: u32) -> u64 {
    let [min, max] = [min_ms, max_ms].map(Duration::from_millis);
    compute_backoff(min, max, doubling_count).as_millis() as u64
}

/// A delay that starts at `MIN_MS` and doubles up to `MAX_MS`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff<const MIN_MS: u64, const MAX_MS: u64> {
    delay_ms: u64,
}

impl<const MIN_MS: u64, const MAX_MS: u64> Backoff<MIN_MS, MAX_MS> {
    /// Continues after a stored `delay_ms`, which is zero before the first delay.
    pub fn from_delay_ms(delay_ms: u64) -> Self {
        Self { delay_ms }
    }

    /// Advances to the next delay, and returns it.
    pub fn next_delay_ms(&mut self) -> u64 {
        const { assert!(0 < MIN_MS && MIN_MS <= MAX_MS, "expected 0 < MIN_MS <= MAX_MS") };
        self.delay_ms = self.delay_ms.saturating_mul(2).clamp(MIN_MS, MAX_MS);
        self.delay_ms
    }

    /// Like [`Self::next_delay_ms`].
    pub fn next_delay(&mut self) -> Duration {
        Duration::from_millis(self.next_delay_ms())
    }

    /// The latest delay, or zero before the first.
    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms)
    }

    /// Makes the next delay `MIN_MS`.
    pub fn reset(&mut self) {
        self.delay_ms = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_doubling_count_gives_a_delay_within_the_bounds() {
        let delays_ms = [0, 2, 3, 64, u32::MAX].map(|count| compute_backoff_ms(100, 500, count));
        assert_eq!(delays_ms, [100, 400, 500, 500, 500]);
    }

    #[test]
    fn delay_doubles_up_to_the_maximum_until_a_reset() {
        let mut backoff = Backoff::<100, 500>::default();
        assert_eq!(backoff.delay(), Duration::ZERO);
        assert_eq!([(); 5].map(|()| backoff.next_delay_ms()), [100, 200, 400, 500, 500]);
        backoff.reset();
        assert_eq!(backoff.next_delay(), Duration::from_millis(100));
    }
}
