//! Answers the ledger's queries about settled positions.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use curlew_indexer::replay::Replay;
use curlew_messages::block::{BlockResult, SignedResult};
use curlew_messages::history_query::{HistoryQuery, PositionFilter};
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet};
use curlew_segments::{Key, parse_value};
use tracing::debug;

use crate::BlockSource;
use crate::block_source::read_block;

/// The least time between two answers to one query.
const MIN_REPORT_INTERVAL_MS: u64 = 2000;
const MAX_REPORT_INTERVAL_MS: u64 = 60_000;

/// By open query, the times of its first and its latest answer.
#[derive(Default)]
pub(crate) struct QueryResponder(BTreeMap<HistoryQuery, (u64, u64)>);

impl QueryResponder {
    /// Returns the due answers to the open `queries`, as far as `replay` has their batches.
    pub(crate) fn answer_queries(
        &mut self,
        now_ms: u64,
        queries: Vec<HistoryQuery>,
        replay: &Replay,
        source: &dyn BlockSource,
    ) -> Vec<(HistoryQuery, PositionSet)> {
        self.0.retain(|query, _| queries.contains(query));
        let is_due = |&(first_ms, latest_ms): &(u64, u64)| {
            let age_ms = latest_ms - first_ms;
            now_ms >= latest_ms + age_ms.clamp(MIN_REPORT_INTERVAL_MS, MAX_REPORT_INTERVAL_MS)
        };
        let mut answers = Vec::new();
        for query in queries {
            if self.0.get(&query).is_none_or(is_due)
                && let Some(result) = select_positions(query, replay, source).transpose()
            {
                self.0.entry(query).or_insert((now_ms, now_ms)).1 = now_ms;
                match result {
                    Ok(positions) => answers.push((query, positions)),
                    Err(error) => debug!(%error, ?query, "cannot read the history"),
                }
            }
        }
        answers
    }
}

/// Returns `None` until `replay` has the settlement of every batch in the range of `query`, and the height
/// that its filter names.
fn select_positions(
    query: HistoryQuery,
    replay: &Replay,
    source: &dyn BlockSource,
) -> io::Result<Option<PositionSet>> {
    let (range, mut positions, mut first_height) = (query.range(), Vec::new(), None);
    for batch in replay.index().scan_batches(range.start) {
        let batch = batch?;
        if !batch.has_all_verdicts() {
            break;
        }
        let unselected = match query.filter {
            PositionFilter::WithoutPayment | PositionFilter::WithoutPaymentOrReaudited { .. } => {
                batch.accepted - batch.statements
            }
            PositionFilter::WithoutRow => batch.verdicts.indices(),
        };
        let selected = (0..batch.size).filter(|&index| !unselected.contains(index));
        let selected = selected.map(|index| batch.first_position + index as u64);
        positions.extend(selected.filter(|position| range.contains(position)));
        let first_height = *first_height.get_or_insert(batch.heights[0]);
        if batch.first_position + batch.size as u64 >= range.end {
            match query.filter {
                PositionFilter::WithoutPayment => {}
                PositionFilter::WithoutRow => {
                    positions.extend(list_write_offs(range, first_height, replay, source)?);
                }
                PositionFilter::WithoutPaymentOrReaudited { height, .. }
                    if replay.height() < height =>
                {
                    break;
                }
                PositionFilter::WithoutPaymentOrReaudited { rule, policy_version, .. } => {
                    positions.extend(replay.index().list_reaudited_positions(
                        rule,
                        policy_version,
                        range,
                    )?);
                }
            }
            return Ok(Some(positions.into_iter().collect()));
        }
    }
    Ok(None)
}

/// Returns the written-off positions in `range`, which was ordered from `first_height` on. A batch's
/// record omits those that had a verdict.
fn list_write_offs(
    range: Range<u64>,
    first_height: u64,
    replay: &Replay,
    source: &dyn BlockSource,
) -> io::Result<Vec<u64>> {
    let archived = (replay.base().into_iter())
        .flat_map(|history| {
            history.scan_values::<SignedResult>(Key::MaintenanceBlock(first_height))
        })
        .map(|signed| parse_value::<BlockResult>(&signed?.result));
    let archived_height = replay.base().map_or(0, |history| history.header.last_height);
    let recent = (first_height.max(archived_height + 1)..=replay.height())
        .map(|height| Ok(read_block(source, height)?.1.result));
    let mut positions = Vec::new();
    for result in archived.chain(recent) {
        for event in result?.list_maintenance_events() {
            match event {
                MaintenanceEvent::WrittenOff(set) => {
                    positions.extend(set.iter_range(range.clone()))
                }
                // A later write-off is of a stranded row. If the ledger forgets one, it lists that row again.
                MaintenanceEvent::Checkpointed(it) if it.kept_flow_start >= range.end => {
                    return Ok(positions);
                }
                _ => {}
            }
        }
    }
    Ok(positions)
}
