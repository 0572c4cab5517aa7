//! The changes of auditors that a motion can request.

use serde::{Deserialize, Serialize};

use crate::genesis::Auditor;
use crate::roster::{RosterChange, Status};
use crate::{AuditorId, Network, NodeId};

/// How auditors leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// They hand their shares over. If other auditors join, that starts once those report.
    Drain,
    /// Their shares are gone.
    Loss {
        /// Whether the loss is declared even if it could leave a transaction with under 4 holders.
        is_forced: bool,
    },
}

/// Auditors that join and leave in one motion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditorChange {
    /// The new auditors.
    pub joiners: Vec<Auditor>,
    /// The auditors that leave.
    pub leavers: Vec<AuditorId>,
    /// How they leave.
    pub departure: Departure,
}

impl AuditorChange {
    /// Returns the changes that this makes to the roster of `network`, additions first, apart from
    /// the retirement that follows a drain.
    pub fn list_roster_changes(&self, network: &Network) -> Vec<RosterChange> {
        let mut changes: Vec<_> =
            self.joiners.iter().cloned().map(RosterChange::AddAuditor).collect();
        for &leaver in &self.leavers {
            let is_lost = self.departure != Departure::Drain;
            let is_leaving = network.get_status(NodeId::Auditor(leaver)) == Some(Status::Leaving);
            if !(is_lost && is_leaving) {
                changes.push(RosterChange::DrainAuditor(leaver));
            }
            changes.extend(is_lost.then_some(RosterChange::RetireAuditor(leaver)));
        }
        changes
    }
}
