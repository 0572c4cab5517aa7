//! How the ledger learns which auditors are running.
//!
//! Each auditor sends every ledger node an unsigned heartbeat. A node submits a signed report only when
//! its findings change, so a healthy network adds nothing to the blocks, whatever its size. See
//! journal/auditors-on-demand.md.

use std::collections::BTreeMap;

use curlew_crypto::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{AuditorId, FirmId, Network};

/// Within its bounds, the heartbeat interval is this long for each auditor of the network.
const INTERVAL_PER_AUDITOR_MS: u64 = 1;

/// Why an auditor should not be drawn, by increasing severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It sends heartbeats, but has not processed a block within the silence timeout.
    Lagging,
    /// Its connection has closed, or its heartbeat is overdue.
    Unreachable,
    /// It has shown no progress for so long that it is down, and not just slow.
    Silent,
}

/// What one ledger node has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The number of auditors that there had been at the node's roster.
    pub auditor_count: u16,
    /// The auditors among them that are not healthy.
    pub conditions: BTreeMap<AuditorId, Condition>,
}

impl Findings {
    /// Returns the condition of `auditor`. The node has never heard one that was admitted later.
    pub fn get_condition(&self, auditor: AuditorId) -> Option<Condition> {
        match auditor.0 < self.auditor_count {
            true => self.conditions.get(&auditor).copied(),
            false => Some(Condition::Silent),
        }
    }
}

/// A ledger node's entry, which replaces its earlier findings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessReport<F = Findings> {
    /// The node's firm.
    pub firm: FirmId,
    /// A recent block of the node. It must exceed that of the node's previous report, so a replay has no
    /// effect.
    pub height: u64,
    /// The content.
    pub findings: F,
}

/// Returns the ledger nodes whose findings count, which are those of the running epoch, with their keys.
pub fn list_observers(network: &Network) -> impl Iterator<Item = (FirmId, PublicKey)> {
    network.firms().filter_map(|firm| Some((firm, network.get_running_ledger_key(firm)?)))
}

/// Returns the time between two heartbeats of an auditor.
pub fn get_heartbeat_interval_ms(network: &Network) -> u64 {
    let timeout_ms = network.genesis().parameters.silence_timeout_ms;
    let interval_ms = network.auditors().count() as u64 * INTERVAL_PER_AUDITOR_MS;
    interval_ms.clamp(timeout_ms / 4, timeout_ms).max(1)
}

/// Returns the time after a heartbeat at which the next one is overdue.
pub fn get_heartbeat_timeout_ms(network: &Network) -> u64 {
    get_heartbeat_interval_ms(network) + network.genesis().parameters.silence_timeout_ms / 2
}
