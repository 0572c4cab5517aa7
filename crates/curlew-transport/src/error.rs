//! Why a message is refused, and why a connection closes.

use std::io;
use std::time::Duration;

use curlew_crypto::PublicKey;

use crate::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS};

/// A message that was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The id is not in the current peer list.
    #[error("peer is not in the peer list")]
    UnknownPeer,
    /// The peer has no connection.
    #[error("peer is not connected")]
    Disconnected,
    /// The peer reads more slowly than messages are sent to it.
    #[error("send queue is full with {queued_bytes} bytes")]
    QueueFull {
        /// The size of the peer's queue.
        queued_bytes: usize,
    },
    /// The message repeats a request whose reply is arriving from a peer.
    #[error("the reply to an equal request is arriving")]
    ReplyInProgress,
    /// The message is longer than [`MAX_FRAME_BYTES`].
    #[error("message has {length} bytes, the limit is {MAX_FRAME_BYTES}")]
    TooLarge {
        /// The message's length.
        length: usize,
    },
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error("closed by the peer")]
    Closed,
    #[error("replaced by a new connection")]
    Replaced,
    #[error("its send queue was too far behind")]
    Aborted,
    #[error("{operation} timed out after {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    #[error(
        "peer has protocol version {actual}, expected {expected}; upgrade the older of the two"
    )]
    VersionMismatch { expected: u32, actual: u32 },
    #[error("peer reports no protocol version, like release 0.1.0, expected {}", PROTOCOL_VERSIONS.end())]
    UnreportedVersion,
    #[error("peer has a common protocol version, but another genesis")]
    NetworkMismatch,
    #[error("public key {0} is not in the peer list")]
    UnknownKey(PublicKey),
    #[error("peer has public key {actual}, expected {expected}")]
    KeyMismatch { expected: PublicKey, actual: PublicKey },
    #[error("peer dialed instance {actual}, expected {expected}")]
    InstanceMismatch { expected: u8, actual: u8 },
    #[error("peer closed the connection in the handshake; its peer list may lack this node's key")]
    NotAdmitted,
    #[error("frame has {length} bytes, max_frame_bytes is {limit}")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("oldest of {limit} concurrent handshakes")]
    HandshakeEvicted { limit: usize },
}

impl ConnectionError {
    pub(crate) fn is_protocol_mismatch(&self) -> bool {
        matches!(
            self,
            Self::VersionMismatch { .. } | Self::UnreportedVersion | Self::NetworkMismatch
        )
    }
}

/// Runs `future`, and fails with an error that names `operation` after `timeout`.
pub(crate) async fn run_with_timeout<T, E: Into<ConnectionError>>(
    operation: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, E>>,
) -> Result<T, ConnectionError> {
    match tokio::time::timeout(timeout, future).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => Err(ConnectionError::Timeout { operation, timeout }),
    }
}
