//! All requests for one rule under one policy version, which are worked off in pieces.

mod scheduling;
pub(super) mod version_1;

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    ReauditPost, ReauditStatus, RuleVersion, Start, list_gaps, merge_ranges,
};
use curlew_messages::maintenance::reshare::CampaignId;
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet};
use serde::{Deserialize, Serialize};

use super::PolicyHistory;
use super::attempt::{Attempt, Pace, Progress};
use super::blame::Blame;
use crate::maintenance::Context;
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::{Resharing, Scope};
use crate::maintenance::round::compute_retry_delay_ms;

/// The most positions in one job. A vote on all of them fits in a ledger entry.
const MAX_JOB_LENGTH: u64 = 1 << 17;
/// This many multiplications screen 16,384 payments of 2 keys against 100 keys, in about 100 MB.
const MAX_MULTIPLICATION_BUDGET: u64 = 40 << 14;
const MIN_MULTIPLICATION_BUDGET: u64 = MAX_MULTIPLICATION_BUDGET / 32;
const INITIAL_MULTIPLICATION_BUDGET: u64 = MAX_MULTIPLICATION_BUDGET / 4;
/// The budget doubles after a faster evaluation and halves after a slower one.
const TARGET_DURATION_MS: Range<u64> = 6000..12_000;
/// No new range is started while this many pieces wait for a retry.
const MAX_RETRY_COUNT: usize = 64;
/// The most disjoint ranges that requests can leave.
const MAX_REQUESTED_RANGE_COUNT: usize = 256;
/// A resharing that takes longer is cancelled, so that the rows that it moved get their verdicts.
const REPAIR_TIMEOUT_MS: u64 = 120_000;
/// How long an auditor that was silent is left out.
const SUSPICION_LIFETIME_MS: u64 = 60_000;

/// Positions without a verdict. No two pieces overlap, so a position is never evaluated twice.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Piece {
    range: Range<u64>,
    /// For a retry, the positions in `range` that remain.
    positions: Option<PositionSet>,
    /// The resharing that the retry waits for, until `due_ms` at most.
    repair: Option<CampaignId>,
    due_ms: u64,
    /// The number of consecutive jobs that gave no verdict.
    failure_count: u32,
}

impl Piece {
    fn count_positions(&self) -> u64 {
        self.positions.as_ref().map_or(self.range.end - self.range.start, |set| set.len() as u64)
    }

    /// Returns the part from `position` on, if there is one, and keeps the rest.
    fn split_off(&mut self, position: u64) -> Option<Self> {
        let range = position..std::mem::replace(&mut self.range.end, position);
        let select = |range: &Range<u64>| {
            self.positions.as_ref().map(|set| set.iter_range(range.clone()).collect())
        };
        let (kept, positions) = (select(&self.range), select(&range));
        self.positions = kept;
        (!range.is_empty()).then_some(Self { range, positions, ..*self })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    /// Its `pending` and `retry_count` are filled in by [`Self::get_status`].
    status: ReauditStatus,
    pub(super) start_time_ms: u64,
    /// By first position.
    waiting: BTreeMap<u64, Piece>,
    running: BTreeMap<JobId, (Piece, Attempt)>,
    /// Whether the waiting pieces get no job until the next request.
    is_cancelled: bool,
    last_job: Option<JobId>,
    /// Whether the latest job that ended gave no verdict and left positions pending.
    is_stalled: bool,
    /// Whether the task is from a version 1 snapshot and has had no verdict or request since. The two
    /// fields above then stay constant, so that a replay starts the jobs that release 0.1.0 did.
    has_fixed_rank: bool,
    multiplication_budget: u64,
    blame: Blame,
    /// The auditors that were silent, with the time until which they are left out.
    suspects: BTreeMap<AuditorId, u64>,
}

impl Task {
    pub(super) fn new(context: &Context<'_>, rule_version: RuleVersion) -> Self {
        let status = ReauditStatus {
            rule_version,
            requested: Vec::new(),
            pending: Vec::new(),
            start_height: context.now.height,
            verdict_count: 0,
            failure_count: 0,
            retry_count: 0,
            stranded_count: 0,
        };
        Self {
            status,
            start_time_ms: context.now.time_ms,
            waiting: BTreeMap::new(),
            running: BTreeMap::new(),
            is_cancelled: false,
            last_job: None,
            is_stalled: false,
            has_fixed_rank: false,
            multiplication_budget: INITIAL_MULTIPLICATION_BUDGET,
            blame: Blame::default(),
            suspects: BTreeMap::new(),
        }
    }

    pub(super) fn rule_version(&self) -> RuleVersion {
        self.status.rule_version
    }

    pub(super) fn running_job_count(&self) -> usize {
        self.running.len()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.is_cancelled || self.waiting.is_empty() && self.running.is_empty()
    }

    pub(super) fn get_status(&self) -> ReauditStatus {
        let pieces = || self.waiting.values().chain(self.running.values().map(|(piece, _)| piece));
        if self.is_cancelled {
            let retry_count = pieces().map(Piece::count_positions).sum();
            return ReauditStatus { retry_count, ..self.status.clone() };
        }
        ReauditStatus {
            pending: merge_ranges(pieces().map(|piece| piece.range.clone()).collect()),
            retry_count: pieces()
                .flat_map(|piece| &piece.positions)
                .map(|set| set.len() as u64)
                .sum(),
            ..self.status.clone()
        }
    }

    /// Takes on the positions of `range` that are neither decided nor pending, and all cancelled ones.
    pub(super) fn add_range(
        &mut self,
        context: &mut Context<'_>,
        range: Range<u64>,
    ) -> Result<(), String> {
        let Self { status: ReauditStatus { requested, rule_version, .. }, waiting, .. } = self;
        let gaps = list_gaps(requested, range.clone());
        if gaps.is_empty() && !self.is_cancelled {
            let (first, last) = (range.start, range.end - 1);
            return Err(format!(
                "positions {first} to {last} are already decided or pending for {rule_version}"
            ));
        }
        let merged = merge_ranges(requested.iter().cloned().chain([range]).collect());
        if merged.len() > MAX_REQUESTED_RANGE_COUNT {
            return Err(format!(
                "{rule_version} already has {MAX_REQUESTED_RANGE_COUNT} separate ranges"
            ));
        }
        (*requested, self.is_cancelled, self.has_fixed_rank) = (merged, false, false);
        waiting.extend(
            gaps.into_iter().map(|range| (range.start, Piece { range, ..Piece::default() })),
        );
        self.emit_status(context);
        Ok(())
    }

    fn emit_status(&self, context: &mut Context<'_>) {
        context.emit(MaintenanceEvent::ReauditAdvanced(Box::new(self.get_status())));
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: ReauditPost,
    ) {
        if let Some((_, attempt)) = self.running.get_mut(&job) {
            attempt.apply_post(context, auditor, post);
        }
    }

    pub(super) fn has_job(&self, job: JobId) -> bool {
        self.running.contains_key(&job)
    }

    pub(super) fn advance_jobs(&mut self, context: &mut Context<'_>, resharing: &mut Resharing) {
        let job_count = self.running.len();
        for (job, (mut piece, mut attempt)) in std::mem::take(&mut self.running) {
            let progress = attempt.advance(context, &mut self.blame);
            if let Some(remainder) = (attempt.range.end < piece.range.end)
                .then(|| piece.split_off(attempt.range.end))
                .flatten()
            {
                self.add_piece(remainder);
            }
            match progress {
                None => drop(self.running.insert(job, (piece, attempt))),
                Some(progress) => {
                    context.end_job(job);
                    self.record_progress(context, resharing, piece, progress);
                }
            }
        }
        if self.running.len() < job_count {
            self.emit_status(context);
        }
        let now_ms = context.now.time_ms;
        self.suspects.retain(|_, expiry_ms| now_ms < *expiry_ms);
        for piece in self.waiting.values_mut() {
            let is_over =
                |repair: &mut CampaignId| now_ms >= piece.due_ms || !resharing.is_running(*repair);
            if let Some(repair) = piece.repair.take_if(is_over) {
                resharing.cancel(repair);
                piece.due_ms = now_ms + get_retry_delay_ms(piece.failure_count);
            }
        }
    }

    /// Starts a job on the first piece that is ready, and returns whether there was one.
    pub(super) fn start_job(
        &mut self,
        context: &mut Context<'_>,
        resharing: &Resharing,
        policies: &PolicyHistory,
    ) -> bool {
        let now_ms = context.now.time_ms;
        let retry_count = self.waiting.values().filter(|piece| piece.positions.is_some()).count();
        let is_ready = |piece: &&Piece| {
            piece.due_ms <= now_ms
                && piece.repair.is_none()
                && (piece.positions.is_some() || retry_count < MAX_RETRY_COUNT)
        };
        let ready: Vec<_> =
            self.waiting.values().filter(is_ready).map(|piece| piece.range.clone()).collect();
        for Range { start, end } in ready {
            let (original_policy, policy_end) = policies.find_policy(start);
            let mut end = end.min(policy_end).min(start + MAX_JOB_LENGTH);
            match context.unsettled.iter().find(|batch| batch.positions.end > start) {
                Some(batch) if batch.positions.start > start => {
                    end = end.min(batch.positions.start)
                }
                Some(batch) => {
                    if batch.is_stuck(context.now) {
                        self.split_piece(start, end.min(batch.positions.end));
                    }
                    continue;
                }
                None => {}
            }
            let range = start..end;
            let Some(job) = context.start_job(Access::Read, vec![range.clone()]) else { continue };
            self.split_piece(start, end);
            let piece = self.waiting.remove(&start).expect("the piece is listed as ready");
            let start = Start {
                rule_version: self.rule_version(),
                original_policy,
                range,
                positions: piece.positions.clone(),
                losses: resharing.losses.clone(),
                multiplication_budget: self.multiplication_budget,
            };
            let attempt = Attempt::start(
                context,
                job,
                start,
                self.suspects.keys().copied().collect(),
                resharing.list_corrupt(),
            );
            self.running.insert(job, (piece, attempt));
            if !self.has_fixed_rank {
                self.last_job = Some(job);
            }
            return true;
        }
        false
    }

    fn split_piece(&mut self, start: u64, position: u64) {
        let remainder = self.waiting.get_mut(&start).and_then(|piece| piece.split_off(position));
        self.waiting.extend(remainder.map(|piece| (position, piece)));
    }

    /// Adds `piece`, joined with the following one if neither is a retry.
    fn add_piece(&mut self, mut piece: Piece) {
        let next = self.waiting.get(&piece.range.end);
        if let Some(next) =
            next.filter(|next| piece.positions.is_none() && next.positions.is_none())
        {
            let start = std::mem::replace(&mut piece.range.end, next.range.end);
            self.waiting.remove(&start);
        }
        self.waiting.insert(piece.range.start, piece);
    }

    fn record_progress(
        &mut self,
        context: &Context<'_>,
        resharing: &mut Resharing,
        mut piece: Piece,
        progress: Progress,
    ) {
        let Progress {
            verdict_count,
            failure_count,
            stranded_count,
            undecided,
            avoided,
            silent,
            pace,
        } = progress;
        let now_ms = context.now.time_ms;
        self.status.verdict_count += verdict_count;
        self.status.failure_count += failure_count;
        self.status.stranded_count += stranded_count;
        self.suspects
            .extend(silent.into_iter().map(|auditor| (auditor, now_ms + SUSPICION_LIFETIME_MS)));
        let may_shrink = self.multiplication_budget > MIN_MULTIPLICATION_BUDGET;
        self.multiplication_budget = adapt_budget(self.multiplication_budget, pace);

        self.has_fixed_rank &= verdict_count == 0;
        self.is_stalled = self.has_fixed_rank
            || verdict_count == 0 && undecided.as_ref().is_none_or(|it| !it.is_empty());
        piece.failure_count = if verdict_count == 0 { piece.failure_count + 1 } else { 0 };
        piece.due_ms = now_ms + get_retry_delay_ms(piece.failure_count);
        if let Some(undecided) = undecided {
            let Some((first, last)) = undecided.iter().next().zip(undecided.iter().last()) else {
                return;
            };
            (piece.range, piece.positions) = (first..last + 1, Some(undecided));
            // One liar can abort a committee forever, so the rows move to new committees. That would
            // only add to an overload, which a smaller job or a later attempt resolves.
            let is_overloaded = context.is_congested() || pace == Pace::Overloaded && may_shrink;
            if !is_overloaded {
                let (ranges, positions) = (vec![piece.range.clone()], piece.positions.clone());
                let scope = Scope {
                    ranges,
                    max_holder_count: COMMITTEE_SIZE as u8,
                    avoided,
                    positions,
                    deadline: None,
                };
                piece.repair = Some(resharing.request_repair(context, scope));
                piece.due_ms = now_ms + REPAIR_TIMEOUT_MS;
            }
        }
        self.add_piece(piece);
    }
}

/// Returns the budget after a job with `budget` ran at `pace`.
fn adapt_budget(budget: u64, pace: Pace) -> u64 {
    match pace {
        Pace::Overloaded => (budget / 4).max(MIN_MULTIPLICATION_BUDGET),
        // A small job takes as long as its rounds do, so only missed deadlines keep it small.
        Pace::Measured(duration_ms)
            if duration_ms < TARGET_DURATION_MS.start || budget < INITIAL_MULTIPLICATION_BUDGET =>
        {
            (budget * 2).min(MAX_MULTIPLICATION_BUDGET)
        }
        Pace::Measured(duration_ms) if duration_ms >= TARGET_DURATION_MS.end => {
            (budget / 2).max(INITIAL_MULTIPLICATION_BUDGET)
        }
        Pace::Measured(_) | Pace::Unknown => budget,
    }
}

/// The first few jobs without a verdict are repeated at once.
fn get_retry_delay_ms(failure_count: u32) -> u64 {
    match failure_count / 4 {
        0 => 0,
        exponent => compute_retry_delay_ms(exponent),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_rounds_alone_do_not_shrink_jobs_to_the_minimum() {
        for (pace, expected) in [
            (Pace::Measured(20_000), INITIAL_MULTIPLICATION_BUDGET),
            (Pace::Measured(1000), MAX_MULTIPLICATION_BUDGET),
            (Pace::Overloaded, MIN_MULTIPLICATION_BUDGET),
        ] {
            for first in [MIN_MULTIPLICATION_BUDGET, MAX_MULTIPLICATION_BUDGET] {
                assert_eq!((0..10).fold(first, |budget, _| adapt_budget(budget, pace)), expected);
            }
        }
    }
}
