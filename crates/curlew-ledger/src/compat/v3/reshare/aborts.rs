//! Decides when the aborts of a task's tag checks justify an `unverified` move.
//!
//! The mark is permanent, and an ordinary fault aborts a check just as a liar does. The aborts must therefore
//! outlast such a fault.

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, PositionSet};
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::faults::BrokenLinks;
use crate::maintenance::reshare::attempt::Attempt;
use crate::maintenance::reshare::planning::{Claims, is_active};
use crate::maintenance::reshare::task::ReshareTask;
use crate::maintenance::round::count_firms;

/// So many failed attempts include one with the longest receive timeout.
const MIN_ABORT_LIMIT: u32 = 3;
/// How long the aborts must last while no auditor has an outage.
const ABORT_TIMEOUT_MS: u64 = 60_000;
/// How long they must last otherwise. The end of the outage can end them, but a liar can feign one.
const OUTAGE_TIMEOUT_MS: u64 = 600_000;
/// The most that the interval between two aborts adds to their duration. It exceeds the longest retry delay.
const MAX_INTERVAL_MS: u64 = 120_000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct AbortSeries {
    count: u32,
    duration_ms: u64,
    last_abort_ms: Option<u64>,
}

impl AbortSeries {
    fn add_abort(&mut self, now_ms: u64) {
        let previous_ms = self.last_abort_ms.replace(now_ms).unwrap_or(now_ms);
        self.duration_ms += (now_ms - previous_ms).min(MAX_INTERVAL_MS);
        self.count += 1;
    }

    fn has_reached(&self, min_count: u32, min_duration_ms: u64) -> bool {
        self.count >= min_count && self.duration_ms >= min_duration_ms
    }
}

/// The attempts in which only 7 firms could take seats, and a row without a further holder got no result
/// from its tag check.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::maintenance::reshare) struct AbortHistory {
    all: AbortSeries,
    since_last_outage: AbortSeries,
}

impl AbortHistory {
    /// Records an abort at the confirmed time `now_ms`.
    fn record_abort(&mut self, now_ms: u64, has_outage: bool) {
        self.all.add_abort(now_ms);
        match has_outage {
            true => self.record_outage(),
            false => self.since_last_outage.add_abort(now_ms),
        }
    }

    /// Restarts [`ABORT_TIMEOUT_MS`].
    fn record_outage(&mut self) {
        self.since_last_outage = AbortSeries::default();
    }

    /// Whether at least `abort_limit` aborts have lasted for their timeout.
    fn has_timed_out(&self, abort_limit: u32) -> bool {
        self.since_last_outage.has_reached(abort_limit, ABORT_TIMEOUT_MS)
            || self.all.has_reached(abort_limit, OUTAGE_TIMEOUT_MS)
    }
}

pub(in crate::maintenance::reshare) fn counts_aborts(context: &Context<'_>) -> bool {
    let protocol = context.network.protocol();
    protocol.moves_rows_after_aborts && protocol.tracks_stranded_rows
}

/// Returns the number of a task's aborted tag checks after which no other committee is left to try. It is
/// `None` if the authors of `claims` can form one without any given firm.
fn get_abort_limit(context: &Context<'_>, claims: &Claims) -> Option<u32> {
    let active = claims.keys().copied().filter(|&id| is_active(context, id));
    // Each seat can need an attempt with another auditor of its firm.
    let replacement_count =
        if active.clone().count() > COMMITTEE_SIZE { COMMITTEE_SIZE } else { 0 };
    (count_firms(context.network, active) == COMMITTEE_SIZE)
        .then_some(MIN_ABORT_LIMIT + replacement_count as u32)
}

/// Returns the `abort_limit` and `has_outage` of the assignment of a job with `claims` and the broken `links`.
pub(in crate::maintenance::reshare) fn record_outages(
    context: &Context<'_>,
    task: &mut ReshareTask,
    claims: &Claims,
    links: &BrokenLinks,
) -> (Option<u32>, bool) {
    if !context.network.protocol().moves_rows_after_aborts {
        return (None, false);
    }
    let has_outage = !links.is_empty()
        || context.network.auditors().any(|id| is_active(context, id) && !claims.contains_key(&id));
    // An attempt without a plan records no abort, and the next abort would count its outage.
    if has_outage {
        task.details.aborts.record_outage();
    }
    (get_abort_limit(context, claims), has_outage)
}

impl Attempt {
    /// Counts this attempt's abort, and returns those of the `inconclusive` rows that move without a tag check.
    ///
    /// Any new holder can prevent that check, and among 7 firms a lying one always has a seat. One liar cannot
    /// change 5 values on a cubic, and 2 leave a row without a further holder only 3 honest shares in any case.
    pub(in crate::maintenance::reshare) fn record_abort(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        inconclusive: &PositionSet,
    ) -> PositionSet {
        let reported = self.list_reported(context, &self.rows_without_further_holder, |set| set);
        let positions = reported.subtract(&reported.subtract(inconclusive));
        let is_counted = !positions.is_empty() && !context.is_congested();
        let Some(abort_limit) = self.assignment.abort_limit.filter(|_| is_counted) else {
            return PositionSet::default();
        };
        let is_down =
            |&id: &AuditorId| context.is_unresponsive(id) || context.jobs.has_left(job, id);
        let has_outage =
            self.assignment.has_outage || self.assignment.participants.iter().any(is_down);
        let aborts = &mut self.task.details.aborts;
        aborts.record_abort(context.now.confirmed_ms, has_outage);
        if aborts.has_timed_out(abort_limit) { positions } else { PositionSet::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::version_tests::run_under_each_version;

    /// Returns the time of the first of `aborts`, each a time in seconds and `has_outage`, that times out.
    fn find_timeout(aborts: impl IntoIterator<Item = (u64, bool)>) -> Option<u64> {
        let mut history = AbortHistory::default();
        aborts.into_iter().find_map(|(time_s, has_outage)| {
            history.record_abort(1000 * time_s, has_outage);
            history.has_timed_out(3).then_some(time_s)
        })
    }

    #[test]
    fn outage_restarts_the_short_timeout_and_not_the_long_one() {
        let find = |has_outage: fn(u64) -> bool| {
            find_timeout((0..1000).map(|time_s| (time_s, has_outage(time_s))))
        };
        assert_eq!(find(|_| false), Some(60));
        assert_eq!(find(|time_s| time_s < 300), Some(360));
        assert_eq!(find(|time_s| time_s % 30 == 0), Some(600));
    }

    #[test]
    fn two_short_outages_an_hour_apart_reach_no_timeout() {
        assert_eq!(find_timeout((0..15).chain(3600..3615).map(|time_s| (time_s, true))), None);
    }

    #[test]
    fn timeout_needs_the_abort_limit() {
        assert_eq!(find_timeout([0, 100, 200].map(|time_s| (time_s, false))), Some(200));
    }

    #[test]
    fn aborts_count_only_under_version_3_and_outages_until_then() {
        let actual = run_under_each_version(|_, context| {
            let mut task = ReshareTask::new(1..2, Default::default());
            let (claims, links) =
                (Claims::new(), context.fault_table.links.list_broken(JobId(1), &[].into()));
            (counts_aborts(context), record_outages(context, &mut task, &claims, &links).1)
        });
        assert_eq!(actual, [(false, true), (true, true), (false, false)]);
    }
}
