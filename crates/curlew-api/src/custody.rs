//! The progress of the auditors' work on stored shares.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ReauditSummary;

/// What more ledger nodes than may be faulty report about that work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CustodySnapshot {
    /// The ledger node.
    pub source: String,
    /// The time since it was asked.
    pub age_ms: u64,
    /// The deferred and the running resharing campaigns, then the latest finished ones.
    pub campaigns: Vec<CampaignSummary>,
    /// The checkpoints of the daily totals.
    pub checkpoints: CheckpointSummary,
    /// The running and the latest re-audits.
    pub reaudits: Vec<ReauditSummary>,
}

/// The progress of checkpoints and days.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointSummary {
    /// The number of stored checkpoints.
    pub checkpoint_count: u64,
    /// The totals include the transactions below this position.
    pub end_position: u64,
    /// The time since the latest checkpoint was stored, or null before the first. It leaves out a stall of
    /// the ledger that had ended before this server first reported the checkpoint.
    pub latest_age_ms: Option<u64>,
    /// The attempts at the running checkpoint so far, or 0 if none is running.
    pub attempt_count: u32,
    /// Whether the running checkpoint waits for a resharing campaign.
    pub is_awaiting_repair: bool,
    /// The settlement dates that have transactions and lack final verdicts.
    pub open_dates: Vec<String>,
    /// The settlement dates whose close is requested and that lack final verdicts.
    pub closing_dates: Vec<String>,
}

/// One resharing campaign.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CampaignSummary {
    /// The campaign's number, or 0 for a repair that is recorded and has not started.
    pub id: u64,
    /// Why it runs: `drain`, `loss`, `damage`, `missing_seats`, `refresh`, or `request` if a
    /// checkpoint or a re-audit waits for it.
    pub purpose: String,
    /// The auditors that the purpose is about.
    pub auditors: Vec<String>,
    /// Whether it has ended.
    pub finished: bool,
    /// The share of its positions that are done, rounded down.
    pub percent: u64,
    /// The transactions that moved to a new committee.
    pub moved_transactions: u64,
    /// The transactions that failed to move so far.
    pub awaiting_retry: u64,
    /// The transactions that cannot move because they have fewer than 4 holders.
    pub stranded_transactions: u64,
    /// The transactions that moved from 4 or 5 holders without a check.
    pub unverified_transactions: u64,
    /// The transactions whose authenticators showed in a repair that one of their holders lies.
    pub failed_repair_tags: u64,
    /// The ledger time from its start until its end, or until now.
    pub elapsed_seconds: f64,
    /// The time that the other positions take at the rate so far, or null without progress.
    pub estimated_seconds_left: Option<u64>,
}
