//! How the ledger learns which auditors and leaders run, but later than the others.
//!
//! Like its [liveness](crate::liveness) findings, a ledger node reports these only when they change.
//! See journal/slow-firms.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{AuditorId, FirmId};

/// The least margin. It covers a holder's wait for the other deals of its lane.
const MIN_MARGIN_MS: u64 = 25;

/// Returns how much longer than its peers a node may take without being late, if they took
/// `reference_ms`. The margin thus follows distance and load.
pub fn get_margin_ms(reference_ms: u64) -> u64 {
    (reference_ms / 2).max(MIN_MARGIN_MS)
}

/// What one ledger node finds slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowNodes {
    /// The auditors whose acknowledgements are late.
    pub auditors: BTreeSet<AuditorId>,
    /// The firms whose ledger nodes are late as leaders.
    pub leaders: BTreeSet<FirmId>,
}

/// What an auditor has measured on its own host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostDelays {
    /// How late a timer was at most, since the previous heartbeat.
    pub timer_ms: u32,
    /// The duration of the latest commit of the store, or of the one in progress if that is longer.
    pub commit_ms: u32,
}

impl HostDelays {
    /// Returns the greater of the two.
    pub fn get_max_ms(self) -> u64 {
        self.timer_ms.max(self.commit_ms).into()
    }
}
