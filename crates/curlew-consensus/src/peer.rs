//! The identity and the keys of a ledger node.

use std::collections::HashSet;

use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer as _, ed25519};
use curlew_crypto::{Keystore, PublicKey, Secret};
use serde::{Deserialize, Serialize};

/// A ledger node as every ledger node knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The application's name for the node, which outlasts epochs and changes of keys.
    pub id: u16,
    /// The keystore's identity key, which attests the beacon key and approves dealings.
    pub identity: PublicKey,
    /// The result of [`derive_consensus_key`].
    pub consensus_key: PublicKey,
    /// `host:port`, where the host is an IP address or a DNS name. In
    /// [`next_peers`](crate::Execution::next_peers), an empty address stands for the one that each
    /// node has for this `id` in [`Config::peers`](crate::Config::peers).
    pub address: String,
}

/// A consensus key, which identifies the other end of a connection.
pub type PeerKey = ed25519::PublicKey;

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

/// Fails unless `address` is `host:port`.
pub fn validate_address(address: &str) -> Result<(), String> {
    match curlew_transport::Dialer::new(address).is_valid() {
        true => Ok(()),
        false => Err(format!("peer address `{address}` is not host:port")),
    }
}
