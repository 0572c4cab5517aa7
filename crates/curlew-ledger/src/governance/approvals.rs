//! The changes of the policy that each firm has approved, in the blocks before protocol version 3.
//!
//! An approval covers the parts in which a proposed policy differs from the one in force, so it
//! outlasts a new version that changes other parts.

use std::collections::BTreeMap;

use curlew_messages::genesis::FirmId;
use curlew_messages::{Network, NodeId};
use curlew_rules::PolicyDifference;
use serde::{Deserialize, Serialize};

/// How long an approval counts after the version that it was given for, in confirmed ledger time.
const CARRY_OVER_PERIOD_MS: u64 = 7 * 24 * 3_600_000;

#[derive(Serialize, Deserialize)]
struct Approval {
    revision: u64,
    difference: PolicyDifference,
    /// Set once another version has come into force.
    expiry_ms: Option<u64>,
}

/// The approvals of one firm do not overlap, so it has at most one for each part and one for none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Approvals(BTreeMap<FirmId, Vec<Approval>>);

impl Approvals {
    /// Replaces the firm's approvals that overlap with `difference`, unless one has a later revision.
    pub(super) fn add_approval(
        &mut self,
        firm: FirmId,
        revision: u64,
        difference: &PolicyDifference,
    ) {
        let approvals = self.0.entry(firm).or_default();
        let overlaps = |approval: &Approval| approval.difference.overlaps_with(difference);
        if !approvals.iter().any(|approval| overlaps(approval) && approval.revision > revision) {
            approvals.retain(|approval| !overlaps(approval));
            approvals.push(Approval { revision, difference: difference.clone(), expiry_ms: None });
        }
    }

    /// Returns each approved change with its firms, in ascending order.
    pub(super) fn group_by_change(
        &self,
        network: &Network,
        now_ms: u64,
    ) -> BTreeMap<&PolicyDifference, Vec<FirmId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&firm, approvals) in &self.0 {
            for approval in approvals.iter().filter(|_| network.is_current(NodeId::Operator(firm)))
            {
                if approval.expiry_ms.is_none_or(|expiry_ms| now_ms <= expiry_ms) {
                    groups.entry(&approval.difference).or_default().push(firm);
                }
            }
        }
        groups
    }

    /// Keeps the approvals that `applied`, which has come into force, neither fulfils nor contradicts.
    pub(super) fn carry_over(&mut self, applied: &PolicyDifference, now_ms: u64) {
        for approvals in self.0.values_mut() {
            approvals.retain_mut(|approval| {
                let Some(remainder) = approval.difference.subtract_applied(applied) else {
                    return false;
                };
                approval.difference = remainder;
                approval.expiry_ms.get_or_insert(now_ms + CARRY_OVER_PERIOD_MS);
                !approval.difference.is_empty()
            });
        }
    }
}
