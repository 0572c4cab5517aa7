//! Named deadlines, exponential backoff, and the pauses of test tools. The caller supplies the time and any jitter.

mod backoff;
mod pauses;
mod table;

pub use self::backoff::{Backoff, compute_backoff, compute_backoff_ms};
pub use self::pauses::PausePattern;
pub use self::table::TimerTable;

/// The length of a minute.
pub const MINUTE_MS: u64 = 60_000;
/// The length of a day.
pub const DAY_MS: u64 = 24 * 60 * MINUTE_MS;
