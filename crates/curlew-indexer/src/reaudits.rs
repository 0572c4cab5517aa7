//! The part of the gateway's index that holds the progress and the verdicts of re-audits.

use std::io;

use curlew_api::{LatestReaudit, ListedTransaction};
use curlew_messages::block::{CertifiedBlock, CertifiedEvent};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::reaudit::{
    ReauditStatus, Recorded, Rule, RuleVersion, SEGMENT_LENGTH, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// A value of [`Table::Reaudits`]. Its key is its variant, rule and policy version, and for a
/// recording also its segment and height. A block has one recording per segment and job, and the
/// event index separates those of two jobs.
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
        let mut verdicts = Vec::new();
        for recording in self.scan_recordings(rule, policy_version, from) {
            let (segment_start, recording) = recording?;
            if segment_start >= end {
                break;
            }
            let recorded = Recorded::from_event(&recording.event)
                .into_iter()
                .flat_map(|it| it.verdicts.iter());
            verdicts.extend(recorded.filter(|verdict| (from..end).contains(&verdict.position)));
            if verdicts.len() >= min_count {
                end = end.min(segment_start + SEGMENT_LENGTH);
            }
        }
        verdicts.sort();
        Ok(Some((verdicts, end)))
    }

    /// Sets the latest re-audit verdicts of `transactions`, whose positions ascend. `statuses` is the
    /// result of [`Self::list_reaudits`]. An older version is read only where the later ones leave
    /// a requested position without a verdict.
    pub(crate) fn add_latest_reaudits(
        &self,
        statuses: &[ReauditStatus],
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
                self.read_verdicts(rule, policy.version, &mut missing)?;
            }
        }
        Ok(())
    }

    /// Sets each of `targets`, whose positions ascend, if its position has a verdict.
    fn read_verdicts(
        &self,
        rule: Rule,
        policy_version: u64,
        targets: &mut [(u64, &mut Option<LatestReaudit>)],
    ) -> io::Result<()> {
        let Some((&(first, _), &(last, _))) = targets.first().zip(targets.last()) else {
            return Ok(());
        };
        for recording in self.scan_recordings(rule, policy_version, first) {
            let (segment_start, recording) = recording?;
            if segment_start > last {
                break;
            }
            let recorded = Recorded::from_event(&recording.event);
            for verdict in recorded.into_iter().flat_map(|it| it.verdicts.iter()) {
                if let Ok(index) = targets.binary_search_by_key(&verdict.position, |it| it.0) {
                    *targets[index].1 = Some(LatestReaudit {
                        policy_version,
                        verdict: verdict.passes.into(),
                        unverified: verdict.is_unverified,
                        unauthenticated: verdict.is_unauthenticated,
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns the event that recorded the re-audit verdict of `position`.
    pub fn find_reaudit_recording(
        &self,
        rule: Rule,
        policy_version: u64,
        position: u64,
    ) -> io::Result<Option<CertifiedEvent>> {
        for recording in self.scan_recordings(rule, policy_version, position) {
            let (segment_start, recording) = recording?;
            if segment_start > position {
                break;
            }
            if Recorded::from_event(&recording.event)
                .is_some_and(|it| it.verdicts.find_verdict(position).is_some())
            {
                return Ok(Some(recording));
            }
        }
        Ok(None)
    }

    /// Returns the recordings from the segment of `position` on, with their segments' first positions.
    fn scan_recordings(
        &self,
        rule: Rule,
        policy_version: u64,
        position: u64,
    ) -> impl Iterator<Item = io::Result<(u64, CertifiedEvent)>> {
        let select = move |value| {
            let Value::Recording(recording) = value else { return None };
            let Recorded { rule_version, verdicts, .. } = Recorded::from_event(&recording.event)?;
            let first_position = verdicts.iter().next()?.position;
            ((rule_version.rule, rule_version.policy.version) == (rule, policy_version))
                .then_some((first_position - first_position % SEGMENT_LENGTH, *recording))
        };
        let key = build_key(RECORDING_PREFIX, rule, &[policy_version, position / SEGMENT_LENGTH]);
        self.scan_rows(Table::Reaudits, &key).map_while(move |value| value.map(select).transpose())
    }
}
