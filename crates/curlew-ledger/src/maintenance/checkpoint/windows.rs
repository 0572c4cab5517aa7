//! Divides the ledger's positions into the ranges of consecutive checkpoints.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A window is sealed at this length, so a backlog becomes many checkpoints of bounded work.
const MAX_WINDOW_LENGTH: u64 = 1 << 21;

/// A point between two batches.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub(super) position: u64,
    /// The accepted, well-formed transactions before `position`.
    pub(super) well_formed_count: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Windows {
    /// The end of the last window that was taken.
    pub(super) start: Boundary,
    /// The end of each sealed window, and the well-formed transactions settled in it so far.
    sealed: VecDeque<(u64, u64)>,
    /// The well-formed transactions settled after the sealed windows.
    open_count: u64,
}

impl Default for Windows {
    fn default() -> Self {
        let start = Boundary { position: 1, well_formed_count: 0 };
        Self { start, sealed: VecDeque::new(), open_count: 0 }
    }
}

impl Windows {
    pub(super) fn has_sealed_window(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// Ends the open window, which may be empty, at `next_position`.
    pub(super) fn seal(&mut self, next_position: u64) {
        self.sealed.push_back((next_position, std::mem::take(&mut self.open_count)));
    }

    /// Ends the open window at `next_position` if it is long enough.
    pub(super) fn seal_if_full(&mut self, next_position: u64) {
        let start = self.sealed.back().map_or(self.start.position, |&(end, _)| end);
        if next_position - start >= MAX_WINDOW_LENGTH {
            self.seal(next_position);
        }
    }

    /// Returns the start of the window of the unsettled batch at `first_position`.
    pub(super) fn find_start(&self, first_position: u64) -> u64 {
        let index = self.sealed.partition_point(|&(end, _)| end <= first_position);
        index.checked_sub(1).map_or(self.start.position, |previous| self.sealed[previous].0)
    }

    /// Counts the well-formed transactions of the settled batch at `first_position`.
    pub(super) fn record_settlement(&mut self, first_position: u64, well_formed_count: u64) {
        let index = self.sealed.partition_point(|&(end, _)| end <= first_position);
        *self.sealed.get_mut(index).map_or(&mut self.open_count, |(_, count)| count) +=
            well_formed_count;
    }

    /// Removes the first sealed window if it lies below `settled_end`, and returns its start.
    pub(super) fn take_settled(&mut self, settled_end: u64) -> Option<u64> {
        let (position, count) = self.sealed.pop_front_if(|&mut (end, _)| end <= settled_end)?;
        let well_formed_count = self.start.well_formed_count + count;
        Some(std::mem::replace(&mut self.start, Boundary { position, well_formed_count }).position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_becomes_bounded_windows_with_their_own_counts() {
        let mut windows = Windows::default();
        let batches = (1..3 * MAX_WINDOW_LENGTH).step_by(512);
        batches.clone().for_each(|first_position| windows.seal_if_full(first_position + 512));
        // Batches settle in any order.
        (0..batches.count() as u64)
            .rev()
            .for_each(|index| windows.record_settlement(1 + 512 * index, 3));
        assert_eq!(windows.take_settled(MAX_WINDOW_LENGTH), None);
        for index in 0..3 {
            assert_eq!(windows.take_settled(u64::MAX), Some(1 + index * MAX_WINDOW_LENGTH));
            assert_eq!(windows.start.well_formed_count, 3 * (index + 1) * MAX_WINDOW_LENGTH / 512);
        }
        assert!(!windows.has_sealed_window());
    }
}
