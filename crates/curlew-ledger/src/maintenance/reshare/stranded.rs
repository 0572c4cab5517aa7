//! Follows the rows that repairs have left stranded, and repeats those repairs once the rows are gone.
//!
//! A loss stays on record while a row may name its auditor as a holder. Only a repair without a stranded row
//! shows that none does.

use std::collections::BTreeSet;

use curlew_messages::maintenance::{MAX_WRITE_OFF_COUNT, PositionSet};
use serde::{Deserialize, Serialize};

use super::Resharing;
use crate::maintenance::Context;

/// The highest stranded positions, which expire last. The next repair finds the others.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::maintenance) struct StrandedPositions(pub(in crate::maintenance) BTreeSet<u64>);

impl StrandedPositions {
    /// Returns those of the ascending `positions` that could be tracked.
    pub(super) fn select_highest(positions: &[u64]) -> Vec<u64> {
        positions[positions.len().saturating_sub(MAX_WRITE_OFF_COUNT)..].to_vec()
    }

    pub(super) fn add_positions(&mut self, positions: &[u64]) {
        self.0.extend(positions);
        while self.0.len() > MAX_WRITE_OFF_COUNT {
            self.0.pop_first();
        }
    }
}

impl Resharing {
    /// Forgets the stranded rows that are in `moved`, erased or written off. If none is left, it repeats the
    /// repairs that have ended with stranded rows, also those of an earlier protocol version.
    pub(super) fn resolve_stranded_rows(&mut self, context: &Context<'_>, moved: &[PositionSet]) {
        if !context.network.protocol().resolves_stranded_rows {
            return;
        }
        let mut cursors = Vec::from_iter(moved.iter().map(PositionSet::to_cursor));
        let had_positions = !self.stranded_positions.0.is_empty();
        self.stranded_positions.0.retain(|&position| {
            !context.inventory.is_empty_position(position)
                && !cursors.iter_mut().any(|contains| contains(position))
        });
        if self.stranded_positions.0.is_empty() {
            // The alert takes the highest count of any listed campaign, and the next repair counts the rest.
            for status in self.finished.iter_mut().filter(|_| had_positions) {
                (status.stranded_count, status.stranded_totals_count) = (0, 0);
            }
            let has_ended_repair = self.losses.iter().any(|(id, _)| !self.has_pending_repair(id));
            self.has_withdrawn_loss |= has_ended_repair;
            self.repeat_stranded_corruption();
        }
    }
}
