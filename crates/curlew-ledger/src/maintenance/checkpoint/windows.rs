//! Divides the ledger's positions into the ranges of consecutive checkpoints.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// Only a due checkpoint seals a shorter window.
const MIN_FULL_LENGTH: u64 = 1 << 21;
/// A backlog is divided by time, so the work of one checkpoint scales with the network's throughput.
/// A checkpoint takes a fraction of this duration, so the backlog shrinks at any payment rate.
const MAX_DURATION_MS: u64 = 60_000;
/// It bounds a participant's claim to 5 MB, which is within the least budget of a mailbox.
const MAX_LENGTH: u64 = 1 << 25;
/// The most positions of a window that are unsettled, refused or ill-formed. It bounds the set of
/// skipped positions in a block result to 1.5 MB for each window.
const MAX_UNCOUNTED_LENGTH: u64 = 1 << 21;
/// While a checkpoint is stuck, no further window is sealed early. Each has a count in every group.
const MAX_EARLY_SEAL_COUNT: usize = 128;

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
    /// Ends the open window, which may be empty, at `next_position`.
    pub(super) fn seal(&mut self, next_position: u64) {
        self.sealed.push_back((next_position, std::mem::take(&mut self.open_count)));
    }

    /// Whether the window that has been open for `age_ms` ends at `next_position`, because it is
    /// full, or because a checkpoint `is_due` and has no sealed window.
    pub(super) fn needs_seal(&self, next_position: u64, age_ms: u64, is_due: bool) -> bool {
        let length =
            next_position - self.sealed.back().map_or(self.start.position, |&(end, _)| end);
        is_due && self.sealed.is_empty()
            || length >= MIN_FULL_LENGTH && age_ms >= MAX_DURATION_MS
            || length >= MAX_LENGTH
            || length - self.open_count >= MAX_UNCOUNTED_LENGTH
    }

    /// Whether a window may end at `next_position` although no checkpoint is due.
    pub(super) fn can_seal_early(&self, next_position: u64) -> bool {
        self.sealed.len() < MAX_EARLY_SEAL_COUNT
            && next_position > self.sealed.back().map_or(self.start.position, |&(end, _)| end)
    }

    /// Whether the first sealed window lies below `settled_end`.
    pub(super) fn has_settled(&self, settled_end: u64) -> bool {
        self.sealed.front().is_some_and(|&(end, _)| end <= settled_end)
    }

    /// Whether some sealed window extends beyond `settled_end`.
    pub(super) fn has_unsettled(&self, settled_end: u64) -> bool {
        self.sealed.back().is_some_and(|&(end, _)| end > settled_end)
    }

    /// Adds the following short windows below `settled_end` to the one that was taken from `start`.
    pub(super) fn extend_taken(&mut self, start: u64, settled_end: u64) {
        while self.take_settled(settled_end.min(start + MAX_UNCOUNTED_LENGTH)).is_some() {}
    }

    /// Returns the last end of a window, taken or sealed below `settled_end`, up to which the range from
    /// `start` is within the limits of one window.
    pub(super) fn find_last_end(&self, start: Boundary, settled_end: u64) -> Boundary {
        let ends = self.sealed.iter().scan(self.start, |end, &(position, count)| {
            *end = Boundary { position, well_formed_count: end.well_formed_count + count };
            Some(*end)
        });
        let fits = |end: &Boundary| {
            let length = end.position - start.position;
            end.position <= settled_end
                && length <= MAX_LENGTH
                && length - (end.well_formed_count - start.well_formed_count)
                    <= MAX_UNCOUNTED_LENGTH
        };
        ends.take_while(fits).last().unwrap_or(self.start)
    }

    /// Makes one window of the sealed ones up to `end`, which is that of a settled window.
    pub(super) fn merge_sealed(&mut self, end: u64) {
        let merged = self.sealed.drain(..self.sealed.partition_point(|it| it.0 <= end));
        let merged = merged.reduce(|(_, sum), (end, count)| (end, sum + count));
        merged.into_iter().for_each(|window| self.sealed.push_front(window));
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

    /// Reverts [`Self::take_settled`] for the window that begins at `start`.
    pub(super) fn restore_window(&mut self, start: Boundary) {
        let end = std::mem::replace(&mut self.start, start);
        self.sealed.push_front((end.position, end.well_formed_count - start.well_formed_count));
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
        let batches = (1..3 * MAX_UNCOUNTED_LENGTH).step_by(512);
        for first_position in batches.clone() {
            if windows.needs_seal(first_position + 512, 0, false) {
                windows.seal(first_position + 512);
            }
        }
        // Batches settle in any order.
        (0..batches.count() as u64)
            .rev()
            .for_each(|index| windows.record_settlement(1 + 512 * index, 3));
        assert_eq!(windows.take_settled(MAX_UNCOUNTED_LENGTH), None);
        for index in 0..3 {
            assert_eq!(windows.take_settled(u64::MAX), Some(1 + index * MAX_UNCOUNTED_LENGTH));
            assert_eq!(
                windows.start.well_formed_count,
                3 * (index + 1) * MAX_UNCOUNTED_LENGTH / 512
            );
        }
        assert!(windows.sealed.is_empty());
    }

    #[test]
    fn merged_windows_keep_their_counts_and_leave_room_for_further_seals() {
        let mut windows = Windows::default();
        for position in 1..=MAX_EARLY_SEAL_COUNT as u64 {
            windows.record_settlement(position, 1);
            windows.seal(position + 1);
        }
        assert!(!windows.can_seal_early(1000));
        let end = windows.find_last_end(windows.start, 101);
        windows.merge_sealed(end.position);
        assert!(windows.can_seal_early(1000));
        assert_eq!(windows.take_settled(u64::MAX), Some(1));
        assert_eq!(
            [windows.start, end].map(|it| (it.position, it.well_formed_count)),
            [(101, 100); 2]
        );
    }

    /// Orders `rate` payments a second for 10 minutes, with a checkpoint of 13 s every 15 s after an
    /// outage of `outage_s`. Returns each checkpoint's length and its oldest payment's age in seconds.
    fn simulate_checkpoints(rate: u64, outage_s: u64) -> Vec<(u64, u64)> {
        let (mut windows, mut checkpoints) = (Windows::default(), Vec::new());
        let (mut sealed_s, mut idle_s) = (0, outage_s);
        for now_s in 2..600 {
            let (next_position, settled_end) = (1 + rate * now_s, 1 + rate * (now_s - 1));
            windows.record_settlement(settled_end - rate, rate);
            let (age_s, is_idle) = (now_s - sealed_s, now_s >= idle_s);
            if windows.needs_seal(next_position, 1000 * age_s, is_idle && age_s >= 15) {
                windows.seal(next_position);
                sealed_s = now_s;
            }
            if is_idle && let Some(start) = windows.take_settled(settled_end) {
                idle_s = now_s + 13;
                checkpoints.push((windows.start.position - start, idle_s - start / rate));
            }
        }
        checkpoints
    }

    #[test]
    fn checkpoints_cover_each_payment_within_30_seconds_at_any_rate() {
        for rate in [20_000, 160_000, 400_000, 1_000_000] {
            let max_age_s = simulate_checkpoints(rate, 0).into_iter().map(|it| it.1).max();
            assert_eq!(max_age_s, Some(29), "rate {rate}");
        }
    }

    #[test]
    fn backlog_shrinks_through_checkpoints_of_bounded_length() {
        for rate in [20_000, 400_000, 1_000_000] {
            let checkpoints = simulate_checkpoints(rate, 240);
            let max_length = (60 * rate).clamp(MIN_FULL_LENGTH, MAX_LENGTH) + rate;
            assert!(checkpoints.iter().all(|&(length, _)| length <= max_length), "rate {rate}");
            assert_eq!(checkpoints.last(), Some(&(15 * rate, 29)), "rate {rate}");
        }
    }
}
