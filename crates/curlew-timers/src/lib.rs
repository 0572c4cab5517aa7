//! Named deadlines, exponential backoff, and the pauses of test tools. The caller supplies the time and any jitter.

mod backoff;
mod pauses;
mod table;

pub use self::backoff::Backoff;
pub use self::pauses::PausePattern;
pub use self::table::TimerTable;
