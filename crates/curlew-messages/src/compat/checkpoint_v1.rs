//! The start of a checkpoint in the blocks of release 0.1.0.
//!
//! An event contains it, so `maintenance::checkpoint` declares this file as its child module.

use std::ops::Range;

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use super::{Predecessor, StatementId};
use crate::ids::PolicyId;
use crate::maintenance::Losses;
use crate::maintenance::day::{Group, PartPositions};

/// A [`Plan`](super::Plan) of format version 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanV1 {
    header: (u64, Range<u64>, PolicyId, Option<SettlementDate>),
    payments: (Vec<Group>, Vec<u64>),
    statements: Vec<(StatementId, PartPositions)>,
    intraday: Vec<Group>,
    finals: Vec<(Group, Option<u16>, Predecessor)>,
}

impl PlanV1 {
    /// Returns the number of groups that get verdicts.
    pub fn count_subjects(&self) -> usize {
        self.intraday.len() + self.finals.len()
    }

    /// The groups that get final verdicts without a complete statement.
    pub(super) fn list_missing_statements(&self) -> Vec<Group> {
        self.finals.iter().filter(|check| check.1.is_none()).map(|check| check.0).collect()
    }
}

/// A [`Start`](super::Start) of format version 1. Auditors take no part in such an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartV1 {
    /// See [`Start::plan`](super::Start::plan).
    pub plan: PlanV1,
    /// See [`Inputs::totals`](super::Inputs::totals).
    pub totals: Range<u64>,
    /// See [`Inputs::flows`](super::Inputs::flows).
    pub flows: Range<u64>,
    /// See [`Inputs::row_count`](super::Inputs::row_count).
    pub row_count: u64,
    /// See [`Start::losses`](super::Start::losses).
    pub losses: Losses,
    /// See [`Start::first_total`](super::Start::first_total).
    pub first_total: u64,
    /// See [`Start::receive_timeout_ms`](super::Start::receive_timeout_ms).
    pub receive_timeout_ms: u64,
    /// See [`Start::scan_duration_ms`](super::Start::scan_duration_ms).
    pub scan_duration_ms: u64,
}
