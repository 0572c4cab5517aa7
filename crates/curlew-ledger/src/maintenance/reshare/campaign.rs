//! A request to move rows, divided into range tasks of bounded size.

#[path = "../../compat/v1/campaign.rs"]
pub(super) mod version_1;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{
    CampaignId, CampaignStatus, Purpose, RepairMode, Selector, Start,
};
use curlew_messages::maintenance::{Losses, PositionSet, TOTALS_START};
use serde::{Deserialize, Serialize};

use super::compat::drains::DrainRepetition;
use super::task::{ReshareDetails, ReshareTask, Strategy};
use super::window::{Window, count_rows};
use crate::maintenance::Context;

/// The most positions in one job. A claim of all of them still fits in an entry.
pub(super) const MAX_PIECE_LENGTH: u64 = 3 << 19;
/// A campaign takes on no new range while this many tasks wait for a retry.
const MAX_RETRY_COUNT: usize = 1024;
const MAX_SPACING: u64 = 1000 * MAX_PIECE_LENGTH;
/// The most censuses of a task's stranded rows. They repeat while the history of its range is unknown.
const MAX_CENSUS_COUNT: u32 = 4;
/// Each of them waits this much longer than the previous one.
const CENSUS_DELAY_STEP_MS: u64 = 2000;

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
    /// For a checkpoint's repair, a ledger time and the repair mode of the jobs that start after it.
    pub(crate) deadline: Option<(u64, RepairMode)>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(crate) repetition: DrainRepetition,
}

/// What one job achieved.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) is_complete: bool,
    pub(super) planned_count: u64,
    /// Whether the job has moved at least half of the rows that it was sized for.
    pub(super) is_full: bool,
    pub(super) has_failed_sums: bool,
    /// The positions that were cut off the end of the task.
    pub(super) remainder: Option<ReshareTask>,
    pub(super) moved_count: u64,
    pub(super) moved: PositionSet,
    /// The rows that have stayed because their shares give two values with valid tags.
    pub(super) conflicting: PositionSet,
    pub(super) exception_count: u64,
    pub(super) stranded_count: u64,
    /// Whether `stranded_count` may rest on false claims that a census can refute.
    pub(super) needs_census: bool,
    pub(super) unverified_count: u64,
    pub(super) failed_tag_count: u64,
    /// Whether some of the moved rows have only 6 holders.
    pub(super) has_missing_seats: bool,
    pub(super) duration_ms: u64,
    /// The time that two thirds of the auditors took for the job's rounds.
    pub(super) majority_ms: u64,
    /// The firms that may have made planned rows fail, each with the number of firms that name it.
    pub(super) named_firms: BTreeMap<FirmId, u32>,
    /// The firms among which one has sent a wrong value for rows with 5 holders, the likeliest last.
    pub(super) inconsistent_firms: Vec<FirmId>,
    /// The pairs of firms that can be the liars of a row with 6 or 7 holders, the likeliest last.
    pub(super) inconsistent_pairs: Vec<[FirmId; 2]>,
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
    untried: VecDeque<ReshareTask>,
    retries: Vec<ReshareTask>,
    /// By pass, the sum of [`ReshareDetails::failed_tag_count`]. A later pass checks the same rows again.
    failed_tag_counts: BTreeMap<u8, u64>,
    was_last_task_stalled: bool,
    pub(super) window: Window,
    /// Whether a range had more rows than a job moves. Only then does the window limit the jobs.
    pub(super) has_full_jobs: bool,
    pub(super) running_job_count: usize,
    pub(super) last_start_height: u64,
    /// The confirmed time at that height.
    pub(super) last_start_ms: u64,
    /// The jobs that have failed to move any of their rows since the last one that moved a row.
    #[serde(with = "curlew_messages::codec::since_v3")]
    failed_job_count: u64,
    /// The ledger time from which jobs have a sum check again.
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(super) sum_check_due_ms: u64,
    /// The passes that [`Self::add_early_passes`] has added.
    #[serde(with = "curlew_messages::codec::since_v4")]
    early_pass_count: u8,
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
            scope.ranges.iter().filter(|range| !range.is_empty()).map(move |range| {
                ReshareTask::new(range.clone(), ReshareDetails::new(max_holder_count))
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
        let position_count = untried.iter().map(ReshareTask::len).sum();
        let status = CampaignStatus::new(id, purpose, position_count, context.now.time_ms);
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
            was_last_task_stalled: false,
            window: Window::default(),
            has_full_jobs: false,
            running_job_count: 0,
            last_start_height: 0,
            last_start_ms: context.now.confirmed_ms,
            failed_job_count: 0,
            sum_check_due_ms: 0,
            early_pass_count: 0,
        }
    }

    /// Makes the first attempt at each task exclude `firm`.
    pub(super) fn exclude_firm_first(&mut self, firm: FirmId) {
        self.untried
            .iter_mut()
            .for_each(|task| task.details.strategy = Strategy::ExcludeFirm(firm));
    }

    pub(super) fn is_finished(&self) -> bool {
        self.untried.is_empty() && self.retries.is_empty() && self.running_job_count == 0
    }

    /// Whether every range has had a job, and no job is running.
    pub(super) fn has_only_retries(&self) -> bool {
        self.untried.is_empty() && self.running_job_count == 0
    }

    /// Makes a campaign that began with one pass have `pass_count` passes before it, over its untried ranges.
    pub(super) fn add_early_passes(&mut self, pass_count: u8) {
        let last_pass = self.scope.max_holder_count;
        while self.early_pass_count < pass_count {
            self.early_pass_count += 1;
            let details = ReshareDetails::new(last_pass - self.early_pass_count);
            let tasks = self.untried.iter().filter(|it| it.details.max_holder_count == last_pass);
            for range in Vec::from_iter(tasks.rev().map(|task| task.range.clone())) {
                self.status.position_count += range.end - range.start;
                self.untried.push_front(ReshareTask::new(range, details.clone()));
            }
        }
    }

    /// Adds `ranges` to the last pass of a campaign, and makes it select the generations up to this block.
    pub(super) fn add_ranges(&mut self, context: &Context<'_>, ranges: Vec<Range<u64>>) {
        self.start_height = context.now.height;
        for range in ranges {
            let contains_range = |task: &ReshareTask| {
                task.details.max_holder_count == self.scope.max_holder_count
                    && task.range.start <= range.start
                    && range.end <= task.range.end
            };
            if !self.untried.iter().chain(&self.retries).any(contains_range) {
                self.status.position_count += range.end - range.start;
                let details = ReshareDetails::new(self.scope.max_holder_count);
                self.untried.push_back(ReshareTask::new(range, details));
            }
        }
    }

    /// Whether every claimed row has moved. The campaign still does not finish while the absent auditors
    /// could be all holders of a further row.
    pub(super) fn has_moved_claimed_rows(&self) -> bool {
        let has_moved =
            |task: &ReshareTask| task.retry.attempt_count > 0 && task.details.exception_count == 0;
        self.has_only_retries() && self.retries.iter().all(has_moved)
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.untried.is_empty() && self.retries.iter().any(|task| task.retry.failure_count > 0)
    }

    pub(super) fn has_room_for_job(&self) -> bool {
        !self.has_full_jobs || self.running_job_count < self.window.get_job_count()
    }

    /// Whether a checkpoint waits for the campaign.
    pub(super) fn has_deadline(&self) -> bool {
        self.scope.deadline.is_some()
    }

    /// Whether the deadline of a checkpoint's repair has passed at `now_ms`.
    pub(super) fn is_overdue(&self, now_ms: u64) -> bool {
        self.scope.deadline.is_some_and(|(time_ms, _)| now_ms >= time_ms)
    }

    /// Makes every retry due at `now_ms`.
    pub(super) fn reset_retry_delays(&mut self, now_ms: u64) {
        self.retries.iter_mut().for_each(|task| task.retry.due_ms = now_ms);
    }

    /// Whether the campaign runs even while the network is congested.
    pub(super) fn is_urgent(&self) -> bool {
        !matches!(self.status.purpose, Purpose::MissingSeats | Purpose::Refresh)
            || self.get_priority().1 < self.scope.max_holder_count
    }

    /// Whether a task that overlaps `range` has repeatedly moved nothing.
    pub(super) fn has_failing_task(&self, range: &Range<u64>) -> bool {
        let mut failing = self.retries.iter().filter(|task| task.retry.failure_count > 1);
        failing.any(|task| task.range.start < range.end && range.start < task.range.end)
    }

    /// Returns the key by which starved campaigns are ordered. Many campaigns can retry the same row that
    /// cannot move, and one that makes progress must not wait for all of them before each job.
    pub(super) fn get_queue_key(&self, context: &Context<'_>) -> u64 {
        if context.network.protocol().schedules_campaigns_fairly {
            let penalty_ms = context
                .network
                .protocol()
                .max_campaign_penalty_ms
                .min(self.failed_job_count * context.network.protocol().failed_job_penalty_ms);
            return self.last_start_ms + penalty_ms;
        }
        if self.untried.is_empty() { self.last_start_height } else { self.start_height }
    }

    /// Lower runs first: a request, then the fewest holders.
    pub(super) fn get_priority(&self) -> (bool, u8) {
        let tasks = self.untried.front().into_iter().chain(&self.retries);
        let holder_count = tasks.map(|task| task.details.max_holder_count).min();
        (self.status.purpose != Purpose::Request, holder_count.unwrap_or(u8::MAX))
    }

    /// Removes and returns a due task for which `lock` returns a value. A new one is sized for at most
    /// `max_share_count` shares of each auditor.
    pub(super) fn take_task<T>(
        &mut self,
        context: &mut Context<'_>,
        flow_start: u64,
        max_share_count: u64,
        mut lock: impl FnMut(&mut Context<'_>, &ReshareTask) -> Option<T>,
    ) -> Option<(ReshareTask, T)> {
        while self.split_next_task(context, flow_start, max_share_count) {}
        let main_path = context.main_path;
        let may_have_rows = |ReshareTask { range, details, .. }: &ReshareTask| {
            main_path.count_undecided(range).is_some_and(|count| {
                count == 0 || !details.awaits_verdicts || count != details.undecided_count
            })
        };
        let mut try_task = |task: &ReshareTask| {
            (task.retry.is_due(context.now.time_ms) && may_have_rows(task))
                .then(|| lock(context, task))?
        };
        // Stalled tasks take turns with new ones, so that neither kind can starve the other.
        let find_retry = |try_task: &mut dyn FnMut(&ReshareTask) -> Option<T>, is_stalled| {
            let retries = self.retries.iter().enumerate();
            let mut retries = retries.filter(|(_, it)| it.is_stalled() == is_stalled);
            retries.find_map(|(index, task)| Some((Some(index), try_task(task)?)))
        };
        let untried = self.untried.front().filter(|_| self.has_room_for_retry());
        let is_stalled_first = !self.was_last_task_stalled;
        let (index, job) = find_retry(&mut try_task, false)
            .or_else(|| is_stalled_first.then(|| find_retry(&mut try_task, true))?)
            .or_else(|| Some((None, try_task(untried?)?)))
            .or_else(|| (!is_stalled_first).then(|| find_retry(&mut try_task, true))?)?;
        let mut task =
            index.map(|it| self.retries.remove(it)).or_else(|| self.untried.pop_front())?;
        task.details.undecided_count = main_path.count_undecided(&task.range)?;
        task.details.awaits_verdicts = false;
        self.was_last_task_stalled = task.is_stalled();
        Some((task, job))
    }

    /// The stuck batches bound the tasks that await verdicts, which therefore do not count.
    fn has_room_for_retry(&self) -> bool {
        self.retries.iter().filter(|it| !it.details.awaits_verdicts).count() < MAX_RETRY_COUNT
    }

    /// Whether only transactions without a verdict keep the campaign from finishing.
    pub(super) fn awaits_only_verdicts(&self) -> bool {
        self.has_only_retries()
            && !self.retries.is_empty()
            && self.retries.iter().all(|task| task.details.awaits_verdicts)
    }

    /// Splits the first untried task at the size of a job. Returns whether it lies in a stuck batch and
    /// has moved to `retries`, in which case the next untried task is not split yet.
    fn split_next_task(
        &mut self,
        context: &Context<'_>,
        flow_start: u64,
        max_share_count: u64,
    ) -> bool {
        let Some(task) = self.untried.front_mut() else { return false };
        let Range { start, end } = task.range;
        let has_flows = start >= flow_start;
        let share_count = self.window.get_share_count().min(max_share_count);
        let row_count = count_rows(context.network, share_count, has_flows);
        let mut split = end.min(start + (row_count * self.spacing / 1000).min(MAX_PIECE_LENGTH));
        self.has_full_jobs |= split < end;
        if !has_flows {
            split = split.min(flow_start);
        }
        let stuck = context.unsettled.iter().filter(|batch| batch.is_stuck(context.now));
        let (batch_boundary, stuck_batch) = task.find_batch_boundary(stuck);
        if let Some(remainder) = task.split_off(split.min(batch_boundary)) {
            self.untried.insert(1, remainder);
        }
        let is_set_aside = stuck_batch.is_some() && self.has_room_for_retry();
        if let Some(mut task) = self.untried.pop_front_if(|_| is_set_aside) {
            task.details.awaits_verdicts = context.network.protocol().moves_rows_of_stuck_batches;
            self.retries.push(task);
        }
        is_set_aside
    }

    pub(super) fn create_start(
        &self,
        task: &ReshareTask,
        losses: &Losses,
        flow_start: u64,
    ) -> Start {
        let Scope { avoided, positions, .. } = &self.scope;
        let selector = Selector {
            max_holder_count: task.details.max_holder_count,
            max_generation: self.start_height,
            losses: losses.iter().chain(self.losses.iter()).collect(),
            avoided: avoided.clone(),
            positions: positions.as_ref().map(|set| set.iter_range(task.range.clone()).collect()),
        };
        // Flows are dropped at checkpoint boundaries, which can come to lie inside a retried task.
        let has_flows = task.range.end > flow_start.min(TOTALS_START);
        Start { range: task.range.clone(), selector, has_flows }
    }

    /// Makes a job that starts at `height` select the rows of all passes. A repair also selects those of
    /// later generations, which would otherwise get only the turns of one later campaign.
    pub(super) fn widen_selector(&self, selector: &mut Selector, height: u64) {
        selector.max_holder_count = self.scope.max_holder_count;
        if matches!(self.status.purpose, Purpose::Loss(_) | Purpose::MissingSeats) {
            selector.max_generation = height;
        }
    }

    /// Takes back the `task` of a preempted job. Its attempt does not count.
    pub(super) fn return_task(&mut self, task: ReshareTask) {
        self.running_job_count -= 1;
        self.retries.push(task);
    }

    /// Records the end of a job on `task`, and schedules a retry unless it is complete.
    pub(super) fn record_progress(
        &mut self,
        context: &Context<'_>,
        mut task: ReshareTask,
        progress: &Progress,
    ) {
        if progress.moved_count > 0 {
            self.window.record_job(progress.majority_ms);
            if progress.is_full {
                let max_job_count = context.network.protocol().max_reshare_job_count;
                self.window.record_full_job(progress.majority_ms, max_job_count);
            }
            self.failed_job_count = 0;
        } else if progress.exception_count > 0
            && context.network.protocol().schedules_campaigns_fairly
        {
            self.failed_job_count += 1;
        }
        if progress.has_failed_sums {
            self.sum_check_due_ms =
                context.now.time_ms + context.network.protocol().sum_check_pause_ms;
        }
        if let Some(remainder) = progress.remainder.clone() {
            self.has_full_jobs = true;
            self.untried.push_front(remainder);
        }
        let census_count = std::mem::take(&mut task.details.unconfirmed_attempt_count);
        if task.retry.attempt_count == 0
            && census_count == 0
            && progress.remainder.is_some() | progress.is_complete
        {
            let spacing = 1000 * task.len() / progress.planned_count.max(1);
            self.spacing = spacing.clamp(1000, MAX_SPACING);
        }
        let status = &mut self.status;
        let is_totals_task =
            task.range.start >= TOTALS_START && context.network.protocol().tracks_stranded_rows;
        status.moved_count += progress.moved_count;
        status.moved_totals_count += if is_totals_task { progress.moved_count } else { 0 };
        status.unverified_count += progress.unverified_count;
        let new_count = progress.failed_tag_count.saturating_sub(task.details.failed_tag_count);
        let pass_count = self.failed_tag_counts.entry(task.details.max_holder_count).or_default();
        task.details.failed_tag_count += new_count;
        *pass_count += new_count;
        status.failed_tag_count = status.failed_tag_count.max(*pass_count);
        // The last pass covers all rows of the earlier ones, which therefore skip a row that fails
        // twice, or whose tags do not match.
        let is_last_pass = task.details.max_holder_count == self.scope.max_holder_count;
        let exception_count = if is_last_pass { progress.exception_count } else { 0 };
        status.exception_count =
            status.exception_count - task.details.exception_count + exception_count;
        // A transaction that gets its verdict later can lack a holder too. The last attempt counts the stranded rows.
        if progress.is_complete && is_last_pass && task.details.undecided_count > 0 {
            (task.retry, task.details.exception_count) = Default::default();
            (task.details.strategy, task.details.awaits_verdicts) = (Strategy::Normal, true);
            return self.retries.push(task);
        }
        if progress.is_complete
            && progress.needs_census
            && is_last_pass
            && census_count < MAX_CENSUS_COUNT
        {
            task.details.exception_count = 0;
            task.details.unconfirmed_attempt_count = census_count + 1;
            task.retry.due_ms =
                context.now.time_ms + u64::from(census_count) * CENSUS_DELAY_STEP_MS;
            return self.retries.push(task);
        }
        let has_only_failed_tags = progress.failed_tag_count >= progress.exception_count.max(1);
        if progress.is_complete
            || !is_last_pass && (task.retry.failure_count > 0 || has_only_failed_tags)
        {
            status.finished_position_count += task.len();
            let stranded_count = if is_last_pass { progress.stranded_count } else { 0 };
            status.stranded_count += stranded_count;
            status.stranded_totals_count += if is_totals_task { stranded_count } else { 0 };
            return;
        }
        task.details.exception_count = exception_count;
        if context.network.protocol().schedules_campaigns_fairly && progress.exception_count > 0 {
            task.details.first_failure_ms.get_or_insert(context.now.time_ms);
        }
        // A checkpoint or a re-audit waits for a request, and has its own reason to avoid an auditor.
        let is_request = status.purpose == Purpose::Request;
        let get_initial_score = |firm| {
            let mut avoided = self.scope.avoided.iter().map(|&id| context.network.get_firm(id));
            u32::from(is_request) + u32::from(is_request && avoided.any(|it| it == Some(firm)))
        };
        task.schedule_retry(context.now.time_ms, progress, get_initial_score);
        // During a backoff, another campaign would lock the rows and wait for the same firm.
        if context.network.protocol().retries_exclusions_at_once
            && self.scope.deadline.is_some()
            && matches!(task.details.strategy, Strategy::ExcludeFirm(_))
            && !task.is_stalled()
        {
            task.retry.due_ms = context.now.time_ms;
        }
        self.retries.push(task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::version_tests::run_under_each_version;

    /// Returns a checkpoint's request for 100 positions, and its only task.
    fn create_request(context: &Context<'_>) -> (Campaign, ReshareTask) {
        let (ranges, deadline) =
            (Vec::from_iter(Some(1..101)), Some((u64::MAX, RepairMode::Normal)));
        let scope = Scope { ranges, max_holder_count: 6, deadline, ..Scope::default() };
        let mut campaign =
            Campaign::new(context, CampaignId(1), Purpose::Request, scope, Losses::default(), 6);
        let task = campaign.untried.pop_front().unwrap();
        (campaign, task)
    }

    #[test]
    fn fast_jobs_widen_the_window_beyond_four_from_version_4_on() {
        let job_counts = run_under_each_version(|_, context| {
            let (mut campaign, _) = create_request(context);
            let progress = Progress {
                is_complete: true,
                is_full: true,
                moved_count: 100,
                ..Progress::default()
            };
            (0..20).for_each(|_| {
                campaign.record_progress(context, create_request(context).1, &progress)
            });
            campaign.window.get_job_count()
        });
        assert_eq!(job_counts, [4, 4, 16]);
    }

    #[test]
    fn exclusion_in_a_request_has_no_backoff_from_version_4_on() {
        let have_backoff = run_under_each_version(|_, context| {
            let (mut campaign, mut task) = create_request(context);
            let named_firms = [(FirmId(0), 4)].into();
            let progress = Progress { exception_count: 1, named_firms, ..Progress::default() };
            for _ in 0..2 {
                campaign.record_progress(context, task, &progress);
                task = campaign.retries.pop().unwrap();
            }
            assert_eq!(task.details.strategy, Strategy::ExcludeFirm(FirmId(0)));
            task.retry.due_ms > context.now.time_ms
        });
        assert_eq!(have_backoff, [true, true, false]);
    }
}
