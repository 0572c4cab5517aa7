//! How firms join, leave and replace their ledger node's keys.
//!
//! The roster says which ledger nodes should run the ledger. Consensus moves the beacon key to them
//! over several blocks, and the ledger then records the new epoch. A leaving firm stays among them
//! while it has an auditor, and is retired only once an epoch without it has started.

use curlew_crypto::PublicKey;

use super::{Roster, RosterChange, RosterError, Status, check_address, check_name};
use crate::FirmId;
use crate::genesis::Firm;
use crate::ids::MAX_FIRM_COUNT;

/// A ledger node as consensus needs it. It is the same on every node, whatever its genesis file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerNode {
    /// The firm that runs the node.
    pub firm: FirmId,
    /// The node's identity.
    pub ledger_key: PublicKey,
    /// The key of its consensus votes.
    pub consensus_key: PublicKey,
    /// `None` while the address is the one in each node's genesis file.
    pub consensus_address: Option<String>,
}

/// The ledger nodes that consensus last reported.
#[derive(Clone, Debug, Default)]
pub(crate) struct Epoch {
    pub(crate) number: u64,
    pub(crate) nodes: Vec<LedgerNode>,
}

impl Roster {
    /// Returns the ledger nodes that should run the ledger, by ascending firm.
    pub(crate) fn list_ledger_nodes(&self) -> Vec<LedgerNode> {
        let firms = (0..=u8::MAX).map(FirmId).zip(&self.firms);
        let required = firms.filter(|&(id, (_, status))| match status {
            Status::Active => true,
            Status::Leaving => self.has_auditor(id),
            Status::Retired => false,
        });
        let describe = |(id, (firm, _)): (FirmId, &(Firm, Status))| LedgerNode {
            firm: id,
            ledger_key: firm.ledger_key,
            consensus_key: firm.consensus_key,
            consensus_address: (self.addressed_firms.contains(&id))
                .then(|| firm.consensus_address.clone()),
        };
        required.map(describe).collect()
    }

    pub(super) fn add_firm(&mut self, id: FirmId, firm: &Firm) -> Result<(), RosterError> {
        let current = self.firms.iter().filter(|(_, status)| *status != Status::Retired);
        if current.count() >= MAX_FIRM_COUNT {
            return Err(RosterError::TooManyFirms);
        }
        // The changes that follow name the firm by this identifier.
        if usize::from(id.0) != self.firms.len() {
            return Err(RosterError::UnexpectedFirmId { actual: id, expected: self.firms.len() });
        }
        check_name(&firm.name)?;
        check_keys(&[firm.operator_key, firm.ledger_key, firm.consensus_key])?;
        firm.list_labels().try_for_each(|label| self.claim_label(label))?;
        self.firms.push((firm.clone(), Status::Active));
        self.move_ledger_node(id, &firm.ledger_address, &firm.consensus_address)
    }

    pub(super) fn drain_firm(&mut self, firm: FirmId) -> Result<(), RosterError> {
        self.get_firm(firm, &[Status::Active])?.1 = Status::Leaving;
        for (auditor, status) in &mut self.auditors {
            if auditor.firm == firm && *status == Status::Active {
                *status = Status::Leaving;
            }
        }
        self.check_active_firm_count()
    }

    pub(super) fn move_ledger_node(
        &mut self,
        id: FirmId,
        ledger_address: &str,
        consensus_address: &str,
    ) -> Result<(), RosterError> {
        [ledger_address, consensus_address].into_iter().try_for_each(check_address)?;
        let (firm, _) = self.get_firm(id, &[Status::Active, Status::Leaving])?;
        (firm.ledger_address, firm.consensus_address) =
            (ledger_address.into(), consensus_address.into());
        self.addressed_firms.insert(id);
        Ok(())
    }

    pub(super) fn rotate_ledger_keys(
        &mut self,
        id: FirmId,
        keys: [PublicKey; 2],
    ) -> Result<(), RosterError> {
        // A rotated node is a fault until it restarts, and an epoch starts only with a quorum.
        let is_rotated = |node: &&LedgerNode| {
            let mut previous = self.epoch.nodes.iter();
            previous.any(|old| old.firm == node.firm && old.ledger_key != node.ledger_key)
        };
        if let Some(other) =
            self.list_ledger_nodes().iter().filter(is_rotated).find(|n| n.firm != id)
        {
            let name = self.firms[usize::from(other.firm.0)].0.name.clone();
            return Err(RosterError::RotationPending(name));
        }
        check_keys(&keys)?;
        // The keys in force withdraw a pending rotation, which would otherwise block all others.
        let has_keys = |it: &LedgerNode| it.firm == id && [it.ledger_key, it.consensus_key] == keys;
        let is_withdrawal = crate::ProtocolVersion::from_number(self.versions.protocol_version)
            .config()
            .allows_repeated_roster_changes
            && self.epoch.nodes.iter().any(has_keys)
            && !self.list_ledger_nodes().iter().any(has_keys);
        if !is_withdrawal {
            keys.iter().try_for_each(|key| self.claim_label(key.to_string()))?;
        }
        let (firm, _) = self.get_firm(id, &[Status::Active, Status::Leaving])?;
        [firm.ledger_key, firm.consensus_key] = keys;
        Ok(())
    }

    pub(super) fn start_epoch(&mut self, number: u64) {
        self.epoch = Epoch { number, nodes: self.list_ledger_nodes() };
        for (id, (_, status)) in (0..=u8::MAX).map(FirmId).zip(&mut self.firms) {
            if self.epoch.nodes.iter().all(|node| node.firm != id) {
                *status = Status::Retired;
            }
        }
    }

    /// Returns every identity key that the ledger node of `firm` has had, oldest first, given the
    /// `genesis_firms`.
    pub(crate) fn list_ledger_keys(&self, genesis_firms: &[Firm], firm: FirmId) -> Vec<PublicKey> {
        let later_keys = self.changes.iter().filter_map(|change| match change {
            RosterChange::AddFirm(id, Firm { ledger_key, .. })
            | RosterChange::RotateLedgerKeys { firm: id, ledger_key, .. } => {
                (*id == firm).then_some(*ledger_key)
            }
            _ => None,
        });
        let first_key = genesis_firms.get(usize::from(firm.0)).map(|firm| firm.ledger_key);
        first_key.into_iter().chain(later_keys).collect()
    }

    fn has_auditor(&self, firm: FirmId) -> bool {
        self.auditors.iter().any(|(it, status)| it.firm == firm && *status != Status::Retired)
    }
}

/// Consensus ignores a list of nodes in which a key does not decode.
pub(super) fn check_keys(keys: &[PublicKey]) -> Result<(), RosterError> {
    keys.iter().find(|key| !key.is_valid()).map_or(Ok(()), |key| Err(RosterError::InvalidKey(*key)))
}
