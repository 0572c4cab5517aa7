//! The ledger nodes of an epoch, their keys and their leader schedule.

use std::collections::HashSet;

use commonware_codec::DecodeExt;
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_cryptography::{Signer as _, ed25519};
use commonware_utils::ordered::Set;
use curlew_crypto::{Digest, Keystore, PublicKey, Secret};
use curlew_ordering::LeaderSchedule;

use crate::handover::Handover;
use crate::network::PeerKey;
use crate::{Config, Peer};

/// The most ledger nodes in an epoch. Key generation keeps sets of nodes in one `u32`.
pub const MAX_NODE_COUNT: usize = 32;
/// The longest DNS name, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 259;

/// Returns the public key with which the owner of `keystore` votes and connects to ledger nodes.
pub fn derive_consensus_key(keystore: &dyn Keystore) -> PublicKey {
    let key = derive_private_key(keystore).public_key();
    PublicKey(key.as_ref().try_into().expect("keys have 32 bytes"))
}

/// Returns the Ed25519 seed of the consensus key.
pub fn derive_consensus_seed(keystore: &dyn Keystore) -> Secret {
    keystore.derive_secret("consensus/key", &[])
}

pub fn derive_private_key(keystore: &dyn Keystore) -> ed25519::PrivateKey {
    let seed = derive_consensus_seed(keystore);
    ed25519::PrivateKey::decode(commonware_codec::Copying(&seed.expose()[..]))
        .expect("any 32 bytes are an Ed25519 seed")
}

/// Returns `None` unless `key` [is valid](PublicKey::is_valid).
pub fn decode_peer_key(key: &PublicKey) -> Option<PeerKey> {
    PeerKey::decode(key.0.to_vec()).ok()
}

/// Checks that `peers` can be the nodes of an epoch, and otherwise describes the first problem.
pub fn validate_peers(peers: &[Peer]) -> Result<(), String> {
    if !(1..=MAX_NODE_COUNT).contains(&peers.len()) {
        return Err(format!("{} peers, expected 1 to {MAX_NODE_COUNT}", peers.len()));
    }
    let (mut seen_keys, mut seen_ids) = (HashSet::new(), HashSet::new());
    for (index, peer) in peers.iter().enumerate() {
        if !seen_keys.insert(peer.identity) || !seen_keys.insert(peer.consensus_key) {
            return Err(format!("peer {index} repeats a key"));
        }
        if !seen_ids.insert(peer.id) {
            return Err(format!("peer {index} repeats id {}", peer.id));
        }
        if decode_peer_key(&peer.consensus_key).is_none() {
            return Err(format!("consensus_key of peer {index} is not an Ed25519 key"));
        }
        if peer.address.len() > MAX_ADDRESS_BYTES {
            return Err(format!("address of peer {index} exceeds {MAX_ADDRESS_BYTES} bytes"));
        }
    }
    Ok(())
}

/// Returns the index of the peer whose consensus key belongs to `keystore`.
pub fn find_own_index(peers: &[Peer], keystore: &dyn Keystore) -> Option<usize> {
    let own_key = derive_consensus_key(keystore);
    peers.iter().position(|peer| peer.consensus_key == own_key)
}

/// Decodes the consensus keys of validated peers.
pub fn list_peer_keys(peers: &[Peer]) -> Vec<PeerKey> {
    let decode = |peer: &Peer| decode_peer_key(&peer.consensus_key).expect("peers are validated");
    peers.iter().map(decode).collect()
}

/// The nodes that order the blocks of one epoch. A node's index is its index in `peers`.
pub struct ValidatorSet {
    pub epoch: u64,
    /// What started the epoch, or `None` in epoch 0.
    pub handover: Option<Handover>,
    pub peers: Vec<Peer>,
    pub keys: Vec<PeerKey>,
    /// `None` if this node only follows the epoch.
    pub own_index: Option<usize>,
    pub scheme: Scheme,
    leaders: LeaderSchedule,
}

impl AsRef<LeaderSchedule> for ValidatorSet {
    fn as_ref(&self) -> &LeaderSchedule {
        &self.leaders
    }
}

impl ValidatorSet {
    /// Creates the committee that `handover` names, or that of the genesis.
    pub fn new(config: &Config, handover: Option<Handover>) -> Self {
        let (epoch, peers) = match &handover {
            Some(Handover { start, .. }) => (start.epoch, start.peers.clone()),
            None => (0, config.peers.clone()),
        };
        let keys = list_peer_keys(&peers);
        let sorted_keys = Set::from_iter_dedup(keys.iter().cloned());
        let namespace = Digest::compute("consensus/votes", config.network_id);
        let private_key = derive_private_key(&*config.keystore);
        let scheme = Scheme::signer(&namespace.0, sorted_keys.clone(), private_key)
            .unwrap_or_else(|| Scheme::verifier(&namespace.0, sorted_keys.clone()));
        let own_index = find_own_index(&peers, &*config.keystore);
        // Simplex numbers the nodes in the order of their keys.
        let mut node_indices = Vec::from_iter(0..keys.len());
        node_indices.sort_by_key(|&index| &keys[index]);
        let leaders = LeaderSchedule { epoch, node_indices, own_index };
        Self { epoch, handover, peers, keys, own_index, scheme, leaders }
    }

    /// Returns Simplex's equivalent of [`LeaderSchedule`].
    pub fn get_elector_config() -> RoundRobin {
        RoundRobin::default()
    }

    pub fn node_count(&self) -> usize {
        self.keys.len()
    }

    pub fn fault_tolerance(&self) -> usize {
        curlew_beacon::get_fault_tolerance(self.node_count())
    }

    pub fn quorum(&self) -> usize {
        self.leaders.quorum()
    }

    pub fn iter_other_keys(&self) -> impl Iterator<Item = &PeerKey> {
        let keys = self.keys.iter().enumerate();
        keys.filter(|(index, _)| Some(*index) != self.own_index).map(|(_, key)| key)
    }

    pub fn find_index(&self, key: &PeerKey) -> Option<usize> {
        self.keys.iter().position(|candidate| candidate == key)
    }

    /// Returns the index of the node that Simplex calls `participant`.
    pub fn find_participant_index(&self, participant: usize) -> Option<usize> {
        self.leaders.node_indices.get(participant).copied()
    }

    pub fn get_leader_index(&self, view: u64) -> usize {
        self.leaders.get_leader_index(view)
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::simplex::elector::{Config as _, Elector as _, RoundRobinElector};
    use commonware_consensus::types::{Epoch, Round, View};

    use super::*;
    use crate::config::create_test_configs;

    #[test]
    fn leader_schedule_agrees_with_the_elector_of_simplex() {
        let mut committee = ValidatorSet::new(&create_test_configs(0..7)[0], None);
        let participants = Set::from_iter_dedup(committee.keys.iter().cloned());
        let elector: RoundRobinElector<Scheme> =
            ValidatorSet::get_elector_config().build(&participants);
        for (epoch, view) in (0..9).flat_map(|epoch| (1..30).map(move |view| (epoch, view))) {
            committee.leaders.epoch = epoch;
            let expected = elector.elect(Round::new(Epoch::new(epoch), View::new(view)), ());
            let actual = &committee.keys[committee.get_leader_index(view)];
            assert_eq!(
                Some(actual),
                participants.get(expected.into()),
                "epoch {epoch}, view {view}"
            );
        }
    }
}
