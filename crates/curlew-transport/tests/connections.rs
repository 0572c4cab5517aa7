//! Authentication, membership changes and connection failures.

mod support;

use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::{Digest, Keystore, PublicKey, Secret, Signature};
use curlew_transport::{Config, Event, Peer};
use support::{
    Node, create_config, create_keystore, create_peer, expect_completion, start_connected_pair,
    wait_until,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

/// Starts nodes 0 and 1 with edited configurations, and asserts that neither connects.
async fn assert_handshake_fails(
    edit_listener: impl FnOnce(&mut Config<u8>),
    edit_dialer: impl FnOnce(&mut Config<u8>),
) {
    let mut config = create_config(0, vec![create_peer(1, None)]);
    edit_listener(&mut config);
    let mut listener = Node::start(config).await;
    let mut config = create_config(1, vec![create_peer(0, listener.get_address())]);
    edit_dialer(&mut config);
    let mut dialer = Node::start(config).await;
    wait_until(|| dialer.get_metric("handshake_failures_total") >= 2).await;
    assert_eq!(dialer.events.try_recv(), None);
    // A dialer that refuses the listener's key has already proved its own.
    while let Some(event) = listener.events.try_recv() {
        assert!(!matches!(event, Event::Message(..)));
    }
}

#[tokio::test]
async fn unknown_dialer_is_refused() {
    assert_handshake_fails(|_| {}, |dialer| dialer.keystore = create_keystore(9)).await;
}

#[tokio::test]
async fn listener_with_another_key_is_refused() {
    assert_handshake_fails(|listener| listener.keystore = create_keystore(9), |_| {}).await;
}

#[tokio::test]
async fn node_of_another_network_is_refused() {
    assert_handshake_fails(|_| {}, |dialer| dialer.network_id = Digest([8; 32])).await;
}

/// Presents the public key of a node, but signs with another private key.
struct MismatchedKeystore(u8);

impl Keystore for MismatchedKeystore {
    fn public_key(&self) -> PublicKey {
        create_keystore(self.0).public_key()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        create_keystore(9).sign(message)
    }

    fn derive_secret(&self, purpose: &'static str, input: &[u8]) -> Secret {
        create_keystore(9).derive_secret(purpose, input)
    }
}

#[tokio::test]
async fn public_key_without_its_private_key_is_refused_on_both_sides() {
    let set_keystore =
        |id| move |config: &mut Config<u8>| config.keystore = Arc::new(MismatchedKeystore(id));
    assert_handshake_fails(set_keystore(0), |_| {}).await;
    assert_handshake_fails(|_| {}, set_keystore(1)).await;
}

#[tokio::test]
async fn oversized_frame_closes_the_connection_and_the_peer_redials() {
    let peers = vec![Peer { max_frame_bytes: 5, ..create_peer(1, None) }];
    let mut listener = Node::start(create_config(0, peers)).await;
    let mut dialer =
        Node::start(create_config(1, vec![create_peer(0, listener.get_address())])).await;
    assert_eq!(dialer.receive_event().await, Event::Connected(0));
    for message in ["12345", "123456", "1"] {
        dialer.endpoint.send(0, message.into()).unwrap();
    }
    let connected = Event::Connected(1);
    for expected in
        [connected.clone(), Event::Message(1, "12345".into()), Event::Disconnected(1), connected]
    {
        assert_eq!(listener.receive_event().await, expected);
    }
}

#[tokio::test]
async fn malformed_and_stalled_handshakes_are_closed_and_block_no_peer() {
    let mut listener = Node::start(create_config(0, vec![create_peer(1, None)])).await;
    let address = listener.get_address().unwrap();
    let mut stalled = TcpStream::connect(&address).await.unwrap();
    let mut malformed = TcpStream::connect(&address).await.unwrap();
    malformed.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _dialer = Node::start(create_config(1, vec![create_peer(0, Some(address))])).await;
    assert_eq!(listener.receive_event().await, Event::Connected(1));
    for stream in [&mut malformed, &mut stalled] {
        expect_completion(stream.read_to_end(&mut Vec::new())).await.unwrap();
    }
    assert_eq!(listener.get_metric("handshake_failures_total"), 2);
}

#[tokio::test]
async fn new_connection_replaces_the_old_one() {
    let (mut listener, old_dialer) = start_connected_pair().await;
    let mut new_dialer =
        Node::start(create_config(1, vec![create_peer(0, listener.get_address())])).await;
    assert_eq!(listener.receive_event().await, Event::Disconnected(1));
    drop(old_dialer);
    assert_eq!(listener.receive_event().await, Event::Connected(1));
    listener.endpoint.send(1, "hello".into()).unwrap();
    assert_eq!(new_dialer.receive_event().await, Event::Connected(0));
    assert_eq!(new_dialer.receive_event().await, Event::Message(0, "hello".into()));
}

#[tokio::test]
async fn dropped_endpoint_releases_its_port_and_its_successor_is_redialed() {
    let (listener, mut dialer) = start_connected_pair().await;
    let Node { endpoint, mut events, .. } = listener;
    let listen_address = endpoint.local_address();
    drop(endpoint);
    assert_eq!(expect_completion(events.recv()).await, Some(Event::Disconnected(1)));
    assert_eq!(expect_completion(events.recv()).await, None);
    assert_eq!(dialer.receive_event().await, Event::Disconnected(0));
    assert!(!dialer.endpoint.is_connected(0));
    let config = Config { listen_address, ..create_config(0, vec![create_peer(1, None)]) };
    let _listener = Node::start(config).await;
    assert_eq!(dialer.receive_event().await, Event::Connected(0));
}

#[tokio::test]
async fn set_peers_affects_only_the_peers_that_change() {
    let (mut listener, mut dialer) = start_connected_pair().await;
    listener.endpoint.set_peers(vec![create_peer(1, None), create_peer(2, None)]).unwrap();
    let same_key = vec![create_peer(2, None), Peer { id: 3, ..create_peer(2, None) }];
    let same_id = vec![create_peer(2, None), Peer { id: 2, ..create_peer(3, None) }];
    assert!(listener.endpoint.set_peers(same_key).is_err());
    assert!(listener.endpoint.set_peers(same_id).is_err());
    assert_eq!(listener.events.try_recv(), None);

    listener.endpoint.set_peers(Vec::new()).unwrap();
    assert_eq!(listener.events.try_recv(), Some(Event::Disconnected(1)));
    assert_eq!(dialer.receive_event().await, Event::Disconnected(0));
    wait_until(|| dialer.get_metric("handshake_failures_total") > 0).await;
    listener.endpoint.set_peers(vec![create_peer(1, None)]).unwrap();
    assert_eq!(listener.receive_event().await, Event::Connected(1));
}

/// Forwards connections to `target`. A notification stops the current connection's forwarding and
/// leaves its sockets open, which looks like a paused process to both ends.
async fn start_proxy(target: String) -> (String, Arc<Notify>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let pause = Arc::new(Notify::new());
    let pause_receiver = pause.clone();
    tokio::spawn(async move {
        let mut open_streams = Vec::new();
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut server = TcpStream::connect(&target).await.unwrap();
            tokio::select! {
                biased;
                () = pause_receiver.notified() => open_streams.push((client, server)),
                _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
            }
        }
    });
    (address, pause)
}

#[tokio::test]
async fn connection_to_a_paused_peer_is_replaced_whichever_side_sends() {
    let run_case = async |sender_id: u8| {
        let listener = Node::start(create_config(0, vec![create_peer(1, None)])).await;
        let (address, pause) = start_proxy(listener.get_address().unwrap()).await;
        let dialer = Node::start(create_config(1, vec![create_peer(0, Some(address))])).await;
        let mut nodes = [listener, dialer];
        assert_eq!(nodes[1].receive_event().await, Event::Connected(0));
        assert_eq!(nodes[0].receive_event().await, Event::Connected(1));
        pause.notify_one();
        let (sender, peer) = (&mut nodes[usize::from(sender_id)], 1 - sender_id);
        sender.endpoint.send(peer, "lost".into()).unwrap();
        assert_eq!(sender.receive_event().await, Event::Disconnected(peer));
        if sender_id == 1 {
            assert_eq!(sender.receive_event().await, Event::Connected(peer));
        }
    };
    tokio::join!(run_case(0), run_case(1));
}

#[tokio::test]
async fn one_way_traffic_and_unread_events_do_not_time_out() {
    let run_case = async |length: usize| {
        let (mut listener, mut dialer) = start_connected_pair().await;
        dialer.endpoint.send(0, vec![0; length].into()).unwrap();
        for _ in 0..7 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            dialer.endpoint.send(0, "one way".into()).unwrap();
        }
        for _ in 0..8 {
            assert!(matches!(listener.receive_event().await, Event::Message(1, _)));
        }
        assert_eq!(dialer.events.try_recv(), None);
    };
    // The second length fills the receive window.
    tokio::join!(run_case(1), run_case(1 << 20));
}

#[tokio::test]
async fn unlisted_or_unexpected_instance_is_refused() {
    assert_handshake_fails(|_| {}, |dialer| dialer.instance = 1).await;
    assert_handshake_fails(|listener| listener.instance = 1, |_| {}).await;
}

#[tokio::test]
async fn instances_of_one_key_have_separate_connections() {
    let second_instance = Peer { id: 2, instance: 1, ..create_peer(1, None) };
    let peers = vec![create_peer(1, None), second_instance];
    let mut listener = Node::start(create_config(0, peers)).await;
    let mut dialers = Vec::new();
    for (instance, id) in [(0, 1), (1, 2)] {
        let config = create_config(1, vec![create_peer(0, listener.get_address())]);
        dialers.push(Node::start(Config { instance, ..config }).await);
        assert_eq!(listener.receive_event().await, Event::Connected(id));
    }
    for (dialer, id) in dialers.iter_mut().zip([1, 2]) {
        listener.endpoint.send(id, vec![id].into()).unwrap();
        assert_eq!(dialer.receive_event().await, Event::Connected(0));
        assert_eq!(dialer.receive_event().await, Event::Message(0, vec![id].into()));
    }
}

#[tokio::test]
async fn dialers_of_any_instance_get_those_without_a_connection() {
    let peers = (1..=8).map(|id| Peer { id, instance: id - 1, ..create_peer(1, None) });
    let mut listener = Node::start(create_config(0, peers.collect())).await;
    let mut dialers = std::collections::BTreeMap::new();
    for _ in 0..8 {
        let config = create_config(1, vec![create_peer(0, listener.get_address())]);
        let dialer =
            Node::start(Config { instance: curlew_transport::ANY_INSTANCE, ..config }).await;
        let event = listener.receive_event().await;
        let Event::Connected(id) = event else { panic!("expected a connection, got {event:?}") };
        assert!(dialers.insert(id, dialer).is_none());
    }
}

#[test]
fn host_name_is_dialed_while_the_blocking_threads_are_occupied() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(1).build().unwrap();
    let (_release, receiver) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || receiver.recv());
    runtime.block_on(async {
        let listener = Node::start(create_config(0, vec![create_peer(1, None)])).await;
        let address = format!("localhost:{}", listener.endpoint.local_address().unwrap().port());
        let mut dialer = Node::start(create_config(1, vec![create_peer(0, Some(address))])).await;
        assert_eq!(dialer.receive_event().await, Event::Connected(0));
    });
}

#[tokio::test]
async fn aborted_connection_drops_its_queue_and_restarts() {
    let (mut first, mut second) = start_connected_pair().await;
    // The receiver takes no event, so most of these stay in the queue and in the kernel.
    for _ in 0..400 {
        second.endpoint.send(0, vec![0; 100_000].into()).unwrap();
    }
    second.endpoint.abort_connection(0);
    assert_eq!(second.receive_event().await, Event::Disconnected(0));
    let mut message_count = 0;
    while first.receive_event().await != Event::Connected(1) {
        message_count += 1;
    }
    assert!(message_count < 200, "{message_count} messages arrived");
    assert_eq!(second.receive_event().await, Event::Connected(0));
    second.endpoint.send(0, vec![1].into()).unwrap();
    assert_eq!(first.receive_event().await, Event::Message(1, vec![1].into()));
}
