//! The events and posts of all that happens to shares after their verdict.
//!
//! The ledger keeps no state for a settled transaction; its holders do. Work on stored shares is
//! therefore a *job* over a range of positions, in which the ledger emits events and the auditors
//! answer with posts.

mod approval;
pub mod checkpoint;
pub mod day;
mod disk;
mod jobs;
mod losses;
mod membership;
mod motion;
mod position_set;
pub mod reaudit;
pub mod reshare;
mod retirement;
mod round;
mod share_digest;
mod write_off;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use curlew_crypto::Digest;
use curlew_rules::PolicyDifference;
use serde::{Deserialize, Serialize};

pub use self::approval::{ApprovalOutcome, ApprovalReceipt, ApprovalRequest, Intent, Proposal};
use self::checkpoint::{
    CheckpointEvent, CheckpointPost, CheckpointStatus, Completion, FixedTotals, StatementId,
};
use self::day::{DayEvent, DaysStatus};
pub use self::disk::{DiskCounter, DiskFinding, DiskReport, Holdings};
pub use self::jobs::JobId;
pub use self::losses::Losses;
pub use self::membership::{AuditorChange, Departure};
pub use self::motion::{Approval, Decision, Motion};
pub use self::position_set::PositionSet;
use self::reaudit::{ReauditEvent, ReauditPost, ReauditStatus, Recorded, SignedSummary};
use self::reshare::{CampaignStatus, ReshareEvent, ResharePost};
pub use self::retirement::{RemainingRows, RetirementWait, VaultQuery, VaultReport};
pub use self::round::count_firms_by_position;
pub use self::share_digest::ShareDigest;
pub use self::write_off::{Blockage, CensusStart, LostTransaction, MAX_WRITE_OFF_COUNT};
pub use crate::schedule::{
    BlockRetention, DayWindows, MoveRate, ReauditWindow, Schedule, Setting, Settings, VoidWindow,
};
use crate::{AuditorId, FirmId};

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
    /// At the start of any job: the auditors to which the author has no connection, if there are any.
    UnreachablePeers {
        /// Those without a tunnel.
        unreachable: Vec<AuditorId>,
        /// Those with one.
        relayed: Vec<AuditorId>,
    },
    /// A leaver's answer to [`MaintenanceEvent::VaultQueried`].
    VaultReport(
        #[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")] VaultReport,
    ),
}

impl PostBody {
    /// The store's counter, if the post acknowledges staged rows.
    pub fn get_disk_counter(&self) -> Option<DiskCounter> {
        match self {
            Self::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) => Some(stored.disk_counter),
            Self::Reshare(ResharePost::SumsChecked(disk_counter)) => *disk_counter,
            Self::Checkpoint(CheckpointPost::Vote { disk_counter, .. }) => Some(*disk_counter),
            _ => None,
        }
    }
}

/// A change that every auditor must process, however long it was away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum MaintenanceEvent {
    /// A step of a resharing job.
    Reshare(JobId, ReshareEvent),
    /// A job is over, with or without success.
    JobEnded(JobId),
    /// The auditor no longer has its shares of the generations below the height.
    Lost(AuditorId, u64),
    /// The ledger has checked an auditor's counter, or begun to repair its corruption.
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
    /// The only step of a job that counts the holders of rows. After the start of another job, it asks for
    /// the same post ahead of the claim.
    Census(JobId, Box<CensusStart>),
    /// These transactions are in no total. Those without a verdict never get one.
    WrittenOff(PositionSet),
    /// A range of transactions got verdicts under a later policy.
    ReauditSummarized(Box<SignedSummary>),
    /// The shares that each auditor must have. It is the last event of its block that concerns them.
    HoldingsListed(Box<Holdings>),
    /// The state of a firm's command.
    ApprovalReceipt(ApprovalReceipt),
    /// Each of these revisions has a written-off part, so only a higher one of its group counts.
    StatementsWrittenOff(Vec<StatementId>),
    /// The only step of a job that asks a drained leaver which rows it still holds.
    VaultQueried(JobId, Box<VaultQuery>),
    /// The auditor must not run on the disk of this report, which lacks its latest shares.
    DiskRefused(DiskReport),
    /// These versions of the policy, of which the last is new, have the same daily limits. A `daily_exposure`
    /// verdict under one of them holds under all.
    DailyLimitsKept(RangeInclusive<u64>),
    /// The partial checkpoint with this number has no verdicts for these groups, although they have changed.
    VerdictsWithheld(u64, Vec<day::Group>),
}

impl MaintenanceEvent {
    /// Returns the positions of the resharing job that the event starts. The holders of an unsettled batch
    /// there archive those of its transactions that have a verdict.
    pub fn get_reshared_range(&self) -> Option<&Range<u64>> {
        match self {
            Self::Reshare(_, reshare::ReshareEvent::Started(start)) => Some(&start.range),
            _ => None,
        }
    }

    /// The auditor whose earlier shares at some positions count as gone from this event on.
    pub fn get_loss(&self) -> Option<(AuditorId, Range<u64>)> {
        match self {
            Self::Lost(auditor, _) => Some((*auditor, 0..u64::MAX)),
            Self::DiskRecorded(DiskReport {
                auditor,
                finding: DiskFinding::Corruption(positions),
                ..
            }) => Some((*auditor, positions.clone())),
            _ => None,
        }
    }

    /// The job whose task receives the event.
    pub fn get_job(&self) -> Option<JobId> {
        match *self {
            Self::Reshare(job, _)
            | Self::Checkpoint(job, _)
            | Self::Reaudit(job, _)
            | Self::VaultQueried(job, _)
            | Self::Census(job, _) => Some(job),
            _ => None,
        }
    }
}

/// A ledger node's summary of its state, for people. A reader accepts it from `f + 1` nodes that agree,
/// so it must depend on the replicated state alone.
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
    /// The block retention in force.
    pub block_retention: BlockRetention,
    /// The re-audit window in force.
    pub reaudit_window: ReauditWindow,
    /// The void window in force.
    pub void_window: VoidWindow,
    /// The move rate in force.
    pub move_rate: MoveRate,
    /// The running campaigns, then the latest finished ones.
    pub campaigns: Vec<CampaignStatus>,
    /// The recorded losses and corruption whose campaigns have not started.
    pub deferred_repairs: Vec<reshare::Purpose>,
    /// The leaving auditors, each with what its retirement waits for.
    pub leavers: Vec<(AuditorId, RetirementWait)>,
    /// The auditors that resharing avoids, each with whether it is evicted.
    pub suspects: Vec<(AuditorId, bool)>,
    /// The pairs of running auditors that had no connection at the start of a recent job.
    pub broken_links: Vec<[AuditorId; 2]>,
    /// The undecided motions with their approving firms.
    pub pending_motions: Vec<(Digest, Vec<FirmId>)>,
    /// The latest decisions, oldest first.
    pub decisions: Vec<Decision>,
    /// The progress of checkpoints.
    pub checkpoints: CheckpointStatus,
    /// The transactions that hold them back.
    pub blockage: Blockage,
    /// The transactions that can be written off, and that no checkpoint needs.
    #[serde(skip)]
    pub stranded_positions: std::collections::BTreeSet<u64>,
    /// The phases of settlement dates.
    pub days: DaysStatus,
    /// The latest re-audits, oldest first.
    pub reaudits: Vec<ReauditStatus>,
    /// The time until a policy with other daily limits can come into force.
    pub daily_limit_delay_ms: u64,
    /// The changes of the policy that are not in force, with their approving firms.
    pub pending_policy_changes: Vec<(PolicyDifference, Vec<FirmId>)>,
    /// The digests of the complete uploads for the next policy version.
    pub policy_uploads: Vec<Digest>,
    /// The parts of the policy for which a command has to recognize its repetition by itself.
    pub unrecorded_parts: Vec<UnrecordedPart>,
    /// The motions of `pending_motions` and `decisions` in words, except those that version 1 recorded.
    pub motion_descriptions: BTreeMap<Digest, String>,
    /// By member, the transactions that were ill-formed, or refused although their holders were available.
    pub abandoned_draw_counts: Vec<u64>,
    /// By member, the number of gateway processes that its latest claim states, or 0 before the first.
    pub replica_counts: Vec<u8>,
}

/// A part of the policy whose recent commands the ledger no longer recognizes, since they precede the
/// rules of protocol version 3 or, for the limits, the removal of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnrecordedPart {
    /// The part.
    pub part: curlew_rules::PolicyPart,
    /// The last policy version before that event.
    pub last_version: u64,
    /// The height of that event.
    pub height: u64,
}

impl Status {
    /// Moves `stranded_positions` to `blockage.lost` for a message, whose format has no such field.
    pub fn pack_stranded_positions(mut self) -> Self {
        let positions = std::mem::take(&mut self.stranded_positions);
        self.blockage.lost.extend(positions.into_iter().filter(|_| !self.blockage.are_totals_lost));
        self
    }

    /// Reverses [`Self::pack_stranded_positions`]. A checkpoint needs a folded flow only if the totals are lost.
    pub fn unpack_stranded_positions(&mut self) {
        let Blockage { lost, are_totals_lost, .. } = &mut self.blockage;
        let is_folded =
            |it: &u64| (1..self.checkpoints.end_position).contains(it) && !*are_totals_lost;
        self.stranded_positions = lost.extract_if(.., is_folded).collect();
    }
}
