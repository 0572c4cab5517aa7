//! The entry that starts a later [`ProtocolVersion`] in an upgraded network.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Keystore, Signature};
use serde::{Deserialize, Serialize};

use crate::ids::MAX_FIRM_COUNT;
use crate::upgrade::UpgradeStage;
use crate::{FirmId, Network, NodeId, ProtocolVersion, codec};

/// A ledger node's signed statement that it runs a release with a protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    signature: Signature,
}

impl ReleaseAttestation {
    /// Signs the attestation of the ledger node of `firm` for `version`.
    pub fn sign(
        network: &Network,
        version: impl Into<u8>,
        firm: FirmId,
        keystore: &dyn Keystore,
    ) -> Self {
        let digest = Self::compute_digest(network, version.into());
        Self { firm, signature: keystore.sign(digest.as_ref()) }
    }

    /// Like [`Self::sign`], if `version` may start and enough auditors in `peer_versions` have it.
    pub fn sign_if_ready(
        network: &Network,
        version: u8,
        (firm, keystore): (FirmId, &dyn Keystore),
        peer_versions: &BTreeMap<NodeId, u8>,
    ) -> Option<Self> {
        let max_count = ActivationThresholds::find(network, version)?.max_lagging_firm_count;
        (list_lagging_firms(network, version, peer_versions).len() <= max_count)
            .then(|| Self::sign(network, version, firm, keystore))
    }

    /// Whether a ledger node of the current epoch has signed it for `version`.
    pub fn is_valid(&self, network: &Network, version: u8) -> bool {
        let digest = Self::compute_digest(network, version);
        (network.get_running_ledger_key(self.firm))
            .is_some_and(|key| key.verify(digest.as_ref(), &self.signature).is_ok())
    }

    fn compute_digest(network: &Network, version: u8) -> Digest {
        match ProtocolVersion::try_from(version) {
            Ok(ProtocolVersion::V3) => codec::hash("revised-rules", &network.id()),
            Ok(ProtocolVersion::V4) => codec::hash("protocol-version", &(network.id(), version)),
            // A node can be rolled back, so the withdrawal of an activation must void its attestation.
            _ => codec::hash("protocol-version/rolling", &(network.roster_id(), version)),
        }
    }
}

/// The attestations that one ledger node has collected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The firm of the collecting ledger node.
    pub firm: FirmId,
    /// The attestations, including its own.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub attestations: Vec<ReleaseAttestation>,
}

/// What it takes to start a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ActivationThresholds {
    /// The attestations in one entry.
    pub attestation_count: usize,
    /// A ledger node attests while at most this many firms have an auditor without the release.
    pub max_lagging_firm_count: usize,
}

impl ActivationThresholds {
    /// Returns the thresholds of `version`, or `None` if it may not start.
    pub fn find(network: &Network, version: u8) -> Option<Self> {
        let versions = network.versions();
        let (attestation_count, max_lagging_firm_count) = match versions.upgrade {
            _ if version <= versions.protocol_version => return None,
            // Byzantine nodes alone cannot have started it in a block that an earlier release executed.
            _ if version <= ProtocolVersion::FIRST_ROLLING.into() => {
                (network.max_faulty_firm_count() + 1, usize::MAX)
            }
            // Release 0.4.0 would ignore the entry, so its nodes must be too few to certify a block.
            _ if versions.protocol_version < ProtocolVersion::FIRST_ROLLING.into() => {
                (network.voting_quorum(), usize::MAX)
            }
            _ if versions.get_prepared_version() != Some(version) => return None,
            Some(UpgradeStage::Approved { is_forced: false }) => {
                (network.voting_quorum().max(network.voting_firms().len() - 1), 1)
            }
            Some(UpgradeStage::Approved { is_forced: true }) => (network.voting_quorum(), 2),
            _ => return None,
        };
        Some(Self { attestation_count, max_lagging_firm_count })
    }
}

/// Returns the firms with an auditor for which `peer_versions` has no release with `version`.
pub fn list_lagging_firms(
    network: &Network,
    version: u8,
    peer_versions: &BTreeMap<NodeId, u8>,
) -> BTreeSet<FirmId> {
    let lags = |&auditor: &_| peer_versions.get(&NodeId::Auditor(auditor)) < Some(&version);
    network.auditors().filter(lags).filter_map(|auditor| network.get_firm(auditor)).collect()
}

impl Activation {
    /// Returns the entry of the ledger node of `firm`, if `attestations` start `version` now.
    pub fn create(
        network: &Network,
        version: u8,
        firm: FirmId,
        attestations: &[ReleaseAttestation],
    ) -> Option<Self> {
        let required_count = ActivationThresholds::find(network, version)?.attestation_count;
        // The count comes first, because a caller tries again with each further attestation.
        let valid = (attestations.len() >= required_count)
            .then(|| attestations.iter().filter(|it| it.is_valid(network, version)))?;
        let by_firm = BTreeMap::from_iter(valid.map(|it| (it.firm, *it)));
        (by_firm.len() >= required_count)
            .then(|| Self { firm, attestations: by_firm.into_values().collect() })
    }
}
