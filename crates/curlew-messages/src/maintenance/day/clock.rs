//! The ledger nodes' attestations of their wall clocks.

use serde::{Deserialize, Serialize};

use crate::FirmId;
use crate::wall_time::WallTime;

/// States that a ledger node's clock has reached a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The time.
    pub time: WallTime,
}

/// An attestation that replaces its node's earlier ones, also with an earlier time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The last block that the node had executed when it read its clock.
    pub height: u64,
    /// The node and the time.
    pub attestation: TimeAttestation,
}

/// An attestation of an earlier release has no height, so it precedes every reading.
impl From<TimeAttestation> for ClockReading {
    fn from(attestation: TimeAttestation) -> Self {
        Self { height: 0, attestation }
    }
}
