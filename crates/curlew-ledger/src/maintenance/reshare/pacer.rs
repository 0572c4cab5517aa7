//! The size and the start times of jobs while payments arrive.
//!
//! All auditors and ledger nodes work on a step of a job at the same moment, and the payments of that moment wait.
//! Small jobs at even intervals keep those waits short. Resharing and re-audits have separate due times, so that
//! neither starves the other. See journal/resharing-pace.md and journal/re-audit-pace.md.

use curlew_messages::maintenance::MoveRate;
use serde::{Deserialize, Serialize};

use super::INCOMPLETE_HOLDER_COUNT;
use super::campaign::Campaign;
use crate::maintenance::Context;

/// Jobs are paced for this long after a block has ordered a transaction.
const IDLE_TIMEOUT_MS: u64 = 5000;
/// A paced job has the shares of this long.
const JOB_INTERVAL_MS: u64 = 250;
/// A job with fewer shares for each auditor has no sum check at 60 auditors, and costs mostly its messages.
const MIN_SHARE_COUNT: u64 = 1280;
/// A paced job of a re-audit has the multiplications of this long, which is about the duration of its rounds.
const REAUDIT_JOB_INTERVAL_MS: u64 = 1000;
/// The multiplications of a re-audit that take half the CPU time and bytes of one reshared share.
const MULTIPLICATIONS_PER_SHARE: u64 = 5;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pacer {
    pub(crate) move_rate: MoveRate,
    /// That of the previous block.
    next_position: u64,
    /// The ledger time from which jobs are not paced.
    idle_ms: u64,
    /// The ledger time from which the next paced job may start.
    due_ms: u64,
    /// The same for re-audits.
    #[serde(with = "curlew_messages::codec::since_v5")]
    reaudit_due_ms: u64,
    #[serde(with = "curlew_messages::codec::since_v5")]
    load: LoadMeter,
}

/// Measures the ordered transactions a second.
#[derive(Default, Serialize, Deserialize)]
struct LoadMeter {
    start_ms: u64,
    start_position: u64,
    /// It at most halves in an interval, so that a short stall does not lift the pace.
    rate: u64,
}

impl LoadMeter {
    fn record_block(&mut self, now_ms: u64, next_position: u64) {
        if now_ms >= self.start_ms + REAUDIT_JOB_INTERVAL_MS {
            let rate = 1000 * (next_position - self.start_position) / (now_ms - self.start_ms);
            let rate = rate.max(self.rate / 2);
            *self = Self { start_ms: now_ms, start_position: next_position, rate };
        }
    }

    /// Returns the multiplications a second of re-audits. They grow as the load falls below `move_rate`, since a
    /// daily re-audit must end on a network that is never idle.
    fn compute_reaudit_rate(&self, move_rate: u64) -> u64 {
        let share_rate =
            (move_rate * move_rate / self.rate.max(1)).clamp(move_rate, u32::MAX.into());
        share_rate * MULTIPLICATIONS_PER_SHARE
    }
}

impl Pacer {
    pub(super) fn record_block(&mut self, context: &Context<'_>) {
        if context.network.protocol().paces_reaudits {
            self.load.record_block(context.now.time_ms, context.next_position);
        }
        if context.network.protocol().paces_resharing
            && std::mem::replace(&mut self.next_position, context.next_position)
                < context.next_position
        {
            self.idle_ms = context.now.time_ms + IDLE_TIMEOUT_MS;
        }
    }

    /// Returns the move rate while payments arrive.
    fn get_rate(&self, now_ms: u64) -> Option<u64> {
        self.move_rate.0.filter(|_| now_ms < self.idle_ms).map(u64::from)
    }

    /// Returns the most shares for each auditor in the next job of `campaign`, or `None` if that must wait.
    /// A checkpoint's request has no limit, and neither have rows with fewer than 6 holders.
    pub(super) fn get_max_share_count(
        &self,
        context: &Context<'_>,
        campaign: &Campaign,
    ) -> Option<u64> {
        let (now_ms, (is_unrequested, holder_count)) =
            (context.now.time_ms, campaign.get_priority());
        let is_paced = holder_count >= INCOMPLETE_HOLDER_COUNT
            && (is_unrequested
                || context.network.protocol().paces_reaudits && !campaign.has_deadline());
        let Some(rate) = self.get_rate(now_ms).filter(|_| is_paced) else { return Some(u64::MAX) };
        (now_ms >= self.due_ms || !campaign.has_full_jobs)
            .then(|| (rate * JOB_INTERVAL_MS / 1000).max(MIN_SHARE_COUNT))
    }

    /// Records a job of `campaign` that has started under the result of [`Self::get_max_share_count`].
    pub(super) fn record_job(&mut self, now_ms: u64, campaign: &Campaign, max_share_count: u64) {
        if let Some(rate) =
            self.move_rate.0.filter(|_| campaign.has_full_jobs && max_share_count < u64::MAX)
        {
            let interval_ms =
                1000 * campaign.window.get_share_count().min(max_share_count) / u64::from(rate);
            self.due_ms = compute_due_time(self.due_ms, now_ms, interval_ms);
        }
    }

    /// Returns the multiplications a second of each auditor, unless re-audits have no limit.
    fn get_reaudit_rate(&self, context: &Context<'_>) -> Option<u64> {
        let rate = self.load.compute_reaudit_rate(self.get_rate(context.now.time_ms)?);
        context.network.protocol().paces_reaudits.then_some(rate)
    }

    /// Returns the most multiplications of each auditor in the next job of a re-audit, or `None` if that must wait.
    pub(crate) fn get_max_multiplication_count(
        &self,
        context: &Context<'_>,
        has_full_jobs: bool,
    ) -> Option<u64> {
        let Some(rate) = self.get_reaudit_rate(context) else { return Some(u64::MAX) };
        (context.now.time_ms >= self.reaudit_due_ms || !has_full_jobs)
            .then_some(rate * REAUDIT_JOB_INTERVAL_MS / 1000)
    }

    /// Records the start of a full job of a re-audit, with `multiplication_count` for each auditor.
    pub(crate) fn record_reaudit_job(&mut self, context: &Context<'_>, multiplication_count: u64) {
        if let Some(rate) = self.get_reaudit_rate(context) {
            let interval_ms = 1000 * multiplication_count / rate;
            self.reaudit_due_ms =
                compute_due_time(self.reaudit_due_ms, context.now.time_ms, interval_ms);
        }
    }
}

/// Returns when the job after one that was due at `due_ms` may start. The wait for a block does not lower the rate.
fn compute_due_time(due_ms: u64, now_ms: u64, interval_ms: u64) -> u64 {
    due_ms.max(now_ms.saturating_sub(JOB_INTERVAL_MS / 2)) + interval_ms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::version_tests::run_under_each_version;

    #[test]
    fn payments_start_the_pacing_from_version_4_on() {
        let idle_times_ms = run_under_each_version(|_, context| {
            let mut pacer = Pacer::default();
            pacer.record_block(context);
            pacer.idle_ms
        });
        assert_eq!(idle_times_ms, [0, 0, IDLE_TIMEOUT_MS]);
    }

    #[test]
    fn reaudit_rate_grows_as_the_load_falls_below_the_move_rate() {
        let (mut load, mut next_position) = (LoadMeter::default(), 0);
        let seconds = [(600, 1_200_000), (20_000, 60_000), (12_000, 60_000), (0, 120_000)];
        for (second, (transaction_count, expected)) in (1..).zip(seconds) {
            next_position += transaction_count;
            load.record_block(1000 * second, next_position);
            assert_eq!(load.compute_reaudit_rate(12_000), expected, "second {second}");
        }
    }
}
