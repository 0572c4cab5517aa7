//! The configuration of one ledger node.

use bytes::Bytes;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::{Digest, Keystore, PublicKey};

use crate::MAX_ELAPSED_MS;
use crate::peer::{Peer, find_own_index, validate_address, validate_peers};

/// The configuration of one ledger node. Start from [`Config::new`].
#[derive(Clone)]
#[non_exhaustive]
pub struct Config {
    /// This node's keys.
    pub keystore: Arc<dyn Keystore>,
    /// Separates this network's signatures from those of any other.
    pub network_id: Digest,
    /// The nodes of epoch 0, in the same order on every node and for the life of the ledger. A node
    /// that is not among them follows the ledger until an epoch includes it.
    pub peers: Vec<Peer>,
    /// Further nodes to connect to while this node is behind, for when those that it knows have
    /// left or changed their keys. They are not trusted.
    pub bootstrap_peers: Vec<Peer>,
    /// This node's identity keys before rotations, whose data directory it takes over.
    pub previous_identities: Vec<PublicKey>,
    /// Whether the ledger is known to have blocks. The node then votes only on a chain that it has seen,
    /// so that nodes that have all lost their data do not start a second one.
    pub has_history: bool,
    /// Where this node accepts connections from other ledger nodes.
    pub listen_address: SocketAddr,
    /// How long this node holds back each message that it receives, to simulate distance.
    pub added_delay: Duration,
    /// A directory for this node's ledger data alone. It is created if absent.
    pub data_directory: PathBuf,
    /// The time between blocks while entries are waiting; at most a second.
    pub min_block_interval: Duration,
    /// The most blocks between two snapshots; the same on every node. A restart executes up to this
    /// many blocks again.
    pub snapshot_interval_blocks: u64,
    /// What a client or a node may add to the blocks beyond its sustained rate; the same on every node.
    pub quota_burst_bytes: u64,
    /// Returns whether the application holds all that it keeps beside the archive. Until it does,
    /// the node reports incomplete history and approves no epoch. It must not block.
    pub has_derived_data: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Answers a peer's [`Handle::request_peer`](crate::Handle::request_peer) with a few megabytes at
    /// most. It may block.
    pub serve_peer: Arc<dyn Fn(Bytes) -> Bytes + Send + Sync>,
    /// How this node deviates from the protocol.
    #[cfg(feature = "byzantine")]
    pub misbehavior: Option<Misbehavior>,
}

impl Config {
    /// Creates a configuration with the default timing.
    pub fn new(
        keystore: Arc<dyn Keystore>,
        network_id: Digest,
        peers: Vec<Peer>,
        listen_address: SocketAddr,
        data_directory: PathBuf,
    ) -> Self {
        Self {
            keystore,
            network_id,
            peers,
            bootstrap_peers: Vec::new(),
            previous_identities: Vec::new(),
            has_history: false,
            listen_address,
            added_delay: Duration::ZERO,
            data_directory,
            min_block_interval: Duration::from_millis(50),
            snapshot_interval_blocks: 256,
            quota_burst_bytes: curlew_ordering::QUOTA_BURST_BYTES,
            has_derived_data: Arc::new(|| true),
            serve_peer: Arc::new(|_| Bytes::new()),
            #[cfg(feature = "byzantine")]
            misbehavior: None,
        }
    }

    /// Describes the first invalid field, if any.
    pub(crate) fn validate(&self) -> Result<(), String> {
        let interval_ms = self.min_block_interval.as_millis();
        if interval_ms > MAX_ELAPSED_MS.into() {
            return Err(format!(
                "min_block_interval is {interval_ms} ms, expected at most {MAX_ELAPSED_MS}"
            ));
        }
        if self.snapshot_interval_blocks == 0 {
            return Err("snapshot_interval_blocks must be positive".into());
        }
        validate_peers(&self.peers)?;
        if !self.bootstrap_peers.is_empty() {
            validate_peers(&self.bootstrap_peers)
                .map_err(|error| format!("bootstrap_peers: {error}"))?;
        }
        for peer in self.peers.iter().chain(&self.bootstrap_peers) {
            validate_address(&peer.address)?;
        }
        let identity = self.keystore.public_key();
        let identity_index = self.peers.iter().position(|peer| peer.identity == identity);
        if identity_index != find_own_index(&self.peers, &*self.keystore) {
            return Err("a peer has only one of this keystore's two public keys".into());
        }
        Ok(())
    }
}

/// Returns a configuration for each of `ids`, whose peers are those nodes.
#[cfg(test)]
pub fn create_test_configs(ids: std::ops::Range<u16>) -> Vec<Config> {
    let create_keystore = |id| curlew_crypto::SoftwareKeystore::from_seed(&[id as u8; 32].into());
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let create_peer = |id| Peer {
        id,
        identity: create_keystore(id).public_key(),
        consensus_key: crate::derive_consensus_key(&create_keystore(id)),
        address: address.to_string(),
    };
    let peers: Vec<_> = ids.clone().map(create_peer).collect();
    let keystores = ids.map(|id| Arc::new(create_keystore(id)));
    keystores.map(|k| Config::new(k, Digest([1; 32]), peers.clone(), address, "".into())).collect()
}

/// How a Byzantine ledger node deviates from the protocol.
#[cfg(feature = "byzantine")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehavior {
    /// As leader, first sends some nodes a second block and a vote for it.
    Equivocate,
    /// Proposes blocks without entries.
    Censor,
    /// Claims the maximum elapsed time in each of its blocks.
    InflateTime,
    /// Sends no signature shares.
    WithholdShares,
    /// Sends signature shares that are valid points but wrong.
    CorruptShares,
    /// In a resharing, sends invalid shares to the two nodes that follow its own index.
    CorruptDealings,
}
