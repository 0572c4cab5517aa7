//! The checkpoints in a version 1 snapshot.

mod attempt;
mod fault_scores;
mod task;

use serde::Deserialize;

use self::fault_scores::FaultScores;
pub(crate) use self::task::StuckCheckpoint;
use self::task::Task;
use super::Base;
use super::fixed_totals::HeldTotals;
use super::windows::Windows;
use crate::maintenance::reshare::version_1::Resharing;

#[derive(Deserialize)]
pub(crate) struct Checkpoints {
    windows: Windows,
    checkpoint_count: u64,
    latest: Base,
    fallback: Base,
    policy_version: u64,
    sealed_ms: u64,
    stored_ms: Option<u64>,
    task: Option<Task>,
    fault_scores: FaultScores,
}

impl Checkpoints {
    /// Removes the running checkpoint, and the jobs of `resharing`.
    pub(crate) fn take_stuck_checkpoint(
        &mut self,
        resharing: &mut Resharing,
        has_closing_date: bool,
    ) -> Option<StuckCheckpoint> {
        let (task, fault_scores) = (self.task.take()?, std::mem::take(&mut self.fault_scores));
        let repair = resharing.take_repair();
        Some(StuckCheckpoint { task, fault_scores, repair, has_closing_date })
    }
}

impl From<Checkpoints> for super::Checkpoints {
    fn from(old: Checkpoints) -> Self {
        Self {
            windows: old.windows,
            checkpoint_count: old.checkpoint_count,
            latest: old.latest,
            fallback: old.fallback,
            policy_version: old.policy_version,
            sealed_ms: old.sealed_ms,
            stored_ms: old.stored_ms,
            task: None,
            attempts: Default::default(),
            first_failure_index: 0,
            held_totals: HeldTotals::default(),
            // The refused positions are unknown, so the unfolded range is checked by its row count.
            skipped: Default::default(),
            totals_write_off_count: 0,
            kept_failure_index: None,
            partial_end: 0,
        }
    }
}
