//! Repairs the recorded corruption of a checkpoint's inputs ahead of its next attempt.
//!
//! The other holders of a corrupt share still count its auditor in their quorums, so the runs disagree.

use std::collections::BTreeSet;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::RepairMode;
use serde::{Deserialize, Serialize};

use super::{Checkpoints, Task};
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct CorruptionRepairs {
    /// The number of suspect firms, summed over the attempts whose runs disagreed.
    suspect_count: u64,
    /// Each auditor whose repair was requested, with [`Task::uses_fallback`] at the time. A liar that keeps
    /// reporting corruption gets no further one.
    requested: BTreeSet<(AuditorId, bool)>,
    /// The dealers without reported corruption that the latest attempt with disagreeing runs has left out.
    #[serde(with = "curlew_messages::codec::since_v4")]
    excluded_dealers: Vec<AuditorId>,
}

impl CorruptionRepairs {
    pub(super) fn has_request(&self) -> bool {
        !self.requested.is_empty()
    }

    pub(super) fn record_inconsistent_runs(
        &mut self,
        context: &Context<'_>,
        suspect_count: usize,
        excluded_dealers: &[AuditorId],
        resharing: &Resharing,
    ) {
        if context.network.protocol().attributes_job_faults {
            self.suspect_count += suspect_count as u64;
        }
        if context.network.protocol().repairs_corruption_early {
            let corrupt = resharing.list_corrupt();
            self.excluded_dealers = excluded_dealers.to_vec();
            self.excluded_dealers.retain(|dealer| !corrupt.contains(dealer));
        }
    }
}

impl Checkpoints {
    /// Makes `task` wait for the repair of the next auditor with corruption in its inputs.
    pub(super) fn request_corruption_repair(
        &self,
        context: &Context<'_>,
        task: &mut Task,
        resharing: &mut Resharing,
    ) {
        let CorruptionRepairs { suspect_count, requested, excluded_dealers } =
            &mut task.corruption_repairs;
        // Excluding a sole suspect is faster than a repair, unless it is the second excluded firm, which leaves
        // rows with 5 holders. After a timeout, the row that cannot move would also stall the repair of each
        // further auditor.
        let prefers_exclusion = *suspect_count <= 1 && excluded_dealers.is_empty();
        if prefers_exclusion || task.retry.repair.is_some() || task.retry.repair_timeout_count > 0 {
            return;
        }
        let (base, now_ms) = (self.get_base(task.uses_fallback), context.now.time_ms);
        let inputs = [base.totals.clone(), base.end.position..task.plan.positions.end];
        let deadline = (
            now_ms + context.network.protocol().checkpoint_repair_timeout_ms / 2,
            RepairMode::CheckTags,
        );
        for auditor in resharing.list_corrupt() {
            let key = (auditor, task.uses_fallback);
            if !requested.contains(&key)
                && let Some(campaign) = resharing.prioritize_corruption_repair(
                    context,
                    auditor,
                    &inputs,
                    excluded_dealers,
                    deadline,
                )
            {
                requested.insert(key);
                task.retry.repair = Some((
                    campaign,
                    now_ms + context.network.protocol().checkpoint_repair_timeout_ms,
                ));
                return;
            }
        }
    }
}
