//! An auditor's reports on the state of its disk.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::ShareDigest;
use crate::AuditorId;

/// The progress of an auditor's store. An empty store has the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskCounter {
    /// The height at which the ledger last found a regression. Every copy of the store from before
    /// that stays behind, whatever its count.
    pub incarnation: u64,
    /// The number of commits in this incarnation.
    pub count: u64,
}

/// What an auditor tells the ledger about its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum DiskFinding {
    /// The process started with this counter. In an event, it is the counter to continue from.
    Start(DiskCounter),
    /// Some of the auditor's rows at these positions are corrupt.
    #[serde(rename = "damage")]
    Corruption(Range<u64>),
    /// Like `Start`, on a disk that the operator has accepted, so the ledger does not refuse it. Its event
    /// has `Start`.
    AcceptedStart(
        #[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")] DiskCounter,
    ),
    /// Like `Start`, but an old disk is refused if the auditor has acknowledged shares after `predecessor`. Its
    /// events have `Start`.
    StartAfter {
        /// The counter that the process started with.
        #[serde(deserialize_with = "crate::codec::since_v5::deserialize_variant")]
        counter: DiskCounter,
        /// The last counter of the disk that this one is, or has overwritten. A later disk may still exist.
        predecessor: DiskCounter,
    },
}

impl DiskFinding {
    /// Returns the counter of a start.
    pub fn get_start_counter(&self) -> Option<DiskCounter> {
        match *self {
            Self::Start(counter)
            | Self::AcceptedStart(counter)
            | Self::StartAfter { counter, .. } => Some(counter),
            Self::Corruption(_) => None,
        }
    }
}

/// An auditor's entry, which the ledger repeats in [`MaintenanceEvent::DiskRecorded`](super::MaintenanceEvent::DiskRecorded).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskReport {
    /// The author.
    pub auditor: AuditorId,
    /// The last block that the auditor has processed. The entry counts only if that block is not
    /// before the one that recorded the auditor's previous finding, so a replay has no effect.
    pub height: u64,
    /// The value by which the auditor recognizes the event.
    pub nonce: u64,
    /// The content.
    pub finding: DiskFinding,
}

/// What the ledger attributes to the auditors after a block. Each compares its store with that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holdings {
    /// By auditor, the shares that it has received from settled batches and committed jobs since its
    /// last loss. Shares that have since moved or expired still count.
    pub share_digests: Vec<ShareDigest>,
    /// From the first unsettled batch to the next position.
    pub unsettled: Range<u64>,
    /// Each auditor whose start the block records, with the positions of the oldest unsettled batches
    /// that it has acknowledged.
    pub open_batches: Vec<(AuditorId, Vec<Range<u64>>)>,
}
