//! Which nodes connect to which, and how large their frames may be.

use std::net::SocketAddr;

use anyhow::Context;
use curlew_ledger_client::{describe_ledger_peer, get_reply_prefix};
use curlew_messages::entry::MAX_ENTRY_BYTES;
use curlew_messages::message::MAX_CONTROL_FRAME_BYTES;
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_messages::{Network, NodeId};
use curlew_transport::{Config, Endpoint, Events, MAX_FRAME_BYTES, Peer};
use prometheus_client::registry::Registry;

use crate::distance::get_link_delay;
use crate::process::Identity;

/// A relay forwards nothing to a peer with a longer queue, so that its own frames still fit.
const MAX_RELAY_QUEUE_BYTES: usize = 4 << 20;
/// The most concurrent commands with one operator key. A further one takes the connection of another.
const MAX_OPERATOR_CONNECTION_COUNT: u8 = 32;

/// Starts the transport of `identity` with every peer that its role talks to.
pub(crate) async fn start_endpoint(
    identity: &Identity,
    listen_address: Option<SocketAddr>,
    registry: &mut Registry,
) -> anyhow::Result<(Endpoint<NodeId>, Events<NodeId>)> {
    let peers = list_peers(&identity.network, identity.node);
    start_endpoint_with_peers(identity, listen_address, peers, registry).await
}

/// Starts a transport of `identity` with only `peers`.
pub(crate) async fn start_endpoint_with_peers(
    identity: &Identity,
    listen_address: Option<SocketAddr>,
    peers: Vec<Peer<NodeId>>,
    registry: &mut Registry,
) -> anyhow::Result<(Endpoint<NodeId>, Events<NodeId>)> {
    let Identity { network, keystore, .. } = identity;
    let config = Config {
        keystore: keystore.clone(),
        instance: get_instance(identity.node),
        network_id: network.id(),
        listen_address,
        peers,
    };
    let describe = || format!("cannot start the transport on {listen_address:?}");
    let (endpoint, events) = Endpoint::start(config, registry).await.with_context(describe)?;
    endpoint.deduplicate_requests(get_reply_prefix);
    Ok((endpoint, events))
}

/// Returns the peers of `own` in the roster of `network`.
pub(crate) fn list_peers(network: &Network, own: NodeId) -> Vec<Peer<NodeId>> {
    let members = network.nodes().filter_map(NodeId::as_replica);
    let further_replicas = members.flat_map(|(member, _)| {
        ReplicaId::list(MAX_REPLICA_COUNT).skip(1).map(move |it| NodeId::Replica(member, it))
    });
    let further_commands = network.firms().flat_map(|firm| {
        (1..MAX_OPERATOR_CONNECTION_COUNT).map(move |it| NodeId::OperatorConnection(firm, it))
    });
    let processes = network.nodes().chain(further_replicas).chain(further_commands);
    processes.filter_map(|peer| describe_link(network, own, peer)).collect()
}

/// Returns the number that tells `node` from the other processes with its key.
pub(crate) fn get_instance(node: NodeId) -> u8 {
    match node {
        NodeId::Replica(_, ReplicaId(instance)) | NodeId::OperatorConnection(_, instance) => {
            instance
        }
        _ => 0,
    }
}

/// Forwards `frame` if `sender` asks this node to relay it, and returns whether it does.
pub(crate) fn relay_frame(endpoint: &Endpoint<NodeId>, sender: NodeId, frame: &[u8]) -> bool {
    let Some((recipient, frame)) = curlew_relay::forward_frame(sender, frame) else { return false };
    // The packets of members leave half of the limit to those of auditors.
    let divisor = if sender.as_replica().is_some() { 2 } else { 1 };
    let _ = endpoint.send_with_queue_limit(recipient, frame, MAX_RELAY_QUEUE_BYTES / divisor);
    true
}

/// Gateways and operators only dial, so they need no open port. Of two auditors, the later in the
/// roster dials.
fn describe_link(network: &Network, own: NodeId, peer: NodeId) -> Option<Peer<NodeId>> {
    use NodeId::{Auditor, Gateway, Ledger};

    let get_auditor_address = |auditor| Some(network.get_auditor_record(auditor)?.address.clone());
    let (dial_address, max_frame_bytes) = match (own.to_identity(), peer.to_identity()) {
        // A new ledger node connects to the others until it has read its admission.
        (Ledger(own), Ledger(other)) if own == other => return None,
        (Ledger(_), _) => (None, MAX_ENTRY_BYTES + 16),
        (_, Ledger(firm)) => {
            let added_delay = get_link_delay(network, own, peer);
            return Some(Peer { added_delay, ..describe_ledger_peer(network, firm)? });
        }
        (Auditor(own), Auditor(other)) if own != other => {
            (get_auditor_address(other).filter(|_| other < own), MAX_CONTROL_FRAME_BYTES)
        }
        (Auditor(_), Gateway(_)) => (None, MAX_FRAME_BYTES),
        (Gateway(_), Auditor(other)) => (get_auditor_address(other), MAX_CONTROL_FRAME_BYTES),
        _ => return None,
    };
    // A command adds no delay, so its peer adds that of both directions.
    let is_transient = matches!(peer.to_identity(), NodeId::Operator(_));
    let added_delay = get_link_delay(network, own, peer) * if is_transient { 2 } else { 1 };
    Some(Peer {
        id: peer,
        name: network.get_name(peer),
        public_key: network.get_public_key(peer)?,
        instance: get_instance(peer),
        dial_address,
        max_frame_bytes,
        added_delay,
        is_transient,
    })
}
