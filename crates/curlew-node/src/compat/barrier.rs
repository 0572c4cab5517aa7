//! The barrier that a node passes before it writes to the data of release 0.3.0 or earlier.
//!
//! Only the ledger knows whether the network is idle. Each ledger node checks its own data, and then
//! waits until a quorum of ledger nodes has done so. Other nodes wait for those. If no quorum
//! passes, no data directory has changed, and the previous release can be started again.
//!
//! Those releases connect to no later one, so an authenticated connection is the whole message.
//!
//! After the barrier, each store migrates its own files when it opens them. It goes by their format
//! versions and replaces them atomically, so that a start after a crash resumes the migration.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::bail;
use curlew_ledger_client::list_ledger_peers;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, ProtocolVersion};
use curlew_transport::{Event, PROTOCOL_VERSIONS, Peer};
use prometheus_client::registry::Registry;
use tracing::info;

use crate::links::start_endpoint_with_peers;
use crate::process::{Identity, wait_for_shutdown};

/// The version in the `owner` file of a data directory that has passed the barrier. Later ones are
/// [required versions](curlew_messages::upgrade::Versions::get_required_version).
pub(crate) const DATA_VERSION: u32 = ProtocolVersion::FIRST_ROLLING as u32;

const _: () = assert!(*PROTOCOL_VERSIONS.end() == ProtocolVersion::LATEST as u8);

/// Blocks until the network has moved to this release. Only a ledger node has a `listen_address`.
pub(crate) fn pass_barrier(
    identity: &Identity,
    listen_address: Option<SocketAddr>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(wait_for_ledger_nodes(identity, listen_address))
}

async fn wait_for_ledger_nodes(
    identity: &Identity,
    listen_address: Option<SocketAddr>,
) -> anyhow::Result<()> {
    // A waiting ledger node admits only ledger nodes, and answers no request. One honest ledger node that
    // does either has therefore seen the quorum.
    let faulty_count = identity.network.max_faulty_firm_count();
    let required_count = match identity.node {
        NodeId::Ledger(_) => identity.network.firm_quorum() - 1,
        _ => faulty_count + 1,
    };
    let mut peers = list_ledger_peers(&identity.network);
    peers.retain(|peer| peer.id != identity.node);
    // Both ledger nodes of a pair dial, because one that has passed the barrier only listens.
    let inbound_peers = peers.iter().map(|peer| Peer { dial_address: None, ..peer.clone() });
    let registry = &mut Registry::default();
    let (_listener, mut inbound_events) =
        start_endpoint_with_peers(identity, listen_address, inbound_peers.collect(), registry)
            .await?;
    let (dialer, mut outbound_events) =
        start_endpoint_with_peers(identity, None, peers, registry).await?;
    info!(required_count, "the data is of the previous release; waiting for upgraded ledger nodes");
    let (mut upgraded_nodes, mut running_nodes) = (BTreeSet::new(), BTreeSet::new());
    let mut shutdown = std::pin::pin!(wait_for_shutdown());
    // A node whose roster is old may know the keys of no quorum.
    while upgraded_nodes.len() < required_count && running_nodes.len() <= faulty_count {
        let (event, is_outbound) = tokio::select! {
            event = inbound_events.recv() => (event, false),
            event = outbound_events.recv() => (event, true),
            result = &mut shutdown => {
                result?;
                bail!("the node was stopped before its upgrade; the data is unchanged");
            }
        };
        match event {
            Some(Event::Connected(node)) => {
                upgraded_nodes.insert(node);
                let _ = dialer.send(node, Message::GetStatus.to_frame());
            }
            Some(Event::Message(node, _)) if is_outbound => _ = running_nodes.insert(node),
            _ => {}
        }
    }
    Ok(())
}
