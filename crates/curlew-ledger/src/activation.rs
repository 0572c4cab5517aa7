//! Switches an upgraded network to a later protocol version.

use std::collections::BTreeMap;

use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::roster::RosterChange;
use curlew_messages::{FirmId, Network, ProtocolVersion};

use crate::{Ledger, State};

impl Ledger {
    /// The valid attestations of the latest version in the blocks that this process has executed. They
    /// are not part of the replicated state: the snapshots of an earlier release could not have
    /// recorded them.
    pub fn release_attestations(&self) -> &BTreeMap<FirmId, ReleaseAttestation> {
        &self.release_attestations
    }

    /// Must be the last step of a block, so that each block is executed under one set of rules.
    pub(crate) fn apply_activation(&mut self, version: ProtocolVersion, activation: Activation) {
        let current = self.network.protocol_version();
        if version <= current {
            return;
        }
        let valid = activation.attestations.iter().filter(|it| it.is_valid(&self.network, version));
        let attestations = BTreeMap::from_iter(valid.map(|it| (it.firm, *it)));
        if attestations.len() > self.network.max_faulty_firm_count() {
            let first_position = self.state.next_position;
            let skipped =
                ProtocolVersion::ALL.into_iter().filter(|&it| current < it && it <= version);
            let changes = Vec::from_iter(skipped.map(|version| match version {
                ProtocolVersion::V3 => RosterChange::StartRevisedRules { first_position },
                _ => RosterChange::StartProtocolVersion { version, first_position },
            }));
            // Only a roster at its limit of changes refuses.
            if self.apply_roster_changes(&changes).is_ok() {
                self.unmigrated_version.get_or_insert(current);
            }
        }
        if version == ProtocolVersion::LATEST {
            self.release_attestations.extend(attestations);
        }
    }

    /// Migrates the state if the last executed block has started a version. It runs before the next
    /// snapshot and the next block.
    pub(crate) fn migrate_state(&mut self) {
        let Some(previous) = self.unmigrated_version.take() else { return };
        // `previous` cannot decode the change that has started the version.
        let roster_changes = std::mem::take(&mut self.state.roster_changes);
        // A node that has restored a snapshot of `previous` has the default in each later field. All
        // others get the same state here, whatever the replay has written to those fields.
        self.state = State::from_snapshot(&self.state.to_snapshot(previous))
            .expect("this release decodes its snapshots");
        self.state.roster_changes = roster_changes;
        for version in ProtocolVersion::ALL {
            if previous < version && version <= self.network.protocol_version() {
                self.state.migrate_to(version, &self.network);
            }
        }
    }
}

impl State {
    /// Converts a state of the version before `version`. It must depend on its arguments alone.
    fn migrate_to(&mut self, version: ProtocolVersion, network: &Network) {
        match version {
            ProtocolVersion::V2 => {}
            ProtocolVersion::V3 => {
                if network.genesis().version == 1 {
                    self.maintenance.upgrade_checkpoint_interval();
                }
            }
            ProtocolVersion::V4 => {
                self.maintenance.start_clock_offset(network, self.now);
            }
        }
    }
}
