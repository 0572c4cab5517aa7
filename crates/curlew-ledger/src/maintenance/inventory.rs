//! Shows that a job has missed no row, although the absent auditors and the liars could be all holders
//! of one.
//!
//! Such a job includes a census of its range. An honest auditor that holds a row also claims it if the
//! job selects it. No row is missed, therefore, if each position has no row or more holders than can lie.
//! A census also exposes false claims, which would count as stranded rows.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::history_query::{HistoryQuery, PositionFilter};
use curlew_messages::maintenance::{
    CensusStart, JobId, Losses, MaintenanceEvent, PositionSet, TOTALS_START,
    count_firms_by_position,
};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::Context;
use super::driver::RangeTask;
use super::history_queries::HistoryQueries;
use super::round::count_firms;

/// It bounds the cache to about 3 MB of a snapshot.
const MAX_EMPTY_RANGE_COUNT: usize = 1 << 18;
/// The most positions in a job that is only a census. A claim of all of them fits in an entry.
pub(super) const MAX_CENSUS_LENGTH: u64 = 1 << 20;
/// A census is large, so a task that has failed this often has one only in so many attempts.
const CENSUS_PERIOD: u32 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    /// A cache of positions without a row: refused, written off or erased. One that is missing here only
    /// costs a task another attempt.
    empty_positions: RangeSet<u64>,
    /// The settled positions of censuses whose history is still to be queried.
    unexamined: RangeSet<u64>,
    /// By running job with a census, the positions that each auditor holds.
    censuses: BTreeMap<JobId, BTreeMap<AuditorId, PositionSet>>,
    /// The events of this block that must follow the starts of their jobs.
    #[serde(skip)]
    pub(super) pending_events: Vec<MaintenanceEvent>,
}

impl Inventory {
    /// Records that `positions` will never have a row.
    fn record_empty_range(&mut self, positions: Range<u64>) {
        // Only the expired positions and the erased totals cannot be queried again.
        if self.empty_positions.len() >= MAX_EMPTY_RANGE_COUNT {
            let expired_end = self.empty_positions.get(&0).map_or(0, |range| range.end);
            self.empty_positions.remove(expired_end..TOTALS_START);
        }
        if !positions.is_empty() {
            self.empty_positions.insert(positions);
        }
    }

    fn record_empty_positions(&mut self, positions: impl Iterator<Item = u64>) {
        for run in Vec::from_iter(positions).chunk_by(|previous, next| previous + 1 == *next) {
            self.record_empty_range(run[0]..run[0] + run.len() as u64);
        }
    }

    /// Whether `position` is known to have no row that a job must reach.
    pub(super) fn is_empty_position(&self, position: u64) -> bool {
        self.empty_positions.contains(&position)
    }

    /// Whether the history has answered every query about `range`.
    pub(super) fn is_examined(&self, range: &Range<u64>) -> bool {
        !self.unexamined.overlaps(range)
    }

    /// Finds the positions without a row among the first ones of `unexamined`.
    pub(super) fn query_history(&mut self, queries: &mut HistoryQueries) {
        while let Some(range) = self.unexamined.first() {
            let query = HistoryQuery::new(PositionFilter::WithoutRow, range.clone());
            let Some(positions) = queries.poll_answer(query) else { return };
            self.record_empty_positions(positions.iter_range(query.range()));
            self.unexamined.remove(query.range());
        }
    }

    pub(super) fn apply_event(&mut self, event: &MaintenanceEvent) {
        match event {
            MaintenanceEvent::Expired(position) => self.record_empty_range(0..*position),
            MaintenanceEvent::Checkpointed(completion) => {
                self.record_empty_range(TOTALS_START..completion.kept_totals_start);
            }
            MaintenanceEvent::WrittenOff(positions) => {
                self.record_empty_positions(positions.iter())
            }
            MaintenanceEvent::JobEnded(job) => drop(self.censuses.remove(job)),
            _ => {}
        }
    }

    pub(super) fn apply_post(&mut self, job: JobId, auditor: AuditorId, held: PositionSet) {
        if let Some(census) = self.censuses.get_mut(&job) {
            census.entry(auditor).or_insert(held);
        }
    }

    /// Whether the census of `job` shows that each row in `range` has an honest holder among the authors
    /// of `claims`, if `liar_count` firms lie.
    pub(super) fn has_honest_holders(
        &self,
        network: &Network,
        job: JobId,
        range: Range<u64>,
        claims: &BTreeMap<AuditorId, PositionSet>,
        liar_count: usize,
    ) -> bool {
        let Some(census) = self.censuses.get(&job) else { return false };
        let sets = claims.keys().filter_map(|id| Some((*id, census.get(id)?)));
        let counts = count_firms_by_position(network, range.clone(), sets);
        let mut positions = self.empty_positions.gaps(&range).flatten();
        positions
            .all(|position| usize::from(counts[(position - range.start) as usize]) > liar_count)
    }

    /// Removes those of the `positions` in `range` that have no row, or whose row 4 firms hold and do not
    /// claim. Returns whether `job` has a census and the history of `range` is known.
    pub(super) fn remove_false_claims(
        &self,
        network: &Network,
        job: JobId,
        range: Range<u64>,
        claims: &BTreeMap<AuditorId, PositionSet>,
        positions: &mut Vec<u64>,
    ) -> bool {
        let Some(census) = self.censuses.get(&job) else { return false };
        let unclaimed = Vec::from_iter(
            claims.iter().filter_map(|(id, claim)| Some((*id, census.get(id)?.subtract(claim)))),
        );
        let sets = unclaimed.iter().map(|(id, set)| (*id, set));
        let counts = count_firms_by_position(network, range.clone(), sets);
        positions.retain(|position| {
            usize::from(counts[(position - range.start) as usize]) < THRESHOLD
                && !self.empty_positions.contains(position)
        });
        self.is_examined(&range)
    }
}

impl Context<'_> {
    /// Adds a census to the new `job` on `task`, if so many auditors are down that it can miss a row.
    pub(super) fn add_census<T>(&mut self, job: JobId, task: &RangeTask<T>, losses: &Losses) {
        let failure_count = task.retry.failure_count;
        if self.network.protocol().tracks_holdings
            && count_firms(self.network, self.silent.iter().copied()) >= THRESHOLD
            && (failure_count < CENSUS_PERIOD || failure_count.is_multiple_of(CENSUS_PERIOD))
        {
            self.start_census(job, task, losses);
        }
    }

    /// Has the history queried for the settled positions in `range` that have no row.
    pub(super) fn examine_history(&mut self, range: Range<u64>) {
        let unsettled = RangeSet::from_iter(self.unsettled.iter().map(|it| it.positions.clone()));
        let ordered = range.start..range.end.min(self.next_position);
        if !ordered.is_empty() {
            self.inventory.unexamined.extend(unsettled.gaps(&ordered));
        }
    }

    /// Adds a census to the new `job` on `task`.
    pub(super) fn start_census<T>(&mut self, job: JobId, task: &RangeTask<T>, losses: &Losses) {
        let start = CensusStart { range: task.range.clone(), losses: losses.clone() };
        self.examine_history(task.range.clone());
        self.inventory.censuses.insert(job, BTreeMap::new());
        self.inventory.pending_events.push(MaintenanceEvent::Census(job, Box::new(start)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_keeps_the_expired_positions_the_erased_totals_and_the_latest_range() {
        let (mut inventory, count) = (Inventory::default(), MAX_EMPTY_RANGE_COUNT as u64 - 2);
        inventory.apply_event(&MaintenanceEvent::Expired(10));
        inventory.record_empty_range(TOTALS_START..TOTALS_START + 1);
        inventory.record_empty_positions((0..count).map(|index| 20 + 2 * index));
        assert_eq!(inventory.empty_positions.len(), MAX_EMPTY_RANGE_COUNT);
        inventory.record_empty_range(15..16);
        let expected = [0..10, 15..16, TOTALS_START..TOTALS_START + 1];
        assert_eq!(Vec::from_iter(inventory.empty_positions), expected);
    }
}
