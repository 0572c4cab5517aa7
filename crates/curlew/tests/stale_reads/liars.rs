//! Ledger nodes that agree on a false status, and confirm any height.

use std::sync::Arc;

use curlew_crypto::SoftwareKeystore;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_node::config::{ConfigFile, LedgerConfig, OperatorConfig};
use curlew_operator::session::Session;
use curlew_transport::{Config, Endpoint, Event, MAX_FRAME_BYTES, Peer};

use crate::network::TestNetwork;

/// Replaces the stale nodes with servers that claim the latest height and no retention.
pub fn replace_stale_nodes(test: &mut TestNetwork) {
    let nodes = test.stop_stale_nodes();
    test.runtime.block_on(async {
        let operator = OperatorConfig::load(&test.cluster.get_path("operator.toml")).unwrap();
        let mut session = Session::connect(&[operator]).await.unwrap();
        let mut status = session.ledger.get_status().await;
        (status.height, status.schedule.retention_ms) = (u64::MAX, None);
        let status = Message::Status(status.into()).to_frame();
        let (network, id) = (session.ledger.network(), NodeId::Operator(session.firm()));
        for node in nodes {
            let ledger = LedgerConfig::load(&node.config_file()).unwrap();
            let config = Config {
                keystore: Arc::new(SoftwareKeystore::open(&ledger.node.key_file).unwrap()),
                instance: 0,
                network_id: network.id(),
                listen_address: Some(ledger.listen_address),
                peers: vec![Peer {
                    id,
                    instance: 0,
                    name: network.get_name(id),
                    public_key: network.get_public_key(id).unwrap(),
                    dial_address: None,
                    max_frame_bytes: MAX_FRAME_BYTES,
                    added_delay: Default::default(),
                    is_transient: false,
                }],
            };
            let (endpoint, mut events) =
                Endpoint::start(config, &mut Default::default()).await.unwrap();
            let status = status.clone();
            tokio::spawn(async move {
                while let Some(event) = events.recv().await {
                    let Event::Message(peer, frame) = event else { continue };
                    let reply = match codec::decode(&frame) {
                        Ok(Message::GetStatus) => status.clone(),
                        Ok(Message::GetHeight { request_id }) => {
                            Message::Height { request_id, height: 0 }.to_frame()
                        }
                        _ => continue,
                    };
                    let _ = endpoint.send(peer, reply);
                }
            });
        }
    });
}
