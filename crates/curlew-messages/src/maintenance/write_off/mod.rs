//! The transactions that a write-off names, and the status that lists them.

mod census;

use std::collections::BTreeSet;

use curlew_rules::{MemberId, PublicTerms};
use serde::{Deserialize, Serialize};

pub use self::census::CensusStart;
use crate::AuditorId;

/// The most transactions in one write-off, and in each list of a [`Blockage`].
pub const MAX_WRITE_OFF_COUNT: usize = 1024;

/// A transaction in a write-off. The ledger has forgotten the member and the terms of a settled one, so
/// each approving firm reads them from the block that ordered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostTransaction {
    /// The ledger position.
    pub position: u64,
    /// The submitting member.
    pub member: MemberId,
    /// The public part.
    pub terms: PublicTerms,
}

/// The transactions that hold back checkpoints, by the latest census.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blockage {
    /// The positions that can be written off.
    pub lost: BTreeSet<u64>,
    /// The positions that can still get enough holders, by a repair or by the return of an auditor.
    pub waiting: BTreeSet<u64>,
    /// The auditors that claim the first of those, if it is settled.
    pub claimants: Vec<AuditorId>,
    /// The auditors that did not answer and are not declared lost.
    pub absent: BTreeSet<AuditorId>,
    /// Whether only the latest totals are lost, so that checkpoints need the flows in them again.
    pub are_totals_lost: bool,
}

impl Blockage {
    /// Stands for the stored totals. No transaction has this position.
    pub const TOTALS_POSITION: u64 = 0;

    /// Counts the blocked transaction at `position`.
    pub fn add_position(&mut self, position: u64, is_lost: bool) {
        let positions = if is_lost { &mut self.lost } else { &mut self.waiting };
        positions.extend((positions.len() < MAX_WRITE_OFF_COUNT).then_some(position));
    }
}
