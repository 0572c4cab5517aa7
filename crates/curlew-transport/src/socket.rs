//! A TCP stream with the transport's socket options and byte counters.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::liveness::PEER_TIMEOUT;
use crate::telemetry::Metrics;

/// The kernel probes idle connections, so they cost the process no wake-up.
const MIN_KEEPALIVE_TIME: Duration = Duration::from_secs(2);
const MAX_KEEPALIVE_TIME: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The most peers of an endpoint that has [`MIN_KEEPALIVE_TIME`].
const SMALL_PEER_COUNT: f64 = 128.0;

/// Returns how long a connection is idle before its first probe. The connections of a mesh grow
/// with the square of `peer_count`, and so does this time.
pub(crate) fn get_keepalive_time(peer_count: usize) -> Duration {
    let time = MIN_KEEPALIVE_TIME.mul_f64((peer_count as f64 / SMALL_PEER_COUNT).powi(2));
    // Connections that were opened together then do not probe together.
    let time = time.min(MAX_KEEPALIVE_TIME).mul_f64(rand::random_range(0.75..1.0));
    Duration::from_secs(time.as_secs()).max(MIN_KEEPALIVE_TIME)
}

pub(crate) struct Socket {
    stream: TcpStream,
    metrics: Arc<Metrics>,
}

impl Socket {
    pub(crate) fn new(
        stream: TcpStream,
        keepalive_time: Duration,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let options = SockRef::from(&stream);
        let keepalive = TcpKeepalive::new().with_time(keepalive_time).with_interval(PROBE_INTERVAL);
        options.set_tcp_keepalive(&keepalive)?;
        // Bounds unanswered keepalive probes, retransmissions and a closed receive window.
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(PEER_TIMEOUT + keepalive_time - MIN_KEEPALIVE_TIME))?;
        Ok(Self { stream, metrics })
    }

    /// Whether the kernel shrinks the congestion window of an idle connection, and round trips count.
    pub(crate) fn is_slow_after_idle(&self) -> bool {
        let stream = &self.stream;
        #[cfg(target_os = "linux")]
        if SockRef::from(stream).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
            return false;
        }
        stream.peer_addr().is_ok_and(|address| !address.ip().to_canonical().is_loopback())
    }

    /// Makes the drop of the socket reset the connection. Otherwise the kernel would still send its buffer.
    pub(crate) fn discard_unsent_bytes(&self) {
        let _ = SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.metrics.received_bytes.inc_by((buffer.filled().len() - initial_length) as u64);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = Pin::new(&mut self.stream);
        let length = ready!(match slices {
            // `send` bypasses the file layer that `writev` goes through.
            [slice] => stream.poll_write(context, slice),
            _ => stream.poll_write_vectored(context, slices),
        })?;
        self.metrics.sent_bytes.inc_by(length as u64);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepalive_time_grows_with_the_peers_up_to_a_bound() {
        for (peer_count, expected_seconds) in
            [(0, 2..=2), (128, 2..=2), (320, 9..=12), (4096, 22..=30)]
        {
            assert!(expected_seconds.contains(&get_keepalive_time(peer_count).as_secs()));
        }
    }
}
