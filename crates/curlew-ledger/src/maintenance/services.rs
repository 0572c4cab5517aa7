//! Passes posts and motions to the services, and advances the services in the order of their priority.

use std::ops::Range;

use curlew_messages::maintenance::reaudit::Request;
use curlew_messages::maintenance::reshare::CampaignId;
use curlew_messages::maintenance::{
    Approval, Decision, MaintenanceEvent, Motion, Post, PostBody, Setting, Settings,
};

use super::membership::MembershipError;
use super::{Context, Services};

impl Services {
    pub(super) fn get_settings(&self, context: &Context<'_>) -> Settings {
        (
            context.schedule,
            self.days.windows,
            self.block_retention,
            self.reaudit_window,
            self.void_window,
            self.resharing.pacer.move_rate,
        )
    }

    /// Returns the positions of `request`. One without any bound covers only the re-audit window.
    pub(super) fn get_reaudit_range(&self, context: &Context<'_>, request: &Request) -> Range<u64> {
        match self.reaudit_window.0.filter(|_| request.range == (0..u64::MAX)) {
            Some(window_ms) => {
                self.retention.find_old_end(context.now.time_ms, window_ms)..u64::MAX
            }
            None => request.range.clone(),
        }
    }

    pub(super) fn apply_post(
        &mut self,
        context: &mut Context<'_>,
        Post { auditor, job, body }: Post,
    ) {
        // The disk was checked without this post, so it may lack the rows that the post acknowledges.
        if context.jobs.has_left(job, auditor) {
            return;
        }
        if let Some(counter) = body.get_disk_counter() {
            self.disks.record_counter(auditor, counter);
        }
        if let Some(checkpoint) = &mut self.stuck_checkpoint {
            checkpoint.apply_post(context, job, auditor, &body);
        }
        match body {
            PostBody::Checkpoint(post) => self.checkpoints.apply_post(context, job, auditor, post),
            PostBody::Reaudit(post) => self.reaudits.apply_post(context, job, auditor, post),
            PostBody::Census(held) => {
                context.inventory.apply_post(job, auditor, held.clone());
                self.membership.apply_census_post(context, job, auditor, &held);
                self.write_offs.apply_post(context, job, auditor, held);
            }
            PostBody::Reshare(post) => self.resharing.apply_post(context, job, auditor, post),
            PostBody::VaultReport(report) => {
                self.membership.apply_vault_report(context, job, auditor, report);
            }
            PostBody::UnreachablePeers { unreachable, relayed } => {
                let mut peers = [unreachable, relayed];
                if context.network.protocol().forgets_links_at_restart {
                    // The post of an ended job can also be from before a restart.
                    let is_current =
                        |&id: &_| context.jobs.is_running(job) && !context.jobs.has_left(job, id);
                    peers.iter_mut().for_each(|ids| ids.retain(is_current));
                }
                context.fault_table.links.record_report(context.main_path, job, auditor, peers);
            }
        }
    }

    pub(super) fn apply_approval(&mut self, context: &mut Context<'_>, approval: Approval) {
        if self.motions.add_approval(context, &approval) {
            let (motion, height) = (approval.motion.compute_digest(), context.now.height);
            let result = self.apply_motion(context, approval.motion);
            let firms = self.motions.list_approvers(context, motion);
            let decision = Decision { motion, height, firms, result };
            context.emit(MaintenanceEvent::Decided(decision.clone()));
            self.motions.record_decision(decision);
        }
    }

    /// Returns the [`Decision::result`].
    pub(super) fn apply_motion(
        &mut self,
        context: &mut Context<'_>,
        motion: Motion,
    ) -> Result<Option<u64>, String> {
        let to_result = |result: Result<Option<CampaignId>, MembershipError>| {
            result.map(|campaign| campaign.map(|id| id.0)).map_err(|error| error.to_string())
        };
        match motion {
            Motion::Refresh => Ok(Some(self.resharing.refresh(context).0)),
            Motion::ConfirmDate(date) => self.days.confirm_date(date).map(|()| None),
            Motion::ChangeProtocol(change) => {
                to_result(self.membership.change_protocol(context, change).map(|()| None))
            }
            Motion::CutOffDay(date) => self.days.cut_off_date(context, date).map(|()| None),
            Motion::CloseDay(date) => self.days.request_close(context, date).map(|()| None),
            Motion::ChangeSchedule(settings) => {
                (
                    context.schedule,
                    self.days.windows,
                    self.block_retention,
                    self.reaudit_window,
                    self.void_window,
                    self.resharing.pacer.move_rate,
                ) = Setting::apply_all(&settings, self.get_settings(context))?;
                Ok(None)
            }
            Motion::ChangeRoster(changes) => {
                to_result(self.membership.change_roster(context, &mut self.resharing, &changes.0))
            }
            Motion::ChangeAuditors(change) | Motion::DeclareFirmLost(_, change) => {
                to_result(self.membership.change_auditors(context, &mut self.resharing, change))
            }
            Motion::AddMember { member, first_date } => {
                let result =
                    self.membership.add_member(context, &mut self.days, member, first_date);
                result.map(|()| None).map_err(|error| error.to_string())
            }
            Motion::RemoveMember(member) => {
                let result = self.membership.remove_member(context, &mut self.days, member);
                result.map(|()| None).map_err(|error| error.to_string())
            }
            Motion::Reaudit(request) | Motion::ReauditDates(request, _) => {
                let request =
                    Request { range: self.get_reaudit_range(context, &request), ..request };
                self.reaudits.add_request(context, &self.resharing, request).map(|()| None)
            }
            Motion::CancelReaudit(rule_version) => self
                .reaudits
                .cancel_request(context, &mut self.resharing, rule_version)
                .map(|()| None),
            Motion::WriteOff(transactions) => {
                let Self { write_offs, days, checkpoints, resharing, .. } = self;
                write_offs
                    .write_off(context, days, checkpoints, resharing, &transactions)
                    .map(|()| None)
            }
            Motion::WriteOffTotals(number, transactions) => {
                let Self { write_offs, days, checkpoints, resharing, .. } = self;
                write_offs
                    .write_off_totals(context, days, checkpoints, resharing, number, &transactions)
                    .map(|()| None)
            }
            Motion::SetSchedule(schedule) => {
                schedule.validate()?;
                context.schedule = schedule;
                Ok(None)
            }
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) {
        let now_ms = context.now.time_ms;
        context.fault_table.remove_expired(now_ms);
        context.failure_detector.remove_expired(now_ms);
        self.resharing.advance_jobs(context);
        self.days.advance(context);
        if let Some(checkpoint) =
            self.stuck_checkpoint.take_if(|_| !self.days.is_replaying_version_1)
        {
            checkpoint.cancel_task(context, &mut self.checkpoints, &mut self.resharing);
        }
        match &mut self.stuck_checkpoint {
            Some(checkpoint) => checkpoint.advance(context, &self.checkpoints, &mut self.resharing),
            None => self.checkpoints.advance(context, &mut self.days, &mut self.resharing),
        }
        if !self.days.is_replaying_version_1 {
            self.write_offs.advance(context, &self.checkpoints, &self.resharing.losses);
            self.write_offs.confirm_stranded_rows(context, &self.resharing);
        }
        match &mut self.stuck_checkpoint {
            Some(checkpoint) => checkpoint.repair.start_jobs(context, &mut self.resharing, true),
            None => self.resharing.start_priority_jobs(context, self.checkpoints.get_progress()),
        }
        self.reaudits.advance(context, &mut self.resharing);
        self.retention.advance(context, &mut self.resharing, &self.reaudits);
        // Other resharing starts last, so that it cannot keep readers from a range.
        match &mut self.stuck_checkpoint {
            Some(checkpoint) => checkpoint.repair.start_jobs(context, &mut self.resharing, false),
            None => self.resharing.start_jobs(context),
        }
        context.inventory.query_history(context.history_queries);
        context.history_queries.finish_block();
        context.jobs.clear_waiting();
    }
}
