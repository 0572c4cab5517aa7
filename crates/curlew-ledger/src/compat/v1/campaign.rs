//! A campaign in a version 1 snapshot. Beside a stuck checkpoint, it keeps the rules of release 0.1.0 for
//! jobs that move no row. Without one, it is idle only if all its remaining ranges lie in batches that lack
//! a verdict; any other starts a job, and the replay then refuses the upgrade.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::reshare::{CampaignId, CampaignStatus, Purpose, Selector, Start};
use curlew_messages::maintenance::{JobId, Losses};
use serde::{Deserialize, Serialize};

use super::{ReshareDetails, ReshareTask, Scope, Window};
use crate::maintenance::Context;
use crate::maintenance::jobs::Access;

const MAX_PIECE_LENGTH: u64 = 3 << 19;
const MAX_SPACING: u64 = 1000 * MAX_PIECE_LENGTH;
const MAX_RETRY_COUNT: usize = 1024;
/// The rows that one auditor receives in a job of the full size, which has [`UNITS_PER_JOB`].
const FULL_JOB_ROW_COUNT: u64 = 10_240;
const UNITS_PER_JOB: usize = 4;
const MIN_JOB_COUNT: usize = 2;
const MAX_STARVED_BLOCK_COUNT: u64 = 600;
const STALL_FAILURE_COUNT: u32 = 4;
/// The attempts that name a firm before one omits it.
const OMISSION_SCORE: u32 = 3;
const MIN_RETRY_DELAY_MS: u64 = 250;
const MAX_RETRY_DELAY_MS: u64 = 60_000;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Strategy {
    #[default]
    Normal,
    Omitting(FirmId),
    Lenient,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::maintenance::reshare) struct Piece {
    pub(crate) range: Range<u64>,
    max_holder_count: u8,
    attempt_count: u32,
    failure_count: u32,
    strategy: Strategy,
    due_ms: u64,
    scores: BTreeMap<FirmId, [u32; 2]>,
    has_suspect: bool,
    exception_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::maintenance::reshare) struct Campaign {
    pub(crate) status: CampaignStatus,
    scope: Scope,
    pub(crate) losses: Losses,
    start_height: u64,
    spacing: u64,
    untried: Vec<Piece>,
    retries: Vec<Piece>,
    was_last_piece_stalled: bool,
    window_unit_count: usize,
    has_full_jobs: bool,
    running_job_count: usize,
    last_start_height: u64,
}

/// What the claims of a job that moves no row have shown.
#[derive(Default)]
pub(in crate::maintenance::reshare) struct ClaimSummary {
    pub(crate) is_complete: bool,
    /// The rows that absent auditors could complete.
    pub(crate) exception_count: u64,
    pub(crate) stranded_count: u64,
}

impl Piece {
    pub(crate) fn omits_firm(&self, firm: Option<FirmId>) -> bool {
        firm.map(Strategy::Omitting) == Some(self.strategy)
    }

    pub(crate) fn is_lenient(&self) -> bool {
        self.strategy == Strategy::Lenient
    }

    fn count_positions(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn is_stalled(&self) -> bool {
        self.failure_count >= STALL_FAILURE_COUNT
    }

    /// Schedules the attempt after the job that ran during `times_ms`.
    fn schedule_retry(&mut self, times_ms: Range<u64>) {
        self.attempt_count += 1;
        self.failure_count += 1;
        let backoff_ms = MIN_RETRY_DELAY_MS << (self.failure_count / 2).min(16);
        let min_delay_ms = if self.is_stalled() { times_ms.end - times_ms.start } else { 0 };
        self.due_ms = times_ms.end + backoff_ms.min(MAX_RETRY_DELAY_MS).max(min_delay_ms);
        self.has_suspect = false;
        let worst = self.scores.iter().max_by_key(|&(_, score)| score);
        self.strategy = match (self.strategy, worst.filter(|(_, it)| it[0] >= OMISSION_SCORE)) {
            (Strategy::Normal | Strategy::Lenient, Some((&firm, _)))
                if !self.is_stalled() || self.strategy == Strategy::Normal =>
            {
                self.scores.remove(&firm);
                Strategy::Omitting(firm)
            }
            (Strategy::Normal | Strategy::Omitting(_), _) if self.failure_count >= 2 => {
                Strategy::Lenient
            }
            _ => Strategy::Normal,
        };
    }
}

impl Campaign {
    /// Creates the repair of `scope` for a checkpoint.
    pub(crate) fn from_request(context: &Context<'_>, id: CampaignId, scope: Scope) -> Self {
        let ranges = scope.ranges.iter().filter(|range| !range.is_empty()).cloned();
        let max_holder_count = scope.max_holder_count;
        let untried = Vec::from_iter(ranges.map(|range| Piece {
            range,
            max_holder_count,
            ..Piece::default()
        }));
        let position_count = untried.iter().map(Piece::count_positions).sum();
        let status = CampaignStatus::new(id, Purpose::Request, position_count, context.now.time_ms);
        Self {
            status,
            scope,
            losses: Losses::default(),
            start_height: context.now.height,
            spacing: MAX_SPACING,
            untried,
            retries: Vec::new(),
            was_last_piece_stalled: false,
            window_unit_count: MIN_JOB_COUNT * UNITS_PER_JOB,
            has_full_jobs: false,
            running_job_count: 0,
            last_start_height: context.now.height,
        }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.untried.is_empty() && self.retries.is_empty() && self.running_job_count == 0
    }

    pub(crate) fn has_moved_claimed_rows(&self) -> bool {
        let has_moved = |piece: &Piece| piece.attempt_count > 0 && piece.exception_count == 0;
        self.untried.is_empty() && self.running_job_count == 0 && self.retries.iter().all(has_moved)
    }

    /// Returns the key that orders the starts of jobs at `height`. Its first part is `u64::MAX` unless they
    /// precede those of re-audits.
    pub(crate) fn get_priority(&self, height: u64) -> (u64, bool, u8) {
        let rank = match self.last_start_height {
            _ if self.scope.deadline.is_some() => 0,
            last_height if height - last_height > MAX_STARVED_BLOCK_COUNT => last_height,
            _ => u64::MAX,
        };
        let pieces = self.untried.first().into_iter().chain(&self.retries);
        let holder_count = pieces.map(|piece| piece.max_holder_count).min();
        (rank, self.status.purpose != Purpose::Request, holder_count.unwrap_or(u8::MAX))
    }

    /// Takes back the `piece` of a cancelled job.
    pub(crate) fn return_piece(&mut self, piece: Piece) {
        self.running_job_count -= 1;
        self.retries.push(piece);
    }

    /// Removes a due piece, and returns it with its new job.
    pub(crate) fn take_piece(
        &mut self,
        context: &mut Context<'_>,
        flow_start: u64,
    ) -> Option<(Piece, JobId)> {
        let max_job_count = (self.window_unit_count / UNITS_PER_JOB).max(MIN_JOB_COUNT);
        let is_urgent = !matches!(self.status.purpose, Purpose::MissingSeats | Purpose::Refresh);
        if self.has_full_jobs && self.running_job_count >= max_job_count
            || !is_urgent && context.is_congested()
        {
            return None;
        }
        while self.split_first_piece(context, flow_start) {}
        let list_retries = |is_stalled, is_included| {
            let retries = self.retries.iter().enumerate().map(|(index, it)| (Some(index), it));
            retries.filter(move |(_, piece)| is_included && piece.is_stalled() == is_stalled)
        };
        let untried = self.untried.first().filter(|_| self.retries.len() < MAX_RETRY_COUNT);
        let (now, unsettled) = (context.now, &context.main_path.unsettled);
        let is_settled = |range: &Range<u64>| {
            !unsettled
                .iter()
                .any(|it| it.positions.start < range.end && range.start < it.positions.end)
        };
        let (index, job) = list_retries(false, true)
            .chain(list_retries(true, !self.was_last_piece_stalled))
            .chain(untried.map(|piece| (None, piece)))
            .chain(list_retries(true, self.was_last_piece_stalled))
            .filter(|(_, piece)| piece.due_ms <= now.time_ms && is_settled(&piece.range))
            .find_map(|(index, piece)| {
                Some((index, context.start_job(Access::Write, vec![piece.range.clone()])?))
            })?;
        let piece = index.map_or_else(|| self.untried.remove(0), |it| self.retries.remove(it));
        self.running_job_count += 1;
        (self.was_last_piece_stalled, self.last_start_height) = (piece.is_stalled(), now.height);
        Some((piece, job))
    }

    /// Cuts the first untried range to the size of a job. Returns whether that piece is a stuck batch, and
    /// has moved to the retries.
    fn split_first_piece(&mut self, context: &Context<'_>, flow_start: u64) -> bool {
        let Some(first) = self.untried.first_mut() else { return false };
        let (network, &Range { start, end }) = (context.network, &first.range);
        let member_count = network.genesis().members.len() as u64;
        let size_factor = if start >= flow_start { 1 + member_count.div_ceil(5) } else { 1 };
        let unit_count = (self.window_unit_count / MIN_JOB_COUNT).min(UNITS_PER_JOB) as u64;
        let row_count = FULL_JOB_ROW_COUNT * unit_count / UNITS_PER_JOB as u64
            * network.auditors().count() as u64
            / COMMITTEE_SIZE as u64
            / size_factor;
        let mut split = end.min(start + (row_count * self.spacing / 1000).min(MAX_PIECE_LENGTH));
        self.has_full_jobs |= split < end;
        if start < flow_start {
            split = split.min(flow_start);
        }
        let stuck = (context.unsettled.iter())
            .find(|batch| batch.positions.end > start && batch.is_stuck(context.now));
        let starts_stuck = stuck.is_some_and(|batch| batch.positions.start <= start);
        if let Some(batch) = stuck {
            split =
                split.min(if starts_stuck { batch.positions.end } else { batch.positions.start });
        }
        if split < end {
            let piece = Piece { range: start..split, ..first.clone() };
            first.range.start = split;
            self.untried.insert(0, piece);
        }
        let is_deferred = starts_stuck && self.retries.len() < MAX_RETRY_COUNT;
        self.retries.extend(is_deferred.then(|| self.untried.remove(0)));
        is_deferred
    }

    pub(crate) fn create_start(&self, piece: &Piece, losses: &Losses, flow_start: u64) -> Start {
        let selector = Selector {
            max_holder_count: piece.max_holder_count,
            max_generation: self.start_height,
            losses: losses.iter().chain(self.losses.iter()).collect(),
            avoided: self.scope.avoided.clone(),
            positions: (self.scope.positions.as_ref())
                .map(|set| set.iter_range(piece.range.clone()).collect()),
        };
        Start { range: piece.range.clone(), selector, has_flows: piece.range.end > flow_start }
    }

    /// Records the job on `piece` that ran during `times_ms`.
    pub(crate) fn record_job(
        &mut self,
        times_ms: Range<u64>,
        mut piece: Piece,
        ClaimSummary { is_complete, exception_count, stranded_count }: ClaimSummary,
    ) {
        self.running_job_count -= 1;
        if is_complete && piece.attempt_count == 0 {
            self.spacing = (1000 * piece.count_positions()).clamp(1000, MAX_SPACING);
        }
        // The last pass covers all rows of the earlier ones, which therefore have only one retry.
        let is_last_pass = piece.max_holder_count == self.scope.max_holder_count;
        let exception_count = if is_last_pass { exception_count } else { 0 };
        self.status.exception_count += exception_count;
        self.status.exception_count -=
            std::mem::replace(&mut piece.exception_count, exception_count);
        if is_complete || !is_last_pass && piece.failure_count > 0 {
            self.status.finished_position_count += piece.count_positions();
            self.status.stranded_count += if is_last_pass { stranded_count } else { 0 };
        } else {
            piece.schedule_retry(times_ms);
            self.retries.push(piece);
        }
    }
}

impl From<Campaign> for super::Campaign {
    fn from(old: Campaign) -> Self {
        let create_task = |Piece { range, max_holder_count, .. }| {
            ReshareTask::new(range, ReshareDetails::new(max_holder_count))
        };
        Self {
            status: CampaignStatus { exception_count: 0, ..old.status },
            scope: old.scope,
            losses: old.losses,
            start_height: old.start_height,
            spacing: old.spacing,
            untried: old.untried.into_iter().map(create_task).collect(),
            retries: old.retries.into_iter().map(create_task).collect(),
            failed_tag_counts: BTreeMap::new(),
            was_last_task_stalled: false,
            window: Window::default(),
            has_full_jobs: old.has_full_jobs,
            running_job_count: old.running_job_count,
            last_start_ms: 0,
            failed_job_count: 0,
            sum_check_due_ms: 0,
            early_pass_count: 0,
            last_start_height: old.last_start_height,
        }
    }
}
