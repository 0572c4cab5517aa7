//! The numbers of firms that a change of the roster must keep.

use std::collections::BTreeSet;

use curlew_crypto::COMMITTEE_SIZE;

use crate::roster::{MIN_AUDITING_FIRM_COUNT, MIN_DEPLOYMENT_FIRM_COUNT, RosterError, Status};
use crate::{Network, NodeId};

fn count_active_firms(network: &Network) -> usize {
    let is_active = |&firm: &_| network.get_status(NodeId::Ledger(firm)) == Some(Status::Active);
    network.firms().filter(is_active).count()
}

fn count_auditing_firms(network: &Network) -> usize {
    let active = network.auditor_records().filter(|&(.., status)| status == Status::Active);
    BTreeSet::from_iter(active.map(|(_, auditor, _)| auditor.firm)).len()
}

/// Refuses a voluntary change from `current` to `next` that takes a network of at least
/// [`MIN_DEPLOYMENT_FIRM_COUNT`] firms below that, or leaves it no firm for a substitute. A smaller network
/// has neither guarantee, and must stay able to remove a firm.
pub fn check_removal(current: &Network, next: &Network) -> Result<(), RosterError> {
    let is_large = |network| count_active_firms(network) >= MIN_DEPLOYMENT_FIRM_COUNT;
    let lacks_substitute =
        |network| is_large(network) && count_auditing_firms(network) <= COMMITTEE_SIZE;
    let protocol = current.protocol();
    if protocol.guards_firm_counts && is_large(current) && !is_large(next) {
        return Err(RosterError::TooFewLedgerFirms(count_active_firms(next)));
    } else if protocol.has_substitutes && lacks_substitute(next) && !lacks_substitute(current) {
        return Err(RosterError::NoSubstitute);
    }
    Ok(())
}

/// Refuses an unforced declaration of a loss from `current` to `next` that lowers the number of firms with
/// an active auditor below [`MIN_AUDITING_FIRM_COUNT`].
pub fn check_unforced_loss(current: &Network, next: &Network) -> Result<(), RosterError> {
    let firm_count = count_auditing_firms(next);
    let is_too_low = firm_count < MIN_AUDITING_FIRM_COUNT.min(count_auditing_firms(current));
    match current.protocol().guards_firm_counts && is_too_low {
        true => Err(RosterError::TooFewSpareFirms(firm_count)),
        false => Ok(()),
    }
}
