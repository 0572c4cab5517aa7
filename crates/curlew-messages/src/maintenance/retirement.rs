//! A leaving auditor's report that it holds no row, without which the ledger does not retire it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::AuditorId;

/// The question to a leaver whose drain has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VaultQuery {
    /// The only auditor that answers.
    pub leaver: AuditorId,
    /// The positions of transactions, and those of totals.
    pub ranges: [Range<u64>; 2],
}

/// The rows in the ranges of a [`VaultQuery`] of which the leaver is a holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VaultReport {
    /// The lowest [`Self::MAX_POSITION_COUNT`] of their positions, ascending.
    pub positions: Vec<u64>,
    /// The number of the other rows.
    pub further_count: u64,
}

impl VaultReport {
    /// The most positions in one report.
    pub const MAX_POSITION_COUNT: usize = 1024;
}

/// The rows of a leaver's latest report, without those that are known to be written off or expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemainingRows {
    /// Their number, which includes rows of totals.
    pub count: u64,
    /// The lowest position.
    pub first_position: u64,
}

/// What the retirement of a leaving auditor waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetirementWait {
    /// The end of its drain.
    Drain,
    /// The end of the repair of its lost disk.
    Repair,
    /// Its lost disk, whose repair may have left stranded rows.
    LostDisk,
    /// Its report.
    Report,
    /// The rows that it has reported.
    Rows(RemainingRows),
}
