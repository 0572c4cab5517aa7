//! The committees of a batch, indexed by holder, so that reports are counted with bitmap operations.

use curlew_messages::genesis::{AuditorId, MAX_AUDITOR_COUNT};
use curlew_messages::{Assignment, IndexSet};
use serde::{Deserialize, Serialize};

/// One set of transactions for each holder, in the order of [`IndexedAssignment::holders`].
pub(crate) type HolderSets = Vec<IndexSet>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct IndexedAssignment {
    assignment: Assignment,
    /// Each auditor that has a seat, in ascending order, with its transactions.
    pub(crate) holders: Vec<(AuditorId, IndexSet)>,
}

impl From<Assignment> for IndexedAssignment {
    fn from(assignment: Assignment) -> Self {
        // By auditor, 1 more than its index in `holders`.
        let (mut holders, mut ranks) = (Vec::new(), [0u16; MAX_AUDITOR_COUNT]);
        for (index, committee) in assignment.committees.iter().enumerate() {
            for auditor in committee.auditors() {
                let rank = &mut ranks[usize::from(auditor.0)];
                if *rank == 0 {
                    holders.push((auditor, IndexSet::default()));
                    *rank = holders.len() as u16;
                }
                holders[usize::from(*rank) - 1].1.insert(index);
            }
        }
        holders.sort_unstable_by_key(|&(auditor, _)| auditor);
        Self { assignment, holders }
    }
}

impl std::ops::Deref for IndexedAssignment {
    type Target = Assignment;

    fn deref(&self) -> &Assignment {
        &self.assignment
    }
}

impl IndexedAssignment {
    /// Returns the index of `auditor` among the holders, and its transactions.
    pub(crate) fn find_holder(&self, auditor: AuditorId) -> Option<(usize, IndexSet)> {
        let holder_index = self.holders.binary_search_by_key(&auditor, |holder| holder.0).ok()?;
        Some((holder_index, self.holders[holder_index].1))
    }

    pub(crate) fn create_holder_sets(&self) -> HolderSets {
        vec![IndexSet::default(); self.holders.len()]
    }

    /// Returns each holder with those of its transactions that `sets` lacks. An empty `sets` lacks all.
    pub(crate) fn list_missing(
        &self,
        sets: &[IndexSet],
    ) -> impl Iterator<Item = (AuditorId, IndexSet)> {
        let sets = sets.iter().copied().chain(std::iter::repeat(IndexSet::default()));
        self.holders.iter().zip(sets).map(|(&(auditor, held), set)| (auditor, held - set))
    }

    /// Returns the transactions that `sets` lacks for more than `SEAT_COUNT` of their holders.
    pub(crate) fn find_incomplete<const SEAT_COUNT: usize>(&self, sets: &[IndexSet]) -> IndexSet {
        let (mut levels, mut incomplete) = ([IndexSet::default(); SEAT_COUNT], IndexSet::default());
        for (&(_, held), &set) in self.holders.iter().zip(sets) {
            incomplete |= (held - set).add_to_levels(&mut levels);
        }
        incomplete
    }
}
