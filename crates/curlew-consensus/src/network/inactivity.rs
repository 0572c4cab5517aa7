//! Closes a connection that receives nothing.
//!
//! TCP doubles its retransmission timeout during a partition, so a connection that outlasts one can stay
//! silent for as long again. A new connection works at once. The runtime's own timeout covers a whole
//! message, and must be long for that reason.

use std::net::SocketAddr;
use std::time::Duration;

use commonware_runtime::{Error, IoBufs, Listener, Stream};

/// Every peer sends something this often.
pub const PING_INTERVAL: Duration = Duration::from_millis(500);
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// The least that a link must deliver of a large message within [`INACTIVITY_TIMEOUT`].
const CHUNK_BYTES: usize = 256 << 10;

/// A stream that fails after [`INACTIVITY_TIMEOUT`], or a listener of such streams.
pub struct WithTimeout<T>(pub T);

impl<S: Stream> WithTimeout<S> {
    async fn receive_chunk(&mut self, length: usize) -> Result<IoBufs, Error> {
        tokio::time::timeout(INACTIVITY_TIMEOUT, self.0.recv(length))
            .await
            .or(Err(Error::Timeout))?
    }
}

impl<S: Stream> Stream for WithTimeout<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut buffers = self.receive_chunk(length.min(CHUNK_BYTES)).await?;
        for offset in (CHUNK_BYTES..length).step_by(CHUNK_BYTES) {
            buffers.append(self.receive_chunk(CHUNK_BYTES.min(length - offset)).await?.coalesce());
        }
        Ok(buffers)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

impl<L: Listener> Listener for WithTimeout<L> {
    type Sink = L::Sink;
    type Stream = WithTimeout<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (address, sink, stream) = self.0.accept().await?;
        Ok((address, sink, WithTimeout(stream)))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Delivers 1 byte in each such interval.
    struct SlowStream(Duration);

    impl Stream for SlowStream {
        async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
            tokio::time::sleep(self.0 * length as u32).await;
            Ok(vec![7; length].into())
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_stream_fails_and_a_slow_one_does_not() {
        let silent = WithTimeout(SlowStream(Duration::from_secs(4))).recv(1).await;
        assert!(matches!(silent, Err(Error::Timeout)));
        let slow = WithTimeout(SlowStream(Duration::from_micros(8))).recv(1_000_000).await;
        assert!(slow.unwrap().coalesce().as_ref() == vec![7; 1_000_000]);
    }
}
