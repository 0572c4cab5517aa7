//! Repeated requests whose replies are long.

mod support;

use std::sync::Arc;

use bytes::Bytes;
use curlew_transport::{Event, SendError};
use support::{Node, create_config, create_peer, wait_until};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const REQUEST: Bytes = Bytes::from_static(b"request");
const REPLY_BYTES: usize = 4 << 20;

/// Forwards one connection to `address`. Each read of up to 16 KiB from there takes one of `permits`.
async fn start_proxy(address: String, permits: Arc<Semaphore>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut reader, mut writer) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { io::copy(&mut client_reader, &mut writer).await });
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            permits.acquire().await.unwrap().forget();
            client_writer.write_all(&buffer[..length]).await?;
        }
        io::Result::Ok(())
    });
    proxy_address
}

#[tokio::test]
async fn arriving_reply_suppresses_repetitions_until_it_stalls_and_is_aborted_after_another() {
    let mut slow = Node::start(create_config(0, vec![create_peer(2, None)])).await;
    let mut fast = Node::start(create_config(1, vec![create_peer(2, None)])).await;
    let permits = Arc::new(Semaphore::new(32));
    let proxy_address = start_proxy(slow.get_address().unwrap(), permits.clone()).await;
    let peers = vec![create_peer(0, Some(proxy_address)), create_peer(1, fast.get_address())];
    let mut client = Node::start(create_config(2, peers)).await;
    client.endpoint.deduplicate_requests(|request| (request == REQUEST).then(|| vec![7]));
    for _ in 0..2 {
        assert!(matches!(client.receive_event().await, Event::Connected(_)));
    }
    let reply = Bytes::from(vec![7; REPLY_BYTES]);
    let answer_request = async |server: &mut Node| {
        assert_eq!(server.receive_event().await, Event::Connected(2));
        assert_eq!(server.receive_event().await, Event::Message(2, REQUEST));
        server.endpoint.send(2, reply.clone()).unwrap();
    };

    client.endpoint.send(0, REQUEST).unwrap();
    answer_request(&mut slow).await;
    wait_until(|| client.endpoint.is_reply_in_progress(&REQUEST)).await;
    assert_eq!(client.endpoint.send(0, REQUEST), Err(SendError::ReplyInProgress));
    client.endpoint.send(0, Bytes::from_static(b"other")).unwrap();

    wait_until(|| client.endpoint.send(1, REQUEST).is_ok()).await;
    answer_request(&mut fast).await;
    assert!(client.receive_event().await == Event::Message(1, reply));
    assert!(client.receive_event().await == Event::Disconnected(0));
}
