//! Adapts the size of jobs to their duration, by multiplicative increase and decrease.
//!
//! Overloaded auditors report each other as unresponsive, and the resulting retries add load.

/// The duration of a job relative to its protocol's target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Pace {
    Fast,
    /// Within the target, or not measured.
    #[default]
    Normal,
    Slow,
    /// Timeouts have expired or are about to.
    Overloaded,
}

/// The limits of a size, in the protocol's unit, and its percentage after a job of each pace.
pub(crate) struct SizeController {
    pub(crate) min_size: u64,
    pub(crate) initial_size: u64,
    pub(crate) max_size: u64,
    pub(crate) fast_percent: u64,
    pub(crate) slow_percent: u64,
    pub(crate) overloaded_percent: u64,
}

impl SizeController {
    /// Returns the size that follows `size` after a job at `pace`. The duration of a small job is
    /// that of its rounds, so only an overload reduces the size below `initial_size`.
    pub(crate) fn adapt_size(&self, size: u64, pace: Pace) -> u64 {
        match pace {
            Pace::Fast => (size * self.fast_percent / 100).min(self.max_size),
            Pace::Normal => size,
            Pace::Slow => (size * self.slow_percent / 100).max(self.initial_size).min(size),
            Pace::Overloaded => (size * self.overloaded_percent / 100).max(self.min_size),
        }
    }
}
