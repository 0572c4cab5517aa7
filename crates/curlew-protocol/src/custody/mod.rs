//! The ledger's part in all that happens to shares after their verdict.
//!
//! The ledger keeps no state for a settled transaction; its holders do. Work on stored shares is
//! therefore a *job* over a range of positions, in which the ledger emits events and the auditors
//! answer with posts. What the auditors of 4 firms state about a position includes an honest word.

pub mod checkpoint;
mod context;
pub mod day;
mod disk;
mod jobs;
mod losses;
mod membership;
mod motion;
mod position_set;
pub mod reaudit;
pub mod reshare;
mod retention;
mod round;
mod schedule;
mod services;
pub(crate) mod version_1;
mod write_off;

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::Digest;
use curlew_rules::{MemberId, PolicyDifference, PublicTerms};
use serde::{Deserialize, Serialize};

use self::checkpoint::{
    CheckpointEvent, CheckpointPost, CheckpointStatus, Checkpoints, Completion, FixedTotals,
};
pub(crate) use self::context::{Context, MainPath, UndecidedTransaction, UnsettledBatch};
use self::day::{BarReason, DayEvent, Days, DaysStatus, TimeAttestation};
use self::disk::Disks;
pub use self::disk::{DiskCounter, DiskFinding, DiskReport};
pub use self::jobs::JobId;
use self::jobs::Jobs;
pub use self::losses::Losses;
use self::membership::Membership;
pub use self::membership::{AuditorChange, Departure};
use self::motion::Motions;
pub use self::motion::{Approval, Decision, Motion};
pub use self::position_set::PositionSet;
use self::reaudit::{ReauditEvent, ReauditPost, ReauditStatus, Reaudits, Recorded};
use self::reshare::{CampaignStatus, ReshareEvent, ResharePost, Resharing};
use self::retention::Retention;
pub use self::round::count_firms_by_position;
pub use self::schedule::{DayWindows, Schedule, Setting};
use self::write_off::WriteOffs;
pub use self::write_off::{Blockage, CensusStart, LostTransaction, MAX_WRITE_OFF_COUNT};
use crate::genesis::Parameters;
use crate::roster::RosterChange;
use crate::{AuditorId, FirmId, IndexSet, Outcomes};

/// The first position of the rows that hold totals instead of transactions.
pub const TOTALS_START: u64 = 1 << 62;

/// An auditor's answer to the latest event of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    /// The author.
    pub auditor: AuditorId,
    /// The job.
    pub job: JobId,
    /// The content.
    pub body: PostBody,
}

/// The content of a post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PostBody {
    /// For a resharing job.
    Reshare(ResharePost),
    /// For an attempt at a checkpoint.
    Checkpoint(CheckpointPost),
    /// For a re-audit job.
    Reaudit(ReauditPost),
    /// For a census: the rows that the auditor holds.
    Census(PositionSet),
}

impl PostBody {
    /// The store's counter, if the post acknowledges staged rows.
    fn get_disk_counter(&self) -> Option<DiskCounter> {
        match self {
            Self::Reshare(ResharePost::Stored(stored)) => Some(stored.disk_counter),
            Self::Checkpoint(CheckpointPost::Vote { disk_counter, .. }) => Some(*disk_counter),
            _ => None,
        }
    }
}

/// A change that every auditor must process, however long it was away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum CustodyEvent {
    /// A step of a resharing job.
    Reshare(JobId, ReshareEvent),
    /// A job is over, with or without success.
    JobEnded(JobId),
    /// The auditor no longer has its shares of the generations below the height.
    Lost(AuditorId, u64),
    /// The ledger has checked an auditor's counter, or begun to repair its damage.
    DiskRecorded(DiskReport),
    /// The transactions below this position have passed the retention period.
    Expired(u64),
    /// A quorum approved a motion.
    Decided(Decision),
    /// A step of an attempt at a checkpoint.
    Checkpoint(JobId, CheckpointEvent),
    /// A checkpoint is stored, and has its verdicts.
    Checkpointed(Box<Completion>),
    /// A date no longer admits transactions.
    Day(DayEvent),
    /// A step of a re-audit job.
    Reaudit(JobId, ReauditEvent),
    /// Some transactions got a verdict under a later policy.
    Reaudited(Box<Recorded>),
    /// A re-audit was requested, or one of its jobs ended. It follows that job's verdicts.
    ReauditAdvanced(Box<ReauditStatus>),
    /// From now on, the auditors hold the member vectors of exactly these dates.
    TotalsHeld(Vec<FixedTotals>),
    /// The only step of a job that counts the holders of rows.
    Census(JobId, Box<CensusStart>),
    /// These transactions are in no total. Those without a verdict never get one.
    WrittenOff(PositionSet),
}

impl CustodyEvent {
    /// The job whose task receives the event.
    pub fn get_job(&self) -> Option<JobId> {
        match *self {
            Self::Reshare(job, _)
            | Self::Checkpoint(job, _)
            | Self::Reaudit(job, _)
            | Self::Census(job, _) => Some(job),
            _ => None,
        }
    }
}

/// A ledger node's summary of its state, for people. Nothing certifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The last executed block.
    pub height: u64,
    /// Its ledger time.
    pub time_ms: u64,
    /// The positions whose shares are stored.
    pub positions: Range<u64>,
    /// The schedule in force.
    pub schedule: Schedule,
    /// The running campaigns, then the latest finished ones.
    pub campaigns: Vec<CampaignStatus>,
    /// The auditors that resharing avoids, each with whether it is evicted.
    pub suspects: Vec<(AuditorId, bool)>,
    /// The undecided motions with their approving firms.
    pub pending_motions: Vec<(Digest, Vec<FirmId>)>,
    /// The latest decisions, oldest first.
    pub decisions: Vec<Decision>,
    /// The progress of checkpoints.
    pub checkpoints: CheckpointStatus,
    /// The transactions that hold them back.
    pub blockage: Blockage,
    /// The phases of settlement dates.
    pub days: DaysStatus,
    /// The latest re-audits, oldest first.
    pub reaudits: Vec<ReauditStatus>,
    /// The time until a policy with other daily limits can come into force.
    pub daily_limit_delay_ms: u64,
    /// The changes of the policy that are not in force, with their approving firms.
    pub pending_policy_changes: Vec<(PolicyDifference, Vec<FirmId>)>,
    /// The motions of `pending_motions` and `decisions` in words, except those that version 1 recorded.
    pub motion_descriptions: BTreeMap<Digest, String>,
}

/// The custody entries of one block.
#[derive(Default)]
pub(crate) struct CustodyEntries {
    pub(crate) posts: Vec<Post>,
    pub(crate) approvals: Vec<Approval>,
    pub(crate) disk_reports: Vec<DiskReport>,
    pub(crate) times: Vec<TimeAttestation>,
}

/// The parts that do the work. They are apart from [`Custody`] so that a [`Context`] can borrow it.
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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Custody {
    schedule: Schedule,
    jobs: Jobs,
    services: Services,
    /// The latest block with a custody event.
    pub(crate) event_height: u64,
}

impl Custody {
    pub(crate) fn new(Parameters { schedule, day_windows, .. }: Parameters) -> Self {
        let services = Services { days: Days::new(day_windows), ..Services::default() };
        Self { schedule, jobs: Jobs::default(), services, event_height: 0 }
    }

    pub(crate) fn has_pending_deadline(&self) -> bool {
        !self.jobs.is_empty() || self.services.days.list_closing_dates().next().is_some()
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
    pub(crate) fn record_missing_seats(&mut self, positions: Range<u64>) {
        self.services.resharing.record_missing_seats(positions);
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
        entries: CustodyEntries,
    ) -> (Vec<CustodyEvent>, Vec<RosterChange>) {
        let events = self.run_step(main_path, |services, context| {
            services.membership.advance(context, &mut services.resharing);
            entries.posts.into_iter().for_each(|post| services.apply_post(context, post));
            for report in entries.disk_reports {
                services.disks.apply_report(context, &mut services.resharing, report);
            }
            services.disks.record_late_losses(context, &mut services.resharing);
            for approval in entries.approvals {
                services.apply_approval(context, approval);
            }
            for attestation in entries.times {
                services.days.apply_attestation(context, attestation);
            }
        });
        (events, std::mem::take(&mut self.services.membership.roster_changes))
    }

    /// Advances all work, and returns the events. `main_path` has the roster that the block's header
    /// names, since auditors repeat the draws of these events with it.
    pub(crate) fn advance(&mut self, main_path: &MainPath<'_>) -> Vec<CustodyEvent> {
        self.run_step(main_path, Services::advance)
    }

    fn run_step(
        &mut self,
        main_path: &MainPath<'_>,
        step: impl FnOnce(&mut Services, &mut Context<'_>),
    ) -> Vec<CustodyEvent> {
        let Self { schedule, jobs, services, event_height } = self;
        let mut context = Context { main_path, schedule: *schedule, jobs, events: Vec::new() };
        step(services, &mut context);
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
    }

    pub(crate) fn get_status(
        &self,
        main_path: &MainPath<'_>,
        daily_limit_delay_ms: u64,
        pending_policy_changes: Vec<(PolicyDifference, Vec<FirmId>)>,
    ) -> Status {
        let Services { motions, resharing, .. } = &self.services;
        Status {
            height: main_path.now.height,
            time_ms: main_path.now.time_ms,
            positions: resharing.retained_start..main_path.next_position,
            schedule: self.schedule,
            campaigns: resharing.list_campaigns(),
            suspects: resharing.list_suspects(main_path.network),
            pending_motions: motions.list_pending(),
            decisions: motions.decisions.iter().cloned().collect(),
            checkpoints: self.services.checkpoints.get_status(&self.services.days),
            blockage: self.services.write_offs.blockage.clone(),
            days: self.services.days.get_status(main_path),
            reaudits: self.services.reaudits.list_statuses(),
            daily_limit_delay_ms,
            pending_policy_changes,
            motion_descriptions: motions.describe_motions(main_path.network),
        }
    }
}
