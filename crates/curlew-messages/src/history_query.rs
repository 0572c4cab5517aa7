//! Queries of the ledger's state machine about settled positions, of which only the history has records.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::FirmId;
use crate::maintenance::PositionSet;
use crate::maintenance::reaudit::Rule;

/// The most positions of one query. Its answer then has at most 33 KB.
const MAX_QUERY_LENGTH: u64 = 1 << 18;

/// The positions that a query selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PositionFilter {
    /// Refused positions and parts of statements.
    WithoutPayment,
    /// Refused and written-off positions.
    WithoutRow,
    /// Those of [`Self::WithoutPayment`], and those that have a verdict of one re-audit.
    WithoutPaymentOrReaudited {
        /// The rule of the re-audit.
        rule: Rule,
        /// Its policy version.
        policy_version: u64,
        /// No later block has a verdict in the query's range. A node answers once its history has this one.
        height: u64,
    },
}

/// Asks the ledger nodes for some positions of a range in which every batch is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryQuery {
    /// The positions of the answer.
    pub filter: PositionFilter,
    start: u64,
    end: u64,
}

impl HistoryQuery {
    /// Creates the query for the longest prefix of `range` that one answer covers.
    pub fn new(filter: PositionFilter, range: Range<u64>) -> Self {
        Self { filter, start: range.start, end: range.end.min(range.start + MAX_QUERY_LENGTH) }
    }

    /// The positions that are examined.
    pub fn range(self) -> Range<u64> {
        self.start..self.end
    }
}

/// One ledger node's answer to a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryReport {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The query.
    pub query: HistoryQuery,
    /// The selected positions.
    pub positions: PositionSet,
}
