//! Endpoints with deterministic keys on loopback.

// Each test binary uses a part of this module.
#![allow(dead_code)]

use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::{Digest, Keystore, SoftwareKeystore};
use curlew_transport::{Config, Endpoint, Event, Events, Peer};
use prometheus_client::registry::Registry;

/// Only turns a hang into a failure.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Node {
    pub endpoint: Endpoint<u8>,
    pub events: Events<u8>,
    registry: Registry,
}

pub fn create_keystore(id: u8) -> Arc<dyn Keystore> {
    Arc::new(SoftwareKeystore::from_seed(&[id; 32].into()))
}

pub fn create_peer(id: u8, dial_address: Option<String>) -> Peer<u8> {
    let public_key = create_keystore(id).public_key();
    Peer {
        id,
        name: format!("node-{id}"),
        public_key,
        instance: 0,
        dial_address,
        max_frame_bytes: 16 << 20,
        added_delay: Duration::ZERO,
        is_transient: false,
    }
}

pub fn create_config(id: u8, peers: Vec<Peer<u8>>) -> Config<u8> {
    Config {
        keystore: create_keystore(id),
        instance: 0,
        network_id: Digest([7; 32]),
        listen_address: Some(([127, 0, 0, 1], 0).into()),
        peers,
    }
}

impl Node {
    pub async fn start(config: Config<u8>) -> Self {
        let mut registry = Registry::default();
        let (endpoint, events) = Endpoint::start(config, &mut registry).await.unwrap();
        Self { endpoint, events, registry }
    }

    pub fn get_address(&self) -> Option<String> {
        self.endpoint.local_address().map(|address| address.to_string())
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        let prefix = format!("curlew_transport_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub async fn receive_event(&mut self) -> Event<u8> {
        expect_completion(self.events.recv()).await.unwrap()
    }
}

/// Starts node 0, which listens, and node 1, which dials it.
pub async fn start_connected_pair() -> (Node, Node) {
    let mut listener = Node::start(create_config(0, vec![create_peer(1, None)])).await;
    let mut dialer =
        Node::start(create_config(1, vec![create_peer(0, listener.get_address())])).await;
    assert_eq!(listener.receive_event().await, Event::Connected(1));
    assert_eq!(dialer.receive_event().await, Event::Connected(0));
    (listener, dialer)
}

pub async fn expect_completion<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    expect_completion(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
