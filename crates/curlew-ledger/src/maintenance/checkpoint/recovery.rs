//! What a checkpoint does about rows that have too few participating holders.

use std::ops::Range;

use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{Inputs, MissingHolders};
use curlew_messages::maintenance::reshare::RepairMode;

use super::partial::PARTIAL_INTERVAL_MS;
use super::{Checkpoints, IMMEDIATE_ATTEMPT_COUNT, Task};
use crate::maintenance::Context;
use crate::maintenance::driver::RetryState;
use crate::maintenance::reshare::{Resharing, Scope};

/// After this many such timeouts, rows with failing tags or none move as unverified.
const MAX_EXPIRED_REPAIR_COUNT: u32 = 10;

impl Checkpoints {
    /// Arranges that the next attempt has 6 holders of every row among `participants`.
    pub(super) fn recover_rows(
        &mut self,
        context: &Context<'_>,
        task: &mut Task,
        missing_holders: MissingHolders,
        participants: &[AuditorId],
        resharing: &mut Resharing,
    ) {
        if task.recovery_count == 0 && context.network.protocol().has_partial_checkpoints {
            task.partial_retry.due_ms = context.now.time_ms + PARTIAL_INTERVAL_MS;
        }
        task.recovery_count += 1;
        // Computing totals again is faster than waiting for their repair. Later attempts alternate,
        // since either base can be beyond repair.
        let switches_base =
            (missing_holders.in_totals || task.uses_fallback) && task.recovery_count % 2 == 1;
        task.uses_fallback ^= switches_base;
        let Inputs { totals, flows, .. } = self.get_inputs(task.uses_fallback);
        let ranges = [
            (missing_holders.in_totals && !switches_base, totals),
            (missing_holders.in_flows, flows),
        ];
        let ranges: Vec<_> = ranges.into_iter().filter(|pair| pair.0).map(|pair| pair.1).collect();
        if !ranges.is_empty() {
            request_repair(context, &mut task.retry, ranges, participants, resharing);
        }
        // A row that cannot be repaired without the excluded dealers must not block the checkpoint.
        if task.recovery_count.is_multiple_of(IMMEDIATE_ATTEMPT_COUNT / 2) {
            self.first_failure_index = context.fault_table.failure_count();
        }
    }
}

/// Has `retry` wait for the repair of the rows in `ranges` that have fewer than 6 holders among `participants`.
pub(super) fn request_repair(
    context: &Context<'_>,
    retry: &mut RetryState,
    ranges: Vec<Range<u64>>,
    participants: &[AuditorId],
    resharing: &mut Resharing,
) {
    let is_absent = |auditor: &AuditorId| participants.binary_search(auditor).is_err();
    let repair_mode = match retry.repair_timeout_count {
        ..MAX_EXPIRED_REPAIR_COUNT => RepairMode::CheckTags,
        _ => RepairMode::AssumeLoss,
    };
    let timeout_ms = context.network.protocol().checkpoint_repair_timeout_ms;
    let scope = Scope {
        ranges,
        max_holder_count: ACCEPTANCE_QUORUM as u8 - 1,
        avoided: context.network.auditors().filter(is_absent).collect(),
        positions: None,
        deadline: Some((context.now.time_ms + timeout_ms / 2, repair_mode)),
        ..Scope::default()
    };
    retry.request_repair(context, resharing, scope, timeout_ms);
}
