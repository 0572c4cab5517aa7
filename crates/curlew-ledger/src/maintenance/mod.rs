//! The ledger's part in all that happens to shares after their verdict.
//!
//! The ledger keeps no state for a settled transaction; its holders do. Work on stored shares is
//! therefore a *job* over a range of positions, in which the ledger emits events and the auditors
//! answer with posts. What the auditors of 4 firms state about a position includes an honest word.

pub mod checkpoint;
mod context;
pub mod day;
mod disk;
mod driver;
mod faults;
mod history_queries;
mod inventory;
mod jobs;
mod membership;
mod motion;
pub mod reaudit;
pub mod reshare;
mod retention;
mod round;
mod services;
#[path = "../compat/v1/maintenance.rs"]
pub(crate) mod version_1;
#[cfg(test)]
mod version_tests;
mod write_off;

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::Digest;
use curlew_messages::genesis::{AuditorId, FirmId, Parameters};
use curlew_messages::maintenance::day::{BarReason, ClockReading, WallTime};
use curlew_messages::maintenance::{
    Approval, ApprovalReceipt, ApprovalRequest, BlockRetention, DiskCounter, DiskReport,
    MaintenanceEvent, Post, ReauditWindow, Schedule, Status, UnrecordedPart, VoidWindow,
};
use curlew_messages::roster::RosterChange;
use curlew_messages::{IndexSet, Network, Outcomes};
use curlew_rules::{MemberId, PolicyDifference, PublicTerms};
use serde::{Deserialize, Serialize};

use self::checkpoint::Checkpoints;
use self::checkpoint::version_1::StuckCheckpoint;
pub(crate) use self::context::{Context, MainPath, UndecidedTransaction, UnsettledBatch};
use self::day::Days;
use self::disk::Disks;
use self::faults::{FailureDetector, FaultTable};
use self::history_queries::HistoryQueries;
use self::inventory::Inventory;
use self::jobs::Jobs;
use self::membership::Membership;
use self::motion::Motions;
use self::reaudit::Reaudits;
use self::reshare::Resharing;
use self::retention::Retention;
use self::write_off::WriteOffs;
use crate::member::MemberState;

/// The maintenance entries of one block.
#[derive(Default)]
pub(crate) struct MaintenanceEntries {
    pub(crate) posts: Vec<Post>,
    /// Only before protocol version 3.
    pub(crate) approvals: Vec<Approval>,
    pub(crate) requests: Vec<ApprovalRequest>,
    /// The answers to the requests for policy changes.
    pub(crate) receipts: Vec<ApprovalReceipt>,
    pub(crate) disk_reports: Vec<DiskReport>,
    pub(crate) times: Vec<ClockReading>,
}

/// The parts that do the work. They are apart from [`Maintenance`] so that a [`Context`] can borrow it.
#[derive(Default, Serialize, Deserialize)]
struct Services {
    membership: Membership,
    motions: Motions,
    resharing: Resharing,
    retention: Retention,
    disks: Disks,
    days: Days,
    checkpoints: Checkpoints,
    reaudits: Reaudits,
    write_offs: WriteOffs,
    block_retention: BlockRetention,
    #[serde(with = "curlew_messages::codec::since_v4")]
    reaudit_window: ReauditWindow,
    /// It runs in place of `checkpoints` while the blocks can be those of release 0.1.0.
    #[serde(with = "curlew_messages::codec::since_v3")]
    stuck_checkpoint: Option<StuckCheckpoint>,
    #[serde(with = "curlew_messages::codec::since_v4")]
    void_window: VoidWindow,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Maintenance {
    schedule: Schedule,
    jobs: Jobs,
    fault_table: FaultTable,
    failure_detector: FailureDetector,
    services: Services,
    /// The latest block with a maintenance event.
    pub(crate) event_height: u64,
    #[serde(with = "curlew_messages::codec::since_v3")]
    inventory: Inventory,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(crate) history_queries: HistoryQueries,
}

impl Maintenance {
    pub(crate) fn new(parameters: Parameters) -> Self {
        let Parameters {
            schedule,
            day_windows,
            block_retention_ms: block_retention,
            void_window_ms: void_window,
            ..
        } = parameters;
        let services = Services {
            days: Days::new(day_windows),
            block_retention,
            void_window,
            ..Services::default()
        };
        let (jobs, fault_table, failure_detector, inventory, history_queries) = Default::default();
        Self {
            schedule,
            jobs,
            fault_table,
            failure_detector,
            services,
            event_height: 0,
            inventory,
            history_queries,
        }
    }

    pub(crate) fn block_retention(&self) -> BlockRetention {
        self.services.block_retention
    }

    pub(crate) fn void_window(&self) -> VoidWindow {
        self.services.void_window
    }

    /// Returns the wall-clock time at the ledger time `now_ms`.
    pub(crate) fn estimate_time(&self, network: &Network, now_ms: u64) -> Option<WallTime> {
        self.services.days.estimate_time(network, now_ms)
    }

    /// Converts the state of a protocol version without clock steps.
    pub(crate) fn start_clock_offset(&mut self, network: &Network, now: crate::Instant) {
        self.services.days.start_clock_offset(network, now);
    }

    pub(crate) fn has_pending_deadline(&self) -> bool {
        !self.jobs.is_empty()
            || self.services.write_offs.is_repeating_census()
            || self.services.days.list_closing_dates().next().is_some()
    }

    /// Records the `counter` in the report that `auditor` made at the block of `height`.
    pub(crate) fn record_disk_counter(
        &mut self,
        auditor: AuditorId,
        height: u64,
        counter: DiskCounter,
    ) {
        self.services.disks.record_report(auditor, height, counter);
    }

    /// Records that some accepted transactions in `positions` have only 6 holders.
    pub(crate) fn record_missing_seats(&mut self, network: &Network, positions: Range<u64>) {
        self.services.resharing.record_missing_seats(network, positions);
    }

    /// Records the `terms` of a new batch's transactions, and returns those that are barred.
    pub(crate) fn admit_batch(
        &mut self,
        member_count: usize,
        member: MemberId,
        first_position: u64,
        terms: impl Iterator<Item = PublicTerms>,
    ) -> BTreeMap<BarReason, IndexSet> {
        self.services.days.admit_batch(member_count, member, first_position, terms)
    }

    /// Records the `verdicts` of the `size` transactions of the settled batch at `first_position`.
    pub(crate) fn settle_batch(&mut self, first_position: u64, size: usize, verdicts: &Outcomes) {
        let Services { days, checkpoints, .. } = &mut self.services;
        let window_start = checkpoints.find_window_start(first_position);
        let well_formed = days.settle_batch(first_position, window_start, verdicts);
        checkpoints.record_settlement(first_position, size, well_formed);
    }

    /// Applies the entries of a block, and returns the events and the valid changes of the roster.
    pub(crate) fn apply_entries(
        &mut self,
        main_path: &MainPath<'_>,
        entries: MaintenanceEntries,
    ) -> (Vec<MaintenanceEvent>, Vec<RosterChange>) {
        let events = self.run_step(main_path, |services, context| {
            services.membership.advance(context, &mut services.resharing, &services.disks);
            services.membership.retire_members(context, &mut services.days);
            entries.posts.into_iter().for_each(|post| services.apply_post(context, post));
            for report in entries.disk_reports {
                services.disks.apply_report(context, &mut services.resharing, report);
            }
            let has_lost_rows = !services.write_offs.blockage.lost.is_empty();
            if services.disks.record_late_losses(context, &mut services.resharing, has_lost_rows) {
                services.write_offs.record_returned_shares(context);
                services.reaudits.record_returned_shares();
            }
            for approval in entries.approvals {
                services.apply_approval(context, approval);
            }
            context
                .events
                .extend(entries.receipts.into_iter().map(MaintenanceEvent::ApprovalReceipt));
            if context.network.protocol().has_approval_requests {
                services.apply_requests(context, entries.requests);
            }
            for attestation in entries.times {
                services.days.apply_attestation(context, attestation);
            }
            let losses = context.events.iter().filter_map(MaintenanceEvent::get_loss);
            for (auditor, positions) in
                losses.filter(|_| main_path.network.protocol().records_losses_at_once)
            {
                context.jobs.record_loss(auditor, positions, main_path.now.height);
            }
        });
        (events, std::mem::take(&mut self.services.membership.roster_changes))
    }

    /// Advances all work, and returns the events. `main_path` has the roster that the block's header
    /// names, since auditors repeat the draws of these events with it.
    pub(crate) fn advance(&mut self, main_path: &MainPath<'_>) -> Vec<MaintenanceEvent> {
        self.run_step(main_path, Services::advance)
    }

    fn run_step(
        &mut self,
        main_path: &MainPath<'_>,
        step: impl FnOnce(&mut Services, &mut Context<'_>),
    ) -> Vec<MaintenanceEvent> {
        let Self {
            schedule,
            jobs,
            fault_table,
            failure_detector,
            services,
            event_height,
            inventory,
            history_queries,
        } = self;
        let mut context = Context {
            main_path,
            schedule: *schedule,
            jobs,
            fault_table,
            failure_detector,
            inventory,
            history_queries,
            events: Vec::new(),
        };
        step(services, &mut context);
        if main_path.network.protocol().tracks_holdings {
            context.events.append(&mut context.inventory.pending_events);
            context.events.iter().for_each(|event| context.inventory.apply_event(event));
        }
        *schedule = context.schedule;
        if !context.events.is_empty() {
            *event_height = main_path.now.height;
        }
        context.events
    }

    /// Passes on the beacon of the last executed block.
    pub(crate) fn apply_beacon(&mut self, beacon: Digest) {
        self.services.resharing.apply_beacon(beacon);
        self.services.checkpoints.apply_beacon(beacon);
        if let Some(checkpoint) = &mut self.services.stuck_checkpoint {
            checkpoint.apply_beacon(beacon);
        }
    }

    pub(crate) fn get_status(
        &self,
        main_path: &MainPath<'_>,
        daily_limit_delay_ms: u64,
        pending_policy_changes: Vec<(PolicyDifference, Vec<FirmId>)>,
        policy_uploads: Vec<Digest>,
        unrecorded_parts: Vec<UnrecordedPart>,
        members: &[MemberState],
    ) -> Status {
        let Services { motions, resharing, .. } = &self.services;
        Status {
            height: main_path.now.height,
            time_ms: main_path.now.time_ms,
            positions: resharing.retained_start..main_path.next_position,
            schedule: self.schedule,
            block_retention: self.block_retention(),
            reaudit_window: self.services.reaudit_window,
            void_window: self.void_window(),
            move_rate: self.services.resharing.pacer.move_rate,
            campaigns: resharing.list_campaigns(),
            deferred_repairs: resharing.list_deferred_repairs(),
            leavers: self.services.membership.list_leavers(main_path.network, resharing),
            suspects: resharing.list_suspects(main_path.network),
            broken_links: self.fault_table.links.list_recent(main_path),
            pending_motions: motions.list_pending(),
            decisions: motions.decisions.iter().cloned().collect(),
            checkpoints: self.services.checkpoints.get_status(&self.services.days),
            blockage: self.services.write_offs.blockage.clone(),
            stranded_positions: self.services.write_offs.get_stranded_positions().clone(),
            days: self.services.days.get_status(main_path),
            reaudits: self.services.reaudits.list_statuses(),
            daily_limit_delay_ms,
            pending_policy_changes,
            policy_uploads,
            unrecorded_parts,
            motion_descriptions: motions.describe_motions(main_path.network),
            abandoned_draw_counts: members.iter().map(|it| it.abandoned_count).collect(),
            replica_counts: members.iter().map(|it| it.replica_count).collect(),
        }
    }
}
