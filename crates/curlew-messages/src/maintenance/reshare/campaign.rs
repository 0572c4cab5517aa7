//! The identifier, purpose and status of a resharing campaign.

use serde::{Deserialize, Serialize};

use crate::AuditorId;

/// Ranges that need a repair are merged if fewer positions lie between them. Moving one auditor's rows of
/// such a gap takes about as long as a separate report and job.
pub const MIN_REPAIR_GAP: u64 = 1 << 20;

/// Identifies a campaign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CampaignId(pub u64);

/// Why a campaign runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A checkpoint or a re-audit waits for it.
    Request,
    /// These auditors lost their shares.
    Loss(Vec<AuditorId>),
    /// This auditor found some of its rows corrupt.
    #[serde(rename = "damage")]
    Corruption(AuditorId),
    /// Some transactions have only 6 acknowledged holders.
    MissingSeats,
    /// These auditors are leaving.
    Drain(Vec<AuditorId>),
    /// Every share is replaced.
    Refresh,
}

/// The progress of a campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignStatus {
    /// The campaign.
    pub id: CampaignId,
    /// Why it runs.
    pub purpose: Purpose,
    /// The number of positions to examine, over all passes.
    pub position_count: u64,
    /// Those that are done.
    pub finished_position_count: u64,
    /// The rows that moved.
    pub moved_count: u64,
    /// The transactions that failed to move so far and await a retry.
    pub exception_count: u64,
    /// The rows that fewer than 4 firms claimed, so that they cannot move.
    pub stranded_count: u64,
    /// The transactions that moved without a check that shows them unchanged.
    pub unverified_count: u64,
    /// The transactions whose tags showed that a holder lies.
    pub failed_tag_count: u64,
    /// The ledger time of the start.
    pub start_time_ms: u64,
    /// The ledger time of the end.
    pub end_time_ms: Option<u64>,
    /// The rows of totals in `moved_count`, from protocol version 3 on.
    #[serde(with = "crate::codec::since_v3")]
    pub moved_totals_count: u64,
    /// The rows of totals in `stranded_count`, from protocol version 3 on.
    #[serde(with = "crate::codec::since_v3")]
    pub stranded_totals_count: u64,
}

impl CampaignStatus {
    /// Returns the status of a campaign that has done nothing yet.
    pub fn new(id: CampaignId, purpose: Purpose, position_count: u64, start_time_ms: u64) -> Self {
        Self {
            id,
            purpose,
            position_count,
            finished_position_count: 0,
            moved_count: 0,
            exception_count: 0,
            stranded_count: 0,
            unverified_count: 0,
            failed_tag_count: 0,
            start_time_ms,
            end_time_ms: None,
            moved_totals_count: 0,
            stranded_totals_count: 0,
        }
    }

    /// Returns `moved_count` without the rows of totals.
    pub fn count_moved_transactions(&self) -> u64 {
        self.moved_count.saturating_sub(self.moved_totals_count)
    }

    /// Returns `stranded_count` without the rows of totals.
    pub fn count_stranded_transactions(&self) -> u64 {
        self.stranded_count.saturating_sub(self.stranded_totals_count)
    }
}
