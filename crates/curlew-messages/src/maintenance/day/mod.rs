//! The events and the status of settlement dates.

mod calendar;
mod clock;
mod group;
mod phases;

pub use self::calendar::{BarReason, Calendar, DayEvent, Filing, Phase};
pub use self::clock::{ClockReading, TimeAttestation};
pub use self::group::{Group, PartPositions};
pub use self::phases::{ClockStep, DateStatus, DaysStatus};
pub use crate::wall_time::WallTime;
