//! A socket that counts its traffic, and closes without resetting an upload.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::HttpMetrics;

/// After its shutdown, a socket discards input until the peer closes or is silent for this long. Closing
/// it with unread input would reset the connection, and an uploading client would lose the response.
const LINGER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest time for which it does so.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

/// A connection that reports its existence and its bytes to [`HttpMetrics`].
pub(crate) struct MeteredSocket {
    socket: TcpStream,
    metrics: HttpMetrics,
    /// The time of the shutdown, and the end of the wait for further input.
    linger: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl MeteredSocket {
    pub fn new(socket: TcpStream, metrics: HttpMetrics) -> Self {
        metrics.open_connections.inc();
        Self { socket, metrics, linger: None }
    }
}

impl Drop for MeteredSocket {
    fn drop(&mut self) {
        self.metrics.open_connections.dec();
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        let initial_length = buffer.filled().len();
        Pin::new(&mut self.socket).poll_read(context, buffer).map_ok(|()| {
            self.metrics.wire_bytes.inc_by((buffer.filled().len() - initial_length) as u64);
        })
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, buffers).map_ok(|byte_count| {
            self.metrics.wire_bytes.inc_by(byte_count as u64);
            byte_count
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        let Self { socket, linger, .. } = &mut *self;
        if linger.is_none() {
            ready!(Pin::new(&mut *socket).poll_shutdown(context))?;
        }
        let (start, timer) =
            linger.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(LINGER_IDLE_TIMEOUT))));
        let mut bytes = [0; 16 << 10];
        while timer.as_mut().poll(context).is_pending() {
            let mut buffer = ReadBuf::new(&mut bytes);
            let result = ready!(Pin::new(&mut *socket).poll_read(context, &mut buffer));
            if result.is_err() || buffer.filled().is_empty() || start.elapsed() >= LINGER_TIMEOUT {
                break;
            }
            timer.as_mut().reset(Instant::now() + LINGER_IDLE_TIMEOUT);
        }
        Poll::Ready(Ok(()))
    }
}
