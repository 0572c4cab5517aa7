//! The cache of the [staleness checks](crate::staleness).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_rules::{Account, SettlementDate};
use parking_lot::Mutex;

/// For each date, the senders of the overdue payments beyond the limits of a check, so that a long
/// backlog is read once.
#[derive(Default)]
pub(crate) struct BacklogCache(pub(crate) Mutex<BTreeMap<SettlementDate, Backlog>>);

#[derive(Default)]
pub(crate) struct Backlog {
    /// The positions that have been read.
    pub(crate) positions: Range<u64>,
    pub(crate) accounts: BTreeSet<Account>,
}
