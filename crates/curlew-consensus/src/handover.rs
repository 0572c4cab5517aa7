//! The certificate that ends one epoch and starts the next.
//!
//! The group key never changes, so the latest handover convinces a node that knows only the genesis,
//! however many epochs it has missed.

use std::io;

use curlew_beacon::{BeaconKeyCertificate, BeaconSignature};
use curlew_crypto::Digest;
use curlew_disk::{LabeledDisk, Register};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::codec::{self, deserialize_bounded};
use crate::peer::validate_peers;
use crate::{Config, MAX_NODE_COUNT, Peer};

/// A handover is signed like the result of this height, which no block has.
pub const HANDOVER_HEIGHT: u64 = 0;

/// The nodes of an epoch, and the block that its first block extends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStart {
    pub epoch: u64,
    #[serde(deserialize_with = "deserialize_bounded::<MAX_NODE_COUNT, _, _>")]
    pub peers: Vec<Peer>,
    /// The height in the chain.
    pub parent_height: u64,
    pub parent_digest: Digest,
}

impl EpochStart {
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("consensus/handover", codec::encode(self))
    }
}

/// The start of an epoch, signed with the shares of the previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub start: EpochStart,
    pub signature: BeaconSignature,
    pub key_certificate: BeaconKeyCertificate,
}

impl Handover {
    /// Verifies the handover with nothing but the genesis peers.
    pub fn is_valid(&self, config: &Config) -> bool {
        let identities: Vec<_> = config.peers.iter().map(|peer| peer.identity).collect();
        let digest = self.start.compute_digest();
        self.key_certificate
            .verify(config.network_id, &identities)
            .and_then(|verifier| verifier.verify(HANDOVER_HEIGHT, &digest, &self.signature))
            .is_ok_and(|()| validate_peers(&self.start.peers).is_ok())
    }
}

/// The latest handover on disk.
pub struct HandoverStore(pub Mutex<Register>);

impl HandoverStore {
    pub fn open(config: &Config) -> io::Result<(Self, Option<Handover>)> {
        let (register, saved) =
            Register::open(&LabeledDisk, &config.data_directory.join("handover"))?;
        Ok((Self(Mutex::new(register)), saved.and_then(|bytes| codec::decode(&bytes))))
    }
}

#[cfg(test)]
mod tests {
    use curlew_beacon::SimulatedBeacon;
    use curlew_crypto::Keystore;

    use super::*;
    use crate::config::create_test_configs;

    #[test]
    fn handover_binds_its_content_and_needs_a_key_of_the_genesis() {
        let configs = create_test_configs(0..4);
        let (config, outsiders) = (&configs[0], create_test_configs(4..8));
        let create_handover = |attesters: &[Config]| {
            let keystores: Vec<&dyn Keystore> = attesters.iter().map(|c| &*c.keystore).collect();
            let beacon = SimulatedBeacon::new(0, config.network_id, &keystores);
            let peers = outsiders[0].peers.clone();
            let start =
                EpochStart { epoch: 3, peers, parent_height: 9, parent_digest: Digest([1; 32]) };
            let signature = beacon.sign(HANDOVER_HEIGHT, &start.compute_digest());
            Handover { start, signature, key_certificate: beacon.certificate() }
        };
        let is_accepted = |change: fn(&mut EpochStart)| {
            let mut handover = create_handover(&configs);
            change(&mut handover.start);
            handover.is_valid(config)
        };
        assert!(is_accepted(|_| ()));
        assert!(!is_accepted(|start| start.epoch += 1));
        assert!(!is_accepted(|start| start.parent_digest.0[0] ^= 1));
        assert!(!is_accepted(|start| start.peers.truncate(3)));
        assert!(!create_handover(&outsiders).is_valid(config));
    }
}
