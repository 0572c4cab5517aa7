//! What the ledger knows of one member's transactions in one currency on one open date.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::maintenance::day::PartPositions;
use curlew_rules::TransactionKind;
use serde::{Deserialize, Serialize};

/// The most revisions of a statement that a group tracks. Beyond that, the lowest incomplete one is
/// forgotten.
const MAX_REVISION_COUNT: usize = 4;

/// The payments of a group that are counted together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct CountKey {
    /// The start of their checkpoint's range, or 0 once that checkpoint is stored.
    pub(super) window_start: u64,
    /// The members that had been added to the genesis at their ordering. Each widens a flow by an entry.
    pub(super) added_member_count: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupState {
    /// The admitted transactions whose batches are not settled.
    pub(super) pending_count: u32,
    /// The payments that are pending, or accepted and well-formed.
    pub(super) payment_count: u64,
    /// The accepted, well-formed payments.
    pub(super) settled_counts: BTreeMap<CountKey, u64>,
    /// The first accepted, well-formed transaction of each part, by revision.
    pub(super) statements: BTreeMap<u16, PartPositions>,
}

impl GroupState {
    pub(super) fn is_empty(&self) -> bool {
        self.pending_count == 0 && self.settled_counts.is_empty() && self.statements.is_empty()
    }

    pub(super) fn admit(&mut self, kind: TransactionKind) {
        self.pending_count += 1;
        self.payment_count += u64::from(kind == TransactionKind::Payment);
    }

    /// Records the end of an admitted transaction, which counts if it is accepted and well-formed.
    pub(super) fn settle(
        &mut self,
        kind: TransactionKind,
        position: u64,
        key: CountKey,
        counts: bool,
    ) {
        self.pending_count -= 1;
        match kind {
            TransactionKind::Payment if counts => {
                *self.settled_counts.entry(key).or_default() += 1;
            }
            TransactionKind::Payment => self.payment_count -= 1,
            TransactionKind::Statement { revision, part } if counts => {
                let known = &mut self.statements.entry(revision).or_default()[part as usize];
                *known = Some(known.map_or(position, |known| known.min(position)));
                self.prune_statements();
            }
            TransactionKind::Statement { .. } => {}
        }
    }

    /// Returns the number of accepted, well-formed payments below the `end` of a checkpoint's range.
    pub(super) fn count_payments(&self, end: u64) -> u64 {
        self.list_counts(end).map(|(_, count)| count).sum()
    }

    /// Returns [`Self::count_payments`] by [`CountKey::added_member_count`].
    pub(super) fn count_payments_by_width(&self, end: u64) -> BTreeMap<usize, u64> {
        let mut counts = BTreeMap::new();
        for (key, count) in self.list_counts(end) {
            *counts.entry(key.added_member_count).or_default() += count;
        }
        counts
    }

    fn list_counts(&self, end: u64) -> impl Iterator<Item = (&CountKey, &u64)> {
        self.settled_counts.range(..CountKey { window_start: end, added_member_count: 0 })
    }

    /// Counts the payments of the windows in `positions` as those of one window.
    pub(super) fn merge_counts(&mut self, positions: &Range<u64>) {
        let merged =
            self.settled_counts.extract_if(.., |key, _| positions.contains(&key.window_start));
        for (key, count) in Vec::from_iter(merged) {
            let key = CountKey { window_start: positions.start, ..key };
            *self.settled_counts.entry(key).or_default() += count;
        }
    }

    /// Returns the statement that counts: the highest revision that has all its parts.
    pub(super) fn get_complete_revision(&self) -> Option<u16> {
        let is_complete = |parts: &PartPositions| parts.iter().all(Option::is_some);
        self.statements.iter().rfind(|(_, parts)| is_complete(parts)).map(|(&revision, _)| revision)
    }

    /// Whether a statement counts, and was completed at `position` or later.
    pub(super) fn has_statement_from(&self, position: u64) -> bool {
        let parts = self.get_complete_revision().map(|revision| self.statements[&revision]);
        parts.into_iter().flatten().any(|part| part >= Some(position))
    }

    fn prune_statements(&mut self) {
        let complete = self.get_complete_revision();
        self.statements.retain(|&revision, _| Some(revision) >= complete);
        if self.statements.len() > MAX_REVISION_COUNT
            && let Some(&lowest) = self.statements.keys().find(|&&key| Some(key) != complete)
        {
            self.statements.remove(&lowest);
        }
    }
}
