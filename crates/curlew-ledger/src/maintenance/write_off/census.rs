//! Counts the holders of what a checkpoint needs: of the latest totals, of the transactions without a
//! verdict, and then of the flows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::Inputs;
use curlew_messages::maintenance::{
    Blockage, CensusStart, JobId, Losses, MaintenanceEvent, PositionSet, count_firms_by_position,
};
use curlew_messages::{ACCEPTANCE_QUORUM, NodeId};
use serde::{Deserialize, Serialize};

use crate::maintenance::checkpoint::Checkpoints;
use crate::maintenance::driver::{JobDriver, JobHeader, JobProtocol, Transition};
use crate::maintenance::inventory::MAX_CENSUS_LENGTH;
use crate::maintenance::jobs::Access;
use crate::maintenance::round::Round;
use crate::maintenance::{Context, UndecidedTransaction};

/// One job, whose only step collects the rows that each auditor holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Attempt(Round<PositionSet>);

impl Attempt {
    /// Adds the job of `start` to `attempts`, and returns whether its range could be locked.
    pub(super) fn start_job(
        context: &mut Context<'_>,
        attempts: &mut JobDriver<Self>,
        start: CensusStart,
    ) -> bool {
        let Some(job) = context.start_job(Access::Read, vec![start.range.clone()]) else {
            return false;
        };
        let attempt = Self(Round::open_for_all(context, job, &start.losses));
        attempts.add_job(context, job, (attempt, MaintenanceEvent::Census(job, Box::new(start))));
        true
    }

    /// Returns the posts of the only job of `attempts`, if it ends in this block.
    pub(super) fn advance_job(
        context: &mut Context<'_>,
        attempts: &mut JobDriver<Self>,
    ) -> Option<Round<PositionSet>> {
        let mut ended = None;
        *attempts =
            std::mem::take(attempts)
                .advance_jobs(context, &mut (), |_, _, Self(round), ()| ended = Some(round));
        ended
    }
}

impl JobProtocol for Attempt {
    type Post = PositionSet;
    type Outcome = ();
    type Environment<'a> = ();

    fn apply_post(
        &mut self,
        context: &Context<'_>,
        _: JobId,
        auditor: AuditorId,
        held: PositionSet,
    ) {
        self.0.add_post(context.now, auditor, held);
    }

    fn advance_step(
        &mut self,
        context: &mut Context<'_>,
        _: &JobHeader,
        (): &mut (),
    ) -> Option<Transition<()>> {
        self.0.is_closed(context).then_some(Transition::End(()))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Census {
    /// At most one job.
    pub(super) attempts: JobDriver<Attempt>,
    /// The positions that are not counted yet. The job covers the first of them.
    remaining: Range<u64>,
    has_counted_totals: bool,
    pub(super) blockage: Blockage,
    /// The counted transactions without a verdict. Before protocol version 3, only those that wait for
    /// no absent holder.
    pub(super) attended: BTreeSet<u64>,
    /// Whether `remaining` covers the transactions without a verdict.
    #[serde(with = "curlew_messages::codec::since_v3")]
    is_counting_undecided: bool,
    /// Whether the count of the totals has reached those that the latest were computed from.
    #[serde(with = "curlew_messages::codec::since_v3")]
    is_counting_fallback: bool,
    /// The number of flows without any claim that release 0.1.0 may have refused, and the first of them.
    #[serde(with = "curlew_messages::codec::since_v3")]
    unclaimed: (u64, Blockage),
}

impl Census {
    pub(super) fn new(checkpoints: &Checkpoints) -> Self {
        let (attempts, has_counted_totals, blockage, attended) = Default::default();
        let remaining = checkpoints.get_inputs(false).totals;
        Self {
            attempts,
            remaining,
            has_counted_totals,
            blockage,
            attended,
            is_counting_undecided: false,
            is_counting_fallback: false,
            unclaimed: Default::default(),
        }
    }

    /// Starts or ends a job, and returns whether the census is complete. It counts the flows only if the
    /// checkpoint `is_stalled`.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        is_stalled: bool,
        losses: &Losses,
        previously_attended: &BTreeSet<u64>,
    ) -> bool {
        let Range { start, end } = self.remaining;
        let range = start..end.min(start + MAX_CENSUS_LENGTH);
        if self.attempts.job_count() == 0 {
            let start = CensusStart { range, losses: losses.clone() };
            Attempt::start_job(context, &mut self.attempts, start);
            return false;
        }
        let Some(round) = Attempt::advance_job(context, &mut self.attempts) else { return false };
        self.remaining.start = range.end;
        self.blockage.absent.extend(round.list_absent());
        if self.is_counting_undecided {
            self.count_undecided(context, &round, &range);
            self.select_remaining(context, checkpoints, is_stalled, range.end);
            return self.remaining.is_empty();
        }
        let short_rows = list_short_rows(context, &round, range.clone());
        if self.has_counted_totals {
            let inputs = checkpoints.get_inputs(self.blockage.are_totals_lost);
            self.add_short_flows(context, inputs, short_rows);
            if let Some(&first) = self.blockage.waiting.first().filter(|it| range.contains(it)) {
                let claims = round.posts.iter().filter(|(_, held)| held.to_cursor()(first));
                self.blockage.claimants = claims.map(|(&auditor, _)| auditor).collect();
            }
            return self.remaining.is_empty();
        }
        for ShortRow { is_lost, .. } in short_rows {
            self.add_short_total(context, is_stalled, is_lost);
        }
        if self.remaining.is_empty()
            && self.blockage.are_totals_lost
            && context.network.protocol().has_extended_write_offs
            && !std::mem::replace(&mut self.is_counting_fallback, true)
        {
            self.remaining = checkpoints.get_inputs(true).totals;
        }
        if self.remaining.is_empty() {
            self.has_counted_totals = true;
            if !context.network.protocol().has_extended_write_offs {
                self.classify_undecided(context, losses, previously_attended);
            }
            self.select_remaining(context, checkpoints, is_stalled, 0);
        }
        self.remaining.is_empty()
    }

    /// Counts the flows of `inputs` that have too few claims. Release 0.1.0 recorded only the number of the
    /// skipped positions, so that many can lack any claim without a loss.
    fn add_short_flows(
        &mut self,
        context: &Context<'_>,
        Inputs { totals, flows, skipped, row_count }: Inputs,
        rows: impl Iterator<Item = ShortRow>,
    ) {
        let position_count = totals.end - totals.start + flows.end - flows.start;
        let unlisted_count = position_count.saturating_sub(row_count + skipped.len() as u64);
        let may_be_refused =
            unlisted_count > 0 && context.network.protocol().has_extended_write_offs;
        let ((unclaimed_count, unclaimed), mut is_skipped) =
            (&mut self.unclaimed, skipped.to_cursor());
        for ShortRow { position, has_claim, is_lost } in
            rows.filter(|row| !is_skipped(row.position))
        {
            if may_be_refused && !has_claim {
                *unclaimed_count += 1;
                unclaimed.add_position(position, is_lost);
            } else {
                self.blockage.add_position(position, is_lost);
            }
        }
        // The write-off of a refused position fails, so these come after all others.
        if self.remaining.is_empty()
            && *unclaimed_count > unlisted_count
            && self.blockage.lost.is_empty()
        {
            unclaimed.lost.iter().for_each(|&position| self.blockage.add_position(position, true));
            unclaimed
                .waiting
                .iter()
                .for_each(|&position| self.blockage.add_position(position, false));
        }
    }

    /// Counts a row of totals that has too few claims.
    fn add_short_total(&mut self, context: &Context<'_>, is_stalled: bool, is_lost: bool) {
        let Blockage { lost, waiting, absent, are_totals_lost, .. } = &mut self.blockage;
        if is_lost && self.is_counting_fallback {
            // After the write-off, checkpoints need none of the flows in the latest totals.
            *are_totals_lost = false;
            lost.insert(Blockage::TOTALS_POSITION);
            waiting.remove(&Blockage::TOTALS_POSITION);
        } else if is_lost {
            *are_totals_lost = true;
        } else if context.network.protocol().has_extended_write_offs
            && is_stalled
            && lost.is_empty()
            && !absent.is_empty()
        {
            waiting.insert(Blockage::TOTALS_POSITION);
        }
    }

    /// Continues with the transactions without a verdict from position `start` on, or else with the flows.
    fn select_remaining(
        &mut self,
        context: &Context<'_>,
        checkpoints: &Checkpoints,
        is_stalled: bool,
        start: u64,
    ) {
        let positions = context.undecided.iter().map(|transaction| transaction.position);
        let bounds = positions.clone().find(|&position| position >= start).zip(positions.max());
        let bounds = bounds.filter(|_| context.network.protocol().has_extended_write_offs);
        self.is_counting_undecided = bounds.is_some();
        if let Some((first, last)) = bounds {
            self.remaining = first..last + 1;
        } else if is_stalled {
            self.remaining = checkpoints.get_inputs(self.blockage.are_totals_lost).flows;
        }
    }

    /// Classifies the transactions without a verdict in `range`. A missing verdict is no evidence of a
    /// loss, since the holders may not reach each other. A share counts as gone only by its auditor's
    /// own post or its retirement: a disk with a recorded loss or corruption can still have it.
    fn count_undecided(
        &mut self,
        context: &Context<'_>,
        round: &Round<PositionSet>,
        range: &Range<u64>,
    ) {
        let mut claims =
            BTreeMap::from_iter(round.posts.iter().map(|(id, held)| (id, held.to_cursor())));
        for transaction in context.undecided.iter().filter(|it| range.contains(&it.position)) {
            let UndecidedTransaction { position, committee, ref holders, .. } = *transaction;
            let has_claim = |id: &_| claims.get_mut(id).is_some_and(|contains| contains(position));
            let claim_count = committee.auditors().into_iter().filter(has_claim).count();
            // Even one holder can have stored the votes of a verdict that a gateway has served.
            let has_absent_holder = round.list_absent().any(|auditor| holders.contains(&auditor));
            self.attended.insert(position);
            self.blockage.add_position(position, claim_count < THRESHOLD && !has_absent_holder);
        }
    }

    /// The classification before protocol version 3, which infers a loss from the missing verdict.
    fn classify_undecided(
        &mut self,
        context: &Context<'_>,
        losses: &Losses,
        previously_attended: &BTreeSet<u64>,
    ) {
        for transaction in &context.undecided {
            let holders = Vec::from_iter(transaction.holders.iter().filter(|&&holder| {
                context.network.is_current(NodeId::Auditor(holder))
                    && !losses.contains(holder, transaction.generation)
            }));
            let (position, has_too_few) = (transaction.position, holders.len() < THRESHOLD);
            let is_attended = holders.len() < COMMITTEE_SIZE
                && !holders.iter().any(|holder| self.blockage.absent.contains(holder));
            self.attended.extend((has_too_few || is_attended).then_some(position));
            let is_lost = has_too_few || is_attended && previously_attended.contains(&position);
            self.blockage.add_position(position, is_lost);
        }
    }
}

pub(super) struct ShortRow {
    pub(super) position: u64,
    has_claim: bool,
    pub(super) is_lost: bool,
}

/// Returns the positions in `range` that have too few claims to be folded.
/// An absent auditor counts as a holder of every row, so 3 liars and an outage lose no healthy one.
pub(super) fn list_short_rows(
    context: &Context<'_>,
    round: &Round<PositionSet>,
    range: Range<u64>,
) -> impl Iterator<Item = ShortRow> + use<> {
    let all_positions: PositionSet = range.clone().collect();
    let claims = round.posts.iter().map(|(&auditor, positions)| (auditor, positions));
    let absent = round.list_absent().map(|auditor| (auditor, &all_positions));
    let claim_counts = count_firms_by_position(context.network, range.clone(), claims.clone());
    let max_counts = count_firms_by_position(context.network, range.clone(), claims.chain(absent));
    (range.zip(claim_counts).zip(max_counts))
        .filter(|&((_, claim_count), _)| usize::from(claim_count) < ACCEPTANCE_QUORUM)
        .map(|((position, claim_count), max_count)| ShortRow {
            position,
            has_claim: claim_count > 0,
            is_lost: usize::from(max_count) < THRESHOLD,
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::version_tests::run_under_each_version;

    #[test]
    fn unclaimed_position_can_be_a_refused_one_from_version_3_on() {
        let lost_counts = run_under_each_version(|services, context| {
            let mut census = Census::new(&services.checkpoints);
            let inputs =
                Inputs { totals: 0..0, flows: 1..3, skipped: PositionSet::default(), row_count: 1 };
            let row = ShortRow { position: 1, has_claim: false, is_lost: true };
            census.add_short_flows(context, inputs, [row].into_iter());
            census.blockage.lost.len()
        });
        assert_eq!(lost_counts, [1, 0, 0]);
    }
}
