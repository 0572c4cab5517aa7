//! Which blocks have the latest re-audit verdicts of each position, for one rule.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_messages::maintenance::reaudit::Baseline;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

/// A retry needs the version before its own.
const MAX_VERSION_COUNT: usize = 2;
/// The most blocks that an auditor fetches for one job.
const MAX_HEIGHT_COUNT: usize = 32;

/// By range of positions and policy version, the heights of the blocks that recorded verdicts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Baselines(RangeMap<u64, BTreeMap<u64, BTreeSet<u64>>>);

impl Baselines {
    /// Notes that the block at `height` has verdicts in `range` under `policy_version`.
    pub(super) fn add_block(&mut self, range: &Range<u64>, policy_version: u64, height: u64) {
        let known = self.0.overlapping(range).map(|(part, versions)| {
            (part.start.max(range.start)..part.end.min(range.end), versions.clone())
        });
        let gaps = self.0.gaps(range).map(|gap| (gap, BTreeMap::new()));
        for (part, mut versions) in Vec::from_iter(known.chain(gaps)) {
            let heights: &mut BTreeSet<_> = versions.entry(policy_version).or_default();
            if heights.len() < MAX_HEIGHT_COUNT {
                heights.insert(height);
            }
            if versions.len() > MAX_VERSION_COUNT {
                versions.pop_first();
            }
            self.0.insert(part, versions);
        }
    }

    /// Returns the baseline of a job under `policy_version` that starts with `range`, and the end of the
    /// positions in `range` to which it applies.
    pub(super) fn find_baseline(
        &self,
        range: &Range<u64>,
        policy_version: u64,
    ) -> (Option<Baseline>, u64) {
        let parts = self.0.overlapping(range).filter_map(|(part, versions)| {
            let (&version, heights) = versions.iter().rfind(|it| *it.0 != policy_version)?;
            Some((part, version, heights))
        });
        let mut parts = parts.peekable();
        let policy_version = match parts.peek() {
            None => return (None, range.end),
            Some((part, ..)) if part.start > range.start => return (None, part.start),
            Some(&(_, version, _)) => version,
        };
        let (mut heights, mut end) = (BTreeSet::new(), range.start);
        for (part, version, part_heights) in parts {
            let merged = &heights | part_heights;
            if part.start > end || version != policy_version || merged.len() > MAX_HEIGHT_COUNT {
                break;
            }
            (heights, end) = (merged, part.end.min(range.end));
        }
        (Some(Baseline { policy_version, heights: heights.into_iter().collect() }), end)
    }

    /// Forgets the lowest positions beyond `max_range_count` ranges. Their re-audits then start from the
    /// original verdicts, which costs more and gives the same result.
    pub(super) fn truncate(&mut self, max_range_count: usize) {
        let excess_count = self.0.len().saturating_sub(max_range_count);
        if let Some((last, _)) = self.0.iter().take(excess_count).last() {
            self.0.remove(0..last.end);
        }
    }

    /// Forgets the positions below `retained_start`.
    pub(super) fn remove_expired(&mut self, retained_start: u64) {
        if self.0.first_range_value().is_some_and(|(first, _)| first.start < retained_start) {
            self.0.remove(0..retained_start);
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::{ProtocolVersion, codec};

    use super::*;

    fn create_baseline(policy_version: u64, heights: &[u64]) -> Option<Baseline> {
        Some(Baseline { policy_version, heights: heights.to_vec() })
    }

    #[test]
    fn each_position_starts_from_its_latest_other_version() {
        let mut baselines = Baselines::default();
        for (range, version, height) in [(10..20, 2, 5), (20..40, 2, 6), (30..50, 3, 9)] {
            baselines.add_block(&range, version, height);
        }
        assert_eq!(baselines.find_baseline(&(1..99), 4), (None, 10));
        assert_eq!(baselines.find_baseline(&(10..99), 4), (create_baseline(2, &[5, 6]), 30));
        assert_eq!(baselines.find_baseline(&(30..45), 4), (create_baseline(3, &[9]), 45));
        assert_eq!(baselines.find_baseline(&(30..99), 3), (create_baseline(2, &[6]), 40));
        assert_eq!(baselines.find_baseline(&(40..99), 3), (None, 99));
    }

    #[test]
    fn daily_passes_over_ten_years_keep_the_latest_positions_in_bounded_state() {
        const JOB_LENGTH: u64 = 1 << 17;
        let max_range_count = ProtocolVersion::LATEST.config().max_baseline_range_count;
        let (mut baselines, end) =
            (Baselines::default(), 180_000_000_000 / JOB_LENGTH * JOB_LENGTH);
        // Only the last 100,000 jobs of a pass leave a trace.
        for version in [1, 2] {
            for start in (end - 100_000 * JOB_LENGTH..end).step_by(JOB_LENGTH as usize) {
                let height = version * end / JOB_LENGTH + start / JOB_LENGTH;
                baselines.add_block(&(start..start + JOB_LENGTH), version, height);
                baselines.truncate(max_range_count);
            }
        }
        assert!(codec::compute_length(&baselines) < 1 << 20);
        let first = end - max_range_count as u64 * JOB_LENGTH;
        assert_eq!(baselines.find_baseline(&(1..end), 3), (None, first));
        assert_eq!(baselines.find_baseline(&(first..end), 3).0.unwrap().policy_version, 2);
    }

    #[test]
    fn state_and_fetched_blocks_are_bounded() {
        let mut baselines = Baselines::default();
        for version in 1..20 {
            for start in (0..1000).step_by(version as usize) {
                let range = start..1000.min(start + version);
                baselines.add_block(&range, version, 1000 * version + start);
            }
        }
        assert!(baselines.0.len() <= 1000 / 18 + 1000 / 19 + 1);
        assert_eq!(baselines.find_baseline(&(0..1000), 20).1, 19 * MAX_HEIGHT_COUNT as u64);
        baselines.remove_expired(1000);
        assert!(baselines.0.is_empty());
    }
}
