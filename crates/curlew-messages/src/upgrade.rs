//! The state of a rolling upgrade, the motions that advance it, and what ledger nodes report about it.
//!
//! Versions are plain numbers here, because a release takes part in the upgrade to one that it does
//! not know. See journal/rolling-upgrades.md.

use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::ids::{MAX_AUDITOR_COUNT, MAX_REPLICA_COUNT};
use crate::{NodeId, ProtocolVersion, codec};

const MAX_PEER_COUNT: usize =
    MAX_AUDITOR_COUNT + curlew_rules::MAX_MEMBER_COUNT * MAX_REPLICA_COUNT;

/// A step of an upgrade, which a quorum of firms approves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum ProtocolChange {
    /// Lets ledger nodes of the release with this version sign, and withdraws its approved activation.
    /// The version in force cancels the upgrade.
    Prepare(u8),
    /// Lets the ledger nodes start the prepared version once enough nodes have its release.
    Activate {
        /// The version.
        version: u8,
        /// Whether the nodes of more firms may lack that release.
        is_forced: bool,
    },
    /// Makes the version in force that of the gateways too.
    Require(u8),
    /// Like [`Self::Require`], from firms that accept that gateways stop. Their approvals count separately.
    RequireForced(#[serde(deserialize_with = "codec::since_v5::deserialize_variant")] u8),
}

/// How far the upgrade to the version after [`Versions::protocol_version`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeStage {
    /// The firms install the release, and can roll it back.
    Prepared,
    /// The ledger nodes attest the version.
    Approved {
        /// As in [`ProtocolChange::Activate`].
        is_forced: bool,
    },
}

/// The versions in a roster. They can be later than [`ProtocolVersion::LATEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The version of the ledger's rules, and of all that only the firms' nodes read.
    pub protocol_version: u8,
    /// The version of all that a gateway reads or writes.
    pub member_version: u8,
    /// The upgrade in progress.
    pub upgrade: Option<UpgradeStage>,
}

/// The reason that a [`ProtocolChange`] is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UpgradeError {
    /// Upgrades skip no version.
    #[error("the version is {actual}, expected {current} or the next one")]
    NotNext {
        /// The version in the motion.
        actual: u8,
        /// The version in force.
        current: u8,
    },
    /// A release speaks only two versions.
    #[error("members may still lag; approve `curlew protocol require {0}` first")]
    MembersLag(u8),
    /// An activation needs a preparation.
    #[error("version {0} is not prepared; see `curlew protocol prepare`")]
    NotPrepared(u8),
    /// Gateways never precede the firms.
    #[error("the version is {actual}, expected the one in force, which is {current}")]
    NotInForce {
        /// The version in the motion.
        actual: u8,
        /// The version in force.
        current: u8,
    },
    /// An activation cannot be withdrawn once it has taken effect.
    #[error("version {0} is already in force; do not roll back any ledger node or auditor")]
    AlreadyStarted(u8),
}

impl Versions {
    /// Returns the state without an upgrade in progress.
    pub(crate) fn new(version: u8) -> Self {
        Self { protocol_version: version, member_version: version, upgrade: None }
    }

    /// The version that an upgrade in progress leads to.
    pub fn get_prepared_version(self) -> Option<u8> {
        self.upgrade.map(|_| self.protocol_version + 1)
    }

    /// Returns the version whose release `node` needs. It is also that of the node's files.
    pub fn get_required_version(self, node: NodeId) -> u8 {
        if node.as_replica().is_some() { self.member_version } else { self.protocol_version }
    }

    /// Returns the state after `change`, which is equal if the change is in force.
    pub fn apply_change(self, change: ProtocolChange) -> Result<Self, UpgradeError> {
        let current = self.protocol_version;
        match change {
            // No later version can have been prepared, so this is a withdrawal that came too late.
            ProtocolChange::Prepare(version)
                if version == current && self.member_version < current =>
            {
                Err(UpgradeError::AlreadyStarted(version))
            }
            ProtocolChange::Prepare(version) if version == current => {
                Ok(Self { upgrade: None, ..self })
            }
            ProtocolChange::Prepare(actual) if Some(actual) != current.checked_add(1) => {
                Err(UpgradeError::NotNext { actual, current })
            }
            ProtocolChange::Prepare(_) if self.member_version < current => {
                Err(UpgradeError::MembersLag(current))
            }
            ProtocolChange::Prepare(_) => {
                Ok(Self { upgrade: Some(UpgradeStage::Prepared), ..self })
            }
            ProtocolChange::Activate { version, .. } if version == current => Ok(self),
            ProtocolChange::Activate { version, is_forced } => (self.get_prepared_version()
                == Some(version))
            .then_some(Self { upgrade: Some(UpgradeStage::Approved { is_forced }), ..self })
            .ok_or(UpgradeError::NotPrepared(version)),
            ProtocolChange::Require(actual) | ProtocolChange::RequireForced(actual) => (actual
                == current)
                .then_some(Self { member_version: current, ..self })
                .ok_or(UpgradeError::NotInForce { actual, current }),
        }
    }

    /// Returns the state in which `version` has started. Members lag only in a rolling upgrade.
    pub(crate) fn start_version(self, version: u8) -> Self {
        match self.protocol_version < ProtocolVersion::FIRST_ROLLING.into() {
            true => Self::new(version),
            false => Self { protocol_version: version, upgrade: None, ..self },
        }
    }
}

/// What one ledger node states about the releases in the network. Its format never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// The latest version of the node's own release.
    pub latest_version: u8,
    /// The same for each auditor and gateway that is connected to it.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_PEER_COUNT, _, _>")]
    pub peers: Vec<(NodeId, u8)>,
    /// Set while its next block is uncertified, and another node announces another result for it.
    pub dispute: Option<DisputedResult>,
}

/// A ledger node's own result of a block that it cannot certify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputedResult {
    /// The block.
    pub height: u64,
    /// The digest of the result.
    pub digest: Digest,
    /// Whether the node has sent its signature share for that result.
    pub is_signed: bool,
}

#[cfg(test)]
mod tests {
    use super::ProtocolChange::{Activate, Prepare, Require};
    use super::*;

    const ACTIVATE: ProtocolChange = Activate { version: 5, is_forced: false };

    fn apply_changes(
        start: Versions,
        changes: &[ProtocolChange],
    ) -> Result<Versions, UpgradeError> {
        changes.iter().try_fold(start, |versions, &change| versions.apply_change(change))
    }

    #[test]
    fn steps_are_refused_out_of_order() {
        let (start, current) = (Versions::new(4), 4);
        for (changes, expected) in [
            (&[Prepare(6)][..], UpgradeError::NotNext { actual: 6, current }),
            (&[Prepare(3)], UpgradeError::NotNext { actual: 3, current }),
            (&[ACTIVATE], UpgradeError::NotPrepared(5)),
            (&[Prepare(5), Prepare(4), ACTIVATE], UpgradeError::NotPrepared(5)),
            (&[Prepare(5), ACTIVATE, Require(5)], UpgradeError::NotInForce { actual: 5, current }),
        ] {
            assert_eq!(apply_changes(start, changes), Err(expected), "{changes:?}");
        }
        let started = start.start_version(5);
        assert_eq!(started.apply_change(Prepare(6)), Err(UpgradeError::MembersLag(5)));
        assert!(apply_changes(started, &[Require(5), Prepare(6)]).is_ok());
        assert!(Versions::new(u8::MAX).apply_change(Prepare(0)).is_err());
    }

    #[test]
    fn preparation_withdraws_an_activation_only_until_it_takes_effect() {
        let withdrawn = apply_changes(Versions::new(4), &[Prepare(5), ACTIVATE, Prepare(5)]);
        assert_eq!(withdrawn.unwrap().upgrade, Some(UpgradeStage::Prepared));
        let started = Versions::new(4).start_version(5);
        assert_eq!(started.apply_change(ACTIVATE), Ok(started));
        assert_eq!(started.apply_change(Prepare(5)), Err(UpgradeError::AlreadyStarted(5)));
        let cancelled = apply_changes(started, &[Require(5), Prepare(6), Prepare(5), Prepare(5)]);
        assert_eq!(cancelled, Ok(Versions::new(5)));
    }
}
