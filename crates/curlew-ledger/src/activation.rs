//! Starts the revised rules in an upgraded network.

use std::collections::BTreeMap;

use curlew_messages::FirmId;
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::roster::RosterChange;

use crate::Ledger;

impl Ledger {
    /// The valid attestations in the blocks that this process has executed. They are not part of the
    /// replicated state: the snapshots of an earlier release could not have recorded them.
    pub fn release_attestations(&self) -> &BTreeMap<FirmId, ReleaseAttestation> {
        &self.release_attestations
    }

    /// Must be the last step of a block, so that each block is executed under one set of rules.
    pub(crate) fn apply_activation(&mut self, activation: Activation) {
        if self.network.has_revised_rules() {
            return;
        }
        let valid = activation.attestations.into_iter().filter(|it| it.is_valid(&self.network));
        let attestations = BTreeMap::from_iter(valid.map(|it| (it.firm, it)));
        if attestations.len() > self.network.max_faulty_firm_count() {
            let change =
                RosterChange::StartRevisedRules { first_position: self.state.next_position };
            // Only a roster at its limit of changes refuses.
            if self.apply_roster_changes(&[change]).is_ok() && self.network.genesis().version == 1 {
                self.state.maintenance.upgrade_checkpoint_interval();
            }
        }
        self.release_attestations.extend(attestations);
    }
}
