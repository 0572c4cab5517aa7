//! The entry that starts the [revised rules](Network::has_revised_rules) in an upgraded network.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Keystore, Signature};
use serde::{Deserialize, Serialize};

use crate::genesis::MAX_FIRM_COUNT;
use crate::{FirmId, Network, codec};

/// A ledger node's signed statement that it runs a release with the revised rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    signature: Signature,
}

impl ReleaseAttestation {
    /// Signs the attestation of the ledger node of `firm`.
    pub fn sign(network: &Network, firm: FirmId, keystore: &dyn Keystore) -> Self {
        Self { firm, signature: keystore.sign(Self::compute_digest(network).as_ref()) }
    }

    /// Whether a ledger node of the current epoch has signed it.
    pub fn is_valid(&self, network: &Network) -> bool {
        let digest = Self::compute_digest(network);
        (network.get_running_ledger_key(self.firm))
            .is_some_and(|key| key.verify(digest.as_ref(), &self.signature).is_ok())
    }

    fn compute_digest(network: &Network) -> Digest {
        codec::hash("revised-rules", &network.id())
    }
}

/// The attestations that one ledger node has collected. More than `f` start the revised rules, so
/// Byzantine nodes cannot have started them in a block that an earlier release executed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The firm of the collecting ledger node.
    pub firm: FirmId,
    /// The attestations, including its own.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub attestations: Vec<ReleaseAttestation>,
}
