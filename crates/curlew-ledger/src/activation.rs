//! Switches an upgraded network to a later protocol version, and compares the states of its releases.

use std::collections::BTreeSet;

use curlew_crypto::Digest;
use curlew_messages::activation::{Activation, ActivationThresholds};
use curlew_messages::block::{Event, SkippableEvent};
use curlew_messages::roster::RosterChange;
use curlew_messages::{Network, ProtocolVersion};

use crate::{Ledger, State};

impl Ledger {
    /// Whether the next block's result has a digest of the present state.
    pub fn is_state_digest_due(&self) -> bool {
        let interval = self.network.protocol().state_digest_interval_blocks;
        self.network.versions().upgrade.is_some()
            && (self.state.now.height + 1).is_multiple_of(interval)
    }

    /// It costs as much as a snapshot. Different releases give equal digests, since the snapshot has the
    /// format of the version in force.
    pub(crate) fn compute_state_digest(&self) -> Event {
        SkippableEvent::StateDigest(Digest::compute("ledger/state", self.to_snapshot())).into()
    }

    /// Must be the last step of a block, so that each block is executed under one set of rules.
    pub(crate) fn apply_activation(
        &mut self,
        version: u8,
        activation: Activation,
        events: &mut Vec<Event>,
    ) {
        let Some(thresholds) = ActivationThresholds::find(&self.network, version) else { return };
        let valid = activation.attestations.iter().filter(|it| it.is_valid(&self.network, version));
        if BTreeSet::from_iter(valid.map(|it| it.firm)).len() >= thresholds.attestation_count {
            // Later blocks are signed without a quorum of announcements, so no divergence may remain.
            events.extend(self.network.versions().upgrade.map(|_| self.compute_state_digest()));
            let (current, first_position) =
                (self.network.protocol_version(), self.state.next_position);
            let started = self.network.versions().protocol_version + 1..=version;
            // A network that stops for its upgrade skips the versions from which others roll.
            let skipped = ProtocolVersion::FIRST_ROLLING.into()..version;
            let started = started.filter(|it| !skipped.contains(it));
            let changes = Vec::from_iter(started.map(|version| match version.try_into() {
                Ok(ProtocolVersion::V3) => RosterChange::StartRevisedRules { first_position },
                _ => RosterChange::StartProtocolVersion { version, first_position },
            }));
            // Only a roster at its limit of changes refuses.
            if self.apply_roster_changes(&changes).is_ok() {
                self.unmigrated_version.get_or_insert(current);
            }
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
            ProtocolVersion::V5 => {}
            #[cfg(feature = "next-protocol")]
            ProtocolVersion::V6 => {}
        }
    }
}
