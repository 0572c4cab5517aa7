//! When a test tool pauses a party, to imitate a host that withholds CPU time.

/// Pauses that take a given fraction of the time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PausePattern {
    /// The fraction of the time that is paused, above 0 and below 1.
    pub paused_fraction: f64,
    /// The shortest pause.
    pub min_pause_ms: u64,
    /// The longest pause. If it equals `min_pause_ms`, the pauses are periodic.
    pub max_pause_ms: u64,
}

impl PausePattern {
    /// A party that runs for 20 ms in each 100 ms, as under a CPU quota.
    pub const THROTTLED: Self = Self { paused_fraction: 0.8, min_pause_ms: 80, max_pause_ms: 80 };

    /// A party on a busy host, with random pauses of 5 to `max_pause_ms` for `percent` of the time.
    pub fn create_busy(percent: u8, max_pause_ms: u16) -> Self {
        let paused_fraction = f64::from(percent) / 100.0;
        Self { paused_fraction, min_pause_ms: 5, max_pause_ms: max_pause_ms.into() }
    }

    /// Returns the time until the next pause, which is exponential, and the duration of that pause, which
    /// is log-uniform. `uniform` has two independent samples of `0.0..1.0`.
    pub fn draw_run_and_pause_ms(&self, uniform: [f64; 2]) -> (u64, u64) {
        let (min_ms, max_ms) = (self.min_pause_ms as f64, self.max_pause_ms as f64);
        let (mean_pause_ms, run_factor) = match self.min_pause_ms == self.max_pause_ms {
            true => (min_ms, 1.0),
            false => ((max_ms - min_ms) / (max_ms / min_ms).ln(), -(1.0 - uniform[0]).ln()),
        };
        let run_ms = run_factor * mean_pause_ms * (1.0 / self.paused_fraction - 1.0);
        let pause_ms = min_ms * (max_ms / min_ms).powf(uniform[1]);
        (run_ms.round() as u64, pause_ms.round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_are_within_their_bounds_and_take_their_fraction() {
        for pattern in [PausePattern::THROTTLED, PausePattern::create_busy(5, 200)] {
            let (mut paused_ms, mut total_ms) = (0, 0);
            for index in 0..1000 {
                let uniform = [(f64::from(index) + 0.5) / 1000.0; 2];
                let (run_ms, pause_ms) = pattern.draw_run_and_pause_ms(uniform);
                assert!((pattern.min_pause_ms..=pattern.max_pause_ms).contains(&pause_ms));
                (paused_ms, total_ms) = (paused_ms + pause_ms, total_ms + run_ms + pause_ms);
            }
            let fraction = paused_ms as f64 / total_ms as f64;
            assert!((fraction / pattern.paused_fraction - 1.0).abs() < 0.01, "{fraction}");
        }
    }
}
