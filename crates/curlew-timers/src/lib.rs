//! Named deadlines and exponential backoff. The caller supplies the time and any jitter.

mod backoff;
mod table;

pub use self::backoff::Backoff;
pub use self::table::TimerTable;
