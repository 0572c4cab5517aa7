//! The exact set of rows that a checkpoint folds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_messages::IndexSet;
use curlew_messages::maintenance::checkpoint::Inputs;
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet};
use serde::{Deserialize, Serialize};

use super::windows::Boundary;
use super::{Base, Checkpoints, EXCLUSIVE_ATTEMPT_COUNT, Task};
use crate::maintenance::Context;
use crate::maintenance::day::Days;
use crate::maintenance::reshare::Resharing;

/// The settled positions that add nothing to the totals.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SkippedPositions {
    /// By batch, the transactions without a verdict of being well-formed.
    uncounted: BTreeMap<u64, IndexSet>,
    /// Well-formed transactions that have been written off.
    written_off: BTreeSet<u64>,
}

impl SkippedPositions {
    /// Forgets the positions below `start`, which lies between two batches.
    pub(super) fn remove_below(&mut self, start: u64) {
        self.uncounted = self.uncounted.split_off(&start);
        self.written_off = self.written_off.split_off(&start);
    }

    fn select_range(&self, range: Range<u64>) -> PositionSet {
        let uncounted = (self.uncounted.range(range.clone()))
            .flat_map(|(&batch, indices)| indices.iter().map(move |index| batch + index as u64));
        uncounted.chain(self.written_off.range(range).copied()).collect()
    }
}

impl Checkpoints {
    /// Records which of the `size` transactions of the settled batch at `first_position` are
    /// `well_formed`.
    pub(in crate::maintenance) fn record_settlement(
        &mut self,
        first_position: u64,
        size: usize,
        well_formed: IndexSet,
    ) {
        self.windows.record_settlement(first_position, well_formed.len() as u64);
        if well_formed.len() < size {
            let uncounted = IndexSet::from_iter(0..size) - well_formed;
            self.skipped.uncounted.insert(first_position, uncounted);
        }
    }

    pub(in crate::maintenance) fn get_inputs(&self, uses_fallback: bool) -> Inputs {
        self.select_inputs(self.get_base(uses_fallback), self.windows.start)
    }

    /// Returns the totals of `base`, and the flows from there to `end`.
    pub(super) fn select_inputs(&self, base: &Base, end: Boundary) -> Inputs {
        let Base { totals, end: start } = base;
        let flows = start.position..end.position;
        let flow_count = (end.well_formed_count - start.well_formed_count)
            .saturating_sub(self.skipped.written_off.range(flows.clone()).count() as u64);
        Inputs {
            totals: totals.clone(),
            skipped: self.skipped.select_range(flows.clone()),
            flows,
            row_count: totals.end - totals.start + flow_count,
        }
    }

    pub(super) fn get_base(&self, uses_fallback: bool) -> &Base {
        if uses_fallback { &self.fallback } else { &self.latest }
    }

    /// Whether the running checkpoint has lacked rows again after its first recovery, or keeps failing.
    /// Holders that have discarded their shares are not reported as missing, but make the runs disagree.
    pub(in crate::maintenance) fn is_stalled(&self) -> bool {
        self.task.as_ref().is_some_and(|task| task.recovery_count > 1)
            || self.count_attempts() > EXCLUSIVE_ATTEMPT_COUNT
    }

    /// Continues from empty totals, and writes off every transaction that the lost ones include.
    pub(in crate::maintenance) fn write_off_totals(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        resharing: &mut Resharing,
    ) {
        self.totals_write_off_count += 1;
        days.write_off_totals(self.latest.end.position);
        self.latest.totals.start = self.latest.totals.end;
        self.fallback = self.latest.clone();
        self.held_totals = Default::default();
        context.emit(MaintenanceEvent::TotalsHeld(Vec::new()));
        self.write_off(context, days, resharing, Vec::new(), false);
    }

    /// Plans the running checkpoint again without the settled `positions`. No rule that would read
    /// their rows is evaluated, so the two plans open no difference.
    pub(in crate::maintenance) fn write_off(
        &mut self,
        context: &mut Context<'_>,
        days: &Days,
        resharing: &mut Resharing,
        positions: Vec<u64>,
        uses_fallback: bool,
    ) {
        self.skipped.written_off.extend(positions);
        let Some(Task { plan, mut retry, mut partial_retry, .. }) = self.task.take() else {
            return;
        };
        self.attempts.cancel_all_jobs(context);
        retry.cancel_repair(resharing);
        partial_retry.cancel_repair(resharing);
        self.held_totals.discard_tagged();
        // The plan can have the earlier policy of a date that is cut off.
        let policy = context
            .policy
            .filter(|_| context.network.protocol().has_policy_per_date)
            .unwrap_or(plan.policy);
        let task = self.create_task(context, days, plan.positions, policy);
        self.task = Some(Task { uses_fallback, ..task });
    }
}
