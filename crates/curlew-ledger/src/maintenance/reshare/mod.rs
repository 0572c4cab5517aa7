//! Resharing on the ledger: it turns losses, departures and refreshes into campaigns, and runs their
//! jobs, fewest holders first.
//!
//! A moved row's committee follows from its position and the job's plan. The ledger can
//! therefore count the new holders' acknowledgements without knowing the old committee, which only
//! the holders remember.

mod attempt;
mod campaign;
#[path = "../../compat/v3/reshare/mod.rs"]
mod compat;
mod deferral;
mod disputes;
mod evidence;
mod pacer;
mod planning;
mod ranges;
mod scheduling;
mod seats;
mod stranded;
mod suspects;
mod task;
#[path = "../../compat/v1/reshare/mod.rs"]
pub(super) mod version_1;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, Digest};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{CampaignId, CampaignStatus, Purpose, ResharePost};
use curlew_messages::maintenance::{JobId, Losses, MaintenanceEvent, TOTALS_START};
use curlew_messages::{Network, NodeId};
use serde::{Deserialize, Serialize};

use self::attempt::{Attempt, Environment};
use self::campaign::Campaign;
pub(crate) use self::campaign::Scope;
use self::compat::drains::StrandedRows;
use self::deferral::{DeferredRepair, StrandedCorruption};
use self::disputes::Disputes;
use self::pacer::Pacer;
use self::ranges::{MissingSeats, restrict_ranges};
use self::stranded::StrandedPositions;
use self::suspects::Suspects;
use super::Context;
use super::driver::JobDriver;
use super::jobs::Access;
use super::round::count_firms;

/// The most jobs of all campaigns, unless one has a wider window. While some jobs wait for the ledger,
/// others compute or write.
const BASE_JOB_COUNT: usize = 4;
/// The number of finished campaigns that the status shows.
const MAX_FINISHED_COUNT: usize = 32;
/// A row with a lost or avoided holder has at most this many others.
const INCOMPLETE_HOLDER_COUNT: u8 = COMMITTEE_SIZE as u8 - 1;

/// The state of the running checkpoint, which decides its precedence over repairs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CheckpointProgress {
    Idle,
    Timely,
    /// It can stay blocked until a write-off, and must not hold up the repair of its other rows for that long.
    Overdue,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Resharing {
    /// The transactions below this position are erased.
    pub(super) retained_start: u64,
    /// The transactions below this position have no flows.
    pub(super) flow_start: u64,
    /// The positions of the stored totals.
    pub(super) totals: Range<u64>,
    /// The losses that are not yet repaired.
    pub(super) losses: Losses,
    /// The auditors that got no seat in the latest job that moved rows, in ascending order.
    pub(super) latest_non_receivers: Vec<AuditorId>,
    last_campaign_id: u64,
    campaigns: BTreeMap<CampaignId, Campaign>,
    finished: VecDeque<CampaignStatus>,
    attempts: JobDriver<Attempt>,
    suspects: Suspects,
    missing_seats: MissingSeats,
    missing_seats_due_ms: Option<u64>,
    last_refresh_ms: u64,
    #[serde(with = "curlew_messages::codec::since_v3")]
    deferred_repairs: BTreeMap<AuditorId, DeferredRepair>,
    /// Whether a loss was withdrawn, or its stranded rows are gone, since the last block without a loss campaign.
    #[serde(with = "curlew_messages::codec::since_v3")]
    has_withdrawn_loss: bool,
    #[serde(with = "curlew_messages::codec::since_v3")]
    disputes: Disputes,
    #[serde(with = "curlew_messages::codec::since_v3")]
    stranded_rows: StrandedRows,
    #[serde(with = "curlew_messages::codec::since_v3")]
    stranded_corruption: StrandedCorruption,
    /// The auditors whose loss was one of so many that its repair can have missed a row.
    #[serde(with = "curlew_messages::codec::since_v4")]
    unconfirmed_repairs: BTreeSet<AuditorId>,
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(super) pacer: Pacer,
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) stranded_positions: StrandedPositions,
    /// The latest block in which a job has moved rows.
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) last_move_height: u64,
}

impl Default for Resharing {
    fn default() -> Self {
        Self {
            retained_start: 1,
            flow_start: 1,
            totals: TOTALS_START..TOTALS_START,
            losses: Losses::default(),
            latest_non_receivers: Vec::new(),
            last_campaign_id: 0,
            campaigns: BTreeMap::new(),
            finished: VecDeque::new(),
            attempts: JobDriver::default(),
            suspects: Suspects::default(),
            missing_seats: MissingSeats::default(),
            missing_seats_due_ms: None,
            last_refresh_ms: 0,
            deferred_repairs: BTreeMap::new(),
            has_withdrawn_loss: false,
            disputes: Disputes::default(),
            stranded_rows: StrandedRows::default(),
            stranded_corruption: StrandedCorruption::default(),
            unconfirmed_repairs: BTreeSet::new(),
            pacer: Pacer::default(),
            stranded_positions: StrandedPositions::default(),
            last_move_height: 0,
        }
    }
}

/// Keeps the latest [`MAX_FINISHED_COUNT`] of `finished`, and those whose result a late command needs: the
/// latest refresh, and the drains that keep a leaver from retiring.
fn truncate_finished(network: &Network, finished: &mut VecDeque<CampaignStatus>) {
    let refresh = finished.iter().find(|it| it.purpose == Purpose::Refresh).map(|it| it.id);
    let is_current = |&auditor: &AuditorId| network.is_current(NodeId::Auditor(auditor));
    let is_needed = |campaign: &CampaignStatus| match &campaign.purpose {
        _ if !network.protocol().tracks_stranded_rows => false,
        Purpose::Drain(leavers) => campaign.stranded_count > 0 && leavers.iter().any(is_current),
        _ => Some(campaign.id) == refresh,
    };
    let older = finished.split_off(finished.len().min(MAX_FINISHED_COUNT));
    finished.extend(older.into_iter().filter(is_needed));
}

impl Resharing {
    /// Moves the rows of `scope` ahead of all other resharing.
    pub(crate) fn request_repair(&mut self, context: &Context<'_>, scope: Scope) -> CampaignId {
        // A running suspect that a checkpoint lacks could also stretch the repair to its timeouts.
        let is_lacking = |id: &AuditorId| {
            scope.deadline.is_some() && scope.avoided.contains(id) && !context.is_unresponsive(*id)
        };
        let suspect = self.suspects.list().into_iter().find(is_lacking);
        let id = self.start_campaign(context, Purpose::Request, scope, Losses::default());
        if let Some(firm) = suspect.and_then(|suspect| context.network.get_firm(suspect)) {
            self.campaigns.entry(id).and_modify(|campaign| campaign.exclude_firm_first(firm));
        }
        id
    }

    /// Whether `campaign` has ended, or waits only for absent auditors.
    pub(crate) fn has_moved_claimed_rows(&self, campaign: CampaignId) -> bool {
        self.campaigns.get(&campaign).is_none_or(Campaign::has_moved_claimed_rows)
    }

    /// Whether every range of `campaign` has had a job, and the latest job on one of them has moved nothing.
    pub(super) fn is_stalled(&self, campaign: CampaignId) -> bool {
        self.campaigns.get(&campaign).is_some_and(Campaign::is_stalled)
    }

    /// Has `campaign` also move the rows in `range`.
    pub(super) fn extend_campaign(
        &mut self,
        context: &Context<'_>,
        campaign: CampaignId,
        range: Range<u64>,
    ) {
        self.campaigns.entry(campaign).and_modify(|it| it.add_ranges(context, vec![range]));
    }

    /// Whether a checkpoint waits for a campaign.
    pub(super) fn has_checkpoint_request(&self) -> bool {
        self.campaigns.values().any(Campaign::has_deadline)
    }

    /// Whether `campaign` has rows left to move.
    pub(crate) fn is_running(&self, campaign: CampaignId) -> bool {
        self.campaigns.contains_key(&campaign)
    }

    /// Starts no further job of `campaign`.
    pub(crate) fn cancel_campaign(&mut self, campaign: CampaignId) {
        self.campaigns.remove(&campaign);
    }

    /// Records that `auditors` have no share of a generation below `height`, and repairs that.
    pub(crate) fn record_loss(
        &mut self,
        context: &mut Context<'_>,
        auditors: Vec<AuditorId>,
        height: u64,
    ) -> CampaignId {
        auditors.iter().for_each(|&auditor| self.announce_loss(context, auditor, height));
        self.start_loss_campaign(context, auditors, height)
    }

    fn announce_loss(&mut self, context: &mut Context<'_>, auditor: AuditorId, height: u64) {
        self.losses.insert(auditor, height);
        context.emit(MaintenanceEvent::Lost(auditor, height));
    }

    fn start_loss_campaign(
        &mut self,
        context: &Context<'_>,
        auditors: Vec<AuditorId>,
        height: u64,
    ) -> CampaignId {
        let losses = auditors.iter().map(|&auditor| (auditor, height)).collect();
        let purpose = Purpose::Loss(auditors);
        self.campaigns.retain(|_, campaign| campaign.status.purpose != purpose);
        self.start_campaign(context, purpose, self.create_full_scope(context, Vec::new()), losses)
    }

    /// Moves the rows that `auditor` holds in `ranges`, some of which are corrupt.
    fn start_corruption_campaign(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
        ranges: Vec<Range<u64>>,
    ) -> CampaignId {
        let (purpose, mut scope) =
            (Purpose::Corruption(auditor), self.create_full_scope(context, Vec::new()));
        let earlier =
            self.campaigns.extract_if(.., |_, campaign| campaign.status.purpose == purpose);
        let ranges: Vec<_> =
            earlier.flat_map(|(_, campaign)| campaign.scope.ranges).chain(ranges).collect();
        let max_count = context.network.protocol().max_repair_range_count;
        scope.ranges = restrict_ranges(&scope.ranges, &ranges, max_count);
        self.start_campaign(
            context,
            purpose,
            scope,
            [(auditor, context.now.height)].into_iter().collect(),
        )
    }

    /// Moves every row away from `auditors`, which must be left out of draws from now on.
    pub(crate) fn drain(
        &mut self,
        context: &Context<'_>,
        mut auditors: Vec<AuditorId>,
    ) -> CampaignId {
        auditors.sort_unstable();
        let scope = self.create_full_scope(context, auditors.clone());
        self.start_campaign(context, Purpose::Drain(auditors), scope, Losses::default())
    }
}

impl Resharing {
    /// Moves every row. A refresh that is running is replaced.
    pub(super) fn refresh(&mut self, context: &Context<'_>) -> CampaignId {
        self.campaigns.retain(|_, campaign| campaign.status.purpose != Purpose::Refresh);
        self.start_refresh(context)
    }

    fn start_refresh(&mut self, context: &Context<'_>) -> CampaignId {
        self.last_refresh_ms = context.now.time_ms;
        let scope = Scope {
            max_holder_count: COMMITTEE_SIZE as u8,
            ..self.create_full_scope(context, Vec::new())
        };
        self.start_campaign(context, Purpose::Refresh, scope, Losses::default())
    }

    /// Records that some rows in `positions` have only 6 holders.
    pub(super) fn record_missing_seats(&mut self, network: &Network, positions: Range<u64>) {
        self.missing_seats.add_range(positions, network.protocol().max_repair_range_count);
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: ResharePost,
    ) {
        self.attempts.apply_post(context, job, auditor, post);
    }

    pub(super) fn apply_beacon(&mut self, beacon: Digest) {
        self.attempts.apply_beacon(beacon);
    }

    /// Advances the running jobs, and finishes the campaigns that are done.
    pub(super) fn advance_jobs(&mut self, context: &mut Context<'_>) {
        let now_ms = context.now.time_ms;
        self.suspects.remove_expired(now_ms);
        self.pacer.record_block(context);
        let mut environment = Environment {
            corrupt: self.list_corrupt(),
            has_unacknowledged_seats: self.has_unacknowledged_seats(),
            suspects: &mut self.suspects,
            disputed: &self.disputes.disputed,
        };
        let mut ended = Vec::new();
        self.attempts = std::mem::take(&mut self.attempts).advance_jobs(
            context,
            &mut environment,
            |_, job, attempt, progress| ended.push((job, attempt, progress)),
        );
        let mut moved = Vec::new();
        for (job, attempt, mut progress) in ended {
            attempt.record_evidence(context, &job, &mut progress, &mut self.suspects);
            self.record_conflicting_rows(&progress);
            if progress.moved_count > 0 {
                if context.network.protocol().has_partial_checkpoints {
                    self.last_move_height = context.now.height;
                }
                self.latest_non_receivers = attempt.assignment.excluded;
            }
            if progress.has_missing_seats {
                self.record_missing_seats(context.network, attempt.task.range.clone());
            }
            if let Some(campaign) = self.campaigns.get_mut(&attempt.campaign) {
                campaign.running_job_count -= 1;
                let previous_count = campaign.status.stranded_count;
                campaign.record_progress(context, attempt.task, &progress);
                if campaign.status.stranded_count > previous_count {
                    let positions = &attempt.assignment.stranded_positions;
                    self.stranded_rows.add_positions(attempt.campaign, positions);
                    if matches!(campaign.status.purpose, Purpose::Loss(_) | Purpose::Corruption(_))
                    {
                        self.stranded_positions.add_positions(positions);
                    }
                }
            }
            moved.push(progress.moved);
        }
        self.dispute_overdue_rows(context);
        let finished = self.campaigns.extract_if(.., |_, campaign| campaign.is_finished());
        for (_, campaign) in Vec::from_iter(finished) {
            self.record_stranded_corruption(context, &campaign);
            // A stranded row still names its lost holders.
            if matches!(campaign.status.purpose, Purpose::Loss(_))
                && campaign.status.stranded_count == 0
            {
                self.record_unconfirmed_repairs(context);
                self.losses.remove_repaired(&campaign.losses);
            }
            self.finished
                .push_front(CampaignStatus { end_time_ms: Some(now_ms), ..campaign.status });
            truncate_finished(context.network, &mut self.finished);
        }
        self.update_stranded_counts(context, &moved);
        self.resolve_stranded_rows(context, &moved);
    }

    /// Starts the jobs that go before re-audits: those of the repair that a checkpoint waits for,
    /// and of starved campaigns.
    pub(super) fn start_priority_jobs(
        &mut self,
        context: &mut Context<'_>,
        checkpoint: CheckpointProgress,
    ) {
        let checkpoint = match context.network.protocol().schedules_campaigns_fairly {
            true => checkpoint,
            false => CheckpointProgress::Timely,
        };
        // Only a checkpoint or a census has asked for a lock so far. A liar can stretch a retry to several
        // timeouts, and the checkpoint requests those of its rows that it needs.
        let is_preempted = |context: &Context<'_>, job, attempt: &Attempt| {
            checkpoint == CheckpointProgress::Timely
                && attempt.repairs_missing_seats
                && attempt.task.retry.attempt_count > 0
                && context.jobs.is_blocking(job)
        };
        for attempt in self.attempts.cancel_jobs(context, is_preempted) {
            if let Some(campaign) = self.campaigns.get_mut(&attempt.campaign) {
                campaign.return_task(attempt.task);
            }
        }
        self.start_campaign_jobs(context, true, checkpoint == CheckpointProgress::Overdue);
    }

    /// Starts the campaigns that are due, and other jobs while there is room.
    pub(super) fn start_jobs(&mut self, context: &mut Context<'_>) {
        self.start_due_campaigns(context);
        self.start_campaign_jobs(context, false, false);
    }

    fn start_campaign_jobs(
        &mut self,
        context: &mut Context<'_>,
        has_priority: bool,
        is_checkpoint_overdue: bool,
    ) {
        let (height, now_ms) = (context.now.height, context.now.confirmed_ms);
        let is_fair = context.network.protocol().schedules_campaigns_fairly;
        let is_starved = |it: &Campaign| {
            now_ms - it.last_start_ms > context.network.protocol().starvation_timeout_ms
        };
        let starved = self.campaigns.values().filter(|campaign| is_fair && is_starved(campaign));
        let max_starved_key = starved.map(|campaign| campaign.get_queue_key(context)).max();
        let get_rank = |campaign: &Campaign| match campaign.get_queue_key(context) {
            // After a failed job, the request of an overdue checkpoint queues by its penalty. Its retry delay
            // does not suffice to give others the lock, since a census can outlast it.
            key if campaign.has_deadline() => {
                let has_failed_job = key > campaign.last_start_ms;
                if is_checkpoint_overdue && has_failed_job { key } else { 0 }
            }
            key if is_starved(campaign) || Some(key) < max_starved_key => key,
            _ => u64::MAX,
        };
        let mut queue = Vec::from_iter(
            self.campaigns.iter().map(|(&id, it)| (get_rank(it), it.get_priority(), id)),
        );
        queue.retain(|&(rank, ..)| (rank < u64::MAX) == has_priority);
        queue.sort_unstable();
        let job_counts = self.campaigns.values().map(|campaign| campaign.window.get_job_count());
        let max_job_count = job_counts.fold(BASE_JOB_COUNT, usize::max);
        for (_, _, id) in queue {
            let campaign = self.campaigns.get_mut(&id).expect("the queue has running campaigns");
            // Jobs start a block apart, so that their steps interleave. Congestion causes missing
            // seats, so repairing them at once would make it worse.
            if self.attempts.job_count() < max_job_count
                && campaign.has_room_for_job()
                && (campaign.is_urgent() || !context.is_congested())
                && let Some(max_share_count) = self.pacer.get_max_share_count(context, campaign)
                && let Some((task, job)) = campaign.take_task(
                    context,
                    self.flow_start,
                    max_share_count,
                    |context, task| context.start_job(Access::Write, vec![task.range.clone()]),
                )
            {
                self.pacer.record_job(context.now.time_ms, campaign, max_share_count);
                campaign.running_job_count += 1;
                (campaign.last_start_height, campaign.last_start_ms) = (height, now_ms);
                let campaign = &self.campaigns[&id];
                let mut start = campaign.create_start(&task, &self.losses, self.flow_start);
                // Each pass would time out on the failing row before the rows of the last pass move.
                if is_fair && self.campaigns.values().any(|it| it.has_failing_task(&task.range)) {
                    campaign.widen_selector(&mut start.selector, height);
                }
                let attempt = Attempt::start(context, job, campaign, task, start, &self.suspects);
                self.attempts.add_job(context, job, attempt);
            }
        }
    }

    /// Whether some rows may lack a holder for another reason than a recorded loss.
    pub(super) fn has_missing_seats(&self) -> bool {
        self.has_unacknowledged_seats() || !self.list_corrupt().is_empty()
    }

    /// Whether some rows may have only 6 acknowledgements.
    pub(super) fn has_unacknowledged_seats(&self) -> bool {
        let mut purposes = self.campaigns.values().map(|campaign| &campaign.status.purpose);
        !self.missing_seats.is_empty() || purposes.any(|purpose| *purpose == Purpose::MissingSeats)
    }

    /// Whether a repair of the loss of `auditor` is running or due. Once it has ended, the loss stays in
    /// `losses` only for the stranded rows.
    pub(super) fn has_pending_repair(&self, auditor: AuditorId) -> bool {
        let repairs_loss = |campaign: &Campaign| matches!(&campaign.status.purpose, Purpose::Loss(auditors) if auditors.contains(&auditor));
        self.has_withdrawn_loss
            || self.deferred_repairs.contains_key(&auditor)
            || self.campaigns.values().any(repairs_loss)
    }

    /// The auditors whose corrupt rows are not repaired yet.
    pub(super) fn list_corrupt(&self) -> Vec<AuditorId> {
        let get_auditor = |campaign: &Campaign| match campaign.status.purpose {
            Purpose::Corruption(auditor) => Some(auditor),
            _ => None,
        };
        let mut auditors = Vec::from_iter(self.campaigns.values().filter_map(get_auditor));
        for (auditor, repair) in &self.deferred_repairs {
            if !repair.corrupt_ranges.is_empty() && !auditors.contains(auditor) {
                auditors.push(*auditor);
            }
        }
        auditors
    }

    pub(super) fn list_campaigns(&self) -> Vec<CampaignStatus> {
        let running = self.campaigns.values().map(|campaign| &campaign.status);
        running.chain(&self.finished).cloned().collect()
    }

    pub(super) fn list_suspects(&self, network: &Network) -> Vec<(AuditorId, bool)> {
        let (suspects, evicted) =
            (self.suspects.list().into_iter(), self.suspects.list_evicted(network));
        suspects.map(|auditor| (auditor, evicted.contains(&auditor))).collect()
    }

    fn create_full_scope(&self, context: &Context<'_>, avoided: Vec<AuditorId>) -> Scope {
        let ranges = vec![self.totals.clone(), self.retained_start..context.next_position];
        Scope { ranges, max_holder_count: INCOMPLETE_HOLDER_COUNT, avoided, ..Scope::default() }
    }

    fn start_campaign(
        &mut self,
        context: &Context<'_>,
        purpose: Purpose,
        scope: Scope,
        losses: Losses,
    ) -> CampaignId {
        self.last_campaign_id += 1;
        let id = CampaignId(self.last_campaign_id);
        // Each firm with a loss costs a row at most one holder.
        let lost_firm_count =
            count_firms(context.network, self.losses.iter().map(|(auditor, _)| auditor));
        let min_holder_count = match purpose {
            Purpose::Loss(_) => COMMITTEE_SIZE.saturating_sub(lost_firm_count) as u8,
            _ => scope.max_holder_count,
        };
        let mut campaign = Campaign::new(context, id, purpose, scope, losses, min_holder_count);
        campaign.last_start_height = context.now.height;
        self.campaigns.insert(id, campaign);
        id
    }
}
