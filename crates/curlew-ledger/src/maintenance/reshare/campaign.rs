//! A request to move rows, which is worked off in pieces of bounded size.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{
    CampaignId, CampaignStatus, Purpose, Selector, Start, Urgency,
};
use curlew_messages::maintenance::{Losses, PositionSet, TOTALS_START};
use serde::{Deserialize, Serialize};

use super::retry::{Retries, Strategy};
use super::window::Window;
use crate::maintenance::Context;

/// The most positions in one job. A claim of all of them still fits in an entry.
const MAX_PIECE_LENGTH: u64 = 3 << 19;
/// A campaign takes on no new range while this many pieces wait for a retry.
const MAX_RETRY_COUNT: usize = 1024;
const MAX_SPACING: u64 = 1000 * MAX_PIECE_LENGTH;

/// The rows that a campaign moves.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub(crate) ranges: Vec<Range<u64>>,
    /// A row moves if it has at most this many holders that are neither lost nor avoided.
    pub(crate) max_holder_count: u8,
    /// Auditors that get no new seat, in ascending order.
    pub(crate) avoided: Vec<AuditorId>,
    /// If present, only these rows move.
    pub(crate) positions: Option<PositionSet>,
    /// For a checkpoint's repair, a ledger time and the urgency of the jobs that start after it.
    pub(crate) deadline: Option<(u64, Urgency)>,
}

/// A range that one job attempts.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Piece {
    pub(super) range: Range<u64>,
    pub(super) max_holder_count: u8,
    pub(super) retries: Retries,
    exception_count: u64,
    /// The most rows whose tags have failed in one attempt.
    failed_tag_count: u64,
}

/// What one job achieved.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) is_complete: bool,
    pub(super) planned_count: u64,
    /// The positions that were cut off the end of the piece.
    pub(super) remainder: Option<Range<u64>>,
    pub(super) moved_count: u64,
    pub(super) exception_count: u64,
    pub(super) stranded_count: u64,
    pub(super) unverified_count: u64,
    pub(super) failed_tag_count: u64,
    /// Whether some of the moved rows have only 6 holders.
    pub(super) has_missing_seats: bool,
    pub(super) duration_ms: u64,
    /// The time that two thirds of the auditors took for the job's rounds.
    pub(super) majority_ms: u64,
    /// The firms that may have made planned rows fail, each with the number of firms that name it.
    pub(super) named_firms: BTreeMap<FirmId, u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Campaign {
    pub(super) status: CampaignStatus,
    pub(super) scope: Scope,
    /// The losses that the campaign repairs.
    pub(super) losses: Losses,
    start_height: u64,
    /// The expected number of positions for each row that moves, in thousandths.
    spacing: u64,
    /// The ranges not yet attempted, fewest holders first.
    untried: VecDeque<Piece>,
    retries: Vec<Piece>,
    /// By pass, the sum of [`Piece::failed_tag_count`]. A later pass checks the same rows again.
    failed_tag_counts: BTreeMap<u8, u64>,
    was_last_piece_stalled: bool,
    pub(super) window: Window,
    /// Whether a range had more rows than a job moves. Only then does the window limit the jobs.
    has_full_jobs: bool,
    pub(super) running_job_count: usize,
    pub(super) last_start_height: u64,
}

impl Piece {
    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Campaign {
    /// Makes a pass over the scope for each holder count from `min_holder_count` on.
    pub(super) fn new(
        context: &Context<'_>,
        id: CampaignId,
        purpose: Purpose,
        scope: Scope,
        losses: Losses,
        min_holder_count: u8,
    ) -> Self {
        let first_count =
            min_holder_count.clamp(THRESHOLD as u8, scope.max_holder_count.max(THRESHOLD as u8));
        let passes = (first_count..=scope.max_holder_count).flat_map(|max_holder_count| {
            scope.ranges.iter().filter(|range| !range.is_empty()).map(move |range| Piece {
                range: range.clone(),
                max_holder_count,
                retries: Retries::default(),
                exception_count: 0,
                failed_tag_count: 0,
            })
        });
        let untried: VecDeque<_> = passes.collect();
        // Each auditor of a loss or drain holds 7 in `auditor_count` of the rows.
        let spacing = match &purpose {
            Purpose::Loss(auditors) | Purpose::Drain(auditors) => {
                1000 * context.network.auditors().count() / (auditors.len().max(1) * COMMITTEE_SIZE)
            }
            Purpose::Refresh => 1000,
            _ => MAX_SPACING as usize,
        };
        let spacing = (spacing as u64).max(1000);
        let status = CampaignStatus {
            id,
            purpose,
            position_count: untried.iter().map(Piece::len).sum(),
            finished_position_count: 0,
            moved_count: 0,
            exception_count: 0,
            stranded_count: 0,
            unverified_count: 0,
            failed_tag_count: 0,
            start_time_ms: context.now.time_ms,
            end_time_ms: None,
        };
        let (start_height, retries) = (context.now.height, Vec::new());
        Self {
            status,
            scope,
            losses,
            start_height,
            spacing,
            untried,
            retries,
            failed_tag_counts: BTreeMap::new(),
            was_last_piece_stalled: false,
            window: Window::default(),
            has_full_jobs: false,
            running_job_count: 0,
            last_start_height: 0,
        }
    }

    /// Makes the first attempt at each piece omit `firm`.
    pub(super) fn omit_firm_first(&mut self, firm: FirmId) {
        self.untried.iter_mut().for_each(|piece| piece.retries.strategy = Strategy::Omitting(firm));
    }

    pub(super) fn is_finished(&self) -> bool {
        self.untried.is_empty() && self.retries.is_empty() && self.running_job_count == 0
    }

    /// Whether every claimed row has moved. While 4 firms have an absent auditor the campaign still
    /// does not finish, because those auditors could hold further rows.
    pub(super) fn has_moved_claimed_rows(&self) -> bool {
        let has_moved =
            |piece: &Piece| piece.retries.attempt_count > 0 && piece.exception_count == 0;
        self.untried.is_empty() && self.running_job_count == 0 && self.retries.iter().all(has_moved)
    }

    pub(super) fn has_room_for_job(&self) -> bool {
        !self.has_full_jobs || self.running_job_count < self.window.get_job_count()
    }

    /// Whether a checkpoint waits for the campaign.
    pub(super) fn has_deadline(&self) -> bool {
        self.scope.deadline.is_some()
    }

    /// Whether the campaign runs even while the network is congested.
    pub(super) fn is_urgent(&self) -> bool {
        !matches!(self.status.purpose, Purpose::MissingSeats | Purpose::Refresh)
    }

    /// Lower runs first: a request, then the fewest holders.
    pub(super) fn get_priority(&self) -> (bool, u8) {
        let pieces = self.untried.front().into_iter().chain(&self.retries);
        let holder_count = pieces.map(|piece| piece.max_holder_count).min();
        (self.status.purpose != Purpose::Request, holder_count.unwrap_or(u8::MAX))
    }

    /// Removes and returns a due piece for which `lock` returns a value.
    pub(super) fn take_piece<T>(
        &mut self,
        context: &mut Context<'_>,
        flow_start: u64,
        mut lock: impl FnMut(&mut Context<'_>, &Piece) -> Option<T>,
    ) -> Option<(Piece, T)> {
        while self.split_next_piece(context, flow_start) {}
        let is_settled = |context: &Context<'_>, piece: &Piece| {
            let overlaps =
                |other: &Range<u64>| other.start < piece.range.end && piece.range.start < other.end;
            !context.unsettled.iter().any(|batch| overlaps(&batch.positions))
        };
        let mut try_piece = |piece: &Piece| {
            (piece.retries.due_ms <= context.now.time_ms && is_settled(context, piece))
                .then(|| lock(context, piece))?
        };
        // Stalled pieces take turns with new ones, so that neither kind can starve the other.
        let find_retry = |try_piece: &mut dyn FnMut(&Piece) -> Option<T>, is_stalled| {
            let retries = self.retries.iter().enumerate();
            let mut retries = retries.filter(|(_, it)| it.retries.is_stalled() == is_stalled);
            retries.find_map(|(index, piece)| Some((Some(index), try_piece(piece)?)))
        };
        let untried = self.untried.front().filter(|_| self.retries.len() < MAX_RETRY_COUNT);
        let is_stalled_first = !self.was_last_piece_stalled;
        let (index, job) = find_retry(&mut try_piece, false)
            .or_else(|| is_stalled_first.then(|| find_retry(&mut try_piece, true))?)
            .or_else(|| Some((None, try_piece(untried?)?)))
            .or_else(|| (!is_stalled_first).then(|| find_retry(&mut try_piece, true))?)?;
        let piece = index.map(|it| self.retries.remove(it)).or_else(|| self.untried.pop_front())?;
        self.was_last_piece_stalled = piece.retries.is_stalled();
        Some((piece, job))
    }

    /// Cuts the first untried range to the size of a job, and returns whether that piece was set
    /// aside because it is a stuck batch. The range after it is then not cut yet.
    fn split_next_piece(&mut self, context: &Context<'_>, flow_start: u64) -> bool {
        let Some(Range { start, end }) = self.untried.front().map(|piece| piece.range.clone())
        else {
            return false;
        };
        let has_flows = start >= flow_start;
        let mut split = end.min(
            start
                + (self.window.get_row_count(context.network, has_flows) * self.spacing / 1000)
                    .min(MAX_PIECE_LENGTH),
        );
        self.has_full_jobs |= split < end;
        if !has_flows {
            split = split.min(flow_start);
        }
        let stuck = (context.unsettled.iter())
            .find(|batch| batch.positions.end > start && batch.is_stuck(context.now));
        let starts_stuck = stuck.is_some_and(|batch| batch.positions.start <= start);
        if let Some(Range { start, end }) = stuck.map(|batch| &batch.positions) {
            split = split.min(if starts_stuck { *end } else { *start });
        }
        if split < end {
            let first = Piece { range: start..split, ..self.untried[0].clone() };
            self.untried[0].range.start = split;
            self.untried.push_front(first);
        }
        let is_set_aside = starts_stuck && self.retries.len() < MAX_RETRY_COUNT;
        self.retries.extend(self.untried.pop_front_if(|_| is_set_aside));
        is_set_aside
    }

    pub(super) fn create_start(&self, piece: &Piece, losses: &Losses, flow_start: u64) -> Start {
        let Scope { avoided, positions, .. } = &self.scope;
        let selector = Selector {
            max_holder_count: piece.max_holder_count,
            max_generation: self.start_height,
            losses: losses.iter().chain(self.losses.iter()).collect(),
            avoided: avoided.clone(),
            positions: positions.as_ref().map(|set| set.iter_range(piece.range.clone()).collect()),
        };
        // Flows are dropped at checkpoint boundaries, which can come to lie inside a retried piece.
        let has_flows = piece.range.end > flow_start.min(TOTALS_START);
        Start { range: piece.range.clone(), selector, has_flows }
    }

    /// Takes back the `piece` of a preempted job. Its attempt does not count.
    pub(super) fn return_piece(&mut self, piece: Piece) {
        self.running_job_count -= 1;
        self.retries.push(piece);
    }

    /// Records the end of a job on `piece`, and schedules a retry unless it is complete.
    pub(super) fn record_progress(
        &mut self,
        context: &Context<'_>,
        mut piece: Piece,
        progress: &Progress,
    ) {
        if progress.moved_count > 0 {
            self.window.record_job(progress.majority_ms);
        }
        if let Some(range) = progress.remainder.clone() {
            self.has_full_jobs = true;
            self.untried.push_front(Piece {
                range,
                exception_count: 0,
                failed_tag_count: 0,
                ..piece.clone()
            });
        }
        if piece.retries.attempt_count == 0 && progress.remainder.is_some() | progress.is_complete {
            let spacing = 1000 * piece.len() / progress.planned_count.max(1);
            self.spacing = spacing.clamp(1000, MAX_SPACING);
        }
        let status = &mut self.status;
        status.moved_count += progress.moved_count;
        status.unverified_count += progress.unverified_count;
        let new_count = progress.failed_tag_count.saturating_sub(piece.failed_tag_count);
        let pass_count = self.failed_tag_counts.entry(piece.max_holder_count).or_default();
        piece.failed_tag_count += new_count;
        *pass_count += new_count;
        status.failed_tag_count = status.failed_tag_count.max(*pass_count);
        // The last pass covers all rows of the earlier ones, which therefore give up soon.
        let is_last_pass = piece.max_holder_count == self.scope.max_holder_count;
        let exception_count = if is_last_pass { progress.exception_count } else { 0 };
        status.exception_count = status.exception_count - piece.exception_count + exception_count;
        if progress.is_complete || !is_last_pass && piece.retries.failure_count > 0 {
            status.finished_position_count += piece.len();
            status.stranded_count += if is_last_pass { progress.stranded_count } else { 0 };
            return;
        }
        piece.exception_count = exception_count;
        // A checkpoint or a re-audit waits for a request, and has its own reason to avoid an auditor.
        let is_request = status.purpose == Purpose::Request;
        let count_prior_strikes = |firm| {
            let mut avoided = self.scope.avoided.iter().map(|&id| context.network.get_firm(id));
            u32::from(is_request) + u32::from(is_request && avoided.any(|it| it == Some(firm)))
        };
        piece.retries.record_attempt(context.now.time_ms, progress, count_prior_strikes);
        self.retries.push(piece);
    }
}
