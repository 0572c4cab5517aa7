//! The part of the gateway's index that holds the progress and the verdicts of re-audits.

use std::io;
use std::ops::Range;

use curlew_api::{LatestReaudit, ListedTransaction};
use curlew_messages::block::{CertifiedBlock, CertifiedEvent};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::reaudit::{
    KeyEncodingStart, ReauditStatus, Recording, Rule, RuleResult, RuleVersion, SEGMENT_LENGTH,
    Verdict,
};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// A value of [`Table::Reaudits`]. Its key is its variant, rule and policy version, and for a
/// recording also its segment and height. A block has one recording per segment and job, and the
/// event index separates those of two jobs. A summary has its last position instead, since those of
/// one rule and version do not overlap.
#[derive(Serialize, Deserialize)]
enum Value {
    Status(ReauditStatus),
    Recording(Box<CertifiedEvent>),
}

impl Stored<'_> for Value {
    const FORMAT_VERSION: u8 = 1;
}

pub(crate) const STATUS_PREFIX: u8 = 0;
const RECORDING_PREFIX: u8 = 1;
const SUMMARY_PREFIX: u8 = 2;

fn build_key(prefix: u8, rule: Rule, numbers: &[u64]) -> Vec<u8> {
    [prefix, rule as u8]
        .into_iter()
        .chain(numbers.iter().flat_map(|number| number.to_be_bytes()))
        .collect()
}

/// Returns the row that `event`, at `event_index` of `block`, changes.
pub(crate) fn build_row(
    block: &CertifiedBlock,
    event_index: usize,
    event: &MaintenanceEvent,
) -> Option<Row> {
    let (key, value) = match event {
        MaintenanceEvent::ReauditAdvanced(status) => {
            let RuleVersion { rule, policy } = status.rule_version;
            (build_key(STATUS_PREFIX, rule, &[policy.version]), Value::Status((**status).clone()))
        }
        MaintenanceEvent::Reaudited(recorded) => {
            let RuleVersion { rule, policy } = recorded.rule_version;
            let segment = recorded.verdicts.iter().next()?.position / SEGMENT_LENGTH;
            let numbers = [policy.version, segment, block.result.header.height, event_index as u64];
            (
                build_key(RECORDING_PREFIX, rule, &numbers),
                Value::Recording(Box::new(block.prove_event(event_index))),
            )
        }
        MaintenanceEvent::ReauditSummarized(signed) => {
            let RuleVersion { rule, policy } = signed.summary.rule_version;
            (
                build_key(SUMMARY_PREFIX, rule, &[policy.version, signed.summary.range.end - 1]),
                Value::Recording(Box::new(block.prove_event(event_index))),
            )
        }
        _ => return None,
    };
    Some((Table::Reaudits, key, value.to_stored()))
}

impl Index {
    /// Returns every re-audit, by rule and ascending policy version.
    pub fn list_reaudits(&self) -> io::Result<Vec<ReauditStatus>> {
        let statuses =
            self.scan_rows(Table::Reaudits, &[STATUS_PREFIX]).map_while(|value| match value {
                Ok(Value::Status(status)) => Some(Ok(status)),
                Ok(Value::Recording(_)) => None,
                Err(error) => Some(Err(error)),
            });
        statuses.collect()
    }

    /// Returns the verdicts from position `from` on and the position after them, or `None` if the
    /// re-audit is unknown. They end before the first pending position, or with the segment in
    /// which their number reaches `min_count`.
    pub fn list_reaudit_verdicts(
        &self,
        rule: Rule,
        policy_version: u64,
        from: u64,
        min_count: usize,
    ) -> io::Result<Option<(Vec<Verdict>, u64)>> {
        // The status is read first, so every verdict that it counts is in the later scan.
        let key = build_key(STATUS_PREFIX, rule, &[policy_version]);
        let Some(Value::Status(status)) = self.get_row(Table::Reaudits, &key)? else {
            return Ok(None);
        };
        let first_pending =
            status.pending.iter().find(|range| range.end > from).map(|range| range.start);
        let mut end =
            first_pending.or(status.requested.last().map(|range| range.end)).unwrap_or(0).max(from);
        let mut results = Vec::<RuleResult>::new();
        for prefix in [SUMMARY_PREFIX, RECORDING_PREFIX] {
            let mut result_count = 0;
            for recording in self.scan_recordings(prefix, rule, policy_version, from..end) {
                let (start, recording) = recording?;
                if start >= end {
                    break;
                }
                for result in iter_results(&recording, from..end) {
                    if result.position >= end {
                        break;
                    }
                    results.push(result);
                    result_count += 1;
                    if result_count >= min_count {
                        end = end.min((result.position + 1).next_multiple_of(SEGMENT_LENGTH));
                    }
                }
            }
        }
        results.retain(|result| result.position < end);
        results.sort();
        let mut verdicts = Vec::with_capacity(results.len());
        // Requested ranges can be far apart, and the batches between them are not read.
        for run in results.chunk_by(|left, right| right.position - left.position <= SEGMENT_LENGTH)
        {
            let first = run[0].position;
            let senders = self.list_senders(first..run[run.len() - 1].position + 1)?;
            verdicts.extend(
                run.iter().map(|it| it.to_verdict(senders[(it.position - first) as usize])),
            );
        }
        Ok(Some((verdicts, end)))
    }

    /// Returns the member that submitted each of `positions`, all of which are ordered.
    pub fn list_senders(&self, positions: Range<u64>) -> io::Result<Vec<MemberId>> {
        let (mut senders, mut batches) = (Vec::new(), self.scan_batches(positions.start));
        let mut next_position = positions.start;
        while next_position < positions.end {
            let batch = batches.next().transpose()?;
            let batch = batch.filter(|batch| batch.first_position <= next_position);
            let batch = batch.ok_or_else(|| {
                io::Error::other(format!("the index has no batch at position {next_position}"))
            })?;
            next_position = batch.positions().end.min(positions.end);
            senders.resize((next_position - positions.start) as usize, batch.member);
        }
        Ok(senders)
    }

    /// Sets the latest re-audit verdicts of `transactions`, whose positions ascend. `statuses` is the
    /// result of [`Self::list_reaudits`]. An older version is read only where the later ones leave
    /// a requested position without a verdict.
    pub(crate) fn add_latest_reaudits(
        &self,
        statuses: &[ReauditStatus],
        encoding_start: KeyEncodingStart,
        transactions: &mut [ListedTransaction],
    ) -> io::Result<()> {
        for status in statuses.iter().rev() {
            let RuleVersion { rule, policy } = status.rule_version;
            for range in &status.requested {
                let [start, end] = [range.start, range.end]
                    .map(|bound| transactions.partition_point(|listed| listed.position < bound));
                let mut missing: Vec<_> = (transactions[start..end].iter_mut())
                    .map(|listed| (listed.position, listed.reaudits.get_mut(rule)))
                    .filter(|(_, latest)| latest.is_none())
                    .collect();
                self.read_verdicts(rule, policy.version, encoding_start, &mut missing)?;
            }
        }
        Ok(())
    }

    /// Sets each of `targets`, whose positions ascend, if its position has a verdict.
    fn read_verdicts(
        &self,
        rule: Rule,
        policy_version: u64,
        encoding_start: KeyEncodingStart,
        targets: &mut [(u64, &mut Option<LatestReaudit>)],
    ) -> io::Result<()> {
        let Some((&(first, _), &(last, _))) = targets.first().zip(targets.last()) else {
            return Ok(());
        };
        for recording in self.scan_all_recordings(rule, policy_version, first..last + 1) {
            for result in iter_results(&recording?, first..last + 1) {
                if let Ok(index) = targets.binary_search_by_key(&result.position, |it| it.0) {
                    *targets[index].1 = Some(LatestReaudit {
                        policy_version,
                        verdict: result.passes.into(),
                        unverified: result.is_unverified,
                        unauthenticated: result.is_unauthenticated,
                        earlier_key_encoding: encoding_start.is_marked(rule, result.position),
                        stored_keys_only: rule.covers_stored_keys_only(result.passes),
                        sanctions_match: rule.select_match_mark(result.passes),
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns those of `positions` that have a verdict of the re-audit, in no particular order.
    pub fn list_reaudited_positions(
        &self,
        rule: Rule,
        policy_version: u64,
        positions: Range<u64>,
    ) -> io::Result<Vec<u64>> {
        let mut reaudited = Vec::new();
        for recording in self.scan_all_recordings(rule, policy_version, positions.clone()) {
            reaudited.extend(iter_results(&recording?, positions.clone()).map(|it| it.position));
        }
        Ok(reaudited)
    }

    /// Returns the event that recorded the re-audit verdict of `position`.
    pub fn find_reaudit_recording(
        &self,
        rule: Rule,
        policy_version: u64,
        position: u64,
    ) -> io::Result<Option<CertifiedEvent>> {
        let positions = position..position.saturating_add(1);
        for recording in self.scan_all_recordings(rule, policy_version, positions.clone()) {
            let recording = recording?;
            if iter_results(&recording, positions.clone()).next().is_some() {
                return Ok(Some(recording));
            }
        }
        Ok(None)
    }

    /// Returns the summaries and then the other recordings that may have verdicts at `positions`.
    pub fn scan_all_recordings(
        &self,
        rule: Rule,
        policy_version: u64,
        positions: Range<u64>,
    ) -> impl Iterator<Item = io::Result<CertifiedEvent>> {
        ([SUMMARY_PREFIX, RECORDING_PREFIX].into_iter())
            .flat_map(move |prefix| {
                self.scan_recordings(prefix, rule, policy_version, positions.clone())
            })
            .map(|recording| Ok(recording?.1))
    }

    /// Returns the recordings under `prefix` that may have verdicts at `positions`, each with the start
    /// of its segment or range, in ascending order.
    fn scan_recordings(
        &self,
        prefix: u8,
        rule: Rule,
        policy_version: u64,
        positions: Range<u64>,
    ) -> impl Iterator<Item = io::Result<(u64, CertifiedEvent)>> {
        let unit_length = if prefix == SUMMARY_PREFIX { 1 } else { SEGMENT_LENGTH };
        let key = build_key(prefix, rule, &[policy_version, positions.start / unit_length]);
        let select = move |value| {
            let Value::Recording(event) = value else { return None };
            let recording = Recording::from_event(&event.event)?;
            let (actual_prefix, start) = match recording {
                Recording::Summarized(signed) => (SUMMARY_PREFIX, signed.summary.range.start),
                Recording::Itemized(recorded) => {
                    let position = recorded.verdicts.iter().next()?.position;
                    (RECORDING_PREFIX, position - position % SEGMENT_LENGTH)
                }
            };
            let actual = recording.rule_version();
            let is_selected = (actual_prefix, actual.rule, actual.policy.version)
                == (prefix, rule, policy_version);
            (is_selected && start < positions.end).then_some((start, *event))
        };
        self.scan_rows(Table::Reaudits, &key).map_while(move |value| value.map(select).transpose())
    }
}

fn iter_results(
    recording: &CertifiedEvent,
    positions: Range<u64>,
) -> impl Iterator<Item = RuleResult> {
    Recording::from_event(&recording.event)
        .map(|it| it.iter_results(positions))
        .into_iter()
        .flatten()
}
