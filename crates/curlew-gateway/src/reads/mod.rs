//! What a gateway answers without changing a payment: lookups, certificates and totals.

pub(crate) mod certificates;
pub(crate) mod lookup;
pub(crate) mod previous_closing;
pub(crate) mod sent_totals;
pub(crate) mod totals;
pub mod view;

use crate::keys::MemberKeys;
use crate::ledger::LedgerView;
use crate::submission::Submissions;
use crate::verdict_durability::VerdictDurability;

/// The parts of the gateway that an answer depends on.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub(crate) keys: &'a MemberKeys,
    pub(crate) ledger: &'a LedgerView,
    pub(crate) submissions: &'a Submissions,
    pub(crate) durability: &'a VerdictDurability,
}
