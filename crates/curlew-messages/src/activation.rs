//! The entry that starts a later [`ProtocolVersion`] in an upgraded network.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Keystore, Signature};
use serde::{Deserialize, Serialize};

use crate::genesis::MAX_FIRM_COUNT;
use crate::{FirmId, Network, ProtocolVersion, codec};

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
        version: ProtocolVersion,
        firm: FirmId,
        keystore: &dyn Keystore,
    ) -> Self {
        Self { firm, signature: keystore.sign(Self::compute_digest(network, version).as_ref()) }
    }

    /// Whether a ledger node of the current epoch has signed it for `version`.
    pub fn is_valid(&self, network: &Network, version: ProtocolVersion) -> bool {
        let digest = Self::compute_digest(network, version);
        (network.get_running_ledger_key(self.firm))
            .is_some_and(|key| key.verify(digest.as_ref(), &self.signature).is_ok())
    }

    fn compute_digest(network: &Network, version: ProtocolVersion) -> Digest {
        match version {
            ProtocolVersion::V3 => codec::hash("revised-rules", &network.id()),
            _ => codec::hash("protocol-version", &(network.id(), version)),
        }
    }
}

/// The attestations that one ledger node has collected. More than `f` start their version, so
/// Byzantine nodes cannot have started it in a block that an earlier release executed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The firm of the collecting ledger node.
    pub firm: FirmId,
    /// The attestations, including its own.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub attestations: Vec<ReleaseAttestation>,
}
