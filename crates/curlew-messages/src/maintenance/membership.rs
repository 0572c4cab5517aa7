//! The changes of auditors that a motion can request.

use serde::{Deserialize, Serialize};

use crate::genesis::Auditor;
use crate::roster::{RosterChange, Status};
use crate::{AuditorId, FirmId, Network, NodeId};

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

    /// Whether this loss of `firm` may repeat one from before protocol version 3, of which the ledger
    /// has no record: it has no new joiner, and all of its leavers joined after that loss.
    pub fn may_repeat_unrecorded_loss(&self, network: &Network, firm: FirmId) -> bool {
        let changes = network.roster_changes();
        let is_activation = |it: &_| matches!(it, RosterChange::StartRevisedRules { .. });
        let default_count =
            if network.protocol().allows_repeated_roster_changes { 0 } else { changes.len() };
        let earlier_count = changes.iter().position(is_activation).unwrap_or(default_count);
        let is_loss = |pair: &[_]| {
            matches!(*pair, [RosterChange::DrainAuditor(drained), RosterChange::RetireAuditor(retired)]
                if drained == retired && network.get_firm(retired) == Some(firm))
        };
        let Some(loss_index) = changes[..earlier_count].windows(2).rposition(is_loss) else {
            return false;
        };
        let has_joined_since = |&leaver: &AuditorId| {
            changes[loss_index..].iter().any(|change| {
                matches!(change, RosterChange::AddAuditor(it) if network.find_joiner(it) == Some(leaver))
            })
        };
        self.joiners.iter().all(|joiner| network.find_joiner(joiner).is_some())
            && self.leavers.iter().all(has_joined_since)
    }
}
