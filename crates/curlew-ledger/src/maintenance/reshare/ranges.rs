//! Bounded sets of the position ranges that need a repair.

use std::ops::Range;

use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::maintenance::reshare::MIN_REPAIR_GAP;
use serde::{Deserialize, Serialize};

/// Returns at most `max_count` ascending ranges that cover `ranges`. It closes the short gaps, and of the
/// others the shortest.
fn merge_ranges(ranges: impl IntoIterator<Item = Range<u64>>, max_count: usize) -> Vec<Range<u64>> {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
    ranges.sort_unstable_by_key(|range| range.start);
    let close_gaps = |ranges: &mut Vec<Range<u64>>, max_gap: u64| {
        ranges.dedup_by(|next, previous| {
            let is_merged = next.start.saturating_sub(previous.end) <= max_gap;
            previous.end = previous.end.max(if is_merged { next.end } else { 0 });
            is_merged
        })
    };
    close_gaps(&mut ranges, MIN_REPAIR_GAP - 1);
    if ranges.len() > max_count {
        let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| pair[1].start - pair[0].end));
        gaps.sort_unstable();
        let max_gap = gaps[ranges.len() - max_count - 1];
        close_gaps(&mut ranges, max_gap);
    }
    ranges
}

/// Returns, for each of `ranges`, at most `max_count` parts that cover its intersections with `selected`, or
/// an empty range if it has none.
pub(super) fn restrict_ranges(
    ranges: &[Range<u64>],
    selected: &[Range<u64>],
    max_count: usize,
) -> Vec<Range<u64>> {
    let restrict_range = |range: &Range<u64>| {
        let parts = selected.iter().map(|it| it.start.max(range.start)..it.end.min(range.end));
        let mut parts = merge_ranges(parts, max_count);
        parts.resize(parts.len().max(1), 0..0);
        parts
    };
    ranges.iter().flat_map(restrict_range).collect()
}

/// Covers the rows with only 6 acknowledged holders, for transactions and for totals.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MissingSeats {
    first_ranges: [Option<Range<u64>>; 2],
    #[serde(with = "curlew_messages::codec::since_v4")]
    further_ranges: [Vec<Range<u64>>; 2],
}

impl MissingSeats {
    pub(super) fn is_empty(&self) -> bool {
        self.first_ranges.iter().all(Option::is_none)
    }

    /// Adds `positions`, and keeps at most `max_count` ranges of their kind.
    pub(super) fn add_range(&mut self, positions: Range<u64>, max_count: usize) {
        let kind = usize::from(positions.start >= TOTALS_START);
        let ranges = self.take_kind(kind).chain([positions]);
        let mut ranges = merge_ranges(ranges, max_count).into_iter();
        (self.first_ranges[kind], self.further_ranges[kind]) = (ranges.next(), ranges.collect());
    }

    pub(super) fn take_ranges(&mut self) -> Vec<Range<u64>> {
        self.take_kind(0).chain(self.take_kind(1)).collect()
    }

    fn take_kind(&mut self, kind: usize) -> impl Iterator<Item = Range<u64>> + use<> {
        self.first_ranges[kind]
            .take()
            .into_iter()
            .chain(std::mem::take(&mut self.further_ranges[kind]))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn old_and_new_missing_seats_do_not_cover_the_history_between_them() {
        let (old, new) = (5..9, 180_000_000_000..180_000_000_100);
        let totals = TOTALS_START..TOTALS_START + 4;
        for (max_count, expected) in
            [(64, vec![5..700, new.clone(), totals.clone()]), (1, vec![5..new.end, totals.clone()])]
        {
            let mut seats = MissingSeats::default();
            for range in [new.clone(), totals.clone(), old.clone(), 600..700] {
                seats.add_range(range, max_count);
            }
            assert_eq!(seats.take_ranges(), expected);
            assert!(seats.is_empty());
        }
    }

    #[test]
    fn shortest_gaps_are_closed_first() {
        let scale = |range: Range<u64>| range.start << 20..range.end << 20;
        let ranges = [0..1, 10..11, 13..14, 50..51].map(scale);
        assert_eq!(merge_ranges(ranges, 3), [0..1, 10..14, 50..51].map(scale));
    }

    proptest! {
        #[test]
        fn restricted_ranges_are_few_and_cover_the_selected_positions(
            parts in vec((0..1u64 << 28, 0..1u64 << 21), 0..40), max_count in 1..20usize
        ) {
            let selected = Vec::from_iter(parts.iter().map(|&(start, length)| start..start + length));
            let scope = 1 << 22..1 << 27;
            let actual = restrict_ranges(std::slice::from_ref(&scope), &selected, max_count);
            prop_assert!((1..=max_count).contains(&actual.len()));
            prop_assert!(actual.is_sorted_by(|left, right| left.end < right.start));
            for Range { start, end } in selected {
                let part = start.max(scope.start)..end.min(scope.end);
                let is_covered = actual.iter().any(|it| it.start <= part.start && part.end <= it.end);
                prop_assert!(part.is_empty() || is_covered);
            }
        }
    }
}
