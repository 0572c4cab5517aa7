//! The roster's ledger nodes as the peers of consensus.

use curlew_consensus::{Config, Peer};
use curlew_messages::Network;
use curlew_messages::genesis::FirmId;
use curlew_messages::roster::LedgerNode;

use super::history_marker::HistoryMarker;
use crate::config::LedgerConfig;
use crate::distance::ONE_WAY_DELAY;
use crate::process::Identity;

/// Returns the configuration of consensus for the ledger node of `firm`.
pub(super) fn configure_consensus(
    config: &LedgerConfig,
    identity: &Identity,
    firm: FirmId,
) -> Config {
    let network = &identity.network;
    let mut consensus_config = Config::new(
        identity.keystore.clone(),
        network.id(),
        list_local_peers(&network.to_genesis_version()),
        config.consensus_listen_address,
        config.node.data_directory.join("consensus"),
    );
    consensus_config.bootstrap_peers = list_local_peers(network);
    consensus_config.previous_identities = network.list_ledger_keys(firm);
    consensus_config.has_history = network.roster_id().version > 0
        || !HistoryMarker::new(&config.node, network).is_first_start();
    consensus_config.added_delay = *ONE_WAY_DELAY;
    consensus_config
}

/// Returns the ledger nodes with the addresses at which this node reaches them.
fn list_local_peers(network: &Network) -> Vec<Peer> {
    let peers = network.list_ledger_nodes().into_iter().filter_map(|node| {
        let address = network.get_firm_record(node.firm)?.consensus_address.clone();
        Some(Peer { address, ..describe_peer(node) })
    });
    peers.collect()
}

pub(super) fn describe_peer(node: LedgerNode) -> Peer {
    Peer {
        id: node.firm.0.into(),
        identity: node.ledger_key,
        consensus_key: node.consensus_key,
        address: node.consensus_address.unwrap_or_default(),
    }
}
