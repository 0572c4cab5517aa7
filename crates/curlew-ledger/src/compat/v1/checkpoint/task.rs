//! A checkpoint that keeps failing under release 0.1.0.
//!
//! The stored blocks have its attempts and repairs, so that release's rules for a failure stay in force
//! until a block has an entry of an upgraded ledger node. Neither totals nor rows are stored meanwhile:
//! [the check before the upgrade](crate::upgrade) refuses a ledger in which that can happen.

use curlew_crypto::Digest;
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{Inputs, MissingHolders, PlanV1, StartV1};
use curlew_messages::maintenance::reshare::{CampaignId, RepairMode};
use curlew_messages::maintenance::{JobId, PostBody};
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;
use super::fault_scores::FaultScores;
use crate::maintenance::Context;
use crate::maintenance::checkpoint::Checkpoints;
use crate::maintenance::jobs::Access;
use crate::maintenance::reshare::version_1::Repair;
use crate::maintenance::reshare::{Resharing, Scope};

const EXCLUSIVE_ATTEMPT_COUNT: u32 = 4;
const IMMEDIATE_ATTEMPT_COUNT: u32 = 16;
const RETRY_DELAY_MS: u64 = 10_000;
const MIN_RECEIVE_TIMEOUT_MS: u64 = 5000;
const CONGESTED_RECEIVE_TIMEOUT_MS: u64 = 15_000;
const MAX_RECEIVE_TIMEOUT_MS: u64 = 60_000;
const MIN_PACED_ROW_COUNT: u64 = 1 << 16;
const MAX_SCAN_DURATION_MS: u64 = 5000;
pub(super) const ROW_COUNT_PER_MS: u64 = 100;
const REPAIR_TIMEOUT_MS: u64 = 60_000;
const MAX_EXPIRED_REPAIR_COUNT: u32 = 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    plan: PlanV1,
    attempt: Option<Attempt>,
    attempt_count: u32,
    /// The attempts that lacked the holders of some row.
    recovery_count: u32,
    expired_repair_count: u32,
    uses_fallback: bool,
    /// A repair, and the ledger time until which the next attempt waits for it.
    repair: Option<(CampaignId, u64)>,
    due_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StuckCheckpoint {
    pub(super) task: Task,
    pub(super) fault_scores: FaultScores,
    pub(crate) repair: Repair,
    pub(super) has_closing_date: bool,
}

impl StuckCheckpoint {
    pub(crate) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        body: &PostBody,
    ) {
        match (body, &mut self.task.attempt) {
            (PostBody::Checkpoint(post), Some(attempt)) if attempt.job == job => {
                attempt.apply_post(context, auditor, post.clone());
            }
            (PostBody::Reshare(post), _) => self.repair.apply_post(context, job, auditor, post),
            _ => {}
        }
    }

    pub(crate) fn apply_beacon(&mut self, beacon: Digest) {
        if let Some(attempt) = &mut self.task.attempt {
            attempt.apply_beacon(beacon);
        }
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        resharing: &mut Resharing,
    ) {
        self.repair.advance_jobs(context, resharing);
        self.advance_attempt(context, checkpoints, resharing);
        if self.task.attempt.is_none() {
            self.start_attempt(context, checkpoints, resharing);
        }
    }

    /// Ends the running jobs, and has `checkpoints` plan the same positions under the current rules.
    pub(crate) fn cancel_task(
        self,
        context: &mut Context<'_>,
        checkpoints: &mut Checkpoints,
        resharing: &mut Resharing,
    ) {
        self.repair.cancel_jobs(context, resharing);
        if let Some(attempt) = self.task.attempt {
            context.end_job(attempt.job);
        }
        checkpoints.windows.restore_window(checkpoints.latest.end);
    }

    fn start_attempt(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        resharing: &mut Resharing,
    ) {
        let (task, now_ms) = (&mut self.task, context.now.time_ms);
        if let Some((id, end_ms)) = (task.repair)
            .take_if(|&mut (id, end_ms)| self.repair.has_moved_claimed_rows(id) || now_ms >= end_ms)
        {
            self.repair.cancel_campaign(resharing, id);
            task.expired_repair_count += u32::from(now_ms >= end_ms);
        }
        if task.repair.is_some() || now_ms < task.due_ms {
            return;
        }
        let Checkpoints { latest, fallback, windows, .. } = checkpoints;
        let locked = vec![
            fallback.totals.start..latest.totals.end,
            fallback.end.position..windows.start.position,
        ];
        let Some(job) = context.start_job(Access::Read, locked) else { return };
        let first_timeout_ms = match context.is_congested() {
            true => CONGESTED_RECEIVE_TIMEOUT_MS,
            false => MIN_RECEIVE_TIMEOUT_MS,
        };
        let receive_timeout_ms =
            MAX_RECEIVE_TIMEOUT_MS.min(first_timeout_ms + 1000 * u64::from(task.attempt_count));
        let Inputs { totals, flows, row_count, .. } = checkpoints.get_inputs(task.uses_fallback);
        let scan_duration_ms = match self.has_closing_date || row_count < MIN_PACED_ROW_COUNT {
            true => 0,
            false => MAX_SCAN_DURATION_MS.min(row_count / ROW_COUNT_PER_MS),
        };
        let start = StartV1 {
            plan: task.plan.clone(),
            totals,
            flows,
            row_count,
            losses: resharing.losses.clone(),
            first_total: latest.totals.end,
            receive_timeout_ms,
            scan_duration_ms: scan_duration_ms / (1 + u64::from(task.attempt_count)),
        };
        task.attempt = Some(Attempt::start(context, job, task.attempt_count, start));
        task.attempt_count += 1;
    }

    fn advance_attempt(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        resharing: &mut Resharing,
    ) {
        let Some(mut attempt) = self.task.attempt.take() else { return };
        let Some(missing) = attempt.advance(context, &self.task.plan, &mut self.fault_scores)
        else {
            return self.task.attempt = Some(attempt);
        };
        context.end_job(attempt.job);
        let suspects = resharing.list_suspects(context.network).into_iter();
        self.fault_scores.evicted =
            suspects.filter_map(|(auditor, is_evicted)| is_evicted.then_some(auditor)).collect();
        if let Some(selection) = attempt.selection.filter(|_| missing != MissingHolders::default())
        {
            self.recover_rows(context, checkpoints, resharing, missing, &selection.participants);
        }
        self.task.due_ms = context.now.time_ms
            + match self.task.attempt_count {
                ..EXCLUSIVE_ATTEMPT_COUNT => 0,
                EXCLUSIVE_ATTEMPT_COUNT..IMMEDIATE_ATTEMPT_COUNT => 1,
                _ => RETRY_DELAY_MS,
            };
    }

    fn recover_rows(
        &mut self,
        context: &Context<'_>,
        checkpoints: &Checkpoints,
        resharing: &mut Resharing,
        missing: MissingHolders,
        participants: &[AuditorId],
    ) {
        let task = &mut self.task;
        task.recovery_count += 1;
        let switches_base = missing.in_totals && task.recovery_count % 2 == 1;
        task.uses_fallback ^= switches_base;
        let Inputs { totals, flows, .. } = checkpoints.get_inputs(task.uses_fallback);
        let ranges = [(missing.in_totals && !switches_base, totals), (missing.in_flows, flows)];
        let ranges = Vec::from_iter(ranges.into_iter().filter(|it| it.0).map(|it| it.1));
        if !ranges.is_empty() {
            let repair_mode = match task.expired_repair_count {
                ..MAX_EXPIRED_REPAIR_COUNT => RepairMode::CheckTags,
                _ => RepairMode::AssumeLoss,
            };
            let scope = Scope {
                ranges,
                max_holder_count: ACCEPTANCE_QUORUM as u8 - 1,
                avoided: context
                    .network
                    .auditors()
                    .filter(|it| !participants.contains(it))
                    .collect(),
                positions: None,
                deadline: Some((context.now.time_ms + REPAIR_TIMEOUT_MS / 2, repair_mode)),
                ..Scope::default()
            };
            let end_ms = context.now.time_ms + REPAIR_TIMEOUT_MS;
            task.repair = Some((self.repair.start_campaign(context, resharing, scope), end_ms));
        }
        if task.recovery_count.is_multiple_of(IMMEDIATE_ATTEMPT_COUNT / 2) {
            self.fault_scores.clear_scores();
        }
    }
}
