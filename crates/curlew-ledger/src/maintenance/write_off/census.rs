//! Counts the holders of the rows that a checkpoint needs: of the latest totals, then of the flows.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    Blockage, CensusStart, JobId, Losses, MaintenanceEvent, PositionSet, count_firms_by_position,
};
use curlew_messages::{ACCEPTANCE_QUORUM, NodeId};
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::checkpoint::Checkpoints;
use crate::maintenance::driver::{JobDriver, JobHeader, JobProtocol, Transition};
use crate::maintenance::jobs::Access;
use crate::maintenance::round::Round;

/// The most positions in one job. A claim of all of them fits in an entry.
const MAX_JOB_LENGTH: u64 = 1 << 20;

/// One job, whose only step collects the rows that each auditor holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Attempt(Round<PositionSet>);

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
    /// The transactions without a verdict that wait for no absent holder.
    pub(super) attended: BTreeSet<u64>,
}

impl Census {
    pub(super) fn new(checkpoints: &Checkpoints) -> Self {
        let (attempts, has_counted_totals, blockage, attended) = Default::default();
        let remaining = checkpoints.get_inputs(false).totals;
        Self { attempts, remaining, has_counted_totals, blockage, attended }
    }

    /// Starts or ends a job, and returns whether the census is complete.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        losses: &Losses,
        previously_attended: &BTreeSet<u64>,
    ) -> bool {
        let Range { start, end } = self.remaining;
        let range = start..end.min(start + MAX_JOB_LENGTH);
        if self.attempts.job_count() == 0 {
            self.start_job(context, CensusStart { range, losses: losses.clone() });
            return false;
        }
        let mut ended = None;
        self.attempts = std::mem::take(&mut self.attempts).advance_jobs(
            context,
            &mut (),
            |_, _, attempt, ()| ended = Some(attempt),
        );
        let Some(Attempt(round)) = ended else { return false };
        self.remaining.start = range.end;
        self.blockage.absent.extend(round.list_absent());
        let mut short_rows = list_short_rows(context, &round, range.clone());
        if self.has_counted_totals {
            let skipped = checkpoints.get_inputs(self.blockage.are_totals_lost).skipped;
            let mut is_skipped = skipped.to_cursor();
            for (position, is_lost) in short_rows.filter(|row| !is_skipped(row.0)) {
                self.blockage.add_position(position, is_lost);
            }
            if let Some(&first) = self.blockage.waiting.first().filter(|it| range.contains(it)) {
                let claims = round.posts.iter().filter(|(_, held)| held.to_cursor()(first));
                self.blockage.claimants = claims.map(|(&auditor, _)| auditor).collect();
            }
            return self.remaining.is_empty();
        }
        self.blockage.are_totals_lost |= short_rows.any(|(_, is_lost)| is_lost);
        if self.remaining.is_empty() {
            self.has_counted_totals = true;
            self.classify_undecided(context, losses, previously_attended);
            if checkpoints.is_stalled() {
                self.remaining = checkpoints.get_inputs(self.blockage.are_totals_lost).flows;
            }
        }
        self.remaining.is_empty()
    }

    fn start_job(&mut self, context: &mut Context<'_>, start: CensusStart) {
        let Some(job) = context.start_job(Access::Read, vec![start.range.clone()]) else { return };
        let attempt = Attempt(Round::open_for_all(context, job, &start.losses));
        self.attempts.add_job(
            context,
            job,
            (attempt, MaintenanceEvent::Census(job, Box::new(start))),
        );
    }

    /// Four honest holders that run give a verdict, and 7 holders include 4 honest ones.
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

/// Returns the positions in `range` that have too few claims to be folded, each with whether it is lost.
/// An absent auditor counts as a holder of every row, so 3 liars and an outage lose no healthy one.
fn list_short_rows(
    context: &Context<'_>,
    round: &Round<PositionSet>,
    range: Range<u64>,
) -> impl Iterator<Item = (u64, bool)> + use<> {
    let all_positions: PositionSet = range.clone().collect();
    let claims = round.posts.iter().map(|(&auditor, positions)| (auditor, positions));
    let absent = round.list_absent().map(|auditor| (auditor, &all_positions));
    let claim_counts = count_firms_by_position(context.network, range.clone(), claims.clone());
    let max_counts = count_firms_by_position(context.network, range.clone(), claims.chain(absent));
    (range.zip(claim_counts).zip(max_counts))
        .filter(|&((_, claim_count), _)| usize::from(claim_count) < ACCEPTANCE_QUORUM)
        .map(|((position, _), max_count)| (position, usize::from(max_count) < THRESHOLD))
}
