//! Lists of disjoint ranges of positions.

use std::ops::Range;

/// Returns the parts of `range` outside the ascending and disjoint `covered` ranges.
pub fn list_gaps(covered: &[Range<u64>], range: Range<u64>) -> Vec<Range<u64>> {
    let starts = [0].into_iter().chain(covered.iter().map(|part| part.end));
    let ends = covered.iter().map(|part| part.start).chain([u64::MAX]);
    let gaps = starts.zip(ends).map(|(start, end)| start.max(range.start)..end.min(range.end));
    gaps.filter(|gap| !gap.is_empty()).collect()
}

/// Returns the union of `ranges` as ascending ranges that do not touch.
pub fn merge_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    ranges
}
