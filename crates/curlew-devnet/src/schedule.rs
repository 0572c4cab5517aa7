//! Open-loop schedules: when each payment is due, whatever happened to earlier ones.

use std::time::Duration;

const MIN_TICK_INTERVAL: Duration = Duration::from_millis(4);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(40);

/// The rate from which the tick interval is at its maximum.
const MAX_TICK_RATE: f64 = 40_000.0;

/// A constant rate that changes at most once. Times are offsets from the start.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    initial_rate: f64,
    step_seconds: f64,
    final_rate: f64,
}

impl Schedule {
    /// Schedules `rate` payments per second.
    pub fn at_constant_rate(rate: f64) -> Self {
        Self::with_step(rate, Duration::ZERO, rate)
    }

    /// Schedules `initial_rate` payments per second until `step_time`, and then `final_rate`.
    pub fn with_step(initial_rate: f64, step_time: Duration, final_rate: f64) -> Self {
        assert!(initial_rate > 0.0 && final_rate > 0.0, "rates must be positive");
        Self { initial_rate, step_seconds: step_time.as_secs_f64(), final_rate }
    }

    /// Returns the interval at which a sender releases the payments that are due. At high rates
    /// nearly every member has a request in every tick, and each request costs CPU.
    pub fn get_tick_interval(&self) -> Duration {
        let fraction = (self.initial_rate.max(self.final_rate) / MAX_TICK_RATE).min(1.0);
        MAX_TICK_INTERVAL.mul_f64(fraction).max(MIN_TICK_INTERVAL)
    }

    /// Returns the time at which the payment with the zero-based `index` is due.
    pub fn get_due_time(&self, index: u64) -> Duration {
        let initial_count = (self.initial_rate * self.step_seconds).min(index as f64);
        let final_count = index as f64 - initial_count;
        Duration::from_secs_f64(initial_count / self.initial_rate + final_count / self.final_rate)
    }

    /// Returns the number of payments that are due before `time`.
    pub fn count_due_before(&self, time: Duration) -> u64 {
        let initial_seconds = time.as_secs_f64().min(self.step_seconds);
        let final_seconds = time.as_secs_f64() - initial_seconds;
        (initial_seconds * self.initial_rate + final_seconds * self.final_rate).ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn step_changes_the_rate() {
        let schedule = Schedule::with_step(600.0, Duration::from_secs(10), 20_000.0);
        assert_eq!(schedule.count_due_before(Duration::from_secs(5)), 3000);
        assert_eq!(schedule.count_due_before(Duration::from_secs(12)), 46_000);
        assert_eq!(schedule.get_due_time(26_000), Duration::from_secs(11));
    }

    proptest! {
        #[test]
        fn payment_is_counted_from_its_due_time(
            initial_rate in 0.5..200_000.0,
            final_rate in 0.5..200_000.0,
            step_ms in 0..60_000u64,
            index in 1..10_000_000u64,
        ) {
            let schedule =
                Schedule::with_step(initial_rate, Duration::from_millis(step_ms), final_rate);
            let (due_time, margin) = (schedule.get_due_time(index), Duration::from_micros(1));
            prop_assert_eq!(schedule.count_due_before(due_time - margin), index);
            prop_assert_eq!(schedule.count_due_before(due_time + margin), index + 1);
        }
    }
}
