//! Compares the shares that a vault has received with those that the ledger attributes to its owner.
//!
//! Both sides count a share once, when its batch settles or its job commits, and never subtract an
//! erased one. A missing, shorter or older file therefore leaves the vault with another digest.

use std::ops::Range;

use curlew_messages::maintenance::ShareDigest;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::Change;

/// What the ledger attributes to an auditor after a block that no earlier process of it has seen.
#[derive(Clone, Debug, Default)]
pub struct HoldingsCheck {
    /// The ledger's digest of the auditor's shares.
    pub expected_shares: ShareDigest,
    /// The counted shares that this process has inserted up to the block. The vault may already
    /// have those of later blocks.
    pub inserted_shares: ShareDigest,
    /// From the first unsettled batch to the next position.
    pub unsettled: Range<u64>,
    /// The positions of the unsettled batches that the auditor has acknowledged, and lacks.
    pub missing_batches: Vec<Range<u64>>,
}

/// The vault's side of the comparison.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::vault) struct ShareTally {
    /// The ledger's digest at the last comparison, plus the shares that the vault has received since.
    pub(in crate::vault) shares: ShareDigest,
    /// Every batch below this position was settled at the last comparison.
    settled_end: u64,
    /// Covers the positions that jobs have committed since.
    committed: RangeSet<u64>,
    /// Until the first comparison, `shares` can include some from before the ledger began to count.
    has_comparison: bool,
}

impl ShareTally {
    /// Whether the inserted row at `position` adds to `shares`. An old intake file can offer rows again
    /// that were counted and erased.
    pub(in crate::vault) fn counts_insertion(&self, position: u64) -> bool {
        position >= self.settled_end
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

    /// Returns ranges that cover the missing shares, and continues from the ledger's digest. This
    /// process has inserted the counted `inserted_shares` so far.
    pub(in crate::vault) fn compare_holdings(
        &mut self,
        check: &HoldingsCheck,
        inserted_shares: ShareDigest,
    ) -> RangeSet<u64> {
        let shares = check.expected_shares + inserted_shares - check.inserted_shares;
        let (settled_end, committed) = (check.unsettled.start, RangeSet::new());
        let next = Self { shares, settled_end, committed, has_comparison: true };
        let previous = std::mem::replace(self, next);
        let is_complete = match previous.has_comparison {
            // A recorded loss of the whole disk restarts the ledger's digest.
            true => previous.shares == shares || check.expected_shares.share_count == 0,
            false => previous.shares == shares || previous.shares.share_count > shares.share_count,
        };
        let mut missing = check.missing_batches.clone();
        if !is_complete {
            missing.push(previous.settled_end..check.unsettled.end);
            missing.extend(previous.committed);
        }
        missing.into_iter().filter(|range| !range.is_empty()).collect()
    }
}
