//! How long ago a position was ordered, or a policy adopted. Ledger time stands still in a stall, so it cannot tell.

use std::collections::VecDeque;
use std::time::SystemTime;

use curlew_messages::maintenance::day::WallTime;

use crate::index::BatchRecord;

/// How far a batch's time and the reader's observations can lag behind the real time.
const TOLERANCE_SECONDS: u64 = 5;
/// The age from which a payment must be in a daily verdict, so that none of 60 s goes unnoticed.
const OVERDUE_AGE_SECONDS: u64 = 60 - TOLERANCE_SECONDS;

/// How far the ledger has come in the two inputs of `daily_exposure`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerEnd {
    /// The first position that is not ordered.
    pub next_position: u64,
    /// The version of the policy in force, or 0.
    pub policy_version: u64,
}

impl LedgerEnd {
    const MIN: Self = Self { next_position: 0, policy_version: 0 };
    const MAX: Self = Self { next_position: u64::MAX, policy_version: u64::MAX };
}

/// What a reader knows about the ages of all positions and policies at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentAges {
    /// The reader has had everything up to this end for [`OVERDUE_AGE_SECONDS`].
    overdue_end: LedgerEnd,
    /// Nothing beyond this end existed that long ago.
    recent_start: LedgerEnd,
    /// The reader's wall clock, which decides for everything between the two.
    wall_time: WallTime,
    /// Whether the reader has every overdue position.
    pub(crate) is_complete: bool,
}

impl PaymentAges {
    /// Returns the ages for a reader that has not followed the ledger. `is_current` says whether it has
    /// the ledger's latest block.
    pub fn from_wall_clock(now: SystemTime, is_current: bool) -> Self {
        let seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let wall_time = WallTime(seconds);
        let (overdue_end, recent_start) = (LedgerEnd::MIN, LedgerEnd::MAX);
        Self { overdue_end, recent_start, wall_time, is_complete: is_current }
    }

    /// Whether `batch` may be overdue. One without a time, or from the wall clock's future, has no known age.
    pub(crate) fn is_overdue(&self, batch: &BatchRecord) -> bool {
        self.is_position_overdue(batch.first_position, batch.time)
    }

    /// Whether the policy `version`, which was adopted at `time`, may be overdue.
    pub(crate) fn is_policy_overdue(&self, version: u64, time: Option<WallTime>) -> bool {
        self.is_overdue_within(|end| version <= end.policy_version, time)
    }

    fn is_position_overdue(&self, position: u64, time: Option<WallTime>) -> bool {
        self.is_overdue_within(|end| position < end.next_position, time)
    }

    fn is_overdue_within(
        &self,
        is_within: impl Fn(LedgerEnd) -> bool,
        time: Option<WallTime>,
    ) -> bool {
        let now = self.wall_time.0;
        let recent_times = (now + 1).saturating_sub(OVERDUE_AGE_SECONDS)..=now + TOLERANCE_SECONDS;
        is_within(self.overdue_end)
            || is_within(self.recent_start) && time.is_none_or(|it| !recent_times.contains(&it.0))
    }
}

/// A reader's observations of the ledger's end, on its monotonic clock.
#[derive(Default)]
pub struct PositionLog {
    /// The last observation of an overdue position, and at most one for each second since.
    observations: VecDeque<Observation>,
}

#[derive(Clone, Copy)]
struct Observation {
    time_seconds: u64,
    end: LedgerEnd,
    is_current: bool,
}

impl PositionLog {
    /// Records that the reader has the ledger up to `end`. If `is_current`, the ledger had no more at `now_ms`.
    pub fn record_position(&mut self, now_ms: u64, end: LedgerEnd, is_current: bool) {
        let time_seconds = now_ms / 1000;
        if self.observations.back().is_none_or(|last| last.time_seconds < time_seconds) {
            self.observations.push_back(Observation { time_seconds, end, is_current });
        }
        self.observations.drain(..self.count_overdue(now_ms).saturating_sub(1));
    }

    /// Refines `ages` with the observations up to `now_ms`.
    pub fn refine_ages(&self, now_ms: u64, ages: PaymentAges) -> PaymentAges {
        let count = self.count_overdue(now_ms);
        let overdue = self.observations.range(..count).next_back();
        let recent = self.observations.range(count..).find(|it| it.is_current);
        PaymentAges {
            overdue_end: overdue.map_or(ages.overdue_end, |it| it.end),
            recent_start: recent.map_or(ages.recent_start, |it| it.end),
            is_complete: ages.is_complete || recent.is_some(),
            ..ages
        }
    }

    fn count_overdue(&self, now_ms: u64) -> usize {
        let is_overdue = |it: &Observation| it.time_seconds + OVERDUE_AGE_SECONDS <= now_ms / 1000;
        self.observations.partition_point(is_overdue)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const START: u64 = 1_800_000_000;

    fn create_end(next_position: u64) -> LedgerEnd {
        LedgerEnd { next_position, policy_version: 1 }
    }

    fn read_wall_clock(seconds: u64) -> PaymentAges {
        PaymentAges::from_wall_clock(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds), false)
    }

    #[test]
    fn unobserved_position_is_recent_only_with_a_recent_time() {
        let times = [None, Some(START - 55), Some(START - 54), Some(START + 5), Some(START + 6)];
        let actual =
            times.map(|it| read_wall_clock(START).is_position_overdue(1, it.map(WallTime)));
        assert_eq!(actual, [true, true, false, false, true]);
    }

    #[test]
    fn observed_position_has_its_age_whatever_the_wall_clock_shows() {
        let mut log = PositionLog::default();
        (0..=100)
            .for_each(|seconds| log.record_position(1000 * seconds, create_end(seconds + 1), true));
        assert_eq!(log.observations.len(), 56);
        for position in [45, 47] {
            for wall_seconds in [0, START + position, START + 100, 2 * START] {
                let ages = log.refine_ages(100_000, read_wall_clock(wall_seconds));
                let time = Some(WallTime(START + position));
                assert_eq!(ages.is_position_overdue(position, time), position == 45);
            }
        }
    }

    #[test]
    fn reader_without_a_recent_proof_may_lack_overdue_positions() {
        let mut log = PositionLog::default();
        for seconds in 0..60 {
            log.record_position(1000 * seconds, create_end(1), seconds == 1);
            let ages = log.refine_ages(1000 * seconds, read_wall_clock(START));
            assert_eq!(ages.is_complete, (1..56).contains(&seconds), "at {seconds} s");
        }
    }
}
