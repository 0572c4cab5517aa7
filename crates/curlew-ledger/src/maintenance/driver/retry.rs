//! When the next attempt at a task may start.

use std::ops::RangeInclusive;

use curlew_messages::maintenance::reshare::CampaignId;
use curlew_timers::compute_backoff_ms;
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::reshare::{Resharing, Scope};

/// Exponential backoff.
pub(crate) struct Backoff {
    /// Fewer consecutive failures cause no delay.
    pub(crate) min_failure_count: u32,
    /// The delay doubles after this many consecutive failures.
    pub(crate) doubling_period: u32,
    pub(crate) delay_ms: RangeInclusive<u64>,
}

impl Backoff {
    pub(crate) fn compute_delay_ms(&self, failure_count: u32) -> u64 {
        if failure_count < self.min_failure_count {
            return 0;
        }
        let (min_ms, max_ms) = self.delay_ms.clone().into_inner();
        compute_backoff_ms(min_ms, max_ms, failure_count / self.doubling_period)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RetryState {
    /// The number of attempts that have ended.
    pub(crate) attempt_count: u32,
    /// The number of attempts since the last one that made progress.
    pub(crate) failure_count: u32,
    /// The earliest ledger time of the next attempt.
    pub(crate) due_ms: u64,
    /// The resharing that the next attempt waits for, and the ledger time at which it times out.
    pub(crate) repair: Option<(CampaignId, u64)>,
    pub(crate) repair_timeout_count: u32,
}

impl RetryState {
    pub(crate) fn is_due(&self, now_ms: u64) -> bool {
        self.due_ms <= now_ms && self.repair.is_none()
    }

    /// Records an attempt that ended at `now_ms` and left the task incomplete.
    pub(crate) fn record_attempt(&mut self, now_ms: u64, has_progress: bool, backoff: &Backoff) {
        self.attempt_count += 1;
        self.failure_count = if has_progress { 0 } else { self.failure_count + 1 };
        self.due_ms = now_ms + backoff.compute_delay_ms(self.failure_count);
    }

    /// Delays the next attempt until the rows of `scope` have moved, by at most `timeout_ms`.
    pub(crate) fn request_repair(
        &mut self,
        context: &Context<'_>,
        resharing: &mut Resharing,
        scope: Scope,
        timeout_ms: u64,
    ) {
        self.repair =
            Some((resharing.request_repair(context, scope), context.now.time_ms + timeout_ms));
    }

    /// Ends the repair if it has timed out, or has moved every claimed row. The next attempt detects
    /// a row that nobody has claimed.
    pub(crate) fn poll_repair(&mut self, now_ms: u64, resharing: &mut Resharing) {
        let Some((campaign, deadline_ms)) = self.repair else { return };
        if now_ms >= deadline_ms || resharing.has_moved_claimed_rows(campaign) {
            self.repair_timeout_count += u32::from(now_ms >= deadline_ms);
            self.cancel_repair(resharing);
        }
    }

    pub(crate) fn cancel_repair(&mut self, resharing: &mut Resharing) {
        if let Some((campaign, _)) = self.repair.take() {
            resharing.cancel_campaign(campaign);
        }
    }
}
