//! Closes a connection that receives nothing.
//!
//! TCP doubles its retransmission timeout during a partition, so a connection that outlasts one can stay
//! silent for as long again. A new connection works at once. The runtime's own timeout covers a whole
//! message, and must be long for that reason.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::BufMut;
use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};

/// Every peer sends something this often, besides its probes.
pub const PING_INTERVAL: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// The most bytes in one write, to which the runtime's timeout applies.
const CHUNK_BYTES: usize = 256 << 10;

/// A stream that fails after [`INACTIVITY_TIMEOUT`] without a byte, a sink whose timeout restarts after
/// [`CHUNK_BYTES`], or a listener of both.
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
        if self.peek(length).len() == length {
            return self.0.recv(length).await;
        }
        let mut message = Vec::with_capacity(length.min(CHUNK_BYTES));
        while message.len() < length {
            // The wait for one byte fills the stream's buffer with all that has arrived.
            let chunk_length = self.peek(length - message.len()).len().max(1);
            message.put(self.receive_chunk(chunk_length).await?);
        }
        message.shrink_to_fit();
        Ok(message.into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

impl<S: Sink> Sink for WithTimeout<S> {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut buffers: IoBufs = buffers.into();
        while buffers.len() > CHUNK_BYTES {
            self.0.send(buffers.split_to(CHUNK_BYTES)).await?;
        }
        self.0.send(buffers).await
    }
}

impl<L: Listener> Listener for WithTimeout<L> {
    type Sink = WithTimeout<L::Sink>;
    type Stream = WithTimeout<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let result = self.0.accept().await;
        if result.is_err() {
            // The library calls again at once, which spins while no file descriptor is free.
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
        let (address, sink, stream) = result?;
        Ok((address, WithTimeout(sink), WithTimeout(stream)))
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

    /// Takes 50,000 bytes a second, and has the runtime's timeout of 10 s for each write.
    struct SlowSink(Vec<u8>);

    impl Sink for SlowSink {
        async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
            let buffers: IoBufs = buffers.into();
            (buffers.len() <= 500_000).then(|| self.0.put(buffers)).ok_or(Error::Timeout)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_message_crosses_a_link_of_fifty_kilobytes_a_second() {
        let received = WithTimeout(SlowStream(Duration::from_micros(20))).recv(600_000).await;
        let mut sink = WithTimeout(SlowSink(Vec::new()));
        sink.send(received.unwrap()).await.unwrap();
        assert!(sink.0.0 == vec![7; 600_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_stream_fails_and_a_slow_one_does_not() {
        let silent = WithTimeout(SlowStream(Duration::from_secs(4))).recv(1).await;
        assert!(matches!(silent, Err(Error::Timeout)));
        let slow = WithTimeout(SlowStream(Duration::from_micros(8))).recv(1_000_000).await;
        assert!(slow.unwrap().coalesce().as_ref() == vec![7; 1_000_000]);
    }
}
