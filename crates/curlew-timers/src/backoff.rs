//! The delay between attempts.

use std::time::Duration;

/// A delay that starts at `MIN_MS` and doubles up to `MAX_MS`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff<const MIN_MS: u64, const MAX_MS: u64> {
    delay_ms: u64,
}

impl<const MIN_MS: u64, const MAX_MS: u64> Backoff<MIN_MS, MAX_MS> {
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
    fn delay_doubles_up_to_the_maximum_until_a_reset() {
        let mut backoff = Backoff::<100, 500>::default();
        assert_eq!(backoff.delay(), Duration::ZERO);
        assert_eq!([(); 5].map(|()| backoff.next_delay_ms()), [100, 200, 400, 500, 500]);
        backoff.reset();
        assert_eq!(backoff.next_delay(), Duration::from_millis(100));
    }
}
