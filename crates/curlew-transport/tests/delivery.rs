//! Delivery between endpoints on loopback.

mod support;

use std::time::Duration;

use bytes::Bytes;
use curlew_transport::{Config, Event, MAX_FRAME_BYTES, Peer, SendError};
use support::{
    Node, create_config, create_peer, expect_completion, start_connected_pair, wait_until,
};
use tokio::io::{self, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_in_both_directions() {
    let (mut listener, mut dialer) = start_connected_pair().await;
    let messages = [0, 1, 100, 16_380, 16_384, 131_072, 0, 2 << 20, 16 << 20, 5]
        .map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>());
    for message in &messages {
        listener.endpoint.send(1, message.clone()).unwrap();
        dialer.endpoint.send(0, message.clone()).unwrap();
    }
    for message in messages {
        assert!(listener.receive_event().await == Event::Message(1, message.clone()));
        assert!(dialer.receive_event().await == Event::Message(0, message));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stream_with_backpressure_is_complete_and_bounded() {
    let (mut listener, dialer) = start_connected_pair().await;
    let create_message = |index: usize| Bytes::from(vec![index as u8; index * 7919 % 20_000]);
    let endpoint = dialer.endpoint.clone();
    tokio::spawn(async move {
        for index in 0..20_000 {
            endpoint.send_with_backpressure(0, create_message(index)).await.unwrap();
        }
    });
    for index in 0..20_000 {
        assert!(listener.receive_event().await == Event::Message(1, create_message(index)));
        assert!(index % 100 != 0 || dialer.get_metric("queued_bytes") < (1 << 20) + 21_000);
    }
}

#[tokio::test]
async fn counters_include_the_tls_overhead_of_one_record_per_batch() {
    let (mut listener, dialer) = start_connected_pair().await;
    let handshake_bytes = dialer.get_metric("sent_bytes_total");
    (0..10).for_each(|_| dialer.endpoint.send(0, vec![0; 100].into()).unwrap());
    for _ in 0..10 {
        listener.receive_event().await;
    }
    let sent_bytes = dialer.get_metric("sent_bytes_total");
    assert_eq!(sent_bytes - handshake_bytes, 10 * 104 + 22);
    assert_eq!(listener.get_metric("received_bytes_total"), sent_bytes);
}

#[tokio::test]
async fn send_names_the_reason_for_a_refusal() {
    let node = Node::start(create_config(0, vec![create_peer(1, None)])).await;
    assert_eq!(node.endpoint.send(2, Bytes::new()), Err(SendError::UnknownPeer));
    assert_eq!(node.endpoint.send(1, Bytes::new()), Err(SendError::Disconnected));
    let length = MAX_FRAME_BYTES + 1;
    assert_eq!(node.endpoint.send(1, vec![0; length].into()), Err(SendError::TooLarge { length }));
}

/// Starts node 0 and `count` nodes that dial it, and waits until all are connected.
async fn start_star(count: u8) -> (Node, Vec<Node>) {
    let peers = (1..=count).map(|id| create_peer(id, None)).collect();
    let mut center = Node::start(create_config(0, peers)).await;
    let mut nodes = Vec::new();
    for id in 1..=count {
        let peers = vec![create_peer(0, center.get_address())];
        let mut node = Node::start(create_config(id, peers)).await;
        assert_eq!(node.receive_event().await, Event::Connected(0));
        assert_eq!(center.receive_event().await, Event::Connected(id));
        nodes.push(node);
    }
    (center, nodes)
}

#[tokio::test]
async fn slow_peers_cost_bounded_memory_and_block_no_other_peer() {
    let (center, mut nodes) = start_star(13).await;
    let message = Bytes::from(vec![0; 1 << 20]);
    for id in 1..=12 {
        let error = (0..64).find_map(|_| center.endpoint.send(id, message.clone()).err());
        assert!(matches!(error, Some(SendError::QueueFull { .. })));
    }
    assert!(center.get_metric("queued_bytes") < (512 + 12 * 2) << 20);
    center.endpoint.send(13, message.clone()).unwrap();
    assert!(nodes[12].receive_event().await == Event::Message(0, message));
    drop(nodes);
    wait_until(|| center.get_metric("queued_bytes") == 0).await;
}

#[tokio::test]
async fn flooding_peer_is_read_only_up_to_its_window() {
    let (mut center, nodes) = start_star(2).await;
    (0..50_000).for_each(|_| nodes[0].endpoint.send(0, vec![0; 1000].into()).unwrap());
    wait_until(|| center.get_metric("received_messages_total") > 200).await;
    nodes[1].endpoint.send(0, "other".into()).unwrap();
    wait_until(|| nodes[1].get_metric("queued_bytes") == 0).await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    let events: Vec<_> = std::iter::from_fn(|| center.events.try_recv()).collect();
    assert!(events.len() < 600, "{} events were queued", events.len());
    assert!(events.contains(&Event::Message(2, "other".into())));
    for _ in events.len()..=50_000 {
        assert!(matches!(center.receive_event().await, Event::Message(1, _)));
    }
}

#[tokio::test]
async fn waiting_sender_fails_when_the_connection_closes() {
    let (listener, dialer) = start_connected_pair().await;
    (0..2).for_each(|_| dialer.endpoint.send(0, vec![0; 16 << 20].into()).unwrap());
    let send = expect_completion(dialer.endpoint.send_with_backpressure(0, Bytes::new()));
    let (result, ()) = tokio::join!(send, async { drop(listener) });
    assert_eq!(result, Err(SendError::Disconnected));
}

#[tokio::test]
async fn queue_limit_leaves_space_for_other_messages() {
    let (_listener, dialer) = start_connected_pair().await;
    let message = Bytes::from(vec![0; 1 << 20]);
    let results =
        (0..100).map(|_| dialer.endpoint.send_with_queue_limit(0, message.clone(), 4 << 20));
    assert_eq!(results.filter(Result::is_ok).count(), 4);
    dialer.endpoint.send(0, message).unwrap();
}

#[tokio::test]
async fn endpoint_without_an_event_receiver_keeps_reading() {
    let (listener, dialer) = start_connected_pair().await;
    (0..4).for_each(|_| dialer.endpoint.send(0, vec![0; 1 << 20].into()).unwrap());
    wait_until(|| listener.get_metric("received_messages_total") == 1).await;
    let Node { events, endpoint: _endpoint, .. } = listener;
    drop(events);
    for _ in 0..100 {
        let send = dialer.endpoint.send_with_backpressure(0, vec![0; 1 << 20].into());
        expect_completion(send).await.unwrap();
    }
}

/// The sender's receive window stays closed, so it owes a heartbeat at every tick.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn heartbeat_never_splits_a_frame() {
    let (mut listener, dialer) = start_connected_pair().await;
    listener.endpoint.send(1, vec![0; 1 << 20].into()).unwrap();
    let message = Bytes::from(vec![7; 4 << 20]);
    let (endpoint, sent) = (dialer.endpoint.clone(), message.clone());
    tokio::spawn(
        async move { while endpoint.send_with_backpressure(0, sent.clone()).await.is_ok() {} },
    );
    let started_at = std::time::Instant::now();
    while started_at.elapsed().as_secs() < 5 {
        assert!(listener.receive_event().await == Event::Message(1, message.clone()));
    }
}

/// Returns the address of a proxy for one connection to `address`, which forwards only the dialer's first
/// `byte_count` bytes and then stays open.
async fn start_stalling_proxy(address: String, byte_count: u64) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut dialer_reader, mut dialer_writer) = listener.accept().await?.0.into_split();
        let (mut reader, mut writer) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { io::copy(&mut reader, &mut dialer_writer).await });
        io::copy(&mut (&mut dialer_reader).take(byte_count), &mut writer).await?;
        io::copy(&mut dialer_reader, &mut io::sink()).await
    });
    proxy_address
}

/// Starts node 0, and 8 instances of one key that each send it `message`, cut after `byte_count` bytes.
async fn send_from_instances(message: &Bytes, byte_count: u64) -> (Node, Vec<Node>) {
    let peers = (0..8).map(|instance| Peer { id: instance + 1, instance, ..create_peer(1, None) });
    let mut center = Node::start(create_config(0, peers.collect())).await;
    let mut nodes = Vec::new();
    for instance in 0..8 {
        let address = start_stalling_proxy(center.get_address().unwrap(), byte_count).await;
        let config = create_config(1, vec![create_peer(0, Some(address))]);
        let mut node = Node::start(Config { instance, ..config }).await;
        assert_eq!(node.receive_event().await, Event::Connected(0));
        assert_eq!(center.receive_event().await, Event::Connected(instance + 1));
        nodes.push(node);
    }
    nodes.iter().for_each(|node| node.endpoint.send(0, message.clone()).unwrap());
    (center, nodes)
}

#[tokio::test]
async fn instances_of_one_key_share_the_memory_for_incomplete_frames() {
    let (center, nodes) = send_from_instances(&vec![0; 8 << 20].into(), 7 << 20).await;
    wait_until(|| center.get_metric("received_bytes_total") >= (4 * 7 + 4) << 20).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let received_bytes = center.get_metric("received_bytes_total");
    assert!(received_bytes <= (4 * 7 + 4 * 2) << 20, "{received_bytes} bytes are buffered");
    drop(nodes);
}

#[tokio::test]
async fn long_frames_of_all_instances_of_one_key_arrive() {
    let message = Bytes::from(vec![7; 4 << 20]);
    let (mut center, nodes) = send_from_instances(&message, u64::MAX).await;
    for _ in &nodes {
        assert!(matches!(center.receive_event().await, Event::Message(_, it) if it == message));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_send_all_keep_the_order_of_each_thread() {
    const LENGTHS: [usize; 6] = [2, 100, 20_000, 2, 700_000, 3 << 20];
    let (center, mut nodes) = start_star(3).await;
    let create_message = |thread: u8, index: usize| {
        Bytes::from([thread, index as u8].repeat(LENGTHS[index % 6] / 2))
    };
    for thread in 0..2 {
        let endpoint = center.endpoint.clone();
        std::thread::spawn(move || {
            for index in 0..36 {
                // Peer 4 is not listed.
                endpoint.send_all((1..=4).map(|peer| (peer, create_message(thread, index))));
            }
        });
    }
    let receive_all = async |node: &mut Node| {
        let mut counts = [0; 2];
        while counts != [36; 2] {
            let Event::Message(0, message) = node.receive_event().await else { panic!() };
            let count = &mut counts[usize::from(message[0])];
            assert!(message == create_message(message[0], *count));
            *count += 1;
        }
    };
    for node in &mut nodes {
        receive_all(node).await;
    }
}

#[tokio::test]
async fn send_all_writes_one_record_without_running_a_task() {
    let (mut listener, dialer) = start_connected_pair().await;
    let handshake_bytes = dialer.get_metric("sent_bytes_total");
    dialer.endpoint.send_all(vec![(0, vec![0; 100].into()); 10]);
    assert_eq!(dialer.get_metric("sent_bytes_total") - handshake_bytes, 10 * 104 + 22);
    assert_eq!(listener.receive_event().await, Event::Message(1, vec![0; 100].into()));
}

#[tokio::test]
async fn added_delay_holds_a_whole_burst_and_the_disconnection_of_only_its_peer() {
    const DELAY: Duration = Duration::from_hours(1);
    let peers = vec![Peer { added_delay: DELAY, ..create_peer(1, None) }, create_peer(2, None)];
    let mut center = Node::start(create_config(0, peers)).await;
    let peers = vec![create_peer(0, center.get_address())];
    let mut distant = Node::start(create_config(1, peers.clone())).await;
    assert_eq!(distant.receive_event().await, Event::Connected(0));
    let (start, messages) =
        (tokio::time::Instant::now(), (0..32).map(|it| Bytes::from(vec![it; 1 << 20])));
    distant.endpoint.send_all(messages.clone().map(|message| (0, message)));
    wait_until(|| center.get_metric("received_messages_total") == 32).await;
    drop(distant);
    wait_until(|| !center.endpoint.is_connected(1)).await;
    let _near = Node::start(create_config(2, peers)).await;
    assert_eq!(center.receive_event().await, Event::Connected(2));
    assert_eq!(center.events.try_recv(), None);

    tokio::time::pause();
    assert_eq!(center.events.recv().await, Some(Event::Connected(1)));
    for expected in messages.map(|it| Event::Message(1, it)).chain([Event::Disconnected(1)]) {
        assert!(center.events.recv().await == Some(expected));
        assert!((DELAY..2 * DELAY).contains(&start.elapsed()));
    }
}
