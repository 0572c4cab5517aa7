//! Accepts connections and hands each authenticated one to its peer's task.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::PublicKey;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::{AbortHandle, JoinSet};

use crate::PeerId;
use crate::error::ConnectionError;
use crate::link::Link;
use crate::supervisor::Services;

const BACKLOG: u32 = 4096;
/// The pause after a failed `accept`, which usually means that file descriptors ran out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Beyond `max_handshakes`, a connection evicts the oldest handshake, so stalled ones cannot lock peers out.
pub(crate) async fn run_listener<P: PeerId, F>(
    listener: TcpListener,
    max_handshakes: usize,
    services: Arc<Services>,
    find_peer: F,
) where
    F: Fn(PublicKey, u8) -> Option<Arc<Link<P>>> + Clone + Send + 'static,
{
    let mut handshakes = JoinSet::new();
    let mut oldest_first = VecDeque::<(AbortHandle, SocketAddr)>::new();
    loop {
        let (stream, address) = tokio::select! {
            Some(_) = handshakes.join_next() => {
                oldest_first.retain(|(handshake, _)| !handshake.is_finished());
                continue;
            }
            result = listener.accept() => match result {
                Ok(connection) => connection,
                Err(error) => {
                    services.accept_log.warn(format_args!("cannot accept a connection: {error}"));
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            },
        };
        if oldest_first.len() == max_handshakes
            && let Some((handshake, address)) = oldest_first.pop_front()
        {
            handshake.abort();
            let error = ConnectionError::HandshakeEvicted { limit: max_handshakes };
            report_refusal(&services, address, error);
        }
        let (services, find_peer) = (services.clone(), find_peer.clone());
        let handshake = handshakes.spawn(async move {
            let admission = async {
                let socket = services.create_socket(stream)?;
                services.handshaker.accept(socket, find_peer).await
            };
            match admission.await {
                Ok((link, session)) => link.offer_session(Box::new(session)),
                Err(error) => report_refusal(&services, address, error),
            }
        });
        oldest_first.push_back((handshake, address));
    }
}

fn report_refusal(services: &Services, address: SocketAddr, error: ConnectionError) {
    services.metrics.record_handshake_failure(&error);
    services.accept_log.warn(format_args!("refused a connection from {address}: {error}"));
}

#[cfg(test)]
mod tests {
    use curlew_crypto::{Digest, SoftwareKeystore};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn connection_beyond_the_limit_evicts_only_the_oldest_handshake() {
        let keystore = Arc::new(SoftwareKeystore::from_seed(&[0; 32].into()));
        let services = Arc::new(Services::new(keystore, 0, Digest([0; 32])).unwrap());
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(run_listener::<u8, _>(listener, 2, services.clone(), |_, _| None));
        let mut streams = Vec::new();
        for _ in 0..3 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
        assert_eq!(services.metrics.handshake_failures.get(), 1);
        for stream in &streams[1..] {
            assert_eq!(
                stream.try_read(&mut [0]).unwrap_err().kind(),
                std::io::ErrorKind::WouldBlock
            );
        }
    }
}
