//! Whether a roster already has what a change asks for.
//!
//! The addresses in the genesis differ between the nodes' files, so only those in changes are compared.

use crate::genesis::Auditor;
use crate::roster::{RosterChange, Status};
use crate::{AuditorId, Network, NodeId};

impl Network {
    /// Returns the auditor that was admitted as `joiner`, or has since moved to its address.
    pub fn find_joiner(&self, joiner: &Auditor) -> Option<AuditorId> {
        let (id, record, _) = self.auditor_records().find(|(_, it, _)| {
            (&it.name, it.firm, it.public_key) == (&joiner.name, joiner.firm, joiner.public_key)
        })?;
        let has_other_address = |change: &RosterChange| {
            matches!(change, RosterChange::AddAuditor(added)
                if added.name == joiner.name && added != joiner && record != joiner)
        };
        (!self.roster_changes().iter().any(has_other_address)).then_some(id)
    }
}

impl RosterChange {
    /// Whether `network` needs no further change to satisfy this one.
    pub fn is_in_force(&self, network: &Network) -> bool {
        let has_left = |node| network.get_status(node).is_some_and(|it| it != Status::Active);
        let has_key = |node, key| network.get_public_key(node) == Some(key);
        let mut changes = network.roster_changes().iter();
        match *self {
            Self::AddAuditor(ref joiner) => network.find_joiner(joiner).is_some(),
            Self::AddFirm(..) => changes.any(|change| change == self),
            Self::AddMember { ref member, .. } => (network.member_records())
                .any(|(_, it)| it.name == member.name && it.first_key == member.public_key),
            Self::DrainAuditor(auditor) => has_left(NodeId::Auditor(auditor)),
            Self::DrainFirm(firm) => has_left(NodeId::Ledger(firm)),
            Self::RemoveMember(member) => has_left(NodeId::Gateway(member)),
            Self::RetireAuditor(auditor) => {
                network.get_status(NodeId::Auditor(auditor)) == Some(Status::Retired)
            }
            Self::MoveAuditor { auditor: id, .. } => {
                changes
                    .rfind(|it| matches!(it, Self::MoveAuditor { auditor, .. } if *auditor == id))
                    == Some(self)
            }
            Self::MoveLedgerNode { firm: id, .. } => {
                changes.rfind(|it| matches!(it, Self::MoveLedgerNode { firm, .. } if *firm == id))
                    == Some(self)
            }
            Self::RotateGatewayKey { member, public_key } => {
                has_key(NodeId::Gateway(member), public_key)
            }
            Self::RotateOperatorKey { firm, public_key } => {
                has_key(NodeId::Operator(firm), public_key)
            }
            Self::RotateLedgerKeys { firm, ledger_key, consensus_key } => (network
                .get_firm_record(firm))
            .is_some_and(|it| (it.ledger_key, it.consensus_key) == (ledger_key, consensus_key)),
            _ => false,
        }
    }
}
