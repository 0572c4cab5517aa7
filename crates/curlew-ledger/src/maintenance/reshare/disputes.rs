//! The unfolded transactions that cannot move because their shares give two values with valid tags.
//!
//! That takes their member's keys. Checkpoints stop waiting for such a row, and mark its group instead.

use std::ops::Range;

use curlew_messages::maintenance::{PositionSet, TOTALS_START};
use serde::{Deserialize, Serialize};

use super::Resharing;
use super::campaign::Progress;
use crate::maintenance::Context;

/// How much earlier a row is disputed if no auditor is down, so that no further holder can return.
const DEADLINE_REDUCTION_MS: u64 = 10_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Disputes {
    /// The rows with two valid values that a further holder can still resolve.
    conflicting: PositionSet,
    /// The rows that checkpoints fold without their flows. They stay here even if they move, so that
    /// both bases of a checkpoint give the same totals.
    pub(super) disputed: PositionSet,
}

impl Resharing {
    /// Records the conflicts and the moves of an ended job.
    pub(super) fn record_conflicting_rows(&mut self, progress: &Progress) {
        let conflicting = &mut self.disputes.conflicting;
        let remaining = conflicting.subtract(&progress.moved);
        let sets = [&remaining, &progress.conflicting].into_iter();
        *conflicting = sets.flat_map(|set| set.iter_range(self.flow_start..TOTALS_START)).collect();
    }

    /// Makes the conflicting rows disputed once a checkpoint's repair has passed its deadline.
    pub(super) fn dispute_overdue_rows(&mut self, context: &Context<'_>) {
        let now_ms = context.now.time_ms;
        let reduction_ms = if context.silent.is_empty() { DEADLINE_REDUCTION_MS } else { 0 };
        let Disputes { conflicting, disputed } = &mut self.disputes;
        if !conflicting.is_empty()
            && let Some(campaign) =
                self.campaigns.values_mut().find(|it| it.is_overdue(now_ms + reduction_ms))
        {
            let kept = disputed.iter_range(self.flow_start..TOTALS_START);
            *disputed = kept.chain(std::mem::take(conflicting).iter()).collect();
            campaign.reset_retry_delays(now_ms);
        }
    }

    /// Returns the disputed positions in `range`.
    pub(crate) fn list_disputed_positions(&self, range: Range<u64>) -> PositionSet {
        self.disputes.disputed.iter_range(range).collect()
    }
}
