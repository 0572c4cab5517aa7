//! Compares the shares that a vault has received with those that the ledger attributes to its owner.
//!
//! Both sides count a share once, when its batch settles or its job commits, and never subtract an
//! erased one. A missing, shorter or older file therefore leaves the vault with the lower count.

use std::ops::Range;

use curlew_messages::genesis::AuditorId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{Change, RowInfo};

/// What the ledger attributes to an auditor after a block that no earlier process of it has seen.
#[derive(Clone, Debug, Default)]
pub struct HoldingsCheck {
    /// The ledger's count of the auditor's shares.
    pub expected_count: u64,
    /// The acknowledged shares that this process has inserted up to the block. The vault may already
    /// have those of later blocks.
    pub inserted_count: u64,
    /// From the first unsettled batch to the next position.
    pub unsettled: Range<u64>,
    /// The positions of the unsettled batches that the auditor has acknowledged, and lacks.
    pub missing_batches: Vec<Range<u64>>,
}

/// The vault's side of the comparison.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::vault) struct ShareTally {
    /// The ledger's count at the last comparison, plus the shares that the vault has received since.
    pub(in crate::vault) share_count: u64,
    /// Every batch below this position was settled at the last comparison.
    settled_end: u64,
    /// Covers the positions that jobs have committed since.
    committed: RangeSet<u64>,
}

impl ShareTally {
    /// Whether the inserted row of `info` adds to the count. An old intake file can offer rows again
    /// that were counted and erased.
    pub(in crate::vault) fn counts_insertion(&self, owner: AuditorId, info: &RowInfo) -> bool {
        info.position >= self.settled_end && info.has_holder(owner)
    }

    /// Records the commits among the `changes` of a block that the vault has not applied before.
    pub(in crate::vault) fn record_commits(&mut self, changes: &[Change]) {
        for change in changes {
            if let Change::Commit { positions, .. } = change {
                let bounds = positions.iter().next().zip(positions.iter().last());
                self.committed.extend(bounds.map(|(first, last)| first..last + 1));
            }
        }
    }

    /// Returns ranges that cover the missing shares, and continues from the ledger's count. This
    /// process has inserted `inserted_count` acknowledged shares so far.
    ///
    /// A higher count is no error: the ledger leaves out the shares that it has recorded as lost.
    pub(in crate::vault) fn compare_holdings(
        &mut self,
        check: &HoldingsCheck,
        inserted_count: u64,
    ) -> RangeSet<u64> {
        let share_count =
            (check.expected_count + inserted_count).saturating_sub(check.inserted_count);
        let next = Self { share_count, settled_end: check.unsettled.start, ..Self::default() };
        let previous = std::mem::replace(self, next);
        let mut missing = check.missing_batches.clone();
        if previous.share_count < share_count {
            missing.push(previous.settled_end..check.unsettled.end);
            missing.extend(previous.committed);
        }
        missing.into_iter().filter(|range| !range.is_empty()).collect()
    }
}
