//! What one ledger node observes of the other nodes, for `curlew diagnose` and its metrics. All of it is
//! timing, which no amount or receiver affects.

use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::ids::{MAX_AUDITOR_COUNT, MAX_FIRM_COUNT};
use crate::liveness::Condition;

const MAX_NODE_COUNT: usize = MAX_AUDITOR_COUNT + MAX_FIRM_COUNT + curlew_rules::MAX_MEMBER_COUNT;

/// Sums since the start of the ledger node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounters {
    /// The timed batches of which the node was a holder or the gateway.
    pub batch_count: u64,
    /// Those that an auditor acknowledged late.
    pub late_count: u64,
    /// For a gateway, the times from their blocks until most holders had acknowledged them.
    pub acknowledgement_ms: u64,
    /// An auditor's heartbeats.
    pub heartbeat_count: u64,
    /// The [timer delays](crate::lateness::HostDelays) in them.
    pub timer_ms: u64,
    /// The durations of commits in them.
    pub commit_ms: u64,
}

/// The state of one auditor, ledger node or gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeObservation {
    /// The node. A member's processes count as its first.
    pub node: NodeId,
    /// What an auditor's heartbeats show. A gateway without a connection is unreachable.
    pub condition: Option<Condition>,
    /// Whether the observer finds the node [slow](crate::lateness).
    pub is_slow: bool,
    /// Whether the ledger has excluded it as slow, from the draw or from the leader schedule.
    pub is_excluded: bool,
    /// The sums.
    pub counters: NodeCounters,
}

/// One ledger node's observations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// Its latest block.
    pub height: u64,
    /// Every current node.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_NODE_COUNT, _, _>")]
    pub nodes: Vec<NodeObservation>,
}
