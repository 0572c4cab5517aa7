//! The size and the start times of jobs while payments arrive.
//!
//! All auditors and ledger nodes work on a step of a job at the same moment, and the payments of that moment wait.
//! Small jobs at even intervals keep those waits short. See journal/resharing-pace.md.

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

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pacer {
    pub(crate) move_rate: MoveRate,
    /// That of the previous block.
    next_position: u64,
    /// The ledger time from which jobs are not paced.
    idle_ms: u64,
    /// The ledger time from which the next paced job may start.
    due_ms: u64,
}

impl Pacer {
    pub(super) fn record_block(&mut self, context: &Context<'_>) {
        if context.network.protocol().paces_resharing
            && std::mem::replace(&mut self.next_position, context.next_position)
                < context.next_position
        {
            self.idle_ms = context.now.time_ms + IDLE_TIMEOUT_MS;
        }
    }

    /// Returns the rate of `campaign`, unless it has none. A request has none, and neither have rows with fewer
    /// than 6 holders.
    fn get_rate(&self, now_ms: u64, campaign: &Campaign) -> Option<u64> {
        let is_paced =
            now_ms < self.idle_ms && campaign.get_priority() >= (true, INCOMPLETE_HOLDER_COUNT);
        self.move_rate.0.filter(|_| is_paced).map(u64::from)
    }

    /// Returns the most shares for each auditor in the next job of `campaign`, or `None` if that must wait.
    pub(super) fn get_max_share_count(&self, now_ms: u64, campaign: &Campaign) -> Option<u64> {
        let Some(rate) = self.get_rate(now_ms, campaign) else { return Some(u64::MAX) };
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
            // The wait for a block does not lower the rate.
            self.due_ms = self.due_ms.max(now_ms.saturating_sub(JOB_INTERVAL_MS / 2)) + interval_ms;
        }
    }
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
}
