//! The links to the member's other gateway processes, which prove the same key.

use std::time::Duration;

use bytes::Bytes;
use curlew_gateway::ReplicaFrame;
use curlew_messages::NodeId;
use curlew_messages::shards::ReplicaId;
use curlew_rules::MemberId;
use curlew_transport::{Endpoint, Event, Events, MAX_FRAME_BYTES, Peer, PeerId, SendError};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;

use super::backend::Backend;
use super::driver::{Driver, DriverHandle};
use crate::config::ReplicaAddresses;
use crate::links::start_endpoint_with_peers;
use crate::process::Identity;

/// The most inputs that wait for the index, and the most that share one read of it.
const INPUT_QUEUE_CAPACITY: usize = 16_384;
const MAX_INPUTS_PER_ROUND: usize = 64;

enum Input {
    Connection(NodeId, bool),
    Frame(ReplicaId, ReplicaFrame),
}

/// Starts the transport. Of two processes, the one with the higher index dials.
pub(super) async fn start_replica_endpoint(
    identity: &Identity,
    member: MemberId,
    config: &ReplicaAddresses,
    registry: &mut Registry,
) -> anyhow::Result<(Endpoint<NodeId>, Events<NodeId>)> {
    let others = (0..).zip(&config.addresses).filter(|&(index, _)| index != config.index);
    let peers = others.map(|(index, address)| {
        let id = NodeId::from_replica(member, ReplicaId(index));
        Peer {
            id,
            name: identity.network.get_name(id),
            public_key: identity.keystore.public_key(),
            instance: index,
            dial_address: (index < config.index).then(|| address.clone()),
            max_frame_bytes: MAX_FRAME_BYTES,
            added_delay: Duration::ZERO,
            is_transient: false,
        }
    });
    let registry = registry.sub_registry_with_prefix("replica");
    start_endpoint_with_peers(identity, Some(config.listen_address), peers.collect(), registry)
        .await
}

/// Sends `frames`, and aborts a connection that cannot take one. The processes repeat their work only after the
/// end of a connection, so none may continue after a lost frame.
pub(super) fn send_frames<P: PeerId>(
    endpoint: &Endpoint<P>,
    frames: impl Iterator<Item = (P, Bytes)>,
) {
    for (peer, frame) in frames {
        if let Err(error @ (SendError::QueueFull { .. } | SendError::TooLarge { .. })) =
            endpoint.send(peer, frame)
        {
            tracing::warn!(?peer, %error, "restarting the connection to another gateway process");
            endpoint.abort_connection(peer);
        }
    }
}

/// Passes `events` to the driver. Heartbeats skip the wait for the index, or a process with a slow disk
/// would find all others failed and take their shards.
pub(super) async fn receive_events(backend: Backend, mut events: Events<NodeId>) -> Option<()> {
    let (sender, receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
    tokio::spawn(prefetch_inputs(backend.clone(), receiver));
    loop {
        match decode_event(events.recv().await?) {
            Some(Input::Frame(replica, frame)) if frame.is_heartbeat() => {
                send_inputs(&backend.driver, vec![Input::Frame(replica, frame)]).await;
            }
            Some(input) => sender.send(input).await.ok()?,
            None => {}
        }
    }
}

/// Passes the inputs to the driver in order, once the index has read what they need from the disk.
async fn prefetch_inputs(backend: Backend, mut receiver: mpsc::Receiver<Input>) {
    let mut inputs = Vec::new();
    while receiver.recv_many(&mut inputs, MAX_INPUTS_PER_ROUND).await > 0 {
        let id_tags = Vec::from_iter(inputs.iter().flat_map(|input| match input {
            Input::Frame(_, frame) => frame.list_id_tags(),
            Input::Connection(..) => Vec::new(),
        }));
        if !id_tags.is_empty() {
            // The driver's own read reports a failure.
            let _ = backend.read_index(move |index| index.prefetch_payments(&id_tags)).await;
        }
        send_inputs(&backend.driver, std::mem::take(&mut inputs)).await;
    }
}

async fn send_inputs(driver: &DriverHandle, inputs: Vec<Input>) {
    let handle_inputs = |Driver { gateway, clock, replica_endpoint, .. }: &mut Driver| {
        for input in inputs {
            match input {
                Input::Connection(peer, is_connected) => {
                    let versions = replica_endpoint.as_ref().map(Endpoint::list_peer_versions);
                    gateway.set_replica_versions(&versions.unwrap_or_default());
                    gateway.handle_connection(peer, is_connected)
                }
                Input::Frame(sender, frame) => {
                    gateway.handle_replica_frame(clock.now_ms(), sender, frame)?;
                }
            }
        }
        Ok(())
    };
    driver.send_call(Box::new(handle_inputs)).await;
}

fn decode_event(event: Event<NodeId>) -> Option<Input> {
    Some(match event {
        Event::Connected(peer) => Input::Connection(peer, true),
        Event::Disconnected(peer) => Input::Connection(peer, false),
        Event::Message(peer, frame) => {
            Input::Frame(peer.as_replica()?.1, ReplicaFrame::decode(&frame)?)
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use curlew_crypto::{Digest, Keystore, SoftwareKeystore};
    use curlew_transport::Config;

    use super::*;

    /// Starts the endpoint of the process `instance` of two.
    async fn start_endpoint(
        instance: u8,
        dial_address: Option<String>,
    ) -> (Endpoint<u8>, Events<u8>) {
        let keystore = Arc::new(SoftwareKeystore::from_seed(&[1; 32].into()));
        let peer = Peer {
            id: 1 - instance,
            name: "replica".into(),
            public_key: keystore.public_key(),
            instance: 1 - instance,
            dial_address,
            max_frame_bytes: MAX_FRAME_BYTES,
            added_delay: Duration::ZERO,
            is_transient: false,
        };
        let listen_address = Some(([127, 0, 0, 1], 0).into());
        let network_id = Digest([7; 32]);
        let config = Config { keystore, instance, network_id, listen_address, peers: vec![peer] };
        Endpoint::start(config, &mut Registry::default()).await.unwrap()
    }

    #[tokio::test]
    async fn dropped_frame_ends_its_connection() {
        let (listener, mut events) = start_endpoint(0, None).await;
        let _dialer = start_endpoint(1, listener.local_address().map(|it| it.to_string())).await;
        for (length, frame_count) in [(MAX_FRAME_BYTES + 1, 1), (1 << 20, 100)] {
            assert_eq!(events.recv().await, Some(Event::Connected(1)));
            let frame = (1, Bytes::from(vec![0; length]));
            send_frames(&listener, std::iter::repeat_n(frame, frame_count));
            let event = tokio::time::timeout(Duration::from_secs(60), events.recv()).await;
            assert_eq!(event, Ok(Some(Event::Disconnected(1))));
        }
    }
}
