//! The messages, reports and certificates of checkpoints.

#[path = "../../compat/checkpoint_v1.rs"]
mod compat;
mod fixed_totals;
mod marks;
mod message;
mod plan;
mod report;

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

pub use self::compat::{PlanV1, StartV1};
pub use self::fixed_totals::{FixedTotals, MEMBER_VECTOR_CURRENCY, Sender, TotalsShare};
pub use self::marks::{DailyRule, RuleMarks};
pub use self::message::{
    CheckpointEvent, CheckpointPost, Failure, Inputs, MissingHolders, Selection, Start,
};
pub use self::plan::{FinalCheck, FlowCount, Plan, Predecessor, StatementId};
pub use self::report::{
    Completion, DailyOutcomes, DailyReport, DailyVerdict, DailyVote, RuleOutcome, SubjectOutcome,
};
use super::reshare::CampaignId;

/// The progress of checkpoints and days.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// The number of stored checkpoints.
    pub checkpoint_count: u64,
    /// The totals include the transactions below this position.
    pub end_position: u64,
    /// The ledger time at which the latest checkpoint was stored.
    pub stored_time_ms: Option<u64>,
    /// The attempts at the running checkpoint so far, or 0 if none is running.
    pub attempt_count: u32,
    /// The repair that the running checkpoint waits for.
    pub repair: Option<CampaignId>,
    /// The dates that have transactions and lack final verdicts.
    pub open_dates: Vec<SettlementDate>,
    /// The dates whose close is requested and that lack final verdicts.
    pub closing_dates: Vec<SettlementDate>,
    /// How often lost totals have been written off.
    pub totals_write_off_count: u64,
}
