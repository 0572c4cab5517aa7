//! Reads the verdicts and the progress of a re-audit from the ledger's certified events.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::reaudit::{
    ReauditStatus, Recording, Rule, RuleResult, RuleVersion, SEGMENT_LENGTH, list_gaps,
};

/// The verdicts of one rule and policy version in a range of positions. Jobs finish in any order,
/// and the reader returns their verdicts in ledger order.
pub struct VerdictReader {
    rule: Rule,
    policy_version: u64,
    range: Range<u64>,
    /// Ranges that are known to be requested, perhaps by an event that is still to be read.
    expected: Vec<Range<u64>>,
    /// The last block that was read.
    pub height: u64,
    /// The block after which reading began.
    first_height: u64,
    /// The status as of the last block.
    status: Option<ReauditStatus>,
    /// The events with results that were not yet returned, by the segment of the first. They stay
    /// compressed, because a retry of one early position holds back all later ones.
    segments: BTreeMap<u64, Vec<MaintenanceEvent>>,
}

impl VerdictReader {
    /// Starts at the first block that `hint`, a ledger node's status of the re-audit, names.
    pub fn new(
        rule: Rule,
        policy_version: u64,
        range: Range<u64>,
        hint: Option<&ReauditStatus>,
    ) -> Self {
        let height = hint.map_or(0, |hint| hint.start_height.saturating_sub(1));
        let expected = hint.map(|hint| hint.requested.clone()).unwrap_or_default();
        Self {
            rule,
            policy_version,
            range,
            expected,
            height,
            first_height: height,
            status: None,
            segments: BTreeMap::new(),
        }
    }

    /// The status as of the last block, unless no request has been read.
    pub fn status(&self) -> Option<&ReauditStatus> {
        self.status.as_ref()
    }

    /// Whether `rule_version` is the one being read.
    pub fn is_selected(&self, rule_version: RuleVersion) -> bool {
        (rule_version.rule, rule_version.policy.version) == (self.rule, self.policy_version)
    }

    /// Reads the `events` of the block at `height`, which must be the next one after
    /// [`Self::height`]. That moves back if they show that the hint named too late a block.
    pub fn read_events<'a>(
        &mut self,
        height: u64,
        events: impl Iterator<Item = &'a MaintenanceEvent>,
    ) {
        self.height = height;
        for event in events {
            let recording = Recording::from_maintenance_event(event);
            match event {
                _ if recording.is_some_and(|it| self.is_selected(it.rule_version())) => {
                    self.add_recording(event.clone(), self.range.start);
                }
                MaintenanceEvent::ReauditAdvanced(status)
                    if self.is_selected(status.rule_version) =>
                {
                    if status.start_height <= self.first_height {
                        *self = Self::new(
                            self.rule,
                            self.policy_version,
                            self.range.clone(),
                            Some(status),
                        );
                        return;
                    }
                    self.status = Some((**status).clone());
                }
                _ => {}
            }
        }
    }

    /// Returns the numbers of pending and of requested positions in the range.
    pub fn count_positions(&self) -> Option<(u64, u64)> {
        let count = |ranges| self.clip_ranges(ranges).map(|range| range.end - range.start).sum();
        self.status.as_ref().map(|status| (count(&status.pending), count(&status.requested)))
    }

    /// Removes and returns the results of the next segment, if no earlier verdict can follow or
    /// `is_last_block` is set. They are in ascending order, and there is at least one.
    pub fn pop_results(&mut self, is_last_block: bool) -> Option<Vec<RuleResult>> {
        let end = if is_last_block { u64::MAX } else { self.find_first_incomplete()? };
        let first = self.segments.first_entry().filter(|entry| *entry.key() < end / SEGMENT_LENGTH);
        let (index, events) = first?.remove_entry();
        let segment = index * SEGMENT_LENGTH..(index + 1) * SEGMENT_LENGTH;
        let positions = segment.start.max(self.range.start)..segment.end.min(self.range.end);
        let mut results = Vec::new();
        for event in events {
            let recording = Recording::from_maintenance_event(&event).expect("it has results");
            results.extend(recording.iter_results(positions.clone()));
            self.add_recording(event, positions.end);
        }
        results.sort();
        Some(results)
    }

    /// Keeps `event` under the segment of its first result from `position` on, if it has one.
    fn add_recording(&mut self, event: MaintenanceEvent, position: u64) {
        let recording = Recording::from_maintenance_event(&event);
        if let Some(next) =
            recording.and_then(|it| it.iter_results(position..self.range.end).next())
        {
            self.segments.entry(next.position / SEGMENT_LENGTH).or_default().push(event);
        }
    }

    fn find_first_incomplete(&self) -> Option<u64> {
        let ReauditStatus { requested, pending, .. } = self.status.as_ref()?;
        let unread = self.clip_ranges(&self.expected).flat_map(|range| list_gaps(requested, range));
        Some(
            unread
                .chain(self.clip_ranges(pending))
                .map(|range| range.start)
                .min()
                .unwrap_or(u64::MAX),
        )
    }

    fn clip_ranges(&self, ranges: &[Range<u64>]) -> impl Iterator<Item = Range<u64>> {
        let clip =
            |range: &Range<u64>| range.start.max(self.range.start)..range.end.min(self.range.end);
        ranges.iter().map(clip).filter(|range| !range.is_empty())
    }
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init, reason = "a status has lists of ranges")]
mod tests {
    use curlew_crypto::Digest;
    use curlew_messages::block::PolicyId;
    use curlew_messages::maintenance::reaudit::{Recorded, Verdict, Verdicts};
    use curlew_rules::MemberId;

    use super::*;

    const RULE_VERSION: RuleVersion = RuleVersion {
        rule: Rule::Sanctions,
        policy: PolicyId { version: 2, digest: Digest([0; 32]) },
    };

    fn create_status(requested: &[Range<u64>], pending: &[Range<u64>]) -> ReauditStatus {
        ReauditStatus {
            rule_version: RULE_VERSION,
            requested: requested.to_vec(),
            pending: pending.to_vec(),
            start_height: 10,
            verdict_count: 0,
            failure_count: 0,
            retry_count: 0,
            stranded_count: 0,
        }
    }

    /// Reads a block with verdicts of `positions`, and returns the positions that become ready.
    fn read_block(
        reader: &mut VerdictReader,
        positions: &[u64],
        status: ReauditStatus,
    ) -> Vec<u64> {
        let create_verdict = |&position| Verdict {
            position,
            member: MemberId(0),
            passes: true,
            is_unverified: false,
            is_unauthenticated: false,
        };
        let segments =
            Verdicts::from_ascending(&Vec::from_iter(positions.iter().map(create_verdict)));
        let record = |verdicts| {
            Box::new(Recorded { rule_version: RULE_VERSION, verdicts, vote_heights: Vec::new() })
        };
        let mut events: Vec<_> =
            segments.into_iter().map(record).map(MaintenanceEvent::Reaudited).collect();
        events.push(MaintenanceEvent::ReauditAdvanced(Box::new(status)));
        reader.read_events(reader.height + 1, events.iter());
        std::iter::from_fn(|| reader.pop_results(false))
            .flatten()
            .map(|verdict| verdict.position)
            .collect()
    }

    #[test]
    fn verdicts_wait_for_earlier_retries_and_earlier_ranges_of_later_requests() {
        let all = [1..9000];
        let mut reader =
            VerdictReader::new(Rule::Sanctions, 2, 3..8000, Some(&create_status(&all, &[])));
        assert_eq!(
            read_block(&mut reader, &[5000, 8500], create_status(&[4000..9000], &[])),
            [0; 0]
        );
        assert_eq!(read_block(&mut reader, &[2, 7, 2060], create_status(&all, &[2050..2051])), [7]);
        assert_eq!(reader.count_positions(), Some((1, 7997)));
        assert_eq!(read_block(&mut reader, &[2050], create_status(&all, &[])), [2050, 2060, 5000]);
    }

    #[test]
    fn false_start_height_hides_no_verdict() {
        let status = create_status(&[1..9], &[]);
        let hint = ReauditStatus { start_height: 50, ..status.clone() };
        let mut reader = VerdictReader::new(Rule::Sanctions, 2, 0..u64::MAX, Some(&hint));
        assert_eq!(read_block(&mut reader, &[8], status), [0; 0]);
        assert_eq!((reader.height, reader.status()), (9, None));
    }
}
